package api_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	"github.com/voskar-cloud/revstore/internal/api"
)

// sheddingServer has its own store, whose revision counts the writes that it has served.
type sheddingServer struct {
	*testServer
	registry *prometheus.Registry
	epoch    atomic.Uint64
	putCount *atomic.Int64
}

func startSheddingServers(t *testing.T, serverCount int) (servers []*sheddingServer) {
	t.Parallel()
	putCount := new(atomic.Int64)
	for range serverCount {
		s := &sheddingServer{registry: prometheus.NewRegistry(), putCount: putCount}
		s.testServer = startTestServer(t, api.Config{Registry: s.registry, GetShedEpoch: s.epoch.Load})
		servers = append(servers, s)
	}
	return servers
}

func connectToServers(t *testing.T, servers ...*sheddingServer) *clientv3.Client {
	config := clientv3.Config{Logger: zap.NewNop()}
	for _, s := range servers {
		config.Endpoints = append(config.Endpoints, s.client.Endpoints()[0])
	}
	client, err := clientv3.New(config)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// putUntil sends distinct writes, none of which may fail, until isDone.
func (s *sheddingServer) putUntil(t *testing.T, client *clientv3.Client, isDone func() bool) {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	for ; !isDone(); time.Sleep(time.Millisecond) {
		_, err := client.Put(ctx, "key", fmt.Sprint(s.putCount.Add(1)))
		require.NoError(t, err)
	}
}

func (s *sheddingServer) putValues(t *testing.T, client *clientv3.Client, valueCount int64) {
	endCount := s.putCount.Load() + valueCount
	s.putUntil(t, client, func() bool { return s.putCount.Load() == endCount })
}

func (s *sheddingServer) putUntilServed(t *testing.T, client *clientv3.Client) {
	revision := s.backend.store.GetRevision()
	s.putUntil(t, client, func() bool { return s.backend.store.GetRevision() > revision })
}

func (s *sheddingServer) getRefusalCount() int {
	return getMetricSum(s.registry, "revstore_shed_calls_total")
}

func (s *sheddingServer) getDrainCount() int {
	return getMetricSum(s.registry, "revstore_shed_connections_total")
}

// shedClient makes s slow, and writes until client uses only its other endpoints.
func (s *sheddingServer) shedClient(t *testing.T, client *clientv3.Client) {
	s.epoch.Store(1)
	s.putUntil(t, client, func() bool { return s.getDrainCount() == 1 })
	require.Eventually(t, func() bool {
		refusalCount := s.getRefusalCount()
		s.putValues(t, client, 50)
		return s.getRefusalCount() == refusalCount
	}, testTimeout, time.Millisecond)
}

func TestClientWithOtherEndpointLeavesSlowMemberAndReturns(t *testing.T) {
	servers := startSheddingServers(t, 2)
	slow, client := servers[0], connectToServers(t, servers...)
	slow.putUntilServed(t, client)
	revision := slow.backend.store.GetRevision()
	slow.shedClient(t, client)
	require.Equal(t, revision, slow.backend.store.GetRevision())

	slow.putUntilServed(t, connectToServers(t, slow))
	slow.epoch.Store(0)
	slow.putUntilServed(t, client)
}

func TestSlowMemberServesClientWithoutOtherEndpoint(t *testing.T) {
	slow := startSheddingServers(t, 1)[0]
	client := connectToServers(t, slow)
	events := client.Watch(t.Context(), "key", clientv3.WithCreatedNotify())
	require.True(t, (<-events).Created)
	slow.epoch.Store(1)
	require.Eventually(t, func() bool { return slow.getRefusalCount() > 0 }, testTimeout, time.Millisecond)
	slow.putValues(t, client, 10)
	for expectedValue := 1; expectedValue <= 10; {
		response := <-events
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			require.Equal(t, fmt.Sprint(expectedValue), string(event.Kv.Value))
			expectedValue++
		}
	}
	refusalCount := slow.getRefusalCount()
	slow.putValues(t, client, 10)
	require.Equal(t, refusalCount, slow.getRefusalCount())
	require.Zero(t, slow.getDrainCount())
}

// A client without another endpoint may repeat a request only after maxBackoff, so no earlier drain is justified.
func TestBusyClientIsNotDrainedWithinSupportedBackoff(t *testing.T) {
	const cohortCallCount, maxBackoff = 64, 55 * time.Millisecond
	slow := startSheddingServers(t, 1)[0]
	slow.epoch.Store(1)
	ctx := metadata.AppendToOutgoingContext(slow.ctx, rpctypes.MetadataClientAPIVersionKey, "3.6")
	connection, err := grpc.NewClient(strings.TrimPrefix(slow.client.Endpoints()[0], "http://"),
		grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	defer connection.Close()
	startTime := time.Now()
	var cohortTime, lastCallTime time.Time
	for index := 1; index == 1 || connection.GetState() == connectivity.Ready; index++ {
		require.NoError(t, ctx.Err())
		if lastCallTime = time.Now(); index <= cohortCallCount {
			cohortTime = lastCallTime
		}
		callCtx, cancel := context.WithTimeout(ctx, time.Second) // The next connection's handshake is delayed.
		_, _ = pb.NewKVClient(connection).Put(callCtx, &pb.PutRequest{Key: fmt.Append(nil, index)})
		cancel()
	}
	// On a loaded host, the samples of the first calls can decide the trial instead of the cohort.
	if lastCallTime.Sub(cohortTime) <= maxBackoff && lastCallTime.Sub(startTime) <= 2*maxBackoff {
		t.Fatalf("drained %v after the cohort, expected over %v", lastCallTime.Sub(cohortTime), maxBackoff)
	}
}

func TestTwoSlowMembersServeClientThatListsOnlyThem(t *testing.T) {
	servers := startSheddingServers(t, 2)
	client := connectToServers(t, servers...)
	for _, s := range servers {
		s.putUntilServed(t, client)
	}
	for _, s := range servers {
		s.epoch.Store(1)
	}
	servers[0].putValues(t, client, 30)
	require.Less(t, servers[0].getDrainCount()+servers[1].getDrainCount(), 2)
}

func TestWatchLeavesSlowMember(t *testing.T) {
	servers := startSheddingServers(t, 2)
	events := connectToServers(t, servers...).Watch(t.Context(), "key", clientv3.WithRev(1))
	for index, s := range servers {
		_, err := s.client.Put(t.Context(), "key", fmt.Sprint(index))
		require.NoError(t, err)
	}
	slow, other := servers[0], servers[1]
	if string((<-events).Events[0].Kv.Value) == "1" {
		slow, other = other, slow
	}
	slow.epoch.Store(1)
	_, err := other.client.Put(t.Context(), "key", "moved")
	require.NoError(t, err)
	require.Equal(t, "moved", string((<-events).Events[0].Kv.Value))
}
