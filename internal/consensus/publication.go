package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
)

// This file tells the jump after a loss, and a rescue, which revisions must keep their numbers. A revision that a member
// has published outside a provisional state was committed, so no client has seen it with other content. The log shows
// that only at its next commit notice.

// publication is a revision that a member has published after it had applied the entry at Position.
type publication struct {
	Position logentry.Position `json:"position"`
	Revision int64             `json:"revision"`
}

type publicationState struct {
	// byMember holds the last announcement of each peer.
	byMember     map[uint64]publication
	announceTime time.Duration
}

// isJumpPending reports whether this member knows of an epoch whose jump it has not applied.
func (n *Node) isJumpPending() bool {
	return n.applied.IsJumpPending || n.applied.getEpoch() < rejoin.GetEpoch(n.term)
}

// announcePublication runs during every state in which an attestation or a rescue can follow, and until the jump.
func (n *Node) announcePublication() {
	isLeaderMissing := n.leaderID == raft.None && n.election.GetLeaderlessDuration(n.now) >= 2*n.config.ElectionTimeout
	if (isLeaderMissing || n.isJumpPending()) && n.applied.Index > 0 && n.now >= n.publications.announceTime {
		n.publications.announceTime = n.now + n.config.ElectionTimeout/4
		n.broadcastControl(control{Published: new(n.applied.Published)})
	}
}

func (n *Node) recordPublication(from uint64, announced publication) {
	if n.publications.byMember == nil {
		n.publications.byMember = map[uint64]publication{}
	}
	n.publications.byMember[from] = announced
}

// GetPublishedRevision returns the highest revision of this member's log that it or a peer is known to have published.
func (n *Node) GetPublishedRevision() int64 {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.findPublishedRevision()
}

func (n *Node) findPublishedRevision() int64 {
	revision := n.applied.Published.Revision
	for _, announced := range n.publications.byMember {
		if n.hasEntry(announced.Position) {
			revision = max(revision, announced.Revision)
		}
	}
	return revision
}

// prependJumpNotice returns the records for the leader's next entry, and false if that entry must wait.
//
// Invariant: the entry at which the revision jumps starts with StateMachine.EncodeJumpNotice. It follows the start of the
// term by an election timeout, in which each connected member repeats its announcement.
func (n *Node) prependJumpNotice(records []logentry.Record) (_ []logentry.Record, isReady bool) {
	if !n.isJumpPending() {
		return records, true
	}
	notice := logentry.NewCommandRecord(n.config.StateMachine.EncodeJumpNotice(n.findPublishedRevision()))
	return append([]logentry.Record{notice}, records...), n.now-n.leadership.startTime >= n.config.ElectionTimeout
}

// storeCommitIndex lets the next process publish again what this one has published. It must follow the last append step.
func (n *Node) storeCommitIndex() error {
	n.mutex.Lock()
	commitIndex := n.getStableCommitIndex()
	n.mutex.Unlock()
	log := n.config.Log
	stored := log.GetHardState()
	if commitIndex <= stored.GetCommit() {
		return nil
	}
	if err := log.Append(&raftpb.HardState{Term: stored.Term, Vote: stored.Vote, Commit: &commitIndex}, nil); err != nil {
		return err
	}
	return log.Sync()
}
