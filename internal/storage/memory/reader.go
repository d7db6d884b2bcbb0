package memory

import (
	"fmt"
	"slices"
	"sort"
	"sync"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// history is append-only, so a reader needs only a revision limit to be immutable.
type history struct {
	mutex      sync.RWMutex
	headers    []kv.RevisionHeader      // ascending revisions
	events     []kv.KeyValue            // append order
	versions   map[string][]kv.KeyValue // the events of each key
	sortedKeys []string
}

func (h *history) appendVersion(version kv.KeyValue) {
	key := string(version.Key)
	if index, found := slices.BinarySearch(h.sortedKeys, key); !found {
		h.sortedKeys = slices.Insert(h.sortedKeys, index, key)
	}
	h.events = append(h.events, version)
	h.versions[key] = append(h.versions[key], version)
}

func (h *history) findVersion(key string, revision kv.Revision) kv.KeyValue {
	versions := h.versions[key]
	count := countVersionsThrough(versions, revision)
	if count == 0 || !versions[count-1].Exists() {
		return kv.KeyValue{}
	}
	return versions[count-1]
}

func (h *history) findHeader(revision kv.Revision) kv.RevisionHeader {
	count := sort.Search(len(h.headers), func(i int) bool { return h.headers[i].Revision > revision })
	if count == 0 {
		return kv.RevisionHeader{Revision: kv.InitialRevision}
	}
	return h.headers[count-1]
}

func countVersionsThrough(versions []kv.KeyValue, revision kv.Revision) int {
	return sort.Search(len(versions), func(i int) bool { return versions[i].ModRevision > revision })
}

// reader implements storage.View for the revisions from baseRevision to revision, inclusive.
type reader struct {
	history      *history
	baseRevision kv.Revision
	revision     kv.Revision
	// meter can be nil.
	meter storage.Meter
}

func (r reader) WithMeter(meter storage.Meter) storage.Reader {
	r.meter = meter
	return r
}

func (r reader) addLoadWork(version *kv.KeyValue) error {
	if r.meter == nil {
		return nil
	}
	return r.meter.AddWork(storage.VersionWork + len(version.Key) + len(version.Value))
}

func (r reader) checkRevision(revision kv.Revision) error {
	if revision < r.baseRevision || revision > r.revision {
		return fmt.Errorf("revision %d is outside the readable interval [%d, %d]", revision, r.baseRevision, r.revision)
	}
	return nil
}

func (r reader) Release() {}

func (r reader) GetRevision() kv.Revision { return r.revision }

func (r reader) GetHeader(revision kv.Revision) (kv.RevisionHeader, error) {
	if err := r.checkRevision(revision); err != nil && revision > kv.InitialRevision {
		return kv.RevisionHeader{}, err
	}
	r.history.mutex.RLock()
	defer r.history.mutex.RUnlock()
	return r.history.findHeader(revision), nil
}

func (r reader) Get(key []byte, revision kv.Revision, withValue bool) (kv.KeyValue, error) {
	var result kv.KeyValue
	query := storage.KeyQuery{Keys: kv.NewKeyRange(key), Revision: revision, WithValues: withValue}
	err := r.ScanKeys(query, func(version *kv.KeyValue) bool {
		result = *version
		return true
	})
	return result, err
}

func (r reader) Count(keys kv.Range, revision kv.Revision) (int64, error) {
	var count int64
	r.meter = nil
	err := r.ScanKeys(storage.KeyQuery{Keys: keys, Revision: revision}, func(*kv.KeyValue) bool {
		count++
		return true
	})
	return count, err
}

func (r reader) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	if err := r.checkRevision(query.Revision); err != nil {
		return err
	}
	err := r.addLoadWork(&kv.KeyValue{}) // For the keys that are skipped.
	if err != nil {
		return err
	}
	for _, version := range r.listKeys(query) {
		if !query.WithValues {
			version.Value = nil
		}
		err := r.addLoadWork(&version)
		if err != nil || !visit(&version) {
			return err
		}
	}
	return nil
}

func (r reader) listKeys(query storage.KeyQuery) []kv.KeyValue {
	r.history.mutex.RLock()
	defer r.history.mutex.RUnlock()
	var matches []kv.KeyValue
	startIndex, _ := slices.BinarySearch(r.history.sortedKeys, string(query.Keys.Start))
	for _, key := range r.history.sortedKeys[startIndex:] {
		if !query.Keys.Contains([]byte(key)) || (query.Limit > 0 && int64(len(matches)) == query.Limit) {
			break
		}
		version := r.history.findVersion(key, query.Revision)
		if version.Exists() && query.Filter.Matches(version.ModRevision, version.CreateRevision) {
			matches = append(matches, version)
		}
	}
	return matches
}

func (r reader) ScanEvents(query storage.EventQuery, visit func(*kv.RevisionHeader, *kv.Event) bool) error {
	if query.MinRevision > query.MaxRevision {
		return nil
	}
	if query.MinRevision <= r.baseRevision || query.MaxRevision > r.revision {
		return fmt.Errorf("revisions [%d, %d] are outside the retained events (%d, %d]",
			query.MinRevision, query.MaxRevision, r.baseRevision, r.revision)
	}
	h := r.history
	h.mutex.RLock()
	versions := h.events[countVersionsThrough(h.events, query.MinRevision-1):countVersionsThrough(h.events, query.MaxRevision)]
	h.mutex.RUnlock()

	findEvent := func(revision kv.Revision, key []byte) int {
		return slices.IndexFunc(versions, func(version kv.KeyValue) bool {
			return version.ModRevision == revision && string(version.Key) == string(key)
		})
	}
	if end := findEvent(query.MaxRevision, query.BeforeKey); end >= 0 {
		versions = versions[:end]
	}
	versions = versions[findEvent(query.MinRevision, query.AfterKey)+1:]
	sequence := slices.All(versions)
	if query.Descending {
		sequence = slices.Backward(versions)
	}
	for _, version := range sequence {
		if !query.MatchesKey(version.Key) || query.DeletionsOnly && version.Exists() {
			continue
		}
		event := kv.Event{Current: version}
		h.mutex.RLock()
		header := h.findHeader(version.ModRevision)
		if query.WithPrevious {
			event.Previous = h.findVersion(string(version.Key), version.ModRevision-1)
		}
		h.mutex.RUnlock()
		err := r.addLoadWork(&version)
		if err != nil || !visit(&header, &event) {
			return err
		}
	}
	return nil
}
