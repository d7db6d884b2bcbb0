package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// listRequestJSON selects the keys of startServerWithLargeValues.
const listRequestJSON = `{"key": "a2V5", "range_end": "a2V6"}`

// blockedRecorder accepts nothing until resumed is closed.
type blockedRecorder struct {
	*httptest.ResponseRecorder
	reportWrite func()
	resumed     chan struct{}
}

func (r blockedRecorder) Write(data []byte) (int, error) {
	r.reportWrite()
	<-r.resumed
	return r.ResponseRecorder.Write(data)
}

func TestGatewayHoldsMemoryOfItsCopiesUntilTheyAreWritten(t *testing.T) {
	registry := prometheus.NewRegistry()
	server := startServerWithLargeValues(t, api.Config{Registry: registry, StallTimeout: time.Hour})
	isWriting, done := make(chan struct{}), make(chan struct{})
	recorder := blockedRecorder{httptest.NewRecorder(), sync.OnceFunc(func() { close(isWriting) }), make(chan struct{})}
	go func() {
		defer close(done)
		server.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/kv/range", strings.NewReader(listRequestJSON)))
	}()
	<-isWriting
	chargedBytes := getMetricSum(registry, "revstore_message_memory_bytes")
	close(recorder.resumed)
	<-done
	require.Greater(t, chargedBytes, 2*recorder.Body.Len())
	require.Zero(t, getMetricSum(registry, "revstore_message_memory_bytes"))
	var response struct{ Kvs []any }
	require.NoError(t, json.Unmarshal(recorder.Body.Bytes(), &response))
	require.Len(t, response.Kvs, storedKeyCount)

	for index := range storedKeyCount {
		_, err := server.client.Put(server.ctx, fmt.Sprint("key-more", index), strings.Repeat("v", 100<<10))
		require.NoError(t, err)
	}
	refusal := httptest.NewRecorder()
	server.Gateway.ServeHTTP(refusal, httptest.NewRequest(http.MethodPost, "/v3/kv/range", strings.NewReader(listRequestJSON)))
	require.Contains(t, refusal.Body.String(), "range response needs more than 16 MiB of memory")
}

func TestStalledGatewayClientLosesMemoryThatOthersNeed(t *testing.T) {
	const keyCount, valueBytes = 32, 1 << 20
	server := startTestServer(t, api.Config{Memory: 8 * membudget.MinBudget, StallTimeout: 100 * time.Millisecond, RequestTimeout: testTimeout})
	for index := range keyCount {
		_, err := server.client.Put(server.ctx, fmt.Sprint("key", index), strings.Repeat("v", valueBytes))
		require.NoError(t, err)
	}
	gateway := httptest.NewServer(server.Gateway)
	defer gateway.Close()
	client := &http.Client{Transport: &http.Transport{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		connection, err := net.Dial(network, address)
		if err == nil {
			err = connection.(*net.TCPConn).SetReadBuffer(64 << 10)
		}
		return connection, err
	}}}
	stalled, err := client.Post(gateway.URL+"/v3/kv/range", "application/json", strings.NewReader(listRequestJSON))
	require.NoError(t, err)
	defer stalled.Body.Close()
	require.Equal(t, http.StatusOK, stalled.StatusCode)

	// Both lists do not fit the share of large responses together.
	response, err := server.kv.Range(server.ctx, newLimitedRange(0), acceptLargeResponse)
	require.NoError(t, err)
	require.Len(t, response.Kvs, keyCount)
	_, err = io.Copy(io.Discard, stalled.Body)
	require.Error(t, err, "the truncated response is no success")
}

// incompletePutJSON has 1.5 MiB, so its charge is the whole share of requests in the smallest budget.
var incompletePutJSON = `{"key": "YQ==", "value": "` + strings.Repeat("eHh4", 3<<17)

