package segment

import (
	"cmp"
	"fmt"
	"math"
	"runtime"
	"slices"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/cpucache"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	maxBatchEventCount = 8192
	// pendingBatchCount batches are prepared ahead of the one that is appended.
	pendingBatchCount = 3
	// The loop that appends records prefetches in steps of this many events.
	eventPrefetchDistance = 4
	// headGroupSize index slots are loaded at once, so that their cache misses overlap.
	headGroupSize = 64
)

// HistoryLoader appends events that are known in advance, in place of the engine's writer and of Maintain. Workers
// complete each record but for its address, so the caller only copies it to the log and updates the index. Until
// FinishLoad, the engine must not be used otherwise. See journal/archive-restore.md.
type HistoryLoader struct {
	writer     *writer
	checkEvent EventCheck
	// indexes is used only with dictionary, because batches of two dictionaries can be encoded at once.
	dictionary *record.Dictionary
	indexes    *dictionaryIndexCache
	// pending are being prepared, oldest first.
	pending []*eventBatch
	// flushResult is nil, or receives the result of the running flushSealedFiles.
	flushResult chan error
}

// EventCheck fails unless event can follow previousVersion of its key, which is zero if the key is not live. It must
// refuse the deletion of such a key. Several goroutines call it at once.
type EventCheck func(event *changepage.Event, previousVersion int64) error

// eventBatch holds consecutive events.
type eventBatch struct {
	sourceName string
	events     []changepage.Event
	// entries has an element for each event, and lastEntries the last one of each key. The map is valid once isMapped
	// is closed, and the entries and err once isPrepared is.
	entries              []eventEntry
	lastEntries          map[string]*eventEntry
	err                  error
	isMapped, isPrepared chan struct{}
}

// eventEntry is the record of an event.
type eventEntry struct {
	record record.Record
	// predecessor is the key's previous event, if the index lacked that when the batch was started. Otherwise a worker
	// links the record and sets cursor.
	predecessor *eventEntry
	cursor      index.Cursor
	// isOverwritten is true if the batch has a later event of the key, and the next one is a put.
	isOverwritten bool
}

// recordBuilder turns events into the records of one dictionary.
type recordBuilder struct {
	*HistoryLoader
	files      *fileSet
	encoder    *valueEncoder
	dictionary *record.Dictionary
}

// StartHistoryLoad returns a loader that the caller must stop.
func (e *Engine) StartHistoryLoad(checkEvent EventCheck) *HistoryLoader {
	return &HistoryLoader{writer: &e.writer, checkEvent: checkEvent}
}

// AddEvents starts to prepare events, which it retains, and appends earlier ones. Their revisions must not decrease. An
// error has the sourceName of its event, which can be that of an earlier call.
func (l *HistoryLoader) AddEvents(sourceName string, events []changepage.Event) error {
	for batchEvents := range slices.Chunk(events, maxBatchEventCount) {
		l.startBatch(sourceName, batchEvents)
		if err := l.appendPending(pendingBatchCount); err != nil {
			return err
		}
	}
	return nil
}

// FinishLoad appends the pending events. It does not publish them.
func (l *HistoryLoader) FinishLoad() error { return cmp.Or(l.appendPending(0), l.waitForFlush()) }

// StopLoad waits for the loader's goroutines. Without a successful FinishLoad, the engine must then be closed.
func (l *HistoryLoader) StopLoad() {
	for _, batch := range l.pending {
		<-batch.isPrepared
	}
	_ = l.waitForFlush() // The load has already failed.
}

func (l *HistoryLoader) startBatch(sourceName string, events []changepage.Event) {
	w, earlier := l.writer, slices.Clone(l.pending)
	if dictionary := w.getDictionary(); dictionary != l.dictionary {
		l.dictionary, l.indexes = dictionary, new(dictionaryIndexCache)
	}
	batch := &eventBatch{
		sourceName: sourceName, events: events, isMapped: make(chan struct{}), isPrepared: make(chan struct{}),
	}
	l.pending = append(l.pending, batch)
	snapshot := &view{reader{engine: w.engine, files: w.engine.acquireFiles(), keys: w.tree.Freeze(), log: w.log}}
	dictionary, indexes := l.dictionary, l.indexes
	go func() {
		defer close(batch.isPrepared)
		defer snapshot.Release()
		batch.findPredecessors(earlier)
		batch.err = runClaims(snapshot.countWorkers(len(events)), len(events), func(start, end int) (err error) {
			encoder := prefetchEncoders.Get().(*valueEncoder)
			defer prefetchEncoders.Put(encoder)
			encoder.indexes = indexes
			builder := recordBuilder{l, snapshot.files, encoder, dictionary}
			for ; start < end && err == nil; start += prefetchGroupSize {
				err = builder.prepareEntries(snapshot.keys, batch, start, min(start+prefetchGroupSize, end))
			}
			return err
		})
		w.engine.prepareSpareBuffer(snapshot.files.getActiveFile())
	}()
}

