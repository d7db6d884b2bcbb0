// Package gateway serves the etcd API as JSON over HTTP. It calls its own gRPC server over in-memory connections, so
// the admission, limits and routing of gRPC calls apply.
package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"go.etcd.io/etcd/api/v3/etcdserverpb/gw"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const (
	// gatewayBufferBytes is the size of the in-memory connection's buffer, and of each unary call's flow control
	// window.
	gatewayBufferBytes = 256 << 10
	// jsonBytesPerRequestByte covers base64 and the names of fields.
	jsonBytesPerRequestByte = 2
	// gatewayStreamWindowBytes is what a streaming call buffers for a client that does not read.
	gatewayStreamWindowBytes = 64 << 10
)

// Config configures a gateway.
type Config struct {
	Limiter *limit.Limiter
	// Calls lets the gRPC server find the HTTP request of a unary call.
	Calls *Calls
	// MaxReceiveBytes is the size of the largest gRPC request that the server receives.
	MaxReceiveBytes int
	// A call is repeated for up to RequestTimeout while IsRefusal reports that the server could not route it.
	RequestTimeout time.Duration
	IsRefusal      func(error) bool
}

// NewHandler returns the gateway. Its first requests open connections to loopback.
func NewHandler(loopback Loopback, config *Config) (handler http.Handler, closeGateway func() error) {
	listener := loopback.listener
	connection, err := grpc.NewClient("passthrough:gateway",
		grpc.WithContextDialer(
			func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
		),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(gatewayBufferBytes),
		grpc.WithUnaryInterceptor(config.linkCall), grpc.WithStreamInterceptor(newGatewayStreamer(loopback.streams)),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(config.Limiter.GetMaxResponseBytes())))
	mux := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, gatewayMarshaler{&runtime.JSONPb{
			MarshalOptions: gatewayJSONOptions, UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
		}}),
		runtime.WithErrorHandler(writeGatewayError),
		runtime.WithMetadata(func(_ context.Context, request *http.Request) metadata.MD {
			client := rpcmeta.DescribeClient(request.RemoteAddr, grpcserver.GetCertificateSubject(request.TLS))
			return metadata.Join(client, nameGatewayCaller(request))
		}))
	for _, registerService := range []func(context.Context, *runtime.ServeMux, *grpc.ClientConn) error{
		gw.RegisterKVHandler, gw.RegisterWatchHandler, gw.RegisterLeaseHandler,
		gw.RegisterClusterHandler, gw.RegisterMaintenanceHandler, gw.RegisterAuthHandler, registerLockHandlers,
	} {
		err = errors.Join(err, registerService(context.Background(), mux, connection))
	}
	if err != nil {
		panic(fmt.Sprint("create the JSON gateway from constant options: ", err))
	}
	return config.trackCalls(mux), connection.Close
}

// nameGatewayCaller returns the metadata that follows any caller whom the client has named itself.
func nameGatewayCaller(request *http.Request) metadata.MD {
	token := grpcserver.ParseToken(request.Header.Get("Grpc-Metadata-Token"), request.Header.Get("Authorization"))
	return metadata.Pairs(rpcmeta.CallerKey, auth.Credentials{
		Token:           token,
		CertificateName: grpcserver.GetCertificateName(request.TLS),
	}.Encode())
}

// gatewayListener lets the calls of its connections name their clients, which then have separate quotas.
type gatewayListener struct{ net.Listener }

// Accept implements net.Listener.
func (l gatewayListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := grpcserver.NewSocket(accepted)
	socket.IsFromGateway = true
	return socket, nil
}

// addGatewayClient names the HTTP connection in the outgoing metadata of ctx, and replaces any name that the client has
// sent.
func addGatewayClient(ctx context.Context) context.Context {
	client := admission.GetClient(ctx)
	if client == nil {
		client = admission.NewClient()
	}
	pairs, _ := metadata.FromOutgoingContext(ctx)
	pairs = metadata.Join(pairs) // It may be nil.
	pairs.Set(rpcmeta.GatewayClientKey, grpcserver.NameGatewayClient(client))
	return metadata.NewOutgoingContext(ctx, pairs)
}

// writeGatewayError is the runtime.ErrorHandlerFunc. The generated handlers report a refused body as a malformed one.
func writeGatewayError(
	ctx context.Context, mux *runtime.ServeMux, marshaler runtime.Marshaler, writer http.ResponseWriter,
	request *http.Request, err error,
) {
	runtime.DefaultHTTPErrorHandler(
		ctx, mux, marshaler, writer, request, cmp.Or(getGatewayCall(request.Context()).body.getRefusal(), err),
	)
}
