package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// CheckIdentity keeps the member file current, and confirms a tentative id or looks for its successor: the id that a
// newer member list has for this member's peer URL. If it returns false, the replica must stop.
//
// A confirmed id is never replaced. Its peer URL may have moved to another machine, which then runs as the successor.
func (a *Agent) CheckIdentity(ctx context.Context) (isValid bool) {
	own := a.refreshReport()
	if a.recordConfirmation() {
		return true
	}
	// The notice of removal is not enough: it needs a majority of the voters, which can include the successor.
	replies := a.pollKnownPeers(ctx, own.Members)
	_, err := a.findSuccessor(replies)
	if err != nil {
		return true
	}
	a.successorReplies = replies
	return false
}

// RecordStop must be called after the replica is closed; isRemoved tells whether it stopped for its removal. It replaces
// a tentative id by its successor. For a removed one, it waits until a peer lists a successor or a majority agrees that
// there is none.
func (a *Agent) RecordStop(ctx context.Context, isRemoved bool) (shouldReopen bool, err error) {
	own, isConfirmed := a.refreshReport(), a.recordConfirmation()
	a.setReplica(nil)
	isInterrupted := a.successorReplies != nil && !isRemoved
	if isConfirmed {
		return isInterrupted, nil
	}
	// The replica may have overtaken these replies before it stopped.
	successor, _ := a.findSuccessor(a.successorReplies)
	if successor == nil && isRemoved {
		successor, err = a.repeatAttempt(ctx, "the id that this member took from its peers was removed; waiting for a new one",
			func() (*Identity, error) { return a.findSuccessorOfRemoved(a.pollKnownPeers(ctx, own.Members)) })
		if err != nil && !errors.As(err, new(RejectionError)) {
			return false, err
		}
		if successor == a.directory.record.Identity {
			return true, nil
		}
	}
	if successor == nil {
		return isInterrupted, nil
	}
	return true, a.storeIdentity(successor)
}

// HasStartedEmpty returns that field of replica.Config.
func (a *Agent) HasStartedEmpty() bool { return a.directory.record.IsTentative }

// GetTentativeIndex returns the first log index after the list that supplied the id, or zero if the id was ever
// confirmed. It is safe for concurrent use.
func (a *Agent) GetTentativeIndex() uint64 { return a.tentativeIndex.Load() }

// recordConfirmation reports whether the id is confirmed, and makes that durable.
func (a *Agent) recordConfirmation() (isConfirmed bool) {
	stored := a.directory.record
	if !stored.IsTentative {
		return true
	}
	if !a.replica.IsMemberIDConfirmed() {
		return false
	}
	a.tentativeIndex.Store(0)
	// A member with a full disk keeps running, and the next call repeats the write.
	if a.directory.writeRecord(record{Identity: stored.Identity}) == nil {
		a.tentativeGauge.Set(0)
	}
	return true
}

// findSuccessor returns the identity that replaces the stored one according to replies, or the reason why none does.
func (a *Agent) findSuccessor(replies []reply) (*Identity, error) {
	current := a.directory.record.Identity
	replies = selectClusterReplies(replies, current.Cluster.ID)
	if len(replies) == 0 {
		return nil, errors.New("no member of the cluster has answered")
	}
	successor, err := a.adoptCluster(replies)
	if err != nil {
		return nil, err
	}
	hasCurrentID := func(member *pb.Member) bool {
		return member.GetID() == current.MemberID && (!a.directory.record.IsAdopted || hasPeerURL(member, a.config.Self.URLs))
	}
	// Two logs can hold different pending additions. Neither replaces the other until one is applied.
	isPending := slices.ContainsFunc(replies, func(r reply) bool {
		return r.compareTo(successor.getListVersion()) >= 0 && slices.ContainsFunc(r.PendingMembers, hasCurrentID)
	})
	isOutdated := successor.MembersIndex == 0 || successor.getListVersion().compareTo(a.refreshReport().listVersion) < 0
	if isOutdated || isPending || slices.ContainsFunc(successor.Members, hasCurrentID) {
		return nil, fmt.Errorf("no peer has a newer member list without member %x", current.MemberID)
	}
	return successor, nil
}

// findSuccessorOfRemoved is findSuccessor, but needs only a majority of the voters for a rejection: an addition that none
// of them has in its log was not committed. It returns the stored identity if a later epoch may have given up the removal.
func (a *Agent) findSuccessorOfRemoved(replies []reply) (*Identity, error) {
	successor, err := a.findSuccessor(replies)
	replies = selectClusterReplies(replies, a.directory.record.Identity.Cluster.ID)
	if err == nil || len(replies) == 0 {
		return successor, err
	}
	members, version := a.selectMemberList(replies)
	if current := a.directory.record.Identity; version.AppliedEpoch > 0 && findMember(members, a.config.Self.URLs).GetID() == current.MemberID {
		return current, nil
	}
	majorityMargin := 0
	for _, member := range members {
		hasAnswered := slices.ContainsFunc(replies, func(r reply) bool {
			return !r.IsStarting && r.AppliedIndex > 0 && hasPeerURL(member, r.peer.URLs)
		})
		switch {
		case member.GetIsLearner():
		case hasAnswered:
			majorityMargin++
		default:
			majorityMargin--
		}
	}
	if majorityMargin > 0 && findMember(members, a.config.Self.URLs) == nil {
		return nil, RejectionError{err}
	}
	return nil, err
}
