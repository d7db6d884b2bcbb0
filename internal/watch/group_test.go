package watch_test

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/watch"
)

// With a read for each watcher, a round of turns lets 50 writes pass for each of them, and a first read takes fewer.
func TestManyLaggingWatchersOfOneStreamGainOnTheWrites(t *testing.T) {
	const watcherCount, backlogCount, writesPerRead, maxReadCount = 100, 5000, 50, 1000
	reads := new(readQueue)
	store := newTestStore(t, watch.Config{
		RecentBytes: 256 << 10, TurnBytes: 4 << 10, ScheduleRead: reads.scheduleRead, MaxTurnWaitRevisions: 1000,
	})
	writeCount := 0
	putValues := func(count int) {
		for range count {
			store.putValues(fmt.Sprintf("%03d/", writeCount%watcherCount), 1, 50)
			writeCount++
		}
	}
	putValues(backlogCount)
	stream := store.openStream(watch.StreamOptions{})
	for index := range watcherCount {
		stream.createWatcher(&pb.WatchCreateRequest{Key: fmt.Appendf(nil, "%03d/", index), StartRevision: 2})
	}
	nextVersions, receivedCount, readCount := make([]int64, watcherCount), 0, 0
	for ; receivedCount < writeCount; readCount++ {
		require.Less(t, readCount, maxReadCount, "%d of %d events were received", receivedCount, writeCount)
		if reads.runNextRead() {
			putValues(writesPerRead)
		}
		for stream.consumeWake() || readCount == 0 && len(*reads) == 0 {
			for _, response := range stream.pollWithoutWaiting() {
				for _, event := range response.Events {
					nextVersions[response.WatchId]++
					require.Equal(t, nextVersions[response.WatchId], event.Kv.Version)
					receivedCount++
				}
			}
		}
	}
}

func TestRemoteReadsOverlapOnlyForDifferentRanges(t *testing.T) {
	for keyCount, expectedCount := range map[int]int64{1: 2, 10: 10} {
		synctest.Test(t, func(t *testing.T) {
			store := newTestStore(t, watch.Config{ReplayConcurrency: 2, RemoteReadCount: 20})
			t.Cleanup(func() { time.Sleep(time.Minute) }) // The reads end.
			store.putValues("0", 1, 1)
			var waitingCount atomic.Int64
			store.beforeRead = func() {
				waitingCount.Add(1)
				<-t.Context().Done()
			}
			for index := range 10 {
				stream := store.openStream(watch.StreamOptions{})
				stream.createWatcher(&pb.WatchCreateRequest{Key: fmt.Append(nil, index%keyCount), StartRevision: 2})
				stream.pollWithoutWaiting()
				synctest.Wait()
			}
			require.Equal(t, expectedCount, waitingCount.Load())
		})
	}
}
