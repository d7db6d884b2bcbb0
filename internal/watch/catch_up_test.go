package watch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/admission/admissiontest"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func TestLaggingClientConvergesWhenWritesExceedTheBackgroundShare(t *testing.T) {
	// The minimum share sends one value in 66 microseconds.
	const backlogCount, valueBytes, writeInterval = 500, 16 << 10, 30 * time.Microsecond
	for name, openClient := range map[string]func(*testing.T, *testStore) (countNextEvents func() int){
		"watcher": func(_ *testing.T, store *testStore) func() int {
			stream := store.openStream(watch.StreamOptions{})
			stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
			return func() (eventCount int) {
				responses, _ := stream.pollOnce()
				for _, response := range responses {
					eventCount += len(response.Events)
				}
				return eventCount
			}
		},
		"subscription": func(t *testing.T, store *testStore) func() int {
			subscription, err := store.hub.OpenSubscription(2, nil)
			require.NoError(t, err)
			t.Cleanup(subscription.Close)
			subscription.SetSelection(wire.Selection{Keys: kv.RangeSet{{}}})
			return func() int {
				page, err := subscription.Poll(t.Context())
				require.NoError(t, err)
				return len(page.Events)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			controller, clock := admissiontest.NewCongestedController()
			store := newTestStore(t, watch.Config{RecentBytes: 1, ReplayBytes: 1, Admission: controller, ScheduleRead: func(delay time.Duration, read func()) {
				clock.Sleep(delay)
				go read()
			}})
			random, value := rand.NewChaCha8([32]byte{}), make([]byte, valueBytes)
			putRandomValues := func(count int) {
				for range count {
					_, _ = random.Read(value)
					store.applyWrites(write{"a", string(value)})
					store.publishChanges()
				}
			}
			putRandomValues(backlogCount)
			countNextEvents, startTime, writeCount := openClient(t, store), clock.ReadMonotonic(), 0
			for eventCount := countNextEvents(); eventCount < backlogCount+writeCount; eventCount += countNextEvents() {
				dueCount := int((clock.ReadMonotonic()-startTime)/writeInterval) - writeCount
				putRandomValues(dueCount)
				controller.RecordDepartures(0, dueCount, time.Duration(dueCount)*10*time.Millisecond)
				writeCount += dueCount
				require.LessOrEqual(t, writeCount, 2*backlogCount, "the client has received only %d events", eventCount)
			}
			require.Greater(t, writeCount, backlogCount/2, "the background share did not apply")
		})
	}
}

func TestSubscriptionWithinLargeRevisionIsExemptOnceWritesPassIt(t *testing.T) {
	controller, clock := admissiontest.NewCongestedController()
	store := newTestStore(t, watch.Config{RecentBytes: 1, Admission: controller})
	random, writes := rand.NewChaCha8([32]byte{}), make([]write, 400)
	for index := range writes {
		value := make([]byte, 16<<10)
		_, _ = random.Read(value)
		writes[index] = write{fmt.Sprintf("a%03d", index), string(value)}
	}
	store.applyWrites(writes...)
	store.publishChanges()
	subscription, err := store.hub.OpenSubscription(2, nil)
	require.NoError(t, err)
	t.Cleanup(subscription.Close)
	subscription.SetSelection(wire.Selection{Keys: kv.RangeSet{{}}})
	var startTime time.Duration
	for pageIndex := range 10 {
		page, err := subscription.Poll(t.Context())
		require.NoError(t, err)
		require.EqualValues(t, 1, page.Revision)
		if pageIndex == 0 {
			startTime = clock.ReadMonotonic()
		}
		store.applyWrites(write{"b", "value"})
		store.publishChanges()
	}
	require.Equal(t, startTime, clock.ReadMonotonic(), "a read waited for the background share")
}

func TestReadsThatOnlyFillTheBuffersOfAStreamWaitForTheBackgroundShare(t *testing.T) {
	// A stream's flow-control window and its queue take this many of the smallest responses.
	const bufferedResponseCount, valueBytes = 6, 32 << 10
	clock := new(admissiontest.Clock)
	controller := admission.NewController(admission.Config{Clock: clock, Sleep: clock.Sleep})
	exemptCount := 0
	scheduleRead := func(delay time.Duration, read func()) {
		if delay == 0 {
			exemptCount++
		}
		go read()
	}
	store := newTestStore(t, watch.Config{RecentBytes: 1, Admission: controller, ScheduleRead: scheduleRead})
	store.putValues("a", 100, valueBytes)
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2})
	takeResponses := func(count int) {
		for range count {
			controller.WaitToSend(admission.Backup, 1<<20) // This exhausts the share.
			stream.pollOnce()
			store.putValues("b", 10, 1) // The writes outrun the watcher.
		}
	}
	takeResponses(bufferedResponseCount)
	require.Zero(t, exemptCount)
	takeResponses(bufferedResponseCount)
	require.Positive(t, exemptCount)
}

func TestWatcherThatFallsBehindItsFeedSkipsTheInitialReads(t *testing.T) {
	const valueBytes, roundCount, backlogCount = 32 << 10, 64, 100
	clock := new(admissiontest.Clock)
	controller := admission.NewController(admission.Config{Clock: clock, Sleep: clock.Sleep})
	delayedCount := 0
	scheduleRead := func(delay time.Duration, read func()) {
		if delay > 0 {
			delayedCount++
		}
		go read()
	}
	store := newTestStore(t, watch.Config{RecentBytes: 4 * valueBytes, Admission: controller, ScheduleRead: scheduleRead})
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a")})
	for range roundCount {
		store.putValues("a", 1, valueBytes)
		stream.pollOnce()
	}
	store.putValues("a", backlogCount, valueBytes)
	for range 4 {
		controller.WaitToSend(admission.Backup, 1<<20) // This exhausts the share.
		responses, _ := stream.pollOnce()
		require.GreaterOrEqual(t, len(responses[0].Events), roundCount/4, "the read is smaller than a quarter of the taken events")
		store.putValues("b", backlogCount, 1) // The writes outrun the watcher.
	}
	require.Equal(t, 1, delayedCount, "only the first read has no deficit")
}

func TestExemptReadWaitsForOtherWatchersOnlyWhileItsDeficitIsSmall(t *testing.T) {
	clock := new(admissiontest.Clock)
	controller := admission.NewController(admission.Config{Clock: clock, Sleep: clock.Sleep})
	var lastDelay time.Duration
	scheduleRead := func(delay time.Duration, read func()) {
		lastDelay = delay
		go read()
	}
	store := newTestStore(t, watch.Config{RecentBytes: 1, Admission: controller, ScheduleRead: scheduleRead})
	store.putValues("a", 100, 32<<10)
	request := &pb.WatchCreateRequest{Key: []byte("a"), StartRevision: 2}
	stream := store.openStream(watch.StreamOptions{})
	stream.createWatcher(request)
	getNextDelay := func(writeCount int) time.Duration {
		store.putValues("b", writeCount, 1)
		controller.WaitToSend(admission.Backup, 100<<20) // This exhausts the share for 100 ms.
		stream.pollOnce()
		return lastDelay
	}
	for range 10 {
		getNextDelay(10)
	}
	require.Zero(t, getNextDelay(10), "no other watcher can join the read")
	store.openStream(watch.StreamOptions{}).createWatcher(request)
	require.Equal(t, 4*time.Millisecond, getNextDelay(10))
	require.Zero(t, getNextDelay(3000))
}
