package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// view implements storage.View for one revision of the cache. It pins nothing: each read uses the mirror that has its
// keys at that time.
type view struct {
	cache                    *Cache
	revision, oldestRevision kv.Revision
	isIntermediate           bool
	meter                    storage.Meter
}

// HoldsRange reports whether keys can be read at revision, or at the current revision if that is zero.
func (c *Cache) HoldsRange(keys kv.Range, revision kv.Revision) bool {
	current := view{cache: c, revision: c.GetStore().GetRevision()}
	current.isIntermediate = c.MayBeIntermediate(current.revision)
	return current.readKeys(keys, cmp.Or(max(revision, 0), current.revision), func(storage.Reader, kv.Revision) error { return nil }) == nil
}

// MayBeIntermediate returns false only for a revision that does not lie within a restore.
func (c *Cache) MayBeIntermediate(revision kv.Revision) bool {
	return revision != kv.Revision(c.memberRevision.Load())
}

// readKeys is readMirror for a response, of which neither the keys nor the header may show part of a restore.
func (v view) readKeys(keys kv.Range, revision kv.Revision, read func(storage.Reader, kv.Revision) error) error {
	if v.isIntermediate {
		return status.ErrNotHeld
	}
	return v.readMirror(keys, revision, read)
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
	err = v.readKeys(kv.NewKeyRange(key), revision, func(held storage.Reader, revision kv.Revision) (err error) {
		version, err = held.Get(key, revision, withValue)
		return err
	})
	return version, err
}

func (v view) Count(keys kv.Range, revision kv.Revision) (keyCount int64, err error) {
	err = v.readKeys(keys, revision, func(held storage.Reader, revision kv.Revision) (err error) {
		keyCount, err = held.Count(keys, revision)
		return err
	})
	return keyCount, err
}

func (v view) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	return v.readKeys(query.Keys, query.Revision, func(held storage.Reader, revision kv.Revision) error {
		query.Revision = revision
		return held.ScanKeys(query, visit)
	})
}

// ScanEvents supports the ascending scans of package watch.
func (v view) ScanEvents(query storage.EventQuery, visit func(*kv.RevisionHeader, *kv.Event) bool) error {
	query.MaxRevision = min(query.MaxRevision, v.revision)
	if v.canUseCopies(query) {
		var lastKey []byte
		err := v.readMirror(query.Keys, query.MinRevision-1, func(held storage.Reader, _ kv.Revision) error {
			_ = v.cache.copyScanSlots.Acquire(context.Background(), 1) // The context never ends.
			defer v.cache.copyScanSlots.Release(1)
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
	return v.scanSource(query, visit)
}

// canUseCopies is false for the events of the oldest revision. Only a member knows whether they still show their predecessors.
func (v view) canUseCopies(query storage.EventQuery) bool {
	return query.MinRevision > v.oldestRevision
}

// FindSplitKey implements storage.KeySplitter.
func (v view) FindSplitKey(start []byte, keyCount int64) []byte {
	holder := v.cache.mirrors.Load().findMirror(start)
	if holder == nil {
		return nil
	}
	held := holder.acquireView(v.revision)
	if held == nil {
		return nil
	}
	defer held.Release()
	return held.(storage.KeySplitter).FindSplitKey(start, keyCount)
}
