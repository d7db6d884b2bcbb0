package member

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// addAgain removes member, and adds a voter with the same peer URL. It returns the new id.
func (c *testCluster) addAgain(member *localcluster.Member) (id uint64) {
	c.T.Helper()
	client, removedID := c.NewClient(c.Members[0]), c.GetMemberID(member)
	processtest.WaitUntilSucceeds(c.T, func() error {
		_, err := client.MemberRemove(c.Context, removedID)
		return err
	})
	processtest.RequireExit(c.T, member.GetProcess(), 0, "removed from the cluster")
	processtest.WaitUntilSucceeds(c.T, func() error {
		added, err := client.MemberAdd(c.Context, []string{member.PeerURL})
		if err == nil {
			id = added.Member.ID
		}
		return err
	})
	return id
}

func TestMemberAddedAgainReplacesIDOfPredecessor(t *testing.T) {
	t.Parallel()
	for name, erasedName := range map[string]string{"empty directory": "", "id of predecessor without data": "replica"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{MemberCount: 5})
			replaced, stale := cluster.Members[3], cluster.Members[4]
			require.NoError(t, stale.Kill())
			cluster.WriteKeys(cluster.Members[0], 3)
			expectedID := cluster.addAgain(replaced)
			cluster.ApplyToEach((*localcluster.Member).Kill, cluster.Members...)
			require.NoError(t, os.RemoveAll(filepath.Join(replaced.DataDirectory, erasedName)))
			require.NoError(t, os.Remove(replaced.LogPath))

			cluster.ApplyToEach(startMember, stale, replaced)
			processtest.WaitUntilLogged(t, replaced.LogPath, "opened data directory")
			require.NotEqual(t, expectedID, cluster.GetMemberID(replaced))
			cluster.ApplyToEach(startMember, cluster.Members[:3]...)
			cluster.RequireAcknowledgedWrites()
			require.Equal(t, expectedID, cluster.GetMemberID(replaced))
		})
	}
}

// The peer URL may have moved to another machine, which then runs with the new id.
func TestRemovedMemberDoesNotTakeIDOfSuccessor(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 2})
	removed := cluster.joinLikeKubeadm()
	cluster.addAgain(removed)
	require.NoError(t, removed.Start())
	processtest.RequireExit(t, removed.GetProcess(), 0, "removed from the cluster")
}

// emptyDirectory keeps the directory itself, as the replacement of a mounted disk does.
func emptyDirectory(t *testing.T, directory string) {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		require.NoError(t, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
}

func TestWipedFirstMemberWaitsForItsPeers(t *testing.T) {
	t.Parallel()
	for name, usesTLS := range map[string]bool{"TLS": true, "plaintext": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{TLS: usesTLS})
			first := cluster.Members[0]
			others := []*localcluster.Member{cluster.joinLikeKubeadm(), cluster.joinLikeKubeadm()}
			cluster.WriteKeys(first, 3)
			restartAlone := func() {
				cluster.ApplyToEach((*localcluster.Member).Kill, cluster.GetMembers()...)
				emptyDirectory(t, first.DataDirectory)
				require.NoError(t, os.Remove(first.LogPath))
				require.NoError(t, first.Start())
				processtest.WaitUntilLogged(t, first.LogPath, "run: rm ")
				require.Error(t, first.CheckReady(cluster.Context))
				require.Empty(t, processtest.ReadFiles(t, first.DataDirectory))
			}
			restartAlone()
			cluster.ApplyToEach(startMember, others...)
			cluster.RequireAcknowledgedWrites()

			restartAlone()
			command := regexp.MustCompile(`run: (rm '.*?')`).FindStringSubmatch(localcluster.ReadLogTail(first.LogPath, 1<<20))[1]
			if usesTLS {
				// kubeadm's pod has no other persistent directory.
				require.Contains(t, command, filepath.Dir(cluster.Certificates.CertFile))
			}
			require.NoError(t, exec.Command("sh", "-c", command).Run())
			require.NoError(t, first.WaitUntilReady(cluster.Context))

			// The new cluster has one member, so there is nobody to wait for.
			require.NoError(t, first.Kill())
			emptyDirectory(t, first.DataDirectory)
			require.NoError(t, first.Start())
			require.NoError(t, first.WaitUntilReady(cluster.Context))
		})
	}
}
