// Package catchup paces the committed entries that a leader sends to a follower which is far behind.
//
// Raft would fill that follower's whole window at once, reading megabytes of log while no write advances, and has no
// setting that paces it. So the leader withholds the follower's acknowledgements from Raft, and answers them with
// messages of its own, until it has sent the whole backlog. See journal/consensus-structure.md.
package catchup

import (
	"time"

	"go.etcd.io/raft/v3/tracker"
)

// growthFactor is the number of messages that are sent for each acknowledged one. One acknowledgement covers all messages
// of a sync, so the amount in flight doubles in every round trip until it fills the window.
const growthFactor = 2

// SendFunc sends one append that continues after previousIndex. It returns the last index and the size of its entries,
// or a lastIndex of zero if it sent nothing.
type SendFunc func(previousIndex uint64) (lastIndex, sizeBytes uint64)

// Stream is the progress of one follower.
type Stream struct {
	matchIndex, sentIndex uint64
	inflights             *tracker.Inflights
	// progressTime is the time at which matchIndex last advanced, or at which the messages after it were repeated.
	progressTime  time.Duration
	resendTimeout time.Duration
	// hasSentAll reports that the last acknowledgement left nothing to send.
	hasSentAll      bool
	sendsReferences bool
}

// NewStream returns the Stream of a follower to which the entries up to sentIndex are in flight. inflights bounds the
// unacknowledged messages, which count as lost after resendTimeout without progress.
func NewStream(sentIndex uint64, inflights *tracker.Inflights, resendTimeout time.Duration) *Stream {
	return &Stream{sentIndex: sentIndex, inflights: inflights, resendTimeout: resendTimeout}
}

// StartReferences records that the follower gets a Puller's appends from now on, which inflights bounds.
func (s *Stream) StartReferences(inflights *tracker.Inflights) {
	s.inflights, s.sendsReferences = inflights, true
}

// SendsReferences reports whether StartReferences was called.
func (s *Stream) SendsReferences() bool { return s.sendsReferences }

// GetMatchIndex returns the highest acknowledged index.
func (s *Stream) GetMatchIndex() uint64 { return s.matchIndex }

// GetSentIndex returns the highest index that was passed to the follower.
func (s *Stream) GetSentIndex() uint64 { return s.sentIndex }

// IsFinishedBy reports whether an acknowledgement of index leaves only the entries of about one round trip.
func (s *Stream) IsFinishedBy(index uint64) bool { return s.hasSentAll && index > s.matchIndex }

// HandleAcknowledgement sends the next messages. A Stream needs no timer: Raft probes the follower after every
// heartbeat, which yields another acknowledgement.
func (s *Stream) HandleAcknowledgement(now time.Duration, index uint64, send SendFunc) {
	if index <= s.matchIndex {
		if now-s.progressTime < s.resendTimeout {
			return
		}
		s.inflights.FreeLE(s.sentIndex)
		index, s.sentIndex = s.matchIndex, s.matchIndex
	}
	s.matchIndex, s.sentIndex, s.progressTime = index, max(s.sentIndex, index), now
	previousCount := s.inflights.Count()
	s.inflights.FreeLE(index)
	maxSentCount := growthFactor * max(1, previousCount-s.inflights.Count())
	for count := 0; count < maxSentCount && !s.inflights.Full(); count++ {
		lastIndex, sizeBytes := send(s.sentIndex)
		s.hasSentAll = lastIndex == 0
		if s.hasSentAll {
			return
		}
		s.sentIndex = lastIndex
		s.inflights.Add(lastIndex, sizeBytes)
	}
}
