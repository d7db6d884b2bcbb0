package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strconv"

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
	// gatewayWatchLimitKey is the metadata with the size of the largest revision that a gateway accepts as one watch
	// response. A forwarding member passes it on.
	gatewayWatchLimitKey = "revstore-gateway-watch-limit"
	// watchTurnMarginBytes exceeds the events that precede the last one in a watch response that is not sent in parts.
	watchTurnMarginBytes = 4 << 20
)

// newGateway returns etcd's JSON gateway. It calls server over an in-memory connection, which its first request opens,
// so the admission, limits and forwarding of gRPC calls apply.
func newGateway(server *grpcserver.Server, reads *readLimiter, maxReceiveBytes int) (handler http.Handler, closeGateway func() error) {
	listener := bufconn.Listen(gatewayBufferBytes)
	go server.Serve(listener) //nolint:errcheck // It returns only after Shutdown.
	maxResponseBytes := reads.getMaxResponseBytes() / gatewayCopyCount
	connection, err := grpc.NewClient("passthrough:gateway",
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) }),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(gatewayBufferBytes),
		grpc.WithUnaryInterceptor(reads.linkGatewayCall),
		// This limit ends a whole stream, so it must admit all that the hub sends, including one event with two values.
		// It bounds the responses of an upstream server that ignores gatewayWatchLimitKey.
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes+2*maxReceiveBytes+watchTurnMarginBytes)))
	mux := runtime.NewServeMux(
		runtime.WithMarshalerOption(runtime.MIMEWildcard, &runtime.JSONPb{
			MarshalOptions: protojson.MarshalOptions{UseProtoNames: true}, UnmarshalOptions: protojson.UnmarshalOptions{DiscardUnknown: true},
		}),
		runtime.WithMetadata(func(_ context.Context, request *http.Request) metadata.MD {
			limit := metadata.Pairs(gatewayWatchLimitKey, strconv.Itoa(maxResponseBytes))
			return metadata.Join(describeClient(request.RemoteAddr, getSubject(request.TLS)), limit)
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

// getGatewayWatchLimit returns the lowest positive value of gatewayWatchLimitKey, which an HTTP client can also set, or zero.
func getGatewayWatchLimit(ctx context.Context) (limitBytes int) {
	for _, text := range metadata.ValueFromIncomingContext(ctx, gatewayWatchLimitKey) {
		sizeBytes, err := strconv.Atoi(text)
		if err == nil && sizeBytes > 0 && (limitBytes == 0 || sizeBytes < limitBytes) {
			limitBytes = sizeBytes
		}
	}
	return limitBytes
}
