package grpcserver

import (
	"sync/atomic"
	"time"
)

// See journal/response-compression.md.
const (
	// A probe starts with a write, at most once per probeInterval.
	probeInterval = 100 * time.Millisecond
	// The link is congested if, in congestedSampleCount consecutive samples, bytes have waited for maxQueueDelay.
	maxQueueDelay        = 5 * time.Millisecond
	congestedSampleCount = 8
	// Compression removes the queue that has caused it, so it continues for a hold time. That doubles if the queue returns.
	minHoldTime = 5 * time.Second
	maxHoldTime = 5 * time.Minute
)

// socketSample is the state of a socket's output. The byte counts are totals.
type socketSample struct {
	writtenBytes, acknowledgedBytes uint64
	minRoundTrip                    time.Duration
	// hasBacklog is set unless a delayed acknowledgement can explain the unacknowledged bytes.
	hasBacklog bool
}

// congestionState detects a standing queue between the socket and the client's kernel. It ignores HTTP/2 flow control,
// which is what holds back the output for a client that is short of CPU.
type congestionState struct {
	// isCongested does not need the connection's mutex.
	isCongested atomic.Bool
	// isMonitored is set once a call could have used compression.
	isMonitored, isProbing bool
	probeTime, endTime     time.Time
	holdTime               time.Duration
}

func (s *congestionState) recordCongestion(now time.Time) {
	switch {
	case now.After(s.endTime.Add(s.holdTime)):
		s.holdTime = minHoldTime
	case now.After(s.endTime):
		s.holdTime = min(2*s.holdTime, maxHoldTime)
	}
	s.endTime = now.Add(s.holdTime)
	s.isCongested.Store(true)
}

// startProbeIfDue runs after each write.
func (c *connection) startProbeIfDue() {
	state := &c.congestion
	if !state.isMonitored || state.isProbing || time.Since(state.probeTime) < probeInterval {
		return
	}
	state.isProbing, state.probeTime = true, time.Now()
	state.isCongested.Store(state.probeTime.Before(state.endTime))
	// The first sample follows the other writes of a large message.
	time.AfterFunc(maxQueueDelay, func() { c.continueProbe(socketSample{}, 0) })
}

// continueProbe takes the mutex. previous is the last of sampleCount samples.
func (c *connection) continueProbe(previous socketSample, sampleCount int) {
	sample := sampleSocket(c.socket.raw)
	isQueued := sample.hasBacklog && (sampleCount == 0 || sample.acknowledgedBytes < previous.writtenBytes)
	if isQueued && sampleCount < congestedSampleCount {
		time.AfterFunc(sample.minRoundTrip+maxQueueDelay, func() { c.continueProbe(sample, sampleCount+1) })
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.congestion.isProbing = false
	if isQueued {
		c.congestion.recordCongestion(time.Now())
	}
}
