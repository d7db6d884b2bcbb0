package client

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// cacheStore holds the versions of a Cache at one revision. It has one writer.
type cacheStore struct {
	mutex    sync.RWMutex
	revision int64
	*cacheIndex
	// incomplete holds the received events of a revision or a restore whose end has not arrived. Only the writer uses it.
	incomplete [][]byte
}

// cacheIndex has each entry twice, so that an update of a key costs only a hash lookup.
type cacheIndex struct {
	entries        map[string]*cacheEntry
	orderedEntries btree.Map[string, *cacheEntry]
}

type cacheEntry struct {
	version *mvccpb.KeyValue
	// valueHash verifies the base of a delta that has no checksum of its result.
	valueHash uint64
}

// setVersion deletes key if version is nil. entry is that of key, or nil.
func (i *cacheIndex) setVersion(key []byte, entry *cacheEntry, version *mvccpb.KeyValue) {
	if version == nil {
		delete(i.entries, string(key))
		i.orderedEntries.Delete(string(key))
		return
	}
	if entry == nil {
		entry = &cacheEntry{}
		sharedKey := string(key)
		i.entries[sharedKey] = entry
		i.orderedEntries.Load(sharedKey, entry)
	}
	*entry = cacheEntry{version, xxh3.Hash(version.Value)}
}

func (s *cacheStore) getVersion(key string) (version *mvccpb.KeyValue, revision int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if entry := s.entries[key]; entry != nil {
		version = entry.version
	}
	return version, s.revision
}

func (s *cacheStore) listVersions(keys kv.Range) (versions []*mvccpb.KeyValue, revision int64) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	end := string(keys.End)
	s.orderedEntries.Ascend(string(keys.Start), func(key string, entry *cacheEntry) bool {
		isListed := end == "" || key < end
		if isListed {
			versions = append(versions, entry.version)
		}
		return isListed
	})
	return versions, s.revision
}

// replaceVersions returns the previous versions in key order.
func (s *cacheStore) replaceVersions(versions []*mvccpb.KeyValue, revision int64) (replaced []*mvccpb.KeyValue) {
	if s.cacheIndex != nil {
		replaced, _ = s.listVersions(kv.Range{})
	}
	index := &cacheIndex{entries: make(map[string]*cacheEntry, len(versions))}
	for _, version := range versions {
		index.setVersion(version.Key, nil, version)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.cacheIndex, s.revision = index, revision
	return replaced
}

// startSubscription discards an incomplete revision, and returns the first revision to receive.
func (s *cacheStore) startSubscription() (startRevision int64) {
	s.incomplete = nil
	return s.revision + 1
}

// applyResponse applies all revisions up to revision, which response must complete, or none. The update is zero if there
// are none.
func (s *cacheStore) applyResponse(response *deltapb.SubscribeResponse, revision int64) (CacheUpdate, error) {
	if len(s.incomplete) == 0 {
		s.incomplete = response.Events
	} else {
		s.incomplete = append(s.incomplete, response.Events...)
	}
	if revision <= s.revision {
		return CacheUpdate{}, nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	events, err := s.applyEvents(revision)
	if err != nil {
		for _, event := range slices.Backward(events) {
			s.setVersion(event.Kv.Key, s.entries[string(event.Kv.Key)], event.PrevKv)
		}
		return CacheUpdate{}, fmt.Errorf("%w: %w", ErrCacheMismatch, err)
	}
	s.incomplete, s.revision = slices.Delete(s.incomplete, 0, len(events)), revision
	return CacheUpdate{Revision: s.revision, Events: events}, nil
}

// applyEvents returns the prefix of s.incomplete that it has applied, also with an error.
func (s *cacheStore) applyEvents(maxRevision int64) ([]*clientv3.Event, error) {
	messages, events := make([]clientv3.Event, len(s.incomplete)), make([]*clientv3.Event, 0, len(s.incomplete))
	minRevision := s.revision + 1
	for index, encoded := range s.incomplete {
		received, err := wire.ParseDeltaEvent(encoded)
		if err != nil || received.ModRevision > maxRevision {
			return events, err
		}
		if received.ModRevision < minRevision {
			return events, fmt.Errorf("event of %q has revision %d, expected at least %d", received.Key, received.ModRevision, minRevision)
		}
		err = s.applyEvent(received, &messages[index])
		if err != nil {
			return events, err
		}
		events, minRevision = append(events, &messages[index]), received.ModRevision
	}
	return events, nil
}

func (s *cacheStore) applyEvent(received *wire.DeltaEvent, event *clientv3.Event) error {
	var held kv.KeyValue
	entry := s.entries[string(received.Key)]
	if entry == nil {
		held.Key = bytes.Clone(received.Key)
	} else {
		held, event.PrevKv = wire.ConvertKeyValue(entry.version), entry.version
		if received.Checksum == nil && xxh3.Hash(held.Value) != entry.valueHash {
			return fmt.Errorf("the cached value of %q was modified", held.Key)
		}
	}
	built, err := received.BuildEvent(&held)
	if err != nil {
		return err
	}
	event.Kv = &mvccpb.KeyValue{
		Key: held.Key, Value: built.Current.Value, Version: received.Version, Lease: received.Lease,
		CreateRevision: received.CreateRevision, ModRevision: received.ModRevision,
	}
	stored := event.Kv
	if built.IsDelete() {
		event.Type, stored = clientv3.EventTypeDelete, nil
	}
	s.setVersion(held.Key, entry, stored)
	return nil
}

// diffVersions returns the events that turn previous into current, which are in key order. Deletions get revision.
func diffVersions(previous, current []*mvccpb.KeyValue, revision int64) (events []*clientv3.Event) {
	for len(previous) > 0 || len(current) > 0 {
		switch {
		case len(current) == 0 || len(previous) > 0 && bytes.Compare(previous[0].Key, current[0].Key) < 0:
			deletion := &mvccpb.KeyValue{Key: previous[0].Key, ModRevision: revision}
			events = append(events, &clientv3.Event{Type: clientv3.EventTypeDelete, Kv: deletion, PrevKv: previous[0]})
			previous = previous[1:]
		case len(previous) == 0 || !bytes.Equal(previous[0].Key, current[0].Key):
			events, current = append(events, &clientv3.Event{Kv: current[0]}), current[1:]
		default:
			if !proto.Equal(previous[0], current[0]) {
				events = append(events, &clientv3.Event{Kv: current[0], PrevKv: previous[0]})
			}
			previous, current = previous[1:], current[1:]
		}
	}
	return events
}
