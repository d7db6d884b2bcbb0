package mirror

import (
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// StartSubscription returns the first request of a subscription that follows EndSubscription. With isCompacted, which
// means that the server no longer has the next revision, it skips to the current one.
func (c *Cache) StartSubscription(isCompacted bool) *deltapb.SubscribeRequest {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	c.isSubscribed = true
	c.isContiguous = c.isContiguous && !isCompacted
	// An engine cannot undo the beginning of a revision.
	c.dropMirrors(func(m *mirror) bool { return !c.isContiguous || slices.Contains(c.changedMirrors, m) })
	c.follower.DiscardEvents()
	c.truncateTail()
	c.changedMirrors, c.eventRevision = nil, c.revision
	request := c.requests.repeatRequests()
	if c.isContiguous {
		request.StartRevision = int64(c.revision + 1)
	}
	return request
}

// EndSubscription drops the retired mirrors, so that purged values do not stay until a server is in reach again.
func (c *Cache) EndSubscription() {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	c.dropMirrors((*mirror).isRetired)
	c.isSubscribed = false
	if c.endTime == nil {
		c.endTime = new(c.config.Clock.ReadMonotonic())
	}
}

// ApplyResponse applies the next response of the subscription. After an error, the subscription must be replaced.
func (c *Cache) ApplyResponse(response *PreparedResponse) error {
	c.applyMutex.Lock()
	defer c.applyMutex.Unlock()
	c.endTime = nil
	if err := c.adoptAccess(response.Access, kv.Revision(response.Revision)); err != nil {
		return err
	}
	if response.State != nil {
		c.adoptState(response.State)
	}
	if response.Omission != nil {
		c.applyOmission(response.Omission, kv.Revision(response.Revision))
	}
	err := c.applyEvents(response)
	if err != nil {
		c.metrics.rejectedResponses.Inc()
		c.dropMirrors(isAnyMirror)
		return err
	}
	if response.ReadRevision != 0 {
		c.hub.RecordReadRevision(kv.Revision(response.ReadRevision))
	}
	if c.isContiguous && c.requests.completeRequests(response.SyncId, response.BarrierId) {
		c.dropMirrors(func(m *mirror) bool { return m.isRetired() && m.retirementSyncID.Load() <= response.SyncId })
	}
	return nil
}

// applyOmission prepares the publication of lastRevision. The watchers of the omitted ranges then read from the Source.
func (c *Cache) applyOmission(omission *deltapb.Omission, lastRevision kv.Revision) {
	var ranges []kv.Range
	for _, omitted := range omission.Ranges {
		keys := kv.Range{Start: omitted.Start, End: omitted.End}
		ranges = append(ranges, keys)
		if lastRevision > c.revision {
			c.hub.OmitRange(keys, kv.Revision(omitted.FirstRevision), lastRevision)
		}
	}
	c.dropMirrors(func(m *mirror) bool {
		return slices.Contains(c.changedMirrors, m) || slices.ContainsFunc(ranges, m.keys.OverlapsRange)
	})
	c.follower.DiscardEvents()
	c.tail, c.changedMirrors, c.eventRevision = nil, nil, c.revision
	c.requests.updateRequests(func() { c.requests.omittedRevision, c.requests.isSelectionSent = lastRevision, false })
}

func (c *Cache) applyEvents(response *PreparedResponse) error {
	if response.err != nil {
		return response.err
	}
	for holder, keys := range response.keys {
		if c.mirrors.Load().findMirror(holder.keys.Start) == holder {
			holder.engine.AdoptKeys(keys)
		}
	}
	completeRevision := kv.Revision(response.Revision)
	for index, received := range response.events {
		err := c.applyEvent(received, len(response.Events[index]), completeRevision)
		if err != nil {
			return err
		}
	}
	if c.eventRevision > completeRevision {
		return nil
	}
	if !response.IsIntermediate {
		c.memberRevision.Store(response.Revision)
	}
	return c.publishRevision(completeRevision)
}

// adoptState keeps the higher boundaries, because another server can be behind the last.
func (c *Cache) adoptState(state *deltapb.ServerState) {
	c.minConsistentRevision = kv.Revision(state.MinConsistentRevision)
	b := &c.boundaries
	b.OldestRevision = max(b.OldestRevision, kv.Revision(state.OldestRevision))
	b.OldestWatchRevision = max(b.OldestWatchRevision, kv.Revision(state.OldestWatchRevision))
	b.MidpointRevision = kv.Revision(state.MidpointRevision)
	b.CompactRevision = max(b.CompactRevision, kv.Revision(state.CompactRevision))
	// Zero means that the cluster no longer hides revisions.
	if state.OldestVisibleRevision == 0 || kv.Revision(state.OldestVisibleRevision) > b.OldestVisibleRevision {
		b.OldestVisibleRevision = kv.Revision(state.OldestVisibleRevision)
	}
	if kv.Revision(state.PurgeRevision) > b.PurgeRevision {
		b.PurgeRevision = kv.Revision(state.PurgeRevision)
		c.retireMirrors(isAnyMirror)
	}
}

func (c *Cache) applyEvent(received *wire.DeltaEvent, encodedBytes int, completeRevision kv.Revision) (err error) {
	switch revision := kv.Revision(received.ModRevision); {
	case revision <= c.revision && !c.isContiguous:
		return nil // The server is behind the one that reported the compaction.
	case revision <= c.revision || revision < c.eventRevision:
		return fmt.Errorf("event of %q has revision %d, expected one above %d", received.Key, revision, max(c.revision, c.eventRevision-1))
	case revision > c.eventRevision:
		if !c.isContiguous || revision > completeRevision || c.follower.IsPublishDue() {
			err = c.publishRevision(revision - 1)
		}
		if err != nil {
			return err
		}
		c.eventRevision = revision
	}
	var event kv.Event
	holder := c.mirrors.Load().findMirror(received.Key)
	if holder == nil {
		c.metrics.unheldEvents.addEvent(encodedBytes)
		event, err = received.BuildEvent(nil)
	} else {
		c.metrics.heldEvents.addEvent(encodedBytes)
		if holder.engine.GetRevision() <= c.revision {
			c.changedMirrors = append(c.changedMirrors, holder)
		}
		event, err = holder.appendEvent(received)
	}
	if err == nil {
		c.follower.AddEvent(&event)
		c.extendTail(received, encodedBytes)
	}
	return err
}

// publishRevision requires that every event up to revision is applied, and no later one.
func (c *Cache) publishRevision(revision kv.Revision) error {
	for _, changed := range c.changedMirrors {
		err := changed.engine.Publish()
		if err != nil {
			return err
		}
	}
	clear(c.changedMirrors)
	c.changedMirrors, c.revision, c.eventRevision = c.changedMirrors[:0], revision, revision
	// The server can have discarded revisions that are still on their way. A new watcher must not start in those.
	boundaries := c.boundaries
	boundaries.OldestRevision = min(boundaries.OldestRevision, revision)
	boundaries.OldestWatchRevision = min(boundaries.OldestWatchRevision, revision+1)
	published := view{cache: c, revision: revision, oldestRevision: boundaries.OldestRevision}
	published.isIntermediate = c.MayBeIntermediate(revision) && (c.minConsistentRevision == 0 || revision < c.minConsistentRevision)
	c.follower.Publish(published, boundaries)
	c.isContiguous = true
	return nil
}
