package grpcserver

import (
	"sync/atomic"
	"time"
)

// See journal/response-compression.md.
const (
	// A probe starts with the first write after probeInterval or probeBytes.
	probeBytes    = 32 << 10
	probeInterval = 100 * time.Millisecond
	// The link is congested if, in congestedSampleCount consecutive samples, bytes have waited for maxQueueDelay.
	maxQueueDelay        = 5 * time.Millisecond
	congestedSampleCount = 8
	// Compression removes the queue that has caused it, so it continues for a hold time. That doubles if the queue returns.
	minHoldTime = 5 * time.Second
	maxHoldTime = 5 * time.Minute
	// maxCompressionRatio estimates the output without compression.
	maxCompressionRatio = 8
	// Only the busiest connection of a full link has a backlog. So while any is congested, those with a round trip of
	// minSharedRoundTrip compress too. Compression adds a twentieth of that to an event.
	minSharedRoundTrip = time.Millisecond
)

// socketSample is the state of a socket's output. The byte counts are totals.
type socketSample struct {
	writtenBytes, acknowledgedBytes uint64
	roundTrip, minRoundTrip         time.Duration
	// hasBacklog is set unless a delayed acknowledgement can explain the unacknowledged bytes.
	hasBacklog bool
}

// congestionState detects a standing queue between the socket and the client's kernel. It ignores HTTP/2 flow control,
// which is what holds back the output for a client that is short of CPU.
type congestionState struct {
	// These do not need the connection's mutex.
	isCongested, mayShareCongestedLink atomic.Bool
	// isMonitored is set once a call could have used compression.
	isMonitored, isProbing bool
	probeTime, endTime     time.Time
	holdTime               time.Duration
	unprobedBytes          int
	// heldBytes were written since congestionTime, when the connection delivered bytesPerSecond.
	congestionTime            time.Time
	heldBytes, bytesPerSecond float64
}

func (s *congestionState) recordCongestion(now time.Time, bytesPerSecond float64) {
	s.congestionTime, s.heldBytes, s.bytesPerSecond = now, 0, bytesPerSecond
	switch {
	case now.After(s.endTime.Add(s.holdTime)):
		s.holdTime = minHoldTime
	case now.After(s.endTime):
		s.holdTime = min(2*s.holdTime, maxHoldTime)
	}
	s.endTime = now.Add(s.holdTime)
	s.isCongested.Store(true)
}

// isHolding extends the hold time, up to maxHoldTime, while the uncompressed output would not fit the link.
func (s *congestionState) isHolding(now time.Time) bool {
	elapsed := now.Sub(s.congestionTime)
	return now.Before(s.endTime) ||
		s.isCongested.Load() && elapsed < maxHoldTime && s.heldBytes*maxCompressionRatio > s.bytesPerSecond*elapsed.Seconds()
}

// linkState combines the congestion of a server's connections.
type linkState struct{ congestionEndTime atomic.Pointer[time.Time] }

// shareCongestion passes the congestion of s to link, or that of link to s.
func (s *congestionState) shareCongestion(link *linkState, now time.Time, roundTrip time.Duration) {
	if s.isCongested.Load() {
		link.congestionEndTime.Store(new(now.Add(minHoldTime)))
	}
	endTime := link.congestionEndTime.Load()
	s.mayShareCongestedLink.Store(endTime != nil && now.Before(*endTime) && roundTrip >= minSharedRoundTrip)
}

// startProbeIfDue runs after each write.
func (c *connection) startProbeIfDue(writtenBytes int) {
	state := &c.congestion
	state.unprobedBytes += writtenBytes
	state.heldBytes += float64(writtenBytes)
	if !state.isMonitored || state.isProbing || state.unprobedBytes < probeBytes && time.Since(state.probeTime) < probeInterval {
		return
	}
	state.isProbing, state.probeTime, state.unprobedBytes = true, time.Now(), 0
	state.isCongested.Store(state.isHolding(state.probeTime))
	// The first sample follows the other writes of a large message.
	time.AfterFunc(maxQueueDelay, func() { c.continueProbe(socketSample{}, socketSample{}, 0) })
}

// continueProbe takes the mutex. first and previous are the ends of sampleCount samples.
func (c *connection) continueProbe(first, previous socketSample, sampleCount int) {
	sample := sampleSocket(c.socket.raw)
	if sampleCount == 0 {
		first = sample
	}
	isQueued := sample.hasBacklog && (sampleCount == 0 || sample.acknowledgedBytes < previous.writtenBytes)
	if isQueued && sampleCount < congestedSampleCount {
		time.AfterFunc(sample.minRoundTrip+maxQueueDelay, func() { c.continueProbe(first, sample, sampleCount+1) })
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.congestion.isProbing = false
	// A client that has not run at all receives nothing, whereas a slow link delivers some bytes.
	deliveredBytes := sample.acknowledgedBytes - first.acknowledgedBytes
	if isQueued && deliveredBytes > 0 {
		c.congestion.recordCongestion(time.Now(), float64(deliveredBytes)/time.Since(c.congestion.probeTime).Seconds())
	}
	c.congestion.shareCongestion(&c.server.link, time.Now(), sample.roundTrip)
}
