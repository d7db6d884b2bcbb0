package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFallsAsLiveHeapGrows(t *testing.T) {
	for liveMebibytes, expectedPercent := range map[uint64]uint64{0: 100, 320: 100, 400: 80, 450: 70, 640: 50, 10_000: 50} {
		require.Equal(t, expectedPercent, computeGCPercent(liveMebibytes<<20, 1e10), "live heap of %d MiB", liveMebibytes)
	}
}

func TestGCPercentFallsFurtherWhileCollectionsAreRare(t *testing.T) {
	for name, test := range map[string]struct {
		liveBytes       uint64
		bytesPerSecond  float64
		expectedPercent uint64
	}{
		"small heap":              {400e6, 0, 80},
		"limited by the size":     {570e6, 100e6, 40},
		"limited by the interval": {700e6, 210e6, 30},
		"limited by the minimum":  {2e9, 100e6, 20},
	} {
		require.Equal(t, test.expectedPercent, computeGCPercent(test.liveBytes, test.bytesPerSecond), name)
	}
}
