package api_test

import (
	"context"
	"fmt"
	"math"
	"net"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

// With these sizes, a range of mediumKeyCount keys is a medium response, and one of all keys a large one.
const (
	storedKeyCount = 30
	mediumKeyCount = 9
)

func startServerWithLargeValues(t *testing.T, config api.Config) *testServer {
	config.Memory = membudget.MinBudget
	server := startTestServer(t, config)
	for index := range storedKeyCount {
		_, err := server.client.Put(server.ctx, fmt.Sprintf("key%02d", index), strings.Repeat("v", 100<<10))
		require.NoError(t, err)
	}
	return server
}

var acceptLargeResponse = grpc.MaxCallRecvMsgSize(math.MaxInt32)

func newLimitedRange(limit int64) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez"), Limit: limit}
}

// stallResponse sends request and reads only the response's header, until it is canceled or its connection is closed.
func (s *testServer) stallResponse(t *testing.T, method string, request any) (cancel, closeConnection func(), err error) {
	connection, err := grpc.NewClient(s.connection.Target(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	closeConnection = func() { _ = connection.Close() }
	t.Cleanup(closeConnection)
	ctx, cancel := context.WithCancel(s.ctx)
	t.Cleanup(cancel)
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, method)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(request))
	if header, _ := stream.Header(); header == nil {
		err = stream.RecvMsg(nil)
	}
	return cancel, closeConnection, err
}

func (s *testServer) waitUntilRangeSucceeds(t *testing.T, limit int64) {
	require.Eventually(t, func() bool {
		response, err := s.kv.Range(s.ctx, newLimitedRange(limit))
		return err == nil && len(response.Kvs) == int(limit)
	}, testTimeout, time.Millisecond)
}

func TestConcurrentLargeReadsTakeTurns(t *testing.T) {
	server := startServerWithLargeValues(t, api.Config{RequestTimeout: testTimeout, StallTimeout: testTimeout})
	var group errgroup.Group
	for index := range 60 {
		limit := []int{1, mediumKeyCount, storedKeyCount}[index%3]
		get := clientv3.OpGet("key", clientv3.WithPrefix(), clientv3.WithLimit(int64(limit)))
		request := []clientv3.Op{
			get, clientv3.OpTxn(nil, []clientv3.Op{get}, nil), clientv3.OpTxn(nil, []clientv3.Op{get, clientv3.OpPut("other", "")}, nil),
		}[index/3%3]
		group.Go(func() error {
			response, err := server.client.Do(server.ctx, request)
			if err != nil {
				return err
			}
			actual := (*pb.RangeResponse)(response.Get())
			if response.Txn() != nil {
				actual = response.Txn().Responses[0].GetResponseRange()
			}
			if len(actual.Kvs) != limit || actual.Count != storedKeyCount {
				return fmt.Errorf("response has %d keys and count %d, expected %d and %d", len(actual.Kvs), actual.Count, limit, storedKeyCount)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestStalledResponsesAreBoundedUntilTheyEnd(t *testing.T) {
	readTxn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: newLimitedRange(0)}}}}
	touch := &pb.TxnRequest{}
	for index := range 4 {
		put := &pb.PutRequest{Key: fmt.Appendf(nil, "key%02d", index), IgnoreValue: true, PrevKv: true}
		touch.Success = append(touch.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	listVersions := &historypb.ListVersionsRequest{Key: []byte("key"), RangeEnd: []byte("kez"), WithValues: true}
	for name, test := range map[string]struct {
		method            string
		request           any
		limit             int64
		maxCount          int
		closesConnections bool
	}{
		"medium":            {pb.KV_Range_FullMethodName, newLimitedRange(mediumKeyCount), mediumKeyCount, 10, false},
		"stream":            {pb.KV_RangeStream_FullMethodName, newLimitedRange(mediumKeyCount), mediumKeyCount, 10, false},
		"large":             {pb.KV_Range_FullMethodName, newLimitedRange(0), storedKeyCount, 5, false},
		"transaction":       {pb.KV_Txn_FullMethodName, readTxn, storedKeyCount, 5, false},
		"prev_kv":           {pb.KV_Txn_FullMethodName, touch, mediumKeyCount, 20, false},
		"history":           {historypb.History_ListVersions_FullMethodName, listVersions, storedKeyCount, 5, false},
		"closed connection": {pb.KV_Range_FullMethodName, newLimitedRange(0), storedKeyCount, 5, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServerWithLargeValues(t, api.Config{RequestTimeout: 1500 * time.Millisecond, StallTimeout: time.Hour})
			var endFunctions []func()
			for {
				end, closeConnection, err := server.stallResponse(t, test.method, test.request)
				if err != nil {
					expectedCode := codes.ResourceExhausted
					if test.request == touch {
						expectedCode = codes.Unknown // The write was applied.
					}
					require.Equal(t, expectedCode, grpcstatus.Code(err), "%v", err)
					require.ErrorContains(t, err, "too many large responses")
					break
				}
				if test.closesConnections {
					end = closeConnection
				}
				endFunctions = append(endFunctions, end)
				require.LessOrEqual(t, len(endFunctions), test.maxCount)
			}
			require.NotEmpty(t, endFunctions)
			_, err := server.client.Get(server.ctx, "key", clientv3.WithPrefix(), clientv3.WithKeysOnly())
			require.NoError(t, err, "a small response needs no reservation")
			for _, end := range endFunctions {
				end()
			}
			server.waitUntilRangeSucceeds(t, test.limit)
		})
	}
}

func TestStalledClientDoesNotExcludeOthers(t *testing.T) {
	for name, limit := range map[string]int64{"medium": mediumKeyCount, "large": storedKeyCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			registry := prometheus.NewRegistry()
			server := startServerWithLargeValues(t, api.Config{RequestTimeout: testTimeout, StallTimeout: time.Second, Registry: registry})
			// The last of these finds the pool full, and gets its response once the earlier ones are disconnected.
			for getMetricSum(registry, "revstore_stalled_messages_total") == 0 {
				_, _, err := server.stallResponse(t, pb.KV_Range_FullMethodName, newLimitedRange(limit))
				require.NoError(t, err)
			}
			_, err := server.kv.Range(server.ctx, newLimitedRange(limit))
			require.NoError(t, err)
		})
	}
}

