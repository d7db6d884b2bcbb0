package gateway

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// Loopback lets a server call itself through its whole pipeline.
type Loopback struct {
	listener *bufconn.Listener
	// Connection opens at its first call, whose context must be from NewLoopbackContext.
	Connection *grpc.ClientConn
	// streams makes the calls whose responses are read only once they have memory.
	streams *http.Transport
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
	streams := &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true,
		HTTP2:       &http.HTTP2Config{MaxReceiveBufferPerStream: gatewayStreamWindowBytes},
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) { return listener.DialContext(ctx) },
	}
	streams.Protocols.SetUnencryptedHTTP2(true)
	return Loopback{listener, connection, streams}
}

// Close closes the connections of l that have no calls.
func (l Loopback) Close() error {
	l.streams.CloseIdleConnections()
	return l.Connection.Close()
}

// Watch creates a watcher on a stream of its own, and passes each response to handle until that or the stream fails. It
// reads a response only after reserve, which gets its size, has returned nil.
func (l Loopback) Watch(
	ctx context.Context, create *pb.WatchCreateRequest, reserve func(sizeBytes int) error, handle func(*pb.WatchResponse) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	encoded, err := wire.Codec{}.Marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
	if err != nil {
		return err
	}
	request, requests := grpcserver.NewRawCall(ctx, "loopback", pb.Watch_Watch_FullMethodName)
	go grpcserver.WriteRawMessage(requests, encoded) //nolint:errcheck // It fails only if the call has ended.
	result, err := l.streams.RoundTrip(request)
	if err != nil {
		return err
	}
	defer result.Body.Close()
	for {
		sizeBytes, err := grpcserver.ReadRawPrefix(result.Body)
		if errors.Is(err, io.EOF) {
			return cmp.Or(grpcserver.DecodeRawStatus(result), err)
		}
		response := &pb.WatchResponse{}
		if err == nil {
			err = reserve(sizeBytes)
		}
		if err == nil {
			err = readMessage(result.Body, sizeBytes, response)
		}
		if err == nil {
			err = handle(response)
		}
		if err != nil {
			return err
		}
	}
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
