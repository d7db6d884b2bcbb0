package memory_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/storage/storagetest"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestEngine(t *testing.T) {
	storagetest.Run(t, storagetest.Config{Open: memory.Open, InjectsCrashes: true})
}

// The property test compares the reference with itself, so its reads need an independent check.
func TestReadsMatchHandWrittenHistory(t *testing.T) {
	key := []byte("a")
	created := kv.KeyValue{Key: key, Value: []byte("1"), CreateRevision: 2, ModRevision: 2, Version: 1}
	updated := kv.KeyValue{Key: key, Value: []byte("2"), CreateRevision: 2, ModRevision: 3, Version: 2}
	events := []kv.Event{
		{Current: created},
		{Current: updated, Previous: created},
		{Current: kv.KeyValue{Key: key, ModRevision: 5}, Previous: updated},
	}
	engine := memory.New()
	for _, event := range events {
		require.NoError(t, engine.BeginRevision(kv.RevisionHeader{Revision: event.Current.ModRevision}))
		require.NoError(t, engine.Append(&event))
	}
	require.Equal(t, kv.InitialRevision, engine.AcquireView().GetRevision())

	for revision, expected := range map[kv.Revision]kv.KeyValue{1: {}, 2: created, 3: updated, 4: updated, 5: {}} {
		actual, err := engine.Get(key, revision, true)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "revision %d", revision)
	}
	var scanned []kv.Event
	query := storage.EventQuery{MinRevision: 3, MaxRevision: 5, Descending: true, WithPrevious: true}
	require.NoError(t, engine.ScanEvents(query, func(_ *kv.RevisionHeader, event *kv.Event) bool {
		scanned = append(scanned, *event)
		return true
	}))
	require.Equal(t, []kv.Event{events[2], events[1]}, scanned)

	engine.SetBaseRevision(3, false)
	_, err := engine.Get(key, 2, true)
	require.ErrorContains(t, err, "outside the readable interval")
}

func TestOpenRefusesCorruptCheckpoint(t *testing.T) {
	disk := memfs.New(1)
	engine, err := memory.Open(disk, "/data")
	require.NoError(t, err)
	require.NoError(t, engine.Checkpoint([]byte("metadata"))())
	require.NoError(t, disk.CorruptByte("/data/checkpoint", 40))
	_, err = memory.Open(disk, "/data")
	require.ErrorIs(t, err, storage.ErrCorrupt)
}
