package bootstrap

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

const repairWaitMessage = "data is damaged, and its files are kept until a majority of the voters runs and another voter has data; " +
	"start them or, if they are lost, rescue another survivor or restore a backup into a new directory"

// WaitForRepairSource returns once other voters may be able to replace the data, which has failed a check with cause.
// It does not wait for a leader, whose election can need this member's empty replica.
func (a *Agent) WaitForRepairSource(ctx context.Context, cause error) error {
	identity := a.directory.record.Identity
	_, err := a.repeatAttempt(ctx, repairWaitMessage, func() (*Identity, error) {
		replies := a.pollOwnCluster(ctx)
		for _, source := range replies {
			if source.IsStarting || source.IsEmpty {
				continue
			}
			if source.LeaderID != 0 && source.LeaderID != identity.MemberID ||
				a.canElectVoter(source, source.Members, replies) || a.canElectVoter(source, source.PendingMembers, replies) {
				return identity, nil
			}
		}
		return nil, cause
	})
	return err
}

// canElectVoter reports whether candidate is a voter in members, and this member and replies cover a majority of them.
func (a *Agent) canElectVoter(candidate reply, members []*pb.Member, replies []reply) bool {
	voterCount, runningCount, isVoter := 0, 0, false
	for _, member := range members {
		if member.GetIsLearner() {
			continue
		}
		voterCount++
		isVoter = isVoter || hasPeerURL(member, candidate.peer.URLs)
		hasReplied := slices.ContainsFunc(replies, func(r reply) bool { return hasPeerURL(member, r.peer.URLs) })
		if hasReplied || member.GetID() == a.directory.record.Identity.MemberID {
			runningCount++
		}
	}
	return isVoter && runningCount >= membership.GetMajority(voterCount)
}

// pollOwnCluster returns the replies of the other members, starting with the newest member list.
func (a *Agent) pollOwnCluster(ctx context.Context) []reply {
	_, recorded, _ := a.loadMemberFile() // The file only adds peers to ask.
	members := slices.Concat(a.refreshReport().Members, recorded.Members)
	if contact := a.takeContact(); len(contact.URLs) > 0 {
		members = append(members, &pb.Member{PeerURLs: contact.URLs})
	}
	replies := selectClusterReplies(a.pollKnownPeers(ctx, members), a.directory.record.Identity.Cluster.ID)
	if len(replies) > 0 {
		a.reportedMembers = slices.Concat(replies[0].Members, replies[0].PendingMembers)
	}
	return replies
}
