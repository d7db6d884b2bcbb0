package relay

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/url"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// relayPartBytes is the size of the parts in which a response is passed on.
const relayPartBytes = 32 << 10

func isWatchMethod(method string) bool {
	return method == pb.Watch_Watch_FullMethodName || method == historypb.History_WatchBatches_FullMethodName
}

// watchRelay forwards watch streams over connections of its own. A response can have any size, and gRPC's client would
// receive it whole, whatever its window. So the relay reads the HTTP/2 stream, and passes a large response on in parts.
type watchRelay struct{ transport *http.Transport }

type endpointKey struct{}

// newWatchRelay takes a dial that returns a connection which is ready for HTTP/2. windowBytes is the most that a stream
// buffers for a client that does not read.
func newWatchRelay(windowBytes int, dial func(ctx context.Context, endpoint url.URL) (net.Conn, error)) *watchRelay {
	transport := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true, IdleConnTimeout: peerIdleTimeout,
		HTTP2: &http.HTTP2Config{
			MaxReceiveBufferPerStream: windowBytes, SendPingTimeout: etcdPingInterval, PingTimeout: etcdPingTimeout,
		},
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, upstream.ConnectTimeout)
			defer cancel()
			return dial(ctx, ctx.Value(endpointKey{}).(url.URL))
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	return &watchRelay{transport}
}

// relayWatch repeats the call of client, with the outgoing metadata of ctx, on the first of endpoints that answers.
func (r *watchRelay) relayWatch(
	ctx context.Context, endpoints []url.URL, method string, client grpc.ServerStream,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	sendRequests := func(body *io.PipeWriter) {
		err := copyMessages(
			func(message any) error { return grpcserver.WriteRawMessage(body, message.(mem.BufferSlice)) },
			client.RecvMsg,
		)
		if errors.Is(err, io.EOF) {
			_ = body.Close() // It never fails.
		} else if !errors.Is(err, io.ErrClosedPipe) {
			cancel(err)
		}
	}
	var response *http.Response
	endpoint, err := r.selectEndpoint(ctx, endpoints)
	if err == nil {
		response, err = r.startCall(ctx, endpoint, method, sendRequests)
	}
	if err == nil {
		defer response.Body.Close()
		for err == nil {
			err = relayResponse(response.Body, client)
		}
	}
	if errors.Is(err, io.EOF) && response != nil {
		return grpcserver.DecodeRawStatus(response)
	}
	err = cmp.Or(context.Cause(ctx), err)
	if _, isStatus := grpcstatus.FromError(err); isStatus || client.Context().Err() != nil {
		return err
	}
	return grpcstatus.Errorf(codes.Unavailable, "revstore: forward the watch stream: %v", err)
}

// selectEndpoint returns the first of endpoints that answers a probe. A connection alone proves nothing, because the
// kernel accepts it for a paused server.
func (r *watchRelay) selectEndpoint(ctx context.Context, endpoints []url.URL) (selected url.URL, err error) {
	if len(endpoints) == 1 {
		return endpoints[0], nil
	}
	return upstream.HedgeCall(ctx, endpoints, upstream.AttemptInterval, func(ctx context.Context, endpoint url.URL) (url.URL, error) {
		return endpoint, r.probeEndpoint(ctx, endpoint)
	})
}

// probeEndpoint returns nil if endpoint answers a health check, with any status.
func (r *watchRelay) probeEndpoint(ctx context.Context, endpoint url.URL) error {
	response, err := r.startCall(ctx, endpoint, grpc_health_v1.Health_Check_FullMethodName, func(body *io.PipeWriter) {
		_ = body.CloseWithError(grpcserver.WriteRawMessage(body, nil)) // It never fails.
	})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// Closing an unread body would reset the stream.
	_, err = io.Copy(io.Discard, response.Body)
	return err
}

// startCall runs sendRequests on a new goroutine.
func (r *watchRelay) startCall(
	ctx context.Context, endpoint url.URL, method string, sendRequests func(*io.PipeWriter),
) (*http.Response, error) {
	request, bodyWriter := grpcserver.NewRawCall(ctx, cmp.Or(endpoint.Host, "localhost"), method)
	go sendRequests(bodyWriter)
	return r.transport.RoundTrip(request.WithContext(context.WithValue(ctx, endpointKey{}, endpoint)))
}

// relayResponse returns io.EOF if body ends before a message.
func relayResponse(body io.Reader, client grpc.ServerStream) error {
	sizeBytes, err := grpcserver.ReadRawPrefix(body)
	if err != nil {
		return err
	}
	part, err := readPart(body, sizeBytes)
	if err != nil {
		return err
	}
	remainingBytes := sizeBytes - part.Len()
	err = client.SendMsg(grpcserver.FirstPart{MessageBytes: sizeBytes, Buffers: part})
	for err == nil && remainingBytes > 0 {
		part, err = readPart(body, remainingBytes)
		if err == nil {
			remainingBytes -= part.Len()
			err = grpcserver.GetStream(client.Context()).ContinueMessage(part)
		}
	}
	return err
}

func readPart(body io.Reader, remainingBytes int) (mem.BufferSlice, error) {
	part := make([]byte, min(remainingBytes, relayPartBytes))
	_, err := io.ReadFull(body, part)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return mem.BufferSlice{mem.SliceBuffer(part)}, err
}
