package watch_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// Revision 2 of publishLargeRevision has partCount parts of eventsPerPart events.
const partCount, eventsPerPart = 100, 7

// publishLargeRevision returns a stream that has yet to poll that revision.
func publishLargeRevision(t *testing.T, config watch.Config) (*testStore, *testStream) {
	config.TurnBytes = 8000
	store := newTestStore(t, config)
	stream := store.watchPrefix("a")
	var writes []write
	for index := range partCount * eventsPerPart {
		writes = append(writes, write{fmt.Sprint("a", index), strings.Repeat("v", 1000)})
	}
	store.applyWrites(writes...)
	store.publishChanges()
	return store, stream
}

func (s *testStream) pollLargeResponse() *wire.WatchResponse {
	responses, _ := s.pollResponses()
	if len(responses) == 0 {
		// The first read from storage only finds that the revision is large.
		responses, _ = s.pollResponses()
	}
	require.Len(s.t, responses, 1)
	require.Empty(s.t, responses[0].Events)
	return &responses[0]
}

func TestLargeRevisionIsReadInPartsWhileItIsSent(t *testing.T) {
	store, stream := publishLargeRevision(t, watch.Config{RecentBytes: 1})
	response, readCount := stream.pollLargeResponse(), 0
	store.beforeRead = func() { readCount++ }
	require.Len(t, stream.decodeResponse(response).Events, partCount*eventsPerPart)
	require.Equal(t, partCount, readCount)
}

func TestLargeRecentRevisionContinuesFromStorageAfterEviction(t *testing.T) {
	const recentPartCount = 30
	store, stream := publishLargeRevision(t, watch.Config{RecentBytes: 2 << 20})
	eventCount, readCount := 0, 0
	store.beforeRead = func() { readCount++ }
	for fragment, err := range stream.pollLargeResponse().ReadFragments() {
		require.NoError(t, err)
		for _, event := range stream.decodeResponse(fragment).Events {
			require.Equal(t, fmt.Sprint("a", eventCount), string(event.Kv.Key))
			eventCount++
		}
		if eventCount == recentPartCount*eventsPerPart {
			store.putValues("a", 1, 1<<20)
		}
	}
	require.Equal(t, partCount*eventsPerPart, eventCount)
	require.Equal(t, partCount-recentPartCount, readCount)
}

func TestLargeRevisionThatExpiresBeforeItIsSentEndsWatcher(t *testing.T) {
	for _, isMeasured := range []bool{false, true} {
		reads := new(readQueue)
		store, stream := publishLargeRevision(t, watch.Config{RecentBytes: 1, ScheduleRead: reads.scheduleRead})
		for range 3 {
			reads.runNextRead()
			require.Empty(t, stream.pollWithoutWaiting())
		}
		require.Len(t, *reads, 1)
		if isMeasured {
			reads.runNextRead()
		}
		store.putValues("b", 1, 1)
		store.discardBefore(3)
		reads.runNextRead()
		stream.requireResponses("id=0 revision=0 canceled(3,)")
	}
}

func TestLargeRevisionThatExpiresWhileItIsSentFails(t *testing.T) {
	store, stream := publishLargeRevision(t, watch.Config{RecentBytes: 1})
	response := stream.pollLargeResponse()
	store.putValues("b", 1, 1)
	store.discardBefore(3)
	_, err := response.Decode()
	require.ErrorContains(t, err, "replay revision 2: the oldest retained revision became 3")
}

// Without a history window, a compaction at a revision removes the previous versions from its events.
func TestLargeRevisionThatShrinksWhileItIsSentFails(t *testing.T) {
	machine := newStateMachine(t)
	machine.applyCommand(mvcc.EncodePolicy(mvcc.Policy{Retention: 0}))
	machine.applyOperations(newPut("a1", 1<<20), newPut("a2", 1<<20))
	machine.applyOperations(newPrefixDeletion("a"))
	stream := machine.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("b"), StartRevision: 3, PrevKv: true})
	stream.pollWithoutWaiting()
	<-stream.GetReadDoneChannel()
	response := stream.pollLargeResponse()
	machine.applyCommand(mvcc.EncodeCompact(&pb.CompactionRequest{Revision: 3}))
	_, err := response.Decode()
	require.ErrorContains(t, err, "replay revision 3: its size changed")
}

