package segment

import (
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/storagetest"
)

var itemCount = flag.Int("items", 1_000_000, "number of unrelated revisions, tombstones or objects in a benchmark")

// benchmarkStore is an engine without syncs.
type benchmarkStore struct {
	windowRun
	directory string
}

func newBenchmarkStore(b *testing.B) *benchmarkStore {
	s := &benchmarkStore{windowRun: windowRun{test: b}, directory: b.TempDir()}
	s.openEngine()
	b.Cleanup(func() { s.checkError(s.Close()) })
	return s
}

func (s *benchmarkStore) openEngine() {
	engine, err := Open(countingFS{writtenBytes: map[string]int64{}}, s.directory)
	s.checkError(err)
	s.Engine = engine.(*Engine)
	s.SetClusterVersion(clusterversion.Max)
}

// writeObjects calls write for each number below count, with a checkpoint after every 100,000 and the last.
func (s *benchmarkStore) writeObjects(count int, write func(number int)) {
	for number := range count {
		if write(number); number%100_000 == 0 || number == count-1 {
			s.runMaintenance()
		}
	}
}

// runAfterRestart times read as the first operation of a reopened engine.
func (s *benchmarkStore) runAfterRestart(b *testing.B, name string, read func(b *testing.B, view storage.View)) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			require.NoError(b, s.Close())
			s.openEngine()
			view := s.AcquireView()
			b.StartTimer()
			read(b, view)
			view.Release()
		}
	})
}

// formatPodKey returns the key of a Pod in a ReplicaSet of 16 in one of 10,000 namespaces.
func formatPodKey(number int) []byte {
	hash := uint64(number/16) * 0x9E3779B97F4A7C15
	return fmt.Appendf(nil, "/registry/pods/team-%04d/service-%010x-%x", hash>>32%10_000, hash>>24, number%16)
}

func newPrefixRange(prefix string) kv.Range {
	return kv.Range{Start: []byte(prefix), End: []byte(prefix[:len(prefix)-1] + "0")}
}

// countEvents stops at maxEventCount.
func countEvents(b *testing.B, view storage.View, query storage.EventQuery, maxEventCount int) (eventCount int) {
	require.NoError(b, view.ScanEvents(query, func(*kv.RevisionHeader, *kv.Event) bool {
		eventCount++
		return eventCount < maxEventCount
	}))
	return eventCount
}

// BenchmarkQuietHistory reads a namespace of 3 keys and a resource of 40,000 behind -items unrelated revisions. Use
// -benchtime 3x.
func BenchmarkQuietHistory(b *testing.B) {
	s, random, value := newBenchmarkStore(b), rand.New(rand.NewPCG(1, 1)), []byte("value")
	s.writeObjects(3, func(number int) { s.applyWrite(fmt.Append(nil, "/registry/configmaps/shop/", number), value, 0) })
	s.writeObjects(40_000, func(number int) {
		s.applyWrite(fmt.Append(nil, "/registry/secrets/bank/", number), value, 0)
	})
	s.writeObjects(*itemCount, func(int) { s.applyWrite(formatPodKey(random.IntN(100_000)), value, 0) })
	newest := storage.EventQuery{MinRevision: 2, MaxRevision: s.GetRevision(), Descending: true}
	s.runAfterRestart(b, "namespace", func(b *testing.B, view storage.View) {
		query := newest
		query.Keys, query.KeyContains = newPrefixRange("/registry/"), []byte("/shop/")
		require.Equal(b, 3, countEvents(b, view, query, 10))
	})
	s.runAfterRestart(b, "ten-versions", func(b *testing.B, view storage.View) {
		query := newest
		query.Keys = newPrefixRange("/registry/secrets/")
		require.Equal(b, 10, countEvents(b, view, query, 10))
	})
	s.runAfterRestart(b, "catch-up", func(b *testing.B, view storage.View) {
		query := storage.EventQuery{Keys: newPrefixRange("/registry/configmaps/shop/"), ReadAheadBytes: 1 << 20}
		eventCount := 0
		for query.MinRevision = 2; query.MinRevision <= view.GetRevision(); query.MinRevision = query.MaxRevision + 1 {
			query.MaxRevision = query.MinRevision + 1<<16 - 1
			eventCount += countEvents(b, view, query, 10)
		}
		require.Equal(b, 3, eventCount)
	})
}

