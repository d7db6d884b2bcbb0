package watch_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/watch"
)

func TestEventsStayInMemoryUntilAllWatchersHaveTakenThem(t *testing.T) {
	const eventCount = 60_000
	machine := newStateMachine(t)
	current, delayed := machine.watchPrefix("a"), machine.watchPrefix("a")
	putAndPoll := func(count int) {
		for range count {
			machine.applyOperations(newPut("a", 1))
			current.pollResponses()
		}
	}
	countEvents := func(stream *testStream) (count int) {
		for _, response := range stream.pollAll() {
			count += len(response.Events)
		}
		return count
	}
	putAndPoll(eventCount)
	require.Equal(t, eventCount, countEvents(delayed))
	backlogBytes := machine.hub.GetStats().RecentBytes

	putAndPoll(2000)
	require.Less(t, machine.hub.GetStats().RecentBytes, backlogBytes/3)
	startRevision := int64(machine.store.GetRevision()) - 9999
	delayed.createWatcher(&pb.WatchCreateRequest{
		Key: []byte("a"), RangeEnd: []byte("a\xff"), StartRevision: startRevision,
	})
	require.Equal(t, 2000+10_000, countEvents(delayed))
	require.Zero(t, machine.readCount)
}

func TestTakenEventsStayInMemoryWhileWatcherCatchesUp(t *testing.T) {
	const eventCount = 30_000
	machine := newStateMachine(t)
	for range 3 {
		machine.applyOperations(newPut("a", 100<<10))
	}
	current, lagging := machine.watchPrefix("a"), machine.openStream(watch.StreamOptions{})
	lagging.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
	for machine.readCount < 2 {
		lagging.pollWithoutWaiting()
		if done := lagging.GetReadDoneChannel(); done != nil {
			<-done
		}
	}
	for range eventCount {
		machine.applyOperations(newPut("a", 1))
		current.pollResponses()
	}
	startRevision := int64(machine.store.GetRevision()) - eventCount + 1
	current.createWatcher(&pb.WatchCreateRequest{
		Key: []byte("a"), RangeEnd: []byte("a\xff"), StartRevision: startRevision,
	})
	current.pollAll()
	require.Equal(t, 2, machine.readCount)
}
