package api_test

import (
	"context"
	"log/slog"
	"net"
	"net/url"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// forwardingBudget has memory for maxForwardedStreamCount streams.
const forwardingBudget, maxForwardedStreamCount = 4 * membudget.MinBudget, 32

// startForwardingServer returns a member that is catching up, and forwards to address.
func startForwardingServer(t *testing.T, address string) (*testServer, *relay.PeerForwarder) {
	standby := &relay.PeerForwarder{Config: upstream.Config{
		ListEndpoints: func() []url.URL { return []url.URL{{Scheme: "http", Host: address}} },
		Logger:        slog.New(slog.DiscardHandler),
	}}
	t.Cleanup(standby.Close)
	server := startTestServer(t, api.Config{Forwarder: standby, Memory: forwardingBudget})
	server.setServing(false)
	require.Eventually(t, func() bool {
		_, err := server.kv.Range(server.ctx, &pb.RangeRequest{Key: []byte("absent")})
		return err == nil
	}, testTimeout, 10*time.Millisecond)
	return server, standby
}

func TestClosedStandbyDisconnectsAndForwardsNothing(t *testing.T) {
	serving := startTestServer(t, api.Config{})
	forwarding, standby := startForwardingServer(t, serving.client.Endpoints()[0])
	standby.Close()
	_, err := forwarding.kv.Put(forwarding.ctx, &pb.PutRequest{Key: []byte("a")})
	require.ErrorIs(t, err, status.ErrWriteNotSent)
	require.Eventually(
		t, func() bool { return serving.backend.hub.GetStats().StreamCount == 0 }, testTimeout, 10*time.Millisecond,
	)
}

func TestMemberWithUnconfirmedHashForwardsNoReadWriteOrWatch(t *testing.T) {
	forwarding, _ := startForwardingServer(t, startTestServer(t, api.Config{}).client.Endpoints()[0])
	openStream := forwarding.openWatchStream(forwarding.ctx, t)
	forwarding.backend.updateStatus(func(member *status.Status) { member.IsHashUnconfirmed = true })
	_, err := forwarding.kv.Range(forwarding.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	_, err = forwarding.kv.Put(forwarding.ctx, &pb.PutRequest{Key: []byte("a")})
	require.ErrorIs(t, err, status.ErrWriteNotSent)
	_, err = openStream.Recv()
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
}

func TestForwardedWriteWithAnUnknownOutcomeIsNotReportedAsUnsent(t *testing.T) {
	registry := prometheus.NewRegistry()
	serving := startTestServer(t, api.Config{Registry: registry})
	forwarding, _ := startForwardingServer(t, serving.client.Endpoints()[0])
	serving.backend.commitMutex.Lock()
	defer serving.backend.commitMutex.Unlock()
	result := make(chan error, 1)
	go func() {
		_, err := forwarding.kv.Put(forwarding.ctx, &pb.PutRequest{Key: []byte("a")})
		result <- err
	}()
	require.Eventually(
		t, func() bool { return getMetricSum(registry, "revstore_grpc_inline_calls_total") > 0 }, testTimeout,
		time.Millisecond,
	)
	serving.GRPC.Stop()
	err := <-result
	require.Error(t, err)
	require.NotErrorIs(t, err, status.ErrWriteNotSent)
}

func TestMostFurtherWatchStreamsAreRefusedAndARetryIsForwarded(t *testing.T) {
	const unconditionalCount, attemptCount = 16, 8
	forwarding, _ := startForwardingServer(t, startTestServer(t, api.Config{}).client.Endpoints()[0])
	for range unconditionalCount {
		forwarding.openWatchStream(forwarding.ctx, t)
	}
	for range 2 {
		for range attemptCount - 1 {
			stream, err := pb.NewWatchClient(forwarding.connection).Watch(forwarding.ctx)
			require.NoError(t, err)
			_, err = stream.Recv()
			require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
		}
		forwarding.openWatchStream(forwarding.ctx, t)
	}
	// clientv3 has only this endpoint.
	require.True(t, (<-forwarding.client.Watch(forwarding.ctx, "a", clientv3.WithCreatedNotify())).Created)
}

func TestCallsBeyondTheForwardingLimitAreRefusedUnsent(t *testing.T) {
	const limit, excessCount = 512, 20
	serving := startTestServer(t, api.Config{})
	forwarding, _ := startForwardingServer(t, serving.client.Endpoints()[0])
	serving.backend.commitMutex.Lock()
	unlock := sync.OnceFunc(serving.backend.commitMutex.Unlock)
	defer unlock()
	results := make(chan error, limit+excessCount)
	putKey := func() {
		_, err := forwarding.kv.Put(forwarding.ctx, &pb.PutRequest{Key: []byte("a")})
		results <- err
	}
	for range limit + excessCount {
		go putKey()
	}
	for range excessCount {
		require.ErrorIs(t, <-results, status.ErrWriteNotSent)
	}
	_, err := pb.NewKVClient(forwarding.dialServer(t)).Range(forwarding.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.NoError(t, err, "another client's only call is forwarded")
	unlock()
	for range limit {
		require.NoError(t, <-results)
	}
	putKey()
	require.NoError(t, <-results)
}

func TestOnlyStreamOfAClientIsForwardedWithoutFreeMemory(t *testing.T) {
	forwarding, _ := startForwardingServer(t, startTestServer(t, api.Config{}).client.Endpoints()[0])
	// Of any 8 attempts, one is not shed.
	openWatch := func(connection *grpc.ClientConn) (err error) {
		for range 8 {
			var stream pb.Watch_WatchClient
			stream, err = pb.NewWatchClient(connection).Watch(forwarding.ctx)
			require.NoError(t, err)
			_ = stream.Send(
				&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{}}},
			) // Recv returns the status.
			_, err = stream.Recv()
			if err == nil {
				break
			}
		}
		return err
	}
	for range maxForwardedStreamCount {
		require.NoError(t, openWatch(forwarding.connection))
	}
	require.Equal(t, codes.Unavailable, grpcstatus.Code(openWatch(forwarding.connection)))
	require.NoError(t, openWatch(forwarding.dialServer(t)))
}

func TestMemberThatNeedsItsLinkForwardsNoWatchOrList(t *testing.T) {
	forwarding, _ := startForwardingServer(t, startTestServer(t, api.Config{}).client.Endpoints()[0])
	listRequest, openWatch := &pb.RangeRequest{
		Key: []byte("a"), RangeEnd: []byte("b"),
	}, forwarding.openWatchStream(forwarding.ctx, t)
	requireRefusal := func(_ any, err error) {
		require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
		require.ErrorContains(t, err, "needs its network link")
	}
	forwarding.backend.updateStatus(func(member *status.Status) { member.IsBandwidthLimited = true })
	requireRefusal(openWatch.Recv())
	newWatch, err := pb.NewWatchClient(forwarding.connection).Watch(forwarding.ctx)
	require.NoError(t, err)
	requireRefusal(newWatch.Recv())
	requireRefusal(forwarding.kv.Range(forwarding.ctx, listRequest))
	chunks, err := forwarding.kv.RangeStream(forwarding.ctx, listRequest)
	require.NoError(t, err)
	requireRefusal(chunks.Recv())
	_, err = forwarding.kv.Put(forwarding.ctx, &pb.PutRequest{Key: []byte("a")})
	require.NoError(t, err)
	_, err = forwarding.kv.Range(forwarding.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.NoError(t, err)

	forwarding.backend.updateStatus(func(member *status.Status) { member.IsBandwidthLimited = false })
	forwarding.openWatchStream(forwarding.ctx, t)
}

// stalledBackend refuses linearizable reads, like a member whose disk is full.
type stalledBackend struct{ *localBackend }

func (stalledBackend) WaitForReadIndex(context.Context) error { return status.ErrReadStalled }

func TestFullMemberForwardsListsAndRestoreStreams(t *testing.T) {
	serving := startTestServer(t, api.Config{})
	written, err := serving.kv.Put(serving.ctx, &pb.PutRequest{Key: []byte("a")})
	require.NoError(t, err)
	full := startTestServer(t, api.Config{})
	full.backend.updateStatus(func(member *status.Status) { member.IsStalled = true })
	server := api.NewServer(
		api.Config{Backend: stalledBackend{full.backend}, Member: full.backend, Forwarder: startLinkToAny(t, serving)},
	)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.GRPC.Serve(listener) }()
	t.Cleanup(server.GRPC.Stop)
	connection, err := grpc.NewClient(
		listener.Addr().String(), grpc.WithTransportCredentials(insecure.NewCredentials()),
	)
	require.NoError(t, err)
	defer connection.Close()

	chunks, err := pb.NewKVClient(connection).RangeStream(
		full.ctx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("b")},
	)
	require.NoError(t, err)
	chunk, err := chunks.Recv()
	require.NoError(t, err)
	require.Len(t, chunk.RangeResponse.Kvs, 1)

	restore, err := historypb.NewHistoryClient(connection).RestoreStream(full.ctx)
	require.NoError(t, err)
	write := &historypb.RestoreWrite{Key: []byte("b"), Action: &historypb.RestoreWrite_Value{Value: []byte("value")}}
	_ = restore.Send(
		&historypb.RestoreWrites{SourceRevision: written.Header.Revision, Writes: []*historypb.RestoreWrite{write}},
	) // CloseAndRecv returns the status.
	_, err = restore.CloseAndRecv()
	require.NoError(t, err)
}

