package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPeakRateIncludesOverloadStep(t *testing.T) {
	options := Options{Rates: []int{1000}, Capacity: 30_000}
	require.Equal(t, 60_000, CombineScripts(Scenarios).getPeakRate(options))
	require.Equal(t, 30_000, FixedRates.getPeakRate(options))
}
