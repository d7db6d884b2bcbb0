package election

import (
	"slices"
	"time"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// These are multiples of the election timeout. See journal/leader-under-overload.md.
const (
	extendedLeaderTimeoutCount = 2
	// extendedQuorumTimeoutCount can be larger, because it delays only the failover from a leader that still sends.
	extendedQuorumTimeoutCount = 5
	// lateMessageTimeoutCount and lateTickTimeoutCount are how long a late message and a late tick count as evidence.
	lateMessageTimeoutCount = 12
	lateTickTimeoutCount    = 5
	// A tick is late by at least the election timeout divided by lateTickDivisor.
	lateTickDivisor = 20
)

// Detector distinguishes overloaded members from failed ones. On a member without idle CPU, each message waits in Go's
// run queue behind the goroutines of all clients, and a round trip can exceed the election timeout. So the timeouts are
// extended while there is evidence of both: a silence of half the timeout has ended by itself, and this member's own
// ticks are repeatedly late. A member with idle CPU never waits longer, because it would be the better leader.
type Detector struct {
	config Config
	// contactTime is when a follower last heard from the leader of contactTerm, or that leader from a majority. It is
	// advanced by the time for which this member did not run.
	contactTime time.Duration
	contactTerm uint64
	// lateMessageExpiry and lateTickExpiries, oldest first, are the times until which that evidence counts.
	lateMessageExpiry time.Duration
	lateTickExpiries  [3]time.Duration
	// voteDuration is the argument of RecordElection.
	voteDuration time.Duration
}

// NewDetector returns a Detector that has observed nothing.
func NewDetector(config Config) *Detector { return &Detector{config: config} }

func (d *Detector) isStarved(now time.Duration) bool { return now < d.lateTickExpiries[0] }

// IsOverloaded reports whether the timeouts are extended.
func (d *Detector) IsOverloaded(now time.Duration) bool {
	return d.isStarved(now) && now < d.lateMessageExpiry
}

// RecordTick records a tick that ran delay after it was due. Messages from that time may still be unread, so it does
// not count as silence.
func (d *Detector) RecordTick(now, delay time.Duration) {
	if delay < d.config.ElectionTimeout/lateTickDivisor {
		return
	}
	if d.isStarved(now) {
		// A member whose ticks are all late must still detect a failure.
		delay /= 2
	}
	d.contactTime = min(now, d.contactTime+delay)
	lastIndex := copy(d.lateTickExpiries[:], d.lateTickExpiries[1:])
	d.lateTickExpiries[lastIndex] = now + lateTickTimeoutCount*d.config.ElectionTimeout
}

// RecordContact records that, at contactTime, a follower heard from the leader of term, or that leader from a majority.
func (d *Detector) RecordContact(contactTime time.Duration, term uint64) {
	if term == d.contactTerm && contactTime-d.contactTime >= d.config.ElectionTimeout/2 {
		d.lateMessageExpiry = contactTime + lateMessageTimeoutCount*d.config.ElectionTimeout
	}
	d.contactTime, d.contactTerm = max(d.contactTime, contactTime), term
}

// RecordElection records that this member became the leader voteDuration after it had requested the votes. The first
// answers of its followers can take as long, so its first timeout starts only then.
func (d *Detector) RecordElection(voteDuration time.Duration) { d.voteDuration = voteDuration }

// GetSuspicionTime returns the time at which a follower suspects its leader, unless it hears from it first.
func (d *Detector) GetSuspicionTime(now time.Duration) time.Duration {
	if d.IsOverloaded(now) {
		return d.contactTime + extendedLeaderTimeoutCount*d.config.ElectionTimeout
	}
	return d.contactTime + d.config.ElectionTimeout
}

// QuorumState tells how long a leader has not heard from a majority.
type QuorumState string

// A quorum is late after half an election timeout. A leader that has lost it steps down.
const (
	QuorumActive QuorumState = "active"
	QuorumLate   QuorumState = "late"
	QuorumLost   QuorumState = "lost"
)

// CheckQuorum is called by the leader of term once per heartbeat.
func (d *Detector) CheckQuorum(now time.Duration, term uint64, followers *Followers, voterIDs []uint64) QuorumState {
	silences := make([]time.Duration, len(voterIDs))
	for index, id := range voterIDs {
		silences[index] = followers.GetSilence(id, now)
	}
	slices.Sort(silences)
	majority, timeout := membership.GetMajority(len(voterIDs)), d.config.ElectionTimeout
	d.RecordContact(now-silences[majority-1], term)
	if now-d.contactTime < timeout/2 {
		return QuorumActive
	}
	// If the followers that answered until the end cannot elect a leader by themselves, stepping down gains nothing.
	isBareMajority := len(silences) == majority || silences[majority]-silences[majority-1] > timeout
	if d.IsOverloaded(now) || isBareMajority {
		timeout *= extendedQuorumTimeoutCount
	} else if now-silences[majority-1] == followers.startTime {
		timeout = min(timeout+d.voteDuration, extendedQuorumTimeoutCount*timeout)
	}
	if now-d.contactTime < timeout {
		return QuorumLate
	}
	return QuorumLost
}
