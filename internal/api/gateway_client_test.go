package api_test

import (
	"bufio"
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// newHTTP2Transport returns a transport with its own connection.
func newHTTP2Transport(t *testing.T) *http.Transport {
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// openGatewayStream returns the first line of the response, and leaves the stream open. All streams claim one client.
func openGatewayStream(ctx context.Context, t *testing.T, transport http.RoundTripper, url, body string) (firstLine string) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	require.NoError(t, err)
	request.Header.Set("Grpc-Metadata-"+rpcmeta.GatewayClientKey, "claimed")
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	t.Cleanup(func() { _ = response.Body.Close() })
	firstLine, _ = bufio.NewReader(response.Body).ReadString('\n') // An error has no final newline.
	return firstLine
}

func TestEachGatewayConnectionHasItsOwnQuotaOfStreams(t *testing.T) {
	server := startTestServer(t, api.Config{Memory: membudget.MinBudget})
	gateway := httptest.NewServer(server.Gateway)
	t.Cleanup(gateway.Close)
	url, busyTransport := "http://"+server.getAddress()+"/v3/watch", newHTTP2Transport(t)
	for range membudget.MinBudget.GetMaxCallCount() {
		require.Contains(t, openGatewayStream(t.Context(), t, busyTransport, url, createRequestJSON), `"created"`)
	}
	require.Contains(t, openGatewayStream(t.Context(), t, busyTransport, url, createRequestJSON), "allows no more streams")
	for range 20 {
		require.Contains(t, openGatewayStream(t.Context(), t, newHTTP2Transport(t), url, createRequestJSON), `"created"`)
		require.Contains(t, openGatewayStream(t.Context(), t, gateway.Client().Transport, gateway.URL+"/v3/watch", createRequestJSON), `"created"`)
	}
}

// holdingForwarder passes each stream to the test, and ends it once released is closed.
type holdingForwarder struct {
	stubForwarder
	streams  chan *grpcserver.Stream
	released chan struct{}
}

func (f holdingForwarder) ForwardStream(_ string, client grpc.ServerStream) error {
	f.streams <- grpcserver.GetStream(client.Context())
	<-f.released
	return client.SendMsg(&pb.SnapshotResponse{Version: "complete"})
}

func TestDisconnectionOfGatewayClientKeepsStreamsOfOthers(t *testing.T) {
	forwarder := holdingForwarder{streams: make(chan *grpcserver.Stream), released: make(chan struct{})}
	server := startTestServer(t, api.Config{Forwarder: forwarder})
	server.setServing(false)
	startBackup := func() (recorder *httptest.ResponseRecorder, handler *sync.WaitGroup) {
		recorder, handler = httptest.NewRecorder(), new(sync.WaitGroup)
		request := httptest.NewRequestWithContext(server.ctx, http.MethodPost, "/v3/maintenance/snapshot", strings.NewReader("{}"))
		handler.Go(func() { server.Gateway.ServeHTTP(recorder, request) })
		return recorder, handler
	}
	other, otherHandler := startBackup()
	<-forwarder.streams
	stalled, stalledHandler := startBackup()
	(<-forwarder.streams).DisconnectClient()
	close(forwarder.released)
	stalledHandler.Wait()
	otherHandler.Wait()
	require.NotContains(t, stalled.Body.String(), `"complete"`)
	require.Contains(t, other.Body.String(), `"complete"`)
}

func TestGatewayCallsOfOneConnectionKeepItsIdentity(t *testing.T) {
	server := startTestServer(t, api.Config{})
	url, transport := "http://"+server.getAddress()+"/v3/kv/put", newHTTP2Transport(t)
	var identities []*admission.Client
	for range 20 {
		require.Contains(t, openGatewayStream(t.Context(), t, transport, url, `{"key":"YQ=="}`), `"revision"`)
		identities = append(identities, admission.GetClient(*server.backend.lastCaller.Load()))
	}
	require.NotNil(t, identities[0])
	require.Len(t, slices.Compact(identities), 1)
}

func TestGatewayConnectionsDoNotShareLimitOnConcurrentCalls(t *testing.T) {
	const maxCallCount = 2
	server := startTestServer(t, api.Config{Tuning: api.Tuning{ConnectionOptions: grpcserver.ConnectionOptions{MaxCallCount: maxCallCount}}})
	// A busy connection does not propose inline, so the calls are held and counted where both paths meet.
	server.backend.commitMutex.Lock()
	defer server.backend.commitMutex.Unlock()
	initialCount := server.backend.executionCount.Load()
	for range 2 * maxCallCount {
		request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v3/kv/put", strings.NewReader(`{"key":"YQ=="}`))
		go server.Gateway.ServeHTTP(httptest.NewRecorder(), request)
	}
	areAllHeld := func() bool { return server.backend.executionCount.Load()-initialCount == 2*maxCallCount }
	require.Eventually(t, areAllHeld, testTimeout, time.Millisecond)
}
