package mirror

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// idleTimeout keeps a range without watchers through the restart of its client.
	idleTimeout = 5 * time.Minute
	// maxBoundBytes keeps a selection of the most ranges below 512 KiB, which every server receives.
	maxBoundBytes = 120
	// maxIdleRangeCount bounds the ranges without watchers that idleTimeout keeps, apart from those of the mirrors.
	maxIdleRangeCount = deltapb.MaxRangeCount
	// maxRetainedRangeCount includes those of the mirrors.
	maxRetainedRangeCount = deltapb.MaxRangeCount + maxIdleRangeCount
)

// requestState holds what the cache asks of its subscription.
type requestState struct {
	// wake becomes ready when TakeRequest has a new result.
	wake chan struct{}

	mutex                   sync.Mutex
	demands                 map[rangeKey]*demand
	selection               wire.Selection
	isSelectionSent         bool
	issued, sent, completed Ticket
	// These are fields of deltapb.SubscribeRequest. readRevision is zero once it is sent.
	omittedRevision, readRevision kv.Revision
	// progress is closed and replaced when completed rises.
	progress chan struct{}
}

// Ticket identifies a request by its ids in deltapb.SubscribeRequest.
type Ticket struct{ syncID, barrierID uint64 }

type rangeKey struct{ start, end string }

func newRangeKey(keys kv.Range) rangeKey { return rangeKey{string(keys.Start), string(keys.End)} }

// demand is a range that the subscription must select.
type demand struct {
	keys     kv.Range
	pinCount int
	// useTime is the last monotonic time at which the range was known to have a watcher.
	useTime time.Duration
}

func isMirrorable(keys kv.Range) bool {
	return !keys.IsSingleKey() && max(len(keys.Start), len(keys.End)) <= maxBoundBytes
}

// GetRequestChannel returns a channel that becomes ready when the result of TakeRequest should be sent.
func (c *Cache) GetRequestChannel() <-chan struct{} { return c.requests.wake }

// TakeRequest returns the next request of the subscription. It combines all calls since the last one, and is nil
// if there were none.
func (c *Cache) TakeRequest() *deltapb.SubscribeRequest { return c.requests.takeRequest() }

func (r *requestState) takeRequest() *deltapb.SubscribeRequest {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isSelectionSent && r.sent == r.issued && r.readRevision == 0 {
		return nil
	}
	r.sent = r.issued
	request := &deltapb.SubscribeRequest{SyncId: r.issued.syncID, BarrierId: r.issued.barrierID, AcceptsOmissions: true, OmittedRevision: int64(r.omittedRevision)}
	request.ReadRevision, r.readRevision = int64(r.readRevision), 0
	if !r.isSelectionSent {
		request.Selection, r.isSelectionSent = wire.EncodeSelection(r.selection), true
	}
	return request
}

func (r *requestState) repeatRequests() *deltapb.SubscribeRequest {
	r.updateRequests(func() { r.isSelectionSent = false })
	return r.takeRequest()
}

// updateRequests runs update under the mutex, and has the result sent.
func (r *requestState) updateRequests(update func()) {
	r.mutex.Lock()
	update()
	r.mutex.Unlock()
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

// RequestBarrier returns a ticket that is complete once the store reflects every write acknowledged before the call.
func (c *Cache) RequestBarrier() (ticket Ticket) {
	r := &c.requests
	r.updateRequests(func() {
		r.issued.barrierID++
		ticket.barrierID = r.issued.barrierID
	})
	return ticket
}

// SendReadNotice implements api.Backend.
func (c *Cache) SendReadNotice(revision kv.Revision) {
	c.requests.updateRequests(func() { c.requests.readRevision = revision })
}

// Synchronize returns a ticket that is complete once the store has reached the upstream server's present revision.
// From then until release, the caller may create watchers of ranges.
func (c *Cache) Synchronize(ranges ...kv.Range) (ticket Ticket, release func()) {
	return c.requests.pinRanges(ranges, c.config.Clock.ReadMonotonic())
}

func (r *requestState) pinRanges(ranges []kv.Range, useTime time.Duration) (ticket Ticket, release func()) {
	pinned := make([]*demand, len(ranges))
	r.updateRequests(func() {
		for index, keys := range ranges {
			pinned[index] = r.recordUse(keys, useTime)
			pinned[index].pinCount++
		}
		if slices.ContainsFunc(ranges, func(keys kv.Range) bool { return !r.selection.Keys.ContainsRange(keys) }) {
			r.selectKeys(slices.Concat(r.selection.Keys, ranges))
		}
		r.issued.syncID++
		ticket.syncID = r.issued.syncID
	})
	return ticket, func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		for _, released := range pinned {
			released.pinCount--
			// A load can delay expireDemands for minutes. That adds the range again if it has a watcher.
			if released.pinCount == 0 && (!isMirrorable(released.keys) || len(r.demands) > maxRetainedRangeCount) {
				delete(r.demands, newRangeKey(released.keys))
			}
		}
	}
}

