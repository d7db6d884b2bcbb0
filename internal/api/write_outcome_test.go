package api_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
)

func TestProposedRestoreStreamIsNeverReportedAsNotApplied(t *testing.T) {
	for name, injectFault := range map[string]func(*testServer){
		"no leader":   (*testServer).removeLeader,
		"catching up": func(s *testServer) { s.setServing(false) },
	} {
		server := startTestServer(t, api.Config{NoLeaderTimeout: time.Millisecond})
		stream, err := historypb.NewHistoryClient(server.connection).RestoreStream(clientv3.WithRequireLeader(server.ctx))
		require.NoError(t, err)
		write := &historypb.RestoreWrite{Key: []byte("a"), Action: &historypb.RestoreWrite_Value{Value: []byte("restored")}}
		require.NoError(t, stream.Send(&historypb.RestoreWrites{SourceRevision: 1, Writes: []*historypb.RestoreWrite{write}}))
		server.backend.beforeCommit.Store(new(func() {
			injectFault(server)
			time.Sleep(time.Second)
		}))
		response, err := stream.CloseAndRecv()
		require.NoError(t, err, name)
		require.EqualValues(t, 2, response.Revision, name)
	}
}

// oversizedForwarder receives a response that exceeds every limit.
type oversizedForwarder struct{ stubForwarder }

func (oversizedForwarder) ForwardUnary(context.Context, string, any, bool, int) (mem.BufferSlice, error) {
	return nil, status.ResponseSizeError{SizeBytes: 1 << 30}
}

func TestOversizedForwardedDryRunIsNotReportedAsApplied(t *testing.T) {
	server := startTestServer(t, api.Config{Forwarder: oversizedForwarder{}, Memory: forwardingBudget})
	server.setServing(false)
	_, err := historypb.NewHistoryClient(server.connection).Restore(server.ctx, &historypb.RestoreRequest{DryRun: true})
	require.ErrorContains(t, err, "memory")
	require.NotContains(t, err.Error(), "applied")
}

func TestUndeleteDoesNotReportKeyRecreatedAfterPlanAsSkipped(t *testing.T) {
	server := startServerWithLease(t, api.Config{}, 1)
	_, err := server.backend.Execute(server.ctx, mvcc.EncodeClusterVersion(clusterversion.V3))
	require.NoError(t, err)
	_, err = server.client.Txn(server.ctx).Then(clientv3.OpPut("leased", "", clientv3.WithLease(renewedLeaseID)), clientv3.OpPut("plain", "")).Commit()
	require.NoError(t, err)
	_, err = server.client.Revoke(server.ctx, renewedLeaseID)
	require.NoError(t, err)
	_, err = server.client.Delete(server.ctx, "plain")
	require.NoError(t, err)
	server.backend.beforeCommit.Store(new(func() {
		_, err := server.client.Put(server.ctx, "leased", "recreated")
		assert.NoError(t, err)
	}))
	response, err := historypb.NewHistoryClient(server.connection).Restore(server.ctx, &historypb.RestoreRequest{
		Key: []byte("a"), RangeEnd: []byte("z"), Source: &historypb.RestoreRequest_Undelete{Undelete: &historypb.Undelete{}},
	})
	require.NoError(t, err)
	require.Len(t, response.Changes, 1)
	require.Equal(t, "plain", string(response.Changes[0].Key))
}
