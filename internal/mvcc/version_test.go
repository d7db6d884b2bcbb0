package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestClusterVersionSelectsStateFormatAndNeverDecreases(t *testing.T) {
	f := newFixture(t)
	require.Equal(t, mvcc.ClusterVersion1, f.GetClusterVersion())
	require.EqualValues(t, 1, f.MarshalState()[0])
	f.execute(mvcc.EncodeClusterVersion(mvcc.ClusterVersion2))
	f.execute(mvcc.EncodeClusterVersion(mvcc.ClusterVersion1))
	require.EqualValues(t, 2, f.MarshalState()[0])
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	require.Equal(t, mvcc.ClusterVersion2, f.GetClusterVersion())
	_, err := f.Apply([]mvcc.Batch{{Commands: [][]byte{mvcc.EncodeClusterVersion(mvcc.MaxClusterVersion + 1)}}})
	require.ErrorContains(t, err, "this build supports at most")
}

func TestHidingOfCompactedRevisionsNeedsVersion2AndIsPersisted(t *testing.T) {
	f := newFixture(t)
	revision := f.putKeys("key", 3, "value", 0)
	f.execute(mvcc.EncodeCompact(&pb.CompactionRequest{Revision: revision}))
	command := mvcc.EncodePolicy(mvcc.Policy{Retention: mvcc.DefaultRetention, HidesCompacted: true})
	f.execute(command)
	require.Zero(t, f.GetOldestVisibleRevision())
	f.execute(mvcc.EncodeClusterVersion(mvcc.ClusterVersion2))
	f.execute(command)
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	require.EqualValues(t, revision, f.GetOldestVisibleRevision())
	require.EqualValues(t, 1, f.GetOldestRevision())
}
