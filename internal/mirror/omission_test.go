package mirror_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/watch"
)

var otherKeys = kv.Range{Start: []byte("other/"), End: []byte("other0")}

// deletedKeyCount keys of allKeys make a revision that a member does not keep in memory.
const deletedKeyCount = 3000

// newOmissionFixture returns a proxy with copies of allKeys and otherKeys, and a current watcher of each.
func newOmissionFixture(t *testing.T) (f *fixture, busy, idle *watcher) {
	f = &fixture{reference: newReference()}
	upstream := newMember(t, watch.Config{TurnBytes: 1 << 10}, membudget.MinBudget)
	f.proxy = newProxy(t, upstream, mirror.Config{Clock: &f.clock, MaxDiskBytes: 1 << 30, MinFileBytes: 64 << 10})
	for index := range deletedKeyCount {
		f.putValue(fmt.Sprint("key/", index), strings.Repeat("v", 1<<10))
	}
	f.putValue("other/a", "first")
	f.selectRanges(allKeys, otherKeys)
	busy, idle = f.startWatcher(f.reference, allKeys, 0), f.startWatcher(f.reference, otherKeys, 0)
	f.requireLoads(2)
	require.NoError(t, busy.pollStream())
	require.NoError(t, idle.pollStream())
	return f, busy, idle
}

func (f *fixture) purgeHistory() {
	f.member.applyCommands(f.t, mvcc.EncodePurge(&historypb.PurgeRequest{Revision: f.reference.revision}))
}

// deleteAndPurge discards the deletion of allKeys before the proxy receives it.
func (f *fixture) deleteAndPurge() {
	f.member.applyCommands(f.t, f.reference.deleteRange(allKeys))
	f.putValue("unwatched", "")
	f.purgeHistory()
}

func TestLargeRevisionCostsOnlyTheCopyOfItsRange(t *testing.T) {
	f, busy, idle := newOmissionFixture(t)
	f.member.applyCommands(t, f.reference.deleteRange(allKeys))
	f.putValue("other/a", "second")
	f.putValue("key/a", "first")
	f.putValue("key/a", "second")
	eventCount := 0
	for f.pollServer(false) {
		eventCount += len(f.responses[len(f.responses)-1].Events)
		// This selection is in transit during the omission, and still names the copy of allKeys.
		f.Synchronize(kv.NewKeyRange(fmt.Append(nil, "single", eventCount)))
		f.sendRequest(f.TakeRequest())
	}
	require.Less(t, eventCount, deletedKeyCount/2)
	require.NoError(t, f.exchangeMessages())
	require.False(t, f.HoldsRange(allKeys, 0))
	require.NoError(t, f.readRange(f.reference, otherKeys, 0))

	f.interceptCall = func() error { return errInjected }
	idle.receiveAllEvents()
	require.Equal(t, 1, idle.eventCount)
	f.interceptCall = func() error { return nil }
	busy.receiveAllEvents()
	require.Equal(t, deletedKeyCount+2, busy.eventCount)
	f.requireLoads(1)
	require.NoError(t, f.readRange(f.reference, allKeys, 0))
}

func TestOmittedRevisionIsReadOnceForAllWatchers(t *testing.T) {
	f, first, _ := newOmissionFixture(t)
	second := f.startWatcher(f.reference, allKeys, 0)
	require.NoError(t, second.pollStream())
	f.member.applyCommands(t, f.reference.deleteRange(allKeys))
	require.NoError(t, f.exchangeMessages())
	first.receiveAllEvents()
	var callCount atomic.Int64
	f.interceptCall = func() error {
		callCount.Add(1)
		return nil
	}
	second.receiveAllEvents()
	require.Equal(t, []int{deletedKeyCount, deletedKeyCount}, []int{first.eventCount, second.eventCount})
	require.Zero(t, callCount.Load())
}

func TestIdleWatcherOfProxySurvivesPurgeOfOtherRange(t *testing.T) {
	f, busy, idle := newOmissionFixture(t)
	f.deleteAndPurge()
	f.putValue("other/a", "second")
	require.NoError(t, f.exchangeMessages())
	idle.receiveAllEvents()
	require.False(t, idle.isCompacted)
	require.Equal(t, 1, idle.eventCount)
	busy.receiveAllEvents()
	require.True(t, busy.isCompacted)
}

func TestUnreportedPurgeEndsOnlyTheWatcherThatReadsFromSource(t *testing.T) {
	f, busy, _ := newOmissionFixture(t)
	f.member.applyCommands(t, f.reference.deleteRange(allKeys))
	require.NoError(t, f.exchangeMessages())
	f.putValue("unwatched", "")
	f.purgeHistory()
	busy.receiveAllEvents() // It fails if the whole stream ends.
	require.True(t, busy.isCompacted)
}

// This test is expected to fail: see journal/bugs/idle-watcher-of-proxy-compacted.md.
func TestIdleWatcherSurvivesPurgeThatHidesChangedKeys(t *testing.T) {
	const unexpectedPassMessage = "the expected failure did not occur: remove the skip, and the known issue"
	f, _, idle := newOmissionFixture(t)
	f.deleteAndPurge()
	f.resubscribe(true)
	require.NoError(t, f.exchangeMessages())
	idle.receiveAllEvents()
	require.True(t, idle.isCompacted, unexpectedPassMessage)

	f, _, _ = newOmissionFixture(t)
	nested := f.startWatcher(f.reference, kv.NewKeyRange([]byte("key/absent")), 0)
	require.NoError(t, nested.pollStream())
	f.deleteAndPurge()
	require.NoError(t, f.exchangeMessages())
	nested.receiveAllEvents()
	require.True(t, nested.isCompacted, unexpectedPassMessage)
	t.Skip("expected failure: an idle watcher ends as compacted if its proxy was disconnected, or if a watched range around its key has changed")
}

func TestPagesOfOmittedRevisionExpireAndAreNotSharedAfterAnError(t *testing.T) {
	f, first, _ := newOmissionFixture(t)
	second := f.startWatcher(f.reference, allKeys, 0)
	require.NoError(t, second.pollStream())
	failed := f.startWatcher(f.reference, allKeys, 0)
	require.NoError(t, failed.pollStream())
	f.member.applyCommands(t, f.reference.deleteRange(allKeys))
	require.NoError(t, f.exchangeMessages())
	f.interceptCall = func() error { return errInjected }
	var err error
	for attempt := 0; attempt < 10 && err == nil; attempt++ {
		err = failed.pollStream()
	}
	require.ErrorIs(t, err, errInjected)

	var callCount atomic.Int64
	f.interceptCall = func() error {
		callCount.Add(1)
		return nil
	}
	first.receiveAllEvents()
	firstCallCount := callCount.Swap(0)
	f.clock.now += time.Minute
	_, err = f.Maintain()
	require.NoError(t, err)
	second.receiveAllEvents()
	require.Equal(t, []int{deletedKeyCount, deletedKeyCount}, []int{first.eventCount, second.eventCount})
	require.Equal(t, firstCallCount, callCount.Load())
}
