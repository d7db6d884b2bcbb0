package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// These are multiples of the election timeout. See journal/leader-under-overload.md.
const (
	// extendedLeaderTimeoutCount keeps the failover from a silent leader below a second, with the default timeout.
	extendedLeaderTimeoutCount = 2
	// extendedQuorumTimeoutCount can be larger, because it delays only the failover from a leader that still sends.
	extendedQuorumTimeoutCount = 4
	// extensionTimeoutCount is how long both stay extended after a late message.
	extensionTimeoutCount = 12
)

// silenceDetector distinguishes overloaded members from failed ones. On a member without idle CPU, each message waits
// in Go's run queue behind the goroutines of all clients, and a round trip can exceed the election timeout. A silence
// of half the timeout that ends by itself is evidence of that, and extends the timeouts for a while.
type silenceDetector struct {
	// lastLeaderContact is the time of the last message from the leader of contactTerm.
	lastLeaderContact time.Duration
	contactTerm       uint64
	extensionEndTime  time.Duration
}

func (n *Node) extendTimeouts() {
	n.silence.extensionEndTime = n.now + extensionTimeoutCount*n.config.ElectionTimeout
}

func (n *Node) areTimeoutsExtended() bool { return n.now < n.silence.extensionEndTime }

func (n *Node) recordLeaderContact(leaderMessage *raftpb.Message) {
	detector, term := &n.silence, leaderMessage.GetTerm()
	if term < n.term {
		return
	}
	if term == detector.contactTerm && n.now-detector.lastLeaderContact >= n.config.ElectionTimeout/2 {
		n.extendTimeouts()
	}
	detector.lastLeaderContact, detector.contactTerm = n.now, term
}

// getLeaderTimeout returns the silence after which a follower suspects its leader.
func (n *Node) getLeaderTimeout() time.Duration {
	if n.areTimeoutsExtended() {
		return extendedLeaderTimeoutCount * n.config.ElectionTimeout
	}
	return n.config.ElectionTimeout
}

// sendHeartbeats also advances Raft's check for a quorum, unless the leader should wait longer for a late one.
func (n *Node) sendHeartbeats() {
	lead, timeout := n.leadership, n.config.ElectionTimeout
	wasQuorumLate := lead.isQuorumLate
	if lead.isQuorumLate = n.isQuorumSilent(timeout / 2); wasQuorumLate && !lead.isQuorumLate {
		n.extendTimeouts()
	}
	shouldWait := lead.isQuorumLate && (n.areTimeoutsExtended() || n.isBareMajority()) &&
		!n.isQuorumSilent(extendedQuorumTimeoutCount*timeout)
	// Raft's ticks also end a leadership transfer that has failed.
	if shouldWait && n.raft.BasicStatus().LeadTransferee == raft.None {
		// Raft accepts a local message only from a local sender. A leader never refuses this one.
		_ = n.raft.Step(&raftpb.Message{Type: raftpb.MsgBeat.Enum(), From: new(raft.LocalAppendThread)})
	} else {
		n.raft.Tick()
	}
}

// isQuorumSilent reports whether this member has led for window without an answer from a majority.
func (n *Node) isQuorumSilent(window time.Duration) bool {
	return n.now-n.leadership.startTime >= window && n.countSpareVoters(window) < 0
}

// isBareMajority reports whether the running followers are too few to elect a leader without this member, which then
// gains nothing by stepping down.
func (n *Node) isBareMajority() bool {
	return n.countSpareVoters(extensionTimeoutCount*n.config.ElectionTimeout) <= 0
}

// countSpareVoters returns the number of voters that were active within window, minus a majority.
func (n *Node) countSpareVoters(window time.Duration) int {
	voterCount := len(n.applied.Membership.ListVoterIDs())
	return voterCount - len(n.listInactiveVoters(n.applied.Membership, window)) - getMajority(voterCount)
}
