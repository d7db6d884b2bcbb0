package api_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	_ "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/stats"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// compressionCounter is a stats.Handler that counts the compressed responses.
type compressionCounter struct{ atomic.Int64 }

func (*compressionCounter) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	return ctx
}

func (*compressionCounter) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return ctx
}
func (*compressionCounter) HandleConn(context.Context, stats.ConnStats) {}

func (c *compressionCounter) HandleRPC(_ context.Context, event stats.RPCStats) {
	payload, isPayload := event.(*stats.InPayload)
	if isPayload && payload.CompressedLength < payload.Length {
		c.Add(1)
	}
}

func TestOnlyResponsesOnACongestedLinkAreCompressed(t *testing.T) {
	value := strings.Repeat("value", 40_000)
	for _, bitsPerSecond := range []float64{0, 4e6} {
		t.Run(fmt.Sprint(bitsPerSecond), func(t *testing.T) {
			server, isLimited := startTestServer(t, api.Config{}), bitsPerSecond > 0
			_, urls := clustertest.StartLink(t, linkemu.Config{BitsPerSecond: bitsPerSecond}, "http://"+server.client.Endpoints()[0])
			address := server.client.Endpoints()[0]
			if isLimited {
				address = strings.TrimPrefix(urls[0], "http://")
			}
			var compressedCount compressionCounter
			connection, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStatsHandler(&compressedCount))
			require.NoError(t, err)
			defer connection.Close()
			stream, err := pb.NewWatchClient(connection).Watch(server.ctx)
			require.NoError(t, err)
			create := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a")}}
			require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: create}))
			_, err = stream.Recv()
			require.NoError(t, err)

			// The application is slow: it receives no event until all are written.
			const writeCount = 30
			for range writeCount {
				_, err = server.client.Put(server.ctx, "a", value)
				require.NoError(t, err)
				time.Sleep(20 * time.Millisecond)
			}
			for eventCount := 0; eventCount < writeCount; {
				response, err := stream.Recv()
				require.NoError(t, err)
				require.Equal(t, value, string(response.Events[0].Kv.Value))
				eventCount += len(response.Events)
			}
			require.Equal(t, isLimited, compressedCount.Swap(0) > 0)
			listed, err := pb.NewKVClient(connection).Range(server.ctx, &pb.RangeRequest{Key: []byte("a")})
			require.NoError(t, err)
			require.Equal(t, value, string(listed.Kvs[0].Value))
			require.Equal(t, isLimited, compressedCount.Load() > 0)
		})
	}
}