func TestWatchersShareTheMeasurementOfALargeRevision(t *testing.T) {
	for closedCount, expectedReadCount := range []int{partCount, partCount, partCount, 0} {
		reads := new(readQueue)
		store, _ := publishLargeRevision(t, watch.Config{RecentBytes: 1, ScheduleRead: reads.scheduleRead})
		streams := make([]*testStream, 3)
		for index := range streams {
			streams[index] = store.openStream(watch.StreamOptions{})
			streams[index].createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("a\xff"), StartRevision: 2})
			streams[index].pollWithoutWaiting()
		}
		reads.runNextRead()
		for _, stream := range slices.Repeat(streams, 2) {
			stream.pollWithoutWaiting()
		}
		require.Len(t, *reads, 1)

		for _, stream := range streams[:closedCount] {
			stream.Close()
		}
		readCount := 0
		store.beforeRead = func() { readCount++ }
		reads.runNextRead()
		require.Equal(t, expectedReadCount, readCount)
		for _, stream := range streams[closedCount:] {
			stream.requireResponses(fmt.Sprint("id=0 revision=2 events=", partCount*eventsPerPart))
		}
	}
}

func TestRevisionAboveTheMessageLimitEndsOnlyItsWatcher(t *testing.T) {
	store, stream := publishLargeRevision(t, watch.Config{RecentBytes: 1, MaxMessageBytes: partCount * 1000})
	stream.requireResponses("id=0 revision=0 canceled(3,)")
	require.Zero(t, store.hub.GetStats().WatcherCount)

	for _, request := range []*pb.WatchCreateRequest{{Fragment: true}, {Filters: []pb.WatchCreateRequest_FilterType{pb.WatchCreateRequest_NOPUT}}} {
		request.Key, request.RangeEnd, request.StartRevision = []byte("a"), []byte("b"), 2
		stream.HandleRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}})
	}
	for range 8 {
		responses, _ := stream.pollResponses()
		require.False(t, slices.ContainsFunc(responses, func(response wire.WatchResponse) bool { return response.Canceled }))
	}
	require.Equal(t, 2, store.hub.GetStats().WatcherCount)
}

// switchedMemory implements watch.PageMemory.
type switchedMemory struct {
	isExhausted atomic.Bool
	pageBytes   atomic.Int64
}

func (m *switchedMemory) HasMemory() bool            { return !m.isExhausted.Load() }
func (m *switchedMemory) SetPageBytes(sizeBytes int) { m.pageBytes.Store(int64(sizeBytes)) }

func TestPartOfRecentRevisionWaitsForMemoryAndIsCharged(t *testing.T) {
	store, memory := newTestStore(t, watch.Config{TurnBytes: 100}), &switchedMemory{}
	stream := store.hub.OpenStream(watch.StreamOptions{PageMemory: memory})
	defer stream.Close()
	stream.HandleRequest(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: []byte("b")}}})
	store.applyWrites(write{"a1", strings.Repeat("v", 1000)}, write{"a2", strings.Repeat("v", 1000)})
	store.publishChanges()
	responses, _, err := stream.Poll()
	require.NoError(t, err)
	parts := responses[len(responses)-1].Parts

	memory.isExhausted.Store(true)
	results := make(chan []byte, 1)
	go func() {
		part, _ := parts.ReadPart()
		results <- part
	}()
	require.Never(t, func() bool { return len(results) > 0 }, 100*time.Millisecond, time.Millisecond)
	memory.isExhausted.Store(false)
	part := <-results
	require.Greater(t, len(part), 1000)
	require.EqualValues(t, len(part), memory.pageBytes.Load())
}