func TestSerializableReadsDoNotGoBackAcrossForwarding(t *testing.T) {
	serving := startTestServer(t, api.Config{})
	forwarding, _ := startForwardingServer(t, serving.client.Endpoints()[0])
	putKey := func(server *testServer) {
		put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a")}}}
		command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{put}})
		require.NoError(t, err)
		_, err = server.backend.Execute(server.ctx, command)
		require.NoError(t, err)
	}
	requireRevision := func(expected int64) {
		response, err := forwarding.kv.Range(forwarding.ctx, &pb.RangeRequest{Key: []byte("a"), Serializable: true})
		require.NoError(t, err)
		require.Equal(t, expected, response.Header.Revision)
	}
	putKey(serving)
	requireRevision(2)

	// Each member applies the entry that it lacks only when a read waits for it.
	forwarding.backend.catchUp.Store(new(func() { putKey(forwarding) }))
	forwarding.setServing(true)
	requireRevision(2)

	putKey(forwarding)
	forwarding.backend.isLeaderUnreachable.Store(true)
	requireRevision(3)
	serving.backend.catchUp.Store(new(func() { putKey(serving) }))
	forwarding.setServing(false)
	requireRevision(3)

	// The serving member is behind the forwarding one until a read waits for it, and then ahead.
	forwarding.backend.isLeaderUnreachable.Store(false)
	putKey(forwarding)
	forwarding.backend.isLeaderUnreachable.Store(true)
	serving.backend.catchUp.Store(new(func() {
		putKey(serving)
		putKey(serving)
	}))
	stream, err := forwarding.kv.RangeStream(forwarding.ctx, &pb.RangeRequest{Key: []byte("a"), Serializable: true})
	require.NoError(t, err)
	chunk, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 5, chunk.RangeResponse.Header.Revision)
	forwarding.backend.catchUp.Store(new(func() { putKey(forwarding) }))
	forwarding.backend.isLeaderUnreachable.Store(false)
	forwarding.setServing(true)
	requireRevision(5)
}