func TestStalledClientStaysConnectedWhileNoOneWaits(t *testing.T) {
	const stallTimeout = 20 * time.Millisecond
	registry := prometheus.NewRegistry()
	server := startServerWithLargeValues(t, api.Config{StallTimeout: stallTimeout, Registry: registry})
	stream, err := server.connection.NewStream(server.ctx, &grpc.StreamDesc{}, pb.KV_Range_FullMethodName)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(newLimitedRange(0)))
	time.Sleep(20 * stallTimeout)
	response := &pb.RangeResponse{}
	require.NoError(t, stream.RecvMsg(response))
	require.Len(t, response.Kvs, storedKeyCount)
	waitForMetric(t, registry, "revstore_message_memory_bytes", 0)
}

func TestKeysOfLeaseAreChargedUntilTheyAreSent(t *testing.T) {
	const keyCount, keyBytes = 10, 100 << 10
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Registry: registry})
	lease, err := server.client.Grant(server.ctx, 3600)
	require.NoError(t, err)
	for index := range keyCount {
		_, err = server.client.Put(server.ctx, strings.Repeat(fmt.Sprint(index), keyBytes), "", clientv3.WithLease(lease.ID))
		require.NoError(t, err)
	}
	cancel, _, err := server.stallResponse(t, pb.Lease_LeaseTimeToLive_FullMethodName, &pb.LeaseTimeToLiveRequest{ID: int64(lease.ID), Keys: true})
	require.NoError(t, err)
	require.Greater(t, getMetricSum(registry, "revstore_message_memory_bytes"), keyCount*keyBytes)
	cancel()
	waitForMetric(t, registry, "revstore_message_memory_bytes", 0)
}

// slowConnection reads about 1.5 MB/s.
type slowConnection struct{ net.Conn }

func (c slowConnection) Read(buffer []byte) (int, error) {
	time.Sleep(10 * time.Millisecond)
	return c.Conn.Read(buffer[:min(len(buffer), 16<<10)])
}

