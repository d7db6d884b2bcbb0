package api_test

import (
	"crypto/tls"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/api/deltapb"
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
