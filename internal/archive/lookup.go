package archive

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// Position is a key as of a revision.
type Position struct {
	Key      []byte
	Revision kv.Revision
}

// chain collects the events of a key from which its versions from minRevision to maxRevision follow.
type chain struct {
	key                      []byte
	minRevision, maxRevision kv.Revision
	mayBeInBlock             func(*block) bool
	// positionIndexes are in ascending order of revision.
	positionIndexes []int
	events          []*changepage.Event
	// first is the newest known event up to minRevision that is no delta.
	first *changepage.Event
}

// GetVersions returns the version at each of positions, whose revisions must be readable. It is the zero value for an
// absent key.
func (p *Period) GetVersions(ctx context.Context, positions []Position) ([]kv.KeyValue, error) {
	if len(positions) == 0 {
		return nil, nil
	}
	chains := newChains(positions)
	if err := p.collectEvents(ctx, slices.Clone(chains)); err != nil {
		return nil, err
	}
	versions := make([]kv.KeyValue, len(positions))
	for _, collected := range chains {
		if err := collected.buildVersions(positions, versions); err != nil {
			return nil, fmt.Errorf("%s: key %q: %w", p.history.archive.Store, collected.key, err)
		}
	}
	return versions, nil
}

// newChains returns a chain for each key of positions, in key order.
func newChains(positions []Position) (chains []*chain) {
	indexes := make([]int, len(positions))
	for index := range indexes {
		indexes[index] = index
	}
	slices.SortFunc(indexes, func(a, b int) int {
		return cmp.Or(bytes.Compare(positions[a].Key, positions[b].Key),
			cmp.Compare(positions[a].Revision, positions[b].Revision))
	})
	for _, index := range indexes {
		position := positions[index]
		if len(chains) == 0 || !bytes.Equal(chains[len(chains)-1].key, position.Key) {
			chains = append(chains, &chain{
				key: position.Key, minRevision: position.Revision, mayBeInBlock: newBlockFilter(position.Key),
			})
		}
		last := chains[len(chains)-1]
		last.maxRevision, last.positionIndexes = position.Revision, append(last.positionIndexes, index)
	}
	return chains
}

// findChains returns those of chains, which is in key order, from firstKey to lastKey.
func findChains(chains []*chain, firstKey, lastKey []byte) []*chain {
	chains = chains[sort.Search(len(chains), func(index int) bool {
		return bytes.Compare(chains[index].key, firstKey) >= 0
	}):]
	return chains[:sort.Search(len(chains), func(index int) bool {
		return bytes.Compare(chains[index].key, lastKey) > 0
	})]
}

// collectEvents reads back from the newest revision of pending, at most to a base, until each chain has its first
// event.
func (p *Period) collectEvents(ctx context.Context, pending []*chain) error {
	minRevision, maxRevision := p.LastRevision, p.OldestRevision
	for _, collected := range pending {
		minRevision, maxRevision = min(minRevision, collected.minRevision), max(maxRevision, collected.maxRevision)
	}
	base := p.findBase(minRevision)
	isNeeded := func(listed *block) bool {
		return slices.ContainsFunc(findChains(pending, listed.firstKey, listed.lastKey),
			func(c *chain) bool { return c.mayBeInBlock(listed) })
	}
	for runs, err := range p.listRuns(ctx, kv.Revision(base.Revision)+1, maxRevision, base) {
		if err != nil {
			return err
		}
		keys := kv.Range{Start: pending[0].key, End: kv.NewKeyRange(pending[len(pending)-1].key).End}
		for blocks, err := range p.history.readRuns(ctx, runs, keys, isNeeded) {
			if err != nil {
				return err
			}
			for _, sorted := range blocks {
				addEvents(pending, sorted)
			}
			if pending = slices.DeleteFunc(pending, func(c *chain) bool { return c.first != nil }); len(pending) == 0 {
				return nil
			}
		}
	}
	return nil
}

func addEvents(chains []*chain, sorted []*changepage.Event) {
	if len(sorted) == 0 {
		return
	}
	for _, c := range findChains(chains, sorted[0].Key, sorted[len(sorted)-1].Key) {
		index, _ := slices.BinarySearchFunc(sorted, c.key, compareKey)
		for ; index < len(sorted) && sorted[index].Revision <= c.maxRevision &&
			bytes.Equal(sorted[index].Key, c.key); index++ {
			event := sorted[index]
			if c.events = append(c.events, event); !event.IsDelta && event.Revision <= c.minRevision {
				c.first = event
			}
		}
	}
}

// buildVersions sets the elements of versions that belong to the chain.
func (c *chain) buildVersions(positions []Position, versions []kv.KeyValue) error {
	events := c.events
	if c.first != nil {
		// The entry in a base can repeat an event.
		events = slices.DeleteFunc(events, func(event *changepage.Event) bool {
			return event.Revision <= c.first.Revision && event != c.first
		})
	}
	slices.SortFunc(events, func(a, b *changepage.Event) int { return cmp.Compare(a.Revision, b.Revision) })
	var current kv.KeyValue
	for _, index := range c.positionIndexes {
		for ; len(events) > 0 && events[0].Revision <= positions[index].Revision; events = events[1:] {
			event := events[0]
			value, err := buildValue(event, current.Value)
			if event != c.first {
				err = cmp.Or(checkSuccession(event, current.Version), err)
			}
			if err != nil {
				return fmt.Errorf("revision %d: %w", event.Revision, err)
			}
			current = NewVersion(event, value)
		}
		versions[index] = current
	}
	return nil
}

// NewVersion returns the version that event writes, with value, or the zero value for a deletion.
func NewVersion(event *changepage.Event, value []byte) kv.KeyValue {
	if event.Version == 0 {
		return kv.KeyValue{}
	}
	return kv.KeyValue{
		Key: event.Key, Value: value, CreateRevision: event.CreateRevision, ModRevision: event.Revision,
		Version: event.Version, Lease: event.Lease,
	}
}
