package segment

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// writeFunc puts value, or deletes key if value is nil.
type writeFunc func(key, value []byte, lease kv.LeaseID)

// windowWorkload produces the writes of the revbench workload of the same name.
type windowWorkload interface {
	preloadObjects(write writeFunc)
	// generateWrite makes one write of a client, and possibly the deletion of a key whose lease expired.
	generateWrite(write writeFunc)
}

var windowWorkloads = map[string]func(test testing.TB, objectCount int) windowWorkload{
	"storm": func(_ testing.TB, objectCount int) windowWorkload {
		return newStormWorkload(objectCount, 0, windowKeyspace.AppendBody)
	},
	"mixed": func(_ testing.TB, objectCount int) windowWorkload {
		return newStormWorkload(objectCount, 20, windowKeyspace.AppendBody)
	},
	"encrypted": func(_ testing.TB, objectCount int) windowWorkload {
		return newStormWorkload(objectCount, 20, dataset.AppendEncryptedBody)
	},
	"trace": newTraceWorkload,
}

var windowKeyspace = dataset.Keyspace{Prefix: "/revbench/plain-2000000-100/", ResourceCount: 100}

func appendTrailer(body, key []byte, random *rand.Rand) []byte {
	trailer := dataset.Trailer{ScheduledTime: time.Duration(random.Int64N(int64(time.Hour))), PreviousHash: random.Uint64()}
	value, _ := dataset.AppendTrailer(body, key, 0, trailer)
	return value
}

type stormWorkload struct {
	random        *rand.Rand
	zipf          *rand.Zipf
	appendBody    func(body []byte, index uint64, version int64) []byte
	createPercent int
	versions      []int32
	// transientKeys are the created keys that are live, oldest first.
	transientKeys [][]byte
}

func newStormWorkload(objectCount, createPercent int, appendBody func([]byte, uint64, int64) []byte) *stormWorkload {
	random := rand.New(rand.NewPCG(1, 1))
	return &stormWorkload{
		random: random, zipf: rand.NewZipf(random, 1.1, 1, uint64(objectCount-1)), appendBody: appendBody,
		createPercent: createPercent, versions: make([]int32, objectCount),
	}
}

func (w *stormWorkload) putObject(index int, write writeFunc) {
	w.versions[index]++
	key := windowKeyspace.GetObjectKey(index)
	write(key, appendTrailer(w.appendBody(nil, uint64(index), int64(w.versions[index])), key, w.random), 0)
}

func (w *stormWorkload) preloadObjects(write writeFunc) {
	for index := range w.versions {
		w.putObject(index, write)
	}
}

func (w *stormWorkload) generateWrite(write writeFunc) {
	index := w.random.IntN(len(w.versions))
	if w.random.IntN(2) == 0 {
		index = int(w.zipf.Uint64())
	}
	percentile := w.random.IntN(100)
	if percentile >= w.createPercent*3/2 {
		w.putObject(index, write)
		return
	}
	// A third of the other writes create a leased key, a third a key without a lease, and a third delete one.
	isLeased := percentile < w.createPercent/2
	if percentile < w.createPercent {
		id, lease := w.random.Uint64(), kv.LeaseID(0)
		if isLeased {
			lease = 1
		}
		key := windowKeyspace.GetTransientKey(index%windowKeyspace.ResourceCount, id)
		write(key, appendTrailer(w.appendBody(nil, id, 1), key, w.random), lease)
		w.transientKeys = append(w.transientKeys, key)
	}
	if (isLeased || percentile >= w.createPercent) && len(w.transientKeys) > len(w.versions)/100 {
		write(w.transientKeys[0], nil, 0)
		w.transientKeys = w.transientKeys[1:]
	}
}

// traceWorkload replays a trace in a loop under many prefixes, each at its own position.
type traceWorkload struct {
	random    *rand.Rand
	events    []dataset.TraceEvent
	positions []int
}

func newTraceWorkload(test testing.TB, objectCount int) windowWorkload {
	if *windowTracePath == "" {
		test.Skip("-window.input is not set")
	}
	events, err := dataset.ReadTrace(*windowTracePath)
	require.NoError(test, err)
	liveObjects, liveCountSum := map[int]bool{}, 0
	for _, event := range events {
		if liveObjects[event.Object] = true; event.IsDelete() {
			delete(liveObjects, event.Object)
		}
		liveCountSum += len(liveObjects)
	}
	positions := make([]int, objectCount*len(events)/liveCountSum)
	for prefix := range positions {
		positions[prefix] = (2*prefix + 1) * len(events) / (2 * len(positions))
	}
	return &traceWorkload{random: rand.New(rand.NewPCG(1, 1)), events: events, positions: positions}
}

func (w *traceWorkload) writeEvent(prefix int, event *dataset.TraceEvent, write writeFunc) {
	key := fmt.Appendf(windowKeyspace.GetResourcePrefix(prefix%windowKeyspace.ResourceCount), "%d/%s-%d", prefix, event.Key, event.Object)
	switch {
	case event.IsDelete():
		write(key, nil, 0)
	case event.HasLease:
		write(key, appendTrailer(slices.Clone(event.Value), key, w.random), 1)
	default:
		write(key, appendTrailer(slices.Clone(event.Value), key, w.random), 0)
	}
}

func (w *traceWorkload) preloadObjects(write writeFunc) {
	for prefix, position := range w.positions {
		latestEvents := make([]*dataset.TraceEvent, len(w.events))
		for index := range position {
			latestEvents[w.events[index].Object] = &w.events[index]
		}
		for _, event := range latestEvents {
			if event != nil && !event.IsDelete() {
				w.writeEvent(prefix, event, write)
			}
		}
	}
}

func (w *traceWorkload) generateWrite(write writeFunc) {
	prefix := w.random.IntN(len(w.positions))
	w.writeEvent(prefix, &w.events[w.positions[prefix]], write)
	w.positions[prefix] = (w.positions[prefix] + 1) % len(w.events)
}
