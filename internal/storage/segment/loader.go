package segment

import (
	"runtime"
	"slices"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/voskar-cloud/revstore/internal/freelist"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// A scan's batches double from minBatchSize to maxBatchSize, so one that stops early wastes little.
	minBatchSize = 16
	maxBatchSize = 512
	// A version without its value loads so fast that it takes larger batches to repay waking the workers.
	maxKeysOnlyBatchSize = 2048
	// maxArenaBytes bounds the keys and values that a batch loads ahead.
	maxArenaBytes = 2500 << 10
	// maxChunkBytes bounds what a chunkAllocator takes from its arena for several allocations.
	maxChunkBytes = 32 << 10
	// A value below largeValueBytes is reported after its load, which saves a call of the meter.
	largeValueBytes = 16 << 10

	// The cache misses of prefetchGroupSize records overlap.
	prefetchGroupSize = 16
)

// arena allocates the keys and values of a batch. allocateBytes is safe for concurrent use.
type arena struct {
	buffer    []byte
	usedBytes atomic.Int64
}

func (a *arena) allocateBytes(count int) []byte {
	end := a.usedBytes.Add(int64(count))
	if end > int64(len(a.buffer)) {
		return make([]byte, count)
	}
	return a.buffer[end-int64(count) : end : end]
}

// resetArena frees everything, and grows the buffer if it was too small.
func (a *arena) resetArena() {
	if requiredBytes := min(a.usedBytes.Swap(0), maxArenaBytes); requiredBytes > int64(len(a.buffer)) {
		a.buffer = make([]byte, min(2*requiredBytes, maxArenaBytes))
	}
}

// chunkAllocator serves one goroutine from contiguous chunks of an arena, so that workers rarely share its counter or
// adjacent cache lines.
type chunkAllocator struct {
	source *arena
	unused []byte
	// remainingTaskCount includes the current task. Each is assumed to allocate as much as that one.
	remainingTaskCount int
	_                  cpu.CacheLinePad
}

func (a *chunkAllocator) allocateBytes(count int) []byte {
	if count > len(a.unused) {
		if a.remainingTaskCount <= 1 || count > maxChunkBytes/4 {
			return a.source.allocateBytes(count)
		}
		a.unused = a.source.allocateBytes(min(count*a.remainingTaskCount, maxChunkBytes))
	}
	allocated := a.unused[:count:count]
	a.unused = a.unused[count:]
	return allocated
}

// loadTask is one result of a scan.
type loadTask struct {
	address  record.Address
	isLoaded bool
	header   kv.RevisionHeader
	event    kv.Event
	// put is the record of event.Current in a scan of keys.
	put record.Record
	// reportedWork is the part of the task's work that addValueWork has reported.
	reportedWork int
}

// addValueWork reports a large value before it is allocated, so that any number of scans that their meters refuse
// allocate little. It skips a task that is loaded ahead, because a worker must not use the meter.
func (r *reader) addValueWork(task *loadTask, stored *record.Record) error {
	if stored.ValueBytes < largeValueBytes || task.isLoaded || !stored.IsPut() {
		return nil
	}
	task.reportedWork += stored.ValueBytes
	return r.addWork(stored.ValueBytes)
}

// loader loads the results of a scan in parallel batches, and visits them in order.
type loader struct {
	reader *reader
	// load fills a task from its address.
	load  func(*loadTask, *chunkAllocator) error
	visit func(*loadTask) bool

	tasks                                    []loadTask
	batchSize, nextBatchSize, batchSizeLimit int
	// readAheadBytes, while positive, is the size of the events that may still be added to the first batches.
	readAheadBytes int
	// groupSize is the number of records that a worker prefetches at once. The workers of a cold store share
	// prefetchGroupSize, because writes wait behind their reads.
	groupSize int
	// memory holds what is loaded ahead, and lateMemory the one task that is loaded when it is visited.
	memory     *arena
	lateMemory *chunkAllocator
	// isSerial is set for tasks that take less time than passing their results between cores.
	isSerial  bool
	isStopped bool
	err       error
}

var loaders freelist.List[loader]

// loadInOrder calls load and then visit for each address that produce adds, until visit returns false.
func (r *reader) loadInOrder(produce func(*loader) error,
	load func(*loadTask, *chunkAllocator) error, visit func(*loadTask) bool,
) error {
	l := loaders.TakeItem()
	if l.memory == nil {
		l.memory, l.lateMemory = new(arena), &chunkAllocator{source: new(arena)}
	}
	*l = loader{
		reader: r, load: load, visit: visit, tasks: l.tasks[:0], memory: l.memory, lateMemory: l.lateMemory,
		batchSize: minBatchSize, nextBatchSize: minBatchSize, batchSizeLimit: maxBatchSize,
	}
	defer func() {
		clear(l.tasks)
		l.reader, l.load, l.visit = nil, nil, nil
		loaders.AddItem(l)
	}()
	return r.engine.runRead(func() error {
		if err := produce(l); err != nil {
			return err
		}
		l.runBatch()
		return l.err
	})
}

