package watch_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

var keyGenerator = rapid.StringMatching(`[a-d][ab]?`)

// modelWatcher computes a watcher's events from the complete history.
type modelWatcher struct {
	request       *pb.WatchCreateRequest
	startRevision kv.Revision
	receivedCount int
	isCompacted   bool
}

func (w *modelWatcher) getExpectedEvents(history []kv.Event, lastRevision kv.Revision) (events []kv.Event) {
	keys := kv.ParseRange(w.request.Key, w.request.RangeEnd)
	for _, event := range history {
		filter := pb.WatchCreateRequest_NOPUT
		if event.IsDelete() {
			filter = pb.WatchCreateRequest_NODELETE
		}
		revision := event.Current.ModRevision
		if revision < w.startRevision || revision > lastRevision || !keys.Contains(event.Current.Key) ||
			slices.Contains(w.request.Filters, filter) {
			continue
		}
		if !w.request.PrevKv {
			event.Previous = kv.KeyValue{}
		}
		events = append(events, event)
	}
	return events
}

func convertKeyValue(message *mvccpb.KeyValue) kv.KeyValue {
	return kv.KeyValue{
		Key: message.GetKey(), Value: message.GetValue(), Version: message.GetVersion(),
		CreateRevision: kv.Revision(message.GetCreateRevision()), ModRevision: kv.Revision(message.GetModRevision()),
	}
}

// readQueue holds the reads from storage until the test runs them.
type readQueue []func()

func (q *readQueue) scheduleRead(_ time.Duration, read func()) { *q = append(*q, read) }

func (q *readQueue) runNextRead() (hasRun bool) {
	if len(*q) == 0 {
		return false
	}
	read := (*q)[0]
	*q = (*q)[1:]
	read()
	return true
}

// modelStream checks every response of a stream against the history.
type modelStream struct {
	*testStream
	store    *testStore
	reads    *readQueue
	watchers map[int64]*modelWatcher
}

func (s *modelStream) checkResponses(responses []*pb.WatchResponse) {
	for index, response := range responses {
		watcher := s.watchers[response.WatchId]
		switch {
		case response.Created:
			require.Zero(s.t, watcher.receivedCount)
			require.EqualValues(s.t, s.store.publishedRevision, response.Header.Revision)
		case response.CompactRevision != 0:
			require.EqualValues(s.t, s.store.oldestRevision, response.CompactRevision)
			require.Less(s.t, watcher.startRevision, s.store.oldestRevision)
			watcher.isCompacted = true
		case response.Canceled:
			delete(s.watchers, response.WatchId)
		case len(response.Events) > 0:
			s.checkEvents(watcher, response)
			if response.Fragment {
				require.True(s.t, watcher.request.Fragment)
				require.Equal(s.t, response.WatchId, responses[index+1].WatchId)
			}
		case response.WatchId == -1:
			for _, watcher := range s.watchers {
				s.checkProgress(watcher, kv.Revision(response.Header.Revision))
			}
		default:
			require.True(s.t, watcher.request.ProgressNotify)
			s.checkProgress(watcher, kv.Revision(response.Header.Revision))
		}
	}
}

func (s *modelStream) checkEvents(watcher *modelWatcher, response *pb.WatchResponse) {
	require.False(s.t, watcher.isCompacted)
	expected := watcher.getExpectedEvents(s.store.events, kv.Revision(response.Header.Revision))
	for _, event := range response.Events {
		require.Less(s.t, watcher.receivedCount, len(expected))
		actual := kv.Event{Current: convertKeyValue(event.Kv), Previous: convertKeyValue(event.PrevKv)}
		require.Equal(s.t, expected[watcher.receivedCount], actual)
		require.Equal(s.t, actual.IsDelete(), event.Type == mvccpb.Event_DELETE)
		watcher.receivedCount++
	}
	if !response.Fragment {
		require.Len(s.t, expected, watcher.receivedCount, "the header covers an undelivered event")
		require.LessOrEqual(s.t, kv.Revision(response.Header.Revision), s.store.engine.GetRevision())
	}
}

func (s *modelStream) checkProgress(watcher *modelWatcher, revision kv.Revision) {
	require.False(s.t, watcher.isCompacted)
	require.GreaterOrEqual(s.t, revision, watcher.startRevision-1)
	require.Len(s.t, watcher.getExpectedEvents(s.store.events, revision), watcher.receivedCount)
}

// pollIfWoken polls only after a wake-up, so that a lost one shows as missing events.
func (s *modelStream) pollIfWoken() bool {
	if !s.consumeWake() {
		return false
	}
	s.pollAndCheck()
	return true
}

