package archive

import (
	"cmp"
	"context"
	"errors"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	// A span ends once its events have tableBytes, or after defaultSpanPointCount points. That bounds the memory of the
	// archiver, and the files of changes that a reader needs for the points that have no table yet.
	tableBytes            = 24 << 20
	defaultSpanPointCount = 512
	tableConcurrency      = 3
)

// errPurgeRequested reports a table that is not stored, because the purge deletes its points.
var errPurgeRequested = errors.New("a purge was requested after the table's first point")

// pendingTable is a table that is being built and uploaded.
type pendingTable struct {
	// table and err are valid once done is closed.
	done  chan struct{}
	table Table
	err   error
}

// pageBuffer holds the events of consecutive pages: first those in tables, and then the others.
type pageBuffer struct {
	tables    []*pendingTable
	pages     [][]byte
	sizeBytes int
}

// indexer writes the changes a second time, in key order. An archiver has no private key, so it builds the tables from
// the pages in its memory. The points that it loses in a failure stay readable from their files of changes.
//
// Its methods are called by the goroutine that archives points.
type indexer struct {
	*archiver
	// ctx outlives the archiver's, so that the last span is stored at a shutdown.
	ctx context.Context
	// committed has the pages of the points of span, and current those of the point that is being uploaded.
	span               span
	spanChecksum       string
	committed, current pageBuffer
	builders           errgroup.Group
	spanWriters        sync.WaitGroup
	// spanPurgeCount is the result of countPassedPurges at the first point of span.
	spanPurgeCount int64
	// clusterVersion is that of the first point of span.
	clusterVersion clusterversion.Version
}

// addPage blocks while tableConcurrency tables are pending.
func (x *indexer) addPage(page []byte) {
	x.current.pages, x.current.sizeBytes = append(x.current.pages, page), x.current.sizeBytes+len(page)
	if x.current.sizeBytes >= tableBytes {
		x.finishSpan() // The point may yet fail, so it shares no table with committed ones.
		x.startTable(&x.current, x.getNextSequence(), x.countPassedPurges())
	}
}

// discardPoint forgets the pages since the last commitPoint. Their tables expire.
func (x *indexer) discardPoint() { x.current = pageBuffer{} }

// commitPoint adds manifest, whose events follow previousRevision and were passed to addPage, to the span. state is
// that of its point.
func (x *indexer) commitPoint(manifest *Manifest, previousRevision int64, state []byte) {
	if manifest.Sequence != x.span.lastSequence+1 || manifest.Base != nil {
		x.finishSpan()
	}
	if x.span.firstSequence == 0 {
		x.span = span{firstSequence: manifest.Sequence, previousRevision: previousRevision}
		x.spanPurgeCount = x.countPassedPurges()
		x.clusterVersion = mvcc.GetStateVersion(state)
	}
	x.span.lastSequence, x.span.lastRevision, x.spanChecksum = manifest.Sequence, manifest.Revision, manifest.Checksum
	x.committed = pageBuffer{
		x.current.tables, append(x.committed.pages, x.current.pages...), x.committed.sizeBytes + x.current.sizeBytes,
	}
	x.discardPoint()
	pointCount := int(x.span.lastSequence - x.span.firstSequence + 1)
	if len(x.committed.tables) > 0 || x.committed.sizeBytes >= tableBytes ||
		pointCount >= cmp.Or(x.SpanPointCount, defaultSpanPointCount) {
		x.finishSpan()
	}
}

// startTable moves the pages of buffer to a table that expires with the point sequence. They follow purgeCount purges.
func (x *indexer) startTable(buffer *pageBuffer, sequence, purgeCount int64) {
	if buffer.sizeBytes == 0 {
		return
	}
	pages, sizeBytes, pending := buffer.pages, buffer.sizeBytes, &pendingTable{done: make(chan struct{})}
	writer := &tableWriter{recipients: x.Recipients, encoder: tableEncoder, marksPutOnlyBlocks: x.clusterVersion.Has(clusterversion.PutOnlyBlocks)}
	if buffer == &x.current || len(buffer.tables) > 0 {
		writer.encoder = fastEncoder
	}
	*buffer = pageBuffer{tables: append(buffer.tables, pending)}
	x.builders.Go(func() error {
		defer close(pending.done)
		events, err := decodePages(pages...)
		if pending.err = err; err != nil {
			return nil
		}
		writer.stored.Grow(sizeBytes + sizeBytes/16) // Ciphertext does not compress.
		for _, event := range sortByKey(events) {
			writer.appendEvent(event)
		}
		minRevision, maxRevision := events[0].Revision, events[len(events)-1].Revision
		if pending.err = x.checkNoLaterPurge(x.ctx, purgeCount); pending.err != nil {
			return nil
		}
		pending.table, pending.err = x.uploadTable(x.ctx, sequence, writer)
		pending.table.MinRevision, pending.table.MaxRevision = minRevision, maxRevision
		return nil
	})
}

func decodePages(pages ...[]byte) (_ []changepage.Event, err error) {
	count := 0
	for _, page := range pages {
		count += changepage.CountEvents(page)
	}
	events := make([]changepage.Event, 0, count)
	for _, page := range pages {
		if events, err = changepage.DecodePage(events, page); err != nil {
			return nil, err
		}
	}
	return events, nil
}

// finishSpan stores the committed pages and their index in the background.
func (x *indexer) finishSpan() {
	if x.span.firstSequence == 0 {
		return
	}
	x.startTable(&x.committed, x.span.firstSequence, x.spanPurgeCount)
	index, tables := spanIndex{Key: x.span.formatKey(), ManifestChecksum: x.spanChecksum}, x.committed.tables
	x.span, x.committed = span{}, pageBuffer{}
	x.spanWriters.Go(func() {
		if err := x.writeIndex(index, tables); err != nil && !errors.Is(err, errPurgeRequested) {
			x.recordFailure(x.ctx, "cannot index points, so reads of their history will be slower", err)
		}
	})
}

func (x *indexer) writeIndex(index spanIndex, tables []*pendingTable) error {
	for _, pending := range tables {
		if <-pending.done; pending.err != nil {
			return pending.err
		}
		index.Tables = append(index.Tables, pending.table)
	}
	content, _, err := encodeChecksummed(index)
	if err != nil {
		return err
	}
	return x.createObject(x.ctx, index.Key, content)
}

// flushSpan returns once nothing of the earlier points remains to be stored.
func (x *indexer) flushSpan() {
	x.finishSpan()
	x.spanWriters.Wait()
	_ = x.builders.Wait() // Each table has its own error.
}