// addAddress queues a task, and reports whether the scan continues.
func (l *loader) addAddress(address record.Address) bool {
	// The unused tasks are zero, and append would write all cache lines of one again.
	l.tasks = slices.Grow(l.tasks, 1)[:len(l.tasks)+1]
	l.tasks[len(l.tasks)-1].address = address
	if len(l.tasks) >= l.batchSize {
		l.runBatch()
		l.batchSize = l.nextBatchSize
		l.nextBatchSize = min(2*l.nextBatchSize, l.batchSizeLimit)
	}
	return !l.isStopped
}

// addEvent is addAddress for a scan whose consumer may have announced when it stops. The batch then ends with the
// event after those that the consumer takes, which is the one that it refuses.
func (l *loader) addEvent(event *record.Record) bool {
	if l.readAheadBytes > 0 {
		l.batchSize = maxBatchSize
		if l.readAheadBytes -= event.GetKeyBytes() + event.ValueBytes; l.readAheadBytes <= 0 {
			l.batchSize = len(l.tasks) + 2
		}
	}
	return l.addAddress(event.Address)
}

func (l *loader) runBatch() {
	if workerCount := l.reader.countWorkers(len(l.tasks)); workerCount > 1 && !l.isSerial && !l.isStopped {
		l.visitWhileLoading(workerCount)
	} else {
		l.visitTasks(l.tasks)
	}
	clear(l.tasks)
	l.tasks = l.tasks[:0]
	l.memory.resetArena()
}

// visitWhileLoading visits the first tasks while workers load the later ones.
func (l *loader) visitWhileLoading(workerCount int) {
	// Concurrent scans divide the cores, and leave one for writes.
	scanCount := &l.reader.engine.parallelScanCount
	workerCount = min(workerCount, (runtime.GOMAXPROCS(0)-1)/int(scanCount.Add(1)))
	defer scanCount.Add(-1)
	if workerCount == 0 {
		// Waiting for a worker would let any number of scans hold their arenas at once.
		l.visitTasks(l.tasks)
		return
	}
	if l.groupSize = prefetchGroupSize; l.reader.engine.IsCold() {
		l.groupSize /= workerCount
	}
	group := startWorkers(workerCount, len(l.tasks), l.loadAhead)
	defer group.stopWorkers()
	for index := 0; index < len(group.claims) && !l.isStopped; index++ {
		l.err = group.waitForClaim(index)
		l.isStopped = l.err != nil
		l.visitTasks(l.tasks[group.claims[index].start:group.claims[index].end])
	}
}

func (l *loader) visitTasks(tasks []loadTask) {
	for position := 0; position < len(tasks) && !l.isStopped; position++ {
		task := &tasks[position]
		if !task.isLoaded {
			if position%prefetchGroupSize == 0 {
				l.prefetchRecords(tasks[position:], prefetchGroupSize)
			}
			l.lateMemory.source.resetArena()
			l.err = l.load(task, l.lateMemory)
		}
		if l.err == nil {
			l.err = l.reader.addWork(getLoadWork(&task.event.Current) + len(task.event.Previous.Value) - task.reportedWork)
		}
		l.isStopped = l.err != nil || !l.visit(task)
		*task = loadTask{}
	}
}

// loadAhead loads the tasks in [start, end) until the arena is full. The others are loaded when they are visited.
func (l *loader) loadAhead(start, end int) (err error) {
	tasks, memory := l.tasks[start:end], &chunkAllocator{source: l.memory}
	for position := 0; position < len(tasks) && err == nil && l.memory.usedBytes.Load() < maxArenaBytes; position++ {
		if position%l.groupSize == 0 {
			l.prefetchRecords(tasks[position:], l.groupSize)
		}
		tasks[position].isLoaded = true
		memory.remainingTaskCount = len(tasks) - position
		err = l.load(&tasks[position], memory)
	}
	return err
}

// prefetchRecords prefetches the records of the first groupSize tasks, at most prefetchGroupSize.
func (l *loader) prefetchRecords(tasks []loadTask, groupSize int) {
	var addresses [prefetchGroupSize]record.Address
	for position := range min(len(tasks), groupSize) {
		addresses[position] = tasks[position].address
	}
	l.reader.files.prefetchRecords(addresses[:])
}
