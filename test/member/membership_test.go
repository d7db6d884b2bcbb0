package member

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// joinLikeKubeadm adds a learner, starts it, waits for its name and promotes it.
func (c *testCluster) joinLikeKubeadm() *localcluster.Member {
	c.T.Helper()
	client := c.NewClient(c.Members[0])
	member, err := c.PrepareMember()
	require.NoError(c.T, err)
	added, err := client.MemberAddAsLearner(c.Context, []string{member.PeerURL})
	require.NoError(c.T, err)
	require.Len(c.T, added.Members, len(c.GetMembers()))
	require.Empty(c.T, added.Member.Name)
	_, err = client.MemberAddAsLearner(c.Context, []string{member.PeerURL})
	require.ErrorIs(c.T, err, rpctypes.ErrPeerURLExist)
	_, err = client.MemberPromote(c.Context, added.Member.ID)
	require.ErrorIs(c.T, err, rpctypes.ErrMemberLearnerNotReady)

	require.NoError(c.T, member.Start())
	processtest.WaitUntilSucceeds(c.T, func() error {
		list, err := client.MemberList(c.Context)
		if err == nil && !strings.Contains(fmt.Sprint(list.Members), member.ClientURL) {
			err = fmt.Errorf("%s has not started: %v", member.Name, list.Members)
		}
		return err
	})
	require.ErrorContains(c.T, member.CheckReady(c.Context), "503")
	processtest.WaitUntilSucceeds(c.T, func() error {
		_, err := client.MemberPromote(c.Context, added.Member.ID)
		return err
	})
	require.NoError(c.T, member.WaitUntilReady(c.Context))
	return member
}

func TestKubeadmInitAndJoin(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{TLS: true, ExtraFlags: []string{
		"--snapshot-count=10000", "--feature-gates=InitialCorruptCheck=true", "--watch-progress-notify-interval=5s",
	}})
	first, secondClientURL := cluster.Members[0], "https://"+processtest.ReserveAddress(t)
	require.NoError(t, first.Stop())
	require.NoError(t, first.Start("--listen-client-urls="+first.ClientURL+","+secondClientURL))
	require.NoError(t, first.WaitUntilReady(cluster.Context))
	_, err := processtest.FetchURL(newHTTPClient(cluster.ClientTLS, true), secondClientURL+"/version")
	require.NoError(t, err)
	_, err = processtest.FetchURL(http.DefaultClient, first.MetricsURL+"/livez")
	require.NoError(t, err)

	cluster.WriteKeys(first, 3)
	stopWriters := cluster.StartWriters()
	second, third := cluster.joinLikeKubeadm(), cluster.joinLikeKubeadm()
	stopWriters()
	cluster.RequireAcknowledgedWrites()
	for _, member := range cluster.GetMembers() {
		status, err := cluster.NewClient(member).Status(cluster.Context, member.ClientURL) // As kubeadm calls it.
		require.NoError(t, err)
		require.Empty(t, status.Errors)
	}

	require.NoError(t, first.Kill())
	cluster.WriteKeys(second, 1)
	require.NoError(t, first.Start())
	require.NoError(t, third.Restart())
	cluster.RequireAcknowledgedWrites()

	// The first member lists only itself. Wiped, it must hold the cluster's data by the time it is ready.
	require.NoError(t, first.Kill())
	require.NoError(t, os.RemoveAll(first.DataDirectory))
	require.NoError(t, first.Start())
	cluster.RequireAcknowledgedWrites()
}

