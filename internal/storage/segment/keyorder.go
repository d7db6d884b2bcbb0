package segment

import (
	"bytes"
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// marksPerSpan makes a span about 1 MiB of a log file.
	marksPerSpan = 64
	// spanDivisor is the ratio between the sizes of the shorter spans that cover an incomplete one.
	spanDivisor = 8
	// A scan uses key orders once it has read minSampleCount records, and fewer than one in sparseRatio matched.
	minSampleCount = 32
	sparseRatio    = 8
	// It needs none for a span of which the key filter selects at most maxSparseBlockCount blocks.
	maxSparseBlockCount   = 4
	maxUnorderedScanCount = 3
)

// keyOrder lists the records of one span of a log file in key order, so that a scan of a narrow key range reads only
// its own records. Without it, hundreds of lagging watchers would each read the whole log, more slowly than it grows.
// Building it takes as long as several scans, so the first maxUnorderedScanCount do without. It takes
// 4 bytes per record and lives as long as its file.
type keyOrder struct {
	start, end record.Address
	scanCount  atomic.Int64

	mutex sync.Mutex
	// offsets are relative to start. They are nil until built, and immutable afterwards.
	offsets []uint32
}

// scanKeyRange visits the records of the query's keys with addresses in [start, end), until visit returns false.
func (r *reader) scanKeyRange(query storage.EventQuery, start, end record.Address, visit func(*record.Record) bool) error {
	var key []byte
	scannedCount, matchCount, isStopped := 0, 0, false
	visitIfMatch := func(current *record.Record) bool {
		scannedCount++
		if key = current.AppendKey(key[:0]); current.Kind != record.EmptyRevision && query.MatchesKey(key) {
			matchCount++
			isStopped = !visit(current)
		}
		return !isStopped
	}
	sparseStart := end
	err := r.files.scanRecords(start, end, func(current *record.Record) bool {
		if scannedCount >= minSampleCount && matchCount*sparseRatio < scannedCount {
			sparseStart = current.Address
			return false
		}
		return visitIfMatch(current)
	})
	if err != nil {
		return err
	}
	filterErr := r.visitBlockSets(hashRequiredComponents(&query), sparseStart, end, false, func(blocks blockSet) bool {
		file, scannedEnd := blocks.file, sparseStart
		return blocks.visitBlocks(sparseStart, end, false, func(blockStart, blockEnd record.Address) bool {
			if blockStart < scannedEnd {
				return true
			}
			var order *keyOrder
			if !file.isPacked() && !blocks.isSpanSparse(blockStart) {
				order = r.findKeyOrder(file, blockStart)
			}
			switch {
			case order == nil:
				_, err = file.scanRecords(blockStart, blockEnd, visitIfMatch)
			case order.scanCount.Add(1) <= maxUnorderedScanCount:
				_, err = file.scanRecords(blockStart, min(end, order.end), visitIfMatch)
				scannedEnd = order.end
			default:
				err, scannedEnd = order.scanKeyRange(file, query.Keys, blockStart, end, visitIfMatch), order.end
			}
			return err == nil && !isStopped
		})
	})
	return cmp.Or(filterErr, err)
}

// isSpanSparse reports whether the set has at most maxSparseBlockCount blocks of the longest span that holds address.
func (s blockSet) isSpanSparse(address record.Address) bool {
	if s.bitmap == nil {
		return false
	}
	firstByte := (countMarksBelow(s.marks, address+1) - 1) / marksPerSpan * marksPerSpan / 8
	return countSetBits(s.bitmap[firstByte:min(firstByte+marksPerSpan/8, len(s.bitmap))]) <= maxSparseBlockCount
}

// findKeyOrder returns the key order of the longest span that holds address and is completely visible to the reader.
// It returns nil if there is none. file is a log file.
func (r *reader) findKeyOrder(file *dataFile, address record.Address) *keyOrder {
	marks := file.getMarks()
	markIndex := countMarksBelow(marks, address+1) - 1
	for markCount := marksPerSpan; markCount > 0; markCount /= spanDivisor {
		first := markIndex - markIndex%markCount
		start, end := marks[first].address, file.getEnd()
		if first+markCount < len(marks) {
			end = marks[first+markCount].address
		} else if file == r.files.getActiveFile() {
			continue
		}
		if end <= r.log.End {
			order, _ := file.keyOrders.LoadOrStore([2]record.Address{start, end}, &keyOrder{start: start, end: end})
			return order.(*keyOrder)
		}
	}
	return nil
}

// scanKeyRange visits the span's records of keys with addresses in [start, end), in address order.
func (o *keyOrder) scanKeyRange(
	file *dataFile, keys kv.Range, start, end record.Address, visit func(*record.Record) bool,
) error {
	offsets, err := o.getOffsets(file)
	var current record.Record
	var key []byte
	countKeysBelow := func(bound []byte) int {
		return sort.Search(len(offsets), func(position int) bool {
			if err == nil {
				err = file.readRecord(o.start+record.Address(offsets[position]), &current)
			}
			if err != nil {
				return true
			}
			key = current.AppendKey(key[:0])
			return bytes.Compare(key, bound) >= 0
		})
	}
	offsets = offsets[countKeysBelow(keys.Start):]
	if len(keys.End) > 0 {
		offsets = offsets[:countKeysBelow(keys.End)]
	}
	if err != nil {
		return err
	}
	for _, offset := range slices.Sorted(slices.Values(offsets)) {
		if address := o.start + record.Address(offset); start <= address && address < end {
			if err := file.readRecord(address, &current); err != nil || !visit(&current) {
				return err
			}
		}
	}
	return nil
}

func (o *keyOrder) getOffsets(file *dataFile) ([]uint32, error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.offsets != nil {
		return o.offsets, nil
	}
	type entry struct {
		keyStart, keyEnd int
		offset           uint32
	}
	var keys []byte
	var entries []entry
	_, err := file.scanRecords(o.start, o.end, func(current *record.Record) bool {
		keyStart := len(keys)
		keys = current.AppendKey(keys)
		entries = append(entries, entry{keyStart, len(keys), uint32(current.Address - o.start)})
		return true
	})
	if err != nil {
		return nil, err
	}
	slices.SortFunc(entries, func(a, b entry) int {
		return bytes.Compare(keys[a.keyStart:a.keyEnd], keys[b.keyStart:b.keyEnd])
	})
	offsets := make([]uint32, len(entries))
	for position, entry := range entries {
		offsets[position] = entry.offset
	}
	o.offsets = offsets
	return offsets, nil
}
