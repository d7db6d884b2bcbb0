package watch_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// pageReader verifies a subscription to a store with one update in each revision from nextRevision on.
type pageReader struct {
	*watch.Subscription
	nextRevision kv.Revision
	isHeld       bool
}

func openPageReader(t *testing.T, store *testStore, startRevision kv.Revision, isHeld bool) *pageReader {
	subscription, err := store.hub.OpenSubscription(startRevision, nil)
	require.NoError(t, err)
	t.Cleanup(subscription.Close)
	selection := wire.Selection{Keys: kv.RangeSet{{}}}
	if isHeld {
		selection.HeldKeys = selection.Keys
	}
	subscription.SetSelection(selection)
	return &pageReader{subscription, startRevision, isHeld}
}

func (r *pageReader) verifyNextPage(t *testing.T) {
	page, _, err := r.Poll(t.Context())
	require.NoError(t, err)
	for _, encoded := range page.Events {
		event, err := wire.ParseDeltaEvent(encoded)
		require.NoError(t, err)
		require.EqualValues(t, r.nextRevision, event.ModRevision)
		require.Equal(t, r.isHeld, event.Previous == nil)
		r.nextRevision++
	}
	require.Equal(t, r.nextRevision-1, page.Revision)
}

func newStoreWithSharedPages(t *testing.T) *testStore {
	store := newTestStore(t, watch.Config{RecentBytes: 1, TurnBytes: 500, ReplayBytes: 200_000})
	store.putValues("a", 500, 100)
	return store
}

func TestNearbySubscriptionsOfOneSelectionSharePages(t *testing.T) {
	store := newStoreWithSharedPages(t)
	readers := []*pageReader{
		openPageReader(t, store, 3, true), openPageReader(t, store, 5, true), openPageReader(t, store, 28, true), openPageReader(t, store, 3, false),
	}
	pageCount := 0
	for ; readers[0].nextRevision <= store.publishedRevision; pageCount++ {
		for _, reader := range readers {
			reader.verifyNextPage(t)
		}
	}
	require.Greater(t, pageCount, 50)
	require.InDelta(t, 2*pageCount, store.hub.GetStats().SharedPageCount, 10)
}

func TestSharedPageIsNotServedAfterACompaction(t *testing.T) {
	store := newStoreWithSharedPages(t)
	lateReader := openPageReader(t, store, 3, true)
	openPageReader(t, store, 100, true).verifyNextPage(t)
	openPageReader(t, store, 3, true).verifyNextPage(t)
	store.discardBefore(4)
	_, _, err := lateReader.Poll(t.Context())
	require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)
}

func TestSharedPagesEndWithTheirBudgetAndTheirReaders(t *testing.T) {
	store := newStoreWithSharedPages(t)
	stalledReader, reader := openPageReader(t, store, 400, true), openPageReader(t, store, 3, true)
	stalledReader.verifyNextPage(t)
	var lastStartRevision kv.Revision
	for range 20 {
		lastStartRevision = reader.nextRevision
		reader.verifyNextPage(t)
	}
	isShared := func(startRevision kv.Revision) bool {
		initialCount, probe := store.hub.GetStats().SharedPageCount, openPageReader(t, store, startRevision, true)
		defer probe.Close()
		probe.verifyNextPage(t)
		return store.hub.GetStats().SharedPageCount > initialCount
	}
	require.False(t, isShared(3))
	require.True(t, isShared(lastStartRevision))
	reader.Close()
	require.False(t, isShared(lastStartRevision))
}
