package upstream

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A server's load is subscriptionLoad for each subscription with stripes, plus leaderLoad if it is the leader.
	subscriptionLoad = 2
	leaderLoad       = 1
	// A busy link moves once another server has had less load for minSpreadDelay plus a random part of maxSpreadJitter. So a
	// subscription that is being replaced attracts nobody, and two links rarely move at once.
	minSpreadDelay  = time.Second
	maxSpreadJitter = 2 * time.Second
	// A busy link leaves a server that is silent for maxSilenceBeforeWrite, and then answers no probe within probeTimeout.
	probeTimeout         = 70 * time.Millisecond
	silenceCheckInterval = 10 * time.Millisecond
)

func (s *Session) getStripedCount() int { return int(s.state.Load().GetStripedCount()) }

func (s *Session) getLoad() int {
	load := subscriptionLoad * s.getStripedCount()
	if state := s.state.Load(); state.GetMemberId() == state.GetLeaderId() {
		load += leaderLoad
	}
	return load
}

// waitForLessLoadedSession returns a session whose server has less load with this link than that of current has now, or
// nil once stop is closed. Only a busy link moves: two of those can fill the network of a member, whatever the others do.
func (l *FailoverClient) waitForLessLoadedSession(stop <-chan struct{}, current *Session) *Session {
	var moveTime time.Time
	for l.waitUntilBusy(stop, AttemptInterval) {
		candidates := slices.DeleteFunc(l.standbys.listAlternatives(current), func(candidate *Session) bool {
			return candidate.getLoad()+subscriptionLoad >= current.getLoad() || isWithin(&candidate.slowTime, l.config.FailbackDelay)
		})
		switch {
		case len(candidates) == 0:
			moveTime = time.Time{}
		case moveTime.IsZero():
			moveTime = time.Now().Add(minSpreadDelay + rand.N(maxSpreadJitter))
		case time.Now().After(moveTime):
			// The load can change during the probe.
			best := candidates[0]
			if best.answersProbe() && best.getLoad()+subscriptionLoad < current.getLoad() && l.standbys.takeSession(best) {
				return best
			}
			moveTime = time.Time{}
		}
	}
	return nil
}

// waitUntilBusy returns true after at least delay, once the link is busy, or false once stop is closed.
func (l *FailoverClient) waitUntilBusy(stop <-chan struct{}, delay time.Duration) bool {
	for ; ; delay = silenceTimeout / 2 {
		select {
		case <-stop:
			return false
		case <-time.After(delay):
		}
		if l.wasBusyWithin(busyHoldTime) {
			return true
		}
	}
}

// waitForResponsiveSession returns a standby session once the server of current has been silent for about 100 ms, or nil
// once stop is closed. A busy link cannot wait for silenceTimeout: each millisecond adds to its backlog of events.
func (l *FailoverClient) waitForResponsiveSession(stop <-chan struct{}, current *Session) *Session {
	for l.waitUntilBusy(stop, silenceCheckInterval) {
		receiveTime := current.liveness.receiveTime.Load()
		ctx, cancel := context.WithTimeout(current.Context, probeTimeout)
		err := current.waitUntilResponsive(ctx)
		cancel()
		if err == nil {
			continue
		}
		// This probe shows that neither a long round trip nor a pause of this process explains the silence.
		candidates := l.standbys.listAlternatives(current)
		index := slices.IndexFunc(candidates, (*Session).answersProbe)
		if index >= 0 && current.liveness.receiveTime.Load() == receiveTime && l.standbys.takeSession(candidates[index]) {
			return candidates[index]
		}
	}
	return nil
}

// answersProbe reports whether the server sends anything within probeTimeout.
func (s *Session) answersProbe() bool {
	startTime := readMonotonicNanos()
	s.sendProbe(probeTimeout)
	return s.liveness.receiveTime.Load() > startTime
}

// isOverloaded reports whether the member of current has several busy subscriptions, and another member has fewer. That
// can be a slow one, whose link is still needed.
func (l *FailoverClient) isOverloaded(current *Session) bool {
	stripedCount := current.getStripedCount()
	return stripedCount > 1 && slices.ContainsFunc(l.standbys.listSessions(current), func(other *Session) bool {
		return other.Endpoint != current.Endpoint && other.getStripedCount() < stripedCount
	})
}
