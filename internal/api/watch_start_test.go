package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/api"
)

func TestLaggingMemberCatchesUpBeforeItJudgesDistantStart(t *testing.T) {
	const jumpRevision = 1_800_000_000_000_000
	server := startTestServer(t, api.Config{})
	server.backend.catchUp.Store(new(func() { require.NoError(t, server.backend.store.JumpRevision(jumpRevision)) }))
	stream := server.createWatcher(
		t.Context(),
		t,
		&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: jumpRevision + 1},
	)
	_, err := server.client.Put(t.Context(), "a", "value")
	require.NoError(t, err)
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Len(t, response.Events, 1)
}

func TestWatcherOfProxyStartsAfterTheRevisionsThatItHasReturned(t *testing.T) {
	proxy := &laggingProxy{}
	server := startTestServer(t, api.Config{Proxy: proxy, Forwarder: proxy})
	_, err := server.kv.Range(server.ctx, &pb.RangeRequest{Key: []byte("a"), Serializable: true})
	require.NoError(t, err)
	// Only a barrier brings the upstream server of the subscription to the revision of that forwarded read.
	server.backend.catchUp.Store(new(func() { require.NoError(t, server.backend.store.JumpRevision(upstreamRevision)) }))
	server.openWatchStream(server.ctx, t)
	require.GreaterOrEqual(t, int64(server.backend.store.GetRevision()), int64(upstreamRevision))
}
