package api_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay"
)

// linkedBackend sends its commands through link, as the backend of a proxy does, and reports only their errors.
type linkedBackend struct {
	*localBackend
	link *relay.Forwarder
}

func (b linkedBackend) Execute(ctx context.Context, command []byte) (mvcc.Result, error) {
	_, err := b.link.ExecuteTxn(ctx, command)
	return mvcc.Result{}, err
}

func TestProxyWhoseOnlyEndpointHasFullDiskDeletesThroughIt(t *testing.T) {
	healthy := startTestServer(t, api.Config{})
	_, err := healthy.client.Put(healthy.ctx, "a", "value")
	require.NoError(t, err)
	full := startTestServer(t, api.Config{Forwarder: startLinkToAny(t, healthy)})
	full.backend.isDiskFull.Store(true)
	link := startLinkToAny(t, full)
	proxy := api.NewServer(api.Config{Backend: linkedBackend{startTestServer(t, api.Config{}).backend, link}, Proxy: &laggingProxy{}, Forwarder: link})
	defer proxy.Shutdown(t.Context())
	// A slow refusal is passed on, and clientv3 then repeats the write.
	require.Eventually(t, func() bool {
		recorder := httptest.NewRecorder()
		proxy.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/kv/deleterange", strings.NewReader(`{"key": "YQ=="}`)))
		return recorder.Code == http.StatusOK
	}, testTimeout, 100*time.Millisecond)
	require.EqualValues(t, 3, healthy.backend.store.GetRevision())
}

// blockingProxy completes one synchronization for each element of syncPermits, and every barrier at once.
type blockingProxy struct {
	laggingProxy
	syncPermits chan struct{}
}

func (*blockingProxy) WaitForBarrier(context.Context) error { return nil }

func (p *blockingProxy) Synchronize(ctx context.Context, _ []kv.Range) (func(), error) {
	select {
	case <-p.syncPermits:
		return func() {}, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestBarrierOfProxyDoesNotWaitForSynchronization(t *testing.T) {
	proxy := &blockingProxy{syncPermits: make(chan struct{}, 1)}
	server := startTestServer(t, api.Config{Proxy: proxy})
	stream, err := deltapb.NewDeltaClient(server.connection).Subscribe(server.ctx)
	require.NoError(t, err)
	waitForIDs := func(syncID, barrierID uint64) {
		var response *deltapb.SubscribeResponse
		for response.GetSyncId() < syncID || response.GetBarrierId() < barrierID {
			response, err = stream.Recv()
			require.NoError(t, err)
		}
		require.Equal(t, []uint64{syncID, barrierID}, []uint64{response.SyncId, response.BarrierId})
	}

	// The first barrier arrives before the subscription is open.
	require.NoError(t, stream.Send(&deltapb.SubscribeRequest{SyncId: 1}))
	require.NoError(t, stream.Send(&deltapb.SubscribeRequest{SyncId: 1, BarrierId: 1}))
	time.Sleep(observationPeriod)
	proxy.syncPermits <- struct{}{}
	waitForIDs(1, 1)

	// These are requested with a synchronization, and after it.
	for _, barrierID := range []uint64{2, 3} {
		require.NoError(t, stream.Send(&deltapb.SubscribeRequest{SyncId: 2, BarrierId: barrierID}))
		waitForIDs(1, barrierID)
	}
	proxy.syncPermits <- struct{}{}
	waitForIDs(2, 3)

	// A client that reconnects repeats its pending barrier in the first request.
	stream, err = deltapb.NewDeltaClient(server.connection).Subscribe(server.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&deltapb.SubscribeRequest{SyncId: 2, BarrierId: 4}))
	proxy.syncPermits <- struct{}{}
	waitForIDs(2, 4)
}

func TestExpensiveWriteOvertakesTheFloodOfAnotherClientOfItsProxy(t *testing.T) {
	// The member has admittedCount such writes in its log at a time.
	const floodCount, admittedCount = 200, 15
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Registry: registry})
	link := startLinkToAny(t, server)
	var writers errgroup.Group
	startWrites := func(key string, count int) {
		ctx := admission.WithClient(server.ctx, admission.NewClient())
		request := &pb.TxnRequest{
			Compare: []*pb.Compare{{Key: []byte("x"), RangeEnd: []byte("y")}},
			Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key)}}}},
		}
		for range count {
			writers.Go(func() error {
				_, err := link.ForwardUnary(ctx, pb.KV_Txn_FullMethodName, request, false, 1<<20)
				return err
			})
		}
	}
	func() {
		server.backend.commitMutex.Lock()
		defer server.backend.commitMutex.Unlock()
		startWrites("flood", floodCount)
		waitForMetric(t, registry, "revstore_expensive_writes_waiting", floodCount-admittedCount)
		startWrites("other", 1)
		waitForMetric(t, registry, "revstore_expensive_writes_waiting", floodCount-admittedCount+1)
	}()
	require.NoError(t, writers.Wait())
	response, err := server.client.Get(server.ctx, "other")
	require.NoError(t, err)
	require.Less(t, response.Kvs[0].ModRevision, int64(floodCount*3/4))
}
