package dissemination

import (
	"slices"
	"time"
)

const (
	// A follower renews its subscription while it is current, so a stopped or lagging one is soon sent no records.
	renewalInterval = 100 * time.Millisecond
	subscriptionTTL = 5 * renewalInterval
	// After maxLateCount consecutive entries for which a member's records were late, they come through the leader for
	// suspensionDuration.
	maxLateCount       = 8
	suspensionDuration = 2 * time.Second
)

// peer is another follower, as a subscriber of this member and as the source of its records.
type peer struct {
	id, proposerID                 uint64
	subscriptionEnd, suspensionEnd time.Duration
	lateCount                      int
}

// Subscriptions decides which followers send their records to each other. The zero value has none.
type Subscriptions struct {
	peers       []peer
	renewalTime time.Duration
	// forwardedBytes and appendedBytes count this member's records and all entries since the last renewal.
	forwardedBytes, appendedBytes int
	// isDominant reports that this member has proposed most of the log before the last renewal.
	isDominant bool
}

func (s *Subscriptions) getPeer(id uint64) *peer {
	index := slices.IndexFunc(s.peers, func(known peer) bool { return known.id == id })
	if index < 0 {
		index, s.peers = len(s.peers), append(s.peers, peer{id: id})
	}
	return &s.peers[index]
}

// AddSubscriber starts or renews the subscription of member id.
func (s *Subscriptions) AddSubscriber(now time.Duration, id uint64) {
	s.getPeer(id).subscriptionEnd = now + subscriptionTTL
}

// RecordForward counts the records that this member has sent to the leader.
func (s *Subscriptions) RecordForward(sizeBytes int) { s.forwardedBytes += sizeBytes }

// ListReceivers returns the members besides leaderID to which this member sends its records. One that proposes most of the
// log leaves half of them to the leader, or its own link would become the limit instead.
func (s *Subscriptions) ListReceivers(now time.Duration, leaderID uint64) (ids []uint64) {
	for _, known := range s.peers {
		if now < known.subscriptionEnd && known.id != leaderID {
			ids = append(ids, known.id)
		}
	}
	if s.isDominant {
		return ids[:len(ids)/2]
	}
	return ids
}

// RecordEntry counts a large entry that this member has received without delay, and reports whether a renewal is due.
func (s *Subscriptions) RecordEntry(now time.Duration, sizeBytes int) (isRenewalDue bool) {
	s.appendedBytes += sizeBytes
	if now < s.renewalTime {
		return false
	}
	s.isDominant = 2*s.forwardedBytes > s.appendedBytes
	s.renewalTime, s.forwardedBytes, s.appendedBytes = now+renewalInterval, 0, 0
	return true
}

// RecordSource notes that member id has sent records of its process proposerID.
func (s *Subscriptions) RecordSource(id, proposerID uint64) { s.getPeer(id).proposerID = proposerID }

// RecordArrival notes whether the records of proposerID in one entry had to be requested from the leader.
func (s *Subscriptions) RecordArrival(now time.Duration, proposerID uint64, isLate bool) {
	for index := range s.peers {
		switch source := &s.peers[index]; {
		case source.proposerID != proposerID:
		case !isLate:
			source.lateCount = 0
		default:
			if source.lateCount++; source.lateCount >= maxLateCount {
				source.suspensionEnd = now + suspensionDuration
			}
		}
	}
}

// IsSuspended reports whether the subscription at member id must not be renewed.
func (s *Subscriptions) IsSuspended(now time.Duration, id uint64) bool {
	return now < s.getPeer(id).suspensionEnd
}
