package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// transferRetryTimeoutCount is the number of election timeouts between transfers. A failed one blocks writes for one.
const transferRetryTimeoutCount = 5

// leadership is the state that lasts for one term of this member as the leader.
type leadership struct {
	startTime time.Duration
	// firstIndex is the index of the term's first entry.
	firstIndex    uint64
	heartbeatTime time.Duration
	followers     map[uint64]*follower
	sequencer     sequencer
	// isQuorumLate reports that, at the last heartbeat, no majority had answered for half an election timeout.
	isQuorumLate bool
	// transferRetryTime is the earliest time at which transferIfImpaired repeats a transfer that has failed.
	transferRetryTime time.Duration
	// changes are the membership changes that wait for the previous one, at lastChangeIndex, to be applied.
	changes         []record
	lastChangeIndex uint64
}

type follower struct {
	// lastResponseTime is valid if hasResponded.
	lastResponseTime time.Duration
	hasResponded     bool
	isDisconnected   bool
	// barrierIndex is the entry that was appended for the follower's recovery with barrierNonce.
	barrierNonce, barrierIndex uint64
	// futileIndex is the first entry of an append that the follower rejects until it has installed a snapshot.
	futileIndex uint64
}

func newLeadership(now time.Duration, firstIndex uint64) *leadership {
	return &leadership{
		startTime:       now,
		firstIndex:      firstIndex,
		heartbeatTime:   now,
		followers:       map[uint64]*follower{},
		sequencer:       sequencer{proposers: map[uint64]*proposerWindow{}, lastEntryTime: now},
		lastChangeIndex: firstIndex,
	}
}

func (l *leadership) getFollower(id uint64) *follower {
	if l.followers[id] == nil {
		l.followers[id] = new(follower)
	}
	return l.followers[id]
}

// isAppendFutile reports whether a follower is known to reject an append that starts at index.
func (l *leadership) isAppendFutile(index uint64) bool {
	for _, state := range l.followers {
		if state.futileIndex == index {
			return true
		}
	}
	return false
}

// isActive reports whether a member is this leader, or is connected and has answered it within window.
func (n *Node) isActive(id uint64, window time.Duration) bool {
	state := n.leadership.getFollower(id)
	return id == n.id || state.hasResponded && !state.isDisconnected && n.now-state.lastResponseTime <= window
}

func (n *Node) getProgress(id uint64) (progress tracker.Progress) {
	n.raft.WithProgress(func(visitedID uint64, _ raft.ProgressType, visited tracker.Progress) {
		if visitedID == id {
			progress = visited
		}
	})
	return progress
}

// checkFollowerResponse reports whether Raft may see a response to an append or a heartbeat.
func (n *Node) checkFollowerResponse(response *raftpb.Message) bool {
	if n.leadership == nil || response.GetTerm() != n.term {
		return true
	}
	id := response.GetFrom()
	state := n.leadership.getFollower(id)
	state.lastResponseTime, state.hasResponded, state.isDisconnected = n.now, true, false
	if response.GetReject() {
		// Raft never lowers a match index within a term, so a follower that lost entries must jump past it.
		if matchIndex := n.getProgress(id).Match; response.GetIndex() <= matchIndex {
			n.requestSnapshotFetch(id, matchIndex)
			state.futileIndex = matchIndex + 1
			// Raft would repeat the rejected append at once, in a loop that lasts as long as the transfer.
			return false
		}
	}
	return n.admitResponse(id)
}

func (n *Node) tickLeader() {
	lead := n.leadership
	// The time after a term's last entry is never counted. Intervals that double from the start of the term keep that
	// to half of it, so leases expire however short the terms are.
	idleInterval := min(max(lead.sequencer.lastEntryTime-lead.startTime, n.config.HeartbeatInterval), idleEntryInterval)
	if n.now-lead.sequencer.lastEntryTime >= idleInterval && n.commitIndex == n.lastIndex {
		n.appendRecords(nil)
	}
	if n.now-lead.heartbeatTime < n.config.HeartbeatInterval-TickInterval/2 {
		return
	}
	lead.heartbeatTime = n.now
	for _, member := range n.applied.Membership.Members {
		if progress := n.getProgress(member.ID); progress.State == tracker.StateSnapshot {
			n.requestSnapshotFetch(member.ID, progress.PendingSnapshot)
		}
	}
	lead.sequencer.dropExpiredRecords()
	n.updateAbsence()
	n.transferIfImpaired()
	n.sendHeartbeats()
}

// transferIfImpaired hands over leadership if this member is unfit, or if its disk has stalled while a
// quorum commits without it. Without such a quorum no successor could start its term, and reads would stop too.
func (n *Node) transferIfImpaired() {
	isLogStalled := n.appends.isBusy && n.now-n.appends.busySince >= n.config.ElectionTimeout
	if !isLogStalled && !n.isUnfit(n.id) {
		return
	}
	// Without this delay, voters that are all impaired would pass leadership around continuously.
	if n.now-n.leadership.startTime < 2*n.config.ElectionTimeout || n.now < n.leadership.transferRetryTime {
		return
	}
	if id := n.findSuccessor(); id != raft.None && (!isLogStalled || n.commitIndex > n.appends.durableLast.Index) {
		n.leadership.transferRetryTime = n.now + transferRetryTimeoutCount*n.config.ElectionTimeout
		n.raft.TransferLeader(id)
	}
}

// findSuccessor returns the active voter with the longest log.
func (n *Node) findSuccessor() (successorID uint64) {
	var matchIndex uint64
	for _, id := range n.applied.Membership.ListVoterIDs() {
		if id == n.id || !n.isActive(id, 3*n.config.HeartbeatInterval) || n.isUnfit(id) {
			continue
		}
		if progress := n.getProgress(id); progress.State == tracker.StateReplicate && progress.Match > matchIndex {
			successorID, matchIndex = id, progress.Match
		}
	}
	return successorID
}

// TransferLeadership starts a transfer to the voter with the given id, or to the most suitable one if id is zero.
// The transfer has succeeded when the status names another leader.
func (n *Node) TransferLeadership(id uint64) error {
	err := ErrStopped
	n.update(func() {
		if n.leadership == nil {
			err = ErrNotLeader
			return
		}
		if id == raft.None {
			id = n.findSuccessor()
		}
		if !n.applied.Membership.isVoter(id) {
			err = ErrBadTransferee
			return
		}
		err = nil
		n.raft.TransferLeader(id)
	})
	return err
}
