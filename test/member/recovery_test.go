package member

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func startMember(member *localcluster.Member) error { return member.Start() }

func TestRollingRestartUnderWrites(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	events := cluster.NewClient().Watch(cluster.Context, "/test/", clientv3.WithPrefix(), clientv3.WithRev(2))
	stopWriters := cluster.StartWriters()
	for i, member := range cluster.Members {
		cluster.MoveLeader(member)
		survivor := cluster.NewClient(cluster.Members[(i+1)%len(cluster.Members)])
		stopped := make(chan error, 1)
		go func() { stopped <- member.Stop() }()
		for len(stopped) == 0 {
			require.NoError(t, cluster.PutNewKey(cluster.Context, survivor), "write while %s stops", member.Name)
		}
		require.NoError(t, <-stopped)
		require.NoError(t, member.Start())
		require.NoError(t, member.WaitUntilReady(cluster.Context))
	}
	stopWriters()
	cluster.RequireAcknowledgedWrites()

	last, err := cluster.NewClient().Put(cluster.Context, "/test/last", "")
	require.NoError(t, err)
	for expectedRevision := int64(2); expectedRevision <= last.Header.Revision; {
		response, isOpen := <-events
		require.True(t, isOpen)
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			require.Equal(t, expectedRevision, event.Kv.ModRevision)
			expectedRevision++
		}
	}
}

func TestBareMajoritySurvivesRestartOfEachMember(t *testing.T) {
	t.Parallel()
	_, err := vfs.OS{}.GetIdentity(t.TempDir())
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the mount of the temporary directory cannot be identified, so no disk is verified")
	}
	cluster := startCluster(t, localcluster.Config{MemberCount: 5})
	majority := cluster.Members[:3]
	cluster.ApplyToEach((*localcluster.Member).Kill, cluster.Members[3:]...)
	for _, member := range majority {
		cluster.WriteKeys(member, 3)
		require.NoError(t, member.Restart())
		cluster.RequireAcknowledgedWrites(majority...)
	}
}

func TestAllMembersResumeAfterKillUnderWrites(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 5})
	stopWriters := cluster.StartWriters()
	cluster.WriteKeys(cluster.Members[0], 20)
	cluster.ApplyToEach((*localcluster.Member).Kill, cluster.Members...)
	cluster.ApplyToEach(startMember, cluster.Members...)
	stopWriters()
	cluster.RequireAcknowledgedWrites()
}

// diskFaults modify the directory of a stopped member, of which oldCopy is an earlier copy.
var diskFaults = map[string]func(t *testing.T, directory, oldCopy string){
	"wiped": func(t *testing.T, directory, _ string) { require.NoError(t, os.RemoveAll(directory)) },
	"copied back": func(t *testing.T, directory, oldCopy string) {
		require.NoError(t, os.RemoveAll(directory))
		processtest.CopyDirectory(t, oldCopy, directory)
	},
	"overwritten in place": func(t *testing.T, directory, oldCopy string) { processtest.CopyDirectory(t, oldCopy, directory) },
	"log deleted": func(t *testing.T, directory, _ string) {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "replica", "log")))
	},
	"storage deleted": func(t *testing.T, directory, _ string) {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, "replica", "storage")))
	},
	"identity damaged": func(t *testing.T, directory, _ string) { damageFiles(t, filepath.Join(directory, "identity")) },
	"log damaged":      func(t *testing.T, directory, _ string) { damageFiles(t, filepath.Join(directory, "replica", "log")) },
	"storage damaged": func(t *testing.T, directory, _ string) {
		damageFiles(t, filepath.Join(directory, "replica", "storage"))
	},
}

// damageFiles inverts every 100th byte in the first 64 KiB of each file at or below root.
func damageFiles(t *testing.T, root string) {
	files := processtest.ReadFiles(t, root)
	require.NotEmpty(t, files)
	for path, content := range files {
		for offset := 99; offset < min(len(content), 64<<10); offset += 100 {
			content[offset] ^= 0xff
		}
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
}

// copyStoppedMember returns a copy of member's directory, and starts member again.
func (c *testCluster) copyStoppedMember(member *localcluster.Member) string {
	oldCopy := c.T.TempDir()
	require.NoError(c.T, member.Stop())
	processtest.CopyDirectory(c.T, member.DataDirectory, oldCopy)
	require.NoError(c.T, member.Start())
	require.NoError(c.T, member.WaitUntilReady(c.Context))
	return oldCopy
}

func TestTwoMembersReturnWithFaultyDisks(t *testing.T) {
	t.Parallel()
	for name, injectFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{MemberCount: 5})
			faulty, healthy := cluster.Members[:2], cluster.Members[2:]
			cluster.WriteKeys(faulty[0], 5)
			oldCopies := []string{cluster.copyStoppedMember(faulty[0]), cluster.copyStoppedMember(faulty[1])}
			cluster.MoveLeader(faulty[0])
			cluster.WriteKeys(faulty[0], 5)
			expectedID := cluster.GetMemberID(faulty[0])

			stopWriters := cluster.StartWriters()
			cluster.ApplyToEach((*localcluster.Member).Kill, faulty...)
			for i, member := range faulty {
				injectFault(t, member.DataDirectory, oldCopies[i])
			}
			cluster.ApplyToEach(startMember, faulty...)
			require.NoError(t, cluster.WaitUntilReady(cluster.Context))
			stopWriters()
			require.Equal(t, expectedID, cluster.GetMemberID(faulty[0]))

			// Both must be full voters again.
			cluster.ApplyToEach((*localcluster.Member).Kill, healthy[1:]...)
			cluster.WriteKeys(faulty[1], 1)
			cluster.RequireAcknowledgedWrites(cluster.Members[:3]...)
		})
	}
}