func TestSlowClientStaysConnectedWhileOthersWait(t *testing.T) {
	t.Parallel()
	server := startServerWithLargeValues(t, api.Config{RequestTimeout: testTimeout, StallTimeout: 2 * time.Second})
	connection := server.dialThrough(t, func(dialed net.Conn) net.Conn { return slowConnection{dialed} })
	// One such response of 6 MB leaves too little memory to build another.
	get := &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: newLimitedRange(0)}}
	request := &pb.TxnRequest{Success: []*pb.RequestOp{get, get}}
	stream, err := connection.NewStream(server.ctx, &grpc.StreamDesc{}, pb.KV_Txn_FullMethodName, acceptLargeResponse)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(request))
	_, err = stream.Header()
	require.NoError(t, err)
	var group errgroup.Group
	group.Go(func() error { return stream.RecvMsg(&pb.TxnResponse{}) })
	_, err = server.kv.Txn(server.ctx, request, acceptLargeResponse)
	require.NoError(t, err)
	require.NoError(t, group.Wait())
}

func TestOversizedRangeIsRefusedWithoutHoldingIt(t *testing.T) {
	server := startTestServer(t, api.Config{Memory: membudget.MinBudget})
	for index := range 200 {
		_, err := server.client.Put(server.ctx, fmt.Sprint("key", index), strings.Repeat("v", 100<<10))
		require.NoError(t, err)
	}
	for _, target := range []pb.RangeRequest_SortTarget{pb.RangeRequest_KEY, pb.RangeRequest_MOD, pb.RangeRequest_VALUE} {
		request := newLimitedRange(0)
		request.SortTarget, request.SortOrder = target, pb.RangeRequest_ASCEND
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := server.kv.Range(server.ctx, request)
		runtime.ReadMemStats(&after)
		require.ErrorContains(t, err, "range response needs more than 16 MiB of memory")
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(4<<20), "sort target %s", target)
	}
}

func TestRangeAtAppliedRevisionStillNeedsQuorum(t *testing.T) {
	server := startServerWithLargeValues(t, api.Config{RequestTimeout: 100 * time.Millisecond})
	request := newLimitedRange(mediumKeyCount)
	request.Revision = 2
	response, err := server.kv.Range(server.ctx, request)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.EqualValues(t, storedKeyCount+1, response.Header.Revision)

	server.removeLeader()
	_, err = server.kv.Range(server.ctx, request)
	require.ErrorContains(t, err, "request timed out")
}

// getMetricSum returns the sum of a counter or a gauge over all its labels.
func getMetricSum(registry *prometheus.Registry, name string) (sum int) {
	families, _ := registry.Gather()
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == name {
				sum += int(metric.Counter.GetValue() + metric.Gauge.GetValue())
			}
		}
	}
	return sum
}

func waitForMetric(t *testing.T, registry *prometheus.Registry, name string, expected int) {
	t.Helper()
	require.Eventually(t, func() bool { return getMetricSum(registry, name) == expected }, testTimeout, time.Millisecond, name)
}

func TestReadWaitsBeyondTimeoutWhileEarlierResponsesAreInProgress(t *testing.T) {
	t.Parallel()
	const requestTimeout = 500 * time.Millisecond
	upstream := &suspendedForwarder{resumed: make(chan struct{})}
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Memory: membudget.MinBudget, Forwarder: upstream, RequestTimeout: requestTimeout, Registry: registry})
	server.setServing(false)
	var group errgroup.Group
	// Each forwarded list reserves a quarter of the share of large responses.
	for range 5 {
		group.Go(func() error {
			_, err := server.kv.Range(server.ctx, newLimitedRange(0))
			return err
		})
	}
	require.Eventually(t, func() bool { return getMetricSum(registry, "revstore_reads_waiting") > 0 }, testTimeout, time.Millisecond)
	time.Sleep(3 * requestTimeout)
	close(upstream.resumed)
	require.NoError(t, group.Wait())
}

// suspendedForwarder answers each unary call once resumed is closed.
type suspendedForwarder struct {
	stubForwarder
	resumed chan struct{}
}

func (f *suspendedForwarder) ForwardUnary(context.Context, string, any, bool, int) (mem.BufferSlice, error) {
	<-f.resumed
	return mem.BufferSlice{}, nil
}
