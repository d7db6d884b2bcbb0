package mirror_test

import (
	"crypto/rand"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/mirror/mirrortest"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/watch"
)

var allKeys = kv.Range{Start: []byte("key/"), End: []byte("key0")}

// fixture is one member with one proxy.
type fixture struct {
	*proxy
	reference *reference
	clock     manualClock
}

func newFixture(t *testing.T, maxDiskBytes int64) *fixture {
	f := &fixture{reference: newReference()}
	f.proxy = newProxy(t, newMember(t, watch.Config{}, membudget.Ample), mirror.Config{Clock: &f.clock, MaxDiskBytes: maxDiskBytes, MinFileBytes: 4 << 10})
	return f
}

// writeRandomValues writes 1 KiB that does not compress to each of the first keyCount keys.
func (f *fixture) writeRandomValues(keyCount int) {
	for index := range keyCount {
		value := make([]byte, 1<<10)
		_, _ = rand.Read(value)
		f.putValue(formatKey(index), string(value))
	}
}

func (f *fixture) putValue(key, value string) {
	f.member.applyCommands(f.t, f.reference.putValues([2]string{key, value}))
}

func (f *fixture) requireLoads(expectedCount int) {
	loadCount, err := f.loadRanges()
	require.NoError(f.t, err)
	require.Equal(f.t, expectedCount, loadCount)
	require.NoError(f.t, f.finishMaintenance())
}

func TestWatchersOfMoreRangesThanOneSelectionHolds(t *testing.T) {
	const rangeCount = deltapb.MaxRangeCount + 10
	f := newFixture(t, 1<<30)
	var ranges []kv.Range
	for index := range rangeCount {
		ranges = append(ranges, kv.Range{Start: []byte(formatKey(2 * index)), End: []byte(formatKey(2*index + 1))})
	}
	f.selectRanges(ranges...)
	var watchers []*watcher
	for _, keys := range ranges {
		watchers = append(watchers, f.startWatcher(f.reference, keys, 0))
	}
	loadCount, err := f.loadRanges()
	require.NoError(t, err)
	require.Equal(t, deltapb.MaxRangeCount, loadCount)
	f.writeRandomValues(2 * rangeCount)
	require.NoError(t, f.exchangeMessages())
	for _, w := range watchers {
		w.receiveAllEvents()
		require.Equal(t, 1, w.eventCount)
	}

	// A range that replaces mirrors needs no further one.
	f.selectRanges(allKeys)
	f.requireLoads(1)
	require.NoError(t, f.readRange(f.reference, allKeys, 0))
}

func TestRequestsStaySmallWithLongKeys(t *testing.T) {
	for keyBytes, keyCount := range map[int]int{1 << 20: 2, 2 << 10: 500, 250: 1000} {
		f := newFixture(t, 1<<30)
		var ranges []kv.Range
		for index := range keyCount {
			key := formatKey(index) + strings.Repeat("\xff", keyBytes)
			ranges = append(ranges, kv.Range{Start: []byte(key), End: []byte(fmt.Sprint(key, index%2))})
			f.putValue(key, "past")
			f.putValue(key[:len(key)-1], "outside")
		}
		f.selectRanges(ranges...)
		w := f.startWatcher(f.reference, ranges[0], 1)
		w.receiveAllEvents()
		_, err := f.loadRanges()
		require.NoError(t, err)
		f.putValue(string(ranges[0].Start), "current")
		require.NoError(t, f.exchangeMessages())
		w.receiveAllEvents()
		require.Equal(t, 2, w.eventCount)
	}
}

func TestAdjacentSingleKeyCausesNoLoad(t *testing.T) {
	f := newFixture(t, 1<<30)
	f.selectRanges(allKeys)
	f.requireLoads(1)
	f.selectRanges(kv.NewKeyRange(allKeys.End))
	f.requireLoads(0)
}

func TestEventsAreDeliveredDuringEveryCallOfLoad(t *testing.T) {
	f := newFixture(t, 1<<30)
	f.writeRandomValues(10)
	f.selectRanges(allKeys)
	w := f.startWatcher(f.reference, allKeys, 0)
	f.interceptCall = func() error {
		f.writeRandomValues(3)
		err := f.exchangeMessages()
		w.receiveAllEvents()
		return err
	}
	f.requireLoads(1)
	require.NoError(t, f.readRange(f.reference, allKeys, 0))
}

