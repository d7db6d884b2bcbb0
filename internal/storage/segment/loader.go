package segment

import (
	"runtime"
	"sync"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// A scan's batches double from minBatchSize to maxBatchSize, so one that stops early wastes little.
	minBatchSize = 16
	maxBatchSize = 512
	// minTasksPerWorker is the least work that repays starting a goroutine.
	minTasksPerWorker = 8
	maxWorkerCount    = 8
	// arenaBytes bounds the values that one worker loads ahead.
	arenaBytes = 320 << 10
)

// countWorkers returns the number of goroutines for loading taskCount versions.
func (r *reader) countWorkers(taskCount int) int {
	if !r.engine.canReadInParallel {
		return 1
	}
	return max(1, min(taskCount/minTasksPerWorker, maxWorkerCount, runtime.GOMAXPROCS(0)))
}

// runWorkers splits [0, taskCount) into workerCount intervals, runs work on them in parallel, and returns the
// error of the first interval that failed.
func runWorkers(workerCount, taskCount int, work func(worker, start, end int) error) error {
	errs := make([]error, workerCount)
	runWorker := func(worker int) {
		errs[worker] = catchFault(func() error {
			return work(worker, worker*taskCount/workerCount, (worker+1)*taskCount/workerCount)
		})
	}
	var group sync.WaitGroup
	for worker := 1; worker < workerCount; worker++ {
		group.Go(func() { runWorker(worker) })
	}
	runWorker(0)
	group.Wait()
	for _, err := range errs {
		if err != nil {
			return err
		}
	}
	return nil
}

// arena allocates the values of one worker's part of a batch.
type arena struct {
	buffer    []byte
	usedBytes int
}

func (a *arena) allocateBytes(count int) []byte {
	if a.buffer == nil {
		a.buffer = make([]byte, arenaBytes)
	}
	start := a.usedBytes
	a.usedBytes += count
	if a.usedBytes > len(a.buffer) {
		return make([]byte, count)
	}
	return a.buffer[start:a.usedBytes:a.usedBytes]
}

// loadTask is one result of a scan.
type loadTask struct {
	address  record.Address
	isLoaded bool
	header   kv.RevisionHeader
	event    kv.Event
}

// loader loads the results of a scan in parallel batches, and visits them in order.
type loader struct {
	reader *reader
	// load fills a task from its address.
	load  func(*loadTask, *arena) error
	visit func(*loadTask) bool

	tasks                    []loadTask
	batchSize, nextBatchSize int
	// readAheadBytes, while positive, is the size of the events that may still be added to the first batches.
	readAheadBytes int
	arenas         [maxWorkerCount]arena
	isStopped      bool
	err            error
}

var loaders = sync.Pool{New: func() any { return &loader{tasks: make([]loadTask, 0, maxBatchSize)} }}

// loadInOrder calls load and then visit for each address that produce adds, until visit returns false.
func (r *reader) loadInOrder(produce func(*loader) error,
	load func(*loadTask, *arena) error, visit func(*loadTask) bool,
) error {
	l := loaders.Get().(*loader)
	*l = loader{
		reader: r, load: load, visit: visit, tasks: l.tasks[:0], arenas: l.arenas,
		batchSize: minBatchSize, nextBatchSize: minBatchSize,
	}
	defer func() {
		clear(l.tasks)
		l.reader, l.load, l.visit = nil, nil, nil
		loaders.Put(l)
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
	l.tasks = append(l.tasks, loadTask{address: address})
	if len(l.tasks) >= l.batchSize {
		l.runBatch()
		l.batchSize = l.nextBatchSize
		l.nextBatchSize = min(2*l.nextBatchSize, maxBatchSize)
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
	if workerCount := l.reader.countWorkers(len(l.tasks)); workerCount > 1 && !l.isStopped {
		l.err = runWorkers(workerCount, len(l.tasks), l.loadAhead)
		l.isStopped = l.err != nil
	}
	for position := 0; position < len(l.tasks) && !l.isStopped; position++ {
		task := &l.tasks[position]
		if !task.isLoaded {
			// The first worker's results come first and were all visited, so its arena is free.
			l.arenas[0].usedBytes = 0
			l.err = l.load(task, &l.arenas[0])
		}
		l.isStopped = l.err != nil || !l.visit(task)
	}
	clear(l.tasks)
	l.tasks = l.tasks[:0]
}

// loadAhead loads tasks until the worker's arena is full. The others are loaded when they are visited.
func (l *loader) loadAhead(worker, start, end int) error {
	memory := &l.arenas[worker]
	memory.usedBytes = 0
	for position := start; position < end && memory.usedBytes < arenaBytes; position++ {
		if err := l.load(&l.tasks[position], memory); err != nil {
			return err
		}
		l.tasks[position].isLoaded = true
	}
	return nil
}
