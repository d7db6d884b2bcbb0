package mirror

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	// A mirror keeps between one and two historyIntervals of history, unless trimHistory shortens it.
	historyInterval = 5 * time.Minute
	// The hub keeps at most two evictionIntervals of events, so that the memory of a proxy follows their rate.
	evictionInterval = time.Second
	// disconnectionTimeout bounds how long the mirrors outlast a purge of which the cache cannot learn.
	disconnectionTimeout = time.Minute
)

// revisionMark records that revision was current at a monotonic time.
type revisionMark struct {
	revision kv.Revision
	time     time.Duration
}

// Maintain does one bounded step of the work on files, and reports whether more is pending. It expects a call every
// 100 ms otherwise. It retires a mirror that fails, and the largest while they exceed the budget.
func (c *Cache) Maintain() (hasMore bool, err error) {
	c.evictRecentEvents()
	c.scans.expireScans(c.config.Clock.ReadMonotonic())
	c.pages.expirePages()
	c.dropDisconnectedMirrors()
	err = c.removeDroppedMirrors()
	active := slices.DeleteFunc(slices.Clone(c.mirrors.Load().mirrors), (*mirror).isRetired)
	usages, total := make(map[*mirror]usage, len(active)), usage{}
	for _, m := range active {
		mirrorHasMore, mirrorErr := c.maintainMirror(m)
		hasMore, usages[m] = hasMore || mirrorHasMore, m.measureUsage()
		total = total.addUsage(usages[m])
		if mirrorErr != nil {
			err = errors.Join(err, c.retireFailedMirror(m, mirrorErr))
		}
	}
	c.growFiles(active, usages, total)
	return hasMore, errors.Join(err, c.trimHistory(active, usages, total), c.retireExcessMirrors(active, usages))
}

// retireExcessMirrors keeps the smallest of active that fit the budget together.
func (c *Cache) retireExcessMirrors(active []*mirror, usages map[*mirror]usage) error {
	slices.SortStableFunc(active, func(a, b *mirror) int { return cmp.Compare(usages[a].diskBytes, usages[b].diskBytes) })
	var total usage
	keptCount := slices.IndexFunc(active, func(m *mirror) bool {
		total = total.addUsage(usages[m])
		return !c.isWithinBudget(total)
	})
	if keptCount < 0 {
		return nil
	}
	excess := active[keptCount:]
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	c.retireMirrors(func(m *mirror) bool { return slices.Contains(excess, m) })
	return fmt.Errorf("drop the copies of %d ranges, of which the largest is %s: %w", len(excess), formatRange(excess[len(excess)-1].keys), errNoSpace)
}

func (c *Cache) dropDisconnectedMirrors() {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	switch {
	case c.endTime == nil || c.config.Clock.ReadMonotonic()-*c.endTime < disconnectionTimeout:
	case c.isSubscribed:
		c.retireMirrors(isAnyMirror) // The server can already be sending deltas.
	default:
		c.dropMirrors(isAnyMirror)
	}
}

func (c *Cache) evictRecentEvents() {
	now := c.config.Clock.ReadMonotonic()
	if now-c.evictionMark.time >= evictionInterval {
		c.hub.EvictEventsUpTo(c.evictionMark.revision)
		c.evictionMark = revisionMark{c.GetStore().GetRevision(), now}
	}
}

func (c *Cache) retireFailedMirror(failed *mirror, cause error) error {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	c.retireMirrors(func(m *mirror) bool { return m == failed })
	return fmt.Errorf("drop the copy of range %s: %w", formatRange(failed.keys), cause)
}

func (c *Cache) maintainMirror(m *mirror) (hasMore bool, err error) {
	now := c.config.Clock.ReadMonotonic()
	if now-m.nextBase.time >= historyInterval {
		err = c.updateBaseRevision(m, func() (baseRevision kv.Revision, isErasureDue bool) {
			last := m.nextBase
			m.nextBase = revisionMark{c.revision, now}
			return max(last.revision, c.boundaries.OldestRevision), now/mvcc.ErasureInterval != last.time/mvcc.ErasureInterval
		})
	}
	if err != nil {
		return false, err
	}
	// The engine's pauses protect the syncs of a Raft log. Here they would only let the files outgrow the budget.
	pauseCount := m.engine.GetPauseCount()
	hasMore, err = m.engine.Maintain()
	return hasMore || m.engine.GetPauseCount() > pauseCount, err
}

// updateBaseRevision makes m expire the history up to the result of chooseBase, which runs under applyMutex. It does
// nothing unless m is between revisions.
func (c *Cache) updateBaseRevision(m *mirror, chooseBase func() (baseRevision kv.Revision, isErasureDue bool)) error {
	persist, err := c.captureBaseRevision(m, chooseBase)
	if persist == nil {
		return err
	}
	return persist()
}

func (c *Cache) captureBaseRevision(m *mirror, chooseBase func() (kv.Revision, bool)) (persist func() error, err error) {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	if c.eventRevision != c.revision || slices.Contains(c.droppedMirrors, m) {
		return nil, nil
	}
	baseRevision, isErasureDue := chooseBase()
	baseRevision = min(max(baseRevision, kv.Revision(m.baseRevision.Load())), m.engine.GetRevision())
	m.baseRevision.Store(int64(baseRevision))
	m.engine.SetBaseRevision(baseRevision, isErasureDue)
	err = m.engine.Publish()
	if err != nil {
		return nil, err
	}
	return m.engine.Checkpoint(nil), nil
}

func (c *Cache) removeDroppedMirrors() (err error) {
	c.applyMutex.Lock()
	dropped := c.droppedMirrors
	c.droppedMirrors = nil
	c.applyMutex.Unlock()
	for _, m := range dropped {
		err = errors.Join(err, m.removeFiles(c.config.FS))
	}
	return err
}
