package api_test

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/status"
)

func TestRefusedRangeStreamMakesKubernetesUseRange(t *testing.T) {
	s := startTestServer(t, api.Config{})
	s.setServing(false)
	stream, err := s.client.GetStream(s.ctx, "a")
	require.NoError(t, err)
	first := <-stream
	require.Equal(t, codes.Unimplemented, grpcstatus.Code(first.Err()))
}

// failingForwarder fails every call. A RangeStream ends with rangeError after one chunk.
type failingForwarder struct {
	api.Forwarder
	rangeError error
	// methods lists the unary calls, which must not be concurrent.
	methods []string
}

func (*failingForwarder) IsQueuedCallExpired(time.Time) bool { return false }

func (f *failingForwarder) ForwardUnary(_ context.Context, method string, _ any, _ bool, _ int) (mem.BufferSlice, error) {
	f.methods = append(f.methods, method)
	return nil, status.ErrWriteNotSent
}

func (f *failingForwarder) ForwardRangeStream(_ *pb.RangeRequest, _ reads.Order, client pb.KV_RangeStreamServer) error {
	chunk := &pb.RangeResponse{Kvs: []*mvccpb.KeyValue{{Key: []byte("a")}}}
	return cmp.Or(client.Send(&pb.RangeStreamResponse{RangeResponse: chunk}), f.rangeError)
}

// kube-apiserver would add the keys of its second list to those of the chunk.
func TestRangeStreamNeverEndsWithUnimplementedAfterAChunk(t *testing.T) {
	for _, cause := range []error{status.ErrWriteNotSent, grpcstatus.Error(codes.Unimplemented, "of an earlier release")} {
		s := startTestServer(t, api.Config{Forwarder: &failingForwarder{rangeError: cause}})
		s.setServing(false)
		stream, err := s.client.GetStream(s.ctx, "a")
		require.NoError(t, err)
		first := <-stream
		require.NoError(t, first.Err())
		last := <-stream
		require.Equal(t, codes.Unavailable, grpcstatus.Code(last.Err()), "after %v", cause)
	}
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
