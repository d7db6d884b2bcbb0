package membership

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAbsentLeaderIsItsOnlyAdmittedVoter(t *testing.T) {
	applied := New([]Member{{ID: 1}, {ID: 2}, {ID: 3}, {ID: 4}, {ID: 5}})
	applied.AbsentIDs = []uint64{4, 5}
	tracker := NewTracker(5)
	tracker.SetApplied(applied, 9, true)
	require.False(t, tracker.AdmitResponse(4))
	require.Equal(t, []uint64{5}, tracker.ListAdmittedAbsentIDs())
}
