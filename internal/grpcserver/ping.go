package grpcserver

import (
	"time"

	"golang.org/x/net/http2"
)

// estimationPing is the payload with which grpc-go estimates the bandwidth-delay product. It sends one after any
// response unless one is unacknowledged, which doubles the system calls of a small call at both ends.
//
// The estimate only serves to enlarge the client's windows. So the acknowledgement waits until a window is exhausted,
// or else for the first write after estimationInterval, up to maxPingDelay. Other pings, such as keepalives, are
// acknowledged at once.
var estimationPing = [8]byte{2, 4, 16, 16, 9, 14, 7, 7}

const (
	estimationInterval = time.Second
	maxPingDelay       = 2 * estimationInterval
	// A client that has sent nothing for keepaliveInterval must answer a ping within keepaliveTimeout, as in etcd.
	keepaliveInterval = 2 * time.Hour
	keepaliveTimeout  = 20 * time.Second
)

// errTooManyPings has the text after which gRPC clients double their keepalive interval.
var errTooManyPings = &protocolError{http2.ErrCodeEnhanceYourCalm, "too_many_pings"}

type pingState struct {
	lastTime   time.Time
	earlyCount int
	// hasResponded is set if headers or data were sent since lastTime, and wasWindowExhausted if a message had to wait
	// for flow control since the last acknowledgement of an estimationPing.
	hasResponded, wasWindowExhausted bool
	isDeferred                       bool
	// hasReceived is set if a frame has arrived since the last checkKeepalive, and isProbing if that has sent a ping.
	hasReceived, isProbing        bool
	keepaliveTimer, deferralTimer *time.Timer
}

func (c *connection) handlePing(frame *http2.PingFrame) error {
	if frame.IsAck() {
		if frame.Data == drainPing {
			c.refuseNewCalls()
		}
		c.handleTrialPing(frame.Data)
		return nil
	}
	pings, now := &c.pings, time.Now()
	// etcd limits pings only on plaintext connections, and clients in other languages rely on that.
	if pings.hasResponded || c.socket.encrypter != nil || now.Sub(pings.lastTime) >= c.server.config.MinPingInterval {
		pings.earlyCount = 0
	} else {
		pings.earlyCount++
	}
	pings.lastTime, pings.hasResponded = now, false
	switch {
	case pings.earlyCount > maxEarlyPingCount:
		return errTooManyPings
	case frame.Data != estimationPing || pings.isDeferred:
		_ = c.framer.WritePing(true, frame.Data)
	case pings.wasWindowExhausted || c.backlogBytes > 0:
		c.acknowledgeEstimationPing()
	default:
		pings.isDeferred = true
		pings.deferralTimer.Reset(maxPingDelay)
		c.server.metrics.deferredPings.Inc()
	}
	return nil
}

// acknowledgePingIfDue runs before each write.
func (c *connection) acknowledgePingIfDue() {
	if c.pings.isDeferred && (c.pings.wasWindowExhausted || c.output.getSize() > 0 && time.Since(c.pings.lastTime) >= estimationInterval) {
		c.acknowledgeEstimationPing()
	}
}

// acknowledgeOverduePing takes the mutex.
func (c *connection) acknowledgeOverduePing() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if c.pings.isDeferred {
		c.acknowledgeEstimationPing()
	}
}

func (c *connection) acknowledgeEstimationPing() {
	c.pings.isDeferred, c.pings.wasWindowExhausted = false, false
	_ = c.framer.WritePing(true, estimationPing)
}

// checkKeepalive takes the mutex.
func (c *connection) checkKeepalive() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	pings := &c.pings
	switch {
	case c.state == stateClosed:
	case pings.hasReceived:
		pings.hasReceived, pings.isProbing = false, false
		pings.keepaliveTimer.Reset(c.server.config.KeepaliveInterval)
	case pings.isProbing:
		go c.closeConnection()
	default:
		pings.isProbing = true
		_ = c.framer.WritePing(false, [8]byte{})
		pings.keepaliveTimer.Reset(c.server.config.KeepaliveTimeout)
	}
}
