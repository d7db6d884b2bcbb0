package grpcserver

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxIdleGoroutines wait for the next call, which then need not grow a new stack.
	maxIdleGoroutines = 64
	// A reader spends at most inlineTimePerCall on the work of RecordInlineTime, on average. Slower calls, such as those
	// that wait for a disk, get goroutines and so run concurrently.
	inlineTimePerCall = 200 * time.Microsecond
	// Calls get goroutines while the excess time is above inlineExcessThreshold. maxInlineExcess limits the effect of a
	// pause of the whole process.
	inlineExcessThreshold = 2 * time.Millisecond
	maxInlineExcess       = 20 * time.Millisecond
)

// handlerRunner gives each call a goroutine. Only readers start calls.
type handlerRunner struct {
	calls      chan *Stream
	idleCount  atomic.Int32
	goroutines sync.WaitGroup
	stopOnce   sync.Once
}

func (r *handlerRunner) startCall(stream *Stream) {
	select {
	case r.calls <- stream:
	default:
		r.goroutines.Go(func() { r.runCalls(stream) })
	}
}

func (r *handlerRunner) runCalls(stream *Stream) {
	for stream != nil {
		stream.runHandler()
		stream = nil
		if r.idleCount.Add(1) <= maxIdleGoroutines {
			stream = <-r.calls
		}
		r.idleCount.Add(-1)
	}
}

// stopIdleGoroutines requires that all readers have ended.
func (r *handlerRunner) stopIdleGoroutines() { r.stopOnce.Do(func() { close(r.calls) }) }

func (s *Stream) runHandler() {
	config, method := &s.connection.server.config, s.method
	switch {
	case s.httpRequest != nil:
		s.serveHTTP()
	case method.handleUnary != nil:
		response, err := method.handleUnary(method.service, s.Context(), s.RecvMsg, config.UnaryInterceptor)
		s.sendResponse(nil, response, err, true)
	case config.StreamInterceptor != nil:
		s.Respond(nil, nil, config.StreamInterceptor(method.service, s, &method.info, method.handleStream))
	default:
		s.Respond(nil, nil, method.handleStream(method.service, s))
	}
}

// tryInlineHandler releases the connection's mutex while the handler runs.
func (s *Stream) tryInlineHandler(request []byte) (isHandled bool) {
	c := s.connection
	c.inlineExcess = max(0, c.inlineExcess-inlineTimePerCall)
	if c.inlineExcess > inlineExcessThreshold {
		return false
	}
	c.mutex.Unlock()
	defer c.mutex.Lock()
	isHandled = s.method.handleInline(s, request)
	if isHandled {
		c.server.metrics.inlineCalls.Inc()
	}
	return isHandled
}

// RecordInlineTime tells how long an InlineHandler, which is the caller, took for work that goroutines could overlap.
func (s *Stream) RecordInlineTime(duration time.Duration) {
	s.connection.inlineExcess = min(s.connection.inlineExcess+duration, maxInlineExcess)
}
