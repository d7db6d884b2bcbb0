package client_test

import (
	"context"
	"fmt"
	"sort"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	cachedPrefix   = "/a/"
	eventsPerRound = 5
)

// cacheFixture is a cache of cachedPrefix whose first update was received.
type cacheFixture struct {
	*client.Cache
	t          *testing.T
	ctx        context.Context
	updates    chan client.CacheUpdate
	writer     *clientv3.Client
	roundCount int
}

func openCacheFixture(t *testing.T, cluster *localcluster.Cluster, endpoints ...string) *cacheFixture {
	f := &cacheFixture{t: t, ctx: clustertest.NewContext(t), updates: make(chan client.CacheUpdate), writer: clustertest.NewClient(t, cluster)}
	f.writeRound()
	var err error
	f.Cache, err = client.OpenCache(f.ctx, client.CacheConfig{
		Endpoints: endpoints, TLS: cluster.ClientTLS, Keys: client.SelectPrefix(cachedPrefix), Updates: f.updates,
	})
	require.NoError(t, err)
	t.Cleanup(f.Close)
	f.requireLoad(client.ErrNotLoaded, "PUT /a/1", "PUT /a/updated")
	return f
}

// writeRound updates a key, creates one and deletes that of the previous round.
func (f *cacheFixture) writeRound() {
	f.roundCount++
	value := strings.Repeat("unchanged ", 100) + fmt.Sprint(f.roundCount)
	for _, operations := range [][]clientv3.Op{
		{clientv3.OpPut("/a/temporary", ""), clientv3.OpPut("/a/updated", value), clientv3.OpPut("/b", value)},
		{clientv3.OpPut(fmt.Sprint("/a/", f.roundCount), value)},
		{clientv3.OpDelete(fmt.Sprint("/a/", f.roundCount-1)), clientv3.OpDelete("/a/temporary")},
	} {
		_, err := f.writer.Txn(f.ctx).Then(operations...).Commit()
		require.NoError(f.t, err)
	}
}

func (f *cacheFixture) receiveUpdate() (update client.CacheUpdate) {
	select {
	case update = <-f.updates:
	case <-f.ctx.Done():
		f.t.Fatal("no update before the timeout")
	}
	return update
}

func (f *cacheFixture) requireLoad(expectedCause error, expectedEvents ...string) {
	update := f.receiveUpdate()
	require.ErrorIs(f.t, update.LoadCause, expectedCause)
	var events []string
	for _, event := range update.Events {
		events = append(events, fmt.Sprintf("%s %s", event.Type, event.Kv.Key))
	}
	require.Equal(f.t, expectedEvents, events)
	f.requireCurrentContent()
}

func (f *cacheFixture) requireCurrentContent() {
	expected, err := f.writer.Get(f.ctx, cachedPrefix, clientv3.WithPrefix())
	require.NoError(f.t, err)
	require.NoError(f.t, f.WaitForBarrier(f.ctx))
	versions, revision, err := f.List(client.SelectPrefix(cachedPrefix))
	require.NoError(f.t, err)
	require.Equal(f.t, expected.Header.Revision, revision)
	require.Equal(f.t, fmt.Sprint(expected.Kvs), fmt.Sprint(versions))
}

// requireWatchEvents compares the events since the first load with those of etcd's Watch.
func (f *cacheFixture) requireWatchEvents() {
	const firstRevision = 5
	responses := f.writer.Watch(f.ctx, cachedPrefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(firstRevision))
	expected := receiveEvents(f.t, responses, (f.roundCount-1)*eventsPerRound)
	var actual []string
	for len(actual) < len(expected) {
		update := f.receiveUpdate()
		require.NoError(f.t, update.LoadCause)
		for _, event := range update.Events {
			require.LessOrEqual(f.t, event.Kv.ModRevision, update.Revision)
			actual = append(actual, fmt.Sprint(event.Type, event.Kv, event.PrevKv))
		}
	}
	require.Equal(f.t, expected, actual)
}

// openFilteredCache passes each response that has events through filter.
func openFilteredCache(t *testing.T, filter func(*deltapb.SubscribeResponse) ([]proto.Message, error)) *cacheFixture {
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	return openCacheFixture(t, cluster, clustertest.StartProxy(t, cluster.GetEndpoints()[0], clustertest.ProxyHooks{
		FilterResponse: func(message proto.Message) ([]proto.Message, error) {
			response, _ := message.(*deltapb.SubscribeResponse)
			if len(response.GetEvents()) == 0 {
				return []proto.Message{message}, nil
			}
			return filter(response)
		},
	}))
}

func TestCacheLeavesSilentMembersAndDeliversEachEventOnce(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3, TLS: true})
	firstLink, firstEndpoints := clustertest.StartLink(t, linkemu.Config{}, cluster.GetEndpoints()[0])
	secondLink, secondEndpoints := clustertest.StartLink(t, linkemu.Config{}, cluster.GetEndpoints()[1])
	secondLink.Partition()
	f := openCacheFixture(t, cluster, firstEndpoints[0], strings.TrimPrefix(secondEndpoints[0], "https://"))
	f.writeRound()
	f.requireCurrentContent()
	firstLink.Partition()
	f.writeRound()
	secondLink.Heal()
	f.writeRound()
	f.requireCurrentContent()
	f.requireWatchEvents()
}