func TestPurgedValueLeavesDisk(t *testing.T) {
	for name, receivePurge := range map[string]func(*fixture){
		"connected":   func(f *fixture) { require.NoError(f.t, f.exchangeMessages()) },
		"reconnected": func(f *fixture) { f.resubscribe(false); require.NoError(f.t, f.exchangeMessages()) },
		"disconnected right after the notice": func(f *fixture) {
			f.pollServer(true)
			require.NoError(f.t, f.receiveResponse())
			f.EndSubscription()
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1<<30)
			f.writeRandomValues(50)
			secret := []byte(f.reference.versions[formatKey(0)].value[100:150])
			f.selectRanges(allKeys)
			f.requireLoads(1)
			require.True(t, f.hasBytesOnDisk(secret))
			f.putValue(formatKey(0), "public")
			f.member.applyCommands(t, mvcc.EncodePurge(&historypb.PurgeRequest{Revision: f.reference.revision}))
			receivePurge(f)
			require.NoError(t, f.finishMaintenance())
			require.False(t, f.hasBytesOnDisk(secret))
		})
	}
}

// A subscription reports a purge before it reaches that revision, and the server of the load can be behind.
func TestLoadDoesNotStartBelowPurge(t *testing.T) {
	f := newFixture(t, 1<<30)
	f.writeRandomValues(50)
	f.selectRanges(allKeys)
	notice := &deltapb.SubscribeResponse{Revision: f.reference.revision, State: &deltapb.ServerState{PurgeRevision: f.reference.revision + 1}}
	require.NoError(t, f.ApplyResponse(f.PrepareResponse(notice)))
	_, err := f.loadRanges()
	require.ErrorContains(t, err, "purge")
	require.Empty(t, f.disk.ListFiles())
}

func TestHistoryOfMirrorExpires(t *testing.T) {
	f := newFixture(t, 400<<10)
	f.selectRanges(allKeys)
	f.requireLoads(1)
	for range 40 {
		f.writeRandomValues(50)
		f.clock.now += 5 * time.Minute
		f.requireLoads(0)
	}
	require.NoError(t, f.readRange(f.reference, allKeys, f.reference.revision-50))
	require.False(t, f.HoldsRange(allKeys, kv.Revision(f.reference.revision-51)))
	f.startWatcher(f.reference, allKeys, 1).receiveAllEvents()
}

func TestRangeAboveDiskBudgetIsWatchedWithoutCopy(t *testing.T) {
	f := newFixture(t, 100<<10)
	f.selectRanges(allKeys)
	f.requireLoads(1)
	w := f.startWatcher(f.reference, allKeys, 0)
	f.writeRandomValues(200)
	require.NoError(t, f.exchangeMessages())
	require.ErrorContains(t, f.finishMaintenance(), "budget")
	require.NoError(t, f.exchangeMessages())
	_, err := f.loadRanges()
	require.ErrorContains(t, err, "budget")
	f.clock.now += time.Minute
	f.writeRandomValues(10)
	f.requireLoads(0)
	require.Empty(t, f.disk.ListFiles())
	w.receiveAllEvents()
}

// A restore is one step of apply with a revision for each key.
func TestRangeReadNeverShowsPartOfOneApplyStep(t *testing.T) {
	const keyCount = 1000
	f := newFixture(t, 1<<30)
	f.member.applyCommands(t, mvcc.EncodeClusterVersion(clusterversion.Max))
	restoredValue := strings.Repeat("r", 1<<10)
	for index := range keyCount {
		f.putValue(formatKey(index), restoredValue)
	}
	f.writeRandomValues(keyCount)
	f.selectRanges(allKeys)
	f.requireLoads(1)
	child := newProxy(t, f.member, mirror.Config{Clock: &f.clock, MaxDiskBytes: 1 << 30})
	child.selectRanges(allKeys)
	_, err := child.loadRanges()
	require.NoError(t, err)
	child.parent = f.proxy
	child.resubscribe(false)
	require.NoError(t, f.exchangeMessages())
	require.NoError(t, child.exchangeMessages())

	for index := range keyCount {
		f.reference.putValues([2]string{formatKey(index), restoredValue})
	}
	_, command, err := f.member.store.PlanRestore(&historypb.RestoreRequest{
		Key: allKeys.Start, RangeEnd: allKeys.End, Source: &historypb.RestoreRequest_Revision{Revision: keyCount + 1},
	}, mvcc.NewUnsharedBudget())
	require.NoError(t, err)
	f.member.applyCommands(t, command)
	partialCount := 0
	for f.pollServer(false) {
		require.NoError(t, f.receiveResponse())
		require.NoError(t, child.exchangeMessages())
		for _, p := range []*proxy{f.proxy, child} {
			require.ErrorIs(t, p.readRange(f.reference, allKeys, 0), status.ErrNotHeld)
			// The headers of these would have a revision within the step.
			require.ErrorIs(t, p.readRange(f.reference, kv.NewKeyRange([]byte(formatKey(0))), 0), status.ErrNotHeld)
			require.ErrorIs(t, p.readRange(f.reference, allKeys, 2*keyCount+1), status.ErrNotHeld)
		}
		partialCount++
	}
	require.Positive(t, partialCount)
	for _, p := range []*proxy{f.proxy, child} {
		require.NoError(t, p.exchangeMessages())
		require.NoError(t, p.readRange(f.reference, allKeys, 0))
	}
}

