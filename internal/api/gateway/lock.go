package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api/lockpb"
)

// registerLockHandlers adds etcd's paths of the Lock and Election services to mux.
func registerLockHandlers(_ context.Context, mux *runtime.ServeMux, connection *grpc.ClientConn) error {
	locks, elections := lockpb.NewLockClient(connection), lockpb.NewElectionClient(connection)
	return errors.Join(
		registerPath(mux, "/v3/lock/lock", locks.Lock),
		registerPath(mux, "/v3/lock/unlock", locks.Unlock),
		registerPath(mux, "/v3/election/campaign", elections.Campaign),
		registerPath(mux, "/v3/election/proclaim", elections.Proclaim),
		registerPath(mux, "/v3/election/leader", elections.Leader),
		registerPath(mux, "/v3/election/observe", elections.Observe),
		registerPath(mux, "/v3/election/resign", elections.Resign),
	)
}

// registerPath serves path with call, whose result is a message or the stream of Observe.
func registerPath[Request, Result any](
	mux *runtime.ServeMux, path string, call func(context.Context, *Request, ...grpc.CallOption) (Result, error),
) error {
	startCall := func(ctx context.Context, marshaler runtime.Marshaler, request *http.Request) (any, error) {
		ctx, err := runtime.AnnotateContext(ctx, mux, request, path)
		if err != nil {
			return nil, err
		}
		message := new(Request)
		if err := marshaler.NewDecoder(request.Body).Decode(message); err != nil && !errors.Is(err, io.EOF) {
			return nil, grpcstatus.Error(codes.InvalidArgument, err.Error())
		}
		// An HTTP/1 server notices a closed connection only after the end of the body. The call reports a refusal.
		_, _ = io.Copy(io.Discard, request.Body)
		return call(ctx, message)
	}
	return mux.HandlePath(
		http.MethodPost,
		path,
		func(writer http.ResponseWriter, request *http.Request, _ map[string]string) {
			ctx, cancel := context.WithCancel(
				runtime.NewServerMetadataContext(request.Context(), runtime.ServerMetadata{}),
			)
			defer cancel()
			_, marshaler := runtime.MarshalerForRequest(mux, request)
			result, err := startCall(ctx, marshaler, request)
			switch stream, isStream := result.(lockpb.Election_ObserveClient); {
			case err != nil:
				runtime.HTTPError(ctx, mux, marshaler, writer, request, err)
			case isStream:
				receive := func() (proto.Message, error) { return stream.Recv() }
				runtime.ForwardResponseStream(ctx, mux, marshaler, writer, request, receive)
			default:
				runtime.ForwardResponseMessage(ctx, mux, marshaler, writer, request, result.(proto.Message))
			}
		},
	)
}
