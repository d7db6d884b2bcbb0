package segment

import (
	"cmp"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// chainChunkSize is the number of records that an ascending scan of one key collects per search of its chain.
	chainChunkSize = 1024
	// Reading logBytesPerLookup of the log takes several times as long as following one link of a chain.
	logBytesPerLookup = 4 << 10
	maxLookupCount    = 1 << 17
)

// ScanEvents implements storage.Reader.
func (r *reader) ScanEvents(query storage.EventQuery, visit func(*kv.RevisionHeader, *kv.Event) bool) error {
	query.MaxRevision = min(query.MaxRevision, r.GetRevision())
	if query.MinRevision > query.MaxRevision || query.Keys.IsEmpty() {
		return nil
	}
	if err := r.checkRevision(query.MinRevision - 1); err != nil {
		return err
	}
	var after, limit record.Address
	produce := func(output *loader) (err error) {
		if after, err = r.findEventAddress(query.AfterKey, query.MinRevision, 0); err != nil {
			return err
		}
		if limit, err = r.findEventAddress(query.BeforeKey, query.MaxRevision, r.log.End); err != nil {
			return err
		}
		output.readAheadBytes = query.ReadAheadBytes
		if query.WithPrevious {
			output.readAheadBytes /= 2
		}
		if query.Keys.IsSingleKey() {
			return r.scanChain(query, output)
		}
		return r.scanLog(query, after, limit, output)
	}
	load := func(task *loadTask, memory *chunkAllocator) error {
		if task.address <= after || task.address >= limit {
			return nil
		}
		return r.loadEvent(task, &query, memory)
	}
	// An omitted event leaves its task without a header.
	return r.loadInOrder(produce, load, func(task *loadTask) bool { return task.header.Revision == 0 || visit(&task.header, &task.event) })
}

// findEventAddress returns the address of the event of key in revision, or else fallback.
func (r *reader) findEventAddress(key []byte, revision kv.Revision, fallback record.Address) (record.Address, error) {
	if len(key) == 0 {
		return fallback, nil
	}
	var event record.Record
	query := storage.EventQuery{MinRevision: revision, MaxRevision: revision}
	if isFound, err := r.files.findNewestEvent(key, r.keys.GetHead(key), query, &event); !isFound {
		return fallback, err
	}
	return event.Address, nil
}

// scanLog finds the events of a key range by reading the blocks that can have them, unless the range is small.
func (r *reader) scanLog(query storage.EventQuery, after, limit record.Address, output *loader) error {
	start, _, err := r.files.findRevisionEnd(query.MinRevision-1, r.log.End)
	if err != nil {
		return err
	}
	start = max(start, after)
	end, _, err := r.files.findRevisionEnd(query.MaxRevision, limit)
	if err != nil {
		return err
	}
	// A caller with ReadAheadBytes reads the revisions in many short scans, and each would search all chains again.
	if query.ReadAheadBytes > 0 && !query.Descending {
		return r.scanKeyRange(query, start, end, output.addEvent)
	}
	hashes := hashRequiredComponents(&query)
	var isDone, hasTriedChains bool
	if !query.Descending {
		if isDone, err = r.scanFewChains(query, hashes, start, end, output); isDone || err != nil {
			return err
		}
	}
	var key []byte
	var addresses []record.Address
	scanBlock := func(blockStart, blockEnd record.Address) (shouldContinue bool) {
		addresses, shouldContinue = addresses[:0], true
		err = r.scanMeteredRecords(blockStart, blockEnd, func(current *record.Record) bool {
			key = current.AppendKey(key[:0])
			switch {
			case current.Kind == record.EmptyRevision || !query.MatchesKey(key):
			case query.Descending:
				// Records can only be read forward, so a descending scan reverses those of each block.
				addresses = append(addresses, current.Address)
			default:
				shouldContinue = output.addAddress(current.Address)
			}
			return shouldContinue
		})
		if err != nil || !shouldContinue || !addInReverse(output, addresses) {
			return false
		}
		// The chains are searched completely before the first result, so a page of dense matches is cheaper without them.
		isSparse := record.Address(len(addresses)) < (blockEnd-blockStart)/logBytesPerLookup
		if query.Descending && isSparse && !hasTriedChains {
			hasTriedChains = true
			isDone, err = r.scanFewChains(query, hashes, start, blockStart, output)
		}
		return !isDone && err == nil
	}
	filterErr := r.visitBlockSets(hashes, start, end, query.Descending, func(blocks blockSet) bool {
		return blocks.scanBlocks(start, end, query.Descending, scanBlock)
	})
	return cmp.Or(filterErr, err)
}

// scanMeteredRecords is fileSet.scanRecords with each record reported to the meter.
func (r *reader) scanMeteredRecords(start, end record.Address, visit func(*record.Record) bool) error {
	var meterErr error
	err := r.files.scanRecords(start, end, func(current *record.Record) bool {
		meterErr = r.addWork(recordWork)
		return meterErr == nil && visit(current)
	})
	return cmp.Or(err, meterErr)
}

func addInReverse(output *loader, addresses []record.Address) (shouldContinue bool) {
	for _, address := range slices.Backward(addresses) {
		if !output.addAddress(address) {
			return false
		}
	}
	return true
}

