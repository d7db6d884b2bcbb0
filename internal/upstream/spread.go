package upstream

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// A server's load is subscriptionLoad for each subscription with stripes, plus leaderLoad if it is the leader.
	subscriptionLoad = 2
	leaderLoad       = 1
	// A busy link compares the servers after a random part of maxSpreadDelay, so that two rarely move at once.
	maxSpreadDelay = time.Second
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
	for {
		select {
		case <-stop:
			return nil
		case <-time.After(AttemptInterval + rand.N(maxSpreadDelay)):
		}
		candidates := l.standbys.listAlternatives(current)
		if len(candidates) > 0 && l.wasBusyWithin(silenceTimeout) && candidates[0].getLoad()+subscriptionLoad < current.getLoad() &&
			l.standbys.takeSession(candidates[0]) {
			return candidates[0]
		}
	}
}

// isOverloaded reports whether the member of current has several busy subscriptions, and another member has fewer.
func (l *FailoverClient) isOverloaded(current *Session) bool {
	stripedCount := current.getStripedCount()
	return stripedCount > 1 && slices.ContainsFunc(l.standbys.listAlternatives(current), func(other *Session) bool {
		return other.getStripedCount() < stripedCount
	})
}
