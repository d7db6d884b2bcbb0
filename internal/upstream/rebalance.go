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

var errPreferredEndpointReturned = errors.New("the preferred endpoint is available again")

// getPreferredEndpoint returns the same random element of endpoints for the life of the link.
func (l *Link) getPreferredEndpoint(endpoints []url.URL) url.URL {
	return endpoints[l.preference%len(endpoints)]
}

// useSession returns when session, or the preferred one that has replaced it, has failed. Without that replacement,
// a rolling restart would leave most links on the member that restarted first.
func (l *Link) useSession(ctx context.Context, session *Session) {
	ready, stop := context.WithCancel(ctx)
	preferred := make(chan *Session, 1)
	go func() {
		next := l.waitForPreferredSession(ctx, ready.Done(), session)
		if next != nil {
			stop()
		}
		preferred <- next
	}()
	waitForFailure(session, ready.Done())
	if ready.Err() == nil {
		// A failover must not wait for a connection attempt.
		stop()
		go func() { (<-preferred).discard() }()
		return
	}
	stop()
	next := <-preferred
	if next != nil {
		session.endSession(errPreferredEndpointReturned)
		l.returnCount.Inc()
		l.replaceSession(next)
		waitForFailure(next, nil)
	}
}

// waitForPreferredSession returns a session with the preferred endpoint that has stayed open for the probation, or nil
// if current is with that endpoint, or once stop is closed.
func (l *Link) waitForPreferredSession(ctx context.Context, stop <-chan struct{}, current *Session) *Session {
	if l.config.Probation == 0 {
		return nil
	}
	for endpoint := l.getPreferredEndpoint(l.config.ListEndpoints()); endpoint != current.endpoint; {
		candidate, _ := l.openSession(ctx, endpoint) // After an error, candidate is nil and has no leader.
		select {
		case <-stop:
			candidate.discard()
			return nil
		case <-time.After(l.config.Probation + rand.N(l.config.Probation)):
		}
		// A server with more hops may be a proxy that uses this one.
		if candidate.canServe() && !candidate.isLaggingProxy() && candidate.getClusterID() == current.getClusterID() &&
			candidate.state.Load().GetHopCount() <= current.state.Load().GetHopCount() {
			return candidate
		}
		candidate.discard()
	}
	return nil
}

// isLaggingProxy reports that the server is a proxy that has a backlog, or has stalled during this session. With a
// constant lag, canServe is true for a part of each barrier's cycle.
func (s *Session) isLaggingProxy() bool {
	return s.isProxy() && (s.isIntermediate.Load() || s.liveness.hasStalled.Load())
}