func TestStartingMemberNeverAnswersStatusOfItsPeer(t *testing.T) {
	forwarder := &failingForwarder{}
	synctest.Test(t, func(t *testing.T) {
		backend := newLocalBackend(t, memory.New())
		backend.updateStatus(func(member *status.Status) { member.IsServing, member.IsStarting = false, true })
		_, connection := serveInMemory(t, api.Config{Backend: backend, Member: backend, Forwarder: forwarder})
		_, err := pb.NewMaintenanceClient(connection).Status(t.Context(), &pb.StatusRequest{})
		require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
	})
	require.NotContains(t, forwarder.methods, pb.Maintenance_Status_FullMethodName)
}

func TestLockIsNotForwardedAfterItsFirstStep(t *testing.T) {
	forwarder := &failingForwarder{}
	synctest.Test(t, func(t *testing.T) {
		backend := newLocalBackend(t, memory.New())
		_, connection := serveInMemory(t, api.Config{Backend: backend, Member: backend, Forwarder: forwarder})
		backend.beforeCommit.Store(new(func() { backend.isDiskFull.Store(true) }))
		_, err := lockpb.NewLockClient(connection).Lock(t.Context(), &lockpb.LockRequest{Name: []byte("m")})
		require.Error(t, err)
	})
	require.Contains(t, forwarder.methods, pb.KV_Txn_FullMethodName)
	require.NotContains(t, forwarder.methods, lockpb.Lock_Lock_FullMethodName)
}

