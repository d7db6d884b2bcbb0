package watch_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func formatResponses(responses []*pb.WatchResponse) (lines []string) {
	for _, response := range responses {
		line := fmt.Sprintf("id=%d revision=%d", response.WatchId, response.Header.Revision)
		if response.Created {
			line += " created"
		}
		if response.Canceled {
			line += fmt.Sprintf(" canceled(%d,%s)", response.CompactRevision, response.CancelReason)
		}
		if len(response.Events) > 0 {
			line += fmt.Sprintf(" events=%d", len(response.Events))
		}
		lines = append(lines, line)
	}
	return lines
}

func (s *testStream) requireResponses(expected ...string) {
	require.Equal(s.t, expected, formatResponses(s.pollAll()))
}

func TestCreateAssignsIDsAndRefusesInvalidRequests(t *testing.T) {
	stream := newTestStore(t, watch.Config{}).openStream(watch.StreamOptions{})
	for _, request := range []*pb.WatchCreateRequest{
		{WatchId: 1}, {}, {}, {WatchId: 2}, {Key: []byte("b"), RangeEnd: []byte("b")}, {StartRevision: -1},
	} {
		stream.createWatcher(request)
	}
	stream.cancelWatcher(9)
	stream.cancelWatcher(1)
	stream.requireResponses(
		"id=1 revision=1 created",
		"id=0 revision=1 created",
		"id=2 revision=1 created",
		"id=-1 revision=1 created canceled(0,mvcc: duplicate watch ID provided on the WatchStream)",
		"id=-1 revision=1 created canceled(0,mvcc: watcher range is empty)",
		"id=-1 revision=1 created canceled(0,etcdserver: mvcc: required revision has been compacted)",
		"id=1 revision=1 canceled(0,)",
	)
}

func TestProgressRequest(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	stream := store.openStream(watch.StreamOptions{})
	stream.requestProgress()
	stream.requireResponses()

	store.putValues("a", 3, 1)
	store.putValues("b", 2, 1)
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 1})
	stream.requestProgress()
	stream.requireResponses("id=0 revision=6 created", "id=0 revision=6 events=3", "id=-1 revision=6")

	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 7})
	stream.requestProgress()
	stream.requireResponses("id=1 revision=6 created")

	store.putValues("b", 1, 1)
	stream.requestProgress()
	stream.requireResponses("id=-1 revision=7")
}

func TestPeriodicProgressSkipsIntervalsWithEvents(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), ProgressNotify: true})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("b")})
	store.putValues("a", 1, 1)
	stream.pollAll()
	stream.NotifyProgress()
	stream.requireResponses()

	store.putValues("c", 1, 1)
	stream.NotifyProgress()
	stream.requireResponses("id=0 revision=3")
}

func TestIdleWatcherIsNeitherWokenNorCompacted(t *testing.T) {
	store := newTestStore(t, watch.Config{RecentBytes: 1})
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a")})
	stream.pollAll()
	store.putValues("b", 10, 1)
	store.discardBefore(11)
	require.False(t, stream.consumeWake())

	store.putValues("a", 1, 1)
	require.True(t, stream.consumeWake())
	stream.requireResponses("id=0 revision=12 events=1")
}

func TestOvertakenWatcherIsCompactedAndBlocksProgress(t *testing.T) {
	store := newTestStore(t, watch.Config{RecentBytes: 1})
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a")})
	stream.pollAll()
	store.putValues("a", 3, 1)
	store.discardBefore(3)
	stream.requestProgress()
	stream.requireResponses("id=0 revision=0 canceled(3,)")

	stream.cancelWatcher(0)
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 3})
	stream.requireResponses("id=0 revision=4 canceled(0,)", "id=1 revision=4 created", "id=1 revision=4 events=2")
}

func TestLaggingWatcherDoesNotDelayOthers(t *testing.T) {
	store := newTestStore(t, watch.Config{TurnBytes: 1000})
	store.putValues("a", 500, 1000)
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 1})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("b")})
	stream.pollOnce()
	store.putValues("b", 1, 1)
	position := slices.IndexFunc(stream.pollAll(), func(response *pb.WatchResponse) bool { return response.WatchId == 1 })
	require.Contains(t, []int{0, 1}, position)
}

