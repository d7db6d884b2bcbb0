package api_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// staleForwarder answers serializable reads at serializableRevision, and linearizable reads at upstreamRevision.
type staleForwarder struct {
	stubForwarder
	serializableRevision atomic.Int64
}

func (f *staleForwarder) ForwardUnary(
	_ context.Context, _ string, request any, _ bool, _ int,
) (mem.BufferSlice, error) {
	header := &pb.ResponseHeader{Revision: upstreamRevision}
	if request.(*pb.RangeRequest).Serializable {
		header.Revision = f.serializableRevision.Load()
	}
	if request.(*pb.RangeRequest).Revision > header.Revision {
		return nil, rpctypes.ErrGRPCFutureRev
	}
	encoded, err := proto.Marshal(&pb.RangeResponse{Header: header})
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func TestSerializableReadsOfProxyDoNotGoBackWithItsMember(t *testing.T) {
	member := &staleForwarder{}
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: member})
	readRevision := func(memberRevision int64) int64 {
		member.serializableRevision.Store(memberRevision)
		response, err := proxy.kv.Range(proxy.ctx, &pb.RangeRequest{Key: []byte("a"), Serializable: true})
		require.NoError(t, err)
		return response.Header.Revision
	}
	require.EqualValues(t, 50, readRevision(50))
	require.EqualValues(t, 50, readRevision(50))
	require.EqualValues(t, upstreamRevision, readRevision(49))
}

func TestProxyDoesNotReportReturnedRevisionAsFuture(t *testing.T) {
	member := &staleForwarder{}
	member.serializableRevision.Store(50)
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: member})
	request := &pb.RangeRequest{Key: []byte("a"), Serializable: true}
	firstPage, err := proxy.kv.Range(proxy.ctx, request)
	require.NoError(t, err)

	member.serializableRevision.Store(49)
	request.Revision = firstPage.Header.Revision
	_, err = proxy.kv.Range(proxy.ctx, request)
	require.NoError(t, err)

	// A linearizable read would succeed, but would need a quorum.
	request.Revision = 60
	proxy = startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: member})
	_, err = proxy.kv.Range(proxy.ctx, request)
	require.ErrorIs(t, err, rpctypes.ErrGRPCFutureRev)
}

// staleRelay stands for a member that is behind. It answers linearizable reads unchanged.
type staleRelay struct {
	// serializableRevision, unless it is zero, is the revision of the state that serializable reads see.
	serializableRevision atomic.Int64
	// isCountCurrent exempts Range from serializableRevision, as if an upstream proxy changed its member after each
	// count.
	isCountCurrent atomic.Bool
	failsStreams   atomic.Bool
	lastRequest    atomic.Pointer[pb.RangeRequest]
}

func (r *staleRelay) recordRequest(message proto.Message) {
	if request, isRange := message.(*pb.RangeRequest); isRange {
		r.lastRequest.Store(request)
	}
}

func (r *staleRelay) filterResponse(response proto.Message) ([]proto.Message, error) {
	count, isCount := response.(*pb.RangeResponse)
	_, isChunk := response.(*pb.RangeStreamResponse)
	request, revision := r.lastRequest.Load(), r.serializableRevision.Load()
	isStale := revision != 0 && request.GetSerializable() && (isChunk || isCount && !r.isCountCurrent.Load())
	switch {
	case isChunk && r.failsStreams.Load():
		return nil, rpctypes.ErrGRPCRequestTooManyRequests
	case isStale && request.Revision > revision:
		return nil, rpctypes.ErrGRPCFutureRev
	case isStale && isCount:
		count.Header.Revision = revision
	}
	return []proto.Message{response}, nil
}

// readSerializableStream returns the only chunk of a RangeStream of the key "a" at revision.
func (s *testServer) readSerializableStream(revision int64) (*pb.RangeResponse, error) {
	stream, err := s.kv.RangeStream(s.ctx, &pb.RangeRequest{Key: []byte("a"), Revision: revision, Serializable: true})
	if err != nil {
		return nil, err
	}
	chunk, err := stream.Recv()
	return chunk.GetRangeResponse(), err
}

