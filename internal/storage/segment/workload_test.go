package segment

import (
	"encoding/binary"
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
	"trace":         newTraceWorkload,
	"large-cluster": newClusterWorkload,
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

// clusterWorkload has the kinds, sizes and rates of 130,000 nodes whose Pods are being replaced, with encrypted values.
type clusterWorkload struct {
	random *rand.Rand
	// The Pods and Events that are live, and the Node Lease that is renewed next, have consecutive numbers.
	nodeCount, podCount, eventCount, otherCount int
	podWriteCount, nextEvent, nextLease         int
}

func newClusterWorkload(_ testing.TB, objectCount int) windowWorkload {
	return &clusterWorkload{
		random:    rand.New(rand.NewPCG(1, 1)),
		nodeCount: objectCount * 13 / 1000, podCount: objectCount / 10, eventCount: objectCount / 2,
		otherCount: objectCount * 2 / 5,
	}
}

// writeObject deletes the object if valueBytes is zero.
func (w *clusterWorkload) writeObject(resource string, number, valueBytes int, write writeFunc) {
	var value []byte
	for len(value) < valueBytes {
		value = binary.LittleEndian.AppendUint64(slices.Grow(value, valueBytes-len(value)), w.random.Uint64())
	}
	write(fmt.Appendf(nil, "/registry/%s/team-%04d/object-%09d", resource, number/16%10_000, number), value, 0)
}

func (w *clusterWorkload) preloadObjects(write writeFunc) {
	for ; w.nextEvent < w.eventCount; w.nextEvent++ {
		w.writeObject("events", w.nextEvent, 652, write)
	}
	for number := range w.otherCount {
		w.writeObject("secrets", number, 4000, write)
	}
	for number := range w.podCount {
		w.writeObject("pods", number, 10_700, write)
	}
	for number := range w.nodeCount {
		w.writeObject("leases", number, 573, write)
		w.writeObject("minions", number, 8829, write)
	}
}

func (w *clusterWorkload) generateWrite(write writeFunc) {
	switch rate := w.random.IntN(28_933); {
	case rate < 13_000:
		w.writeObject("leases", w.nextLease%w.nodeCount, 573, write)
		w.nextLease++
	case rate < 13_433:
		w.writeObject("minions", w.random.IntN(w.nodeCount), 8829, write)
	case rate < 14_933:
		w.writeObject("secrets", w.random.IntN(w.otherCount), 4000, write)
	case rate < 19_933:
		w.writeObject("events", w.nextEvent, 652, write)
		w.writeObject("events", w.nextEvent-w.eventCount, 0, write)
		w.nextEvent++
	default:
		w.writePodStep(write)
	}
}

// writePodStep makes the next of the six puts of a new Pod, and of the two puts and the deletion of an old one. The
// steps of a Pod are as far apart as the replacements of 0.5% of all Pods.
func (w *clusterWorkload) writePodStep(write writeFunc) {
	valueSizes := [...]int{7896, 7978, 10_695, 10_695, 10_695, 10_695, 10_707, 10_707, 0}
	step := w.podWriteCount % len(valueSizes)
	number := w.podWriteCount/len(valueSizes) - step*w.podCount/200
	w.podWriteCount++
	switch {
	case number < 0:
	case step < 6:
		w.writeObject("pods", w.podCount+number, valueSizes[step], write)
	default:
		w.writeObject("pods", number, valueSizes[step], write)
	}
}
