package segment

import (
	"flag"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
	"github.com/voskar-cloud/revstore/internal/storage/storagetest"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

var (
	windowObjectCount = flag.Int("window.objects", 200_000, "number of live objects in BenchmarkWindow")
	windowWriteCount  = flag.Int("window.writes", 720_000, "number of writes that the window of BenchmarkWindow holds")
	windowCount       = flag.Int("window.count", 3, "number of windows that BenchmarkWindow writes")
	windowTracePath   = flag.String("window.input", "", "trace file that BenchmarkWindow/trace reads")
	windowFileBytes   = flag.Int("window.file-bytes", 16<<20, "size of a log file in BenchmarkWindow")
	windowErasure     = flag.Bool("window.erase", false, "erase once per window in BenchmarkWindow, as each hour does")
)

const (
	// An hour has a checkpoint every 2 seconds.
	checkpointsPerWindow = 1800
	writesPerPublish     = 8
)

// BenchmarkWindow accounts for the disk space and the heap of a store whose window is full. Time is counted in
// writes, and maintenance runs between them, so the sizes are reproducible. The defaults are a tenth of 2 million
// objects and of an hour at 2,000 writes/s. Use -benchtime 1x -v.
func BenchmarkWindow(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(windowWorkloads)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				measureWindows(b, windowWorkloads[name](b, *windowObjectCount))
			}
		})
	}
}

// windowRun writes to an engine the way the state machine does.
type windowRun struct {
	*Engine
	test                       testing.TB
	applyTime, maintenanceTime time.Duration
	// rawBytes is the size of the written keys and values, and liveGrowthBytes the growth of the live ones.
	rawBytes, liveGrowthBytes, peakDiskBytes int64
}

func measureWindows(b *testing.B, workload windowWorkload) {
	initialHeapBytes := storagetest.MeasureHeapBytes()
	writtenBytes, options := map[string]int64{}, NewOptions(membudget.Ample)
	options.FileBytes = *windowFileBytes
	engine, err := options.Open(countingFS{writtenBytes: writtenBytes}, b.TempDir())
	require.NoError(b, err)
	defer engine.Close()
	engine.SetClusterVersion(clusterversion.Max)
	run := windowRun{Engine: engine.(*Engine), test: b}
	workload.preloadObjects(run.applyWrite)
	run.runMaintenance()
	writeCount, liveBytes := *windowWriteCount, run.liveGrowthBytes
	var checkpointRevisions []kv.Revision
	for window := range *windowCount {
		run = windowRun{Engine: run.Engine, test: b}
		clear(writtenBytes)
		for writeIndex := range writeCount {
			workload.generateWrite(run.applyWrite)
			if writeIndex%(writeCount/checkpointsPerWindow) == 0 {
				if checkpointRevisions = append(checkpointRevisions, run.GetRevision()); window > 0 {
					run.SetBaseRevision(checkpointRevisions[0], *windowErasure && writeIndex == 0)
					checkpointRevisions = checkpointRevisions[1:]
				}
				run.runMaintenance()
			}
		}
		liveBytes += run.liveGrowthBytes
		var totalBytes int64
		ratios := map[string]string{}
		for suffix, sizeBytes := range writtenBytes {
			totalBytes += sizeBytes
			ratios[suffix] = fmt.Sprintf("%.2f", float64(sizeBytes)/float64(run.rawBytes))
		}
		b.Logf("window %d: raw %d MB, live %d MB, peak disk %d MB (%.2f times both), %d files, heap %.1f MB",
			window+1, run.rawBytes/1e6, liveBytes/1e6, run.peakDiskBytes/1e6,
			float64(run.peakDiskBytes)/float64(run.rawBytes+liveBytes), len(run.persisted.Files),
			float64(storagetest.MeasureHeapBytes()-initialHeapBytes)/1e6)
		b.Logf("  written per raw byte %.2f %v; per write: %d B written, apply %v, maintenance %v",
			float64(totalBytes)/float64(run.rawBytes), ratios, totalBytes/int64(writeCount),
			run.applyTime/time.Duration(writeCount), run.maintenanceTime/time.Duration(writeCount))
	}
	b.ReportMetric(float64(run.peakDiskBytes)/1e6, "disk-MB")
	run.logDiskUse()
}

// countingFS adds up the bytes that are written to its new files, by the suffix of their names. It skips all syncs.
type countingFS struct {
	vfs.OS
	writtenBytes map[string]int64
}

type countingFile struct {
	vfs.File
	suffix       string
	writtenBytes map[string]int64
}