func TestSerializableRangeStreamOfProxyDoesNotGoBackWithItsMember(t *testing.T) {
	const oldRevision, newRevision = 2, 3
	putVersions := func(t *testing.T, server *testServer) {
		for _, value := range []string{"old", "new"} {
			put := &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a"), Value: []byte(value)}}
			command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: put}}})
			require.NoError(t, err)
			_, err = server.backend.Execute(server.ctx, command)
			require.NoError(t, err)
		}
	}
	for name, observeNewRevision := range map[string]func(*testing.T, *testServer, *staleRelay){
		"Range": func(t *testing.T, proxy *testServer, _ *staleRelay) {
			_, err := proxy.kv.Range(proxy.ctx, &pb.RangeRequest{Key: []byte("a"), Serializable: true})
			require.NoError(t, err)
		},
		"incomplete RangeStream": func(t *testing.T, proxy *testServer, relay *staleRelay) {
			relay.failsStreams.Store(true)
			defer relay.failsStreams.Store(false)
			_, err := proxy.readSerializableStream(0)
			require.ErrorIs(t, err, rpctypes.ErrGRPCRequestTooManyRequests)
		},
		"local store": func(t *testing.T, proxy *testServer, _ *staleRelay) { putVersions(t, proxy) },
		"count of the same stream": func(
			_ *testing.T, _ *testServer, relay *staleRelay,
		) {
			relay.isCountCurrent.Store(true)
		},
	} {
		t.Run(name, func(t *testing.T) {
			member, relay := startTestServer(t, api.Config{}), &staleRelay{}
			putVersions(t, member)
			hooks := clustertest.ProxyHooks{EditRequest: relay.recordRequest, FilterResponse: relay.filterResponse}
			link, _ := startLink(t, upstream.Config{}, clustertest.StartProxy(t, member.getAddress(), hooks))
			proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: link})
			observeNewRevision(t, proxy, relay)
			relay.serializableRevision.Store(oldRevision)
			for _, revision := range []int64{0, newRevision} {
				response, err := proxy.readSerializableStream(revision)
				require.NoError(t, err)
				require.EqualValues(t, newRevision, response.Header.Revision)
				require.Equal(t, "new", string(response.Kvs[0].Value))
			}
			member.backend.isLeaderUnreachable.Store(true)
			_, err := proxy.readSerializableStream(newRevision + 1)
			require.ErrorIs(t, err, rpctypes.ErrGRPCFutureRev)
		})
	}
}

// writeForwarder is a staleForwarder that answers writes at upstreamRevision.
type writeForwarder struct{ staleForwarder }

func (f *writeForwarder) ForwardUnary(
	ctx context.Context, method string, request any, isIdempotent bool, maxBytes int,
) (mem.BufferSlice, error) {
	var response proto.Message = &pb.PutResponse{Header: &pb.ResponseHeader{Revision: upstreamRevision}}
	switch request.(type) {
	case *pb.RangeRequest:
		return f.staleForwarder.ForwardUnary(ctx, method, request, isIdempotent, maxBytes)
	case *historypb.RestoreRequest:
		response = &historypb.RestoreResponse{Revision: upstreamRevision}
	}
	encoded, err := proto.Marshal(response)
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func (f *writeForwarder) ForwardStream(method string, client grpc.ServerStream) error {
	response, err := f.ForwardUnary(client.Context(), method, &historypb.RestoreRequest{}, false, 0)
	if err != nil {
		return err
	}
	return client.SendMsg(response)
}

func TestSerializableReadOfProxyIsNotOlderThanItsWritesAndLinearizableReads(t *testing.T) {
	key := []byte("a")
	deletion := &pb.DeleteRangeRequest{Key: key, RangeEnd: []byte("b")}
	txn := &pb.TxnRequest{
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}},
	}
	for name, call := range map[string]struct {
		method  string
		request proto.Message
	}{
		"batched Put":       {pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key}},
		"forwarded Put":     {pb.KV_Put_FullMethodName, &pb.PutRequest{Key: key, IgnoreValue: true}},
		"DeleteRange":       {pb.KV_DeleteRange_FullMethodName, deletion},
		"Txn":               {pb.KV_Txn_FullMethodName, txn},
		"LeaseRevoke":       {pb.Lease_LeaseRevoke_FullMethodName, &pb.LeaseRevokeRequest{ID: 1}},
		"Restore":           {historypb.History_Restore_FullMethodName, &historypb.RestoreRequest{}},
		"RestoreStream":     {historypb.History_RestoreStream_FullMethodName, &historypb.RestoreWrites{}},
		"local Range":       {pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: key}},
		"local RangeStream": {pb.KV_RangeStream_FullMethodName, &pb.RangeRequest{Key: key}},
	} {
		t.Run(name, func(t *testing.T) {
			proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: &writeForwarder{}})
			readRevision := func() int64 {
				response, err := proxy.kv.Range(proxy.ctx, &pb.RangeRequest{Key: key, Serializable: true})
				require.NoError(t, err)
				return response.Header.Revision
			}
			require.Zero(t, readRevision())
			require.NoError(t, proxy.connection.Invoke(proxy.ctx, call.method, call.request, &emptypb.Empty{}))
			require.EqualValues(t, upstreamRevision, readRevision())
		})
	}
}

func TestSerializableReadsOfReopenedMemberDoNotGoBack(t *testing.T) {
	peer, returnedRevisions := &staleForwarder{}, &reads.HighWaterMark{}
	for _, step := range []struct{ peerRevision, expectedRevision int64 }{{50, 50}, {50, 50}, {49, upstreamRevision}} {
		member := startTestServer(t, api.Config{Forwarder: peer, ReturnedRevisions: returnedRevisions})
		member.setServing(false)
		peer.serializableRevision.Store(step.peerRevision)
		response, err := member.kv.Range(member.ctx, &pb.RangeRequest{Key: []byte("a"), Serializable: true})
		require.NoError(t, err)
		require.Equal(t, step.expectedRevision, response.Header.Revision)
	}
}