// findPredecessors requires the batches that are not in the index, oldest first.
func (b *eventBatch) findPredecessors(earlier []*eventBatch) {
	b.entries, b.lastEntries = make([]eventEntry, len(b.events)), make(map[string]*eventEntry, len(b.events))
	for position := range b.events {
		event, entry := &b.events[position], &b.entries[position]
		if entry.predecessor = b.lastEntries[string(event.Key)]; entry.predecessor != nil {
			entry.predecessor.isOverwritten = event.Version != 0
		}
		b.lastEntries[string(event.Key)] = entry
	}
	close(b.isMapped)
	for _, other := range slices.Backward(earlier) {
		<-other.isMapped
		for position := range b.entries {
			if entry := &b.entries[position]; entry.predecessor == nil {
				entry.predecessor = other.lastEntries[string(b.events[position].Key)]
			}
		}
	}
}

func (b *eventBatch) wrapError(position int, err error) error {
	return fmt.Errorf("%s: revision %d: %w", b.sourceName, b.events[position].Revision, err)
}

// prepareEntries builds the records in [start, end), which are at most prefetchGroupSize, and links those without a
// predecessor.
func (r recordBuilder) prepareEntries(keys index.Snapshot, batch *eventBatch, start, end int) error {
	var cursors [prefetchGroupSize]index.Cursor
	var addresses [prefetchGroupSize]record.Address
	searchedKeys, positions := make([][]byte, 0, prefetchGroupSize), make([]int, 0, prefetchGroupSize)
	for position := start; position < end; position++ {
		if batch.entries[position].predecessor == nil {
			searchedKeys, positions = append(searchedKeys, batch.events[position].Key), append(positions, position)
		}
	}
	keys.FindCursors(searchedKeys, cursors[:len(positions)])
	for offset := range positions {
		addresses[offset] = getLinkAddress(cursors[offset].GetHead(), r.writer.retention.BaseRevision)
	}
	r.files.prefetchRecords(addresses[:])
	for position := start; position < end; position++ {
		if err := r.buildRecord(&batch.entries[position].record, &batch.events[position]); err != nil {
			return batch.wrapError(position, err)
		}
	}
	for offset, position := range positions {
		entry := &batch.entries[position]
		entry.cursor = cursors[offset]
		if err := r.linkToAddress(&entry.record, &batch.events[position], addresses[offset]); err != nil {
			return batch.wrapError(position, err)
		}
	}
	return nil
}

// buildRecord sets the fields of added that do not depend on the key's previous record. A whole value stays whole.
func (r recordBuilder) buildRecord(added *record.Record, event *changepage.Event) (err error) {
	*added = record.Record{RevisionHeader: event.RevisionHeader, Kind: record.Delete}
	if added.SetKey(event.Key, r.dictionary); event.Version == 0 {
		return nil
	}
	added.Kind, added.CreateRevision = record.Create, event.CreateRevision
	added.Version, added.Lease = event.Version, event.Lease
	if event.IsDelta {
		added.Encoding, added.Payload = record.FromPrevious, event.Payload
		added.ValueBytes, err = delta.GetTargetSize(event.Payload, math.MaxInt32)
	} else {
		r.setWholeValue(added, event.Payload)
	}
	return err
}

func (r recordBuilder) setWholeValue(put *record.Record, value []byte) {
	r.encoder.encodeValue(put, value)
	put.DeltaDepth, put.Payload = 0, r.encoder.detachPayload(put.Payload)
}

// linkToAddress is linkRecord for the record at address, which can be zero.
func (r recordBuilder) linkToAddress(added *record.Record, event *changepage.Event, address record.Address) error {
	var previous record.Record
	if address != 0 {
		if err := r.files.readRecord(address, &previous); err != nil {
			return err
		}
	}
	return r.linkRecord(added, event, &previous)
}

// linkRecord completes a result of buildRecord. previous is the key's newest record, or the zero value.
func (r recordBuilder) linkRecord(added *record.Record, event *changepage.Event, previous *record.Record) (err error) {
	if err := r.checkEvent(event, previous.Version); err != nil {
		return err
	}
	if previous.Address != 0 {
		added.LinkTo(previous)
	}
	if added.IsPut() && isLive(previous) {
		added.Kind = record.Update
	}
	if added.Encoding != record.FromPrevious {
		return nil
	}
	added.DeltaDepth = computeDeltaDepth(previous, r.writer.retention.BaseRevision)
	if added.DeltaDepth > 0 && isSmallDelta(added.Payload, added.ValueBytes) {
		return nil
	}
	previousValue, value := make([]byte, previous.ValueBytes), make([]byte, added.ValueBytes)
	if isLive(previous) {
		err = r.files.decodeValue(previous, previousValue, nil)
	}
	if err = cmp.Or(err, delta.Apply(value, previousValue, added.Payload)); err == nil {
		r.setWholeValue(added, value)
	}
	return err
}

