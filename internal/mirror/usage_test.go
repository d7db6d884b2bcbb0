package mirror_test

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const largeValueBytes = 10 << 10

func (f *fixture) putLargeValue(index int) {
	value := make([]byte, largeValueBytes)
	_, _ = rand.Read(value)
	f.putValue(formatKey(index), string(value))
}

func TestCopyOfLargeValuesIsNotReloadedAfterFewUpdates(t *testing.T) {
	const keyCount, updateCount = 400, 4
	f := newFixture(t, 1<<30)
	writeValues := func() {
		for index := range keyCount {
			f.putLargeValue(index)
		}
	}
	writeValues()
	f.selectRanges(allKeys)
	f.requireLoads(1)
	for range updateCount {
		writeValues()
		require.NoError(t, f.exchangeMessages())
		require.NoError(t, f.finishMaintenance())
		f.requireLoads(0)
	}
	require.Less(t, len(f.disk.ListFiles()), 400, "the first file size would give 800 files")
	require.NoError(t, f.readRange(f.reference, allKeys, 0))
}

func TestCopyOutlastsWritesOfSeveralTimesItsSpace(t *testing.T) {
	const keyCount, batchSize, spaceBytes = 200, 10, 4 << 20
	for name, limits := range map[string]struct{ maxDiskBytes, freeBytes int64 }{
		"disk budget": {spaceBytes, 1 << 30},
		"free space":  {1 << 30, spaceBytes},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, limits.maxDiskBytes)
			f.disk.SetFreeBytes(limits.freeBytes)
			for index := range keyCount {
				f.putLargeValue(index)
			}
			f.selectRanges(allKeys)
			f.requireLoads(1)
			w := f.startWatcher(f.reference, allKeys, 0)
			random := mathrand.New(mathrand.NewPCG(1, 1))
			for range 4 * spaceBytes / largeValueBytes / batchSize {
				for range batchSize {
					f.putLargeValue(random.IntN(keyCount))
				}
				require.NoError(t, f.exchangeMessages())
				f.requireLoads(0)
			}
			require.NoError(t, f.readRange(f.reference, allKeys, 0))
			require.NoError(t, f.readRange(f.reference, allKeys, f.reference.revision-batchSize))
			w.receiveAllEvents()
		})
	}
}
