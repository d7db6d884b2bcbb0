package api_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/membudget"
)

// gatewayWatchResponse is one line of the response to /v3/watch.
type gatewayWatchResponse struct {
	Error  any
	Result struct {
		Created, Canceled, Fragment bool
		Events                      []any
	}
}

// watchThroughGateway sends body to /v3/watch, and returns a function that decodes the next response.
func watchThroughGateway(t *testing.T, server *testServer, body string) (readResponse func() gatewayWatchResponse) {
	gateway := httptest.NewServer(server.Gateway)
	t.Cleanup(gateway.Close)
	request, err := http.NewRequestWithContext(server.ctx, http.MethodPost, gateway.URL+"/v3/watch", strings.NewReader(body))
	require.NoError(t, err)
	stream, err := gateway.Client().Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = stream.Body.Close() })
	decoder := json.NewDecoder(stream.Body)
	return func() (response gatewayWatchResponse) {
		require.NoError(t, decoder.Decode(&response))
		return response
	}
}

func TestGatewayWatchDeliversRevisionAboveLargestResponse(t *testing.T) {
	const keyCount, deletionRevision = 48, 50
	const createRequest = `{"create_request": {"key": "a2V5", "range_end": "a2V6", "prev_kv": true, "fragment": %t, "start_revision": %d}}`
	member := startTestServer(t, api.Config{Memory: membudget.MinBudget, StallTimeout: time.Hour})
	forwarding, _ := startForwardingServer(t, member.client.Endpoints()[0])
	for index := range keyCount {
		_, err := member.client.Put(member.ctx, fmt.Sprint("key", index), strings.Repeat("v", 1<<19))
		require.NoError(t, err)
	}
	// The first stream is open during the deletion, and the others start after it.
	body := fmt.Sprintf(createRequest, false, deletionRevision) + fmt.Sprintf(createRequest, true, deletionRevision)
	for index, server := range []*testServer{member, member, forwarding} {
		readResponse := watchThroughGateway(t, server, body)
		var wholeCount, fragmentedCount int
		for createdCount := 0; wholeCount+fragmentedCount < 2*keyCount; {
			response := readResponse()
			require.Nil(t, response.Error)
			require.False(t, response.Result.Canceled)
			if len(response.Result.Events) == keyCount {
				wholeCount += keyCount
			} else {
				fragmentedCount += len(response.Result.Events)
			}
			if response.Result.Created {
				createdCount++
			}
			if response.Result.Created && createdCount == 2 && index == 0 {
				_, err := member.client.Delete(member.ctx, "key", clientv3.WithPrefix())
				require.NoError(t, err)
			}
		}
		require.Equal(t, keyCount, wholeCount)
		require.Equal(t, keyCount, fragmentedCount)
	}
}

func TestGatewayWatchDeliversSingleEventAboveItsLimit(t *testing.T) {
	server := startTestServer(t, api.Config{Memory: membudget.MinBudget, MaxRequestBytes: 4 << 20})
	for range 2 {
		_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: []byte("key"), Value: make([]byte, 3<<20)})
		require.NoError(t, err)
	}
	readResponse := watchThroughGateway(t, server, `{"create_request": {"key": "a2V5", "prev_kv": true, "fragment": true, "start_revision": 3}}`)
	require.True(t, readResponse().Result.Created)
	require.Len(t, readResponse().Result.Events, 1)
}

// scriptedEtcd sends the first sentBytes of response, or all of it twice if that is zero.
type scriptedEtcd struct {
	fakeEtcd
	response  *pb.WatchResponse
	sentBytes int
}

func (e scriptedEtcd) ForwardStream(_ string, client grpc.ServerStream) error {
	encoded, err := proto.Marshal(e.response)
	if e.sentBytes > 0 {
		part := grpcserver.FirstPart{MessageBytes: len(encoded), Buffers: mem.BufferSlice{mem.SliceBuffer(encoded[:e.sentBytes])}}
		return cmp.Or(err, client.SendMsg(part), rpctypes.ErrGRPCStopped)
	}
	return cmp.Or(err, client.SendMsg(mem.BufferSlice{mem.SliceBuffer(encoded)}), client.SendMsg(mem.BufferSlice{mem.SliceBuffer(encoded)}))
}

// readLinesOfEtcd returns the lines that the gateway writes for the stream of etcd.
func readLinesOfEtcd(t *testing.T, etcd scriptedEtcd) []string {
	server := startTestServer(t, api.Config{Memory: membudget.MinBudget, Etcd: etcd, StallTimeout: time.Hour})
	server.startMigration(t)
	recorder := httptest.NewRecorder()
	server.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/watch", strings.NewReader(`{"create_request": {"key": "a2V5"}}`)))
	return strings.Split(strings.TrimSuffix(recorder.Body.String(), "\n"), "\n")
}

