package upgrade

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// fixture is a cluster of three voters, a learner and a proxy of each build, under load.
type fixture struct {
	*mixedCluster
	load load
	// models and readers have an element for each server.
	models            []*watchModel
	readers           []*clientv3.Client
	keptAliveKeys     []string
	writers, watchers sync.WaitGroup
}

func startFixture(t *testing.T, released build) *fixture {
	clustertest.BuildProgram(t, "revctl") // A later build could outlast the history window.
	ctx, cancelTimeout := context.WithTimeout(t.Context(), 3*clustertest.Timeout)
	t.Cleanup(cancelTimeout)
	ctx, cancel := context.WithCancelCause(ctx)
	reportError := func(err error) {
		if err != nil {
			t.Error(err)
			cancel(err)
		}
	}
	f := &fixture{mixedCluster: startMixedCluster(ctx, t, released)}
	f.load.client = f.newClient().Client
	startWatcher := func(watcher *clientv3.Client) {
		model := newWatchModel()
		f.models, f.readers = append(f.models, model), append(f.readers, watcher)
		f.watchers.Go(func() {
			if err := model.receiveEvents(ctx, watcher); err != nil {
				reportError(fmt.Errorf("watch on %s after revision %d: %w", watcher.Endpoints(), model.revision.Load(), err))
			}
		})
	}
	for _, member := range f.GetMembers() {
		f.waitUntilServing(member)
		startWatcher(f.newWatchClient(member))
	}
	writerClients := []*clientv3.Client{f.load.client, f.load.client}
	for _, selected := range []build{released, getCurrentBuild(t)} {
		proxy, err := f.PrepareProxy(localcluster.ProxyConfig{})
		require.NoError(t, err)
		f.startServer(&proxy.Server, selected)
		require.NoError(t, proxy.WaitUntilReady(ctx))
		proxyClient := clustertest.NewProxyClient(t, proxy)
		startWatcher(proxyClient)
		writerClients = append(writerClients, proxyClient)
	}
	for index := range writerCount {
		writer := writerClients[index%len(writerClients)]
		f.writers.Go(func() { reportError(f.load.updateKey(ctx, writer, fmt.Sprint("/objects/", index))) })
	}
	f.writers.Go(func() { f.load.createLeasedKeys(ctx) })
	t.Cleanup(f.writers.Wait)
	t.Cleanup(f.watchers.Wait)

	for index, holder := range writerClients[1:] {
		lease, err := holder.Grant(ctx, 15)
		require.NoError(t, err)
		_, err = holder.KeepAlive(ctx, lease.ID)
		require.NoError(t, err)
		key := fmt.Sprint("/kept-alive/", index)
		_, err = holder.Put(ctx, key, "", clientv3.WithLease(lease.ID))
		require.NoError(t, err)
		f.keptAliveKeys = append(f.keptAliveKeys, key)
	}
	return f
}

// newWatchClient returns a client that reconnects at once. gRPC's growing backoff could outlast the history window.
func (f *fixture) newWatchClient(member *localcluster.Member) *clientv3.Client {
	const delay = 50 * time.Millisecond
	watcher, err := clientv3.New(clientv3.Config{
		Endpoints: []string{member.ClientURL}, TLS: f.ClientTLS, Logger: zap.NewNop(),
		DialOptions: []grpc.DialOption{grpc.WithConnectParams(grpc.ConnectParams{
			Backoff: backoff.Config{BaseDelay: delay, Multiplier: 1, MaxDelay: delay}, MinConnectTimeout: clustertest.Timeout,
		})},
	})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { _ = watcher.Close() })
	return watcher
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

func (f *fixture) requireVersion(member *localcluster.Member, expected clusterversion.Version) {
	f.t.Helper()
	require.Equal(f.t, fmt.Sprint(expected), f.getMetric(member, "revstore_cluster_version"))
	restored, err := f.restoreTwoKeys(member)
	require.NoError(f.t, err)
	require.Equal(f.t, restored.FirstRevision+1, restored.Revision)
}

// stopAndVerify compares the acknowledged writes, each watcher's events and each server's keys.
func (f *fixture) stopAndVerify() {
	f.load.isStopped.Store(true)
	f.writers.Wait()
	operator := f.newClient()
	f.waitUntil("only the leases that are kept alive remain", func() bool {
		response, err := operator.Leases(f.ctx)
		return err == nil && len(response.Leases) <= len(f.keptAliveKeys)
	})
	revision := f.writeRevision(operator)
	for index, server := range f.GetServers() {
		model := f.models[index]
		f.waitUntil("the watcher is current", func() bool { return model.revision.Load() == revision })
		for writeRevision, value := range f.load.acknowledgedValues.Range {
			require.Equal(f.t, value, model.valuesByRevision[writeRevision.(int64)], "revision %d", writeRevision)
		}
		for _, key := range f.keptAliveKeys {
			require.Contains(f.t, model.pairsByKey, key)
		}
		require.Equal(f.t, "original", string(model.pairsByKey["/restored/a"].GetValue()))
		response, err := f.readers[index].Get(f.ctx, "/", clientv3.WithPrefix())
		require.NoError(f.t, err)
		require.Len(f.t, response.Kvs, len(model.pairsByKey))
		for _, pair := range response.Kvs {
			require.True(f.t, proto.Equal(model.pairsByKey[string(pair.Key)], pair), "%s has %v", server.Name, pair)
		}
	}
	f.requireNoFailure()
	f.t.Logf("verified %d revisions and %d expired leases", revision, f.models[0].expiredLeaseCount.Load())
}

func TestRollingUpgradeUnderLoad(t *testing.T) { runForEachRelease(t, testRollingUpgrade) }

func testRollingUpgrade(t *testing.T, source release) {
	released, current := source.getBuild(t), getCurrentBuild(t)
	f := startFixture(t, released)
	members := f.GetMembers()
	first, second, third, learner := members[0], members[1], members[2], members[3]
	f.runExpiry(first)

	t.Log("a current member installs a snapshot of a released one, and leads")
	f.restartFromSnapshot(first, current, second, third, learner)
	f.runExpiry(first)
	f.requireVersion(first, source.version)

	t.Log("a released member installs a snapshot of a current one, and leads")
	f.restartMember(second, current)
	require.NoError(t, learner.Stop())
	f.restartFromSnapshot(third, released, first, second)
	f.restartMember(learner, released)
	f.runExpiry(third)
	f.requireVersion(second, source.version)

	t.Log("a member that was upgraded and stopped can return with the released build")
	f.restartMember(learner, current)
	f.runExpiry(first)
	require.NoError(t, learner.Stop())
	f.restartMember(third, current)
	f.requireVersion(first, source.version)
	f.restartMember(learner, released)
	f.requireVersion(first, source.version)

	t.Log("the last upgrade raises the cluster version")
	f.restartMember(learner, current)
	for _, member := range members {
		f.waitForVersion(clusterversion.Max, member)
		f.requireVersion(member, clusterversion.Max)
	}
	f.runExpiry(second)
	f.stopAndVerify()
}
