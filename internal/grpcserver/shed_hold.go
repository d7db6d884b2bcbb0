package grpcserver

import (
	"maps"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxHoldDuration is below gRPC's connect timeout of 20 s, after which a client would back off. It also bounds the
	// outage of a client that loses its other endpoints while the server still reaches them.
	maxHoldDuration  = 15 * time.Second
	holdPollInterval = 100 * time.Millisecond
	// maxRedirectDuration covers the 500 ms after which clientv3 replaces a stream of renewals, and its login.
	maxRedirectDuration = time.Second
	// reconnectTimeout is the time after a drain, or after the last reconnection, in which a host's next one is expected.
	reconnectTimeout = time.Second
)

// reconnectionTable recognizes the connections that replace shed ones, which have only the host in common with them.
type reconnectionTable struct {
	mutex  sync.Mutex
	groups map[string]*reconnectionGroup
}

// reconnectionGroup covers the connections of one host that were shed at about the same time.
type reconnectionGroup struct {
	expectedCount int
	endTime       time.Time
	// isAmbiguous reports more connections than expected, so that any of them can be a new client's.
	isAmbiguous atomic.Bool
}

func getHost(address net.Addr) string {
	host, _, _ := net.SplitHostPort(address.String()) // All clients of a Unix socket share the empty result.
	return host
}

func (t *reconnectionTable) expectConnection(now time.Time, address net.Addr) *reconnectionGroup {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.groups, func(_ string, group *reconnectionGroup) bool { return now.After(group.endTime) })
	host := getHost(address)
	if t.groups[host] == nil {
		t.groups[host] = new(reconnectionGroup)
	}
	t.groups[host].expectedCount++
	t.groups[host].endTime = now.Add(reconnectTimeout)
	return t.groups[host]
}

// matchConnection returns nil unless a new connection from address may replace a shed one.
func (t *reconnectionTable) matchConnection(now time.Time, address net.Addr) *reconnectionGroup {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	host := getHost(address)
	switch group := t.groups[host]; {
	case group == nil || now.After(group.endTime):
		return nil
	case group.expectedCount == 0:
		group.isAmbiguous.Store(true)
		delete(t.groups, host)
		return nil
	default:
		group.expectedCount, group.endTime = group.expectedCount-1, now.Add(reconnectTimeout)
		return group
	}
}

// holdHandshake takes the mutex. It delays the first SETTINGS frame of a connection that replaces a shed or a
// redirected one.
func (c *connection) holdHandshake() {
	if c.socket.IsFromMember || c.socket.IsFromGateway {
		return
	}
	if epoch := c.server.getShedEpoch(); epoch != 0 {
		hasEpochEnded := func() bool { return c.server.getShedEpoch() != epoch }
		c.holdReconnection(&c.server.reconnections, maxHoldDuration, hasEpochEnded)
	}
	c.holdReconnection(&c.server.redirections, maxRedirectDuration, c.server.config.CanServeRedirected)
}

// RedirectClient makes the client send its next calls to its other endpoints. It drains the connection, whose calls
// continue, and delays the handshake of its replacement until Config.CanServeRedirected returns true.
func (s *Stream) RedirectClient() {
	c := s.connection
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if c.state == stateOpen {
		c.server.redirections.expectConnection(time.Now(), c.accepted.RemoteAddr())
		c.announceDrain()
	}
}

// holdReconnection returns at once unless table expects this connection, and otherwise when isReleased returns true.
func (c *connection) holdReconnection(table *reconnectionTable, maxDuration time.Duration, isReleased func() bool) {
	startTime := time.Now()
	group := table.matchConnection(startTime, c.accepted.RemoteAddr())
	for isOpen := true; group != nil && isOpen && !group.isAmbiguous.Load(); {
		time.Sleep(holdPollInterval)
		c.mutex.Lock()
		isOpen = c.state == stateOpen
		c.mutex.Unlock()
		if isReleased() || time.Since(startTime) >= maxDuration {
			return
		}
	}
}
