package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
)

const (
	// gatewayBufferBytes is the size of the in-memory connection's buffer, and of each stream's flow control window.
	gatewayBufferBytes = 256 << 10
	// jsonBytesPerRequestByte covers base64 and the names of fields.
	jsonBytesPerRequestByte = 2
)

// newGateway returns etcd's JSON gateway. It calls server over an in-memory connection, which its first request opens,
// so the admission, limits and forwarding of gRPC calls apply.
func newGateway(server *grpcserver.Server, reads *readLimiter, maxReceiveBytes int) (handler http.Handler, closeGateway func() error) {
	listener := bufconn.Listen(gatewayBufferBytes)
	go server.Serve(listener) //nolint:errcheck // It returns only after Shutdown.
	connection, err := grpc.NewClient("passthrough:gateway",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(gatewayBufferBytes),
		grpc.WithUnaryInterceptor(reads.linkGatewayCall),
		// A watch response has no reservation that would refuse it.
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(reads.getMaxResponseBytes()/gatewayCopyCount)))
	mux := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &runtime.JSONPb{
			MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}, UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
		}),
		runtime.WithMetadata(func(_ context.Context, request *http.Request) metadata.MD {
			return describeClient(request.RemoteAddr, getSubject(request.TLS))
		}))
	for _, registerService := range []func(context.Context, *runtime.ServeMux, *grpc.ClientConn) error{
		gw.RegisterKVHandler, gw.RegisterWatchHandler, gw.RegisterLeaseHandler,
		gw.RegisterClusterHandler, gw.RegisterMaintenanceHandler, gw.RegisterAuthHandler,
	} {
		err = errors.Join(err, registerService(context.Background(), mux, connection))
	}
	if err != nil {
		panic(fmt.Sprint("create the JSON gateway from constant options: ", err))
	}
	return http.MaxBytesHandler(trackGatewayCalls(mux), int64(jsonBytesPerRequestByte*maxReceiveBytes)), connection.Close
}
