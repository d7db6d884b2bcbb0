package seed

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

func TestRewindOmitsKeyWhoseLeaseIDWasGrantedAgain(t *testing.T) {
	engine := memory.New()
	store, err := mvcc.Open(engine, nil, nil)
	require.NoError(t, err)
	put := encodePut(t, "lock", "", 7)
	grant := mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 7, TTL: 100})
	_, err = store.Apply([]mvcc.Batch{{Commands: [][]byte{
		mvcc.EncodeClusterVersion(clusterversion.V3), grant, put, mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 7}), grant,
	}}})
	require.NoError(t, err)
	require.NoError(t, rewindStore(engine, store, 2, 1000))
	require.Zero(t, store.CountLeaseKeys(7))
}

func TestRewindOmitsKeyWhoseLeaseIDWasGrantedAgainBelowVersion3(t *testing.T) {
	engine := memory.New()
	store, err := mvcc.Open(engine, nil, nil)
	require.NoError(t, err)
	grant := mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 7, TTL: 100})
	_, err = store.Apply([]mvcc.Batch{{Commands: [][]byte{
		grant, encodePut(t, "lock", "", 7), mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 7}), grant,
	}}})
	require.NoError(t, err)
	require.NoError(t, rewindStore(engine, store, 2, 1000))
	require.Equal(t, 1, store.CountLeaseKeys(7), "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: the backup does not record when the lease was granted")
}

func TestRewindLeavesRevisionsForOverdueLeases(t *testing.T) {
	const leaseCount, startRevision = 3000, 1_000_000
	engine := memory.New()
	store, err := mvcc.Open(engine, nil, nil)
	require.NoError(t, err)
	var commands [][]byte
	for id := int64(1); id <= leaseCount; id++ {
		commands = append(commands, mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: id, TTL: 10}), encodePut(t, fmt.Sprint(id), "old", id))
	}
	// These keys take three transactions to rewind, and each one can expire a part of the leases.
	for id := int64(leaseCount); id > 0; id -= 10 {
		commands = append(commands, encodePut(t, fmt.Sprint(id), "new", id))
	}
	_, err = store.Apply([]mvcc.Batch{{Commands: commands}, {Elapsed: time.Minute}})
	require.NoError(t, err)
	require.True(t, store.HasOverdueLeases())

	require.NoError(t, rewindStore(engine, store, leaseCount+1, startRevision))
	require.NoError(t, store.JumpRevision(startRevision))
	require.Zero(t, engine.GetStats().LiveKeyCount)
}

func encodePut(t *testing.T, key, value string, leaseID int64) []byte {
	command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: leaseID}}},
	}})
	require.NoError(t, err)
	return command
}
