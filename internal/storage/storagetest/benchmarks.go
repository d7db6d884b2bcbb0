package storagetest

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

const (
	objectBytes     = 2000
	changedBytes    = 61 // the median of an update in a Kubernetes trace
	largeValueBytes = 3 << 19
	pageSize        = 500
)

var shapeSize = flag.Int("storagetest.size", 100_000, "number of keys or versions in each storage benchmark")

// shape writes size items through the benchmark's driver.
type shape func(b *benchmark, size int)

var shapes = []struct {
	name  string
	write shape
}{
	{"Objects", func(b *benchmark, size int) {
		b.putKeys(size, 0, formatObjectKey, b.editObject)
		b.putKeys(size, 0, func(int) []byte { return formatObjectKey(b.random.IntN(size)) }, b.editObject)
	}},
	{"OneHotKey", func(b *benchmark, size int) {
		b.putKeys(size, 0, func(int) []byte { return formatObjectKey(0) }, b.editObject)
	}},
	{"DeletedInOneRevision", func(b *benchmark, size int) { // also: keys that are never reused, a range of tombstones
		b.putKeys(size, 0, formatObjectKey, b.editObject)
		b.measurePhase("delete", b.deleteKeys)
	}},
	{"LargeValues", func(b *benchmark, size int) {
		b.putKeys(size*objectBytes/largeValueBytes, 0, func(index int) []byte { return formatObjectKey(index % 50) },
			func([]byte) []byte { return appendRandomBytes(nil, b.random, largeValueBytes) })
	}},
	{"Incompressible", func(b *benchmark, size int) {
		b.putKeys(size, 0, func(int) []byte { return formatObjectKey(b.random.IntN(size)) },
			func([]byte) []byte { return appendRandomBytes(nil, b.random, objectBytes) })
	}},
	{"OneLease", func(b *benchmark, size int) { b.putKeys(size, 1, formatObjectKey, b.editObject) }},
}

// RunBenchmarks writes each shape of data once, and reports the time of every operation that could be slow on it.
// Comparing two values of -storagetest.size shows whether a cost grows faster than the data. Use -benchtime 1x.
func RunBenchmarks(b *testing.B, open storage.OpenFunc) {
	for _, entry := range shapes {
		b.Run(entry.name, func(b *testing.B) {
			for b.Loop() {
				run := benchmark{driver: newDriver(b, open), reporter: b, random: rand.New(rand.NewPCG(1, 2))}
				run.measureShape(entry.write)
			}
		})
	}
}

type benchmark struct {
	*driver
	reporter *testing.B
	random   *rand.Rand
}

func formatObjectKey(index int) []byte {
	return fmt.Appendf(nil, "/registry/resource-%02d/namespace-%03d/object-%09d", index%100, index/100%200, index)
}

func (b *benchmark) editObject(previous []byte) []byte {
	if previous == nil {
		return appendText(nil, b.random, objectBytes)
	}
	value := bytes.Clone(previous)
	copy(value[b.random.IntN(objectBytes-changedBytes):], appendRandomBytes(nil, b.random, changedBytes))
	return value
}

func (b *benchmark) measurePhase(name string, run func()) {
	start := time.Now()
	run()
	b.reporter.ReportMetric(time.Since(start).Seconds()*1000, name+"-ms")
}

func (b *benchmark) measureShape(write shape) {
	b.measurePhase("write", func() { write(b, *shapeSize) })
	b.measurePhase("checkpoint", func() { b.checkError(b.Checkpoint([]byte{0})()) })
	b.reporter.ReportMetric(float64(b.GetStats().DiskBytes)/1e6, "disk-MB")
	b.checkError(b.Close())
	b.measurePhase("open", func() {
		b.openEngine()
		b.checkError(b.ScanLeasedKeys(func([]byte, kv.LeaseID) {}))
	})
	b.measureReads()
	b.reporter.ReportMetric(float64(MeasureHeapBytes())/1e6, "heap-MB")
	b.measurePhase("expire", b.expireHistory)
	b.reporter.ReportMetric(float64(b.GetStats().DiskBytes)/1e6, "expired-disk-MB")
	b.measurePhase("idle-expire", b.expireHistory)
}

func (b *benchmark) measureReads() {
	view := b.AcquireView()
	defer view.Release()
	revision := view.GetRevision()
	b.measurePhase("list", func() { b.listPages(view, revision) })
	b.measurePhase("past-list", func() { b.listPages(view, revision/2) })
	b.measurePhase("1000-past-gets", func() {
		for range 1000 {
			_, err := view.Get(formatObjectKey(0), 1+kv.Revision(b.random.Int64N(int64(revision))), true)
			b.checkError(err)
		}
	})
	events := storage.EventQuery{MinRevision: kv.InitialRevision + 1, MaxRevision: revision, WithPrevious: true}
	scanEvents := func() {
		b.checkError(view.ScanEvents(events, func(*kv.RevisionHeader, *kv.Event) bool { return true }))
	}
	b.measurePhase("catch-up", scanEvents)
	events.Keys, events.Descending = kv.NewKeyRange(formatObjectKey(0)), true
	b.measurePhase("key-history", scanEvents)
}

// listPages lists every key as an API server does, with the exact count of the remaining keys on each page.
func (b *benchmark) listPages(view storage.View, revision kv.Revision) {
	query := storage.KeyQuery{Revision: revision, Limit: pageSize, WithValues: true}
	for expectedCount := int64(-1); expectedCount != 0; {
		count, err := view.Count(query.Keys, revision)
		b.checkError(err)
		require.True(b.test, expectedCount < 0 || count == expectedCount, "count %d, expected %d", count, expectedCount)
		var nextKey []byte
		b.checkError(view.ScanKeys(query, func(version *kv.KeyValue) bool {
			nextKey = append(append(nextKey[:0], version.Key...), 0)
			count--
			return true
		}))
		query.Keys.Start, expectedCount = nextKey, count
	}
}

// MeasureHeapBytes runs the garbage collector and returns the size of the live heap.
func MeasureHeapBytes() int64 {
	var memory runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&memory)
	return int64(memory.HeapAlloc)
}
