package proxy

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// backlogProxy has a copy of the test keys, and a delta stream that can imitate an endless backlog.
type backlogProxy struct {
	*testProxy
	// isDelayed removes the sync and barrier ids from the responses. isIntermediate sets that flag in them.
	isDelayed, isIntermediate atomic.Bool
	// barrierID is the last one that the member has completed.
	barrierID atomic.Uint64
}

func (c *testCluster) addBacklogProxy() *backlogProxy {
	p := &backlogProxy{}
	p.testProxy = c.addFilteredProxy(func(response *deltapb.SubscribeResponse) error {
		p.barrierID.Store(response.BarrierId)
		if p.isDelayed.Load() {
			response.SyncId, response.BarrierId = 0, 0
		}
		response.IsIntermediate = response.IsIntermediate || p.isIntermediate.Load()
		return nil
	})
	p.holdTestKeys()
	return p
}

// startBacklog returns the revision of a put of /test/a, which the proxy receives as an intermediate one.
func (p *backlogProxy) startBacklog() (revision int64) {
	p.isDelayed.Store(true)
	p.isIntermediate.Store(true)
	response, err := p.cluster.NewClient(p.cluster.Members[0]).Put(p.cluster.Context, "/test/a", "")
	require.NoError(p.cluster.T, err)
	return response.Header.Revision
}

func TestLaggingProxyAcceptsSessions(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	lagging := cluster.addBacklogProxy()
	middle := cluster.addProxyOf(lagging.ClientURL)
	leaf := cluster.addProxyOf(middle.ClientURL)
	lease, err := cluster.NewClient(cluster.Members[0]).Grant(cluster.Context, 3600)
	require.NoError(t, err)
	revision := lagging.startBacklog()
	// After its restart, middle accepts the session of leaf without having received any revision.
	require.NoError(t, errors.Join(middle.Kill(), middle.Start()))
	processtest.WaitUntilSucceeds(t, func() error {
		ctx, cancel := context.WithTimeout(cluster.Context, 5*time.Second)
		defer cancel()
		stream, err := pb.NewLeaseClient(leaf.connection).LeaseKeepAlive(ctx)
		if err != nil {
			return err
		}
		_ = stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}) // The receive reports the cause of a failure.
		renewed, err := stream.Recv()
		if err == nil {
			require.Equal(t, lease.TTL, renewed.TTL)
			_, err = leaf.Put(ctx, "other", "")
		}
		return err
	})

	cache, err := client.OpenCache(cluster.Context, client.CacheConfig{Endpoints: []string{lagging.ClientURL}, Keys: client.SelectPrefix("/test/")})
	require.NoError(t, err)
	defer cache.Close()
	version, _, err := cache.Get("/test/a")
	require.NoError(t, err)
	require.Equal(t, revision, version.ModRevision)
}

func TestProxyForwardsWaitingReadOnceItLags(t *testing.T) {
	t.Parallel()
	type readFunction func(context.Context, pb.KVClient, *pb.RangeRequest) (*pb.RangeResponse, error)
	readUnary := func(ctx context.Context, keys pb.KVClient, request *pb.RangeRequest) (*pb.RangeResponse, error) {
		return keys.Range(ctx, request)
	}
	readStream := func(ctx context.Context, keys pb.KVClient, request *pb.RangeRequest) (*pb.RangeResponse, error) {
		stream, err := keys.RangeStream(ctx, request)
		if err != nil {
			return nil, err
		}
		response := &pb.RangeResponse{}
		return response, receiveChunks(stream, response)
	}
	for name, testCase := range map[string]struct {
		readRange   readFunction
		hasRevision bool
	}{"Range": {readUnary, false}, "Range at a revision": {readUnary, true}, "RangeStream": {readStream, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, localcluster.Config{})
			proxy := cluster.addBacklogProxy()
			revision := proxy.putValue("/test/b", "").Revision
			request := &pb.RangeRequest{Key: []byte("/test/b"), RangeEnd: []byte("/test0")}
			if testCase.hasRevision {
				request.Revision = revision
			}
			_, err := proxy.Get(cluster.Context, "/test/b") // Its barrier makes the copy reach revision.
			require.NoError(t, err)

			proxy.isDelayed.Store(true)
			previousBarrierID := proxy.barrierID.Load()
			var response *pb.RangeResponse
			readError := make(chan error, 1)
			go func() {
				var err error
				response, err = testCase.readRange(cluster.Context, pb.NewKVClient(proxy.connection), request)
				readError <- err
			}()
			require.Eventually(t, func() bool { return proxy.barrierID.Load() > previousBarrierID }, clustertest.Timeout, time.Millisecond)
			proxy.startBacklog()
			require.NoError(t, <-readError)
			require.Len(t, response.Kvs, 1)
			require.Equal(t, revision, response.Kvs[0].ModRevision)
		})
	}
}

