package election

import "time"

// These are multiples of the election timeout. See journal/leader-under-overload.md.
const (
	// extendedLeaderTimeoutCount keeps the failover from a silent leader below a second, with the default timeout.
	extendedLeaderTimeoutCount = 2
	// extendedQuorumTimeoutCount can be larger, because it delays only the failover from a leader that still sends.
	extendedQuorumTimeoutCount = 4
	// extensionTimeoutCount is how long both stay extended after a late message.
	extensionTimeoutCount = 12
)

// Detector distinguishes overloaded members from failed ones. On a member without idle CPU, each message waits
// in Go's run queue behind the goroutines of all clients, and a round trip can exceed the election timeout. A silence
// of half the timeout that ends by itself is evidence of that, and extends the timeouts for a while.
type Detector struct {
	config Config
	// lastLeaderContact is the time of the last message from the leader of contactTerm.
	lastLeaderContact time.Duration
	contactTerm       uint64
	extensionEndTime  time.Duration
}

// NewDetector returns a Detector that has observed nothing.
func NewDetector(config Config) *Detector { return &Detector{config: config} }

func (d *Detector) extendTimeouts(now time.Duration) {
	d.extensionEndTime = now + extensionTimeoutCount*d.config.ElectionTimeout
}

func (d *Detector) areTimeoutsExtended(now time.Duration) bool { return now < d.extensionEndTime }

// RecordLeaderContact records a message from the leader of term, which is not below this member's term.
func (d *Detector) RecordLeaderContact(now time.Duration, term uint64) {
	if term == d.contactTerm && now-d.lastLeaderContact >= d.config.ElectionTimeout/2 {
		d.extendTimeouts(now)
	}
	d.lastLeaderContact, d.contactTerm = now, term
}

// CheckLeader returns the silence after which a follower suspects its leader, and whether it has passed.
func (d *Detector) CheckLeader(now time.Duration) (timeout time.Duration, isSilent bool) {
	timeout = d.config.ElectionTimeout
	if d.areTimeoutsExtended(now) {
		timeout *= extendedLeaderTimeoutCount
	}
	return timeout, now-d.lastLeaderContact >= timeout
}

// CheckQuorum is called by a leader once per heartbeat. It reports whether the leader should wait for a late quorum
// instead of advancing Raft's own check.
func (d *Detector) CheckQuorum(now time.Duration, followers *Followers, voterIDs []uint64) (shouldWait bool) {
	timeout := d.config.ElectionTimeout
	isQuorumSilent := func(window time.Duration) bool {
		return now-followers.startTime >= window && followers.countSpareVoters(voterIDs, now, window) < 0
	}
	isQuorumLate := isQuorumSilent(timeout / 2)
	if followers.wasQuorumLate && !isQuorumLate {
		d.extendTimeouts(now)
	}
	followers.wasQuorumLate = isQuorumLate
	// If the running followers are too few to elect a leader without this member, it gains nothing by stepping down.
	isBareMajority := followers.countSpareVoters(voterIDs, now, extensionTimeoutCount*timeout) <= 0
	return isQuorumLate && (d.areTimeoutsExtended(now) || isBareMajority) && !isQuorumSilent(extendedQuorumTimeoutCount*timeout)
}
