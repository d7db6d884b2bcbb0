package pebblestore

import (
	"bytes"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// reader implements storage.Reader, for the writer and for views.
type reader struct {
	revision kv.Revision
	// counts is nil for the writer, whose newest revision can still change.
	counts *countCache
	// useDatabase calls its argument with a database that holds every event up to revision.
	useDatabase func(func(database) error) error
}

func (r *reader) GetRevision() kv.Revision { return r.revision }

func (r *reader) GetHeader(revision kv.Revision) (header kv.RevisionHeader, err error) {
	err = r.useDatabase(func(source database) error {
		header, err = source.findHeader(min(revision, r.revision))
		return err
	})
	return header, err
}

func (r *reader) Get(key []byte, revision kv.Revision, withValue bool) (version kv.KeyValue, err error) {
	err = r.useDatabase(func(source database) error {
		version, err = source.findVersion(key, revision, withValue)
		return err
	})
	return version, err
}

func (r *reader) Count(keys kv.Range, revision kv.Revision) (count int64, err error) {
	err = r.useDatabase(func(source database) error {
		if r.counts == nil {
			count, err = source.countKeys(keys, revision)
		} else {
			count, err = r.counts.countKeys(source, keys, revision)
		}
		return err
	})
	return count, err
}

func (r *reader) ScanKeys(query storage.KeyQuery, visit func(*kv.KeyValue) bool) error {
	return r.useDatabase(func(source database) error {
		versions := loader[kv.KeyValue]{
			load:    source.loadVersion,
			getSize: func(version *kv.KeyValue) int { return len(version.Value) },
			visit:   visit,
		}
		var keyCount int64
		return versions.finishScan(source.scanIndex(query.Keys, query.Revision, func(prefix []byte, version kv.KeyValue) bool {
			version.Key = decodeIndexPrefix(prefix)
			keyCount++
			if query.WithValues {
				return versions.addItem(version) && keyCount != query.Limit
			}
			return visit(&version) && keyCount != query.Limit
		}))
	})
}

type loadedEvent struct {
	record eventRecord
	event  kv.Event
}

func (r *reader) ScanEvents(query storage.EventQuery, visit func(*kv.RevisionHeader, *kv.Event) bool) error {
	query.MaxRevision = min(query.MaxRevision, r.revision)
	if query.MinRevision > query.MaxRevision || query.Keys.IsSingleKey() && !query.MatchesKey(query.Keys.Start) {
		return nil
	}
	omittedKeys := map[string]bool{} // In MaxRevision.
	if len(query.BeforeKey) > 0 {
		lastRevision := storage.EventQuery{MinRevision: query.MaxRevision, MaxRevision: query.MaxRevision}
		err := r.ScanEvents(lastRevision, func(_ *kv.RevisionHeader, event *kv.Event) bool {
			if len(omittedKeys) > 0 || bytes.Equal(event.Current.Key, query.BeforeKey) {
				omittedKeys[string(event.Current.Key)] = true
			}
			return true
		})
		if err != nil {
			return err
		}
	}
	visitUnlessOmitted := func(header *kv.RevisionHeader, event *kv.Event) bool {
		return query.DeletionsOnly && !event.IsDelete() ||
			header.Revision == query.MaxRevision && omittedKeys[string(event.Current.Key)] || visit(header, event)
	}
	return r.useDatabase(func(source database) error {
		events := loader[loadedEvent]{
			load:    func(item *loadedEvent) error { return item.loadEvent(source, query) },
			getSize: func(item *loadedEvent) int { return len(item.event.Current.Value) + len(item.event.Previous.Value) },
			visit:   func(item *loadedEvent) bool { return visitUnlessOmitted(&item.record.header, &item.event) },
		}
		if query.Keys.IsSingleKey() {
			return events.finishScan(source.scanKeyEvents(query, func(record eventRecord) bool {
				return events.addItem(loadedEvent{record: record})
			}))
		}
		lowerBound, upperBound := encodeEventKey(query.MinRevision, 0), encodeEventKey(query.MaxRevision+1, 0)
		return events.finishScan(source.scanEventRecords(lowerBound, upperBound, query.Descending, func(record eventRecord) bool {
			if record.isHeader() || !query.MatchesKey(record.key) {
				return true
			}
			record.key = bytes.Clone(record.key)
			return events.addItem(loadedEvent{record: record})
		}))
	})
}

func (item *loadedEvent) loadEvent(source database, query storage.EventQuery) (err error) {
	record, event := &item.record, &item.event
	revision := record.header.Revision
	event.Current = kv.KeyValue{Key: record.key, ModRevision: revision}
	var current, previous decodedRecord
	if record.version != 0 {
		if current, err = source.loadRecord(record.key, revision, nil); err != nil {
			return err
		}
		event.Current = current.version
	}
	switch {
	case query.Keys.IsSingleKey():
		if record.header, err = source.findHeader(revision); err == nil && query.WithPrevious {
			event.Previous, err = source.findVersion(record.key, revision-1, true)
		}
	case query.WithPrevious && record.previousRevision != 0:
		previous, err = source.loadRecord(record.key, record.previousRevision, &current)
		event.Previous = previous.version
	}
	return err
}
