package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// pageTimeout bounds one call of Source.ReadEvents.
const pageTimeout = 30 * time.Second

// view implements storage.View for one revision of the cache. It pins nothing: each read uses the mirror that has its
// keys at that time.
type view struct {
	cache                    *Cache
	revision, oldestRevision kv.Revision
	meter                    storage.Meter
}

// HoldsRange reports whether keys can be read at revision, or at the current revision if that is zero.
func (c *Cache) HoldsRange(keys kv.Range, revision kv.Revision) bool {
	if revision <= 0 {
		revision = c.GetStore().GetRevision()
	}
	return view{cache: c}.readMirror(keys, revision, func(storage.Reader, kv.Revision) error { return nil }) == nil
}

// readMirror calls read with a view that has keys, and with the revision at which that view shows them as of revision.
func (v view) readMirror(keys kv.Range, revision kv.Revision, read func(storage.Reader, kv.Revision) error) error {
	holder := v.cache.mirrors.Load().findMirror(keys.Start)
	if holder == nil || !holder.keys.ContainsRange(keys) {
		return status.ErrNotHeld
	}
	held := holder.acquireView(revision)
	if held == nil {
		return status.ErrNotHeld
	}
	defer held.Release()
	err := read(held.WithMeter(v.meter), min(revision, held.GetRevision()))
	if errors.Is(err, storage.ErrCorrupt) {
		// The next Maintain retires the mirror.
		return fmt.Errorf("%w: %w", status.ErrNotHeld, err)
	}
	return err
}

func (v view) GetRevision() kv.Revision { return v.revision }

func (view) Release() {}

func (v view) WithMeter(meter storage.Meter) storage.Reader {
	v.meter = meter
	return v
}

// GetHeader fails, because the delta stream carries no commit times.
func (view) GetHeader(kv.Revision) (kv.RevisionHeader, error) {
	return kv.RevisionHeader{}, status.ErrNotHeld
}

func (v view) Get(key []byte, revision kv.Revision, withValue bool) (version kv.KeyValue, err error) {
	err = v.readMirror(kv.NewKeyRange(key), revision, func(held storage.Reader, revision kv.Revision) (err error) {
		version, err = held.Get(key, revision, withValue)
		return err
	})
	return version, err
}

func (v view) Count(keys kv.Range, revision kv.Revision) (keyCount int64, err error) {
	err = v.readMirror(keys, revision, func(held storage.Reader, revision kv.Revision) (err error) {
		keyCount, err = held.Count(keys, revision)
		return err
	})
	return keyCount, err
}

func (v view) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	return v.readMirror(query.Keys, query.Revision, func(held storage.Reader, revision kv.Revision) error {
		query.Revision = revision
		return held.ScanKeys(query, visit)
	})
}

// ScanEvents supports the ascending scans of package watch.
func (v view) ScanEvents(query storage.EventQuery, visit func(*kv.RevisionHeader, *kv.Event) bool) error {
	query.MaxRevision = min(query.MaxRevision, v.revision)
	// Only a member knows whether the events of the oldest revision still show their predecessors.
	if query.MinRevision > v.oldestRevision {
		var lastKey []byte
		err := v.readMirror(query.Keys, query.MinRevision-1, func(held storage.Reader, _ kv.Revision) error {
			return held.ScanEvents(query, func(header *kv.RevisionHeader, event *kv.Event) bool {
				// If the mirror is damaged, the Source continues from here.
				lastKey = append(lastKey[:0], event.Current.Key...)
				query.MinRevision, query.AfterKey = header.Revision, lastKey
				return visit(header, event)
			})
		})
		if !errors.Is(err, status.ErrNotHeld) {
			return err
		}
	}
	request := newPageRequest(wire.Selection{Keys: kv.RangeSet{query.Keys.ShortenBounds(maxBoundBytes)}}, query.MinRevision, query.MaxRevision)
	// A received event is compressed to less than half of what the consumer counts.
	request.AfterKey, request.MaxBytes = query.AfterKey, int64(query.ReadAheadBytes/4)
	return v.cache.readEvents(context.Background(), request, func(received *wire.DeltaEvent) (bool, error) {
		if !query.Keys.Contains(received.Key) {
			return true, nil
		}
		event, err := received.BuildEvent(nil)
		return err == nil && visit(&kv.RevisionHeader{Revision: event.Current.ModRevision}, &event), err
	})
}

func newPageRequest(selection wire.Selection, minRevision, maxRevision kv.Revision) *deltapb.ReadEventsRequest {
	return &deltapb.ReadEventsRequest{Selection: wire.EncodeSelection(selection), MinRevision: int64(minRevision), MaxRevision: int64(maxRevision)}
}

// readEvents visits the events of every page of request, which it modifies.
func (c *Cache) readEvents(
	ctx context.Context, request *deltapb.ReadEventsRequest, visit func(*wire.DeltaEvent) (shouldContinue bool, err error),
) error {
	for request.MinRevision <= request.MaxRevision {
		pageCtx, cancel := context.WithTimeout(ctx, pageTimeout)
		page, err := c.config.Source.ReadEvents(pageCtx, request)
		cancel()
		if err != nil {
			return err
		}
		request.MinRevision, request.AfterKey = page.Revision+1, nil
		for _, encoded := range page.Events {
			received, err := wire.ParseDeltaEvent(encoded)
			if err != nil {
				return err
			}
			shouldContinue, err := visit(received)
			if !shouldContinue {
				return err
			}
			if received.ModRevision > page.Revision {
				request.AfterKey = received.Key
			}
		}
	}
	return nil
}
