package pebblestore

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// maxDeletionsPerBatch bounds one step of expiry or rollback.
const maxDeletionsPerBatch = 4096

func (e *engine) Maintain() (hasMore bool, err error) {
	err = e.useFiles(func() error {
		e.mutex.Lock()
		limit, eraseRevision, erasedRevision := e.persisted.BaseRevision, e.persisted.EraseRevision, e.erasedRevision
		for baseRevision := range e.viewCounts {
			limit = min(limit, baseRevision)
		}
		e.mutex.Unlock()

		hasMore, err = e.database.expireEvents(limit)
		if err != nil || hasMore || eraseRevision <= erasedRevision || eraseRevision > limit {
			return err
		}
		if err := e.database.expandDeltas(eraseRevision); err != nil {
			return err
		}
		if err := e.database.removeSupersededValues(eraseRevision); err != nil {
			return err
		}
		if err := e.database.Compact(context.Background(), []byte{0}, []byte{math.MaxUint8}, false); err != nil {
			return err
		}
		e.database.TestOnlyWaitForCleaning() // the only way to learn that replaced files are removed
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.erasedRevision = eraseRevision
		return nil
	})
	return hasMore, classifyError(err)
}

// deletionBatch collects deletions and their first error.
type deletionBatch struct {
	batch *pebble.Batch
	err   error
}

func (b *deletionBatch) deleteKey(key []byte) { b.err = errors.Join(b.err, b.batch.Delete(key, nil)) }

func (b *deletionBatch) deleteVersion(key []byte, revision kv.Revision) {
	b.deleteKey(encodeIndexKey(key, revision))
	b.deleteKey(encodeValueKey(key, revision))
}

// fillBatch passes the event records from cursor up to upperBound to addDeletions, until the batch is
// full. It returns the key at which to continue.
func (d database) fillBatch(batch *deletionBatch, cursor, upperBound []byte, addDeletions func(eventRecord)) ([]byte, error) {
	next := cursor
	err := d.scanEventRecords(cursor, upperBound, false, func(record eventRecord) bool {
		addDeletions(record)
		next = encodeEventKey(record.header.Revision, record.sequence+1)
		return batch.batch.Count() < maxDeletionsPerBatch
	})
	return next, errors.Join(err, batch.err)
}

// expireEvents removes one batch of the events up to baseRevision and of the versions that they superseded. The newest
// header stays.
func (d database) expireEvents(baseRevision kv.Revision) (hasMore bool, err error) {
	cursor, err := d.getRecord([]byte{expiryCursorPrefix})
	if err != nil {
		return false, err
	}
	headerRevision := kv.InitialRevision
	if cursor == nil {
		cursor = []byte{eventPrefix}
	} else {
		headerRevision = decodeEventRevision(cursor)
	}
	batch := deletionBatch{batch: d.NewBatch()}
	defer func() { err = errors.Join(err, batch.batch.Close()) }()
	cursor, err = d.fillBatch(&batch, cursor, encodeEventKey(baseRevision+1, 0), func(record eventRecord) {
		if record.isHeader() {
			batch.deleteKey(encodeEventKey(headerRevision, 0))
			headerRevision = record.header.Revision
			return
		}
		batch.deleteKey(encodeEventKey(record.header.Revision, record.sequence))
		if record.previousRevision != 0 {
			d.expirePreviousVersion(&batch, record)
		}
		if record.version == 0 {
			batch.deleteKey(encodeIndexKey(record.key, record.header.Revision))
		}
	})
	if err != nil || batch.batch.Empty() {
		return false, err
	}
	hasMore = batch.batch.Count() >= maxDeletionsPerBatch
	return hasMore, errors.Join(batch.batch.Set([]byte{expiryCursorPrefix}, cursor, nil), batch.batch.Commit(pebble.NoSync))
}

// expirePreviousVersion keeps a full value until the last version of its group expires. It passes the sizes of values
// to Pebble, which then compacts their files sooner.
func (d database) expirePreviousVersion(batch *deletionBatch, event eventRecord) {
	batch.deleteKey(encodeIndexKey(event.key, event.previousRevision))
	previous, err := d.getValueRecord(event.key, event.previousRevision)
	if err == nil && previous.fullRevision != event.previousRevision {
		err = batch.batch.DeleteSized(encodeValueKey(event.key, event.previousRevision), uint32(len(previous.payload)), nil)
	}
	if err == nil && !event.continuesGroup {
		fullBytes := cmp.Or(uint32(previous.decodedBytes), uint32(len(previous.payload)))
		err = batch.batch.DeleteSized(encodeValueKey(event.key, previous.fullRevision), fullBytes, nil)
	}
	batch.err = errors.Join(batch.err, err)
}

func (d database) scanValueRecords(visit func(valueRecord) error) error {
	return d.useIterator([]byte{valuePrefix}, []byte{valuePrefix + 1}, func(iterator *pebble.Iterator) error {
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			record, err := decodeValueRecord(iterator.Key()[1+revisionBytes:], decodeEventRevision(iterator.Key()), iterator.Value())
			if err == nil {
				err = visit(record)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// expandDeltas stores in full every version whose group starts at or before eraseRevision. The writer has stopped
// extending those groups.
func (d database) expandDeltas(eraseRevision kv.Revision) error {
	return d.scanValueRecords(func(record valueRecord) error {
		if record.decodedBytes == 0 || record.fullRevision > eraseRevision {
			return nil
		}
		decoded, err := d.loadRecord(record.version.Key, record.version.ModRevision, nil)
		if err != nil {
			return err
		}
		record.decodedBytes, record.payload = 0, decoded.version.Value
		return d.Set(encodeValueKey(record.version.Key, record.version.ModRevision), record.appendValue(nil), pebble.NoSync)
	})
}

// removeSupersededValues removes the full values that only deltas needed, after expandDeltas.
func (d database) removeSupersededValues(eraseRevision kv.Revision) error {
	return d.scanValueRecords(func(record valueRecord) error {
		key, revision := record.version.Key, record.version.ModRevision
		if revision > eraseRevision {
			return nil
		}
		if indexRecord, err := d.getRecord(encodeIndexKey(key, revision)); err != nil || indexRecord != nil {
			return err
		}
		return d.Delete(encodeValueKey(key, revision), pebble.NoSync)
	})
}

// removeRevisionsAbove removes what Pebble flushed after the checkpoint at revision.
func (d database) removeRevisionsAbove(revision kv.Revision) (err error) {
	cursor := encodeEventKey(revision+1, 0)
	for hasMore := true; hasMore && err == nil; {
		batch := deletionBatch{batch: d.NewBatch()}
		cursor, err = d.fillBatch(&batch, cursor, []byte{eventPrefix + 1}, func(record eventRecord) {
			batch.deleteKey(encodeEventKey(record.header.Revision, record.sequence))
			if !record.isHeader() {
				batch.deleteVersion(record.key, record.header.Revision)
			}
		})
		if hasMore = !batch.batch.Empty(); err == nil {
			err = batch.batch.Commit(pebble.NoSync)
		}
		err = errors.Join(err, batch.batch.Close())
	}
	return err
}
