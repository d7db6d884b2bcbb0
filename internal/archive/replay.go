package archive

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	eventsPerPrefetch = 1024
	// maxValueBytes is the size of the largest message between members.
	maxValueBytes = 64 << 20
)

// event is an archivepb.Event with its steps resolved.
type event struct {
	*archivepb.Event
	header kv.RevisionHeader
	// builtValue is the result of buildValue for the version at builtRevision, unless it is nil.
	builtValue    []byte
	builtRevision kv.Revision
}

func decodePage(events []event, encoded []byte) ([]event, error) {
	var (
		page   archivepb.Page
		header kv.RevisionHeader
	)
	err := proto.Unmarshal(encoded, &page)
	for _, message := range page.Events {
		header.Revision += kv.Revision(message.RevisionStep)
		header.CommitUnixNanos += message.CommitNanosStep
		header.RestoredFrom = kv.Revision(message.RestoredFrom)
		events = append(events, event{Event: message, header: header})
	}
	return events, err
}

// buildValue returns the value that follows previous.
func (e *event) buildValue(previous *kv.KeyValue) ([]byte, error) {
	switch {
	case len(e.ValueDelta) == 0:
		return e.Value, nil
	case e.builtValue != nil && e.builtRevision == previous.ModRevision:
		return e.builtValue, nil
	}
	sizeBytes, err := delta.GetTargetSize(e.ValueDelta, maxValueBytes)
	if err != nil {
		return nil, err
	}
	value := make([]byte, sizeBytes)
	if err := delta.Apply(value, previous.Value, e.ValueDelta); err != nil {
		return nil, err
	}
	e.builtValue, e.builtRevision = value, previous.ModRevision
	return value, nil
}

func (e *event) followsVersion(previous *kv.KeyValue) bool {
	return e.Version == previous.Version+1 || e.Version == 0 && previous.Exists()
}

// replayer appends events to an engine. It needs no rule of the state machine, so an archive outlives those.
type replayer struct {
	engine storage.Engine
	// baseRevision is that of the backup, and revision the last one begun.
	baseRevision, revision kv.Revision
	// buildsValues is false while the events are mostly deltas, which the engine can store without their values.
	buildsValues bool
}

func newReplayer(engine storage.Engine) *replayer {
	return &replayer{engine: engine, baseRevision: engine.GetRevision(), revision: engine.GetRevision()}
}

// appendEvents skips the events that the backup has.
func (r *replayer) appendEvents(events []event) error {
	for len(events) > 0 && events[0].header.Revision <= r.baseRevision {
		events = events[1:]
	}
	for chunk := range slices.Chunk(events, eventsPerPrefetch) {
		if chunk[0].header.Revision != r.revision {
			if err := r.engine.Publish(); err != nil {
				return err
			}
		}
		r.prefetchKeys(chunk)
		for index := range chunk {
			if err := r.appendEvent(&chunk[index]); err != nil {
				return fmt.Errorf("revision %d: %w", chunk[index].header.Revision, err)
			}
			chunk[index].builtValue = nil
		}
	}
	return nil
}

// prefetchKeys lets the engine load, build and encode the values of events in parallel.
func (r *replayer) prefetchKeys(events []event) {
	keys, wholeCount := make([][]byte, len(events)), 0
	for index := range events {
		if keys[index] = events[index].Key; len(events[index].Value) > 0 {
			wholeCount++
		}
	}
	if r.buildsValues = wholeCount > len(events)/4; !r.buildsValues {
		r.engine.Prefetch(storage.PrefetchQuery{Keys: keys})
		return
	}
	predictPut := func(index int, current *kv.KeyValue) (value, valueDelta []byte) {
		if next := &events[index]; next.Version == current.Version+1 {
			value, _ = next.buildValue(current) // appendEvent reports the error.
			valueDelta = next.ValueDelta
		}
		return value, valueDelta
	}
	r.engine.Prefetch(storage.PrefetchQuery{Keys: keys, WithValues: true, PredictPut: predictPut})
}

func (r *replayer) appendEvent(next *event) (err error) {
	if next.header.Revision != r.revision {
		if next.header.Revision != r.revision+1 {
			return fmt.Errorf("%w: it follows revision %d", ErrDamaged, r.revision)
		}
		r.revision++
		if err := r.engine.BeginRevision(next.header); err != nil {
			return err
		}
	}
	appended := kv.Event{Current: kv.KeyValue{Key: next.Key, ModRevision: r.revision}, Delta: next.ValueDelta}
	needsValues := next.Version != 0 && (r.buildsValues || len(next.ValueDelta) == 0)
	appended.Previous, err = r.engine.Get(next.Key, r.revision, needsValues)
	if err != nil {
		return err
	}
	current, previous := &appended.Current, &appended.Previous
	if !next.followsVersion(previous) {
		return fmt.Errorf("%w: version %d of a key follows version %d", ErrDamaged, next.Version, previous.Version)
	}
	if next.Version != 0 {
		current.Version, current.Lease, current.CreateRevision = next.Version, kv.LeaseID(next.Lease), r.revision
		if previous.Exists() {
			current.CreateRevision = previous.CreateRevision
		}
	}
	if needsValues {
		if current.Value, err = next.buildValue(previous); err != nil {
			return err
		}
	}
	return r.engine.Append(&appended)
}
