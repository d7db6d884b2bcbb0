package watch

import (
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/mem"
)

// storageRead is one turn of a lagging watcher, or of a watcherGroup. It runs outside Poll, so that the stream's current watchers do not
// wait for it. A stream has at most one, which bounds the memory of a client that stops reading.
type storageRead struct {
	stream *Stream
	// watcher is nil in a turn of the group.
	watcher *watcher
	// The remaining fields are valid once done is closed.
	done chan struct{}
	err  error
	// large is the result of a measurement. Otherwise result and events are set.
	large  *largeRevision
	result replayResult
	events mem.BufferSlice
}

func (r *storageRead) signalDone() {
	close(r.done)
	r.stream.signalWake()
}

// GetReadDoneChannel returns a channel that is closed when Poll can take the result of the stream's read from storage,
// or nil if there is no such read. The end of a read also wakes the stream.
func (s *Stream) GetReadDoneChannel() <-chan struct{} {
	if s.read == nil {
		return nil
	}
	return s.read.done
}

// advanceRead finishes a read that is done, or starts one. It never does both, so that the next read starts only once
// gRPC has accepted the last result.
func (s *Stream) advanceRead() (hasAdvanced bool, err error) {
	if s.read == nil {
		s.options.PageMemory.SetPageBytes(0)
		return s.startRead(), nil
	}
	select {
	case <-s.read.done:
		read := s.read
		s.read = nil
		s.signalWake()
		if read.watcher == nil {
			s.finishGroupRead()
			return true, nil
		}
		return true, s.finishRead(read)
	default:
		return false, nil
	}
}

// startRead gives every second turn to the group.
func (s *Stream) startRead() (hasStarted bool) {
	s.formGroupIfStarved()
	s.isGroupTurn = s.group != nil && (!s.isGroupTurn || !s.startWatcherRead())
	if s.isGroupTurn {
		s.read = &storageRead{stream: s, done: make(chan struct{})}
		s.startGroupRead(s.read)
	}
	return s.read != nil || s.startWatcherRead()
}

func (s *Stream) startWatcherRead() (hasStarted bool) {
	for len(s.laggingWatchers) > 0 {
		watcher := s.laggingWatchers[0]
		s.laggingWatchers = removeFirstWatchers(s.laggingWatchers, 1)
		if watcher.hasEnded() {
			continue
		}
		s.turnsUntilGroup--
		s.read = &storageRead{stream: s, watcher: watcher, done: make(chan struct{})}
		if watcher.isNextLarge {
			s.startMeasurement(s.read)
		} else {
			s.startReplay(s.read)
		}
		return true
	}
	return false
}

// startReplay makes read take part in a replay. Its watcher is not idle, so only this goroutine accesses the cursor.
func (s *Stream) startReplay(read *storageRead) {
	replayer, watcher, feed := s.hub.replayer, read.watcher, read.watcher.feed
	takeResult := func(shared *replay, output *replayOutput) {
		defer read.signalDone()
		switch {
		case errors.Is(shared.err, rpctypes.ErrGRPCCompacted) && output.firstRevision > shared.firstRevision:
			read.result.nextRevision = output.firstRevision // The next read tells whether this cursor is compacted too.
		case shared.err != nil:
			read.err = shared.err
		case output.firstRevision < shared.oldestRevision:
			read.err = &compactedError{revision: output.firstRevision, oldestRevision: shared.oldestRevision}
		default:
			read.err = output.visibilityError
			s.options.PageMemory.SetPageBytes(len(output.buffer.data) / output.watcherCount)
			read.result, read.events = shared.replayResult, s.loans.borrowBuffer(output.buffer)
		}
	}
	request := replayRequest{firstRevision: watcher.nextRevision, format: watcher.format}
	created := replayer.joinReplay(watcher, request, takeResult)
	isExempt := s.hub.recordStorageRead(&watcher.catchUp, request.firstRevision)
	if created == nil {
		return
	}
	isExempt = isExempt && watcher.catchUp.isReceiving()
	// More watchers can join during the delay, so a throttled member also decodes less.
	delay := replayer.controller.GetBackgroundDelay()
	if isExempt {
		delay = min(delay, s.hub.getExemptDelay(watcher))
	}
	s.hub.config.ScheduleRead(delay, func() { replayer.runReplay(s, feed, created, isExempt) })
}

// finishRead queues the result of read, and gives its watcher another turn unless it has ended.
func (s *Stream) finishRead(read *storageRead) error {
	hub, watcher := s.hub, read.watcher
	if watcher.hasEnded() {
		read.events.Free()
		return nil
	}
	hub.mutex.Lock()
	oldestRevision := hub.oldestRevision
	hub.mutex.Unlock()
	// The hub reads the cursor of a ready watcher, so that must be advanced first.
	defer func() {
		hub.mutex.Lock()
		defer hub.mutex.Unlock()
		s.readyWatchers = append(s.readyWatchers, watcher)
	}()

	compacted, isCompacted := errors.AsType[*compactedError](read.err)
	if isCompacted {
		oldestRevision = max(oldestRevision, compacted.oldestRevision)
	} else if errors.Is(read.err, rpctypes.ErrGRPCCompacted) {
		// The upstream server of a proxy has discarded the revision, and the delta stream has not reported that yet.
		isCompacted, oldestRevision = true, max(oldestRevision, watcher.nextRevision+1)
	}
	switch {
	case isCompacted || read.large != nil && read.large.revision < oldestRevision:
		read.events.Free()
		s.endWatcher(watcher)
		s.reportCompacted(watcher, oldestRevision)
	case read.err != nil:
		return read.err
	case read.large != nil:
		watcher.nextRevision, watcher.isNextLarge = read.large.revision+1, false
		s.addLargeRevision(watcher, read.large)
	default:
		watcher.advanceCursor(read.result, read.events.Len())
		s.addEvents(watcher, watcher.nextRevision-1, read.events)
	}
	watcher.clearPassedCompaction()
	return nil
}

// advanceCursor records a replay that produced sizeBytes for the watcher.
func (w *watcher) advanceCursor(result replayResult, sizeBytes int) {
	w.nextRevision = max(w.nextRevision, result.nextRevision)
	w.isNextLarge = result.isNextLarge && w.nextRevision == result.nextRevision
	w.catchUp.readBytes += sizeBytes
}
