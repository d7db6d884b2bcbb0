package mirror_test

import (
	"crypto/rand"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCopyOfLargeValuesIsNotReloadedAfterFewUpdates(t *testing.T) {
	t.Skip("expected failure: the files of a copy are sized for records of 1 KiB, so larger ones soon fill them all")
	const keyCount, valueBytes, updateCount = 400, 10 << 10, 4
	f := newFixture(t, 1<<30)
	writeValues := func() {
		for index := range keyCount {
			value := make([]byte, valueBytes)
			_, _ = rand.Read(value)
			f.putValue(formatKey(index), string(value))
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
}
