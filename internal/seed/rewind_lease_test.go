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
	_, err = rewindStore(engine, store, 2, 1000)
	require.NoError(t, err)
	require.Zero(t, store.CountLeaseKeys(7))
}

func TestRewindSubstitutesOnlyUnprovenLeaseBelowVersion3(t *testing.T) {
	const startRevision = 1000
	engine := memory.New()
	store, err := mvcc.Open(engine, nil, nil)
	require.NoError(t, err)
	encodeGrant := func(id int64) []byte { return mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: id, TTL: 100}) }
	_, err = store.Apply([]mvcc.Batch{{Commands: [][]byte{
		encodeGrant(7), encodeGrant(startRevision), encodePut(t, "lock", "", 7), encodePut(t, "held", "1", startRevision),
		mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 7}), encodeGrant(7), encodePut(t, "held", "2", startRevision),
	}}, {Elapsed: 40 * time.Second}})
	require.NoError(t, err)
	// Opening the store again drops what it has observed of the grants, as in a restore.
	store, err = mvcc.Open(engine, store.MarshalState(), nil)
	require.NoError(t, err)
	substitutedCount, err := rewindStore(engine, store, 3, startRevision)
	require.NoError(t, err)
	require.Equal(t, 1, substitutedCount)
	require.Zero(t, store.CountLeaseKeys(7))
	require.Equal(t, 1, store.CountLeaseKeys(startRevision))
	substitute := store.GetLease(&pb.LeaseTimeToLiveRequest{ID: startRevision + 1, Keys: true})
	require.Equal(t, [][]byte{[]byte("lock")}, substitute.Keys)
	require.EqualValues(t, 60, substitute.TTL)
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

	_, err = rewindStore(engine, store, leaseCount+1, startRevision)
	require.NoError(t, err)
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
