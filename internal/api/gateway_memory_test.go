package api_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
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

func TestGatewayChargesRequestBody(t *testing.T) {
	registry := prometheus.NewRegistry()
	server := startTestServer(t, api.Config{Registry: registry})
	body, bodyWriter := io.Pipe()
	var handler sync.WaitGroup
	defer handler.Wait()
	defer bodyWriter.Close()
	request := httptest.NewRequest(http.MethodPost, "/v3/kv/put", body)
	handler.Go(func() { server.Gateway.ServeHTTP(httptest.NewRecorder(), request) })
	// The write returns once the gateway has read all of it.
	_, err := io.WriteString(bodyWriter, `{"key": "YQ==", "value": "`+strings.Repeat("eHh4", 1<<18))
	require.NoError(t, err)
	require.Zero(t, getMetricSum(registry, "revstore_message_memory_bytes"), "the body is charged now: invert this assertion")
	t.Skip("expected failure: the gateway buffers a request body without a reservation")
}

func TestGatewayChargesResponseOfStream(t *testing.T) {
	registry := prometheus.NewRegistry()
	server := startServerWithLargeValues(t, api.Config{Registry: registry})
	// The first response only confirms the creation, and has no events.
	isWriting := make(chan struct{})
	recorder := eventRecorder{blockedRecorder{httptest.NewRecorder(), sync.OnceFunc(func() { close(isWriting) }), make(chan struct{})}}
	ctx, cancel := context.WithCancel(server.ctx)
	var handler sync.WaitGroup
	defer handler.Wait()
	defer cancel()
	defer close(recorder.resumed)
	body := strings.NewReader(`{"create_request": {"key": "a2V5", "range_end": "a2V6", "start_revision": 2}}`)
	request := httptest.NewRequestWithContext(ctx, http.MethodPost, "/v3/watch", body)
	handler.Go(func() { server.Gateway.ServeHTTP(recorder, request) })
	<-isWriting
	require.Zero(t, getMetricSum(registry, "revstore_message_memory_bytes"), "the response is charged now: invert this assertion")
	t.Skip("expected failure: the gateway holds the response of a stream without a reservation")
}

// eventRecorder blocks only at a response with events.
type eventRecorder struct{ blockedRecorder }

func (r eventRecorder) Write(data []byte) (int, error) {
	if !strings.Contains(string(data), "events") {
		return len(data), nil
	}
	return r.blockedRecorder.Write(data)
}
