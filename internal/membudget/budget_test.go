package membudget

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSharesLeaveOneQuarterOfEveryBudget(t *testing.T) {
	for budget := MinBudget; budget < 1<<40; budget += budget / 3 {
		totalBytes := budget.GetMaxSharedRecordBytes()
		for share := range shareCount {
			require.Positive(t, budget.GetBytes(share))
			require.LessOrEqual(t, budget.GetBytes(share), Ample.GetBytes(share))
			totalBytes += budget.GetBytes(share)
		}
		require.LessOrEqual(t, Budget(totalBytes), budget/4*3)
	}
}