func TestGatewayChargesRequestBody(t *testing.T) {
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Registry: registry, Memory: membudget.MinBudget, StallTimeout: time.Hour})
	body, bodyWriter := io.Pipe()
	var handler sync.WaitGroup
	defer handler.Wait()
	defer bodyWriter.Close()
	recorder := httptest.NewRecorder()
	handler.Go(func() { server.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/kv/put", body)) })
	_, err := io.WriteString(bodyWriter, incompletePutJSON)
	require.NoError(t, err)
	waitForMetric(t, registry, "revstore_message_memory_bytes", 4<<20)

	largeKey := `"key": "` + strings.Repeat("eHh4", 1<<14) + `"`
	for path, refusedBody := range map[string]string{"/v3/kv/put": "{" + largeKey + "}", "/v3/watch": `{"create_request": {` + largeKey + "}}"} {
		refusal := httptest.NewRecorder()
		server.Gateway.ServeHTTP(refusal, httptest.NewRequestWithContext(server.ctx, http.MethodPost, path, strings.NewReader(refusedBody)))
		require.Equal(t, http.StatusTooManyRequests, refusal.Code, path)
		require.Contains(t, refusal.Body.String(), "too many requests")
	}
	require.EqualValues(t, 1, server.backend.store.GetRevision())

	_, err = io.WriteString(bodyWriter, `"}`)
	require.NoError(t, err)
	require.NoError(t, bodyWriter.Close())
	handler.Wait()
	require.Equal(t, http.StatusOK, recorder.Code)
	require.Zero(t, getMetricSum(registry, "revstore_message_memory_bytes"))

	require.True(t, watchThroughGateway(t, server, `{"create_request": {`+largeKey+"}}")().Result.Created)
	waitForMetric(t, registry, "revstore_message_memory_bytes", 0)
}

func TestStalledGatewayBodyLosesMemoryThatOthersNeed(t *testing.T) {
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Registry: registry, Memory: membudget.MinBudget, StallTimeout: 100 * time.Millisecond})
	gateway := httptest.NewServer(server.Gateway)
	defer gateway.Close()
	connection, err := net.Dial("tcp", gateway.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v3/kv/put HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(incompletePutJSON)+2, incompletePutJSON)
	require.NoError(t, err)
	waitForMetric(t, registry, "revstore_message_memory_bytes", 4<<20)
	require.Eventually(t, func() bool {
		_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: []byte("b"), Value: make([]byte, 1<<20)})
		return err == nil
	}, testTimeout, 10*time.Millisecond)
	_, _ = io.Copy(io.Discard, connection) // It returns once the server has closed the connection, with or without a reset.
	require.Equal(t, 1, getMetricSum(registry, "revstore_stalled_messages_total"))
}

func TestGatewayHoldsOnlyPartsOfResponseOfStream(t *testing.T) {
	const keyCount, valueBytes = 32, 1 << 20
	server := startTestServer(t, api.Config{})
	for index := range keyCount {
		_, err := server.client.Put(server.ctx, fmt.Sprint("key", index), strings.Repeat("v", valueBytes))
		require.NoError(t, err)
	}
	_, err := server.client.Delete(server.ctx, "key", clientv3.WithPrefix())
	require.NoError(t, err)
	measureHeap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	initialBytes := measureHeap()
	// The first response only confirms the creation, and has no events.
	isWriting := make(chan struct{})
	recorder := eventRecorder{blockedRecorder{httptest.NewRecorder(), sync.OnceFunc(func() { close(isWriting) }), make(chan struct{})}}
	ctx, cancel := context.WithCancel(server.ctx)
	var handler sync.WaitGroup
	defer handler.Wait()
	defer cancel()
	defer close(recorder.resumed)
	body := fmt.Sprintf(`{"create_request": {"key": "a2V5", "range_end": "a2V6", "prev_kv": true, "start_revision": %d}}`, keyCount+2)
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v3/watch", strings.NewReader(body))
	handler.Go(func() { server.Gateway.ServeHTTP(recorder, request) })
	<-isWriting
	require.Less(t, measureHeap()-initialBytes, keyCount*valueBytes/2)
}

// fixedResultBackend answers every command with a complete response, as the backend of a proxy does.
type fixedResultBackend struct {
	*localBackend
	response *pb.TxnResponse
}

func (b fixedResultBackend) Execute(context.Context, []byte) (mvcc.Result, error) {
	return mvcc.Result{Response: b.response}, nil
}

func TestGatewayOfProxyChargesResponseOfDeltaWrite(t *testing.T) {
	const valueBytes = 1 << 20
	put := &pb.PutResponse{Header: &pb.ResponseHeader{}, PrevKv: &mvccpb.KeyValue{Value: make([]byte, valueBytes)}}
	response := &pb.TxnResponse{Responses: []*pb.ResponseOp{{Response: &pb.ResponseOp_ResponsePut{ResponsePut: put}}}}
	registry := prometheus.NewRegistry()
	proxy := api.NewServer(api.Config{
		Backend: fixedResultBackend{startTestServer(t, api.Config{}).backend, response}, Proxy: &laggingProxy{}, Registry: registry, StallTimeout: testTimeout,
	})
	defer proxy.Shutdown(t.Context())
	var chargedBytes int
	recorder := blockedRecorder{httptest.NewRecorder(), sync.OnceFunc(func() {
		chargedBytes = getMetricSum(registry, "revstore_message_memory_bytes")
	}), make(chan struct{})}
	close(recorder.resumed)
	proxy.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "/v3/kv/put", strings.NewReader(`{"key": "YQ==", "prev_kv": true}`)))
	require.Greater(t, recorder.Body.Len(), valueBytes)
	require.Greater(t, chargedBytes, 3*valueBytes)
	require.Zero(t, getMetricSum(registry, "revstore_message_memory_bytes"))
}

// eventRecorder blocks only at a response with events.
type eventRecorder struct{ blockedRecorder }

func (r eventRecorder) Write(data []byte) (int, error) {
	if !strings.Contains(string(data), "events") {
		return len(data), nil
	}
	return r.blockedRecorder.Write(data)
}
