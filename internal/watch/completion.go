package watch

import "github.com/voskar-cloud/revstore/internal/kv"

// maxCompletionCount bounds the memory of a subscription that lags. Further requests complete with the last.
const maxCompletionCount = 256

// RequestIDs are the ids of deltapb.SubscribeRequest.
type RequestIDs struct{ SyncID, BarrierID uint64 }

func (i RequestIDs) mergeIDs(other RequestIDs) RequestIDs {
	return RequestIDs{max(i.SyncID, other.SyncID), max(i.BarrierID, other.BarrierID)}
}

// CompletionQueue completes the requests of a Subscription once its pages reach the revision that the hub had at their
// time. Under steady writes, a subscription can stay behind the hub indefinitely.
type CompletionQueue struct {
	Completed RequestIDs
	// pending is in ascending order of revisions.
	pending []completion
}

type completion struct {
	ids      RequestIDs
	revision kv.Revision
}

// AddIDs has ids complete at the hub's present revision, or at the start of subscription if that is later.
func (q *CompletionQueue) AddIDs(subscription *Subscription, ids RequestIDs) {
	added := completion{ids, max(subscription.stream.hub.getRevision(), subscription.nextRevision-1)}
	if len(q.pending) == maxCompletionCount {
		added.ids = added.ids.mergeIDs(q.pending[maxCompletionCount-1].ids)
		q.pending = q.pending[:maxCompletionCount-1]
	}
	q.pending = append(q.pending, added)
}

// CompleteIDs takes each result of a poll, and reports whether it has changed Completed.
func (q *CompletionQueue) CompleteIDs(page Page) (hasChanged bool) {
	previous := q.Completed
	for len(q.pending) > 0 && q.pending[0].revision <= page.Revision {
		q.Completed, q.pending = q.Completed.mergeIDs(q.pending[0].ids), q.pending[1:]
	}
	return q.Completed != previous
}
