package api_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

func TestWatchThatIsForwardedToEtcdEndsWithProgress(t *testing.T) {
	const etcdRevision = 2
	applyStep := func(t *testing.T, member *testServer, step *migrationpb.Step) {
		step.Epoch, step.PreviousRevision, step.Revision = 1, int64(member.backend.store.GetRevision()), etcdRevision
		result, err := member.backend.Execute(member.ctx, mvcc.EncodeMigrationStep(step))
		require.NoError(t, errors.Join(err, result.Err))
	}
	cutOver := func(t *testing.T, member *testServer, _ pb.Watch_WatchClient) {
		applyStep(t, member, &migrationpb.Step{Phase: migrationpb.Phase_PHASE_FENCING})
		applyStep(t, member, &migrationpb.Step{Phase: migrationpb.Phase_PHASE_COMPLETED})
	}
	for name, endStream := range map[string]func(*testing.T, *testServer, pb.Watch_WatchClient){
		"Cutover": cutOver,
		"RequestAfterCutover": func(t *testing.T, member *testServer, stream pb.Watch_WatchClient) {
			cutOver(t, member, stream)
			_ = stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{}}}) // Recv returns the status.
		},
		"NotServing": func(_ *testing.T, member *testServer, _ pb.Watch_WatchClient) { member.setServing(false) },
		"HalfClose":  func(t *testing.T, _ *testServer, stream pb.Watch_WatchClient) { require.NoError(t, stream.CloseSend()) },
	} {
		t.Run(name, func(t *testing.T) {
			source := startTestServer(t, api.Config{})
			member := startCopyOfEtcd(t, source, api.Config{})
			_, err := member.backend.Execute(member.ctx, mvcc.EncodeClusterVersion(clusterversion.V3))
			require.NoError(t, err)
			stream := member.openWatchStream(rpcmeta.RequestEndAtHalfClose(member.ctx), t)
			_, err = member.kv.Put(member.ctx, &pb.PutRequest{Key: []byte("unwatched")})
			require.NoError(t, err)
			applyStep(t, member, &migrationpb.Step{Phase: migrationpb.Phase_PHASE_FOLLOWING})

			endStream(t, member, stream)
			progress, err := stream.Recv()
			require.NoError(t, err)
			require.EqualValues(t, -1, progress.WatchId)
			require.EqualValues(t, etcdRevision, progress.Header.Revision)
			require.Equal(t, codes.Unavailable, grpcstatus.Code(receiveFirstMessage(stream, nil)))
		})
	}
}

func TestWatchThatResumesOnEtcdEndsWithProgressAtAnyAge(t *testing.T) {
	const startRevision = 3
	member := startCopyOfEtcd(t, startTestServer(t, api.Config{}), api.Config{})
	stream, err := pb.NewWatchClient(member.connection).Watch(member.ctx)
	require.NoError(t, err)
	putKey := func() {
		_, err := member.kv.Put(member.ctx, &pb.PutRequest{Key: []byte("unwatched")})
		require.NoError(t, err)
	}
	putKey()
	putKey()
	require.NoError(t, stream.Send(&pb.WatchRequest{
		RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("idle"), StartRevision: startRevision}},
	}))
	_, err = stream.Recv()
	require.NoError(t, err)
	putKey()

	member.setServing(false)
	progress, err := stream.Recv()
	require.NoError(t, err)
	require.EqualValues(t, -1, progress.WatchId)
	require.EqualValues(t, startRevision+1, progress.Header.Revision)
}

func TestKubernetesWatchThatIsForwardedToEtcdEndsWithoutProgress(t *testing.T) {
	member := startCopyOfEtcd(t, startTestServer(t, api.Config{}), api.Config{})
	stream := member.createWatcher(member.ctx, t, &pb.WatchCreateRequest{Key: []byte("/registry/events/"), PrevKv: true})
	member.setServing(false)
	_, err := stream.Recv()
	require.Equal(t, codes.Unavailable, grpcstatus.Code(err))
}
