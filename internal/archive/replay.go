package archive

import (
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	eventsPerChunk = 1024
	// The keys of pendingChunkCount chunks are prepared ahead. The work for a key that is written meanwhile is lost.
	pendingChunkCount     = 2
	maxPreparedValueBytes = 64 << 20
	maintenanceInterval   = 2 * time.Millisecond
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

// chunk holds consecutive events of one file.
type chunk struct {
	fileName string
	events   []changepage.Event
	// predictions has an element for each event. It and prepared are valid once isPrepared is closed.
	predictions []prediction
	prepared    storage.PreparedKeys
	isPrepared  chan struct{}
}

// replayer appends events to an engine. It needs no rule of the state machine, so an archive outlives those. As in a
// member, other goroutines find the keys and encode the values of the next events, and write the engine's files.
type replayer struct {
	engine storage.Engine
	// baseRevision is that of the backup, and revision the last one begun.
	baseRevision, revision kv.Revision
	pending                []*chunk
	background             errgroup.Group
	isStopped              atomic.Bool
}

// startReplayer returns a replayer that the caller must stop.
func startReplayer(engine storage.Engine) *replayer {
	r := &replayer{engine: engine, baseRevision: engine.GetRevision(), revision: engine.GetRevision()}
	r.background.Go(func() error {
		for !r.isStopped.Load() {
			if hasMore, err := engine.Maintain(); err != nil {
				return err
			} else if !hasMore {
				time.Sleep(maintenanceInterval)
			}
		}
		return nil
	})
	return r
}

// stopReplayer drops the events that are pending.
func (r *replayer) stopReplayer() error {
	r.isStopped.Store(true)
	return r.background.Wait()
}

// addEvents skips the events that the backup has, and leaves the last ones pending. An error can be of an earlier file.
func (r *replayer) addEvents(fileName string, events []changepage.Event) error {
	for len(events) > 0 && events[0].Revision <= r.baseRevision {
		events = events[1:]
	}
	for chunkEvents := range slices.Chunk(events, eventsPerChunk) {
		added := &chunk{fileName: fileName, events: chunkEvents, isPrepared: make(chan struct{})}
		view := r.engine.AcquireView()
		r.background.Go(func() error {
			defer view.Release()
			added.prepareKeys(view)
			return nil
		})
		r.pending = append(r.pending, added)
		if err := r.appendPending(pendingChunkCount); err != nil {
			return err
		}
	}
	return nil
}

// appendPending appends chunks until remainingCount are pending.
func (r *replayer) appendPending(remainingCount int) error {
	for ; len(r.pending) > remainingCount; r.pending = slices.Delete(r.pending, 0, 1) {
		next := r.pending[0]
		if next.events[0].Revision != r.revision {
			if err := r.engine.Publish(); err != nil {
				return err
			}
		}
		<-next.isPrepared
		r.engine.AdoptKeys(next.prepared)
		for index := range next.events {
			if err := r.appendEvent(&next.events[index], next.predictions[index]); err != nil {
				return fmt.Errorf("%s: revision %d: %w", next.fileName, next.events[index].Revision, err)
			}
		}
	}
	return nil
}

// prepareKeys builds and encodes only the values that the engine cannot store as the event's delta.
func (c *chunk) prepareKeys(view storage.View) {
	defer close(c.isPrepared)
	c.predictions = make([]prediction, len(c.events))
	preparer, canPrepare := view.(storage.KeyPreparer)
	if !canPrepare {
		return
	}
	query := storage.PrefetchQuery{Keys: make([][]byte, len(c.events)), WithValues: true, OmitsUnhashed: true}
	for index := range c.events {
		query.Keys[index] = c.events[index].Key
	}
	query.OmitValues = func(index int, _ kv.Revision, _ uint64) bool {
		return c.events[index].IsDelta || c.events[index].Version == 0
	}
	query.PredictPut = func(index int, current *kv.KeyValue) (value, valueDelta []byte) {
		next := &c.events[index]
		if next.Version != current.Version+1 || current.CreateRevision != next.CreateRevision && current.Exists() {
			return nil, nil
		}
		value, err := buildValue(next, current.Value)
		if err != nil {
			return nil, nil // appendEvent reports it.
		}
		if c.predictions[index] = (prediction{value, current.ModRevision}); next.IsDelta {
			valueDelta = next.Payload
		}
		return value, valueDelta
	}
	c.prepared = preparer.PrepareKeys(query, maxPreparedValueBytes)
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
	needsValues := next.Version != 0 && (predicted.value != nil || !next.IsDelta)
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
