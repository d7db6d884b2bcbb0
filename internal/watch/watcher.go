package watch

import (
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
)

const notIdle = -1

// watcher is a cursor on a feed. While attached, it is either idle, in its stream's readyWatchers, or within Poll.
type watcher struct {
	stream *Stream
	id     int64
	format eventFormat
	// startRevision is the requested one. Zero means the revision after creation.
	startRevision kv.Revision
	allowFragment bool
	// notifyProgress requests periodic progress; hasSentEvents suppresses it for the current interval.
	notifyProgress bool
	hasSentEvents  bool

	// Hub.mutex guards the fields below.

	// feed is nil once the watcher has ended.
	feed *feed
	// nextRevision is the first revision that the watcher has not yet taken.
	nextRevision kv.Revision
	// idleIndex is the position in feed.idleWatchers, or notIdle.
	idleIndex int
}

// eventFormat holds the options that determine which bytes a watcher receives for an event.
type eventFormat struct {
	withPrevious bool
	omitPuts     bool
	omitDeletes  bool
}

func (f eventFormat) acceptsEvent(event *kv.Event) bool {
	if event.IsDelete() {
		return !f.omitDeletes
	}
	return !f.omitPuts
}

func newWatcher(stream *Stream, id int64, request *etcdserverpb.WatchCreateRequest) *watcher {
	return &watcher{
		stream: stream,
		id:     id,
		format: eventFormat{
			withPrevious: request.GetPrevKv(),
			omitPuts:     slices.Contains(request.GetFilters(), etcdserverpb.WatchCreateRequest_NOPUT),
			omitDeletes:  slices.Contains(request.GetFilters(), etcdserverpb.WatchCreateRequest_NODELETE),
		},
		startRevision:  kv.Revision(request.GetStartRevision()),
		allowFragment:  request.GetFragment(),
		notifyProgress: request.GetProgressNotify(),
		idleIndex:      notIdle,
	}
}

func (w *watcher) isIdle() bool { return w.idleIndex != notIdle }

// takeEvents appends whole revisions from the feed to events until they reach maxBytes, and advances the cursor.
// It reports the bytes taken, and whether the watcher has reached currentRevision.
func (w *watcher) takeEvents(
	events []*recentEvent, maxBytes int, currentRevision kv.Revision,
) (_ []*recentEvent, takenBytes int, isCurrent bool) {
	for _, event := range w.feed.getEventsFrom(w.nextRevision) {
		if takenBytes >= maxBytes && event.getRevision() >= w.nextRevision {
			return events, takenBytes, false
		}
		events = append(events, event)
		takenBytes += event.getSize(w.format.withPrevious)
		w.nextRevision = event.getRevision() + 1
	}
	w.nextRevision = max(w.nextRevision, currentRevision+1)
	return events, takenBytes, true
}
