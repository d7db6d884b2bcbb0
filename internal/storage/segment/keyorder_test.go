package segment_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

const (
	rangeCount   = 100
	keysPerRange = 90
)

// replayEveryRange compares the events of each of rangeCount key ranges with the reference, as watchers read them.
func (s *testStore) replayEveryRange() {
	for number := range rangeCount {
		query := storage.EventQuery{
			Keys:        kv.Range{Start: formatKey(number * keysPerRange), End: formatKey((number + 1) * keysPerRange)},
			MinRevision: 2 + kv.Revision(s.random.IntN(100)), MaxRevision: s.GetRevision() - kv.Revision(s.random.IntN(100)),
			ReadAheadBytes: 1 << 20,
		}
		expected, err := formatEvents(s.reference, query)
		require.NoError(s.t, err)
		actual, err := formatEvents(s.Engine, query)
		require.NoError(s.t, err)
		require.Equal(s.t, expected, actual)
	}
}

func TestManyNarrowReplaysDoNotEachReadTheLog(t *testing.T) {
	t.Parallel()
	const eventCount = 20_000
	fileSystem := memfs.New(1)
	s := newTestStore(t, fileSystem, "/data")
	require.NoError(t, s.Close())
	// The files have several spans each, and so has the active one.
	options := segment.Options{FileBytes: 5 << 19, StepBytes: 1 << 20, MinReplayCount: eventCount}
	engine, err := options.Open(fileSystem, "/data")
	require.NoError(t, err)
	s.Engine = engine
	for range 2 {
		s.writeEvents(eventCount/2, rangeCount*keysPerRange)
		s.replayEveryRange()
	}
	require.NoError(t, s.finishMaintenance())

	var readCount atomic.Int64
	fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.OperationRead {
			readCount.Add(1)
		}
		return nil
	})
	s.replayEveryRange()
	t.Logf("%d reads", readCount.Load())
	// Reading the whole log for each range would take about rangeCount reads per event.
	require.Greater(t, readCount.Load(), int64(eventCount/4))
	require.Less(t, readCount.Load(), int64(eventCount*rangeCount/8))
}
