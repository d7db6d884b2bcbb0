package archive

import (
	"context"
	"iter"
	"slices"
	"sort"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// A scan looks at minSpanBatchCount spans, and then at that many times more, up to maxSpanBatchCount. So one that
	// ends early reads little, and a long one waits for few round trips.
	minSpanBatchCount = 8
	maxSpanBatchCount = 512
	blockConcurrency  = 64
	blocksPerProgress = 1024
)

// run is a table or, if that is nil, a file of changes. The events of a run follow those of the previous one, but the
// two can share a revision.
type run struct {
	table                    *Table
	file                     *File
	minRevision, maxRevision kv.Revision
	// blocks is set by loadBlockLists.
	blocks []block
}

// runBlock is a block of a table or, if that is nil, a whole file of changes.
type runBlock struct {
	block *block
	file  *File
}

// blockEvents is a decoded runBlock.
type blockEvents struct {
	// events has the stored order, and sorted that of the keys.
	events []changepage.Event
	sorted []*changepage.Event
}

func (h *History) readEvents(ctx context.Context, source runBlock) (blockEvents, error) {
	if source.block == nil {
		return loadCached(ctx, &h.cache, *source.file, func(ctx context.Context) (blockEvents, int, error) {
			file, err := h.archive.readChanges(ctx, *source.file)
			return blockEvents{file.events, sortByKey(file.events)}, file.sizeBytes + len(file.events)*entryBytes, err
		})
	}
	part := source.block.section
	return loadCached(ctx, &h.cache, part, func(ctx context.Context) (decoded blockEvents, _ int, _ error) {
		page, err := h.archive.readSection(ctx, part)
		if err != nil {
			return decoded, 0, err
		}
		decoded.events, err = decodePages(page)
		decoded.sorted = make([]*changepage.Event, 0, len(decoded.events))
		for index := range decoded.events {
			decoded.sorted = append(decoded.sorted, &decoded.events[index])
		}
		return decoded, len(page) + len(decoded.events)*entryBytes, h.archive.wrapError(part.key, err)
	})
}

func newTableRuns(tables []Table) (runs []run) {
	for index := range tables {
		table := &tables[index]
		runs = append(runs, run{table: table, minRevision: table.MinRevision, maxRevision: table.MaxRevision})
	}
	return runs
}

// readSpan returns the runs of listed, oldest first.
func (h *History) readSpan(ctx context.Context, listed listedSpan) ([]run, error) {
	return loadCached(ctx, &h.cache, listed, func(ctx context.Context) (runs []run, _ int, _ error) {
		if listed.isIndexed {
			tables, err := h.archive.readIndex(ctx, listed.span)
			return newTableRuns(tables), 2 * len(tables) * entryBytes, err
		}
		last, err := h.archive.readManifest(ctx, listed.lastSequence)
		if err != nil {
			return nil, 0, err
		}
		previousRevision := kv.Revision(listed.previousRevision)
		for manifest, err := range h.archive.readChain(ctx, listed.firstSequence, last) {
			if err != nil {
				return nil, 0, err
			}
			revision := kv.Revision(manifest.Revision)
			for index := 0; index < len(manifest.Changes) && revision > previousRevision; index++ {
				runs = append(runs, run{
					file: &manifest.Changes[index], minRevision: previousRevision + 1,
					maxRevision: revision,
				})
			}
			previousRevision = max(previousRevision, revision)
		}
		return runs, 2 * len(runs) * entryBytes, nil
	})
}

func (h *History) loadBlockLists(ctx context.Context, runs []run) error {
	readList := func(ctx context.Context, index int) ([]block, error) {
		table := runs[index].table
		if table == nil {
			return nil, nil
		}
		return loadCached(ctx, &h.cache, *table, func(ctx context.Context) ([]block, int, error) {
			return h.archive.readBlockList(ctx, table)
		})
	}
	index := 0
	for blocks, err := range loadInOrder(ctx, len(runs), blockConcurrency, readList) {
		if err != nil {
			return err
		}
		runs[index].blocks = blocks
		index++
	}
	return nil
}

