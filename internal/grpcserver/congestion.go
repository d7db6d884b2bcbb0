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
	// The queue must also have advanced in advancedSampleCount of at most maxSampleCount samples. A client that waits
	// for a processor acknowledges only what fills its socket, and then takes the whole queue at once.
	advancedSampleCount = 5
	maxSampleCount      = 1000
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

// MonitorLink starts the probes that IsLinkCongested needs. EnableGzip implies it.
func (s *Stream) MonitorLink() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.connection.congestion.isMonitored = s.connection.socket.raw != nil
}

// IsLinkCongested reports whether this connection has had a standing queue, within its hold time.
func (s *Stream) IsLinkCongested() bool { return s.connection.congestion.isCongested.Load() }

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
	time.AfterFunc(maxQueueDelay, func() { c.continueProbe(&congestionProbe{}) })
}

// congestionProbe follows one queue. first and last are the ends of sampleCount samples.
type congestionProbe struct {
	first, last                socketSample
	sampleCount, advancedCount int
}

func (p *congestionProbe) addSample(sample socketSample) (isCongested, hasEnded bool) {
	isQueued := sample.hasBacklog && (p.sampleCount == 0 || sample.acknowledgedBytes < p.last.writtenBytes)
	if p.sampleCount == 0 {
		p.first = sample
	} else if sample.acknowledgedBytes > p.last.acknowledgedBytes {
		p.advancedCount++
	}
	p.last = sample
	p.sampleCount++
	isCongested = isQueued && p.sampleCount > congestedSampleCount && p.advancedCount >= advancedSampleCount
	return isCongested, isCongested || !isQueued || p.sampleCount == maxSampleCount
}

// continueProbe takes the mutex.
func (c *connection) continueProbe(probe *congestionProbe) {
	sample := sampleSocket(c.socket.raw)
	isCongested, hasEnded := probe.addSample(sample)
	if !hasEnded {
		time.AfterFunc(sample.minRoundTrip+maxQueueDelay, func() { c.continueProbe(probe) })
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.congestion.isProbing = false
	if isCongested {
		deliveredBytes := sample.acknowledgedBytes - probe.first.acknowledgedBytes
		c.congestion.recordCongestion(time.Now(), float64(deliveredBytes)/time.Since(c.congestion.probeTime).Seconds())
	}
	c.congestion.shareCongestion(&c.server.link, time.Now(), sample.roundTrip)
}