func TestCacheStopsWhileAnUpdateIsNotReceived(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	f := openCacheFixture(t, cluster, cluster.GetEndpoints()...)
	getVersion := func() int64 {
		version, _, err := f.Get("/a/key")
		require.NoError(t, err)
		return version.GetVersion()
	}
	for range 2 {
		_, err := f.writer.Put(f.ctx, "/a/key", "")
		require.NoError(t, err)
		require.Eventually(t, func() bool { return getVersion() > 0 }, clustertest.Timeout, time.Millisecond)
	}
	require.Never(t, func() bool { return getVersion() != 1 }, 2*deltapb.HeartbeatInterval, 10*time.Millisecond)
	f.requireCurrentContent()

	_, _, err := f.Get("/b")
	require.ErrorIs(t, err, client.ErrNotCached)
	f.Close()
	_, _, err = f.Get("/a/key")
	require.ErrorIs(t, err, client.ErrCacheClosed)
	require.ErrorIs(t, f.WaitForBarrier(f.ctx), client.ErrCacheClosed)
	_, isOpen := <-f.updates
	require.False(t, isOpen)
}

func TestCacheJoinsThePartsOfARevisionAndDiscardsThemAfterAFailure(t *testing.T) {
	t.Parallel()
	var hasDroppedPart atomic.Bool
	newFilter := func() func(proto.Message) ([]proto.Message, error) {
		isIncomplete := false
		return func(message proto.Message) ([]proto.Message, error) {
			if isIncomplete { // A heartbeat would complete the revision too.
				return nil, rpctypes.ErrGRPCStopped
			}
			response, _ := message.(*deltapb.SubscribeResponse)
			if len(response.GetEvents()) == 0 {
				return []proto.Message{message}, nil
			}
			first := &deltapb.Event{}
			err := proto.Unmarshal(response.Events[0], first)
			beginning := &deltapb.SubscribeResponse{Events: response.Events[:1], Revision: first.ModRevision - 1}
			response.Events = response.Events[1:]
			if isIncomplete = !hasDroppedPart.Swap(true); isIncomplete {
				return []proto.Message{beginning}, err
			}
			return []proto.Message{beginning, response}, err
		}
	}
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	f := openCacheFixture(t, cluster, clustertest.StartProxy(t, cluster.GetEndpoints()[0], clustertest.ProxyHooks{NewResponseFilter: newFilter}))
	for range 5 {
		f.writeRound()
	}
	f.requireWatchEvents()
}

func TestCacheReloadsAfterAChecksumMismatch(t *testing.T) {
	t.Parallel()
	var isWritten atomic.Bool
	f := openFilteredCache(t, func(response *deltapb.SubscribeResponse) ([]proto.Message, error) {
		if !isWritten.Load() {
			return nil, rpctypes.ErrGRPCStopped
		}
		// The last occurrence of a field is its value.
		checksum, err := proto.Marshal(&deltapb.Event{Checksum: new(uint32(1))})
		response.Events[1] = append(response.Events[1], checksum...)
		return []proto.Message{response}, err
	})
	f.writeRound()
	isWritten.Store(true)
	// The first event of the rejected revision, that of /a/temporary, must have been undone.
	f.requireLoad(client.ErrCacheMismatch, "DELETE /a/1", "PUT /a/2", "PUT /a/updated")
}

func TestCacheBuildsNoValueFromAModifiedOne(t *testing.T) {
	t.Parallel()
	f := openFilteredCache(t, func(response *deltapb.SubscribeResponse) ([]proto.Message, error) {
		event := &deltapb.Event{}
		err := proto.Unmarshal(response.Events[0], event)
		if err == nil {
			event.Checksum = nil
			response.Events[0], err = proto.Marshal(event)
		}
		return []proto.Message{response}, err
	})
	version, _, err := f.Get("/a/updated")
	require.NoError(t, err)
	value := string(version.Value) + "suffix"
	version.Value[0]++
	_, err = f.writer.Put(f.ctx, "/a/updated", value)
	require.NoError(t, err)
	f.requireLoad(client.ErrCacheMismatch, "PUT /a/updated")
}

func TestCacheReloadsAfterCompaction(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	link, endpoints := clustertest.StartLink(t, linkemu.Config{}, cluster.GetEndpoints()...)
	f := openCacheFixture(t, cluster, endpoints...)
	link.Partition()
	link.CloseConnections()
	f.writeRound()
	_, err := client.Wrap(f.writer).Purge(f.ctx, 0)
	require.NoError(t, err)
	link.Heal()
	f.requireLoad(rpctypes.ErrCompacted, "DELETE /a/1", "PUT /a/2", "PUT /a/updated")
}

