package watch_test

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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

func TestReplayYieldsToContentionButOutpacesWrites(t *testing.T) {
	const valueBytes, warmUpCount, readCount = 256 << 10, 10, 150
	for name, test := range map[string]struct {
		contention      float64
		writesPerSecond int
		// unreadCount adds revisions without data, which the watcher takes for a backlog like its first values.
		unreadCount int
		// pauseDuration is lost before the first timed read, as when the process does not run.
		pauseDuration   time.Duration
		expectedSeconds float64
	}{
		"no contention":                  {0, 0, 0, 0, readCount * valueBytes / 1e9},
		"large backlog":                  {0, 0, 100_000, 0, readCount * valueBytes / 500e6},
		"mild contention":                {0.03, 0, 0, 0, readCount * valueBytes / 1e9},
		"mild contention, large backlog": {0.03, 0, 50_000, 0, readCount * valueBytes / 64e6},
		"contention":                     {0.1, 0, 0, 0, readCount * valueBytes / 64e6},
		"contention and writes":          {0.1, 400, 0, 0, readCount / (1.5 * 400)},
		"a short pause is recovered":     {0.1, 400, 0, 150 * time.Millisecond, readCount / (1.5 * 400)},
	} {
		synctest.Test(t, func(t *testing.T) {
			store := newTestStore(t, watch.Config{RecentBytes: 1, TurnBytes: 1, MeasureContention: func() float64 { return test.contention }})
			// With burstCount reads, the watcher recovers the 0.5 s at 1.5 times the write rate that it loses in the warm-up.
			burstCount := test.writesPerSecond * 3 / 4
			store.putValues("a", warmUpCount+burstCount+readCount, valueBytes)
			store.putValues("b", test.unreadCount, 1)
			stream := store.openStream(watch.StreamOptions{})
			stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
			var writer sync.WaitGroup
			defer writer.Wait()
			writer.Go(func() {
				for range test.writesPerSecond {
					time.Sleep(time.Second / time.Duration(test.writesPerSecond))
					store.putValues("b", 1, 1)
				}
			})
			// Each read returns one value.
			for range warmUpCount {
				stream.pollOnce()
				time.Sleep(50 * time.Millisecond)
			}
			for range burstCount {
				stream.pollOnce()
			}
			start := time.Now()
			time.Sleep(test.pauseDuration)
			for range readCount {
				stream.pollOnce()
			}
			require.InDelta(t, test.expectedSeconds, time.Since(start).Seconds(), 0.04, name)
		})
	}
}

func TestReplayOutpacesWritesOnRepeatedlyPausedMember(t *testing.T) {
	const valueBytes, readCount, writesPerSecond, cyclesPerSecond = 256 << 10, 600, 400, 5
	// The member runs for runDuration of each cycle, and applies the cycle's writes applyDelay after it resumes.
	const cycleDuration, runDuration, applyDelay = time.Second / cyclesPerSecond, 60 * time.Millisecond, time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t, watch.Config{RecentBytes: 1, TurnBytes: 1, MeasureContention: func() float64 { return 0.1 }})
		store.putValues("a", readCount, valueBytes)
		var writer sync.WaitGroup
		defer writer.Wait()
		firstCycleStart := time.Now()
		store.beforeRead = func() {
			if offset := time.Since(firstCycleStart) % cycleDuration; offset > runDuration {
				time.Sleep(cycleDuration - offset)
			}
		}
		writer.Go(func() {
			time.Sleep(applyDelay)
			for range 10 * cyclesPerSecond {
				time.Sleep(cycleDuration)
				store.putValues("b", writesPerSecond/cyclesPerSecond, 1)
			}
		})
		// Each read returns one value.
		measureReadRate := func() float64 {
			stream, start := store.openStream(watch.StreamOptions{}), time.Now()
			stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
			for range readCount {
				stream.pollOnce()
			}
			return readCount / time.Since(start).Seconds()
		}
		measureReadRate() // The first watcher is the warm-up.
		require.InEpsilon(t, 1.5*writesPerSecond, measureReadRate(), 0.25)
	})
}

func TestManyWatchersAdvanceUnderContentionWithoutWrites(t *testing.T) {
	const watcherCount, revisionCount, valueBytes = 100, 4000, 2000
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t, watch.Config{RecentBytes: 1, MeasureContention: func() float64 { return 0.1 }})
		store.putValues("a", revisionCount, valueBytes)
		start := time.Now()
		var readers sync.WaitGroup
		for range watcherCount {
			stream := store.openStream(watch.StreamOptions{})
			stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
			readers.Go(func() {
				for eventCount := 0; eventCount < revisionCount; {
					responses, _ := stream.pollOnce()
					for _, response := range responses {
						eventCount += len(response.Events)
					}
				}
			})
		}
		readers.Wait()
		// At the lowest limit, 64 MB/s, these 800 MB would take over 10 simulated seconds.
		require.InDelta(t, 1, time.Since(start).Seconds(), 0.5)
	})
}

func TestCurrentWatcherDoesNotWaitForThrottle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const valueCount = 100
		store := newTestStore(t, watch.Config{MeasureContention: func() float64 { return 0.1 }})
		store.putValues("a", valueCount, 256<<10)
		stream := store.watchPrefix("b")
		stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
		start, eventCounts := time.Now(), map[int64]int{}
		for putCount := 1; eventCounts[1] < valueCount; putCount++ {
			time.Sleep(time.Microsecond)
			if stream.GetReadDoneChannel() != nil && putCount%3 == 0 {
				<-stream.GetReadDoneChannel()
			}
			putTime := time.Now()
			store.putValues("b", 1, 1)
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
