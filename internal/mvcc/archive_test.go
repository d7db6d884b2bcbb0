package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/archivepb"
)

// After a loss of members, an archive can hold revisions that the cluster has skipped.
func TestChangesDoNotContinueAcrossJump(t *testing.T) {
	f := newFixture(t)
	f.write(newPut("key", "before"))
	require.NoError(t, f.JumpRevision(1000))
	f.write(newPut("key", "after"))
	for _, minRevision := range []int64{2, 3, 500, 1000} {
		_, err := f.ReadChanges(&archivepb.ReadChangesRequest{MinRevision: minRevision, MaxRevision: 1001})
		require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted, minRevision)
	}
	response, err := f.ReadChanges(&archivepb.ReadChangesRequest{MinRevision: 1001, MaxRevision: 1001})
	require.NoError(t, err)
	require.Contains(t, string(response.Page), "after")
}
