package segment

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

var errClosed = errors.New("storage engine is closed")

// Options tunes an engine. Tests and simulations use small values to reach every code path with little data.
type Options struct {
	// FileBytes is the size at which a log file is sealed, unless the window has thousands of them.
	FileBytes int
	// StepBytes is what one step of Maintain normally writes and syncs. A sync of the Raft log can queue behind it.
	StepBytes int
	// Clock, unless it is nil, times syncs, so that steps grow on a disk with a high latency.
	Clock clock.Clock
	// MinReplayCount is the number of records after the index file that never justify writing a new one.
	MinReplayCount int64
	// Memory sizes the caches and buffers. It does not affect the files.
	Memory membudget.Budget
	// MarginBytes is the free space beyond the reserve that jobs avoid using, because the disk could count as full.
	MarginBytes int64
	// disablesLargeDictionaries lets tests make a job exceed the free space.
	disablesLargeDictionaries bool
	// filesPerSize lets tests replace defaultFilesPerSize.
	filesPerSize int
}

// NewOptions returns the options of a member.
func NewOptions(memory membudget.Budget) Options {
	return Options{
		FileBytes: 16 << 20, StepBytes: 256 << 10, MinReplayCount: 100_000, Memory: memory, Clock: clock.System{},
		MarginBytes: storage.MarginBytes + storage.MaxLogBytes,
	}
}

// Open is the storage.OpenFunc with the options of a member that has ample memory.
func Open(fileSystem vfs.FS, path string) (storage.Engine, error) {
	return NewOptions(membudget.Ample).Open(fileSystem, path)
}

// getBufferBytes returns the size of a log file's buffer, which has room for a last record of ordinary size.
func (o Options) getBufferBytes() int { return o.FileBytes + o.FileBytes/64 }

// Engine implements storage.Engine.
type Engine struct {
	writer
	options           Options
	directory         directory
	openedMetadata    []byte
	canReadInParallel bool
	parallelScanCount atomic.Int64
	// obsoleteBytes is the size of the replaced files that are not closed yet, and so still take space.
	obsoleteBytes atomic.Int64
	quotaBytes    atomic.Int64
	isOutOfSpace  atomic.Bool
	// stepScale is the last result of pacer.getStepScale, or zero.
	stepScale atomic.Int32
	// corruption is the first damage that a read found.
	corruption      atomic.Pointer[error]
	warmUp          sync.WaitGroup
	isWarmUpStopped atomic.Bool
	// preloadCount is the number of the goroutines of PreloadKeys, which are part of warmUp.
	preloadCount atomic.Int32
	// eventValues serves event scans. It is apart from the writer's cache, which a fast scan would flush.
	eventValues valueCache

	// The locks are taken in this order. maintenanceMutex guards maintenance, and flushMutex the writes to log files.
	maintenanceMutex sync.Mutex
	maintenance      maintenance
	flushMutex       sync.Mutex

	// mutex guards the remaining fields. The writer reads the published ones, and maintenance reads persisted and
	// isClosed, without it.
	mutex          sync.Mutex
	files          *fileSet
	publishedKeys  index.Snapshot
	publishedLog   logState
	publishedUsage keyUsage
	// indexedCreatedBytes is keyUsage.createdBytes as of the index file.
	indexedCreatedBytes int64
	// persisted is the manifest on disk. Every file that it names is in files.
	persisted *manifest
	// unwrittenFiles are the log files that are not complete on disk, in address order. The last one is active.
	unwrittenFiles []*dataFile
	unusedFiles    []*storedFile
	spareBuffers   []spareBuffer
	isClosed       bool
}

// GetMetadata implements storage.Engine.
func (e *Engine) GetMetadata() []byte { return e.openedMetadata }

// AcquireView implements storage.Engine.
func (e *Engine) AcquireView() storage.View {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.files.referenceCount++
	return &view{reader{engine: e, files: e.files, keys: e.publishedKeys, log: e.publishedLog}}
}

// runRead runs read under catchFault, and remembers any damage that it finds.
func (e *Engine) runRead(read func() error) error {
	err := catchFault(read)
	if err != nil && errors.Is(err, storage.ErrCorrupt) {
		cause := err
		e.corruption.CompareAndSwap(nil, &cause)
	}
	return err
}

// Close implements storage.Engine.
func (e *Engine) Close() error {
	e.maintenanceMutex.Lock()
	defer e.maintenanceMutex.Unlock()
	if e.isClosed {
		return nil
	}
	e.isWarmUpStopped.Store(true)
	e.warmUp.Wait()
	e.maintenance.abortJob()
	err := e.detachCheckpointFile()
	e.mutex.Lock()
	e.isClosed = true
	last := e.files
	last.obsoleteFiles = last.listStoredFiles()
	e.mutex.Unlock()
	e.releaseFiles(e.writer.files)
	e.releaseFiles(last)
	return err
}

// detachCheckpointFile loads the log file in which the checkpoint ends into memory, if it was completed since. The
// next Open truncates that file, and views may still read it.
func (e *Engine) detachCheckpointFile() error {
	if len(e.unwrittenFiles) == 0 || e.unwrittenFiles[0].start == e.persisted.Active.Start {
		return nil
	}
	file := e.files.files[e.files.findFile(e.persisted.Active.Start)]
	content := make([]byte, file.sizeBytes.Load())
	err := readExactly(bulkReader{e, &file.storedFile}, content, 0)
	if err != nil {
		return err
	}
	file.content.Store(&content)
	return nil
}
