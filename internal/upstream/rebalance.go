package upstream

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"sync/atomic"
	"time"
)

// DefaultFailbackDelay is the Config.FailbackDelay of a proxy. It exceeds the time in which a restarted member fails
// again.
const DefaultFailbackDelay = 10 * silenceTimeout

var (
	// errServerReplaced ends a session whose server works, and so completes its calls.
	errServerReplaced            = errors.New("another server is better")
	errPreferredEndpointReturned = fmt.Errorf("%w: the preferred endpoint is available again", errServerReplaced)
	errServerSlow                = fmt.Errorf("%w: this one is slow", errServerReplaced)
	errServerSilent              = fmt.Errorf("%w: this one is silent", errServerReplaced)
	errServerLoaded              = fmt.Errorf("%w: it has fewer busy proxies", errServerReplaced)
)

// getPreferredEndpoint returns the same random element of endpoints for the life of the link.
func (l *FailoverClient) getPreferredEndpoint(endpoints []url.URL) url.URL {
	return endpoints[l.preference%len(endpoints)]
}

// useSession returns when session, or a better one that has replaced it, has failed.
func (l *FailoverClient) useSession(ctx context.Context, session *Session) {
	for session != nil {
		session = l.replaceWhenOutranked(ctx, session)
	}
}

// replaceWhenOutranked returns the session that has replaced current, or nil once current has failed. Without the return
// to the preferred endpoint, a rolling restart would leave most links on the member that restarted first.
func (l *FailoverClient) replaceWhenOutranked(ctx context.Context, current *Session) *Session {
	searching, stop := context.WithCancel(ctx)
	defer stop()
	var replacement atomic.Pointer[Session]
	// Only the search that sets replacement sends its cause.
	causes := make(chan error, 1)
	// A failover must not wait for a connection attempt, so a search that ends late discards its own result.
	offerSession := func(candidate *Session, cause error) {
		if candidate == nil || !replacement.CompareAndSwap(nil, candidate) {
			candidate.discard()
			return
		}
		causes <- cause
		stop()
	}
	go func() {
		offerSession(l.waitForPreferredSession(ctx, searching.Done(), current), errPreferredEndpointReturned)
	}()
	go func() { offerSession(l.waitForFasterSession(ctx, searching.Done(), current), errServerSlow) }()
	go func() { offerSession(l.waitForLessLoadedSession(searching.Done(), current), errServerLoaded) }()
	go func() { offerSession(l.waitForResponsiveSession(searching.Done(), current), errServerSilent) }()
	waitForFailure(current, searching.Done())
	next := replacement.Swap(current)
	if next == nil {
		return nil
	}
	cause := <-causes
	current.endSession(cause)
	if errors.Is(cause, errPreferredEndpointReturned) {
		l.returnCount.Inc()
	}
	l.replaceSession(next)
	return next
}

// waitForFasterSession returns a session with another endpoint once the server of current is slow, or nil once stop is
// closed.
func (l *FailoverClient) waitForFasterSession(ctx context.Context, stop <-chan struct{}, current *Session) *Session {
	for delay := AttemptInterval; ; {
		select {
		case <-stop:
			return nil
		case <-time.After(delay):
		}
		if delay = AttemptInterval; !current.isSlow() {
			continue
		}
		for _, standby := range l.standbys.listAlternatives(current) {
			if standby.answersProbe() && l.standbys.takeSession(standby) {
				return standby
			}
		}
		endpoints := l.config.ListEndpoints()
		for _, index := range rand.Perm(len(endpoints)) {
			if endpoints[index] == current.Endpoint {
				continue
			}
			candidate, _ := l.openSession(ctx, endpoints[index]) // After an error, candidate is nil and has no leader.
			if candidate.canReplace(current) && candidate.waitForFirstBarrier() == nil {
				return candidate
			}
			candidate.discard()
		}
		delay = silenceTimeout
	}
}

func (s *Session) isSlow() bool { return s.state.Load().GetIsSlow() }

// canReplace reports whether s, which may be nil, is worth leaving a working session for. A server with more hops may be
// a proxy that uses this one.
func (s *Session) canReplace(current *Session) bool {
	return s.canServe() && !s.isSlow() && !s.isLaggingProxy() && s.getClusterID() == current.getClusterID() &&
		s.state.Load().GetHopCount() <= current.state.Load().GetHopCount()
}

// waitForPreferredSession returns a session with the preferred endpoint that has stayed open for the probation, or nil
// if current is with that endpoint, or once stop is closed.
func (l *FailoverClient) waitForPreferredSession(ctx context.Context, stop <-chan struct{}, current *Session) *Session {
	if l.config.FailbackDelay == 0 {
		return nil
	}
	for endpoint := l.getPreferredEndpoint(l.config.ListEndpoints()); endpoint != current.Endpoint; {
		candidate, _ := l.openSession(ctx, endpoint) // After an error, candidate is nil and has no leader.
		select {
		case <-stop:
			candidate.discard()
			return nil
		case <-time.After(l.config.FailbackDelay + rand.N(l.config.FailbackDelay)):
		}
		// A busy link selects its server by the load.
		if candidate.canReplace(current) && !l.wasBusyWithin(stripeIdleTimeout) {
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
