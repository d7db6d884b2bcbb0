package lease

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
)

func newTableWithLease() *Table {
	table := &Table{byID: map[kv.LeaseID]*Lease{}}
	table.AddLease(&Lease{Record: Record{ID: 1}})
	return table
}

func newPrefixSet(prefixes ...byte) kv.RangeSet {
	var ranges []kv.Range
	for _, prefix := range prefixes {
		ranges = append(ranges, kv.Range{Start: []byte{prefix}, End: []byte{prefix + 1}})
	}
	return kv.NewRangeSet(ranges...)
}

func TestAreKeysWithinVisitsEachKeyOnce(t *testing.T) {
	table, keys := newTableWithLease(), newPrefixSet('a', 'x')
	for index := range 2 * maxCursorCount {
		table.MoveKey(fmt.Appendf(nil, "%c%d", "ax"[index%2], index), 0, 1, 1)
	}
	require.True(t, table.AreKeysWithin(1, keys))
	firstKey, _, _ := table.byID[1].keys.decodeEntry(0)
	firstKey[0] = 'm' // A second visit would find this.
	table.MoveKey([]byte("added"), 0, 1, 1)
	require.True(t, table.AreKeysWithin(1, keys))
	require.False(t, table.AreKeysWithin(1, newPrefixSet('a', 'x')))
}

func TestAreKeysWithinFollowsChangesOfLease(t *testing.T) {
	table, random := newTableWithLease(), rand.New(rand.NewPCG(1, 2))
	sets := []kv.RangeSet{newPrefixSet('a', 'x'), newPrefixSet('a', 'm', 'x'), newPrefixSet('a'), nil}
	isAttached, keyCounts := map[string]bool{}, map[byte]int{}
	for range 20000 {
		key := fmt.Sprintf("%c%d", "ax"[random.IntN(2)], random.IntN(2*maxCursorCount))
		if random.IntN(50) == 0 {
			key = "m"
		}
		if isAttached[key] = !isAttached[key]; isAttached[key] {
			table.MoveKey([]byte(key), 0, 1, 1)
			keyCounts[key[0]]++
		} else {
			table.MoveKey([]byte(key), 1, 0, 1)
			keyCounts[key[0]]--
		}
		keys, expected := sets[random.IntN(len(sets))], true
		for prefix, keyCount := range keyCounts {
			expected = expected && (keyCount == 0 || keys.Contains([]byte{prefix}))
		}
		require.Equal(t, expected, table.AreKeysWithin(1, keys))
	}
}
