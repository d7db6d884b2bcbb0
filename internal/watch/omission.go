package watch

import (
	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// A subscription omits the rest of a revision after omissionTurns turns of it. Each event counts omissionEventBytes
	// more than its encoding, for the work of its receiver.
	omissionTurns      = 32
	omissionEventBytes = 32
)

// omissionState is the part of a Subscription that implements deltapb.Omission.
type omissionState struct {
	isAccepted bool
	// partialBytes is what Poll has returned of the incomplete revision at the cursor.
	partialBytes int
	// These are the last revisions of the last omission that Poll has returned, and that the client has applied.
	sentRevision, appliedRevision kv.Revision
}

// RecordOmissionFields takes those of each request, before its selection.
func (s *Subscription) RecordOmissionFields(request *deltapb.SubscribeRequest) {
	s.omissions.isAccepted, s.omissions.appliedRevision = request.AcceptsOmissions, kv.Revision(request.OmittedRevision)
}

// recordPage takes each page from storage, and the revision at which it began.
func (o *omissionState) recordPage(page Page, firstRevision kv.Revision) {
	if page.Revision >= firstRevision {
		o.partialBytes = 0
		return
	}
	for _, event := range page.Events {
		o.partialBytes += len(event) + omissionEventBytes
	}
}

// omitRevisions moves the cursor behind lastRevision, which the hub has published, and returns the page that reports it.
func (s *Subscription) omitRevisions(lastRevision kv.Revision) Page {
	omission := &deltapb.Omission{}
	s.stream.hub.mutex.Lock()
	for _, watcher := range s.stream.readyWatchers {
		feed, firstRevision := watcher.feed, max(watcher.nextRevision, s.nextRevision)
		if firstRevision > feed.baseRevision {
			events := feed.getEventsFrom(firstRevision)
			if len(events) == 0 {
				continue
			}
			firstRevision = events[0].getRevision()
		}
		if firstRevision <= lastRevision {
			omission.Ranges = append(omission.Ranges, &deltapb.OmittedRange{Start: feed.keys.Start, End: feed.keys.End, FirstRevision: int64(firstRevision)})
		}
	}
	s.stream.hub.mutex.Unlock()
	s.nextRevision, s.afterKey = lastRevision+1, nil
	s.omissions.partialBytes, s.omissions.sentRevision = 0, lastRevision
	// The client drops some copies, and then names the others again.
	s.SetSelection(wire.Selection{Keys: s.selection.Keys})
	return Page{Revision: lastRevision, HasMore: true, Omission: omission}
}

// OmitRange is OmitEvent for any key of keys, in any revision from firstRevision to lastRevision.
func (h *Hub) OmitRange(keys kv.Range, firstRevision, lastRevision kv.Revision) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.lastOmittedRevision = lastRevision
	h.feeds.visitAll(func(feed *feed) {
		if feed.keys.OverlapsRange(keys) {
			h.markIncomplete(feed, firstRevision)
			feed.firstOmittedRevision = min(feed.firstOmittedRevision, firstRevision)
		}
	})
}