func (s *modelStream) pollAndCheck() {
	s.checkResponses(s.pollWithoutWaiting())
}

func (s *modelStream) checkCompleteDelivery() {
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced = s.pollIfWoken() || s.reads.runNextRead()
	}
	for _, watcher := range s.watchers {
		if !watcher.isCompacted {
			require.Len(s.t, watcher.getExpectedEvents(s.store.events, s.store.publishedRevision), watcher.receivedCount)
		}
	}
}

func (s *modelStream) addWatcher(t *rapid.T, id int64) {
	// Few distinct ranges, so that watchers often share a feed.
	keys := rapid.SampledFrom([][2]string{
		{"a", "\x00"}, {"a", "\x00"}, {"b", "\x00"}, {"a", "b"}, {"ab", "ca"}, {"c", "e"}, {"a", ""}, {"cb", ""},
	}).Draw(t, "keys")
	request := &pb.WatchCreateRequest{
		WatchId: id, Key: []byte(keys[0]), RangeEnd: []byte(keys[1]),
		StartRevision:  rapid.Int64Range(0, int64(s.store.publishedRevision)+3).Draw(t, "startRevision"),
		PrevKv:         rapid.Bool().Draw(t, "prevKV"),
		Fragment:       rapid.Bool().Draw(t, "fragment"),
		ProgressNotify: rapid.Bool().Draw(t, "progressNotify"),
		Filters: rapid.SampledFrom([][]pb.WatchCreateRequest_FilterType{
			nil, nil, {pb.WatchCreateRequest_NOPUT}, {pb.WatchCreateRequest_NODELETE},
		}).Draw(t, "filters"),
	}
	watcher := &modelWatcher{request: request, startRevision: kv.Revision(request.StartRevision)}
	if request.StartRevision == 0 {
		watcher.startRevision = s.store.publishedRevision + 1
	}
	s.watchers[id] = watcher
	s.createWatcher(request)
	s.pollAndCheck()
	require.Equal(t, watcher.startRevision < s.store.oldestRevision, watcher.isCompacted)
}

func applyRandomWrites(t *rapid.T, store *testStore) {
	for range rapid.IntRange(1, 6).Draw(t, "revisionCount") {
		var writes []write
		for _, key := range rapid.SliceOfNDistinct(keyGenerator, 1, 4, rapid.ID).Draw(t, "keys") {
			repeatCount := rapid.SampledFrom([]int{0, 1, 200}).Draw(t, "repeatCount")
			writes = append(writes, write{key, strings.Repeat(fmt.Sprint(len(store.events), key), repeatCount)})
		}
		store.applyWrites(writes...)
	}
}

// writeWithGaps applies random writes. It omits changes, as a snapshot install does, or their events, as a large revision does.
func writeWithGaps(t *rapid.T, store *testStore) {
	changes := slices.Clone(store.unpublished)
	applyRandomWrites(t, store)
	for _, change := range store.unpublished[len(changes):] {
		switch rapid.IntRange(0, 4).Draw(t, "omission") {
		case 0, 1:
			changes = append(changes, change)
		case 2, 3:
			for _, event := range change.Events {
				store.hub.OmitEvent(event.Current.Key, change.Revision)
			}
			changes = append(changes, kv.Change{RevisionHeader: change.RevisionHeader})
		}
	}
	store.unpublished = changes
}