// startBehindServer returns a serving member that is behind, and the member to which it forwards.
func startBehindServer(t *testing.T) (behind, current *testServer, standby *relay.PeerForwarder) {
	current = startTestServer(t, api.Config{})
	behind, standby = startForwardingServer(t, current.client.Endpoints()[0])
	behind.backend.updateStatus(func(member *status.Status) { member.IsServing, member.IsBehind = true, true })
	return behind, current, standby
}

func TestMemberThatIsBehindForwardsOnlyLinearizablePointReads(t *testing.T) {
	behind, current, _ := startBehindServer(t)
	_, err := current.kv.Put(current.ctx, &pb.PutRequest{Key: []byte("a")})
	require.NoError(t, err)
	_, err = behind.kv.Put(behind.ctx, &pb.PutRequest{Key: []byte("other")})
	require.NoError(t, err)
	require.EqualValues(t, 1, behind.backend.executionCount.Load())
	for request, expectedCount := range map[*pb.RangeRequest]int{
		{Key: []byte("a")}:                        1,
		{Key: []byte("a"), RangeEnd: []byte("b")}: 0,
		{Key: []byte("a"), Serializable: true}:    0,
	} {
		response, err := behind.kv.Range(behind.ctx, request)
		require.NoError(t, err)
		require.Len(t, response.Kvs, expectedCount, "only the other member has the key: %v", request)
	}
}

func TestMemberThatIsBehindAnswersReadThatItCannotForward(t *testing.T) {
	behind, _, standby := startBehindServer(t)
	standby.Close()
	_, err := behind.kv.Range(behind.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.NoError(t, err)
}

func TestCallsOnOwnDataFollowForwardedRead(t *testing.T) {
	for name, call := range map[string]func(*testing.T, *testServer){
		"watch from now on": func(t *testing.T, server *testServer) { server.openWatchStream(server.ctx, t) },
		"status": func(t *testing.T, server *testServer) {
			_, err := pb.NewMaintenanceClient(server.connection).Status(server.ctx, &pb.StatusRequest{})
			require.NoError(t, err)
		},
		"hash": func(t *testing.T, server *testServer) {
			_, err := pb.NewMaintenanceClient(server.connection).HashKV(server.ctx, &pb.HashKVRequest{})
			require.NoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			behind, current, _ := startBehindServer(t)
			put := &pb.PutRequest{Key: []byte("a")}
			written, err := current.kv.Put(current.ctx, put)
			require.NoError(t, err)
			_, err = behind.kv.Range(behind.ctx, &pb.RangeRequest{Key: put.Key})
			require.NoError(t, err)
			behind.backend.catchUp.Store(new(func() { _, _ = behind.kv.Put(behind.ctx, put) }))
			call(t, behind)
			require.EqualValues(t, written.Header.Revision, behind.backend.GetStore().GetRevision())
		})
	}
}