// A, B and C hold a write. C forgets it, and A and B are unreachable. C, D and E must not elect a leader.
func TestMemberThatForgotWriteFormsNoMajority(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"wiped", "copied back", "overwritten in place"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{MemberCount: 5})
			holders, forgetful, lagging := cluster.Members[:2], cluster.Members[2], cluster.Members[3:]
			oldCopy := cluster.copyStoppedMember(forgetful)
			cluster.MoveLeader(holders[0])
			cluster.ApplyToEach((*localcluster.Member).Kill, lagging...)
			cluster.WriteKeys(holders[0], 10)

			cluster.ApplyToEach((*localcluster.Member).Pause, holders...)
			require.NoError(t, forgetful.Kill())
			diskFaults[name](t, forgetful.DataDirectory, oldCopy)
			cluster.ApplyToEach(startMember, cluster.Members[2:]...)
			processtest.WaitUntilLogged(t, forgetful.LogPath, "revctl member attest")
			ctx, cancel := context.WithTimeout(cluster.Context, time.Second)
			defer cancel()
			require.Error(t, cluster.PutNewKey(ctx, cluster.NewClient(lagging[0])))
			require.Error(t, forgetful.CheckReady(cluster.Context))

			cluster.ApplyToEach((*localcluster.Member).Resume, holders...)
			cluster.RequireAcknowledgedWrites()
		})
	}
}

func TestLaggingMemberCatchesUpBySnapshotWithHistory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	lagging, writer := cluster.Members[2], client.Wrap(cluster.NewClient(cluster.Members[0]))
	require.NoError(t, lagging.Stop())
	cluster.WriteKeys(cluster.Members[0], 10)
	// A purge erases the log, so the missed entries exist only in a snapshot.
	old, err := writer.Put(cluster.Context, "key", "old")
	require.NoError(t, err)
	_, err = writer.Put(cluster.Context, "key", "new")
	require.NoError(t, err)
	_, err = writer.Purge(cluster.Context, old.Header.Revision)
	require.NoError(t, err)
	for _, member := range cluster.Members[:2] {
		reader := client.Wrap(cluster.NewClient(member))
		require.Eventually(t, func() bool {
			retention, err := reader.GetRetention(cluster.Context)
			return err == nil && retention.GetErasedRevision() >= old.Header.Revision
		}, clustertest.Timeout, 20*time.Millisecond)
	}

	require.NoError(t, lagging.Start())
	cluster.RequireAcknowledgedWrites()
	metrics, err := processtest.FetchURL(http.DefaultClient, lagging.MetricsURL+"/metrics")
	require.NoError(t, err)
	require.True(t, slices.Contains(strings.Split(metrics, "\n"), "revstore_snapshots_installed_total 1"))
	past, err := cluster.NewClient(lagging).Get(cluster.Context, "key", clientv3.WithRev(old.Header.Revision))
	require.NoError(t, err)
	require.Equal(t, "old", string(past.Kvs[0].Value))
}

func TestSoleMemberKeepsDamagedData(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"identity damaged", "log damaged", "storage damaged"} {
		cluster := startCluster(t, localcluster.Config{})
		member := cluster.Members[0]
		cluster.WriteKeys(member, 10)
		require.NoError(t, member.Stop())
		diskFaults[name](t, member.DataDirectory, "")
		storageFiles := processtest.ReadFiles(t, filepath.Join(member.DataDirectory, "replica", "storage"))
		require.NoError(t, member.Start())
		processtest.WaitUntilLogged(t, member.LogPath, "restore a backup")
		require.Error(t, member.CheckReady(cluster.Context), name)
		require.NoError(t, member.Kill())
		keptContents := slices.Collect(maps.Values(processtest.ReadFiles(t, member.DataDirectory)))
		for path, content := range storageFiles {
			require.True(t, slices.ContainsFunc(keptContents, func(kept []byte) bool { return bytes.HasPrefix(kept, content) }), "%s: %s is lost", name, path)
		}
	}
}

func TestSoleVoterRefusesLogWithZeroedLastWrites(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 1})
	member := cluster.Members[0]
	cluster.WriteKeys(member, 20)
	require.NoError(t, member.Kill())
	for path, content := range processtest.ReadFiles(t, filepath.Join(member.DataDirectory, "replica", "log")) {
		if offset := bytes.Index(content, []byte("/test/")); offset >= 0 {
			clear(content[offset:])
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	require.NoError(t, member.Start())
	processtest.WaitUntilLogged(t, member.LogPath, "no other voter has a copy of the data")
	require.Equal(t, 1, member.GetProcess().WaitForExitCode())
}
