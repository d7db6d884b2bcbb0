package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"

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
