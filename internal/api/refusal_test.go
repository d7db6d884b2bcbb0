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

func TestGatewaySendsWatchResponseAsOneChunk(t *testing.T) {
	s := startTestServer(t, api.Config{})
	gateway := httptest.NewServer(s.Gateway)
	defer gateway.Close()
	connection, err := net.Dial("tcp", gateway.Listener.Addr().String())
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v3/watch HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s",
		len(createRequestJSON), createRequestJSON)
	require.NoError(t, err)
	reader := bufio.NewReader(connection)
	for _, sizeBytes := range []int{17_000, 1_000_000, 0} {
		var line string // The end of a chunk ends a line.
		for !strings.HasPrefix(line, "{") {
			line, err = reader.ReadString('\n')
			require.NoError(t, err)
		}
		require.True(t, strings.HasSuffix(strings.TrimSpace(line), "}}"), "chunk of %d bytes", len(line))
		_, err = s.client.Put(s.ctx, "key", strings.Repeat("x", sizeBytes))
		require.NoError(t, err)
	}
}
