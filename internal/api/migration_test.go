package api_test

import (
	"crypto/tls"
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

// startMigrationTarget returns a server and the renewal of a lease with a TTL of 600 seconds that only its etcd has.
func startMigrationTarget(t *testing.T) (*testServer, *pb.LeaseKeepAliveRequest) {
	source := startTestServer(t, api.Config{})
	lease, err := source.client.Grant(source.ctx, 600)
	require.NoError(t, err)
	etcd := &upstream.Etcd{
		GetEndpoints: func() []byte { return []byte(source.client.Endpoints()[0]) }, GetTLSConfig: func() *tls.Config { return nil },
	}
	t.Cleanup(etcd.Close)
	return startTestServer(t, api.Config{Etcd: etcd}), &pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}
}

func (s *testServer) startMigration(t *testing.T) {
	for _, command := range [][]byte{
		mvcc.EncodeClusterVersion(mvcc.ClusterVersion2), mvcc.EncodeMigrationStep(&migrationpb.Step{Source: &migrationpb.Source{ClusterId: s.backend.GetStatus().ClusterID}}),
	} {
		_, err := s.backend.Execute(s.ctx, command)
		require.NoError(t, err)
	}
}

func TestReadDuringStartOfMigrationDoesNotReturnIncompleteCopy(t *testing.T) {
	s, _ := startMigrationTarget(t)
	s.backend.catchUp.Store(new(func() { s.startMigration(t) }))
	_, err := s.kv.Range(s.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.ErrorIs(t, err, mvcc.ErrMigrating)
}

// Such a stream would renew the copy of a lease, while etcd lets the lease expire.
func TestStartOfMigrationEndsStreamsThatBelongToEtcd(t *testing.T) {
	s, renewal := startMigrationTarget(t)
	renewals, err := pb.NewLeaseClient(s.connection).LeaseKeepAlive(s.ctx)
	require.NoError(t, err)
	require.NoError(t, renewals.Send(renewal))
	_, err = renewals.Recv()
	require.NoError(t, err)

	s.startMigration(t)
	_, err = renewals.Recv()
	require.ErrorIs(t, err, mvcc.ErrMigrating)
}

// The majority may have completed the migration, and a fenced etcd would still answer reads and renewals.
func TestMemberWithoutMajorityForwardsNothingToEtcd(t *testing.T) {
	s, renewal := startMigrationTarget(t)
	s.startMigration(t)
	renewals, err := pb.NewLeaseClient(s.connection).LeaseKeepAlive(s.ctx)
	require.NoError(t, err)
	require.NoError(t, renewals.Send(renewal))
	renewed, err := renewals.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 600, renewed.TTL)
	_, err = deltapb.NewDeltaClient(s.connection).ReadEvents(s.ctx, &deltapb.ReadEventsRequest{})
	require.ErrorIs(t, err, mvcc.ErrMigrating)
	_, err = s.client.SnapshotWithVersion(s.ctx)
	require.ErrorContains(t, err, "save a snapshot of etcd")

	s.removeLeader()
	require.NoError(t, renewals.Send(renewal))
	_, err = renewals.Recv()
	require.ErrorIs(t, err, status.ErrWriteNotSent)
	_, err = s.kv.Range(s.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.ErrorIs(t, err, status.ErrWriteNotSent)
}

func TestEveryReadDuringStartOfMigrationIsRefused(t *testing.T) {
	for name, read := range map[string]func(*testServer) error{
		"Range at etcd's revision": func(s *testServer) error {
			_, err := s.kv.Range(s.ctx, &pb.RangeRequest{Key: []byte("a"), Revision: 5})
			return err
		},
		"RangeStream": func(s *testServer) error {
			return receiveFirstMessage(s.kv.RangeStream(s.ctx, &pb.RangeRequest{Key: []byte("a")}))
		},
		"RangeStream at etcd's revision": func(s *testServer) error {
			return receiveFirstMessage(s.kv.RangeStream(s.ctx, &pb.RangeRequest{Key: []byte("a"), Revision: 5}))
		},
		"Snapshot": func(s *testServer) error {
			return receiveFirstMessage(pb.NewMaintenanceClient(s.connection).Snapshot(s.ctx, &pb.SnapshotRequest{}))
		},
		"ListVersions": func(s *testServer) error {
			_, err := historypb.NewHistoryClient(s.connection).ListVersions(s.ctx, &historypb.ListVersionsRequest{Key: []byte("a")})
			return err
		},
		"ResolveTime": func(s *testServer) error {
			_, err := historypb.NewHistoryClient(s.connection).ResolveTime(s.ctx, &historypb.ResolveTimeRequest{Query: &historypb.ResolveTimeRequest_Revision{}})
			return err
		},
		"Restore as dry run": func(s *testServer) error {
			_, err := historypb.NewHistoryClient(s.connection).Restore(s.ctx, &historypb.RestoreRequest{DryRun: true})
			return err
		},
		"Purge": func(s *testServer) error {
			_, err := historypb.NewHistoryClient(s.connection).Purge(s.ctx, &historypb.PurgeRequest{Revision: 1})
			return err
		},
	} {
		s, _ := startMigrationTarget(t)
		_, err := s.backend.Execute(s.ctx, mvcc.EncodeClusterVersion(mvcc.ClusterVersion3))
		require.NoError(t, err)
		s.backend.catchUp.Store(new(func() { s.startMigration(t) }))
		assert.ErrorIs(t, read(s), mvcc.ErrMigrating, name)
	}
}

func receiveFirstMessage[Response any](stream grpc.ServerStreamingClient[Response], err error) error {
	if err == nil {
		_, err = stream.Recv()
	}
	return err
}

// A snapshot of etcd lacks the overwritten versions, so its events have gaps.
func TestStreamsThatPrecedeMigrationReceiveNoCopiedVersion(t *testing.T) {
	s, _ := startMigrationTarget(t)
	watch, err := pb.NewWatchClient(s.connection).Watch(s.ctx)
	require.NoError(t, err)
	require.NoError(t, watch.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a")}}}))
	require.NoError(t, receiveFirstMessage(watch, nil))
	subscription, err := deltapb.NewDeltaClient(s.connection).Subscribe(s.ctx)
	require.NoError(t, err)
	require.NoError(t, subscription.Send(&deltapb.SubscribeRequest{SyncId: 1}))
	require.NoError(t, receiveFirstMessage(subscription, nil))

	s.startMigration(t)
	version, err := proto.Marshal(&mvccpb.KeyValue{Key: []byte("a"), CreateRevision: 2, ModRevision: 5, Version: 4})
	require.NoError(t, err)
	result, err := s.backend.Execute(s.ctx, mvcc.EncodeMigrationStep(&migrationpb.Step{
		Epoch: 1, PreviousRevision: 1, Revision: 5, Phase: migrationpb.Phase_PHASE_LOADING, Versions: [][]byte{version},
	}))
	require.NoError(t, errors.Join(err, result.Err))
	require.NoError(t, subscription.Send(&deltapb.SubscribeRequest{SyncId: 2}))
	require.ErrorIs(t, receiveFirstMessage(watch, nil), mvcc.ErrMigrating)
	for err == nil {
		var response *deltapb.SubscribeResponse
		response, err = subscription.Recv()
		require.LessOrEqual(t, response.GetRevision(), int64(1))
	}
	require.ErrorIs(t, err, mvcc.ErrMigrating)
}
