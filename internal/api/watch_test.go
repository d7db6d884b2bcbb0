package api_test

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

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

	batches := client.Wrap(server.client).NewBatchWatcher()
	defer batches.Close()
	options := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(deletion.Header.Revision)}
	for name, responses := range map[string]clientv3.WatchChan{
		"one message": server.client.Watch(server.ctx, "a", options...),
		"fragments":   server.client.Watch(server.ctx, "a", append(options, clientv3.WithFragment())...),
		"blocks":      batches.Watch(server.ctx, "a", options...),
	} {
		response := <-responses
		require.Len(t, response.Events, keyCount, name)
		for index, event := range response.Events {
			require.Equal(t, string(values[index]), string(event.PrevKv.Value), name)
		}
	}
}

func TestWatchBatchesRefusesAClientThatDoesNotAcceptZstandard(t *testing.T) {
	server := startTestServer(t, api.Config{})
	stream, err := historypb.NewHistoryClient(server.connection).WatchBatches(server.ctx)
	require.NoError(t, err)
	_, err = stream.Recv()
	require.ErrorContains(t, err, "FailedPrecondition")
	require.ErrorContains(t, err, rpcmeta.AcceptsZstdKey)
}

func TestIdleWatcherReceivesProgressBeforeMemberEndsItsStream(t *testing.T) {
	for name, endStream := range map[string]func(*testServer){
		"shutdown":    func(s *testServer) { s.Shutdown(s.ctx) },
		"not serving": func(s *testServer) { s.setServing(false) },
	} {
		t.Run(name, func(t *testing.T) {
			s := startTestServer(t, api.Config{})
			first, err := s.client.Put(s.ctx, "c", "value")
			require.NoError(t, err)
			idle := s.openWatchStream(s.ctx, t)
			active := s.openWatchStream(s.ctx, t)
			require.NoError(t, active.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{}}}))
			require.NoError(t, active.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("b")}}}))
			for range 2 {
				_, err := active.Recv()
				require.NoError(t, err)
			}
			var revision int64
			for range 3 {
				_, err := s.client.Put(s.ctx, "b", "value")
				require.NoError(t, err)
				response, err := active.Recv()
				require.NoError(t, err)
				revision = response.Events[0].Kv.ModRevision
			}
			// The idle watcher would resume at the oldest watchable revision, which the next expiry discards.
			_, err = client.Wrap(s.client).Purge(s.ctx, first.Header.Revision)
			require.NoError(t, err)

			endStream(s)
			response, err := idle.Recv()
			require.NoError(t, err)
			require.Empty(t, response.Events)
			require.Equal(t, revision, response.Header.Revision)
			for _, stream := range []pb.Watch_WatchClient{idle, active} {
				_, err = stream.Recv()
				require.Equal(t, codes.Unavailable, status.Code(err))
			}
		})
	}
}

// This test is expected to fail: see journal/bugs/idle-watcher-compacted-at-restart.md.
func TestIdleWatcherResumesAfterBrokenConnection(t *testing.T) {
	s := startTestServer(t, api.Config{})
	connections := make(chan net.Conn, 1)
	connection := s.dialThrough(t, func(dialed net.Conn) net.Conn {
		select {
		case connections <- dialed:
		default:
		}
		return dialed
	})
	watcher := clientv3.NewWatchFromWatchClient(pb.NewWatchClient(connection), s.client)
	defer watcher.Close()
	responses := watcher.Watch(s.ctx, "idle", clientv3.WithCreatedNotify())
	require.True(t, (<-responses).Created)
	for range 3 {
		_, err := s.client.Put(s.ctx, "other", "value")
		require.NoError(t, err)
	}
	_, err := client.Wrap(s.client).Purge(s.ctx, 0)
	require.NoError(t, err)
	require.NoError(t, (<-connections).Close())
	_, err = s.client.Put(s.ctx, "idle", "value")
	require.NoError(t, err)

	response := <-responses
	require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted, "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: a watcher without progress_notify resumes at a revision that has left the window")
}

// This test is expected to fail: see journal/bugs/final-progress-becomes-bookmark.md.
func TestOnlyKubernetesWatcherWithoutProgressNotifyReceivesNoFinalProgress(t *testing.T) {
	for _, test := range []struct {
		key                                                        string
		hasPrevKV, hasProgressNotify, requiresLeader, getsProgress bool
	}{
		{key: "/registry/events/", hasPrevKV: true},
		{key: "/custom/events/", hasPrevKV: true, requiresLeader: true},
		{key: "/registry/pods/", hasPrevKV: true, requiresLeader: true, hasProgressNotify: true, getsProgress: true},
		{key: "/registry/pods/", requiresLeader: true, getsProgress: true},
		{key: "/config/", hasPrevKV: true, getsProgress: true},
	} {
		s := startTestServer(t, api.Config{})
		ctx := s.ctx
		if test.requiresLeader {
			ctx = clientv3.WithRequireLeader(ctx)
		}
		idle := s.createWatcher(ctx, t, &pb.WatchCreateRequest{
			Key: []byte(test.key), StartRevision: 2, PrevKv: test.hasPrevKV, ProgressNotify: test.hasProgressNotify,
		})
		for range 3 {
			_, err := s.client.Put(s.ctx, "other", "value")
			require.NoError(t, err)
		}
		_, err := client.Wrap(s.client).Purge(s.ctx, 0)
		require.NoError(t, err)
		s.Shutdown(s.ctx)

		response, err := idle.Recv()
		require.Equal(t, test.getsProgress, err == nil, "%+v", test)
		require.Empty(t, response.GetEvents())
	}
}