// scanFewChains finds the events of a key range that have addresses in [start, end) by following the chain of each
// key. It gives up, without any output, if that takes longer than reading the blocks with hashes.
func (r *reader) scanFewChains(
	query storage.EventQuery, hashes []uint64, start, end record.Address, output *loader,
) (isDone bool, err error) {
	lookupCount := int(min((end-start)/logBytesPerLookup, maxLookupCount))
	keyCount, err := r.Count(query.Keys, r.GetRevision())
	if err != nil || keyCount > int64(lookupCount/4) {
		return false, err
	}
	blockLookupCount := 0
	err = r.visitBlockSets(hashes, start, end, false, func(blocks blockSet) bool {
		blockLookupCount += blocks.countBlocks() * markIntervalBytes / logBytesPerLookup
		return blockLookupCount < lookupCount
	})
	if lookupCount = min(lookupCount, blockLookupCount); err != nil || keyCount > int64(lookupCount/4) {
		return false, err
	}
	var addresses []record.Address
	r.keys.Scan(query.Keys, query.MinRevision-1, func(key []byte, head index.Head) bool {
		var newest record.Record
		var isFound bool
		initialLookupCount := lookupCount
		if isFound, err = r.files.findNewestEvent(key, head, query, &newest); isFound {
			err = r.files.walkChain(newest, func(current *record.Record) bool {
				if lookupCount--; current.Revision < query.MinRevision {
					return false
				}
				if current.Address < end {
					addresses = append(addresses, current.Address)
				}
				return lookupCount >= 0
			})
		}
		lookupCount--
		err = cmp.Or(err, r.addWork((initialLookupCount-lookupCount)*recordWork))
		return err == nil && lookupCount >= 0
	})
	if err != nil || lookupCount < 0 {
		return false, err
	}
	slices.Sort(addresses)
	if !query.Descending {
		slices.Reverse(addresses)
	}
	addInReverse(output, addresses)
	return true, nil
}

// findNewestEvent decodes into output the newest record of key's chain in the revisions of query, if there is one.
func (s *fileSet) findNewestEvent(key []byte, head index.Head, query storage.EventQuery, output *record.Record) (isFound bool, err error) {
	if head.Address == 0 || head.Revision < query.MinRevision || !query.MatchesKey(key) {
		return false, nil
	}
	isFound, err = s.findVersion(head.Address, query.MaxRevision, output)
	return isFound && output.Revision >= query.MinRevision, err
}

// scanChain finds the events of one key by following its chain.
func (r *reader) scanChain(query storage.EventQuery, output *loader) error {
	var newest record.Record
	if isFound, err := r.files.findNewestEvent(query.Keys.Start, r.keys.GetHead(query.Keys.Start), query, &newest); !isFound {
		return err
	}
	isInRange := func(candidate *record.Record) bool { return candidate.Revision >= query.MinRevision }
	if query.Descending {
		return r.files.walkChain(newest, func(current *record.Record) bool {
			return isInRange(current) && output.addAddress(current.Address)
		})
	}
	var before record.Record
	oldest := newest
	if _, err := r.files.rewindChain(&oldest, &before, isInRange); err != nil {
		return err
	}
	var addresses []record.Address
	for firstSequence := oldest.Sequence; firstSequence <= newest.Sequence; firstSequence += chainChunkSize {
		last, lastSequence := newest, min(firstSequence+chainChunkSize-1, newest.Sequence)
		isAtOrAfterLast := func(candidate *record.Record) bool { return candidate.Sequence >= lastSequence }
		if _, err := r.files.rewindChain(&last, &before, isAtOrAfterLast); err != nil {
			return err
		}
		addresses = addresses[:0]
		err := r.files.walkChain(last, func(current *record.Record) bool {
			addresses = append(addresses, current.Address)
			return current.Sequence > firstSequence
		})
		if err != nil || !addInReverse(output, addresses) {
			return err
		}
	}
	return nil
}

// walkChain visits current and its predecessors. visit returns false at the latest for the first record at or below
// the base revision.
func (s *fileSet) walkChain(current record.Record, visit func(*record.Record) bool) error {
	for visit(&current) && s.hasPrevious(&current) {
		if err := s.readRecord(current.PreviousAddress, &current); err != nil {
			return err
		}
	}
	return nil
}

// loadEvent fills task with the event at its address, unless query omits it.
func (r *reader) loadEvent(task *loadTask, query *storage.EventQuery, memory *chunkAllocator) (err error) {
	s, cache, withPrevious := r.files, &r.engine.eventValues, query.WithPrevious
	var current, previous record.Record
	if err := s.readRecord(task.address, &current); err != nil || query.DeletionsOnly && current.IsPut() {
		return err
	}
	event := &task.event
	task.header = current.RevisionHeader
	if query.AcceptsDelta != nil {
		event.Current = newKeyValue(&current, false, memory.allocateBytes)
		acceptsDelta := query.AcceptsDelta(event.Current.Key)
		if acceptsDelta && current.IsPut() && current.Encoding == record.FromPrevious {
			event.Delta = current.Payload
			return nil
		}
		withPrevious = withPrevious && !acceptsDelta
	}
	err = r.addValueWork(task, &current)
	if err != nil {
		return err
	}
	event.Current = newKeyValue(&current, true, memory.allocateBytes)
	if withPrevious && current.Kind != record.Create && s.hasPrevious(&current) {
		if err := s.readRecord(current.PreviousAddress, &previous); err != nil {
			return err
		}
		err = r.addValueWork(task, &previous)
		if err != nil {
			return err
		}
		event.Previous = newKeyValue(&previous, true, memory.allocateBytes)
		if err := s.decodeValue(&previous, event.Previous.Value, cache); err != nil {
			return err
		}
	}
	if !current.IsPut() {
		return nil
	}
	if withPrevious && current.Encoding == record.FromPrevious {
		err = applyDelta(event.Current.Value, event.Previous.Value, current.Payload, current.Address)
	} else {
		err = s.decodeValue(&current, event.Current.Value, cache)
	}
	if err == nil && current.Encoding != record.Raw {
		cache.addIfHot(&current, event.Current.Value)
	}
	return err
}
