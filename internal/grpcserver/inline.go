package grpcserver

import "time"

const (
	// A reader runs its deferred work before it reads from the socket, and when it has maxDeferredCount calls. From
	// minDelegatedCount on, that repays another goroutine.
	maxDeferredCount  = 16
	minDelegatedCount = 8
	// A reader spends at most inlineTimePerCall on deferred work, on average. Slower calls, such as those that wait for
	// a disk, get goroutines and so run concurrently.
	inlineTimePerCall = 200 * time.Microsecond
	// Calls get goroutines while the excess time is above inlineExcessThreshold. maxInlineExcess limits the effect of a
	// pause of the whole process.
	inlineExcessThreshold = 2 * time.Millisecond
	maxInlineExcess       = 20 * time.Millisecond
)

// InlineHandler runs on a connection's reader with a small unary request, which it must not retain. If it returns true,
// it must arrange for one call of stream.Respond. Otherwise the method's ordinary handler gets the call.
type InlineHandler func(stream *Stream, request []byte) (isHandled bool)

// DeferredWork is the part of an inline call that need not run on the reader.
type DeferredWork interface{ RunWork() }

// tryInlineHandler releases the connection's mutex while the handler runs.
func (s *Stream) tryInlineHandler(request []byte) (isHandled bool) {
	c := s.connection
	if c.inlineExcess > inlineExcessThreshold {
		c.inlineExcess -= inlineTimePerCall
		return false
	}
	c.mutex.Unlock()
	defer c.mutex.Lock()
	isHandled = s.method.handleInline(s, request)
	if isHandled {
		c.server.metrics.inlineCalls.Inc()
	}
	if len(c.deferredWork) >= maxDeferredCount {
		c.startDeferredWork()
	}
	return isHandled
}

// DeferWork lets an InlineHandler, which is the caller, have work run together with that of the calls which arrived with
// this one. Config.FinishDeferredWork follows each such batch.
func (s *Stream) DeferWork(work DeferredWork) {
	s.connection.deferredWork = append(s.connection.deferredWork, work)
}

// startDeferredWork is called by the reader, without the mutex. If all processors have a batch, the reader runs its own,
// which bounds the calls that admission has not counted.
func (c *connection) startDeferredWork() {
	batch, server := c.deferredWork, c.server
	if len(batch) == 0 {
		return
	}
	if len(batch) >= minDelegatedCount && server.batchSlots.TryAcquire(1) {
		c.deferredWork = make([]DeferredWork, 0, maxDeferredCount)
		server.runner.goroutines.Go(func() {
			defer server.batchSlots.Release(1)
			runDeferredWork(batch)
			server.config.FinishDeferredWork()
		})
		return
	}
	startTime := time.Now()
	runDeferredWork(batch)
	excess := c.inlineExcess + time.Since(startTime) - time.Duration(len(batch))*inlineTimePerCall
	c.deferredWork, c.inlineExcess = batch[:0], min(max(excess, 0), maxInlineExcess)
	server.config.FinishDeferredWork()
}

func runDeferredWork(batch []DeferredWork) {
	for _, work := range batch {
		work.RunWork()
	}
	clear(batch)
}
