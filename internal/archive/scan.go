package archive

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// mergeBlockCount is the most blocks of one run that a step of ScanKeys merges.
const mergeBlockCount = 16

// newBlockFilter returns a function that rejects only blocks without a key that contains text.
func newBlockFilter(text []byte) func(*block) bool {
	hashes := appendComponentHashes(nil, text)
	return func(listed *block) bool {
		return !slices.ContainsFunc(hashes, func(hash uint32) bool {
			_, isFound := slices.BinarySearch(listed.componentHashes, hash)
			return !isFound
		})
	}
}

// GetValueSize returns the size of the value of event, also if it has only a delta.
func GetValueSize(event *changepage.Event) (int, error) {
	if event.IsDelta {
		return delta.GetTargetSize(event.Payload, maxValueBytes)
	}
	return len(event.Payload), nil
}

// ScanEvents yields the events of query after OldestRevision, newest first. They must not be modified. Of query it uses
// Keys, KeyContains, MinRevision, MaxRevision, BeforeKey and DeletionsOnly. BeforeKey must be empty or have an event in
// MaxRevision.
func (p *Period) ScanEvents(ctx context.Context, query storage.EventQuery) iter.Seq2[*changepage.Event, error] {
	query.MinRevision = max(query.MinRevision, p.OldestRevision+1)
	return func(yield func(*changepage.Event, error) bool) {
		isSkipping, mayContain := len(query.BeforeKey) > 0, newBlockFilter(query.KeyContains)
		isNeeded := func(listed *block) bool { return (!query.DeletionsOnly || !listed.hasOnlyPuts) && mayContain(listed) }
		for runs, err := range p.listRuns(ctx, query.MinRevision, query.MaxRevision, nil) {
			if err != nil {
				yield(nil, err)
				return
			}
			for blocks, err := range p.history.readRuns(ctx, runs, query.Keys, isNeeded) {
				if err != nil {
					yield(nil, err)
					return
				}
				for _, event := range selectEvents(blocks, &query) {
					if isSkipping && event.Revision == query.MaxRevision {
						isSkipping = !bytes.Equal(event.Key, query.BeforeKey)
					} else if !yield(event, nil) {
						return
					}
				}
			}
		}
	}
}

// selectEvents returns the matches in the blocks of one run, newest first.
func selectEvents(blocks [][]*changepage.Event, query *storage.EventQuery) (selected []*changepage.Event) {
	for _, events := range blocks {
		for _, event := range events {
			if query.MinRevision <= event.Revision && event.Revision <= query.MaxRevision &&
				(event.Version == 0 || !query.DeletionsOnly) && bytes.Contains(event.Key, query.KeyContains) {
				selected = append(selected, event)
			}
		}
	}
	slices.SortFunc(selected, func(a, b *changepage.Event) int {
		return cmp.Or(cmp.Compare(b.Revision, a.Revision), cmp.Compare(b.IndexInRevision, a.IndexInRevision))
	})
	return selected
}

// ScanKeys yields, in key order, the last event of each key that contains text and is live at revision, which must be
// readable. The events must not be modified, and may lack their commit time.
func (p *Period) ScanKeys(
	ctx context.Context, keys kv.Range, text []byte, revision kv.Revision,
) iter.Seq2[*changepage.Event, error] {
	return func(yield func(*changepage.Event, error) bool) {
		base, isNeeded := p.findBase(revision), newBlockFilter(text)
		var runs []run
		for batch, err := range p.listRuns(ctx, kv.Revision(base.Revision)+1, revision, base) {
			if runs = append(runs, batch...); err != nil {
				yield(nil, err)
				return
			}
		}
		for remaining := keys; !remaining.IsEmpty(); {
			step := limitRange(runs, remaining, isNeeded)
			lastEvents, err := p.findLastEvents(ctx, runs, step, isNeeded, revision)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, key := range slices.Sorted(maps.Keys(lastEvents)) {
				if event := lastEvents[key]; event.Version != 0 && bytes.Contains(event.Key, text) &&
					!yield(event, nil) {
					return
				}
			}
			if remaining.Start = step.End; len(step.End) == 0 {
				return
			}
		}
	}
}

// limitRange returns the start of keys in which no run has more than about mergeBlockCount needed blocks.
func limitRange(runs []run, keys kv.Range, isNeeded func(*block) bool) kv.Range {
	for _, listed := range runs {
		index, endIndex := findBlocks(listed.blocks, keys)
		for count := 0; index < endIndex-1; index++ {
			if !isNeeded(&listed.blocks[index]) {
				continue
			}
			// The next block starts inside keys, so this one ends inside them.
			if count++; count == mergeBlockCount {
				keys.End = kv.NewKeyRange(listed.blocks[index].lastKey).End
				break
			}
		}
	}
	return keys
}

func (p *Period) findLastEvents(
	ctx context.Context, runs []run, keys kv.Range, isNeeded func(*block) bool, revision kv.Revision,
) (map[string]*changepage.Event, error) {
	lastEvents := map[string]*changepage.Event{}
	for blocks, err := range p.history.readRuns(ctx, runs, keys, isNeeded) {
		if err != nil {
			return nil, err
		}
		for _, events := range blocks {
			for _, event := range slices.Backward(events) {
				last := lastEvents[string(event.Key)]
				if event.Revision <= revision && (last == nil || last.Revision < event.Revision) {
					lastEvents[string(event.Key)] = event
				}
			}
		}
	}
	return lastEvents, nil
}
