package watch_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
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

func TestOnlyManyWatchersOfARangeShareEncodings(t *testing.T) {
	for watcherCount, isSharingExpected := range map[int]bool{2: false, 20: true} {
		store := newTestStore(t, watch.Config{})
		stream := store.openStream(watch.StreamOptions{})
		for range watcherCount {
			stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), PrevKv: true})
		}
		stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a")})
		stream.pollAll()
		store.putValues("a", 2, 300)
		responses, _, err := stream.Poll()
		require.NoError(t, err)
		require.Len(t, responses, watcherCount+1)
		require.Equal(t, isSharingExpected, responses[0].Events[0] == responses[1].Events[0], "%d watchers", watcherCount)
		for index := range responses {
			message, err := responses[index].Decode()
			require.NoError(t, err)
			require.Len(t, message.Events, 2)
			require.Len(t, message.Events[1].Kv.Value, 300)
			require.Equal(t, index < watcherCount, message.Events[1].PrevKv != nil)
		}
	}
}

func TestSubscribersShareBlocks(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	streams := []*testStream{
		store.openStream(watch.StreamOptions{UsesBlocks: true}), store.openStream(watch.StreamOptions{UsesBlocks: true}),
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

func TestLateSubscriberLeavesFewEventsToTheNextBlock(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	options := watch.StreamOptions{UsesBlocks: true}
	early, late := store.openStream(options), store.openStream(options)
	for _, stream := range []*testStream{early, late} {
		stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a")})
		stream.pollAll()
	}
	store.putValues("a", 10, 1)
	early.requireResponses("id=0 revision=11 events=10")
	store.putValues("a", 2, 1)
	require.True(t, late.consumeWake())
	late.requireResponses("id=0 revision=11 events=10")
	require.True(t, late.consumeWake())
	late.requireResponses("id=0 revision=13 events=2")
}

func TestConcurrentStreamsReceiveEveryRevisionInOrder(t *testing.T) {
	const writeCount = 3000
	store := newTestStore(t, watch.Config{RecentBytes: 20_000, TurnBytes: 4000, ReplayConcurrency: 2})
	revisions := make([][]kv.Revision, 8)
	var readers sync.WaitGroup
	for index := range revisions {
		readers.Go(func() {
			stream := store.openStream(watch.StreamOptions{UsesBlocks: index%2 == 1})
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
		require.Zero(t, pacer.ReserveSend(now, 2))
	}
	for range 20_000 {
		now += 50 * time.Microsecond
		require.Zero(t, pacer.ReserveSend(now, 1))
	}
	var delay time.Duration
	for range 10_000 {
		delay = pacer.ReserveSend(now, 2)
	}
	require.Equal(t, 10*time.Millisecond, delay)
	require.Zero(t, pacer.ReserveSend(now+2*delay, 2))
}
