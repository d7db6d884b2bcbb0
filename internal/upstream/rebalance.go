package upstream

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/url"
	"time"
)

// DefaultProbation is the Config.Probation of a proxy. It exceeds the time in which a restarted member fails again.
const DefaultProbation = 10 * silenceTimeout

var errEndpointPreferred = errors.New("another endpoint is preferred")

// getPreferredEndpoint returns the same random element of endpoints for the life of the link.
func (l *Link) getPreferredEndpoint(endpoints []url.URL) url.URL {
	return endpoints[l.preference%len(endpoints)]
}

// useSession returns when session, or a preferred one that has replaced it, has failed. Without that replacement,
// a rolling restart would leave most links on the member that restarted first.
func (l *Link) useSession(ctx context.Context, session *Session) {
	for {
		preferred, stop := make(chan *Session), make(chan struct{})
		// A failover must not wait for a connection attempt.
		go l.offerPreferredSession(ctx, session, preferred, stop)
		next := waitForFailure(session, preferred)
		close(stop)
		if next == nil {
			return
		}
		session.endSession(errEndpointPreferred)
		l.returnCount.Inc()
		l.replaceSession(next)
		session = next
	}
}

// offerPreferredSession sends a session that has stayed open for the probation, unless stop is closed first. Its endpoint
// is the preferred one or, while the server of current is slow, any other.
func (l *Link) offerPreferredSession(ctx context.Context, current *Session, preferred chan<- *Session, stop <-chan struct{}) {
	if l.config.Probation == 0 {
		return
	}
	for {
		endpoints := l.config.ListEndpoints()
		endpoint := l.getPreferredEndpoint(endpoints)
		if current.state.Load().GetIsSlow() {
			endpoint = endpoints[rand.N(len(endpoints))]
		}
		var candidate *Session
		delay := l.config.Probation / 10
		if endpoint != current.endpoint {
			candidate, _ = l.openSession(ctx, endpoint) // After an error, candidate is nil.
			delay = l.config.Probation + rand.N(l.config.Probation)
		}
		select {
		case <-stop:
			candidate.discard()
			return
		case <-time.After(delay):
		}
		if candidate.canReplace(current) {
			select {
			case preferred <- candidate:
			case <-stop:
				candidate.discard()
			}
			return
		}
		candidate.discard()
	}
}

// canReplace rejects a server with more hops, which may be a proxy that uses this one. s may be nil.
func (s *Session) canReplace(current *Session) bool {
	return s.hasLeader() && !s.state.Load().GetIsSlow() && s.state.Load().GetHopCount() <= current.state.Load().GetHopCount()
}
