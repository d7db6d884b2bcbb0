package archive

import (
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	eventsPerPrefetch = 1024
	// maxValueBytes is the size of the largest message between members.
	maxValueBytes = 64 << 20
)

// buildValue returns the value of event, whose key had previousValue.
func buildValue(event *changepage.Event, previousValue []byte) ([]byte, error) {
	if !event.IsDelta {
		return event.Payload, nil
	}
	sizeBytes, err := delta.GetTargetSize(event.Payload, maxValueBytes)
	if err != nil {
		return nil, err
	}
	value := make([]byte, sizeBytes)
	return value, delta.Apply(value, previousValue, event.Payload)
}

func checkSuccession(event *changepage.Event, previousVersion int64) error {
	if event.Version != previousVersion+1 && (event.Version != 0 || previousVersion == 0) {
		return fmt.Errorf("%w: version %d of a key follows version %d", ErrDamaged, event.Version, previousVersion)
	}
	return nil
}

// prediction is the value of an event if its key's previous version is that of previousRevision.
type prediction struct {
	value            []byte
	previousRevision kv.Revision
}

// replayer appends events to an engine. It needs no rule of the state machine, so an archive outlives those.
type replayer struct {
	engine storage.Engine
	// baseRevision is that of the backup, and revision the last one begun.
	baseRevision, revision kv.Revision
	// buildsValues is false while the events are mostly deltas, which the engine can store without their values.
	buildsValues bool
	// predictions belong to the events of the last prefetchKeys.
	predictions [eventsPerPrefetch]prediction
}

func newReplayer(engine storage.Engine) *replayer {
	return &replayer{engine: engine, baseRevision: engine.GetRevision(), revision: engine.GetRevision()}
}

// appendEvents skips the events that the backup has.
func (r *replayer) appendEvents(events []changepage.Event) error {
	for len(events) > 0 && events[0].Revision <= r.baseRevision {
		events = events[1:]
	}
	for chunk := range slices.Chunk(events, eventsPerPrefetch) {
		if chunk[0].Revision != r.revision {
			if err := r.engine.Publish(); err != nil {
				return err
			}
		}
		r.prefetchKeys(chunk)
		for index := range chunk {
			if err := r.appendEvent(&chunk[index], r.predictions[index]); err != nil {
				return fmt.Errorf("revision %d: %w", chunk[index].Revision, err)
			}
			r.predictions[index] = prediction{}
		}
	}
	return nil
}

// prefetchKeys lets the engine load, build and encode the values of events in parallel.
func (r *replayer) prefetchKeys(events []changepage.Event) {
	keys, wholeCount := make([][]byte, len(events)), 0
	for index := range events {
		if keys[index] = events[index].Key; !events[index].IsDelta && len(events[index].Payload) > 0 {
			wholeCount++
		}
	}
	if r.buildsValues = wholeCount > len(events)/4; !r.buildsValues {
		r.engine.Prefetch(storage.PrefetchQuery{Keys: keys})
		return
	}
	predictPut := func(index int, current *kv.KeyValue) (value, valueDelta []byte) {
		next := &events[index]
		if next.Version != current.Version+1 {
			return nil, nil
		}
		value, err := buildValue(next, current.Value)
		if err != nil {
			return nil, nil // appendEvent reports it.
		}
		if r.predictions[index] = (prediction{value, current.ModRevision}); next.IsDelta {
			valueDelta = next.Payload
		}
		return value, valueDelta
	}
	r.engine.Prefetch(storage.PrefetchQuery{Keys: keys, WithValues: true, PredictPut: predictPut})
}

func (r *replayer) appendEvent(next *changepage.Event, predicted prediction) (err error) {
	if next.Revision != r.revision {
		if next.Revision != r.revision+1 {
			return fmt.Errorf("%w: it follows revision %d", ErrDamaged, r.revision)
		}
		r.revision++
		if err := r.engine.BeginRevision(next.RevisionHeader); err != nil {
			return err
		}
	}
	appended := kv.Event{Current: kv.KeyValue{
		Key: next.Key, ModRevision: r.revision, CreateRevision: next.CreateRevision, Version: next.Version,
		Lease: next.Lease,
	}}
	if next.IsDelta {
		appended.Delta = next.Payload
	}
	needsValues := next.Version != 0 && (r.buildsValues || !next.IsDelta)
	if appended.Previous, err = r.engine.Get(next.Key, r.revision, needsValues); err != nil {
		return err
	}
	if err := checkSuccession(next, appended.Previous.Version); err != nil {
		return err
	}
	if predicted.value != nil && predicted.previousRevision == appended.Previous.ModRevision {
		appended.Current.Value = predicted.value
	} else if needsValues {
		if appended.Current.Value, err = buildValue(next, appended.Previous.Value); err != nil {
			return err
		}
	}
	return r.engine.Append(&appended)
}