func checkRandomHistory(t *rapid.T) {
	reads := new(readQueue)
	config := watch.Config{
		ScheduleRead: reads.scheduleRead,
		RecentBytes:  rapid.SampledFrom([]int{1, 4000, 30000, 0}).Draw(t, "recentBytes"),
		ReplayBytes:  rapid.SampledFrom([]int{1, 0}).Draw(t, "replayBytes"),
		TurnBytes:    rapid.SampledFrom([]int{1, 2000, 20000}).Draw(t, "turnBytes"),
		MinGroupSize: rapid.SampledFrom([]int{1, 2, 0}).Draw(t, "minGroupSize"),
		// A negative value forms a group without a wait.
		MaxTurnWaitRevisions: rapid.SampledFrom([]kv.Revision{-1, 1}).Draw(t, "maxTurnWaitRevisions"),
	}
	store := newTestStore(t, config)
	var streams []*modelStream
	for _, usesBlocks := range []bool{false, true, true, true} {
		stream := store.openStream(watch.StreamOptions{FragmentBytes: 1000, UsesBlocks: usesBlocks})
		streams = append(streams, &modelStream{testStream: stream, store: store, reads: reads, watchers: map[int64]*modelWatcher{}})
	}
	drawStream := func(t *rapid.T) *modelStream { return streams[rapid.IntRange(0, len(streams)-1).Draw(t, "stream")] }
	var lastWatchID int64
	t.Repeat(map[string]func(*rapid.T){
		"write":           func(t *rapid.T) { applyRandomWrites(t, store) },
		"writeAndPublish": func(t *rapid.T) { applyRandomWrites(t, store); store.publishChanges() },
		"publishWithGaps": func(t *rapid.T) { writeWithGaps(t, store); store.publishChanges() },
		"writeWithGaps":   func(t *rapid.T) { writeWithGaps(t, store) },
		"create":          func(t *rapid.T) { lastWatchID++; drawStream(t).addWatcher(t, lastWatchID) },
		"poll":            func(t *rapid.T) { drawStream(t).pollIfWoken() },
		"read":            func(*rapid.T) { reads.runNextRead() },
		"drain":           func(t *rapid.T) { drawStream(t).checkCompleteDelivery() },
		"requestProgress": func(t *rapid.T) { s := drawStream(t); s.requestProgress(); s.pollAndCheck() },
		"notifyProgress":  func(t *rapid.T) { s := drawStream(t); s.NotifyProgress(); s.pollAndCheck() },
		"appendProgress": func(t *rapid.T) {
			stream := drawStream(t)
			responses, _, err := stream.Poll()
			require.NoError(t, err)
			if rapid.Bool().Draw(t, "publishesAfterPoll") {
				store.publishChanges()
			}
			store.hub.RecordReadRevision(store.engine.GetRevision())
			stream.checkResponses(stream.decodeResponses(stream.AppendProgress(responses)))
		},
		"setBlockFormat": func(t *rapid.T) {
			format := rapid.SampledFrom([]wire.BlockFormat{wire.ZstdBlocks, wire.LZ4Blocks}).Draw(t, "format")
			if stream := drawStream(t); stream.useBlocks {
				stream.SetBlockFormat(format)
			}
		},
		"cancel": func(t *rapid.T) {
			stream := drawStream(t)
			id := rapid.SampledFrom(append(slices.Sorted(maps.Keys(stream.watchers)), -7)).Draw(t, "id")
			stream.cancelWatcher(id)
			stream.pollAndCheck()
			require.NotContains(t, stream.watchers, id)
		},
		"discard": func(t *rapid.T) {
			revision := rapid.Int64Range(int64(store.oldestRevision), int64(store.publishedRevision)).Draw(t, "revision")
			store.discardBefore(kv.Revision(revision))
		},
	})
	store.publishChanges()
	for _, stream := range streams {
		stream.checkCompleteDelivery()
	}
	require.Zero(t, store.hub.GetStats().ReplayBytes)
	for _, stream := range streams {
		stream.Close()
	}
	stats := store.hub.GetStats()
	require.Equal(t, watch.Stats{RecentBytes: stats.RecentBytes}, stats)
	if config.RecentBytes != 0 {
		require.LessOrEqual(t, stats.RecentBytes, config.RecentBytes)
	}
}

func TestStreamsMatchModel(t *testing.T) { rapid.Check(t, checkRandomHistory) }

func TestEventReachesExactlyTheContainingRanges(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store := newTestStore(t, watch.Config{})
		stream := store.openStream(watch.StreamOptions{})
		ranges := map[int64]kv.Range{}
		for id := range rapid.Int64Range(1, 100).Draw(t, "watcherCount") {
			key := []byte(keyGenerator.Draw(t, "key"))
			end := []byte(rapid.OneOf(keyGenerator, rapid.SampledFrom([]string{"", "\x00"})).Draw(t, "end"))
			stream.createWatcher(&pb.WatchCreateRequest{WatchId: id + 1, Key: key, RangeEnd: end})
			ranges[id+1] = kv.ParseRange(key, end)
			canceledID := rapid.Int64Range(1, 200).Draw(t, "canceledID")
			stream.cancelWatcher(canceledID)
			delete(ranges, canceledID)
		}
		stream.pollAll()

		key := keyGenerator.Draw(t, "writtenKey")
		store.putValues(key, 1, 1)
		var notifiedIDs []int64
		for _, response := range stream.pollAll() {
			notifiedIDs = append(notifiedIDs, response.WatchId)
		}
		maps.DeleteFunc(ranges, func(_ int64, keys kv.Range) bool { return !keys.Contains([]byte(key)) })
		require.ElementsMatch(t, slices.Collect(maps.Keys(ranges)), notifiedIDs)
	})
}
