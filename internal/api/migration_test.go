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

// The majority may have completed the migration, and a fenced etcd would still answer reads and renewals.
func TestMemberWithoutMajorityForwardsNothingToEtcd(t *testing.T) {
	source := startTestServer(t, api.Config{})
	lease, err := source.client.Grant(source.ctx, 600)
	require.NoError(t, err)
	etcd := &upstream.Etcd{
		GetEndpoints: func() []byte { return []byte(source.client.Endpoints()[0]) }, GetTLSConfig: func() *tls.Config { return nil },
	}
	defer etcd.Close()
	s := startTestServer(t, api.Config{Etcd: etcd})
	for _, command := range [][]byte{
		mvcc.EncodeClusterVersion(mvcc.ClusterVersion2), mvcc.EncodeMigrationStep(&migrationpb.Step{Source: &migrationpb.Source{}}),
	} {
		_, err = s.backend.Execute(s.ctx, command)
		require.NoError(t, err)
	}
	renewals, err := pb.NewLeaseClient(s.connection).LeaseKeepAlive(s.ctx)
	require.NoError(t, err)
	require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}))
	renewed, err := renewals.Recv()
	require.NoError(t, err)
	require.EqualValues(t, 600, renewed.TTL)
	_, err = deltapb.NewDeltaClient(s.connection).ReadEvents(s.ctx, &deltapb.ReadEventsRequest{})
	require.ErrorIs(t, err, mvcc.ErrMigrating)
	_, err = s.client.SnapshotWithVersion(s.ctx)
	require.ErrorContains(t, err, "save a snapshot of etcd")

	s.removeLeader()
	require.NoError(t, renewals.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease.ID)}))
	_, err = renewals.Recv()
	require.ErrorIs(t, err, status.ErrWriteNotSent)
	_, err = s.kv.Range(s.ctx, &pb.RangeRequest{Key: []byte("a")})
	require.ErrorIs(t, err, status.ErrWriteNotSent)
}