// BenchmarkPastList reads the first page of 100,000 keys, among -items that were created and deleted later. Use
// -benchtime 3x.
func BenchmarkPastList(b *testing.B) {
	const keyCount, pageKeyCount = 100_000, 500
	s, value := newBenchmarkStore(b), []byte("value")
	s.writeObjects(keyCount, func(number int) { s.applyWrite(formatPodKey(number), value, 0) })
	query := storage.KeyQuery{
		Keys: newPrefixRange("/registry/pods/"), Revision: s.GetRevision(), Limit: pageKeyCount, WithValues: true,
	}
	s.writeObjects(*itemCount, func(number int) {
		s.applyWrite(formatPodKey(keyCount+number), value, 0)
		s.applyWrite(formatPodKey(keyCount+number), nil, 0)
	})
	s.runAfterRestart(b, "first-page", func(b *testing.B, view storage.View) {
		actualCount, err := view.Count(query.Keys, query.Revision)
		require.NoError(b, err)
		require.EqualValues(b, keyCount, actualCount)
		visitedCount := 0
		require.NoError(b, view.ScanKeys(query, func(*kv.KeyValue) bool {
			visitedCount++
			return true
		}))
		require.Equal(b, pageKeyCount, visitedCount)
	})
}

// BenchmarkRestart opens -items objects, half of them leased, with the most records to replay that the engine permits.
// It includes the scan from which the state machine rebuilds its leases. Use -benchtime 3x.
func BenchmarkRestart(b *testing.B) {
	s, random, value := newBenchmarkStore(b), rand.New(rand.NewPCG(1, 1)), make([]byte, 100)
	putObject := func(number int) { s.applyWrite(formatPodKey(number), value, kv.LeaseID(number%2)) }
	s.writeObjects(*itemCount, putObject)
	for indexEnd := s.persisted.Index.Log.End; indexEnd == s.persisted.Index.Log.End; {
		s.writeObjects(10_000, func(int) { putObject(random.IntN(*itemCount)) })
	}
	s.writeObjects(*itemCount/replayKeyRatio-10_000, func(int) { putObject(random.IntN(*itemCount)) })
	var scanTime time.Duration
	for b.Loop() {
		require.NoError(b, s.Close())
		s.openEngine()
		scanStart := time.Now()
		require.NoError(b, s.ScanLeasedKeys(func([]byte, kv.LeaseID) {}))
		scanTime += time.Since(scanStart)
	}
	b.ReportMetric(scanTime.Seconds()/float64(b.N), "lease-scan-s")
	b.ReportMetric(float64(storagetest.MeasureHeapBytes())/1e6, "heap-MB")
}

// BenchmarkAppendEncrypted updates keys with incompressible values of 10 KB. Its time includes the maintenance.
func BenchmarkAppendEncrypted(b *testing.B) {
	const keyCount, valueBytes = 10_000, 10_000
	s, random := newBenchmarkStore(b), rand.New(rand.NewPCG(1, 1))
	var source []byte
	for len(source) < 64<<20 {
		source = binary.LittleEndian.AppendUint64(source, random.Uint64())
	}
	putObject := func(number int) {
		s.applyWrite(formatPodKey(number), source[random.IntN(len(source)-valueBytes):][:valueBytes], 0)
	}
	s.writeObjects(keyCount, putObject)
	s.applyTime, s.maintenanceTime = 0, 0
	b.ReportAllocs()
	for b.Loop() {
		if putObject(random.IntN(keyCount)); s.GetRevision()%2000 == 0 {
			s.SetBaseRevision(max(0, s.GetRevision()-5*keyCount), false)
			s.runMaintenance()
		}
	}
	b.ReportMetric(float64(s.applyTime)/float64(b.N), "apply-ns/op")
	b.ReportMetric(float64(s.maintenanceTime)/float64(b.N), "maintenance-ns/op")
}
