// Package clocksync chooses the wall time of a leader's entries from its own clock and the voters'. A message's delay
// looks like a clock that is behind, so its time proves only that the sender's clock has reached it. The opposite proof
// takes a round trip. Every time is a parameter.
package clocksync

import (
	"time"
)

const (
	// maxClockSkew is the distance from the majority's time within which the leader uses its own wall clock.
	maxClockSkew = 250 * time.Millisecond
	// CheckTimeout is the time for which entries wait until messages show whether the leader's clock is ahead.
	// After that the links count as slow, and the leader's clock as right if a delay up to the same time explains it.
	CheckTimeout = 3 * time.Second
)

// Config holds the timing parameters of a Tracker.
type Config struct {
	HeartbeatInterval, ElectionTimeout time.Duration
	// MaxLogTimeAge is the age that the newest applied entry has at most while there is a leader.
	MaxLogTimeAge time.Duration
}

// Reading is the local state at one instant.
type Reading struct {
	// Now is the monotonic clock, and Offset the wall clock minus Now.
	Now, Offset time.Duration
	// LogUnixNanos is the highest time of an applied entry.
	LogUnixNanos int64
}

// Tracker holds what one member has observed of the others' clocks. It is not safe for concurrent use.
type Tracker struct {
	config Config
	peers  map[uint64]peerClock

	// The remaining fields describe the last term that this member has led.
	followers map[uint64]followerClock
	// isUndecided reports that the last ChooseTime had neither proof, which has lasted for undecidedDuration. That is
	// counted in heartbeats, so a pause of the leader adds nothing.
	isUndecided       bool
	undecidedDuration time.Duration
}

// peerClock describes the last message of a peer.
type peerClock struct {
	receiveTime time.Duration
	// offset is the peer's wall clock minus the local monotonic clock.
	offset time.Duration
	// isAheadOfLog is the result of isClockAheadOfLog for the message, or for followerClock.maxOffset at its arrival.
	isAheadOfLog bool
}

type followerClock struct {
	// maxOffset is the highest peerClock.offset since the follower's clock last went back.
	maxOffset time.Duration
	// upperOffset is the highest true offset that the last round trip allows.
	upperOffset time.Duration
	// isBehind reports that the last heartbeat was sent over maxClockSkew after its response, by the two wall clocks.
	isBehind bool
	// isWrong reports that the response was dated before an entry that the leader had applied when it sent the heartbeat.
	isWrong      bool
	responseTime time.Duration
}

// NewTracker returns a Tracker that has observed nothing.
func NewTracker(config Config) *Tracker {
	return &Tracker{config: config, peers: map[uint64]peerClock{}}
}

// StartTerm is called when this member becomes the leader.
func (t *Tracker) StartTerm() {
	t.followers, t.isUndecided, t.undecidedDuration = map[uint64]followerClock{}, false, 0
}

// RecordHeartbeat is called by the leader once per heartbeat interval.
func (t *Tracker) RecordHeartbeat() {
	if t.isUndecided {
		t.undecidedDuration += t.config.HeartbeatInterval
	}
}

// RecordMessage records that member id sent a message at unixNanos. isLeader describes this member.
func (t *Tracker) RecordMessage(local Reading, id uint64, unixNanos int64, isLeader bool) {
	countedUnixNanos := unixNanos
	if isLeader {
		t.expireWrongClock(local.Now, id)
		countedUnixNanos = max(countedUnixNanos, int64(local.Now+t.followers[id].maxOffset))
	}
	t.peers[id] = peerClock{
		receiveTime: local.Now, offset: time.Duration(unixNanos) - local.Now,
		isAheadOfLog: t.isClockAheadOfLog(local, countedUnixNanos),
	}
}

// RecordRoundTrip follows RecordMessage for the response of follower id to a heartbeat that was sent at sendUnixNanos,
// when Reading.LogUnixNanos was logUnixNanos.
func (t *Tracker) RecordRoundTrip(local Reading, id uint64, sendUnixNanos, logUnixNanos int64) {
	offset := t.peers[id].offset
	// If the leader's clock is before the log's time too, then that time is the wrong one.
	isWrong := local.Now+offset < time.Duration(logUnixNanos)-2*maxClockSkew &&
		sendUnixNanos >= logUnixNanos-int64(maxClockSkew)
	// The response was sent after the heartbeat, so the follower's clock is at least lead behind this member's.
	lead := time.Duration(sendUnixNanos) - (local.Now + offset)
	if known, isKnown := t.followers[id]; isKnown && known.maxOffset <= local.Offset-lead {
		offset = max(offset, known.maxOffset)
	}
	t.followers[id] = followerClock{
		maxOffset: offset, upperOffset: local.Offset - lead,
		isBehind: lead > maxClockSkew, isWrong: isWrong, responseTime: local.Now,
	}
}

func (t *Tracker) isRunning(now time.Duration, id uint64) bool {
	return now-t.peers[id].receiveTime <= t.config.ElectionTimeout
}

// hasStoppedWithWrongClock reports whether the leader must ignore what it knows of the clock of peer id, which
// could otherwise combine with one that goes wrong later.
func (t *Tracker) hasStoppedWithWrongClock(now time.Duration, id uint64) bool {
	return !t.isRunning(now, id) && (t.peers[id].isAheadOfLog || t.followers[id].isWrong)
}

// expireWrongClock discards the record of a wrong clock that no heartbeat response has confirmed for an election
// timeout. The message that peer id has just sent replaces it.
func (t *Tracker) expireWrongClock(now time.Duration, id uint64) {
	follower := t.followers[id]
	if now-follower.responseTime > t.config.ElectionTimeout && (t.peers[id].isAheadOfLog || follower.isWrong) {
		delete(t.followers, id)
	}
}

// isClockAheadOfLog reports whether a clock that shows unixNanos is ahead of the one that dates the log. The local
// clock is the more precise reference, unless it is itself behind the log.
func (t *Tracker) isClockAheadOfLog(local Reading, unixNanos int64) bool {
	maxOwnUnixNanos := int64(local.Now + local.Offset + maxClockSkew)
	return unixNanos > local.LogUnixNanos+int64(t.config.MaxLogTimeAge) ||
		unixNanos > maxOwnUnixNanos && maxOwnUnixNanos >= local.LogUnixNanos
}
