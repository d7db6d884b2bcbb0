package watch_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/admission/admissiontest"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func TestStalledStreamsStayWithinBudgetAndBlockNobody(t *testing.T) {
	config := watch.Config{ReplayBytes: 100_000, TurnBytes: 8000}
	store := newTestStore(t, config)
	store.putValues("a", 200, 1000)
	var stalledStreams []*testStream
	var unsent []wire.WatchResponse
	for range 50 {
		stream := store.openStream(watch.StreamOptions{})
		stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 1})
		// Reads grow with what the stream has taken.
		for range 15 {
			stream.pollOnce()
		}
		responses, _ := stream.pollResponses()
		stalledStreams, unsent = append(stalledStreams, stream), append(unsent, responses...)
	}
	unsentBytes := 0
	for _, response := range unsent {
		unsentBytes += response.Events.Len()
	}
	require.Less(t, unsentBytes, config.ReplayBytes+50*config.TurnBytes/2)
	require.InDelta(t, config.ReplayBytes/2, store.hub.GetStats().ReplayBytes, float64(config.ReplayBytes/2-1))

	reader := store.openStream(watch.StreamOptions{})
	reader.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 1})
	eventCount := 0
	for _, response := range reader.pollAll() {
		eventCount += len(response.Events)
	}
	require.Equal(t, 200, eventCount)

	for _, stream := range stalledStreams {
		stream.Close()
	}
	require.Zero(t, store.hub.GetStats().ReplayBytes)
	unsent[1].Events.Free()
	require.Zero(t, store.hub.GetStats().ReplayBytes)
}

func TestWatcherReturnsToItsFeedUnderContinuousWrites(t *testing.T) {
	store := newTestStore(t, watch.Config{RecentBytes: 10_000})
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a")})
	stream.pollAll()
	store.putValues("a", 100, 100)
	readCount := 0
	store.beforeRead = func() { readCount++ }
	for range 10 {
		stream.pollOnce()
		store.putValues("a", 2, 100)
	}
	require.Equal(t, 1, readCount)
}

func TestWaitingWatchersShareOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t, watch.Config{ReplayConcurrency: 1})
		store.putValues("a", 100, 100)
		readCount, diskIsReady := 0, make(chan struct{})
		store.beforeRead = func() { readCount++; <-diskIsReady }
		eventCounts := make([]int, 40)
		var readers sync.WaitGroup
		for index := range eventCounts {
			readers.Go(func() {
				stream := store.openStream(watch.StreamOptions{UsesBlocks: index%2 == 1})
				stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: int64(2 + index%4), PrevKv: index%3 == 0})
				for _, response := range stream.pollAll() {
					eventCounts[index] += len(response.Events)
				}
			})
			synctest.Wait()
		}
		close(diskIsReady)
		readers.Wait()

		require.Equal(t, slices.Repeat([]int{100, 99, 98, 97}, 10), eventCounts)
		require.Equal(t, 2, readCount, "one read for the first watcher, and one for all that waited for its slot")
		require.Zero(t, store.hub.GetStats().ReplayBytes)
	})
}

func TestReadsGrowWithTheHistoryThatWasTaken(t *testing.T) {
	const turnBytes = 8000
	store := newTestStore(t, watch.Config{TurnBytes: turnBytes})
	store.putValues("a", 2000, 500)
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 1})
	var eventCounts []int
	for _, response := range stream.pollAll()[1:] {
		eventCounts = append(eventCounts, len(response.Events))
	}
	require.Equal(t, []int{4, 4, 4, 4}, eventCounts[:4])
	require.Greater(t, slices.Max(eventCounts)*500, 10*turnBytes)
}

func TestReplayKeepsTheMinimumShareBesideDelayedWrites(t *testing.T) {
	const valueCount, valueBytes = 80, 256 << 10
	controller, clock := admissiontest.NewCongestedController()
	store := newTestStore(t, watch.Config{RecentBytes: 1, TurnBytes: valueBytes, ReplayBytes: 1, Admission: controller})
	store.putValues("a", valueCount, valueBytes)
	stream, startTime := store.openStream(watch.StreamOptions{}), clock.ReadMonotonic()
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
	require.Len(t, stream.pollAll(), 1+valueCount)
	require.InDelta(t, valueCount*valueBytes/250e6, (clock.ReadMonotonic() - startTime).Seconds(), 0.02)
}

func TestPageOfDeltaStreamIsBackgroundWork(t *testing.T) {
	controller, _ := admissiontest.NewCongestedController()
	store := newTestStore(t, watch.Config{Admission: controller})
	store.putValues("a", 1, 100)
	controller.WaitToSend(admission.Backup, 1e9)
	_, err := store.hub.ReadPage(t.Context(), watch.PageQuery{MinRevision: 2, MaxRevision: 2})
	require.NoError(t, err)
	require.Zero(t, controller.GetBackgroundDelay(), "the page has not waited")
}

func TestCurrentWatcherDoesNotWaitForThrottle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// More frequent puts would exempt the lagging watcher from the background share.
		const valueCount, pollsPerPut = 100, 500
		store := newTestStore(t, watch.Config{})
		store.putValues("a", valueCount, 256<<10)
		stream := store.watchPrefix("b")
		stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
		start, eventCounts := time.Now(), map[int64]int{}
		for pollCount, putCount := 1, 0; eventCounts[1] < valueCount; pollCount++ {
			time.Sleep(time.Microsecond)
			if stream.GetReadDoneChannel() != nil && pollCount%3 == 0 {
				<-stream.GetReadDoneChannel()
			}
			putTime := time.Now()
			if pollCount%pollsPerPut == 0 {
				store.putValues("b", 1, 1)
				putCount++
			}
			for _, response := range stream.pollWithoutWaiting() {
				eventCounts[response.WatchId] += len(response.Events)
			}
			require.Equal(t, putCount, eventCounts[0])
			require.Zero(t, time.Since(putTime))
		}
		require.Greater(t, time.Since(start), 10*time.Millisecond, "the lagging watcher was not throttled")
	})
}

func TestEndedWatcherReleasesItsRead(t *testing.T) {
	for name, endWatcher := range map[string]func(*testStream, *readQueue){
		"cancel":            func(s *testStream, q *readQueue) { s.cancelWatcher(0); q.runNextRead(); s.pollAll() },
		"close during read": func(s *testStream, q *readQueue) { s.Close(); q.runNextRead() },
		"close after read":  func(s *testStream, q *readQueue) { q.runNextRead(); s.Close() },
	} {
		reads := new(readQueue)
		store := newTestStore(t, watch.Config{ScheduleRead: reads.scheduleRead})
		store.putValues("a", 1, 100_000)
		ended, other := store.openStream(watch.StreamOptions{}), store.openStream(watch.StreamOptions{})
		for _, stream := range []*testStream{ended, other} {
			stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
			stream.pollWithoutWaiting()
		}
		endWatcher(ended, reads)
		require.Positive(t, store.hub.GetStats().ReplayBytes, name)
		other.requireResponses("id=0 revision=2 events=1")
		require.Zero(t, store.hub.GetStats().ReplayBytes, name)
	}
}
