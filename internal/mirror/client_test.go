package mirror_test

import (
	"slices"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// watcher is a client that compares its responses with the reference.
type watcher struct {
	proxy     *proxy
	reference *reference
	keys      kv.Range
	stream    *watch.Stream
	// nextRevision is the first revision that the client has not seen.
	nextRevision int64
	eventCount   int
	withPrevious bool
	isCompacted  bool
}

// startWatcher requires that the subscription selects keys. One start revision in four omits prev_kv.
func (p *proxy) startWatcher(r *reference, keys kv.Range, startRevision int64) *watcher {
	w := &watcher{proxy: p, reference: r, keys: keys, stream: p.GetHub().OpenStream(watch.StreamOptions{}), nextRevision: startRevision}
	w.withPrevious = startRevision%4 != 3
	bounds := wire.NewRangeRequest(keys)
	request := &pb.WatchCreateRequest{Key: bounds.Key, RangeEnd: bounds.RangeEnd, StartRevision: startRevision, PrevKv: w.withPrevious}
	w.stream.HandleRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	if startRevision == 0 {
		w.nextRevision = int64(p.GetStore().GetRevision()) + 1
	}
	return w
}

func (w *watcher) requestProgress() {
	w.stream.HandleRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_ProgressRequest{ProgressRequest: &pb.WatchProgressRequest{}}})
}

// pollStream returns the error that ends the stream.
func (w *watcher) pollStream() error {
	responses, _, err := w.stream.Poll()
	for index := 0; index < len(responses) && err == nil; index++ {
		var response *pb.WatchResponse
		response, err = responses[index].Decode()
		if err == nil {
			w.checkResponse(response)
		}
	}
	return err
}

// receiveAllEvents requires that the watcher reaches the revision of the reference, or is rightly told of a compaction.
func (w *watcher) receiveAllEvents() {
	for pollCount := 0; w.nextRevision <= w.reference.revision && !w.isCompacted; pollCount++ {
		require.Less(w.proxy.t, pollCount, 10_000, "the watcher stays at revision %d", w.nextRevision)
		w.requestProgress()
		require.NoError(w.proxy.t, w.pollStream())
	}
}

func (w *watcher) checkResponse(response *pb.WatchResponse) {
	t, boundaries := w.proxy.t, w.proxy.member.leader.store.GetBoundaries()
	if response.Canceled {
		require.Less(t, w.nextRevision, response.CompactRevision)
		require.LessOrEqual(t, response.CompactRevision, int64(boundaries.OldestWatchRevision))
		w.isCompacted = true
	}
	if response.Created || response.Canceled {
		return
	}
	lastRevision := response.Header.Revision
	var actual []event
	for _, received := range response.Events {
		actual, lastRevision = append(actual, event{convertVersion(received.Kv), convertVersion(received.PrevKv)}), received.Kv.ModRevision
	}
	expected := w.reference.listEvents(w.keys, w.nextRevision, lastRevision)
	isEqual := slices.EqualFunc(actual, expected, func(a, e event) bool {
		if !w.withPrevious {
			return a == event{current: e.current}
		}
		// As in etcd, the events of a compacted revision may lack their predecessors.
		return a == e || a == event{current: e.current} && e.current.modRevision <= int64(boundaries.OldestRevision)
	})
	if !isEqual || lastRevision < w.nextRevision-1 {
		t.Fatalf("watch of %.20q delivered %v for revisions %d to %d, expected %v", w.keys, actual, w.nextRevision, lastRevision, expected)
	}
	w.nextRevision, w.eventCount = lastRevision+1, w.eventCount+len(actual)
}

// readRange compares a read at revision, or at the current one if that is zero, with the reference.
func (p *proxy) readRange(r *reference, keys kv.Range, revision int64) error {
	request := wire.NewRangeRequest(keys)
	request.Revision = revision
	response, err := p.GetStore().Range(request)
	if err != nil {
		return err
	}
	if revision == 0 {
		revision = response.Header.Revision
	}
	var actual []version
	for _, received := range response.Kvs {
		actual = append(actual, convertVersion(received))
	}
	expected := r.listVersions(keys, revision)
	if !slices.Equal(actual, expected) || response.Count != int64(len(expected)) {
		p.t.Fatalf("read %v and count %d of %.20q at revision %d, expected %v", actual, response.Count, keys, revision, expected)
	}
	return nil
}
