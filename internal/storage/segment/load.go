package segment

import (
	"slices"
	"sync"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// loadStride saves a third of the time of encoding a value for up to 5% more bytes. See journal/cold-starts.md.
	loadStride = 2
	// A BaseLoader queues this fraction of Options.FileBytes.
	loadQueueDivisor = 2
)

var loadEncoders = sync.Pool{New: func() any {
	encoder := new(valueEncoder)
	encoder.codec.SetStride(loadStride)
	return encoder
}}

// BaseLoader writes the base state of a new engine, in place of its writer. Until FinishLoad, the engine must not be
// read or checkpointed. A load that is abandoned needs no cleanup.
type BaseLoader struct {
	writer *writer
	// indexes is used only with dictionary, because batches of two dictionaries can be encoded at once.
	dictionary *record.Dictionary
	indexes    *dictionaryIndexCache
	// pending are being encoded, oldest first. pendingBytes is the size of their keys and values.
	pending      []*loadBatch
	pendingBytes int
}

// loadBatch is a sequence of versions, whose records workers encode without accessing the engine.
type loadBatch struct {
	versions   []kv.KeyValue
	records    []record.Record
	dictionary *record.Dictionary
	workers    *workerGroup
}

// StartLoad returns the loader of an engine without records.
func (e *Engine) StartLoad() *BaseLoader { return &BaseLoader{writer: &e.writer} }

// AddVersions starts to encode versions, and appends earlier ones. The keys must be in ascending order, also
// across calls, but can have any revisions: the log is searched only above the base. It retains versions.
func (l *BaseLoader) AddVersions(versions []kv.KeyValue) error {
	if len(versions) > 0 {
		l.pending, l.pendingBytes = append(l.pending, l.startBatch(versions)), l.pendingBytes+sumVersionBytes(versions)
	}
	// The workers continue with the queued batches while the caller writes and seals a file.
	return l.appendPending(func() bool {
		return len(l.pending) > 1 && l.pendingBytes > l.writer.engine.options.FileBytes/loadQueueDivisor
	})
}

func (l *BaseLoader) appendPending(isDue func() bool) (err error) {
	for err == nil && isDue() {
		oldest := l.pending[0]
		l.pending, l.pendingBytes = slices.Delete(l.pending, 0, 1), l.pendingBytes-sumVersionBytes(oldest.versions)
		err = l.appendBatch(oldest)
	}
	return err
}

func sumVersionBytes(versions []kv.KeyValue) (sizeBytes int) {
	for position := range versions {
		sizeBytes += len(versions[position].Key) + len(versions[position].Value)
	}
	return sizeBytes
}

// FinishLoad makes revision, which no loaded version exceeds, the current and the base revision.
func (l *BaseLoader) FinishLoad(revision kv.Revision) error {
	w, err := l.writer, l.appendPending(func() bool { return len(l.pending) > 0 })
	if err != nil {
		return err
	}
	w.log.Header, w.isRevisionEmpty = kv.RevisionHeader{Revision: revision}, true
	err = w.finishRevision()
	w.SetBaseRevision(revision, false)
	return err
}

// startBatch returns nil if versions is empty.
func (l *BaseLoader) startBatch(versions []kv.KeyValue) *loadBatch {
	if len(versions) == 0 {
		return nil
	}
	if dictionary := l.writer.getDictionary(); dictionary != l.dictionary {
		l.dictionary, l.indexes = dictionary, new(dictionaryIndexCache)
	}
	batch := &loadBatch{versions: versions, records: make([]record.Record, len(versions)), dictionary: l.dictionary}
	indexes := l.indexes
	batch.workers = startWorkers(l.writer.countWorkers(len(versions)), len(versions), func(start, end int) error {
		batch.encodeVersions(start, end, indexes)
		return nil
	})
	return batch
}

// encodeVersions sets the records in [start, end), except their addresses, to the creations of their versions.
func (b *loadBatch) encodeVersions(start, end int, indexes *dictionaryIndexCache) {
	encoder := loadEncoders.Get().(*valueEncoder)
	defer loadEncoders.Put(encoder)
	encoder.indexes = indexes
	for position := start; position < end; position++ {
		added, version := &b.records[position], &b.versions[position]
		*added = record.Record{
			RevisionHeader: kv.RevisionHeader{Revision: version.ModRevision}, Kind: record.Create,
			CreateRevision: version.CreateRevision, Version: version.Version, Lease: version.Lease,
		}
		added.SetKey(version.Key, b.dictionary)
		encoder.encodeValue(added, version.Value)
		added.Payload = encoder.detachPayload(added.Payload)
	}
}

// appendBatch adds batch to the log and the index.
func (l *BaseLoader) appendBatch(batch *loadBatch) error {
	for w := l.writer; batch != nil; {
		keys, heads, err := batch.appendRecords(w)
		if err == nil {
			err = w.tree.AppendKeys(keys, heads)
		}
		if err != nil {
			return err
		}
		w.keys, batch = w.tree.Snapshot, l.startBatch(batch.versions[len(keys):])
	}
	return nil
}

// appendRecords appends the records to the log for as long as that has their dictionary.
func (b *loadBatch) appendRecords(w *writer) (keys [][]byte, heads []index.Head, err error) {
	defer b.workers.stopWorkers()
	keys, heads = make([][]byte, 0, len(b.records)), make([]index.Head, 0, len(b.records))
	for claimIndex := range b.workers.claims {
		err = b.workers.waitForClaim(claimIndex)
		for len(keys) < b.workers.claims[claimIndex].end {
			if err != nil || w.getDictionary() != b.dictionary {
				return keys, heads, err
			}
			added := &b.records[len(keys)]
			added.Address, w.log.Header = w.log.End, added.RevisionHeader
			keys, heads = append(keys, b.versions[len(keys)].Key), append(heads, index.NewHead(added))
			w.usage.addRecord(added, added.GetKeyBytes())
			err = w.appendRecord(added)
		}
		if err != nil {
			return nil, nil, err
		}
	}
	return keys, heads, nil
}
