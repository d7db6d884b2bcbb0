package grpcserver

import (
	"sync"
	"sync/atomic"
)

// maxIdleGoroutines wait for the next call, which then need not grow a new stack.
const maxIdleGoroutines = 64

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
