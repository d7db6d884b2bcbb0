package api_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	_ "google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/stats"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/wire"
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

// startSlowLink returns an address of server behind a link that slowLinkValue congests.
func startSlowLink(t *testing.T, server *testServer) (address string) {
	_, urls := clustertest.StartLink(t, linkemu.Config{BitsPerSecond: 8e6}, "http://"+server.client.Endpoints()[0])
	return strings.TrimPrefix(urls[0], "http://")
}

var slowLinkValue = strings.Repeat("value", 200_000)

// The forwarder reserves less than the value, and so learns the size of each response from a failed attempt.
func TestForwardedReadsAcceptCompressedResponses(t *testing.T) {
	for name, readValue := range map[string]func(*testing.T, *testServer, *pb.RangeRequest) []byte{
		"Range": func(t *testing.T, s *testServer, request *pb.RangeRequest) []byte {
			response, err := s.kv.Range(s.ctx, request)
			require.NoError(t, err)
			return response.Kvs[0].Value
		},
		// It is forwarded with the ScanRange that loads a proxy.
		"RangeStream": func(t *testing.T, s *testServer, request *pb.RangeRequest) []byte {
			stream, err := s.kv.RangeStream(s.ctx, request)
			require.NoError(t, err)
			chunk, err := stream.Recv()
			require.NoError(t, err)
			return chunk.RangeResponse.Kvs[0].Value
		},
	} {
		t.Run(name, func(t *testing.T) {
			registry := prometheus.NewRegistry()
			serving := startTestServer(t, api.Config{Registry: registry})
			_, err := serving.client.Put(serving.ctx, "a", slowLinkValue)
			require.NoError(t, err)
			forwarding, _ := startForwardingServer(t, startSlowLink(t, serving))
			for getMetricSum(registry, "revstore_grpc_gzip_saved_bytes_total") == 0 {
				require.True(t, slowLinkValue == string(readValue(t, forwarding, &pb.RangeRequest{Key: []byte("a")})))
			}
		})
	}
}

func TestSubscriptionLosesNoEventWhenCompressionStarts(t *testing.T) {
	server := startTestServer(t, api.Config{})
	var compressedCount compressionCounter
	connection, err := grpc.NewClient(startSlowLink(t, server), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStatsHandler(&compressedCount))
	require.NoError(t, err)
	defer connection.Close()
	stream, err := deltapb.NewDeltaClient(connection).Subscribe(server.ctx)
	require.NoError(t, err)
	expectedRevision := int64(kv.InitialRevision + 1)
	require.NoError(t, stream.Send(&deltapb.SubscribeRequest{
		StartRevision: expectedRevision, Selection: wire.EncodeSelection(wire.Selection{Keys: kv.NewRangeSet(kv.Range{})}),
	}))
	// An event compresses its value by itself, but not its key.
	key := slowLinkValue[:50_000]
	for compressedCount.Load() == 0 {
		var lastRevision int64
		for range len(slowLinkValue) / len(key) {
			response, err := server.client.Put(server.ctx, key, "")
			require.NoError(t, err)
			lastRevision = response.Header.Revision
		}
		for expectedRevision <= lastRevision {
			response, err := stream.Recv()
			require.NoError(t, err)
			for _, encoded := range response.Events {
				event, err := wire.ParseDeltaEvent(encoded)
				require.NoError(t, err)
				require.Equal(t, expectedRevision, event.ModRevision)
				require.True(t, key == string(event.Key))
				expectedRevision++
			}
		}
	}
}
