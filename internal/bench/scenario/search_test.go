package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestSearchEndsWithinTenthOfCapacity(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		capacity, stepCount := rapid.IntRange(0, 1e6).Draw(t, "capacity"), 0
		heldRate, err := searchRate(rapid.IntRange(minSearchRate, 1e5).Draw(t, "firstRate"), func(rate int) (bool, error) {
			stepCount++
			return rate <= capacity, nil
		})
		require.NoError(t, err)
		require.LessOrEqual(t, heldRate, capacity)
		require.LessOrEqual(t, stepCount, 20)
		if capacity >= 2*minSearchRate {
			require.GreaterOrEqual(t, heldRate, capacity*9/10)
		}
	})
}
