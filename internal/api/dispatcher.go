package api

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/stage"
)

// tasksPerBatch is how many tasks share their socket writes. A longer queue wakes another worker.
const tasksPerBatch = 16

// task sends something to a client. It must not wait for the client or for storage.
type task interface {
	runTask(*grpcserver.Batch)
}

// dispatcher sends the responses and events of an applied batch from a few goroutines, usually one, because waking a
// goroutine costs more than a send. See journal/grpc-server.md.
type dispatcher struct {
	// wakeups has room for an element for each worker.
	wakeups                                            chan struct{}
	polls                                              prometheus.Counter
	encodeStage, respondStage, watchStage, socketStage stage.Histogram

	mutex sync.Mutex // Guards the fields below, and the scheduling state of each liveStream.
	// The tasks from nextIndex on have not started.
	tasks       []task
	nextIndex   int
	activeCount int
	isStopped   bool
	// pausedStreams let events accumulate until resumeTimer fires.
	pausedStreams []*liveStream
	resumeTimer   *time.Timer
}

func startDispatcher(registerer prometheus.Registerer) *dispatcher {
	d := &dispatcher{wakeups: make(chan struct{}, runtime.GOMAXPROCS(0))}
	d.polls = promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "revstore_watch_dispatched_polls_total", Help: "Times that a stream's events were sent without waking its goroutine.",
	})
	d.encodeStage = stage.NewHistogram(registerer, stage.Encode)
	d.respondStage = stage.NewHistogram(registerer, stage.Respond)
	d.watchStage = stage.NewHistogram(registerer, stage.Watch)
	d.socketStage = stage.NewHistogram(registerer, stage.Socket)
	d.resumeTimer = time.AfterFunc(0, d.resumeStreams)
	for range cap(d.wakeups) {
		go d.runWorker()
	}
	return d
}

// stopWorkers abandons later tasks, so all connections must be closed.
func (d *dispatcher) stopWorkers() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if !d.isStopped {
		d.isStopped = true
		close(d.wakeups)
	}
}

func (d *dispatcher) addTask(added task) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.addTaskLocked(added)
}

func (d *dispatcher) addTaskLocked(added task) {
	d.tasks = append(d.tasks, added)
	if len(d.tasks)-d.nextIndex > d.activeCount*tasksPerBatch && d.activeCount < cap(d.wakeups) && !d.isStopped {
		d.activeCount++
		d.wakeups <- struct{}{}
	}
}

func (d *dispatcher) runWorker() {
	var batch grpcserver.Batch
	var taken [tasksPerBatch]task
	for range d.wakeups {
		for taskCount := d.takeTasks(taken[:]); taskCount > 0; taskCount = d.takeTasks(taken[:]) {
			for _, current := range taken[:taskCount] {
				current.runTask(&batch)
			}
			flushTime := stage.StartSample()
			batch.Flush()
			d.socketStage.FinishSample(flushTime)
			clear(taken[:taskCount])
		}
	}
}

// takeTasks makes the calling worker inactive if it returns zero.
func (d *dispatcher) takeTasks(taken []task) (taskCount int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	taskCount = copy(taken, d.tasks[d.nextIndex:])
	d.nextIndex += taskCount
	if 2*d.nextIndex >= len(d.tasks) {
		d.tasks, d.nextIndex = slices.Delete(d.tasks, 0, d.nextIndex), 0
	}
	if taskCount == 0 {
		d.activeCount--
	}
	return taskCount
}