// The whole machine is replaced, so the member file is lost too.
func TestWipedFirstMemberDoesNotServeSecondCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	first := cluster.Members[0]
	others := []*localcluster.Member{cluster.joinLikeKubeadm(), cluster.joinLikeKubeadm()}
	cluster.WriteKeys(first, 3)
	restartWiped := func() {
		cluster.ApplyToEach((*localcluster.Member).Pause, others...)
		cluster.replaceMachines(first)
		require.NoError(t, first.Start())
		require.NoError(t, first.WaitUntilReady(cluster.Context))
	}

	// A second cluster without writes has nothing to lose, so the member rejoins by itself.
	restartWiped()
	cluster.ApplyToEach((*localcluster.Member).Resume, others...)
	processtest.WaitUntilLogged(t, first.LogPath, "rejoins the one that lists it")
	cluster.RequireAcknowledgedWrites()

	// With writes, it stops and stays stopped.
	restartWiped()
	_, err := cluster.NewClient(first).Put(cluster.Context, "key", "second cluster")
	require.NoError(t, err)
	cluster.ApplyToEach((*localcluster.Member).Resume, others...)
	processtest.RequireExit(t, first.GetProcess(), 1, "lists this member in another cluster")
	require.NoError(t, first.Start())
	processtest.RequireExit(t, first.GetProcess(), 1, "lists this member in another cluster")

	// The flags in its message bring it back.
	message := localcluster.ReadLogTail(first.LogPath, 1<<20)
	flags, _, _ := strings.Cut(message[strings.LastIndex(message, "--initial-cluster-state"):], ";")
	require.NoError(t, os.Rename(first.DataDirectory, filepath.Join(t.TempDir(), "moved")))
	require.NoError(t, first.Start(strings.Fields(flags)...))
	cluster.RequireAcknowledgedWrites()
}

func TestStrayMemberCannotStopCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	single := startCluster(t, localcluster.Config{})
	foreign := startCluster(t, localcluster.Config{})
	for _, target := range []*testCluster{cluster, single} {
		_, err := foreign.NewClient().MemberAddAsLearner(foreign.Context, []string{target.Members[0].PeerURL})
		require.NoError(t, err)
		processtest.WaitUntilLogged(t, target.Members[0].LogPath, "cluster id mismatch")
		target.WriteKeys(target.Members[0], 20)
		target.RequireAcknowledgedWrites()
	}
}

func TestMoveAndRemoveLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	removed, remaining := cluster.Members[0], cluster.Members[1:]
	stopWriters := cluster.StartWriters()
	for _, target := range []*localcluster.Member{remaining[0], removed} {
		cluster.MoveLeader(target)
		require.Same(t, target, cluster.RequireLeader())
	}
	_, err := cluster.NewClient(removed).MoveLeader(cluster.Context, 12345)
	require.ErrorIs(t, err, rpctypes.ErrBadLeaderTransferee)

	// "kubeadm reset" may send the removal to the member itself.
	removedID := cluster.GetMemberID(removed)
	_, err = cluster.NewClient(removed).MemberRemove(cluster.Context, removedID)
	require.NoError(t, err)
	processtest.RequireExit(t, removed.GetProcess(), 0, "removed from the cluster")
	require.NotContains(t, localcluster.ReadLogTail(removed.LogPath, 1<<20), "consensus stopped")
	require.NoError(t, removed.Start())
	processtest.RequireExit(t, removed.GetProcess(), 0, "removed from the cluster")
	cluster.WriteKeys(remaining[0], 1)
	_, err = cluster.NewClient(remaining...).MemberRemove(cluster.Context, removedID)
	require.ErrorIs(t, err, rpctypes.ErrMemberNotFound)
	stopWriters()
	cluster.RequireAcknowledgedWrites(remaining...)
}

func TestChangesThatEndangerQuorumAreRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	leader, follower, dead := cluster.Members[0], cluster.Members[1], cluster.Members[2]
	cluster.MoveLeader(leader)
	client, deadID := cluster.NewClient(leader), cluster.GetMemberID(dead)
	require.NoError(t, dead.Kill())
	cluster.WriteKeys(leader, 10)

	_, err := client.MemberRemove(cluster.Context, cluster.GetMemberID(follower))
	require.ErrorIs(t, err, rpctypes.ErrMemberNotEnoughStarted)
	_, err = client.MemberAdd(cluster.Context, []string{"http://" + processtest.ReserveAddress(t)})
	require.ErrorIs(t, err, rpctypes.ErrMemberNotEnoughStarted)

	// Replacing the dead member is allowed.
	_, err = client.MemberRemove(cluster.Context, deadID)
	require.NoError(t, err)
	cluster.ForgetMember(dead)
	_, err = cluster.AddMember(clustertest.NewContext(t), false)
	require.NoError(t, err)
	cluster.RequireAcknowledgedWrites()

	// The dead member learns of its removal when it returns.
	require.NoError(t, dead.Start())
	t.Cleanup(func() { require.NoError(t, dead.Kill()) })
	processtest.RequireExit(t, dead.GetProcess(), 0, "removed from the cluster")
}
