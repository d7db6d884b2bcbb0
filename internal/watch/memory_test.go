package watch_test

import (
	"bytes"
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/watch"
)

func measureLiveHeap() int {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int(stats.HeapAlloc)
}

func TestChargeCoversTheMemoryOfWatchers(t *testing.T) {
	const watcherCount = 20_000
	chargedBytes := 0
	stream := newTestStore(t, watch.Config{}).openStream(watch.StreamOptions{ChargeMemory: func(sizeBytes int) bool {
		chargedBytes += sizeBytes
		return true
	}})
	initialBytes := measureLiveHeap()
	for index := range watcherCount {
		stream.createWatcher(&pb.WatchCreateRequest{Key: fmt.Appendf(nil, "%064d", index)})
		stream.pollAll()
	}
	require.Less(t, measureLiveHeap()-initialBytes, chargedBytes)
	for id := range int64(watcherCount) {
		stream.cancelWatcher(id)
	}
	require.Zero(t, chargedBytes)
}

func TestKeysOfACanceledWatcherCountUntilItsEventsAreEvicted(t *testing.T) {
	const keyBytes = 1 << 20
	store := newTestStore(t, watch.Config{})
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), RangeEnd: bytes.Repeat([]byte("b"), keyBytes)})
	store.putValues("a", 1, 1)
	stream.cancelWatcher(0)
	require.Greater(t, store.hub.GetStats().RecentBytes, keyBytes)
	store.hub.EvictEventsUpTo(store.publishedRevision)
	require.Zero(t, store.hub.GetStats().RecentBytes)
}

func TestReadOvertakesThoseOfAnotherClientWhichEndWithTheirStreams(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newTestStore(t, watch.Config{ReplayConcurrency: 1})
		store.putValues("a", 1, 1)
		readCount, diskIsReady := 0, make(chan struct{})
		store.beforeRead = func() { readCount++; <-diskIsReady }
		startRead := func(client *admission.Client, key string) *testStream {
			stream := store.openStream(watch.StreamOptions{Client: client})
			stream.createWatcher(&pb.WatchCreateRequest{Key: []byte(key), StartRevision: 2})
			stream.pollWithoutWaiting()
			synctest.Wait()
			return stream
		}
		floodingClient, otherClient := admission.NewClient(), admission.NewClient()
		var floodStreams []*testStream
		for index := range 100 {
			floodStreams = append(floodStreams, startRead(floodingClient, fmt.Sprint(index)))
		}
		readDone := startRead(otherClient, "a").GetReadDoneChannel()
		for range 3 {
			diskIsReady <- struct{}{}
		}
		<-readDone

		for _, stream := range floodStreams {
			stream.Close()
		}
		close(diskIsReady)
		for _, stream := range floodStreams {
			<-stream.GetReadDoneChannel()
		}
		require.LessOrEqual(t, readCount, 4)
	})
}
