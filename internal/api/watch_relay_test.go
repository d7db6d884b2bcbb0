package api_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/relay"
)

func TestForwardedWatchPassesLargeResponseOnInParts(t *testing.T) {
	const keyCount, valueBytes = 16, 1 << 20
	for name, startForwarder := range map[string]func(*testing.T, string) *testServer{
		"member": func(t *testing.T, address string) *testServer {
			forwarding, _ := startForwardingServer(t, address)
			return forwarding
		},
		"etcd": func(t *testing.T, address string) *testServer {
			// Nothing listens on the first endpoint.
			etcd := &relay.Etcd{
				GetEndpoints: func() []byte { return []byte("http://127.0.0.1:0,http://" + address) },
				GetTLSConfig: func() *tls.Config { return nil },
			}
			t.Cleanup(etcd.Close)
			target := startTestServer(t, api.Config{Etcd: etcd})
			target.startMigration(t)
			return target
		},
	} {
		t.Run(name, func(t *testing.T) {
			registry := prometheus.NewRegistry()
			source := startTestServer(t, api.Config{Registry: registry})
			value := newIncompressibleValue(valueBytes)
			for index := range keyCount {
				_, err := source.kv.Put(source.ctx, &pb.PutRequest{Key: fmt.Append(nil, "key", index), Value: value})
				require.NoError(t, err)
			}
			deletion, err := source.kv.DeleteRange(source.ctx, &pb.DeleteRangeRequest{Key: []byte("key"), RangeEnd: []byte("kez")})
			require.NoError(t, err)

			forwarder := startForwarder(t, source.client.Endpoints()[0])
			client := pb.NewWatchClient(forwarder.dialWithSmallWindow(t))
			ctx, cancel := context.WithCancel(forwarder.ctx)
			defer cancel()
			stream, err := client.Watch(ctx)
			require.NoError(t, err)
			create := &pb.WatchCreateRequest{Key: []byte("key"), RangeEnd: []byte("kez"), StartRevision: deletion.Header.Revision, PrevKv: true}
			require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
			response, err := stream.Recv()
			require.NoError(t, err)
			require.True(t, response.Created)
			require.Never(t, func() bool { return getMetricSum(registry, "etcd_network_client_grpc_sent_bytes_total") > 2*valueBytes },
				observationPeriod, time.Millisecond, "the response stays on the source while the client does not read")
			response, err = stream.Recv()
			require.NoError(t, err)
			require.Len(t, response.Events, keyCount)
			require.Equal(t, value, response.Events[keyCount-1].PrevKv.Value)
			require.Greater(t, getMetricSum(registry, "etcd_network_client_grpc_sent_bytes_total"), keyCount*valueBytes)

			cancel()
			require.Eventually(t, func() bool { return source.backend.hub.GetStats().WatcherCount == 0 }, testTimeout, time.Millisecond)

			source.removeLeader()
			refused, err := client.Watch(metadata.AppendToOutgoingContext(forwarder.ctx, rpctypes.MetadataRequireLeaderKey, rpctypes.MetadataHasLeader))
			require.NoError(t, err)
			_, err = refused.Recv()
			require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
		})
	}
}

func TestForwardedWatchAvoidsSilentEtcdMembers(t *testing.T) {
	const silentMemberCount, streamCount = 3, 10
	endpoints := "http://" + startTestServer(t, api.Config{}).getAddress()
	for range silentMemberCount {
		// Only the kernel accepts the connections, as for a paused process.
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		endpoints += ",http://" + listener.Addr().String()
	}
	etcd := &relay.Etcd{
		GetEndpoints: func() []byte { return []byte(endpoints) }, GetTLSConfig: func() *tls.Config { return nil },
	}
	t.Cleanup(etcd.Close)
	target := startTestServer(t, api.Config{Etcd: etcd})
	target.startMigration(t)
	for range streamCount {
		stream, err := pb.NewWatchClient(target.connection).Watch(target.ctx)
		require.NoError(t, err)
		create := &pb.WatchCreateRequest{Key: []byte("key")}
		require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.True(t, response.Created)
	}
}

func TestForwardedIdleWatcherReceivesProgressBeforeItsStreamEnds(t *testing.T) {
	for name, endStream := range map[string]func(forwarding, serving *testServer, standby *relay.PeerForwarder){
		"forwarder has caught up": func(
			forwarding, _ *testServer, _ *relay.PeerForwarder,
		) {
			forwarding.setServing(true)
		},
		"forwarder stops": func(
			forwarding, _ *testServer, _ *relay.PeerForwarder,
		) {
			forwarding.Shutdown(forwarding.ctx)
		},
		"server stops": func(
			_, serving *testServer, _ *relay.PeerForwarder,
		) {
			serving.Shutdown(serving.ctx)
		},
		"session ends": func(_, _ *testServer, standby *relay.PeerForwarder) { standby.Close() },
	} {
		t.Run(name, func(t *testing.T) {
			serving := startTestServer(t, api.Config{})
			forwarding, standby := startForwardingServer(t, serving.getAddress())
			idle := forwarding.openWatchStream(forwarding.ctx, t)
			require.NoError(t, idle.CloseSend(), "the client's own half-close must not end the stream")
			var revision int64
			for range 3 {
				written, err := forwarding.client.Put(forwarding.ctx, "other", "value")
				require.NoError(t, err)
				revision = written.Header.Revision
			}
			_, err := client.Wrap(serving.client).Purge(serving.ctx, 0)
			require.NoError(t, err)

			endStream(forwarding, serving, standby)
			response, err := idle.Recv()
			require.NoError(t, err)
			require.Empty(t, response.Events)
			require.Equal(t, revision, response.Header.Revision)
			_, err = idle.Recv()
			require.Equal(t, codes.Unavailable, status.Code(err))
		})
	}
}
