package dataset

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// TraceEvent is one write of a recorded trace.
type TraceEvent struct {
	Key      string `json:"key"`
	Type     string `json:"type"`
	Value    []byte `json:"value"`
	HasLease bool   `json:"lease"`
	// Object numbers the lives of keys from 0: a key that is created again gets a new number.
	Object int `json:"-"`
}

// IsDelete reports whether the event deletes its key.
func (e *TraceEvent) IsDelete() bool { return e.Type == "delete" }

// ReadTrace reads a zstd-compressed JSON Lines trace. It appends a delete for every key that is live
// at the end, so that the trace can be replayed in a loop with a constant mean size.
func ReadTrace(path string) ([]TraceEvent, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("read trace: %w", err)
	}
	defer file.Close()
	reader, err := zstd.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read trace %s: %w", path, err)
	}
	defer reader.Close()
	var events []TraceEvent
	liveObjects, objectCount := map[string]int{}, 0
	for decoder := json.NewDecoder(reader); ; {
		var event TraceEvent
		if err := decoder.Decode(&event); errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, fmt.Errorf("read trace %s: event %d: %w", path, len(events)+1, err)
		}
		if _, isLive := liveObjects[event.Key]; !isLive {
			liveObjects[event.Key] = objectCount
			objectCount++
		}
		event.Object = liveObjects[event.Key]
		if event.IsDelete() {
			delete(liveObjects, event.Key)
		}
		events = append(events, event)
	}
	if !slices.ContainsFunc(events, func(event TraceEvent) bool { return !event.IsDelete() }) {
		return nil, fmt.Errorf("read trace %s: it has no put", path)
	}
	for _, key := range slices.Sorted(maps.Keys(liveObjects)) {
		events = append(events, TraceEvent{Key: key, Type: "delete", Object: liveObjects[key]})
	}
	return events, nil
}
