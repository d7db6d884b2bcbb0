package lease

import (
	"iter"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// pageRecordCount trades the pointers that a capture copies against the bytes that the next change of a page copies.
const pageRecordCount = 128

// Record is the part of a lease that a checkpoint stores.
type Record struct {
	ID         kv.LeaseID
	TTLSeconds int64
	// GrantRevision was current at the grant. It is zero for a lease that was copied, or granted below version 3.
	GrantRevision kv.Revision
	Timer
}

type recordPage struct {
	// generation is that of the recordList when the page was allocated. Snapshots share older pages.
	generation uint64
	records    [pageRecordCount]Record
}

// Snapshot is an immutable list of records, which any goroutine can read. The zero value is empty.
type Snapshot struct {
	pages       []*recordPage
	recordCount int
}

// NewSnapshot returns a snapshot with copies of records.
func NewSnapshot(records []Record) Snapshot {
	var list recordList
	for _, record := range records {
		list.appendRecord(record)
	}
	return list.Snapshot
}

// CountRecords returns the number of leases.
func (s Snapshot) CountRecords() int { return s.recordCount }

// IterateRecords yields the records, which must not be modified, in an order that Table.LoadLeases preserves.
func (s Snapshot) IterateRecords() iter.Seq[*Record] {
	return func(yield func(*Record) bool) {
		for index := range s.recordCount {
			if !yield(s.getRecord(index)) {
				return
			}
		}
	}
}

func (s Snapshot) getRecord(index int) *Record {
	return &s.pages[index/pageRecordCount].records[index%pageRecordCount]
}

// recordList holds a copy of the record of each lease in copy-on-write pages, so that a checkpoint can encode them
// on another goroutine. See journal/lease-checkpoints.md.
type recordList struct {
	Snapshot
	generation uint64
}

func (l *recordList) captureSnapshot() Snapshot {
	l.generation++
	return Snapshot{pages: slices.Clone(l.pages), recordCount: l.recordCount}
}

func (l *recordList) setRecord(index int, record Record) {
	page := &l.pages[index/pageRecordCount]
	if (*page).generation != l.generation {
		*page = &recordPage{generation: l.generation, records: (*page).records}
	}
	(*page).records[index%pageRecordCount] = record
}

func (l *recordList) appendRecord(record Record) (index int) {
	if l.recordCount == len(l.pages)*pageRecordCount {
		l.pages = append(l.pages, &recordPage{generation: l.generation})
	}
	l.setRecord(l.recordCount, record)
	l.recordCount++
	return l.recordCount - 1
}

// removeRecord overwrites the record at index with the last one, and returns the id of that.
func (l *recordList) removeRecord(index int) (movedID kv.LeaseID) {
	l.recordCount--
	last := *l.getRecord(l.recordCount)
	l.setRecord(index, last)
	// One empty page stays, so that alternating grants and revocations allocate none.
	if l.recordCount+2*pageRecordCount <= len(l.pages)*pageRecordCount {
		l.pages = slices.Delete(l.pages, len(l.pages)-1, len(l.pages))
	}
	return last.ID
}
