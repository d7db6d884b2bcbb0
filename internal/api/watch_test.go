package api_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// connectWithoutLoopback returns a client whose connection is in memory, so that its address is not a loopback one.
func (s *testServer) connectWithoutLoopback(t *testing.T) *clientv3.Client {
	listener := bufconn.Listen(1 << 20)
	go func() { _ = s.GRPC.Serve(listener) }()
	dialer := grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) { return listener.DialContext(ctx) })
	remote, err := clientv3.New(clientv3.Config{Endpoints: s.client.Endpoints(), DialOptions: []grpc.DialOption{dialer}, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = remote.Close() })
	return remote
}

func TestLargeRevisionArrivesInOneResponse(t *testing.T) {
	const keyCount = 300
	server := startTestServer(t, api.Config{})
	random, values := rand.NewChaCha8([32]byte{}), make([][]byte, keyCount)
	for index := range values {
		// The sizes put the boundaries of parts at different offsets of gRPC's frames.
		values[index] = make([]byte, index*index)
		_, _ = random.Read(values[index])
		_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: fmt.Appendf(nil, "a%03d", index), Value: values[index]})
		require.NoError(t, err)
	}
	deletion, err := server.client.Delete(server.ctx, "a", clientv3.WithPrefix())
	require.NoError(t, err)

	local, remote := client.Wrap(server.client).NewBatchWatcher(), client.Wrap(server.connectWithoutLoopback(t)).NewBatchWatcher()
	defer local.Close()
	defer remote.Close()
	options := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(deletion.Header.Revision)}
	for name, responses := range map[string]clientv3.WatchChan{
		"one message":      server.client.Watch(server.ctx, "a", options...),
		"fragments":        server.client.Watch(server.ctx, "a", append(options, clientv3.WithFragment())...),
		"LZ blocks":        local.Watch(server.ctx, "a", options...),
		"Zstandard blocks": remote.Watch(server.ctx, "a", options...),
	} {
		response := <-responses
		require.Len(t, response.Events, keyCount, name)
		for index, event := range response.Events {
			require.Equal(t, string(values[index]), string(event.PrevKv.Value), name)
		}
	}
}

func TestOnlyRemoteClientsThatAcceptThemGetZstandardBlocks(t *testing.T) {
	server := startTestServer(t, api.Config{})
	_, err := server.client.Put(server.ctx, "a", "value")
	require.NoError(t, err)
	create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 1}}
	request, err := proto.Marshal(&pb.WatchRequest{RequestUnion: create})
	require.NoError(t, err)
	getFormat := func(ctx context.Context, connection *grpc.ClientConn) wire.BlockFormat {
		stream, err := historypb.NewHistoryClient(connection).WatchBatches(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&historypb.WatchBatchesRequest{WatchRequest: request}))
		for {
			response, err := stream.Recv()
			if require.NoError(t, err); len(response.Blocks) > 0 {
				return wire.BlockFormat(response.Blocks[0][0])
			}
		}
	}
	remote := server.connectWithoutLoopback(t).ActiveConnection()
	accepting := metadata.AppendToOutgoingContext(server.ctx, wire.AcceptsZstdKey, "true")
	require.Equal(t, wire.ZstdBlocks, getFormat(accepting, remote))
	require.Equal(t, wire.LZBlocks, getFormat(server.ctx, remote))
	require.Equal(t, wire.LZBlocks, getFormat(accepting, server.connection))
}
