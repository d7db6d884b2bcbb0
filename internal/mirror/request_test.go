package mirror_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func newJobRange(index int, suffix string) kv.Range {
	prefix := fmt.Sprintf("job/%06d%s", index, suffix)
	return kv.Range{Start: []byte(prefix + "/"), End: []byte(prefix + "0")}
}

func TestRangesOfEndedWatchersAreLimited(t *testing.T) {
	f := newFixture(t, 1<<30)
	_, release := f.Synchronize(allKeys)
	release()
	f.requireLoads(1)
	// They are inside the copy, so they cause no load.
	for index := range 3 * deltapb.MaxRangeCount {
		f.clock.now += time.Millisecond
		_, release = f.Synchronize(kv.Range{Start: []byte(formatKey(2 * index)), End: []byte(formatKey(2*index + 1))})
		release()
	}
	f.clock.now += time.Second
	f.requireLoads(0)
	require.True(t, f.HoldsRange(allKeys, f.GetStore().GetRevision()), "the oldest range has a copy")

	f = newFixture(t, 0)
	for index := range 2 * deltapb.MaxRangeCount {
		f.clock.now += time.Millisecond
		_, release = f.Synchronize(newJobRange(index, ""))
		release()
	}
	f.clock.now += time.Second
	require.Nil(t, f.PlanLoad())
	selection, err := wire.DecodeSelection(f.TakeRequest().Selection)
	require.NoError(t, err)
	require.False(t, selection.Keys.Contains(newJobRange(deltapb.MaxRangeCount-1, "").Start))
	require.True(t, selection.Keys.Contains(newJobRange(deltapb.MaxRangeCount, "").Start))
}

func TestLongRangesOfEndedWatchersAreFreedWithoutPlan(t *testing.T) {
	const rangeCount, suffixBytes = 2000, 16 << 10
	measureHeap := func() int {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int(stats.HeapAlloc)
	}
	f := newFixture(t, 1<<30)
	initialBytes := measureHeap()
	for index := range rangeCount {
		_, release := f.Synchronize(newJobRange(index, strings.Repeat("n", suffixBytes)))
		release()
	}
	require.Less(t, measureHeap()-initialBytes, rangeCount*suffixBytes)
	require.Nil(t, f.PlanLoad())
}

func TestManyWatchedRangesArePlannedLessOften(t *testing.T) {
	const rangeCount = 10_000
	f := newFixture(t, 1<<30)
	var ranges []kv.Range
	for index := range rangeCount {
		ranges = append(ranges, kv.NewKeyRange(newJobRange(index, "").Start))
	}
	f.selectRanges(ranges...)
	f.requireLoads(0)
	f.selectRanges(allKeys)
	f.clock.now += 100 * time.Millisecond
	f.requireLoads(0)
	f.clock.now += time.Second
	f.requireLoads(1)
}
