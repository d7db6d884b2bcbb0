package seed

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

func TestRewindOmitsKeyWhoseLeaseIDWasGrantedAgain(t *testing.T) {
	engine := memory.New()
	store, err := mvcc.Open(engine, nil, nil)
	require.NoError(t, err)
	put, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("lock"), Lease: 7}}},
	}})
	require.NoError(t, err)
	grant := mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 7, TTL: 100})
	_, err = store.Apply([]mvcc.Batch{{Commands: [][]byte{
		mvcc.EncodeClusterVersion(mvcc.ClusterVersion3), grant, put, mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 7}), grant,
	}}})
	require.NoError(t, err)
	require.NoError(t, rewindStore(engine, store, 2, 1000))
	require.Zero(t, store.CountLeaseKeys(7))
}