// The member stays one response ahead, as it does under steady writes on a slow link.
func TestRequestsCompleteOnSubscriptionThatStaysBehind(t *testing.T) {
	const backlogCount = 1000
	f := newFixture(t, 1<<30)
	f.selectRanges(allKeys)
	f.writeRandomValues(backlogCount)
	barrier := f.RequestBarrier()
	synchronization, release := f.Synchronize(allKeys)
	defer release()
	f.sendRequest(f.TakeRequest())
	for requestRevision := kv.Revision(f.reference.revision); f.GetStore().GetRevision() < requestRevision; {
		require.False(t, mirrortest.IsComplete(f.Cache, barrier))
		require.False(t, mirrortest.IsComplete(f.Cache, synchronization))
		require.True(t, f.pollServer(false))
		require.NoError(t, f.receiveResponse())
		f.writeRandomValues(backlogCount / 2)
	}
	require.True(t, mirrortest.IsComplete(f.Cache, barrier))
	require.True(t, mirrortest.IsComplete(f.Cache, synchronization))
}

func TestWiderRangeAndTheCopiesThatItReplacesShareTheDiskBudget(t *testing.T) {
	const keyCount, maxDiskBytes = 600, 900 << 10
	f := newFixture(t, maxDiskBytes)
	f.writeRandomValues(keyCount)
	f.selectRanges(allKeys)
	f.requireLoads(1)
	widerKeys := kv.Range{Start: []byte("k"), End: []byte("l")}
	f.selectRanges(widerKeys)
	_, err := f.loadRanges()
	require.ErrorIs(t, err, mirror.ErrInterrupted)
	require.NoError(t, f.exchangeMessages())
	require.NoError(t, f.finishMaintenance())
	require.Empty(t, f.disk.ListFiles())
	f.clock.now += time.Second
	f.requireLoads(1)
	require.NoError(t, f.readRange(f.reference, widerKeys, 0))
}

func TestLoadIsRepeatedSoonAfterDiskWasFull(t *testing.T) {
	f := newFixture(t, 1<<30)
	f.writeRandomValues(50)
	f.selectRanges(allKeys)
	f.disk.SetFreeBytes(0)
	for range 10 {
		_, err := f.loadRanges()
		require.ErrorIs(t, err, syscall.ENOSPC)
		f.requireLoads(0)
		f.clock.now += 30 * time.Second
	}
	f.disk.SetFreeBytes(1 << 30)
	f.requireLoads(1)
}

func TestNewWatcherMissesNothingAfterConsecutiveLargeRevisions(t *testing.T) {
	// A page holds about 450 of these deletions, so for some counts one ends in the first revision and the next in the second.
	for _, keyCount := range []int{500, 600, 700, 800} {
		f := newFixture(t, 0)
		f.writeRandomValues(2 * keyCount)
		f.selectRanges(allKeys)
		deleteKeys := func(firstIndex int) {
			keys := kv.Range{Start: []byte(formatKey(firstIndex)), End: []byte(formatKey(firstIndex + keyCount))}
			f.member.applyCommands(t, f.reference.deleteRange(keys))
			f.member.hub.EvictEventsUpTo(kv.Revision(f.reference.revision))
		}
		deleteKeys(0)
		require.True(t, f.pollServer(false))
		require.NoError(t, f.receiveResponse())

		otherKeys := kv.NewKeyRange([]byte("other"))
		ticket, release := f.Synchronize(otherKeys)
		f.sendRequest(f.TakeRequest())
		require.NoError(t, f.subscriber.HandleRequests())
		deleteKeys(keyCount)
		f.putValue("other", "value")
		for !mirrortest.IsComplete(f.Cache, ticket) {
			f.pollServer(false)
			require.NoError(t, f.receiveResponse())
		}
		w := f.startWatcher(f.reference, otherKeys, 0)
		release()
		require.NoError(t, f.exchangeMessages())
		w.receiveAllEvents()
		require.Equal(t, 1, w.eventCount, "%d keys", keyCount)
	}
}
