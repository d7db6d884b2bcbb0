package api_test

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
)

// startEpoch applies a step with a source at endpoint, which has the cluster id of every test server.
func (s *testServer) startEpoch(ctx context.Context, t *testing.T, endpoint string) error {
	_, err := s.backend.Execute(ctx, mvcc.EncodeClusterVersion(clusterversion.V2))
	require.NoError(t, err)
	stream, err := migrationpb.NewMigrationClient(s.connection).ApplyStep(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&migrationpb.Step{
		Epoch:  s.backend.store.GetMigration().Epoch,
		Source: &migrationpb.Source{ClusterId: s.backend.GetStatus().ClusterID, Endpoints: []byte(endpoint)},
	}))
	_, err = stream.CloseAndRecv()
	return err
}

func TestSourceThatLeadsMemberToAnotherClusterIsRefused(t *testing.T) {
	s, _ := startMigrationTarget(t)
	source, other := startTestServer(t, api.Config{}), startTestServer(t, api.Config{})
	other.backend.updateStatus(func(member *status.Status) { member.ClusterID++ })
	require.NoError(t, s.startEpoch(s.ctx, t, source.client.Endpoints()[0]))
	require.ErrorContains(t, s.startEpoch(s.ctx, t, other.client.Endpoints()[0]), "belongs to cluster 8, expected 7")
}

func TestProbesOfSilentSourcesEndBeforeDeadlineOfStep(t *testing.T) {
	t.Parallel()
	s, _ := startMigrationTarget(t)
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		t.Cleanup(func() { _ = listener.Close() })
		ctx, cancel := context.WithTimeout(s.ctx, 9*time.Second)
		t.Cleanup(cancel)
		require.NoError(t, s.startEpoch(ctx, t, "http://"+listener.Addr().String()))
	}
}