func TestProxyForwardsReadsWhileItResubscribesToLaggingProxy(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	lagging := cluster.addBacklogProxy()
	var mustFail atomic.Bool
	middle := cluster.addFilteredProxyOf(lagging.ClientURL, func(*deltapb.SubscribeResponse) error {
		if mustFail.Swap(false) {
			return status.Error(codes.Unavailable, "the stream was reset")
		}
		return nil
	})
	leaf := cluster.addProxyOf(middle.ClientURL)
	leaf.holdTestKeys()
	middle.waitForMetric("revstore_proxy_held_ranges 1")
	lagging.isDelayed.Store(true)
	mustFail.Store(true)
	require.Eventually(t, func() bool { return !mustFail.Load() }, clustertest.Timeout, time.Millisecond)
	revision := lagging.startBacklog()
	for _, proxy := range []*testProxy{middle, leaf} {
		processtest.WaitUntilSucceeds(t, func() error {
			response, err := proxy.Get(cluster.Context, "/test/a")
			if err == nil {
				require.Len(t, response.Kvs, 1)
				require.Equal(t, revision, response.Kvs[0].ModRevision)
			}
			return err
		})
	}
}

func TestLaggingProxyCreatesWatchWithoutDelay(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	proxy := cluster.addBacklogProxy()
	revision := proxy.startBacklog()
	stream, err := pb.NewWatchClient(proxy.connection).Watch(cluster.Context)
	require.NoError(t, err)
	request := &pb.WatchCreateRequest{Key: []byte("other")}
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}))
	responses := make(chan *pb.WatchResponse, 1)
	go func() {
		response, _ := stream.Recv() // After an error, response is nil and fails the checks.
		responses <- response
	}()
	require.Never(t, func() bool { return len(responses) > 0 }, 2*time.Second, 10*time.Millisecond, "the bug no longer shows")
	proxy.isDelayed.Store(false)
	created := <-responses
	require.True(t, created.GetCreated())
	require.GreaterOrEqual(t, created.Header.Revision, revision)
	t.Skip("expected failure: a new watch waits until its proxy has applied the backlog")
}

func TestBarrierCompletesThroughProxyWithConstantLag(t *testing.T) {
	t.Parallel()
	const lagDuration = 8 * time.Second // It exceeds the timeout of a read's barrier.
	cluster := startCluster(t, localcluster.Config{})
	var isLagging atomic.Bool
	var delayedBarrierID atomic.Uint64
	proxy := cluster.addFilteredProxy(func(response *deltapb.SubscribeResponse) error {
		if barrierID := response.BarrierId; isLagging.Load() {
			time.AfterFunc(lagDuration, func() { delayedBarrierID.Store(barrierID) })
			response.BarrierId = min(barrierID, delayedBarrierID.Load())
		}
		return nil
	})
	proxy.holdTestKeys()
	cache, err := client.OpenCache(cluster.Context, client.CacheConfig{Endpoints: []string{proxy.ClientURL}, Keys: client.SelectPrefix("/test/")})
	require.NoError(t, err)
	defer cache.Close()
	isLagging.Store(true)
	response, err := cluster.NewClient(cluster.Members[0]).Put(cluster.Context, "/test/a", "")
	require.NoError(t, err)
	require.NoError(t, cache.WaitForBarrier(cluster.Context))
	version, _, err := cache.Get("/test/a")
	require.NoError(t, err)
	require.Equal(t, response.Header.Revision, version.ModRevision)
}

func TestLaggingProxyPassesHealthChecks(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	proxy := cluster.addBacklogProxy()
	proxy.startBacklog()
	for _, path := range []string{"/readyz", "/health"} {
		request, err := http.NewRequestWithContext(cluster.Context, http.MethodGet, proxy.ClientURL+path, nil)
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusServiceUnavailable, response.StatusCode, "the bug no longer shows")
	}
	t.Skip("expected failure: the health checks of a proxy wait for a barrier, which completes only after the backlog")
}

func TestProxyWithBacklogServesLargeListFromItsCopy(t *testing.T) {
	t.Parallel()
	const keyCount = 300
	cluster := startCluster(t, localcluster.Config{})
	var forwardedKeyCount atomic.Int64
	var isIntermediate atomic.Bool
	proxy := cluster.addProxyOf(clustertest.StartProxy(t, cluster.GetEndpoints()[0], clustertest.ProxyHooks{
		FilterResponse: func(message proto.Message) ([]proto.Message, error) {
			switch response := message.(type) {
			case *deltapb.SubscribeResponse:
				response.IsIntermediate = response.IsIntermediate || isIntermediate.Load()
			case *pb.RangeResponse:
				forwardedKeyCount.Add(int64(len(response.Kvs)))
			}
			return []proto.Message{message}, nil
		},
	}))
	stream := proxy.holdTestKeys()
	isIntermediate.Store(true)
	var revision int64
	for index := range keyCount / 100 {
		var puts []clientv3.Op
		for offset := range 100 {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("/test/", index*100+offset), ""))
		}
		written, err := proxy.Txn(cluster.Context).Then(puts...).Commit()
		require.NoError(t, err)
		revision = written.Header.Revision
	}
	for receivedCount := 0; receivedCount < keyCount; {
		response, err := stream.Recv()
		require.NoError(t, err)
		receivedCount += len(response.Events)
	}
	for _, listRevision := range []int64{0, revision} {
		response, err := proxy.Get(cluster.Context, "/test/", clientv3.WithPrefix(), clientv3.WithRev(listRevision), clientv3.WithLimit(500))
		require.NoError(t, err)
		require.Len(t, response.Kvs, keyCount)
		require.Equal(t, revision, response.Header.Revision)
	}
	require.Zero(t, forwardedKeyCount.Load())
	_, err := proxy.Get(cluster.Context, "/test/0")
	require.NoError(t, err)
	require.EqualValues(t, 1, forwardedKeyCount.Load(), "a small read does not wait for the backlog")
}
