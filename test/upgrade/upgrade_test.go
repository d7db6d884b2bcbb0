package upgrade

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const keptAliveKey = "/kept-alive"

// fixture is a cluster of three voters and a learner under load.
type fixture struct {
	*mixedCluster
	load              load
	models            []*watchModel
	writers, watchers sync.WaitGroup
}

func startFixture(t *testing.T, binary string) *fixture {
	ctx, cancelTimeout := context.WithTimeout(t.Context(), 3*clustertest.Timeout)
	t.Cleanup(cancelTimeout)
	ctx, cancel := context.WithCancelCause(ctx)
	reportError := func(err error) {
		if err != nil {
			t.Error(err)
			cancel(err)
		}
	}
	f := &fixture{mixedCluster: startMixedCluster(ctx, t, binary)}
	f.load.client = f.newClient().Client
	for _, member := range f.GetMembers() {
		f.waitUntilServing(member)
		model, watcher := newWatchModel(), f.newClient()
		f.models = append(f.models, model)
		f.watchers.Go(func() { reportError(model.receiveEvents(ctx, watcher.Client)) })
	}
	for index := range writerCount {
		f.writers.Go(func() { reportError(f.load.updateKey(ctx, fmt.Sprint("/objects/", index))) })
	}
	f.writers.Go(func() { f.load.createLeasedKeys(ctx) })
	t.Cleanup(f.writers.Wait)
	t.Cleanup(f.watchers.Wait)

	lease, err := f.load.client.Grant(ctx, 15)
	require.NoError(t, err)
	_, err = f.load.client.KeepAlive(ctx, lease.ID)
	require.NoError(t, err)
	_, err = f.load.client.Put(ctx, keptAliveKey, "", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	return f
}

// runExpiry returns once history and leases have expired under leader.
func (f *fixture) runExpiry(leader *localcluster.Member) {
	f.t.Helper()
	f.moveLeader(leader)
	operator := f.newClient(leader)
	revision, expiredLeaseCount := f.writeRevision(operator), f.models[0].expiredLeaseCount.Load()
	f.waitUntil("history and leases expire", func() bool {
		window, _ := operator.GetRetention(f.ctx)
		return window.GetOldestRevision() > revision && f.models[0].expiredLeaseCount.Load() > expiredLeaseCount
	})
	f.requireNoFailure()
}

// restoreTwoKeys overwrites two keys and restores them through member.
func (f *fixture) restoreTwoKeys(member *localcluster.Member) (*historypb.RestoreResponse, error) {
	operator := f.newClient(member)
	putValues := func(value string) int64 {
		for _, key := range []string{"/restored/a", "/restored/b"} {
			_, err := operator.Put(f.ctx, key, value)
			require.NoError(f.t, err)
		}
		return f.writeRevision(operator)
	}
	revision := putValues("original")
	putValues("overwritten")
	return operator.Restore(f.ctx, client.SelectPrefix("/restored/"), revision, client.RestoreOptions{})
}

func (f *fixture) requireVersion(member *localcluster.Member, expectedVersion int) {
	f.t.Helper()
	require.Equal(f.t, strconv.Itoa(expectedVersion), f.getMetric(member, "revstore_cluster_version"))
	_, err := f.restoreTwoKeys(member)
	if expectedVersion == 1 {
		require.ErrorContains(f.t, err, "needs cluster version 2")
	} else {
		require.NoError(f.t, err)
	}
}

// stopAndVerify compares the acknowledged writes, each watcher's events and each member's keys.
func (f *fixture) stopAndVerify() {
	f.load.isStopped.Store(true)
	f.writers.Wait()
	operator := f.newClient()
	f.waitUntil("only the lease that is kept alive remains", func() bool {
		response, err := operator.Leases(f.ctx)
		return err == nil && len(response.Leases) <= 1
	})
	revision := f.writeRevision(operator)
	for index, member := range f.GetMembers() {
		model := f.models[index]
		f.waitUntil("the watcher is current", func() bool { return model.revision.Load() == revision })
		for writeRevision, value := range f.load.acknowledgedValues.Range {
			require.Equal(f.t, value, model.valuesByRevision[writeRevision.(int64)], "revision %d", writeRevision)
		}
		require.Contains(f.t, model.pairsByKey, keptAliveKey)
		require.Equal(f.t, "original", string(model.pairsByKey["/restored/a"].GetValue()))
		response, err := f.newClient(member).Get(f.ctx, "/", clientv3.WithPrefix())
		require.NoError(f.t, err)
		require.Len(f.t, response.Kvs, len(model.pairsByKey))
		for _, pair := range response.Kvs {
			require.True(f.t, proto.Equal(model.pairsByKey[string(pair.Key)], pair), "%s has %v", member.Name, pair)
		}
	}
	f.requireNoFailure()
	f.t.Logf("verified %d revisions and %d expired leases", revision, f.models[0].expiredLeaseCount.Load())
}

func TestRollingUpgradeUnderLoad(t *testing.T) {
	t.Run("a0e6e88", func(t *testing.T) { runRollingUpgrade(t, clustertest.FindTool(t, "revstore-released"), 1) })
	t.Run("b848b8a", func(t *testing.T) { runRollingUpgrade(t, clustertest.FindTool(t, "revstore-b848b8a"), 2) })
}

func runRollingUpgrade(t *testing.T, released string, releasedVersion int) {
	current := clustertest.BuildProgram(t, "revstore")
	f := startFixture(t, released)
	members := f.GetMembers()
	first, second, third, learner := members[0], members[1], members[2], members[3]
	f.runExpiry(first)

	t.Log("a current member installs a snapshot of a released one, and leads")
	f.restartFromSnapshot(first, current, second, third, learner)
	f.runExpiry(first)
	f.requireVersion(first, releasedVersion)

	t.Log("a released member installs a snapshot of a current one, and leads")
	f.restartMember(second, current)
	require.NoError(t, learner.Stop())
	f.restartFromSnapshot(third, released, first, second)
	f.restartMember(learner, released)
	f.runExpiry(third)
	f.requireVersion(second, releasedVersion)

	t.Log("a member that was upgraded and stopped can return with the released build")
	f.restartMember(learner, current)
	f.runExpiry(first)
	require.NoError(t, learner.Stop())
	f.restartMember(third, current)
	f.requireVersion(first, releasedVersion)
	f.restartMember(learner, released)
	f.requireVersion(first, releasedVersion)

	t.Log("the last upgrade raises the cluster version")
	f.restartMember(learner, current)
	for _, member := range members {
		f.waitUntil("the cluster version is 5", func() bool { return f.getMetric(member, "revstore_cluster_version") == "5" })
		restored, err := f.restoreTwoKeys(member)
		require.NoError(t, err)
		require.Equal(t, restored.FirstRevision+1, restored.Revision)
	}
	f.runExpiry(second)
	f.stopAndVerify()
}
