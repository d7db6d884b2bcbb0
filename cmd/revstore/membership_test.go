package main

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
)

// joinLikeKubeadm adds a learner, starts it, waits for its name and promotes it.
func (c *testCluster) joinLikeKubeadm() *localcluster.Member {
	c.t.Helper()
	client := c.newClient(c.members[0])
	member, err := c.PrepareMember()
	require.NoError(c.t, err)
	added, err := client.MemberAddAsLearner(c.ctx, []string{member.PeerURL})
	require.NoError(c.t, err)
	require.Len(c.t, added.Members, len(c.GetMembers()))
	require.Empty(c.t, added.Member.Name)
	_, err = client.MemberAddAsLearner(c.ctx, []string{member.PeerURL})
	require.ErrorIs(c.t, err, rpctypes.ErrPeerURLExist)
	_, err = client.MemberPromote(c.ctx, added.Member.ID)
	require.ErrorIs(c.t, err, rpctypes.ErrMemberLearnerNotReady)

	require.NoError(c.t, member.Start())
	waitUntilSucceeds(c.t, func() error {
		list, err := client.MemberList(c.ctx)
		if err == nil && !strings.Contains(fmt.Sprint(list.Members), member.ClientURL) {
			err = fmt.Errorf("%s has not started: %v", member.Name, list.Members)
		}
		return err
	})
	require.ErrorContains(c.t, member.CheckReady(c.ctx), "503")
	waitUntilSucceeds(c.t, func() error {
		_, err := client.MemberPromote(c.ctx, added.Member.ID)
		return err
	})
	require.NoError(c.t, member.WaitUntilReady(c.ctx))
	return member
}

func TestKubeadmInitAndJoin(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{TLS: true, ExtraFlags: []string{
		"--snapshot-count=10000", "--feature-gates=InitialCorruptCheck=true", "--watch-progress-notify-interval=5s",
	}})
	first, secondClientURL := cluster.members[0], "https://"+reserveAddress(t)
	require.NoError(t, first.Stop())
	require.NoError(t, first.Start("--listen-client-urls="+first.ClientURL+","+secondClientURL))
	require.NoError(t, first.WaitUntilReady(cluster.ctx))
	_, err := fetchURL(newHTTPClient(cluster.ClientTLS, true), secondClientURL+"/version")
	require.NoError(t, err)
	_, err = fetchURL(http.DefaultClient, first.MetricsURL+"/livez")
	require.NoError(t, err)

	cluster.writeKeys(first, 3)
	stopWriters := cluster.startWriters()
	second, third := cluster.joinLikeKubeadm(), cluster.joinLikeKubeadm()
	stopWriters()
	cluster.requireAcknowledgedWrites()
	for _, member := range cluster.GetMembers() {
		status, err := member.GetStatus(cluster.ctx)
		require.NoError(t, err)
		require.Empty(t, status.Errors)
	}

	require.NoError(t, first.Kill())
	cluster.writeKeys(second, 1)
	require.NoError(t, first.Start())
	require.NoError(t, third.Restart())
	cluster.requireAcknowledgedWrites()

	// The first member lists only itself. Wiped, it must hold the cluster's data by the time it is ready.
	require.NoError(t, first.Kill())
	require.NoError(t, os.RemoveAll(first.DataDirectory))
	require.NoError(t, first.Start())
	cluster.requireAcknowledgedWrites()
}

