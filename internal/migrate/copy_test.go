package migrate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/migrationpb"
)

func TestSnapshotOlderThanCopyIsRefused(t *testing.T) {
	var s session
	s.state.Store(&migrationpb.State{Phase: migrationpb.Phase_PHASE_LOADING, Revision: 10})
	require.ErrorContains(t, s.loadRecords(t.Context(), 9, nil, false), "etcd is at revision 9, below its copy at 10")
}
