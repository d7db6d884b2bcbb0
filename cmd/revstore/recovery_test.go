package main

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
)

func startMember(member *localcluster.Member) error { return member.Start() }

func TestRollingRestartUnderWrites(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	events := cluster.newClient().Watch(cluster.ctx, "/test/", clientv3.WithPrefix(), clientv3.WithRev(2))
	stopWriters := cluster.startWriters()
	for i, member := range cluster.members {
		cluster.moveLeader(member)
		survivor := cluster.newClient(cluster.members[(i+1)%len(cluster.members)])
		stopped := make(chan error, 1)
		go func() { stopped <- member.Stop() }()
		for len(stopped) == 0 {
			require.NoError(t, cluster.putNewKey(cluster.ctx, survivor), "write while %s stops", member.Name)
		}
		require.NoError(t, <-stopped)
		require.NoError(t, member.Start())
		require.NoError(t, member.WaitUntilReady(cluster.ctx))
	}
	stopWriters()
	cluster.requireAcknowledgedWrites()

	last, err := cluster.newClient().Put(cluster.ctx, "/test/last", "")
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
	majority := cluster.members[:3]
	cluster.applyToEach((*localcluster.Member).Kill, cluster.members[3:]...)
	for _, member := range majority {
		cluster.writeKeys(member, 3)
		require.NoError(t, member.Restart())
		cluster.requireAcknowledgedWrites(majority...)
	}
}

func TestAllMembersResumeAfterKillUnderWrites(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 5})
	stopWriters := cluster.startWriters()
	cluster.writeKeys(cluster.members[0], 20)
	cluster.applyToEach((*localcluster.Member).Kill, cluster.members...)
	cluster.applyToEach(startMember, cluster.members...)
	stopWriters()
	cluster.requireAcknowledgedWrites()
}

// diskFaults modify the directory of a stopped member, of which oldCopy is an earlier copy.
var diskFaults = map[string]func(t *testing.T, directory, oldCopy string){
	"wiped": func(t *testing.T, directory, _ string) { require.NoError(t, os.RemoveAll(directory)) },
	"copied back": func(t *testing.T, directory, oldCopy string) {
		require.NoError(t, os.RemoveAll(directory))
		copyDirectory(t, oldCopy, directory)
	},
	"overwritten in place": func(t *testing.T, directory, oldCopy string) { copyDirectory(t, oldCopy, directory) },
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
	files := readFiles(t, root)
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
	oldCopy := c.t.TempDir()
	require.NoError(c.t, member.Stop())
	copyDirectory(c.t, member.DataDirectory, oldCopy)
	require.NoError(c.t, member.Start())
	require.NoError(c.t, member.WaitUntilReady(c.ctx))
	return oldCopy
}

func TestTwoMembersReturnWithFaultyDisks(t *testing.T) {
	t.Parallel()
	for name, injectFault := range diskFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{MemberCount: 5})
			faulty, healthy := cluster.members[:2], cluster.members[2:]
			cluster.writeKeys(faulty[0], 5)
			oldCopies := []string{cluster.copyStoppedMember(faulty[0]), cluster.copyStoppedMember(faulty[1])}
			cluster.moveLeader(faulty[0])
			cluster.writeKeys(faulty[0], 5)
			expectedID := cluster.getMemberID(faulty[0])

			stopWriters := cluster.startWriters()
			cluster.applyToEach((*localcluster.Member).Kill, faulty...)
			for i, member := range faulty {
				injectFault(t, member.DataDirectory, oldCopies[i])
			}
			cluster.applyToEach(startMember, faulty...)
			require.NoError(t, cluster.WaitUntilReady(cluster.ctx))
			stopWriters()
			require.Equal(t, expectedID, cluster.getMemberID(faulty[0]))

			// Both must be full voters again.
			cluster.applyToEach((*localcluster.Member).Kill, healthy[1:]...)
			cluster.writeKeys(faulty[1], 1)
			cluster.requireAcknowledgedWrites(cluster.members[:3]...)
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
			holders, forgetful, lagging := cluster.members[:2], cluster.members[2], cluster.members[3:]
			oldCopy := cluster.copyStoppedMember(forgetful)
			cluster.moveLeader(holders[0])
			cluster.applyToEach((*localcluster.Member).Kill, lagging...)
			cluster.writeKeys(holders[0], 10)

			cluster.applyToEach((*localcluster.Member).Pause, holders...)
			require.NoError(t, forgetful.Kill())
			diskFaults[name](t, forgetful.DataDirectory, oldCopy)
			cluster.applyToEach(startMember, cluster.members[2:]...)
			waitUntilLogged(t, forgetful.LogPath, "revctl member attest")
			ctx, cancel := context.WithTimeout(cluster.ctx, time.Second)
			defer cancel()
			require.Error(t, cluster.putNewKey(ctx, cluster.newClient(lagging[0])))
			require.Error(t, forgetful.CheckReady(cluster.ctx))

			cluster.applyToEach((*localcluster.Member).Resume, holders...)
			cluster.requireAcknowledgedWrites()
		})
	}
}

