package watch

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
)

func TestOnlyDistantStartAroundRestoreIsFromReplacedCluster(t *testing.T) {
	const clockRevision = 1_800_000_000_000_000
	for _, testCase := range []struct {
		startRevision, currentRevision kv.Revision
		isExpected                     bool
	}{
		{0, clockRevision, false},
		{clockRevision + maxStartLead, clockRevision, false},
		{clockRevision + maxStartLead + 1, clockRevision, true},
		{5_000_000_000, 2_000_000_000, true},
		{clockRevision, 5000, true},
		{1 << 40, 5000, false},
		{math.MaxInt64, 5000, false},
	} {
		isReplaced := IsFromReplacedCluster(testCase.startRevision, testCase.currentRevision)
		require.Equal(t, testCase.isExpected, isReplaced, "%+v", testCase)
	}
}