// The whole machine is replaced, so the member file is lost too.
func TestWipedFirstMemberDoesNotServeSecondCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	first := cluster.members[0]
	others := []*localcluster.Member{cluster.joinLikeKubeadm(), cluster.joinLikeKubeadm()}
	cluster.writeKeys(first, 3)
	restartWiped := func() {
		cluster.applyToEach((*localcluster.Member).Pause, others...)
		cluster.replaceMachines(first)
		require.NoError(t, first.Start())
		require.NoError(t, first.WaitUntilReady(cluster.ctx))
	}

	// A second cluster without writes has nothing to lose, so the member rejoins by itself.
	restartWiped()
	cluster.applyToEach((*localcluster.Member).Resume, others...)
	waitUntilLogged(t, first.LogPath, "rejoins the one that lists it")
	cluster.requireAcknowledgedWrites()

	// With writes, it stops and stays stopped.
	restartWiped()
	_, err := cluster.newClient(first).Put(cluster.ctx, "key", "second cluster")
	require.NoError(t, err)
	cluster.applyToEach((*localcluster.Member).Resume, others...)
	requireExit(t, first.GetProcess(), 1, "lists this member in another cluster")
	require.NoError(t, first.Start())
	requireExit(t, first.GetProcess(), 1, "lists this member in another cluster")

	// The flags in its message bring it back.
	message := localcluster.ReadLogTail(first.LogPath, 1<<20)
	flags, _, _ := strings.Cut(message[strings.LastIndex(message, "--initial-cluster-state"):], ";")
	require.NoError(t, os.Rename(first.DataDirectory, filepath.Join(t.TempDir(), "moved")))
	require.NoError(t, first.Start(strings.Fields(flags)...))
	cluster.requireAcknowledgedWrites()
}

func TestStrayMemberCannotStopCluster(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	single := startCluster(t, localcluster.Config{})
	foreign := startCluster(t, localcluster.Config{})
	for _, target := range []*testCluster{cluster, single} {
		_, err := foreign.newClient().MemberAddAsLearner(foreign.ctx, []string{target.members[0].PeerURL})
		require.NoError(t, err)
		waitUntilLogged(t, target.members[0].LogPath, "cluster id mismatch")
		target.writeKeys(target.members[0], 20)
		target.requireAcknowledgedWrites()
	}
}

func TestMoveAndRemoveLeader(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	removed, remaining := cluster.members[0], cluster.members[1:]
	stopWriters := cluster.startWriters()
	for _, target := range []*localcluster.Member{remaining[0], removed} {
		cluster.moveLeader(target)
		require.Same(t, target, cluster.findLeader())
	}
	_, err := cluster.newClient(removed).MoveLeader(cluster.ctx, 12345)
	require.ErrorIs(t, err, rpctypes.ErrBadLeaderTransferee)

	// "kubeadm reset" may send the removal to the member itself.
	removedID := cluster.getMemberID(removed)
	_, err = cluster.newClient(removed).MemberRemove(cluster.ctx, removedID)
	require.NoError(t, err)
	requireExit(t, removed.GetProcess(), 0, "removed from the cluster")
	require.NotContains(t, localcluster.ReadLogTail(removed.LogPath, 1<<20), "consensus stopped")
	require.NoError(t, removed.Start())
	requireExit(t, removed.GetProcess(), 0, "removed from the cluster")
	cluster.writeKeys(remaining[0], 1)
	_, err = cluster.newClient(remaining...).MemberRemove(cluster.ctx, removedID)
	require.ErrorIs(t, err, rpctypes.ErrMemberNotFound)
	stopWriters()
	cluster.requireAcknowledgedWrites(remaining...)
}

func TestChangesThatEndangerQuorumAreRefused(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	leader, follower, dead := cluster.members[0], cluster.members[1], cluster.members[2]
	cluster.moveLeader(leader)
	client, deadID := cluster.newClient(leader), cluster.getMemberID(dead)
	require.NoError(t, dead.Kill())
	cluster.writeKeys(leader, 10)

	_, err := client.MemberRemove(cluster.ctx, cluster.getMemberID(follower))
	require.ErrorIs(t, err, rpctypes.ErrMemberNotEnoughStarted)
	_, err = client.MemberAdd(cluster.ctx, []string{"http://" + reserveAddress(t)})
	require.ErrorIs(t, err, rpctypes.ErrMemberNotEnoughStarted)

	// Replacing the dead member is allowed.
	_, err = client.MemberRemove(cluster.ctx, deadID)
	require.NoError(t, err)
	cluster.ForgetMember(dead)
	_, err = cluster.AddMember(clustertest.NewContext(t), false)
	require.NoError(t, err)
	cluster.requireAcknowledgedWrites()

	// The dead member learns of its removal when it returns.
	require.NoError(t, dead.Start())
	t.Cleanup(func() { require.NoError(t, dead.Kill()) })
	requireExit(t, dead.GetProcess(), 0, "removed from the cluster")
}