func TestLaggingMemberCatchesUpBySnapshotWithHistory(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	lagging, writer := cluster.members[2], client.Wrap(cluster.newClient(cluster.members[0]))
	require.NoError(t, lagging.Stop())
	cluster.writeKeys(cluster.members[0], 10)
	// A purge erases the log, so the missed entries exist only in a snapshot.
	old, err := writer.Put(cluster.ctx, "key", "old")
	require.NoError(t, err)
	_, err = writer.Put(cluster.ctx, "key", "new")
	require.NoError(t, err)
	_, err = writer.Purge(cluster.ctx, old.Header.Revision)
	require.NoError(t, err)
	for _, member := range cluster.members[:2] {
		reader := client.Wrap(cluster.newClient(member))
		require.Eventually(t, func() bool {
			retention, err := reader.GetRetention(cluster.ctx)
			return err == nil && retention.GetErasedRevision() >= old.Header.Revision
		}, clustertest.Timeout, 20*time.Millisecond)
	}

	require.NoError(t, lagging.Start())
	cluster.requireAcknowledgedWrites()
	metrics, err := fetchURL(http.DefaultClient, lagging.MetricsURL+"/metrics")
	require.NoError(t, err)
	require.True(t, slices.Contains(strings.Split(metrics, "\n"), "revstore_snapshots_installed_total 1"))
	past, err := cluster.newClient(lagging).Get(cluster.ctx, "key", clientv3.WithRev(old.Header.Revision))
	require.NoError(t, err)
	require.Equal(t, "old", string(past.Kvs[0].Value))
}

func TestSoleMemberKeepsDamagedData(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"identity damaged", "log damaged", "storage damaged"} {
		cluster := startCluster(t, localcluster.Config{})
		member := cluster.members[0]
		cluster.writeKeys(member, 10)
		require.NoError(t, member.Stop())
		diskFaults[name](t, member.DataDirectory, "")
		storageFiles := readFiles(t, filepath.Join(member.DataDirectory, "replica", "storage"))
		require.NoError(t, member.Start())
		waitUntilLogged(t, member.LogPath, "restore a backup")
		require.Error(t, member.CheckReady(cluster.ctx), name)
		require.NoError(t, member.Kill())
		keptContents := slices.Collect(maps.Values(readFiles(t, member.DataDirectory)))
		for path, content := range storageFiles {
			require.True(t, slices.ContainsFunc(keptContents, func(kept []byte) bool { return bytes.HasPrefix(kept, content) }), "%s: %s is lost", name, path)
		}
	}
}

func TestSoleVoterRefusesLogWithZeroedLastWrites(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 1})
	member := cluster.members[0]
	cluster.writeKeys(member, 20)
	require.NoError(t, member.Kill())
	for path, content := range readFiles(t, filepath.Join(member.DataDirectory, "replica", "log")) {
		if offset := bytes.Index(content, []byte("/test/")); offset >= 0 {
			clear(content[offset:])
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	require.NoError(t, member.Start())
	waitUntilLogged(t, member.LogPath, "no other voter has a copy of the data")
	require.Equal(t, 1, member.GetProcess().WaitForExitCode())
}