func TestStalledStreamsStayWithinBudgetAndBlockNobody(t *testing.T) {
	config := watch.Config{ReplayBytes: 100_000, TurnBytes: 8000}
	store := newTestStore(t, config)
	store.putValues("a", 200, 1000)
	var stalledStreams []*testStream
	var unsent []wire.WatchResponse
	for range 50 {
		stream := store.openStream(watch.StreamOptions{})
		stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 1})
		responses, _, err := stream.Poll()
		require.NoError(t, err)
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
		store.putValues("a", 100, 1000)
		readCount, diskIsReady := 0, make(chan struct{})
		store.beforeRead = func() { readCount++; <-diskIsReady }
		eventCounts := make([]int, 40)
		var readers sync.WaitGroup
		for index := range eventCounts {
			readers.Go(func() {
				stream := store.openStream(watch.StreamOptions{UseBlocks: index%2 == 0})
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

func TestReplayIsLimitedUnlessTheWatcherCannotKeepUp(t *testing.T) {
	const valueBytes, readCount = 1 << 20, 10
	for writesPerRead, expected := range []time.Duration{(readCount - 1) * valueBytes, valueBytes} {
		synctest.Test(t, func(t *testing.T) {
			store := newTestStore(t, watch.Config{RecentBytes: 1, TurnBytes: 1})
			store.putValues("a", readCount, valueBytes)
			stream := store.openStream(watch.StreamOptions{})
			stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
			start := time.Now()
			for range readCount {
				stream.pollOnce()
				store.putValues("a", writesPerRead, 1)
			}
			require.InEpsilon(t, expected, time.Since(start), 0.01)
		})
	}
}

func TestSubscribersShareBlocks(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	streams := []*testStream{
		store.openStream(watch.StreamOptions{UseBlocks: true}), store.openStream(watch.StreamOptions{UseBlocks: true}),
	}
	for _, stream := range streams {
		stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a")})
		stream.pollAll()
	}
	var firstBytes []*byte
	for _, stream := range streams {
		store.putValues("a", 10, 1000)
		responses, _, err := stream.Poll()
		require.NoError(t, err)
		firstBytes = append(firstBytes, &responses[0].Events[0].ReadOnlyData()[0])
	}
	require.Same(t, firstBytes[0], firstBytes[1])
}

func TestConcurrentStreamsReceiveEveryRevisionInOrder(t *testing.T) {
	const writeCount = 3000
	store := newTestStore(t, watch.Config{RecentBytes: 20_000, TurnBytes: 4000, ReplayConcurrency: 2})
	revisions := make([][]kv.Revision, 8)
	var readers sync.WaitGroup
	for index := range revisions {
		readers.Go(func() {
			stream := store.openStream(watch.StreamOptions{UseBlocks: index%2 == 0})
			defer stream.Close()
			stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 1, PrevKv: index < 4})
			for {
				for _, response := range stream.pollAll() {
					for _, event := range response.Events {
						revisions[index] = append(revisions[index], kv.Revision(event.Kv.ModRevision))
					}
				}
				if len(revisions[index]) >= writeCount {
					return
				}
				<-stream.GetWakeChannel()
			}
		})
	}
	store.putValues("a", writeCount, 300)
	readers.Wait()
	for _, received := range revisions {
		for index, revision := range received {
			require.Equal(t, kv.InitialRevision+1+kv.Revision(index), revision)
		}
	}
}

func TestPacerDelaysOnlyUnderLoad(t *testing.T) {
	var pacer watch.Pacer
	now := time.Hour
	for range 1000 {
		now += time.Millisecond
		require.Zero(t, pacer.ReserveSend(now))
	}
	var delay time.Duration
	for range 10_000 {
		delay = pacer.ReserveSend(now)
	}
	require.Equal(t, 10*time.Millisecond, delay)
	require.Zero(t, pacer.ReserveSend(now+2*delay))
}
