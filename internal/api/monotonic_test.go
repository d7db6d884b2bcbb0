package api_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api"
)

// staleForwarder answers serializable reads at serializableRevision, and default reads at upstreamRevision.
type staleForwarder struct {
	stubForwarder
	serializableRevision atomic.Int64
}

func (f *staleForwarder) ForwardUnary(_ context.Context, _ string, request any, _ bool, _ int) (mem.BufferSlice, error) {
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

	// A default read would succeed, but would need a quorum.
	request.Revision = 60
	proxy = startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: member})
	_, err = proxy.kv.Range(proxy.ctx, request)
	require.ErrorIs(t, err, rpctypes.ErrGRPCFutureRev)
}
