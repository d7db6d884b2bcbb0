package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestGCPercentFallsAsLiveHeapGrows(t *testing.T) {
	for liveMebibytes, expectedPercent := range map[uint64]uint64{0: 100, 320: 100, 400: 80, 450: 70, 640: 50, 10_000: 50} {
		require.Equal(t, expectedPercent, computeGCPercent(liveMebibytes<<20), "live heap of %d MiB", liveMebibytes)
	}
}
