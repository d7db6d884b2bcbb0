package wire_test

import (
	"flag"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/wire"
)

var tracePath = flag.String("trace-file", "", "Kubernetes trace for BenchmarkTraceDeltaEvents, in the format of revbench --trace")

func readTraceEvents(b *testing.B) (events []kv.Event) {
	if *tracePath == "" {
		b.Skip("-trace-file is not set")
	}
	writes, err := dataset.ReadTrace(*tracePath)
	require.NoError(b, err)
	versions := map[string]kv.KeyValue{}
	for index, write := range writes {
		previous, current := versions[write.Key], kv.KeyValue{Key: []byte(write.Key), ModRevision: kv.Revision(index + 1)}
		delete(versions, write.Key)
		if !write.IsDelete() {
			current.Value, current.Version, current.CreateRevision = write.Value, previous.Version+1, previous.CreateRevision
			if !previous.Exists() {
				current.CreateRevision = current.ModRevision
			}
			versions[write.Key] = current
		}
		if current.Exists() || previous.Exists() {
			events = append(events, kv.Event{Current: current, Previous: previous})
		}
	}
	return events
}

// BenchmarkTraceDeltaEvents reports the time to decode an event, its raw sizes, and each operation's part of its mean
// size in the delta stream.
func BenchmarkTraceDeltaEvents(b *testing.B) {
	events, totalBytes := readTraceEvents(b), map[string]int{}
	encodings := make([][]byte, len(events))
	for index, event := range events {
		encodings[index] = wire.EncodeDeltaEvent(&event, true)
		totalBytes[[]string{"deletion", "creation", "update"}[min(event.Current.Version, 2)]] += len(encodings[index])
		totalBytes["delta"] += len(encodings[index])
		totalBytes["raw"] += wire.GetEventSize(&event, false)
		totalBytes["raw-prev-kv"] += wire.GetEventSize(&event, true)
	}
	for b.Loop() {
		for index, encoded := range encodings {
			received, err := wire.ParseDeltaEvent(encoded)
			if err == nil {
				_, err = received.BuildEvent(&events[index].Previous)
			}
			if err != nil {
				b.Fatal(err)
			}
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(events)), "ns/event")
	for name, sizeBytes := range totalBytes {
		b.ReportMetric(float64(sizeBytes)/float64(len(events)), name+"-B/event")
	}
}
