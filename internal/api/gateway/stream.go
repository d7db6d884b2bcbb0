package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// gatewayStream is the grpc.ClientStream of a streaming call of the gateway. It never holds a large response: the
// gatewayCall converts that to JSON in parts, while it reads them.
type gatewayStream struct {
	ctx      context.Context
	call     *gatewayCall
	requests *io.PipeWriter
	method   string
	// The fields below are valid once headerReceived is closed.
	headerReceived chan struct{}
	response       *http.Response
	// failure is set if the call has not started, or if a large response was written only in part.
	failure error
}

// newGatewayStreamer returns the grpc.StreamClientInterceptor of the gateway, which makes each call through transport.
func newGatewayStreamer(transport http.RoundTripper) grpc.StreamClientInterceptor {
	return func(
		ctx context.Context, _ *grpc.StreamDesc, _ *grpc.ClientConn, method string, _ grpc.Streamer,
		_ ...grpc.CallOption,
	) (grpc.ClientStream, error) {
		request, requests := grpcserver.NewRawCall(addGatewayClient(ctx), "gateway", method)
		stream := &gatewayStream{
			ctx: ctx, call: getGatewayCall(ctx), requests: requests, headerReceived: make(chan struct{}),
		}
		stream.method = method
		go func() {
			response, err := transport.RoundTrip(request)
			stream.response, stream.failure = response, err
			close(stream.headerReceived)
			if err == nil {
				<-ctx.Done() // The handler cancels it when it returns.
				_ = response.Body.Close()
			}
		}()
		return stream, nil
	}
}

// Context implements grpc.ClientStream.
func (s *gatewayStream) Context() context.Context { return s.ctx }

// Header implements grpc.ClientStream. RecvMsg reports a failure.
func (s *gatewayStream) Header() (metadata.MD, error) {
	<-s.headerReceived
	return metadata.Pairs("content-type", "application/grpc"), nil
}

// Trailer implements grpc.ClientStream.
func (*gatewayStream) Trailer() metadata.MD { return nil }

// SendMsg implements grpc.ClientStream.
func (s *gatewayStream) SendMsg(request any) error {
	s.call.body.startNextRequest()
	encoded, err := wire.Codec{}.Marshal(request)
	if err == nil {
		_ = grpcserver.WriteRawMessage(
			s.requests, encoded,
		) // It fails only if the call has ended, which RecvMsg reports.
	}
	return err
}

// CloseSend implements grpc.ClientStream. It follows the last read of the HTTP request's body.
func (s *gatewayStream) CloseSend() error {
	s.call.body.releaseMemory()
	return s.requests.CloseWithError(s.call.body.getRefusal())
}

// RecvMsg implements grpc.ClientStream. It leaves response empty if the gatewayCall must write it in parts.
func (s *gatewayStream) RecvMsg(response any) error {
	s.call.releaseChunk()
	<-s.headerReceived
	if s.failure != nil {
		return s.convertError(s.failure)
	}
	sizeBytes, err := grpcserver.ReadRawPrefix(s.response.Body)
	switch {
	case errors.Is(err, io.EOF):
		err = cmp.Or(grpcserver.DecodeRawStatus(s.response), io.EOF)
		if s.method == pb.Lease_LeaseKeepAlive_FullMethodName {
			// The requests are consumed, so the refusal is only delayed.
			return s.call.body.config.holdRefusal(s.ctx, func() error { return err })
		}
		return err
	case err != nil:
	case sizeBytes <= maxJSONPartBytes, s.method == pb.Watch_Watch_FullMethodName && s.call.tryReserveChunk(sizeBytes):
		err = readMessage(s.response.Body, sizeBytes, response.(proto.Message))
	default:
		s.call.writeLargeResponse = func() {
			s.failure = writeJSONResult(s.call, s.response.Body, sizeBytes, response.(proto.Message))
		}
	}
	return s.convertError(err)
}

// convertError returns a gRPC status for an error of the transport, or nil for nil.
func (s *gatewayStream) convertError(err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(s.call.body.getRefusal(), grpcstatus.FromContextError(s.ctx.Err()).Err(),
		grpcstatus.Errorf(codes.Unavailable, "revstore: receive a response of the stream: %v", err))
}
