package storagetest

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	concurrentKeyCount   = 128
	concurrentRoundCount = 60
)

// checkConcurrentViews runs the writer, maintenance and readers on their own goroutines. It is most useful with -race.
func checkConcurrentViews(t *testing.T, open storage.OpenFunc) {
	d, random := newDriver(t, open), rand.New(rand.NewPCG(1, 2))
	putRound := func() {
		d.putKeys(concurrentKeyCount, 0, formatNumberedKey, func(previous []byte) []byte { return generateValue(random, previous) })
	}
	putRound()
	putRound()

	ctx, stopReaders := context.WithCancel(t.Context())
	var readers, maintenance errgroup.Group
	defer func() {
		stopReaders()
		require.NoError(t, errors.Join(readers.Wait(), maintenance.Wait()))
	}()
	for range 2 {
		readers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				view := d.AcquireView()
				err = checkRecentEvents(view)
				view.Release()
				d.GetStats()
			}
			return err
		})
	}
	for round := range concurrentRoundCount {
		d.SetBaseRevision(d.GetRevision()-concurrentKeyCount, round%20 == 10)
		putRound()
		if round%4 == 0 {
			require.NoError(t, maintenance.Wait())
			persist := d.Checkpoint([]byte{byte(round)})
			maintenance.Go(func() error { return runBackgroundWork(d, persist) })
		}
	}
}

// checkRecentEvents checks that the last round's events lead from the state before it to the state after it.
func checkRecentEvents(view storage.View) error {
	baseRevision := view.GetRevision() - concurrentKeyCount
	eventCount := 0
	var failure error
	query := storage.EventQuery{MinRevision: baseRevision + 1, MaxRevision: view.GetRevision(), WithPrevious: true}
	err := view.ScanEvents(query, func(_ *kv.RevisionHeader, event *kv.Event) bool {
		eventCount++
		previous, previousErr := view.Get(event.Current.Key, baseRevision, true)
		current, currentErr := view.Get(event.Current.Key, view.GetRevision(), true)
		fromState, fromEvent := formatVersion(&previous)+formatVersion(&current), formatVersion(&event.Previous)+formatVersion(&event.Current)
		if failure = errors.Join(previousErr, currentErr); failure == nil && fromState != fromEvent {
			failure = fmt.Errorf("event is %s, expected %s", fromEvent, fromState)
		}
		return failure == nil
	})
	keyCount, countErr := view.Count(kv.Range{}, baseRevision)
	if err = errors.Join(err, failure, countErr); err == nil && (eventCount != concurrentKeyCount || keyCount != concurrentKeyCount) {
		return fmt.Errorf("view has %d events and %d keys, expected %d of each", eventCount, keyCount, concurrentKeyCount)
	}
	return err
}
