package api_test

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

// regrantingBackend grants the tenant its role in the call of GetStore that decrements remainingCallCount to zero.
type regrantingBackend struct {
	*localBackend
	t                  *testing.T
	remainingCallCount atomic.Int64
}

func (b *regrantingBackend) GetStore() *mvcc.Store {
	if b.remainingCallCount.Add(-1) == 0 {
		b.applyAsRoot(b.t, mvcc.EncodeAccessChange(grantTenant))
	}
	return b.store
}

// Each permission check calls GetStore, so the iterations put the grant before each check that follows the write.
func TestSubscriptionOmitsNoEventBetweenRevocationAndGrant(t *testing.T) {
	for callIndex, isGranted := int64(1), true; isGranted; callIndex++ {
		synctest.Test(t, func(t *testing.T) {
			backend := &regrantingBackend{localBackend: newLocalBackend(t, memory.New()), t: t}
			backend.enableAuthentication(t)
			backend.applyAsRoot(t, mvcc.EncodeAccessChange(grantTenant))
			_, connection := serveInMemory(t, api.Config{Backend: backend, Member: backend})
			stream, err := deltapb.NewDeltaClient(connection).Subscribe(backend.addTenantToken(t.Context()))
			require.NoError(t, err)
			selection := &deltapb.Selection{Ranges: []*deltapb.KeyRange{{Start: []byte("a"), End: []byte("a\x00")}}}
			require.NoError(t, stream.Send(&deltapb.SubscribeRequest{Selection: selection}))
			require.NoError(t, getError(stream.Recv()))
			synctest.Wait()

			put := &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a")}}}
			command, err := backend.store.EncodeWriteTxn(&pb.TxnRequest{Success: []*pb.RequestOp{put}})
			require.NoError(t, err)
			backend.applyAsRoot(t, mvcc.EncodeAccessChange(revokeTenant))
			backend.remainingCallCount.Store(callIndex)
			backend.applyAsRoot(t, command)
			synctest.Wait()
			isGranted = backend.remainingCallCount.Swap(0) <= 0

			response, err := stream.Recv()
			if err != nil {
				require.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied)
				return
			}
			require.True(t, isGranted)
			require.EqualValues(t, backend.store.GetRevision(), response.Revision)
			require.Len(t, response.Events, 1, "callIndex %d", callIndex)
		})
	}
}