// appendPending appends batches until remainingCount are pending.
func (l *HistoryLoader) appendPending(remainingCount int) error {
	for len(l.pending) > remainingCount {
		batch := l.pending[0]
		if <-batch.isPrepared; batch.err != nil {
			return batch.err
		}
		if err := l.writer.engine.runRead(func() error { return l.appendRecords(batch) }); err != nil {
			return err
		}
		l.updateIndex(batch)
		l.pending = slices.Delete(l.pending, 0, 1)
		if err := l.continueFlush(); err != nil {
			return err
		}
	}
	return nil
}

func (l *HistoryLoader) appendRecords(batch *eventBatch) error {
	for position := range batch.entries {
		batch.prefetchEntriesAfter(position)
		if err := l.appendEntry(&batch.entries[position], &batch.events[position]); err != nil {
			return batch.wrapError(position, err)
		}
	}
	return nil
}

// prefetchEntriesAfter prefetches what workers have written for the next entries.
func (b *eventBatch) prefetchEntriesAfter(position int) {
	if next := position + 2*eventPrefetchDistance; next < len(b.entries) {
		cpucache.PrefetchValue(&b.entries[next])
		cpucache.PrefetchValue(&b.events[next])
	}
	if next := position + eventPrefetchDistance; next < len(b.entries) {
		entry := &b.entries[next]
		cpucache.PrefetchSlice(b.events[next].Key)
		cpucache.PrefetchBytes(entry.record.Payload, prefetchedRecordBytes)
		if entry.predecessor != nil {
			cpucache.PrefetchValue(entry.predecessor)
		}
	}
}

func (l *HistoryLoader) appendEntry(entry *eventEntry, event *changepage.Event) (err error) {
	w, added := l.writer, &entry.record
	if event.Revision != w.GetRevision() {
		if err := w.BeginRevision(event.RevisionHeader); err != nil {
			return err
		}
	}
	builder, previousAddress := recordBuilder{l, w.files, &w.encoder, w.getDictionary()}, added.PreviousAddress
	if added.Dictionary != builder.dictionary {
		if err = builder.buildRecord(added, event); err == nil && entry.predecessor == nil {
			err = builder.linkToAddress(added, event, previousAddress)
		}
	}
	if err == nil && entry.predecessor != nil {
		err = builder.linkRecord(added, event, &entry.predecessor.record)
		// The pointer would keep all earlier batches in memory.
		entry.cursor, entry.predecessor = entry.predecessor.cursor, nil
	}
	if err != nil {
		return err
	}
	added.Address = w.log.End
	w.usage.addRecord(added, len(event.Key))
	return w.appendRecord(added)
}

// updateIndex adds the records of batch to the index, apart from updates that a later one overwrites.
func (l *HistoryLoader) updateIndex(batch *eventBatch) {
	w := l.writer
	for start := 0; start < len(batch.entries); start += headGroupSize {
		group := batch.entries[start:min(start+headGroupSize, len(batch.entries))]
		var sum record.Address
		for offset := range group {
			sum += group[offset].cursor.GetHead().Address
		}
		runtime.KeepAlive(sum)
		for offset := range group {
			if entry := &group[offset]; !entry.isOverwritten || entry.record.Kind != record.Update {
				w.tree.SetHeadAt(entry.cursor, batch.events[start+offset].Key, index.NewHead(&entry.record))
			}
		}
	}
	w.keys = w.tree.Snapshot
}

// continueFlush starts flushSealedFiles unless that is running, and returns the error of its last run.
func (l *HistoryLoader) continueFlush() error {
	if l.flushResult != nil && len(l.flushResult) == 0 {
		return nil
	}
	if err := l.waitForFlush(); err != nil {
		return err
	}
	result := make(chan error, 1)
	l.flushResult = result
	go func() { result <- l.writer.engine.flushSealedFiles() }()
	return nil
}

func (l *HistoryLoader) waitForFlush() (err error) {
	if l.flushResult != nil {
		err, l.flushResult = <-l.flushResult, nil
	}
	return err
}

// flushSealedFiles completes the sealed log files. It writes and hashes their records in parallel, with one sync each.
func (e *Engine) flushSealedFiles() error {
	e.flushMutex.Lock()
	e.mutex.Lock()
	files := slices.Clone(e.unwrittenFiles)
	e.mutex.Unlock()
	sealed, active := files[:len(files)-1], files[len(files)-1]
	err := runWorkers(max(len(sealed), 1), len(sealed), func(position int) error {
		file := sealed[position]
		return file.appendDurably(&e.directory, (*file.content.Load())[file.sizeBytes.Load():file.getRecordBytes()])
	})
	e.flushMutex.Unlock()
	if err != nil {
		return err
	}
	return e.flushLog(active.start)
}
