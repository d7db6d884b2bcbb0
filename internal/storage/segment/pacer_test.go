package segment_test

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

type manualClock struct {
	clock.Clock
	now time.Duration
}

func (c *manualClock) ReadMonotonic() time.Duration { return c.now }

// All sizes are 1/64 of a member's. The window holds as many versions as there are keys, so raw files are rewritten.
func TestStorageLevelsOffAtConstantLoad(t *testing.T) {
	if testing.Short() {
		t.Skip("the test has one goroutine, and is slow under the race detector")
	}
	t.Parallel()
	for name, test := range map[string]struct {
		syncDuration, duration time.Duration
		eventsPerSecond        int
	}{
		"syncs of 20 ms at 16 MB/s":   {20 * time.Millisecond, 100 * time.Second, 125},
		"syncs of 0.2 ms at 128 MB/s": {200 * time.Microsecond, 30 * time.Second, 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const keyCount, checkpointInterval, pauseDuration = 1500, 2 * time.Second, 50 * time.Millisecond
			disk, timer := memfs.New(1), new(manualClock)
			s := newTestStore(t, disk, "/data")
			s.useOptions(segment.Options{FileBytes: 256 << 10, StepBytes: 4 << 10, MinReplayCount: 1500, Clock: timer})
			eventCount, isWriting := 0, false
			writeDueEvents := func() {
				dueCount := int(timer.now.Seconds()*float64(test.eventsPerSecond)) - eventCount
				isWriting, eventCount = true, eventCount+dueCount
				s.writeEncryptedEvents(dueCount, keyCount)
				isWriting = false
			}
			disk.SetHook(func(operation memfs.Operation, path string) error {
				if !isWriting && (operation == memfs.OperationSync || operation == memfs.OperationSyncDirectory) {
					timer.now += test.syncDuration
				}
				// The writer is concurrent with jobs.
				if operation == memfs.OperationWrite && filepath.Ext(path) == ".packed" {
					s.writeKey([]byte("plain"), []byte("value"))
				}
				return nil
			})
			for checkpointTime := time.Duration(0); timer.now < test.duration; writeDueEvents() {
				if timer.now >= checkpointTime {
					checkpointTime = timer.now + checkpointInterval
					s.retainRevisions(kv.Revision(keyCount), false)
					require.NoError(t, s.Checkpoint(nil)())
				}
				hasMore, err := s.Maintain()
				require.NoError(t, err)
				if !hasMore {
					timer.now += pauseDuration
				}
			}
			require.Less(t, s.GetStats().DiskBytes, int64(4*keyCount*encryptedValueBytes))
		})
	}
}
