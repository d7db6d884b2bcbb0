package storagetest

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// revisionsPerPublish is a typical apply batch under load.
const revisionsPerPublish = 32

// driver writes to an engine on the real file system the way the state machine does.
type driver struct {
	storage.Engine
	test      testing.TB
	open      storage.OpenFunc
	directory string
}

func newDriver(test testing.TB, open storage.OpenFunc) *driver {
	d := &driver{test: test, open: open, directory: test.TempDir()}
	d.openEngine()
	test.Cleanup(func() { d.checkError(d.Close()) })
	return d
}

// checkError avoids the cost of require on the measured path.
func (d *driver) checkError(err error) {
	if err != nil {
		require.NoError(d.test, err)
	}
}

func (d *driver) openEngine() {
	engine, err := d.open(vfs.OS{}, d.directory)
	d.checkError(err)
	d.Engine = engine
}

func (d *driver) beginRevision() kv.Revision {
	revision := d.GetRevision() + 1
	d.checkError(d.BeginRevision(kv.RevisionHeader{Revision: revision, CommitUnixNanos: int64(revision) * 1e5}))
	return revision
}

// putKeys writes count revisions of one key each.
func (d *driver) putKeys(count int, lease kv.LeaseID, getKey func(index int) []byte, getValue func(previous []byte) []byte) {
	for first := 0; first < count; first += revisionsPerPublish {
		var keys [][]byte
		for index := first; index < min(count, first+revisionsPerPublish); index++ {
			keys = append(keys, getKey(index))
		}
		d.Prefetch(storage.PrefetchQuery{Keys: keys, WithValues: true})
		for _, key := range keys {
			previous, err := d.Get(key, d.GetRevision(), true)
			d.checkError(err)
			event := buildPutEvent(key, getValue(previous.Value), d.beginRevision(), previous)
			event.Current.Lease = lease
			d.checkError(d.Append(&event))
		}
		d.checkError(d.Publish())
	}
}

// deleteKeys deletes every key in one revision.
func (d *driver) deleteKeys() {
	view := d.AcquireView()
	defer view.Release()
	revision := d.beginRevision()
	d.checkError(view.ScanKeys(storage.KeyQuery{Revision: view.GetRevision()}, func(version *kv.KeyValue) bool {
		previous := *version
		previous.Key = append([]byte{}, version.Key...)
		event := buildDeleteEvent(revision, previous)
		d.checkError(d.Append(&event))
		return true
	}))
	d.checkError(d.Publish())
}

// runBackgroundWork persists a checkpoint and then runs Maintain until it has no more work.
func runBackgroundWork(engine storage.Engine, persist func() error) error {
	err := persist()
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = engine.Maintain()
	}
	return err
}

// expireHistory discards everything but the current versions.
func (d *driver) expireHistory() {
	d.SetBaseRevision(d.GetRevision(), false)
	d.checkError(d.Publish())
	d.checkError(errors.Join(runBackgroundWork(d, d.Checkpoint([]byte{1})), runBackgroundWork(d, d.Checkpoint([]byte{2}))))
}
