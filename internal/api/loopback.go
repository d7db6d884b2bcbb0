package api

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

// loopback lets a server call itself through its whole pipeline.
type loopback struct {
	listener *bufconn.Listener
	// connection opens at its first call, whose context must be from newLoopbackContext.
	connection *grpc.ClientConn
}

func newLoopback(maxResponseBytes int) loopback {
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
	return loopback{listener, connection}
}

// newLoopbackContext returns the context for calls on behalf of the incoming call of ctx.
func newLoopbackContext(ctx context.Context) context.Context {
	pairs := metadata.MD{rpcmeta.CallerKey: grpcserver.GetStream(ctx).EncodeCredentials()}
	if rpcmeta.RequiresLeader(ctx) {
		pairs.Set(rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader)
	}
	return addGatewayClient(metadata.NewOutgoingContext(ctx, pairs))
}
