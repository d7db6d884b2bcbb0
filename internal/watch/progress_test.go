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

func TestAppendProgressReportsEachRevisionOnceAfterItsEvents(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), ProgressNotify: true})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("c")})
	stream.requestProgress()
	stream.requireAppendedProgress("id=0 revision=1 created", "id=1 revision=1 created", "id=-1 revision=1")

	store.publishChanges()
	require.False(t, stream.consumeWake(), "the revision is unchanged")
	store.putValues("b", 1, 1)
	require.True(t, stream.consumeWake())
	stream.requireAppendedProgress("id=0 revision=2")
	store.putValues("b", 1, 1)
	require.False(t, stream.consumeWake(), "only a call without a result requests a wake-up")

	store.putValues("a", 1, 1)
	stream.requireAppendedProgress("id=0 revision=4 events=1")
	store.putValues("a", 1, 1)
	store.putValues("b", 1, 1)
	stream.requireAppendedProgress("id=0 revision=6 events=1", "id=0 revision=6")
	stream.requireAppendedProgress()

	stream.cancelWatcher(0)
	store.putValues("b", 1, 1)
	stream.requireAppendedProgress("id=0 revision=6 canceled(0,)")
}

func TestSubscriptionIsWokenByRevisionWithoutSelectedEvents(t *testing.T) {
	store := newTestStore(t, watch.Config{})
	wakeCount := 0
	subscription, err := store.hub.OpenSubscription(0, func() { wakeCount++ })
	require.NoError(t, err)
	subscription.WakeAfterRevision(1)
	require.Zero(t, wakeCount)
	store.putValues("a", 2, 1)
	require.Equal(t, 1, wakeCount)
	subscription.WakeAfterRevision(2)
	require.Equal(t, 2, wakeCount)

	subscription.WakeAfterRevision(3)
	subscription.Close()
	store.putValues("a", 1, 1)
	require.Equal(t, 2, wakeCount)
}
