package segment_test

import (
	"errors"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

var errWorkExceeded = errors.New("work exceeds maxWork")

type limitedMeter struct{ work, maxWork int }

func (m *limitedMeter) AddWork(work int) error {
	m.work += work
	if m.work > m.maxWork {
		return errWorkExceeded
	}
	return nil
}

func TestScanReportsLargeValueOnceBeforeAllocatingIt(t *testing.T) {
	const valueBytes = 4 << 20 // No recycled arena can hold it.
	store := newTestStore(t, memfs.New(1), "/data")
	store.writeKey(formatKey(0), make([]byte, valueBytes))
	putRevision := store.GetRevision()
	store.writeKey(formatKey(0), nil)
	view := store.AcquireView()
	defer view.Release()
	scanRevision := func(reader storage.Reader, revision kv.Revision) error {
		query := storage.EventQuery{MinRevision: revision, MaxRevision: revision, WithPrevious: true}
		return reader.ScanEvents(query, func(*kv.RevisionHeader, *kv.Event) bool { return true })
	}
	for name, runScan := range map[string]func(storage.Reader) error{
		"keys": func(reader storage.Reader) error {
			return reader.ScanKeys(storage.KeyQuery{Revision: putRevision, WithValues: true}, func(*kv.KeyValue) bool { return true })
		},
		"current value":  func(reader storage.Reader) error { return scanRevision(reader, putRevision) },
		"previous value": func(reader storage.Reader) error { return scanRevision(reader, putRevision+1) },
	} {
		t.Run(name, func(t *testing.T) {
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			err := runScan(view.WithMeter(&limitedMeter{maxWork: valueBytes / 2}))
			runtime.ReadMemStats(&after)
			require.ErrorIs(t, err, errWorkExceeded)
			require.Less(t, int(after.TotalAlloc-before.TotalAlloc), valueBytes)

			meter := &limitedMeter{maxWork: 3 * valueBytes}
			require.NoError(t, runScan(view.WithMeter(meter)))
			require.InDelta(t, valueBytes, meter.work, 4*storage.VersionWork)
		})
	}
}
