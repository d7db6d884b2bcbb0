package lease

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeySetMatchesMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, distinctCount := range []int{1, 5, 20, 2000} {
		var l Lease
		expected := map[string]bool{}
		for round := range 40 {
			removalPercent := random.IntN(101)
			for range 2 * distinctCount {
				number := random.IntN(distinctCount)
				key := strings.Repeat("long", number%7/6*50) + strconv.Itoa(number)
				if random.IntN(100) < removalPercent {
					l.keys.removeKey([]byte(key))
					delete(expected, key)
				} else if !expected[key] {
					l.keys.addKey([]byte(key))
					expected[key] = true
				}
			}
			require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(slices.Values(l.ListKeys())), round)
			minKey, maxKey := l.keys.getBounds()
			for key := range expected {
				require.True(t, string(minKey) <= key && key <= string(maxKey), key)
			}
			require.Equal(t, len(expected), l.CountKeys())
			require.LessOrEqual(t, len(l.keys.entries), 2*l.keys.measureMemory())
		}
	}
}