// recordUse requires r.mutex.
func (r *requestState) recordUse(keys kv.Range, useTime time.Duration) *demand {
	key := newRangeKey(keys)
	used := r.demands[key]
	if used == nil {
		used = &demand{keys: keys, useTime: useTime}
		r.demands[key] = used
	}
	used.useTime = max(used.useTime, useTime)
	return used
}

// selectKeys requires r.mutex. It modifies ranges, and selects further keys if they are too many or their bounds too long.
func (r *requestState) selectKeys(ranges []kv.Range) {
	for index, keys := range ranges {
		ranges[index] = keys.ShortenBounds(maxBoundBytes)
	}
	keys := kv.NewRangeSet(ranges...)
	if len(keys) > deltapb.MaxRangeCount {
		keys = kv.RangeSet{keys.GetBounds()}
	}
	if !slices.EqualFunc(keys, r.selection.Keys, kv.Range.IsEqual) {
		r.selection.Keys, r.isSelectionSent = keys, false
	}
}

// expireDemands stops selecting the ranges that have neither a recent watcher nor a mirror, and returns those that
// should have a mirror, and the number of all that remain. The caller holds applyMutex.
func (c *Cache) expireDemands() (mirrorable kv.RangeSet, rangeCount int) {
	r, now := &c.requests, c.config.Clock.ReadMonotonic()
	var demanded []kv.Range
	r.updateRequests(func() {
		// Under the mutex, no range can get a watcher and lose its pin between these two loops.
		for _, keys := range c.hub.ListWatchedRanges() {
			r.recordUse(keys, now)
		}
		r.removeIdleDemands(now, c.mirrors.Load())
		for _, kept := range r.demands {
			demanded = append(demanded, kept.keys)
		}
		r.selectKeys(slices.Concat(demanded, c.mirrors.Load().keys))
	})
	rangeCount = len(demanded)
	return kv.NewRangeSet(slices.DeleteFunc(demanded, func(keys kv.Range) bool { return !isMirrorable(keys) })...), rangeCount
}

// removeIdleDemands requires r.mutex. Of the ranges without a pin or a watcher at now, it keeps until idleTimeout those
// of the mirrors, and the newest maxIdleRangeCount others that a mirror can hold.
func (r *requestState) removeIdleDemands(now time.Duration, mirrors *mirrorSet) {
	var idle []*demand
	for key, candidate := range r.demands {
		holder := mirrors.findMirror(candidate.keys.Start)
		switch {
		case candidate.pinCount > 0 || candidate.useTime >= now:
		case now-candidate.useTime >= idleTimeout || !isMirrorable(candidate.keys):
			delete(r.demands, key)
		case holder == nil || !holder.keys.IsEqual(candidate.keys):
			idle = append(idle, candidate)
		}
	}
	if len(idle) <= maxIdleRangeCount {
		return
	}
	slices.SortFunc(idle, func(a, b *demand) int {
		return cmp.Or(cmp.Compare(b.useTime, a.useTime), bytes.Compare(a.keys.Start, b.keys.Start), bytes.Compare(a.keys.End, b.keys.End))
	})
	for _, excess := range idle[maxIdleRangeCount:] {
		delete(r.demands, newRangeKey(excess.keys))
	}
}

// completeRequests reports whether a request was completed.
func (r *requestState) completeRequests(syncID, barrierID uint64) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	completed := Ticket{max(r.completed.syncID, syncID), max(r.completed.barrierID, barrierID)}
	if completed == r.completed {
		return false
	}
	close(r.progress)
	r.completed, r.progress = completed, make(chan struct{})
	return true
}

// CheckTicket reports whether ticket is complete. If not, progress is closed when that may have changed.
func (c *Cache) CheckTicket(ticket Ticket) (isComplete bool, progress <-chan struct{}) {
	r := &c.requests
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.completed.syncID >= ticket.syncID && r.completed.barrierID >= ticket.barrierID, r.progress
}

// WaitForTicket returns once ticket is complete, or with the cause of the end of ctx.
func (c *Cache) WaitForTicket(ctx context.Context, ticket Ticket) error {
	for {
		isComplete, progress := c.CheckTicket(ticket)
		if isComplete {
			return nil
		}
		select {
		case <-progress:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}
