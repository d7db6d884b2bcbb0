package api_test

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
)

func TestRefusedRangeStreamMakesKubernetesUseRange(t *testing.T) {
	s := startTestServer(t, api.Config{})
	s.setServing(false)
	stream, err := s.client.GetStream(s.ctx, "a")
	require.NoError(t, err)
	first := <-stream
	require.Equal(t, codes.Unimplemented, grpcstatus.Code(first.Err()))
}

func TestGatewayHoldsRefusalUntilRequestTimeout(t *testing.T) {
	const requestTimeout = 300 * time.Millisecond
	s := startTestServer(t, api.Config{RequestTimeout: requestTimeout})
	requireHeld := func(path string) {
		recorder, startTime := httptest.NewRecorder(), time.Now()
		s.Gateway.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, path, strings.NewReader(`{"key":"YQ=="}`)))
		require.Equal(t, http.StatusServiceUnavailable, recorder.Code, path)
		require.GreaterOrEqual(t, time.Since(startTime), requestTimeout, path)
	}
	s.backend.refusesWithoutLeader.Store(true)
	for _, isServing := range []bool{true, false} {
		s.setServing(isServing)
		requireHeld("/v3/kv/put")
		requireHeld("/v3/lease/keepalive")
	}
	requireHeld("/v3/kv/range")
}

// startGatewayWatch returns the HTTP/1 response to request, with its chunked encoding.
func startGatewayWatch(t *testing.T, s *testServer, request string) *bufio.Reader {
	gateway := httptest.NewServer(s.Gateway)
	t.Cleanup(gateway.Close)
	connection, err := net.Dial("tcp", gateway.Listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_, err = fmt.Fprintf(connection, "POST /v3/watch HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s",
		len(request), request)
	require.NoError(t, err)
	return bufio.NewReader(connection)
}

// readJSONChunk returns the next chunk that starts a JSON object.
func readJSONChunk(t *testing.T, reader *bufio.Reader) string {
	for {
		line, err := reader.ReadString('\n') // The end of a chunk ends a line.
		require.NoError(t, err)
		if strings.HasPrefix(line, "{") {
			return line
		}
	}
}

func TestGatewaySendsWatchResponseAsOneChunk(t *testing.T) {
	s := startTestServer(t, api.Config{})
	reader := startGatewayWatch(t, s, createRequestJSON)
	for _, sizeBytes := range []int{17_000, 1_000_000, 0} {
		line := readJSONChunk(t, reader)
		require.True(t, strings.HasSuffix(strings.TrimSpace(line), "}}"), "chunk of %d bytes", len(line))
		_, err := s.client.Put(s.ctx, "key", strings.Repeat("x", sizeBytes))
		require.NoError(t, err)
	}
}
