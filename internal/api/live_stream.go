package api

import (
	"context"
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/stage"
)

// liveStream lets the dispatcher send the new events of a call of Watch or Subscribe. Anything that can wait stays on
// the handler's goroutine: requests, reads from storage, compression, and a client that does not keep up.
type liveStream struct {
	dispatcher *dispatcher
	connection *grpcserver.Stream
	// queueEvents returns how long further events should accumulate. It calls wakeHandler for what it cannot do.
	queueEvents func(*grpcserver.Batch) (delay time.Duration)
	// mutex guards the state of the call. The handler holds it except while it is idle, and after it has returned.
	mutex       sync.Mutex
	handlerWake chan struct{}

	// isScheduled is set while the stream is queued, running or paused. hasEvents is set if events arrived meanwhile.
	isScheduled, hasEvents bool
	// eventTime is when hasEvents was set, and scheduledEventTime is its value for the scheduled task.
	eventTime, scheduledEventTime stage.Sample
}

// newLiveStream returns the stream with its mutex locked.
func (d *dispatcher) newLiveStream(ctx context.Context, queueEvents func(*grpcserver.Batch) time.Duration) *liveStream {
	s := &liveStream{dispatcher: d, connection: grpcserver.GetStream(ctx), queueEvents: queueEvents, handlerWake: make(chan struct{}, 1)}
	s.mutex.Lock()
	return s
}

func (s *liveStream) wakeHandler() {
	select {
	case s.handlerWake <- struct{}{}:
	default:
	}
}

// notifyEvents runs on the goroutine that publishes them.
func (s *liveStream) notifyEvents() {
	s.dispatcher.mutex.Lock()
	defer s.dispatcher.mutex.Unlock()
	if !s.hasEvents {
		s.hasEvents, s.eventTime = true, stage.StartSample()
	}
	if !s.isScheduled {
		s.scheduleIfDue()
	}
}

// scheduleIfDue requires the dispatcher's mutex.
func (s *liveStream) scheduleIfDue() {
	s.isScheduled, s.hasEvents = s.hasEvents, false
	if s.isScheduled {
		s.scheduledEventTime = s.eventTime
		s.dispatcher.addTaskLocked(s)
	}
}

func (s *liveStream) runTask(batch *grpcserver.Batch) {
	var delay time.Duration
	if s.connection.IsWritable() && !s.connection.IsCompressing() && s.mutex.TryLock() {
		s.dispatcher.polls.Inc()
		delay = s.queueEvents(batch)
		s.dispatcher.watchStage.FinishSample(s.scheduledEventTime)
		s.mutex.Unlock()
	} else {
		s.wakeHandler()
	}
	d := s.dispatcher
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if delay == 0 {
		s.scheduleIfDue()
		return
	}
	// The paused streams resume together, and so share one timer and one wake-up.
	if len(d.pausedStreams) == 0 {
		d.resumeTimer.Reset(delay)
	}
	d.pausedStreams = append(d.pausedStreams, s)
}

func (d *dispatcher) resumeStreams() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, paused := range d.pausedStreams {
		paused.scheduleIfDue()
	}
	clear(d.pausedStreams)
	d.pausedStreams = d.pausedStreams[:0]
}
