package mirror

import (
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// parseEvents parses the events of a response, and lets each mirror build and encode its values in parallel.
func (s *mirrorSet) parseEvents(encodedEvents [][]byte) (events []*wire.DeltaEvent, err error) {
	events, err = parseEvents(encodedEvents)
	if err != nil {
		return nil, err
	}
	heldEvents := map[*mirror][]*wire.DeltaEvent{}
	for index := range events {
		holder := s.findMirror(events[index].Key)
		if holder != nil {
			heldEvents[holder] = append(heldEvents[holder], events[index])
		}
	}
	for _, holder := range s.mirrors {
		if len(heldEvents[holder]) > 0 {
			holder.prefetchEvents(heldEvents[holder])
		}
	}
	return events, nil
}

func (m *mirror) prefetchEvents(events []*wire.DeltaEvent) {
	keys := make([][]byte, len(events))
	for index, received := range events {
		keys[index] = received.Key
	}
	m.engine.Prefetch(storage.PrefetchQuery{Keys: keys, WithValues: true, PredictPut: func(index int, current *kv.KeyValue) (value, valueDelta []byte) {
		event := events[index].PrepareEvent(current)
		return event.Current.Value, event.Delta
	}})
}

// loadVersions adds a chunk of the base state, whose values the engine encodes in parallel.
func (m *mirror) loadVersions(versions []*mvccpb.KeyValue) error {
	keys := make([][]byte, len(versions))
	for index := range versions {
		keys[index] = versions[index].Key
	}
	m.engine.Prefetch(storage.PrefetchQuery{Keys: keys, WithValues: true, PredictPut: func(index int, _ *kv.KeyValue) (value, valueDelta []byte) {
		return versions[index].Value, nil
	}})
	for _, version := range versions {
		err := m.engine.LoadVersion(wire.ConvertKeyValue(version))
		if err != nil {
			return err
		}
	}
	return nil
}