func TestCacheReloadsFromANewCluster(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	f, member := openCacheFixture(t, cluster, cluster.GetEndpoints()...), cluster.GetMembers()[0]
	require.NoError(t, member.Kill())
	require.NoError(t, member.Wipe())
	require.NoError(t, member.Start("--initial-cluster-token=second"))
	f.requireLoad(client.ErrClusterReplaced, "DELETE /a/1", "DELETE /a/updated")
	f.writeRound()
	f.requireCurrentContent()
}

func TestOpenCacheNamesTheCauseOfAFailure(t *testing.T) {
	t.Parallel()
	closedAddress, release, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	defer release()
	for expectedText, config := range map[string]client.CacheConfig{
		"Endpoints is empty": {},
		"Keys is empty":      {Endpoints: []string{closedAddress}},
		"expected host:port": {Endpoints: []string{"localhost"}},
		"connection refused": {Endpoints: []string{closedAddress}, Keys: client.SelectPrefix("")},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		_, err = client.OpenCache(ctx, config)
		cancel()
		require.ErrorContains(t, err, expectedText)
	}
}

func TestOpenCacheRepeatsAListWhoseRevisionWasCompacted(t *testing.T) {
	t.Parallel()
	var hasFailed atomic.Bool
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	openCacheFixture(t, cluster, clustertest.StartProxy(t, cluster.GetEndpoints()[0], clustertest.ProxyHooks{
		FilterResponse: func(message proto.Message) ([]proto.Message, error) {
			_, isChunk := message.(*etcdserverpb.RangeStreamResponse)
			if isChunk && !hasFailed.Swap(true) {
				return nil, rpctypes.ErrGRPCCompacted
			}
			return []proto.Message{message}, nil
		},
	}))
	require.True(t, hasFailed.Load())
}

func TestFailedOpenCacheCanBeRepeatedWithTheSameChannel(t *testing.T) {
	t.Parallel()
	closedAddress, release, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	defer release()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	config := client.CacheConfig{Endpoints: []string{closedAddress}, Keys: client.SelectPrefix(""), Updates: make(chan client.CacheUpdate)}
	for range 2 {
		_, err = client.OpenCache(ctx, config)
		require.ErrorIs(t, err, context.Canceled)
	}
}

func TestCacheShowsNoPartOfRestoreAfterAnyBacklog(t *testing.T) {
	t.Parallel()
	const txnKeyCount = 100
	for _, backlogTxnCount := range []int{0, 3 * historypb.MaxRestoreKeys / txnKeyCount} {
		// While maxRevision is set, the responses end there. The first of them has all events up to it.
		var maxRevision atomic.Int64
		cluster := clustertest.StartCluster(t, localcluster.Config{})
		f := openCacheFixture(t, cluster, clustertest.StartProxy(t, cluster.GetEndpoints()[0], clustertest.ProxyHooks{
			NewResponseFilter: func() func(proto.Message) ([]proto.Message, error) {
				var withheld [][]byte // The session's heartbeats are another call of Subscribe.
				return func(message proto.Message) ([]proto.Message, error) {
					response, isSubscription := message.(*deltapb.SubscribeResponse)
					if !isSubscription {
						return []proto.Message{message}, nil
					}
					withheld = append(withheld, response.Events...)
					eventCount, limit := len(withheld), maxRevision.Load()
					if limit != 0 {
						eventCount = sort.Search(len(withheld), func(index int) bool {
							event, _ := wire.ParseDeltaEvent(withheld[index])
							return event.ModRevision > limit
						})
						response.Revision, response.IsIntermediate = min(response.Revision, limit), true
					}
					response.Events, withheld = withheld[:eventCount], withheld[eventCount:]
					return []proto.Message{message}, nil
				}
			},
		}))
		go func() {
			for range f.updates { // Only the reads matter.
			}
		}()
		_, sourceRevision, err := f.List(client.SelectPrefix(cachedPrefix))
		require.NoError(t, err)
		maxRevision.Store(sourceRevision)
		var puts []clientv3.Op
		for index := range txnKeyCount {
			puts = append(puts, clientv3.OpPut(fmt.Sprint(cachedPrefix, "new", index), ""))
		}
		for range 1 + backlogTxnCount {
			_, err = f.writer.Txn(f.ctx).Then(puts...).Commit()
			require.NoError(t, err)
		}
		restored, err := client.Wrap(f.writer).Restore(f.ctx, client.SelectPrefix(cachedPrefix), sourceRevision, client.RestoreOptions{})
		require.NoError(t, err)

		maxRevision.Store(restored.FirstRevision + txnKeyCount/2)
		getRevision := func() int64 {
			_, revision, _ := f.List(client.SelectPrefix(cachedPrefix))
			return revision
		}
		require.Eventually(t, func() bool { return getRevision() > sourceRevision }, clustertest.Timeout, time.Millisecond)
		ctx, cancel := context.WithTimeout(f.ctx, time.Second)
		require.ErrorIs(t, f.WaitForBarrier(ctx), context.DeadlineExceeded)
		cancel()
		require.Less(t, getRevision(), restored.FirstRevision)
		require.Eventually(t, func() bool { return getRevision() == restored.FirstRevision-1 }, clustertest.Timeout, time.Millisecond)

		maxRevision.Store(0)
		f.requireCurrentContent()
	}
}
