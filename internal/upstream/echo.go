package upstream

import (
	"sync/atomic"
	"time"

	"github.com/voskar-cloud/revstore/api/deltapb"
)

const (
	// firstProbeID is in a session's first request, so the first heartbeat shows whether the server echoes.
	firstProbeID = 1
	// Requests count as lost after this many heartbeats, and as many heartbeat intervals, without a new echo.
	maxHeartbeatsWithoutEcho = 8
)

// echoMonitor detects a connection that delivers heartbeats but no requests. On a slow link the echoed id is late, but
// keeps rising. Only the receiver of the heartbeats writes its fields.
type echoMonitor struct {
	losesRequests atomic.Bool
	// heartbeatCount heartbeats have followed the echo of probeID at echoTime.
	probeID        uint64
	echoTime       time.Time
	heartbeatCount int
}

// recordHeartbeat takes zero as probeID if the heartbeat has none.
func (m *echoMonitor) recordHeartbeat(probeID uint64, now time.Time) {
	m.heartbeatCount++
	if probeID > m.probeID {
		m.probeID, m.echoTime, m.heartbeatCount = probeID, now, 0
	}
	m.losesRequests.Store(m.probeID != 0 && m.heartbeatCount >= maxHeartbeatsWithoutEcho &&
		now.Sub(m.echoTime) >= maxHeartbeatsWithoutEcho*deltapb.HeartbeatInterval)
}

// sendProbeIDs runs until the session ends.
func (s *Session) sendProbeIDs(heartbeats deltapb.Delta_SubscribeClient) {
	for probeID := uint64(firstProbeID + 1); ; probeID++ {
		select {
		case <-time.After(deltapb.HeartbeatInterval):
			s.sendRequest(heartbeats, &deltapb.SubscribeRequest{ProbeId: probeID})
		case <-s.Context.Done():
			return
		}
	}
}

func (s *Session) sendRequest(heartbeats deltapb.Delta_SubscribeClient, request *deltapb.SubscribeRequest) {
	s.sendMutex.Lock()
	defer s.sendMutex.Unlock()
	s.sentBarrierID = max(s.sentBarrierID, request.BarrierId)
	request.BarrierId = s.sentBarrierID
	_ = heartbeats.Send(request) // The receive reports the cause of a failure.
}

// cannotRenewLeases reports that l is disconnected, or that its requests do not reach the server.
func (l *FailoverClient) cannotRenewLeases() bool {
	return l.isDisconnected() || l.current.Load().session.echo.losesRequests.Load()
}
