package segment

import (
	"errors"
	"fmt"
	"io"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/cpucache"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// markIntervalBytes is the distance between marks, and so the length of the scan that finds a revision.
const markIntervalBytes = 16 << 10

// prefetchedRecordBytes covers a typical record that is not raw.
const prefetchedRecordBytes = 448

// mark gives the revision of the record at an address.
type mark struct {
	address  record.Address
	revision kv.Revision
}

func countMarksBelow(marks []mark, address record.Address) int {
	return sort.Search(len(marks), func(position int) bool { return marks[position].address >= address })
}

// dataFile holds the records, or some of the records, of the address range [start, end).
type dataFile struct {
	storedFile
	start      record.Address
	dictionary *dictionary
	// end and marks grow while the file is the active log file. The first record always has a mark.
	end   atomic.Uint64
	marks atomic.Pointer[[]mark]
	// nextMarkOffset is the offset from which the next record gets a mark.
	nextMarkOffset int64
	// lastHeader is the header of the last record. Only the writer reads it before the file is sealed.
	lastHeader kv.RevisionHeader
	// Likewise, mix and sealBaseRevision are for describeDataFile. Open does not restore those of a sealed file.
	mix              valueMix
	sealBaseRevision kv.Revision
	// allowsSummary reports that the log file was sealed with clusterversion.FileSummaries.
	allowsSummary bool
	// summaryBytes is the size of the summary, or zero. It is set before a manifest names the file, and read only after that.
	summaryBytes int64
	// hasDeletion reports that the active log file has a tombstone.
	hasDeletion bool
	// filter is nil until the file is complete, and can stay so.
	filter atomic.Pointer[keyFilter]
	// keyOrders maps the start and end address of a span to its *keyOrder.
	keyOrders sync.Map

	// table is set only in a packed file. In a log file, a record's offset is its address minus start.
	table *recordTable
	// logTable is the table in the footer of a raw log file, once loadTable has read it. Only jobs use it.
	logTable *recordTable
}

func newDataFile(start record.Address, dictionary *dictionary) *dataFile {
	file := &dataFile{start: start, dictionary: dictionary}
	file.end.Store(uint64(start))
	file.marks.Store(new([]mark))
	return file
}

func (f *dataFile) getEnd() record.Address { return record.Address(f.end.Load()) }

func (f *dataFile) getMarks() []mark { return *f.marks.Load() }

func (f *dataFile) isPacked() bool { return f.table != nil }

// getRecordBytes returns the size of the file without its footer.
func (f *dataFile) getRecordBytes() int64 {
	if f.isPacked() {
		return f.table.end.fileOffset
	}
	return int64(f.getEnd() - f.start)
}

// trackRecord updates the marks, lastHeader, mix and hasDeletion for the record that is added next.
func (f *dataFile) trackRecord(added *record.Record) {
	// Marks are spaced by offset: the addresses of a packed file get sparser with age, until each would have a mark.
	offset := int64(added.Address - f.start)
	if f.isPacked() {
		offset = f.getRecordBytes()
	}
	if offset >= f.nextMarkOffset {
		f.nextMarkOffset = offset + markIntervalBytes
		extended := append(f.getMarks(), mark{address: added.Address, revision: added.Revision}) //nolint:gocritic // Readers keep the old length.
		f.marks.Store(&extended)
	}
	f.lastHeader = added.RevisionHeader
	f.hasDeletion = f.hasDeletion || added.Kind == record.Delete
	f.mix.addRecord(added)
}

// findEntry returns the entry of the record at address in table, which is that of the file.
func (f *dataFile) findEntry(table *recordTable, address record.Address) (found tableEntry, err error) {
	table.scanEntries(address, func(entry tableEntry) bool {
		found = entry
		return false
	})
	if found.address != address {
		return found, fmt.Errorf("file %s has no record at address %d: %w", f.name, address, storage.ErrCorrupt)
	}
	return found, nil
}

// findOffset returns the offset of the record at address.
func (f *dataFile) findOffset(address record.Address) (int64, error) {
	if !f.isPacked() {
		return int64(address - f.start), nil
	}
	entry, err := f.findEntry(f.table, address)
	return entry.offset, err
}

// recordLocation is where the record at address is stored.
type recordLocation struct {
	file    *dataFile
	offset  int64
	address record.Address
	// requestedEnd is the result of requestFrame.
	requestedEnd int64
}

func (l recordLocation) readRecord(output *record.Record) error {
	if l.requestedEnd != 0 {
		l.file.waitForFrame(l.offset, l.requestedEnd)
	}
	_, err := l.file.decodeRecord(l.offset, l.address, output)
	return err
}

// prefetchRecord returns the location of the record at address, and prefetches its start from memory or the disk.
func (f *dataFile) prefetchRecord(address record.Address) (recordLocation, error) {
	offset, err := f.findOffset(address)
	if err != nil {
		return recordLocation{}, err
	}
	if content := f.content.Load(); content != nil {
		cpucache.PrefetchBytes((*content)[min(offset, int64(len(*content))):], prefetchedRecordBytes)
	}
	return recordLocation{file: f, offset: offset, address: address, requestedEnd: f.requestFrame(offset)}, nil
}

// readRecord decodes the record at address into output.
func (f *dataFile) readRecord(address record.Address, output *record.Record) error {
	location, err := f.prefetchRecord(address)
	if err != nil {
		return err
	}
	return location.readRecord(output)
}

func (f *dataFile) decodeRecord(offset int64, address record.Address, output *record.Record) (frameBytes int, err error) {
	frame, err := f.readFrame(offset)
	if err == nil {
		frameBytes, err = output.Decode(frame, address, &f.dictionary.Dictionary)
	}
	if err != nil {
		return 0, fmt.Errorf("read record at offset %d of %s: %w", offset, f.name, err)
	}
	return frameBytes, nil
}

// scanRecords visits the file's records with addresses in [start, end). In a log file, start is a record boundary.
func (f *dataFile) scanRecords(start, end record.Address, visit func(*record.Record) bool) (shouldContinue bool, err error) {
	var current record.Record
	var window scanWindow
	if f.isPacked() {
		shouldContinue = true
		f.table.scanEntries(start, func(entry tableEntry) bool {
			if entry.address >= end {
				return false
			}
			window.advanceTo(&f.storedFile, entry.offset)
			_, err = f.decodeRecord(entry.offset, entry.address, &current)
			shouldContinue = err == nil && visit(&current)
			return shouldContinue
		})
		return shouldContinue, err
	}
	for address, end := max(start, f.start), min(end, f.getEnd()); address < end; {
		window.advanceTo(&f.storedFile, int64(address-f.start))
		frameBytes, err := f.decodeRecord(int64(address-f.start), address, &current)
		if err != nil || !visit(&current) {
			return false, err
		}
		address += record.Address(frameBytes)
	}
	return true, nil
}

// findLastMark returns the last mark that satisfies isBefore, which is true for a non-empty prefix of the marks.
func (f *dataFile) findLastMark(isBefore func(mark) bool) mark {
	marks := f.getMarks()
	return marks[sort.Search(len(marks), func(position int) bool { return !isBefore(marks[position]) })-1]
}

// readExactly fills buffer from offset. A short file is corrupt, because every length is recorded before it is used.
func readExactly(reader io.ReaderAt, buffer []byte, offset int64) error {
	readBytes, err := reader.ReadAt(buffer, offset)
	switch {
	case readBytes == len(buffer):
		return nil
	case errors.Is(err, io.EOF):
		return fmt.Errorf("file ends before offset %d: %w", offset+int64(len(buffer)), storage.ErrCorrupt)
	default:
		return vfs.WrapDamage(err, storage.ErrCorrupt)
	}
}