func TestGatewayWatchPassesLargeRevisionOfEtcd(t *testing.T) {
	response := &pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 1}, WatchId: -1, Fragment: true, CancelReason: `"text"`, Events: []*mvccpb.Event{
		{Kv: &mvccpb.KeyValue{Value: make([]byte, 20<<20)}},
		{},
		{Type: mvccpb.DELETE, Kv: &mvccpb.KeyValue{Key: []byte("a")}, PrevKv: &mvccpb.KeyValue{Key: make([]byte, 20_000), Value: make([]byte, 20_001), Lease: -7}},
		{Kv: &mvccpb.KeyValue{Key: []byte("b"), ModRevision: 1 << 60, Value: []byte{0xff, 0xfe}}},
	}}
	response.ProtoReflect().SetUnknown(protowire.AppendString(protowire.AppendTag(nil, 99, protowire.BytesType), "unknown"))
	expected, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(response)
	require.NoError(t, err)
	lines := readLinesOfEtcd(t, scriptedEtcd{response: response})
	require.Equal(t, 2, len(lines))
	for _, line := range lines {
		require.JSONEq(t, `{"result":`+string(expected)+"}", line)
	}

	lines = readLinesOfEtcd(t, scriptedEtcd{response: response, sentBytes: 1 << 20})
	for _, line := range lines[:len(lines)-1] {
		require.False(t, json.Valid([]byte(line)), "a part of a revision must not look complete")
	}
	require.Contains(t, lines[len(lines)-1], `{"error":{"code":14`)
}

// putSmallKeys writes keyCount keys that listRequestJSON selects.
func putSmallKeys(t *testing.T, server *testServer, keyCount int) {
	const batchKeyCount = 100
	for firstIndex := 0; firstIndex < keyCount; firstIndex += batchKeyCount {
		var puts []clientv3.Op
		for index := range batchKeyCount {
			puts = append(puts, clientv3.OpPut(fmt.Sprint("key", firstIndex+index), ""))
		}
		_, err := server.client.Txn(server.ctx).Then(puts...).Commit()
		require.NoError(t, err)
	}
}

func TestGatewayChargesEachSmallKey(t *testing.T) {
	const keyCount = 2000
	const listOperation = `{"request_range": ` + listRequestJSON + `}`
	memberRegistry, forwardingRegistry := prometheus.NewRegistry(), prometheus.NewRegistry()
	member := startTestServer(t, api.Config{Registry: memberRegistry, StallTimeout: testTimeout})
	putSmallKeys(t, member, keyCount)
	forwarding := startTestServer(t, api.Config{Registry: forwardingRegistry, StallTimeout: testTimeout, Forwarder: startLinkToAny(t, member)})
	forwarding.setServing(false)
	for _, call := range []struct{ path, body string }{
		{"/v3/kv/range", listRequestJSON},
		{"/v3/kv/txn", `{"success": [{"request_txn": {"success": [` + listOperation + `]}}]}`},
		{"/v3/kv/txn", `{"success": [{"request_put": {"key": "YQ=="}}, ` + listOperation + `]}`},
	} {
		for server, registry := range map[*testServer]*prometheus.Registry{member: memberRegistry, forwarding: forwardingRegistry} {
			var chargedBytes int
			recorder := blockedRecorder{httptest.NewRecorder(), sync.OnceFunc(func() {
				chargedBytes = getMetricSum(registry, "revstore_message_memory_bytes")
			}), make(chan struct{})}
			close(recorder.resumed)
			server.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, call.path, strings.NewReader(call.body)))
			require.Equal(t, keyCount, strings.Count(recorder.Body.String(), `"key"`))
			require.Greater(t, chargedBytes, 3*recorder.Body.Len(), "body %s, forwarded %t", call.body, server == forwarding)
		}
	}
}

func TestGatewayRefusesForwardedListOfTooManySmallKeys(t *testing.T) {
	member := startTestServer(t, api.Config{})
	putSmallKeys(t, member, 60_000)
	forwarding := startTestServer(t, api.Config{Memory: membudget.MinBudget, Forwarder: startLinkToAny(t, member)})
	forwarding.setServing(false)
	recorder := httptest.NewRecorder()
	forwarding.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/kv/range", strings.NewReader(listRequestJSON)))
	require.Equal(t, http.StatusTooManyRequests, recorder.Code)
	require.Contains(t, recorder.Body.String(), "range response needs more than 16 MiB of memory")
}

func TestGatewayRefusesBodyOnlyBeforeItsWriteIsProposed(t *testing.T) {
	server := startTestServer(t, api.Config{})
	server.backend.isLeaderUnreachable.Store(true)
	putKey := func(trailingBytes int) string {
		recorder, body := httptest.NewRecorder(), `{"key":"YQ=="}`+strings.Repeat("x", trailingBytes)
		server.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/kv/put", strings.NewReader(body)))
		return recorder.Body.String()
	}
	require.Contains(t, putKey(8<<20), "request is too large")
	require.Zero(t, server.backend.queuedProposalCount.Load())
	require.Contains(t, putKey(100<<10), "request timed out")
	require.EqualValues(t, 1, server.backend.queuedProposalCount.Load())
}