// listRuns yields batches of the runs that can have revisions from minRevision to maxRevision, newest first, with their
// blocks. It then yields the keys of base, unless that is nil.
func (p *Period) listRuns(
	ctx context.Context, minRevision, maxRevision kv.Revision, base *Base,
) iter.Seq2[[]run, error] {
	return func(yield func([]run, error) bool) {
		spans := p.spans[sort.Search(len(p.spans), func(index int) bool {
			return kv.Revision(p.spans[index].lastRevision) >= minRevision
		}):]
		spans = spans[:sort.Search(len(spans), func(index int) bool {
			return kv.Revision(spans[index].previousRevision) >= maxRevision
		})]
		totalCount := len(spans)
		for count := minSpanBatchCount; len(spans) > 0; count = min(count*minSpanBatchCount, maxSpanBatchCount) {
			batch := spans[max(0, len(spans)-count):]
			runs, err := p.readSpans(ctx, batch, minRevision, maxRevision)
			if spans = spans[:len(spans)-len(batch)]; !yield(runs, err) || err != nil {
				return
			}
			if count == maxSpanBatchCount {
				p.history.reportProgress("Searched indexes of the archive", totalCount-len(spans), totalCount)
			}
		}
		if base != nil {
			runs := newTableRuns(base.Keys)
			yield(runs, p.history.loadBlockLists(ctx, runs))
		}
	}
}

func (h *History) reportProgress(activity string, doneCount, totalCount int) {
	h.progressMutex.Lock()
	defer h.progressMutex.Unlock()
	h.archive.reportProgress(activity, doneCount, totalCount)
}

// readSpans returns one batch of listRuns.
func (p *Period) readSpans(
	ctx context.Context, spans []listedSpan, minRevision, maxRevision kv.Revision,
) ([]run, error) {
	var runs []run
	readSpan := func(ctx context.Context, index int) ([]run, error) { return p.history.readSpan(ctx, spans[index]) }
	for spanRuns, err := range loadInOrder(ctx, len(spans), blockConcurrency, readSpan) {
		if err != nil {
			return nil, err
		}
		runs = append(runs, spanRuns...)
	}
	runs = slices.DeleteFunc(runs, func(r run) bool {
		return r.maxRevision < minRevision || r.minRevision > maxRevision
	})
	slices.Reverse(runs)
	return runs, p.history.loadBlockLists(ctx, runs)
}

// readRuns yields, for each of runs, the sorted events of its blocks that overlap keys and that isNeeded accepts. A
// file of changes counts as one such block.
func (h *History) readRuns(
	ctx context.Context, runs []run, keys kv.Range, isNeeded func(*block) bool,
) iter.Seq2[[][]*changepage.Event, error] {
	var (
		sources []runBlock
		// endIndexes has the end of each run's sources, if it has any.
		endIndexes []int
	)
	for _, listed := range runs {
		startCount := len(sources)
		if listed.table == nil {
			sources = append(sources, runBlock{file: listed.file})
		}
		for index, endIndex := findBlocks(listed.blocks, keys); index < endIndex; index++ {
			if isNeeded(&listed.blocks[index]) {
				sources = append(sources, runBlock{block: &listed.blocks[index]})
			}
		}
		if len(sources) > startCount {
			endIndexes = append(endIndexes, len(sources))
		}
	}
	readEvents := func(ctx context.Context, index int) (blockEvents, error) { return h.readEvents(ctx, sources[index]) }
	return func(yield func([][]*changepage.Event, error) bool) {
		var runEvents [][]*changepage.Event
		loadedCount, runIndex := 0, 0
		for loaded, err := range loadInOrder(ctx, len(sources), blockConcurrency, readEvents) {
			if err != nil {
				yield(nil, err)
				return
			}
			runEvents = append(runEvents, findEvents(loaded.sorted, keys))
			if loadedCount++; loadedCount%blocksPerProgress == 0 {
				h.reportProgress("Read blocks of the archive", loadedCount, len(sources))
			}
			if loadedCount == endIndexes[runIndex] {
				if !yield(runEvents, nil) {
					return
				}
				runEvents, runIndex = nil, runIndex+1
			}
		}
	}
}
