package kinds

import (
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	batchv1 "k8s.io/api/batch/v1"
)

func TestCompletedIndexesAreEditedAsIntervals(t *testing.T) {
	indexes, status := parseIndexSet("7,0-3,2-5,9-8,x,-1,10-2000000000,3000000000"), batchv1.JobStatus{}
	require.Equal(t, "0-5,7,10-2000000000", indexes.String())
	indexes.addIndex(6)
	indexes.removeIndex(11)
	setCompletedIndexes(&status, indexes)
	require.Equal(t, batchv1.JobStatus{CompletedIndexes: "0-7,10,12-2000000000", Succeeded: 1_999_999_998}, status)
	setCompletedIndexes(&status, parseIndexSet("0-2147483647"))
	require.EqualValues(t, math.MaxInt32, status.Succeeded)
}

func FuzzIndexSet(f *testing.F) {
	for _, text := range []string{"", "1-3,7", "5,4,6", "0-2000000000", "0-9223372036854775807", "3-1,,-,2-"} {
		f.Add(text, uint16(2))
	}
	f.Fuzz(func(t *testing.T, text string, fuzzedIndex uint16) {
		indexes, index := parseIndexSet(text), int(fuzzedIndex)
		require.LessOrEqual(t, len(indexes), strings.Count(text, ",")+1)
		require.Equal(t, indexes, parseIndexSet(indexes.String()))
		isListed := false
		for interval := range strings.SplitSeq(text, ",") {
			isListed = isListed || parseIndexSet(interval).hasIndex(index)
		}
		require.Equal(t, isListed, indexes.hasIndex(index))
		otherCount := indexes.countIndexes()
		if isListed {
			otherCount--
		}
		indexes.addIndex(index)
		require.True(t, indexes.hasIndex(index))
		require.Equal(t, otherCount+1, indexes.countIndexes())
		indexes.removeIndex(index)
		require.False(t, indexes.hasIndex(index))
		require.Equal(t, otherCount, indexes.countIndexes())
	})
}
