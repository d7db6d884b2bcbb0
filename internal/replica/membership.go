package replica

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

const leaderPollInterval = time.Millisecond

// ListMembers returns the applied membership, in the order of member ids.
func (r *Replica) ListMembers() []*pb.Member {
	return exportMembers(r.node.GetStatus().Membership.Members)
}

func exportMembers(members []membership.Member) (exported []*pb.Member) {
	for _, member := range members {
		exported = append(exported, exportMember(member))
	}
	return exported
}

func exportMember(member membership.Member) *pb.Member {
	return &pb.Member{
		ID: member.ID, Name: member.Name, PeerURLs: member.PeerURLs, ClientURLs: member.ClientURLs, IsLearner: member.IsLearner,
	}
}

// importMembers leaves out the client URLs, which founders cannot know of each other and must not differ in.
func importMembers(members []*pb.Member) []membership.Member {
	var imported []membership.Member
	for _, member := range members {
		imported = append(imported,
			membership.Member{ID: member.GetID(), Name: member.GetName(), PeerURLs: member.GetPeerURLs(), IsLearner: member.GetIsLearner()})
	}
	return imported
}

func (r *Replica) changeMembership(ctx context.Context, operation membership.Operation, member membership.Member) error {
	_, err := awaitResult(ctx, func(ctx context.Context, callback func(any, error)) {
		r.node.ProposeChange(ctx, membership.Change{Operation: operation, Member: member}, func(err error) { callback(nil, err) })
	})
	return err
}

// AddMember adds a member that has not started yet.
func (r *Replica) AddMember(ctx context.Context, peerURLs []string, isLearner bool) (*pb.Member, error) {
	member := membership.Member{ID: rand.Uint64()>>1 | 1, PeerURLs: peerURLs, IsLearner: isLearner}
	err := r.changeMembership(ctx, membership.OperationAdd, member)
	if err != nil {
		return nil, err
	}
	return exportMember(member), nil
}

// PromoteMember makes a learner that has caught up a voter.
func (r *Replica) PromoteMember(ctx context.Context, memberID uint64) error {
	return r.changeMembership(ctx, membership.OperationPromote, membership.Member{ID: memberID})
}

// RemoveMember removes a member, whose id is never used again.
func (r *Replica) RemoveMember(ctx context.Context, memberID uint64) error {
	if memberID == r.config.MemberID {
		// A leader's removal of itself would cost an election. This has no effect on a follower.
		r.ResignLeadership()
	}
	err := r.changeMembership(ctx, membership.OperationRemove, membership.Member{ID: memberID})
	// The notice of this member's removal can stop it before it has applied the change.
	if memberID == r.config.MemberID && errors.Is(r.node.GetFailure(), ErrRemoved) {
		return nil
	}
	return err
}

// UpdateMember replaces a member's peer URLs.
func (r *Replica) UpdateMember(ctx context.Context, memberID uint64, peerURLs []string) error {
	return r.changeMembership(ctx, membership.OperationUpdate, membership.Member{ID: memberID, PeerURLs: peerURLs})
}

// maxTransferCount bounds the elections that one MoveLeader call causes.
const maxTransferCount = 3

// MoveLeader returns once the member with targetID leads, or any other member if targetID is zero.
func (r *Replica) MoveLeader(ctx context.Context, targetID uint64) error {
	checkTransfer, err := r.StartTransfer(targetID)
	if err != nil {
		return err
	}
	ticker := time.NewTicker(leaderPollInterval)
	defer ticker.Stop()
	for {
		if isDone, err := checkTransfer(); isDone {
			return err
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// StartTransfer starts the transfer of MoveLeader. The caller polls checkTransfer until that reports the end. If the
// target loses its election, checkTransfer asks the winner for another, up to maxTransferCount in all.
func (r *Replica) StartTransfer(targetID uint64) (checkTransfer func() (isDone bool, err error), err error) {
	term, transferCount := r.node.GetStatus().Term, 1
	return func() (bool, error) {
		switch current := r.node.GetStatus(); {
		case current.LeaderID == 0:
		case current.LeaderID == targetID || targetID == 0 && current.LeaderID != r.config.MemberID:
			return true, nil
		case current.Term == term || targetID == 0:
		case transferCount == maxTransferCount:
			return true, grpcstatus.Errorf(codes.Aborted, "revstore: member %s lost %d elections, and member %s leads; check its connections to the other voters",
				current.Membership.FormatMembers([]uint64{targetID}), transferCount, current.Membership.FormatMembers([]uint64{current.LeaderID}))
		default:
			term, transferCount = current.Term, transferCount+1
			r.node.RepeatTransfer(targetID)
		}
		return false, nil
	}, convertError(r.node.TransferLeadership(targetID))
}
