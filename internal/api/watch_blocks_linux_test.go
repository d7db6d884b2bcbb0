package api_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func TestBlockFormatFollowsTheClientAndItsLink(t *testing.T) {
	server := startTestServer(t, api.Config{})
	transport := grpc.WithTransportCredentials(insecure.NewCredentials())
	connection, err := grpc.NewClient(startSlowLink(t, server), transport)
	require.NoError(t, err)
	defer connection.Close()
	openWatch := func(key string, headers ...string) (receiveFormat func(value []byte) wire.BlockFormat) {
		ctx := metadata.AppendToOutgoingContext(server.ctx, headers...)
		stream, err := historypb.NewHistoryClient(connection).WatchBatches(ctx)
		require.NoError(t, err)
		create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}
		request, err := proto.Marshal(&pb.WatchRequest{RequestUnion: create})
		require.NoError(t, err)
		require.NoError(t, stream.Send(&historypb.WatchBatchesRequest{WatchRequest: request}))
		_, err = stream.Recv()
		require.NoError(t, err)
		return func(value []byte) wire.BlockFormat {
			_, err := server.client.Put(server.ctx, key, string(value))
			require.NoError(t, err)
			response, err := stream.Recv()
			require.NoError(t, err)
			return wire.BlockFormat(response.Blocks[0][0])
		}
	}
	require.Equal(t, wire.ZstdBlocks, openWatch("a", rpcmeta.AcceptsZstdKey, "true")(nil))
	receiveFormat := openWatch("b", rpcmeta.AcceptsZstdKey, "true", rpcmeta.AcceptsLZ4Key, "true")
	require.Equal(t, wire.LZ4Blocks, receiveFormat(nil))

	incompressibleValue := make([]byte, len(slowLinkValue)/2)
	_, _ = rand.NewChaCha8([32]byte{}).Read(incompressibleValue)
	for receiveFormat(nil) != wire.ZstdBlocks {
		receiveFormat(incompressibleValue)
	}
}
