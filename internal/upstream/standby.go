package upstream

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/url"
	"slices"
	"sync"
	"time"
)

// standbyPool has a session with each endpoint while the link is busy. Their heartbeats show the load of the servers.
type standbyPool struct {
	// wake becomes ready when a subscription is busy.
	wake chan struct{}

	mutex    sync.Mutex
	sessions []*Session
}

// runStandbys returns when ctx ends.
func (l *FailoverClient) runStandbys(ctx context.Context) {
	for {
		select {
		case <-l.standbys.wake:
		case <-ctx.Done():
			return
		}
		endpoints := l.config.ListEndpoints()
		siblingCtx, stopSibling := context.WithCancel(ctx)
		l.bulkLink.Store(l.StartSibling(siblingCtx, 0))
		var keepers sync.WaitGroup
		for _, endpoint := range endpoints {
			keepers.Go(func() { l.keepStandby(ctx, endpoint) })
		}
		keepers.Wait()
		sibling := l.bulkLink.Swap(nil)
		go func() {
			defer stopSibling()
			sibling.waitUntilIdle(ctx)
		}()
	}
}

// waitUntilIdle returns once the current session has no call, or ctx ends.
func (l *FailoverClient) waitUntilIdle(ctx context.Context) {
	for isIdle := false; !isIdle; {
		select {
		case <-time.After(drainTimeout):
			session := l.current.Load().session
			isIdle = session == nil || session.callCount.Load() == 0
		case <-ctx.Done():
			return
		}
	}
}

// keepStandby returns once the link is no longer busy. After a failure, a session must last for Config.FailbackDelay
// before it is used, so that a member in a crash loop attracts nobody.
func (l *FailoverClient) keepStandby(ctx context.Context, endpoint url.URL) {
	isNeeded := func() bool {
		select {
		case <-time.After(silenceTimeout):
		case <-ctx.Done():
		}
		return ctx.Err() == nil && l.wasBusyWithin(stripeIdleTimeout)
	}
	for usableTime := time.Now(); ; {
		session, _ := l.openSession(ctx, endpoint) // After an error, session is nil and not open.
		isAdded := false
		for {
			if !isAdded && session.isOpen() && !time.Now().Before(usableTime) {
				isAdded = true
				l.standbys.addSession(session)
			}
			isDone := !isNeeded()
			isTaken := isAdded && !l.standbys.hasSession(session)
			if !isDone && !isTaken && session.isOpen() {
				continue
			}
			if !isAdded || l.standbys.takeSession(session) {
				session.discard()
				usableTime = time.Now().Add(l.config.FailbackDelay)
			}
			if isDone {
				return
			}
			break
		}
	}
}

func (p *standbyPool) addSession(session *Session) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.sessions = append(p.sessions, session)
}

func (p *standbyPool) hasSession(session *Session) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.Contains(p.sessions, session)
}

// takeSession reports whether it has removed session, which the caller then owns.
func (p *standbyPool) takeSession(session *Session) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	index := slices.Index(p.sessions, session)
	if index >= 0 {
		p.sessions = slices.Delete(p.sessions, index, index+1)
	}
	return index >= 0
}

// listSessions returns those that can serve reads for current, including one with its server.
func (p *standbyPool) listSessions(current *Session) []*Session {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(p.sessions), func(session *Session) bool {
		return !session.canServe() || session.getClusterID() != current.getClusterID() || session.isProxy() != current.isProxy()
	})
}

// listAlternatives returns the sessions with other servers that can replace current, in ascending order of their load.
func (p *standbyPool) listAlternatives(current *Session) []*Session {
	sessions := slices.DeleteFunc(p.listSessions(current), func(session *Session) bool {
		return session.Endpoint == current.Endpoint || !session.canReplace(current)
	})
	rand.Shuffle(len(sessions), func(a, b int) { sessions[a], sessions[b] = sessions[b], sessions[a] })
	slices.SortStableFunc(sessions, func(a, b *Session) int { return cmp.Compare(a.getLoad(), b.getLoad()) })
	return sessions
}