func (c countingFS) Create(path string) (vfs.File, error) {
	file, err := c.OS.Create(path)
	return countingFile{file, filepath.Ext(path), c.writtenBytes}, err
}

func (c countingFile) WriteAt(data []byte, offset int64) (int, error) {
	c.writtenBytes[c.suffix] += int64(len(data))
	return c.File.WriteAt(data, offset)
}

func (countingFS) SyncDirectory(string) error { return nil }
func (countingFile) Sync() error              { return nil }
func (countingFile) WriteBack() error         { return nil }

// checkError avoids the cost of require on the measured path.
func (r *windowRun) checkError(err error) {
	if err != nil {
		require.NoError(r.test, err)
	}
}

func (r *windowRun) applyWrite(key, value []byte, lease kv.LeaseID) {
	start, revision := time.Now(), r.GetRevision()+1
	previous, err := r.Get(key, revision-1, true)
	r.checkError(err)
	event := kv.Event{Current: kv.KeyValue{Key: key, ModRevision: revision}, Previous: previous}
	if current := &event.Current; value != nil {
		current.Value, current.Lease, current.Version, current.CreateRevision = value, lease, previous.Version+1, revision
		if previous.Exists() {
			current.CreateRevision = previous.CreateRevision
		}
	}
	r.checkError(r.BeginRevision(kv.RevisionHeader{Revision: revision, CommitUnixNanos: int64(revision) * 500_000}))
	r.checkError(r.Append(&event))
	if revision%writesPerPublish == 0 {
		r.checkError(r.Publish())
	}
	r.applyTime, r.rawBytes = r.applyTime+time.Since(start), r.rawBytes+int64(len(key)+len(value))
	if r.liveGrowthBytes -= int64(len(previous.Key) + len(previous.Value)); value != nil {
		r.liveGrowthBytes += int64(len(key) + len(value))
	}
}

func (r *windowRun) runMaintenance() {
	r.checkError(r.Publish())
	start := time.Now()
	err := r.Checkpoint([]byte{0})()
	for hasMore := true; hasMore && err == nil; {
		r.peakDiskBytes = max(r.peakDiskBytes, r.GetStats().DiskBytes)
		r.checkError(r.Publish()) // The writer holds replaced files until then.
		hasMore, err = r.Maintain()
	}
	r.checkError(err)
	r.maintenanceTime += time.Since(start)
}

// recordSizes adds up the records of one class.
type recordSizes struct{ count, headerBytes, payloadBytes, valueBytes int }

func (r *windowRun) logDiskUse() {
	files := r.acquireFiles()
	defer r.releaseFiles(files)
	classes := map[string]recordSizes{}
	var frame []byte
	r.checkError(files.scanRecords(record.FirstAddress, r.log.End, func(current *record.Record) bool {
		class := r.classifyRecord(current, files)
		sizes := classes[class]
		frame = current.AppendTo(frame[:0])
		classes[class] = recordSizes{
			sizes.count + 1, sizes.headerBytes + len(frame) - len(current.Payload),
			sizes.payloadBytes + len(current.Payload), sizes.valueBytes + current.ValueBytes,
		}
		return true
	}))
	report, otherBytes := "", r.GetStats().DiskBytes-r.persisted.Index.SizeBytes
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		sizes := classes[class]
		report += fmt.Sprintf("\n%-13s %7.1f MB: %8d records, header and key %3d B, payload %4d B, value %4d B", class,
			float64(sizes.headerBytes+sizes.payloadBytes)/1e6, sizes.count,
			sizes.headerBytes/sizes.count, sizes.payloadBytes/sizes.count, sizes.valueBytes/sizes.count)
		otherBytes -= int64(sizes.headerBytes + sizes.payloadBytes)
	}
	var deadBytes int64
	for _, file := range r.persisted.Files {
		deadBytes += file.DeadBytes
	}
	r.test.Logf("%s\ndead part of survivor %.1f MB; index %.1f MB; footers, dictionaries and manifest %.1f MB", report,
		float64(deadBytes)/1e6, float64(r.persisted.Index.SizeBytes)/1e6, float64(otherBytes)/1e6)
}

func (r *windowRun) classifyRecord(current *record.Record, files *fileSet) string {
	switch {
	case current.Address < files.expired.End:
		return "survivor"
	case current.Revision <= r.retention.BaseRevision:
		return "expiry lag"
	case !current.IsPut():
		return "delete"
	case current.Kind == record.Create:
		return "create"
	case current.Encoding == record.FromPrevious:
		return "delta update"
	default:
		return "full update"
	}
}
