package api_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

const (
	listedPageCount = 2
	pageKeyCount    = 3
)

// listServer holds listedPageCount pages at revision.
type listServer struct {
	*testServer
	revision int64
}

func formatListedKey(index int) string { return fmt.Sprintf("key%02d", index) }

func startListServer(t *testing.T) *listServer {
	server := &listServer{testServer: startTestServer(t, api.Config{})}
	for index := range listedPageCount * pageKeyCount {
		response, err := server.client.Put(server.ctx, formatListedKey(index), strings.Repeat(formatListedKey(index), 60<<10))
		require.NoError(t, err)
		server.revision = response.Header.Revision
	}
	return server
}

func (s *listServer) newPageRequest(pageIndex int) *pb.RangeRequest {
	request := newLimitedRange(pageKeyCount)
	request.Revision = s.revision
	if pageIndex > 0 {
		request.Key = []byte(formatListedKey(pageIndex*pageKeyCount-1) + "\x00")
	}
	return request
}

// checkRange requires the response to request to equal a direct read of the store.
func (s *listServer) checkRange(t *testing.T, request *pb.RangeRequest) {
	expected, err := s.backend.store.Range(request)
	require.NoError(t, err)
	actual, err := s.kv.Range(s.ctx, request)
	require.NoError(t, err)
	actual.Header = &pb.ResponseHeader{Revision: actual.Header.Revision}
	require.True(t, proto.Equal(expected, actual), "response to %v differs from the store", request)
}

func TestLaterPageHasContentOfItsRevisionAndCurrentHeader(t *testing.T) {
	server := startListServer(t)
	_, err := server.client.Put(server.ctx, formatListedKey(pageKeyCount), "later")
	require.NoError(t, err)
	server.checkRange(t, server.newPageRequest(1))
}

func TestLaterPageNeedsQuorum(t *testing.T) {
	server := startListServer(t)
	server.removeLeader()
	_, err := server.kv.Range(server.ctx, server.newPageRequest(1))
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
}

func TestLaterPageIsRefusedAfterPurge(t *testing.T) {
	server := startListServer(t)
	_, err := server.client.Put(server.ctx, "other", "")
	require.NoError(t, err)
	_, err = historypb.NewHistoryClient(server.connection).Purge(server.ctx, &historypb.PurgeRequest{})
	require.NoError(t, err)
	_, err = server.kv.Range(server.ctx, server.newPageRequest(1))
	require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)
}

// laggingProxy holds every range until isIntermediate is set. Its upstream server is at upstreamRevision.
type laggingProxy struct {
	api.Proxy
	stubForwarder
	storage.Engine
	isIntermediate atomic.Bool
	// startTestServerOn sets backend.
	backend *localBackend
}

const upstreamRevision = 100

func (*laggingProxy) HoldsRange(kv.Range, kv.Revision) bool { return true }

func (*laggingProxy) MayBeIntermediate(kv.Revision) bool { return false }

func (*laggingProxy) HasBacklog() bool { return false }

func (p *laggingProxy) WaitForBarrier(ctx context.Context) error {
	return p.backend.WaitForReadIndex(ctx)
}

func (*laggingProxy) Synchronize(context.Context, []kv.Range) (func(), error) { return func() {}, nil }

func (*laggingProxy) ForwardUnary(context.Context, string, any, bool, int) (mem.BufferSlice, error) {
	encoded, err := proto.Marshal(&pb.RangeResponse{Header: &pb.ResponseHeader{Revision: upstreamRevision}})
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func (p *laggingProxy) AcquireView() storage.View {
	if p.isIntermediate.Load() {
		return intermediateView{p.Engine.AcquireView()}
	}
	return p.Engine.AcquireView()
}

// intermediateView refuses only single keys, so that a concurrent read of a page succeeds as if it had come first.
type intermediateView struct{ storage.View }

func (intermediateView) Get([]byte, kv.Revision, bool) (kv.KeyValue, error) {
	return kv.KeyValue{}, status.ErrNotHeld
}

func TestLaterPageOfProxyHasNoHeaderWithinRestore(t *testing.T) {
	for isIntermediate, expectedRevision := range map[bool]int64{false: 2, true: upstreamRevision} {
		proxy := &laggingProxy{Engine: memory.New()}
		s := startTestServerOn(t, api.Config{Proxy: proxy, Forwarder: proxy}, proxy)
		command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{
			{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a")}}},
		}})
		require.NoError(t, err)
		s.backend.catchUp.Store(new(func() {
			proxy.isIntermediate.Store(isIntermediate)
			_, _ = s.backend.Execute(s.ctx, command)
		}))
		response, err := s.kv.Range(s.ctx, &pb.RangeRequest{Key: []byte("a"), RangeEnd: []byte("z"), Revision: 1})
		require.NoError(t, err)
		require.Equal(t, expectedRevision, response.Header.Revision)
	}
}
