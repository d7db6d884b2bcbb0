package watch_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/watch"
)

func (s *testStream) requireAppendedProgress(expected ...string) {
	responses, _ := s.pollResponses()
	require.Equal(s.t, expected, formatResponses(s.decodeResponses(s.AppendProgress(responses))))
}

func TestAppendProgressReportsEachReadRevisionOnceAfterItsEvents(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), ProgressNotify: true})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("c")})
	store.hub.RecordReadRevision(1)
	stream.requestProgress()
	stream.requireAppendedProgress("id=0 revision=1 created", "id=1 revision=1 created", "id=-1 revision=1")

	store.putValues("b", 1, 1)
	require.False(t, stream.consumeWake(), "no client has read the revision")
	stream.requireAppendedProgress()
	require.True(t, store.hub.RecordReadRevision(2))
	require.True(t, stream.consumeWake())
	stream.requireAppendedProgress("id=0 revision=2")
	stream.requireAppendedProgress()
	require.False(t, store.hub.RecordReadRevision(2))

	store.hub.RecordReadRevision(100)
	require.False(t, stream.consumeWake(), "the revision was read on a member that is ahead")
	store.putValues("b", 1, 1)
	require.True(t, stream.consumeWake())
	stream.requireAppendedProgress("id=0 revision=3")

	store.putValues("a", 1, 1)
	stream.requireAppendedProgress("id=0 revision=4 events=1")
	store.putValues("a", 1, 1)
	store.putValues("b", 1, 1)
	stream.requireAppendedProgress("id=0 revision=6 events=1", "id=0 revision=6")

	stream.cancelWatcher(0)
	store.putValues("b", 1, 1)
	stream.requireAppendedProgress("id=0 revision=6 canceled(0,)")
}

func TestSubscriptionIsWokenOnceByPublishedReadRevision(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	wakeCount := 0
	subscription, err := store.hub.OpenSubscription(0, func() { wakeCount++ })
	require.NoError(t, err)
	store.hub.RecordReadRevision(3)
	require.EqualValues(t, 1, subscription.PollReadRevision(1))
	store.putValues("a", 3, 1)
	require.Equal(t, 1, wakeCount)
	require.EqualValues(t, 3, subscription.PollReadRevision(1))

	subscription.PollReadRevision(3)
	subscription.Close()
	store.hub.RecordReadRevision(4)
	require.Equal(t, 1, wakeCount)
}
