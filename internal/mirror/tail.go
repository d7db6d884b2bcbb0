package mirror

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// maxCatchUpAttempts bounds the tails that one load may lose.
	maxCatchUpAttempts = 16
	// tailEventBytes is the memory of a parsed event, apart from its encoding.
	tailEventBytes = 384
	// prefetchEventCount is small enough that few of those events share a key, whose later ones are built serially.
	prefetchEventCount = 512
)

// eventTail collects the subscription's events for a load that is about to finish. With it, the load becomes current
// without a call of the Source during which watchers would have to wait.
type eventTail struct {
	keys kv.Range
	// events has every received event of keys above revision.
	revision  kv.Revision
	events    []*wire.DeltaEvent
	sizeBytes int
}

// extendTail requires applyMutex.
func (c *Cache) extendTail(received *wire.DeltaEvent, encodedBytes int) {
	tail := c.tail
	if tail == nil || kv.Revision(received.ModRevision) <= tail.revision || !tail.keys.Contains(received.Key) {
		return
	}
	tail.events, tail.sizeBytes = append(tail.events, received), tail.sizeBytes+tailEventBytes+encodedBytes
	if tail.sizeBytes > c.config.Memory.GetBytes(membudget.RecentEvents) {
		c.tail = nil
	}
}

// truncateTail removes what the next subscription repeats. It requires applyMutex.
func (c *Cache) truncateTail() {
	if c.tail == nil || !c.isContiguous {
		c.tail = nil
		return
	}
	c.tail.events = slices.DeleteFunc(c.tail.events, func(event *wire.DeltaEvent) bool { return kv.Revision(event.ModRevision) > c.revision })
}

// replaceTail returns the revision above which tail, which may be nil, receives events.
func (c *Cache) replaceTail(tail *eventTail) kv.Revision {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	if tail != nil {
		tail.revision = c.eventRevision
	}
	c.tail = tail
	c.truncateTail()
	return c.eventRevision
}

// catchUp reads the changes before a tail from the Source, and then activates the mirror with those of the tail.
func (l *Load) catchUp(ctx context.Context) error {
	defer l.cache.replaceTail(nil)
	for range maxCatchUpAttempts {
		err := l.copyEvents(ctx, l.cache.replaceTail(&eventTail{keys: l.keys}))
		if err == nil {
			err = l.finishStep()
		}
		if err != nil {
			return err
		}
		err = l.drainTail()
		if !errors.Is(err, ErrInterrupted) {
			return err
		}
	}
	return ErrInterrupted
}

func (l *Load) copyEvents(ctx context.Context, maxRevision kv.Revision) error {
	keys := kv.RangeSet{l.keys}
	reader := pageReader{config: &l.cache.config, source: l.cache.config.Source, request: &deltapb.ReadEventsRequest{
		Selection: wire.EncodeSelection(wire.Selection{Keys: keys, HeldKeys: keys}), MinRevision: int64(l.revision + 1), MaxRevision: int64(maxRevision),
	}}
	// One page for each round trip can be less than the writes.
	reader.readAheadBytes = l.cache.config.Memory.GetBytes(membudget.ReplayedEvents) / minReadAheadDivisor
	for reader.hasMorePages() {
		events, err := reader.readPage(ctx)
		if err == nil {
			err = l.storeEvents(events)
		}
		if err != nil {
			return err
		}
	}
	l.revision = max(l.revision, maxRevision)
	return nil
}

// drainTail appends the tail without applyMutex for as long as it gets shorter, and activates the mirror with the rest.
func (l *Load) drainTail() error {
	for previousCount := math.MaxInt; ; {
		events, revision, err := l.takeTailOrActivate(previousCount)
		if len(events) == 0 {
			return err
		}
		err = l.appendEvents(events, revision)
		if err != nil {
			return err
		}
		previousCount = len(events)
	}
}

// takeTailOrActivate returns the tail, which ends at revision, if it has events and fewer than previousCount. Otherwise it
// replaces the mirrors within the range.
func (l *Load) takeTailOrActivate(previousCount int) (events []*wire.DeltaEvent, revision kv.Revision, err error) {
	c := l.cache
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	if c.tail == nil || max(c.eventRevision, l.revision) != c.revision || c.boundaries.PurgeRevision != l.purgeRevision {
		return nil, 0, ErrInterrupted
	}
	events, c.tail = c.tail.events, &eventTail{keys: l.keys, revision: c.revision}
	if len(events) > 0 && len(events) < previousCount {
		return events, c.revision, nil
	}
	err = l.appendEvents(events, c.revision)
	if err == nil {
		l.nextBase = revisionMark{c.revision, c.config.Clock.ReadMonotonic()}
		c.replaceMirrors(func(m *mirror) bool { return l.keys.ContainsRange(m.keys) }, l.mirror)
	}
	return nil, 0, err
}

// appendEvents advances the mirror to revision. It skips the events that an earlier attempt has read from the Source.
func (l *Load) appendEvents(events []*wire.DeltaEvent, revision kv.Revision) error {
	isStored := func(received *wire.DeltaEvent) bool { return kv.Revision(received.ModRevision) <= l.revision }
	err := l.storeEvents(slices.DeleteFunc(events, isStored))
	if err != nil {
		return err
	}
	l.revision = revision
	return l.engine.Publish()
}

// storeEvents appends events, whose values the engine builds in parallel.
func (l *Load) storeEvents(events []*wire.DeltaEvent) error {
	for chunk := range slices.Chunk(events, prefetchEventCount) {
		l.engine.Prefetch(newPrefetchQuery(chunk))
		for _, received := range chunk {
			_, err := l.appendEvent(received)
			if err != nil {
				return err
			}
		}
	}
	return nil
}
