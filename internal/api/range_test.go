package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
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
	if request.Revision = s.revision; pageIndex > 0 {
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
