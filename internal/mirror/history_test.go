package mirror_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHistoryIsReadAheadAndEachPageOnce(t *testing.T) {
	// A page has room for 240 of these events.
	const eventCount, minMeanPageEventCount = 8000, 150
	for _, startRevision := range []int64{2, 3} {
		f := newFixture(t, 0)
		f.writeRandomValues(eventCount)
		f.selectRanges(allKeys)
		callCount := 0
		f.interceptCall = func() error {
			callCount++
			return nil
		}
		f.startWatcher(f.reference, allKeys, startRevision).receiveAllEvents()
		require.Less(t, callCount, eventCount/minMeanPageEventCount)
		require.Greater(t, f.readAheadCount, callCount*2/3)
	}
}

func TestFailedReadAheadIsRepeated(t *testing.T) {
	f := newFixture(t, 0)
	f.writeRandomValues(4000)
	f.selectRanges(allKeys)
	failedCount := 0
	f.interceptCall = func() error {
		if failedCount == f.readAheadCount {
			return nil
		}
		failedCount++
		return errors.New("the read-ahead has failed")
	}
	f.startWatcher(f.reference, allKeys, 2).receiveAllEvents()
	require.Positive(t, failedCount)
}

// With one page for each round trip, the load of a busy range from a distant member would never end.
func TestLoadReadsTheChangesSinceItsScanAhead(t *testing.T) {
	f := newFixture(t, 1<<30)
	f.putValue(formatKey(0), "value")
	f.selectRanges(allKeys)
	callCount := 0
	f.interceptCall = func() error {
		if callCount++; callCount == 2 { // The scan has its revision.
			f.writeRandomValues(4000)
			return f.exchangeMessages()
		}
		return nil
	}
	load := f.PlanLoad()
	require.NoError(t, f.exchangeMessages())
	require.NoError(t, load.Run(t.Context()))
	require.Positive(t, f.readAheadCount)
	require.NoError(t, f.readRange(f.reference, allKeys, 0))
}
