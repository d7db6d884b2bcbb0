package archive

import (
	"fmt"

	"github.com/voskar-cloud/revstore/internal/changepage"
	"github.com/voskar-cloud/revstore/internal/delta"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
)

// maxValueBytes is the size of the largest message between members.
const maxValueBytes = 64 << 20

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

// replayer appends events to an engine. It needs no rule of the state machine, so an archive outlives those.
type replayer struct {
	*segment.HistoryLoader
	engine *segment.Engine
	// baseRevision is that of the backup, and revision that of the last added event.
	baseRevision, revision kv.Revision
}

// startReplayer returns a replayer whose StopLoad the caller must call.
func startReplayer(engine *segment.Engine) *replayer {
	return &replayer{engine.StartHistoryLoad(checkSuccession), engine, engine.GetRevision(), engine.GetRevision()}
}

// addEvents skips the events that the backup has, and leaves the last ones pending. An error can be of an earlier file.
func (r *replayer) addEvents(fileName string, events []changepage.Event) error {
	for len(events) > 0 && events[0].Revision <= r.baseRevision {
		events = events[1:]
	}
	for index := range events {
		revision := events[index].Revision
		if revision != r.revision && revision != r.revision+1 {
			return fmt.Errorf("%s: revision %d: %w: it follows revision %d", fileName, revision, ErrDamaged, r.revision)
		}
		r.revision = revision
	}
	return r.AddEvents(fileName, events)
}

// finishReplay appends the pending events. It also writes the index file, which spares the member's first start a scan
// of all replayed records. The metadata of that checkpoint is outdated, so the caller must persist another.
func (r *replayer) finishReplay() error {
	err := r.FinishLoad()
	if err == nil {
		err = r.engine.Publish()
	}
	if err == nil {
		err = r.engine.Checkpoint(r.engine.GetMetadata())()
	}
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = r.engine.Maintain()
	}
	return err
}
