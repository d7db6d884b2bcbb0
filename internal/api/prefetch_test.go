package api_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

const (
	listedPageCount  = 20
	pageKeyCount     = 3
	prefetchesMetric = "revstore_range_prefetches_total"
	hitsMetric       = "revstore_range_prefetch_hits_total"
)

// listServer holds listedPageCount pages of 900 KiB at revision, of which nine fit its response memory.
type listServer struct {
	*testServer
	registry *prometheus.Registry
	revision int64
}

func formatListedKey(index int) string { return fmt.Sprintf("key%02d", index) }

func startListServer(t *testing.T) *listServer {
	server := &listServer{registry: prometheus.NewRegistry()}
	server.testServer = startTestServer(t, api.Config{Memory: membudget.MinBudget, Registry: server.registry})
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

// triggerPrefetch requests three pages at the given stride, and returns the request of the fourth once that is prefetched.
func (s *listServer) triggerPrefetch(t *testing.T, stridePageCount int) *pb.RangeRequest {
	expectedCount := getMetricSum(s.registry, prefetchesMetric) + 1
	for index := range 3 {
		s.checkRange(t, s.newPageRequest(index*stridePageCount))
	}
	require.Eventually(t, func() bool { return getMetricSum(s.registry, prefetchesMetric) == expectedCount }, testTimeout, time.Millisecond)
	return s.newPageRequest(3 * stridePageCount)
}

func TestPrefetchedPageHasContentOfItsRevisionAndCurrentHeader(t *testing.T) {
	for _, endpointCount := range []int{1, 5} {
		t.Run(fmt.Sprintf("%d endpoints", endpointCount), func(t *testing.T) {
			server := startListServer(t)
			_, err := server.client.Delete(server.ctx, formatListedKey(2*endpointCount*pageKeyCount+1))
			require.NoError(t, err)
			request := server.triggerPrefetch(t, endpointCount)
			_, err = server.client.Put(server.ctx, formatListedKey(3*endpointCount*pageKeyCount), "later")
			require.NoError(t, err)
			server.checkRange(t, request)
			require.Equal(t, 1, getMetricSum(server.registry, hitsMetric))
		})
	}
}

func TestPrefetchedPageAnswersOnlyIdenticalRequest(t *testing.T) {
	server := startListServer(t)
	request := server.triggerPrefetch(t, 1)
	for _, difference := range []*pb.RangeRequest{
		{Limit: pageKeyCount - 1},
		{KeysOnly: true},
		{Revision: server.revision - 1},
		{RangeEnd: []byte("key50")},
		{Key: []byte("key10")},
		{MinModRevision: 30},
	} {
		other := proto.CloneOf(request)
		proto.Merge(other, difference)
		server.checkRange(t, other)
	}
	require.Zero(t, getMetricSum(server.registry, hitsMetric))
}

func TestPrefetchedPageStillNeedsQuorum(t *testing.T) {
	server := startListServer(t)
	request := server.triggerPrefetch(t, 1)
	server.removeLeader()
	_, err := server.kv.Range(server.ctx, request)
	require.ErrorIs(t, err, rpctypes.ErrGRPCTimeout)
}

func TestPrefetchedPageIsRefusedAfterPurge(t *testing.T) {
	server := startListServer(t)
	request := server.triggerPrefetch(t, 1)
	_, err := server.client.Put(server.ctx, "other", "")
	require.NoError(t, err)
	_, err = historypb.NewHistoryClient(server.connection).Purge(server.ctx, &historypb.PurgeRequest{})
	require.NoError(t, err)
	_, err = server.kv.Range(server.ctx, request)
	require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)
}

func TestAbandonedPrefetchesReleaseTheirMemory(t *testing.T) {
	t.Parallel()
	server := startListServer(t)
	// Without expiry, prefetching would stop once the memory is full, and a range would then fail.
	for getMetricSum(server.registry, prefetchesMetric) < 12 {
		for pageIndex := range 3 {
			server.checkRange(t, server.newPageRequest(pageIndex))
		}
	}
}
