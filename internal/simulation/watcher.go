package simulation

import (
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/watch"
)

// watcher is a client that follows the keys with a prefix, and resumes on other members.
type watcher struct {
	cluster *cluster
	prefix  string
	// nextRevision is the first revision that the client has not seen.
	nextRevision int64

	server server // nil without a stream
	stream *watch.Stream
	// maxPollDelay models flow control. A slow client falls out of the recent events and is served from storage.
	maxPollDelay    time.Duration
	isPollScheduled bool
}

// exerciseStream rewinds the watcher, moves it to p, or asks for progress.
func (w *watcher) exerciseStream(p server) {
	c := w.cluster
	if c.drawPercent(25) {
		w.closeStream()
		w.nextRevision = max(1, w.nextRevision-c.random.Int64N(60))
	}
	w.maxPollDelay = c.drawDuration(time.Millisecond, time.Second)
	if w.server != nil && w.server.isAlive() && c.drawPercent(70) {
		p = w.server
	}
	w.requestProgress(p)
}

// resumeStream makes the watcher a fast client of p.
func (w *watcher) resumeStream(p server) {
	w.maxPollDelay, w.isPollScheduled = time.Millisecond, false
	w.requestProgress(p)
}

func (w *watcher) requestProgress(p server) {
	if w.server != p {
		w.closeStream()
		w.nextRevision = max(1, w.nextRevision)
		request := &pb.WatchCreateRequest{Key: []byte(w.prefix), RangeEnd: []byte(w.prefix + "\xff"), StartRevision: w.nextRevision, PrevKv: true}
		w.server, w.stream = p, p.getHub().OpenStream(watch.StreamOptions{})
		w.stream.HandleRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	}
	w.stream.HandleRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
	w.schedulePoll()
}

func (w *watcher) closeStream() {
	if w.server != nil {
		w.stream.Close()
		w.server, w.stream, w.isPollScheduled = nil, nil, false
	}
}

func (w *watcher) pollIfWoken() {
	if wake := w.stream.GetWakeChannel(); len(wake) > 0 {
		<-wake
		w.schedulePoll()
	}
}

func (w *watcher) schedulePoll() {
	if stream := w.stream; !w.isPollScheduled {
		w.isPollScheduled = true
		w.server.schedule(w.cluster.drawDuration(100*time.Microsecond, w.maxPollDelay), func() {
			if w.stream == stream {
				w.pollStream()
			}
		})
	}
}

func (w *watcher) pollStream() {
	w.isPollScheduled = false
	responses, _, err := w.stream.Poll()
	isCanceled := false
	for i := 0; i < len(responses) && err == nil; i++ {
		var response *pb.WatchResponse
		if response, err = responses[i].Decode(); err == nil {
			w.checkResponse(response)
			isCanceled = isCanceled || response.GetCanceled()
		}
	}
	if err != nil {
		w.server.checkReadError(err)
	}
	if err != nil || isCanceled {
		w.closeStream()
	}
}

func (w *watcher) checkResponse(response *pb.WatchResponse) {
	h, events := &w.cluster.history, response.GetEvents()
	switch {
	case response.GetCreated():
	case response.GetCanceled():
		h.checkCompactedWatch(w.nextRevision, response.GetCompactRevision())
		w.nextRevision = max(w.nextRevision, response.GetCompactRevision())
	case len(events) == 0:
		w.checkEvents(nil, response.GetHeader().GetRevision())
	default:
		w.checkEvents(events, events[len(events)-1].GetKv().GetModRevision())
	}
}

// checkEvents requires events to be exactly the matching ones from nextRevision to lastRevision.
func (w *watcher) checkEvents(events []*mvccpb.Event, lastRevision int64) {
	h := &w.cluster.history
	var expected, actual [][2]version
	for ; w.nextRevision <= lastRevision; w.nextRevision++ {
		applied, isKnown := h.findChange(w.nextRevision)
		if !isKnown {
			break
		}
		for _, event := range applied.events {
			if strings.HasPrefix(event.key, w.prefix) {
				expected = append(expected, [2]version{event, h.getVersion(event.key, w.nextRevision-1)})
			}
		}
	}
	for _, event := range events {
		actual = append(actual, [2]version{importVersion(event.GetKv()), importVersion(event.GetPrevKv())})
	}
	isEqual := func(first, second [2]version) bool {
		// After a jump, the history does not know which previous version has survived.
		return first == second || first[0] == second[0] && h.isAfterJump(first[0].modRevision)
	}
	if !slices.EqualFunc(actual, expected, isEqual) || w.nextRevision != lastRevision+1 {
		w.cluster.reportViolation("watch on %v delivered %v up to revision %d, expected %v up to %d",
			w.server, actual, lastRevision, expected, w.nextRevision-1)
	}
	w.cluster.counts["watch event"] += len(events)
	if !h.isAfterJump(lastRevision) {
		h.observedRevision = max(h.observedRevision, lastRevision)
	}
}
