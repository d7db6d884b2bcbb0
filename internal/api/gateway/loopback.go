package gateway

import (
	"context"
	"fmt"
	"net"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// Loopback lets a server call itself through its whole pipeline.
type Loopback struct {
	listener *bufconn.Listener
	// Connection opens at its first call, whose context must be from NewLoopbackContext.
	Connection *grpc.ClientConn
}

// NewLoopback returns a loopback whose calls wait until a server accepts from GetListener.
func NewLoopback(maxResponseBytes int) Loopback {
	listener := bufconn.Listen(gatewayBufferBytes)
	connection, err := grpc.NewClient(
		"passthrough:loopback",
		grpc.WithContextDialer(
			func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
		),
		grpc.WithTransportCredentials(
			insecure.NewCredentials(),
		),
		grpc.WithStaticStreamWindowSize(gatewayStreamWindowBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxResponseBytes)),
	)
	if err != nil {
		panic(fmt.Sprint("create the loopback connection from constant options: ", err))
	}
	return Loopback{listener, connection}
}

// GetListener returns the listener of the connections of l and of the gateway.
func (l Loopback) GetListener() net.Listener { return gatewayListener{l.listener} }

// NewLoopbackContext returns the context for calls on behalf of the incoming call of ctx.
func NewLoopbackContext(ctx context.Context) context.Context {
	pairs := metadata.MD{rpcmeta.CallerKey: grpcserver.GetStream(ctx).EncodeCredentials()}
	if rpcmeta.RequiresLeader(ctx) {
		pairs.Set(rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
	}
	return addGatewayClient(metadata.NewOutgoingContext(ctx, pairs))
}
