package bootstrap

import (
	"cmp"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// ListForgottenMembers implements consensus.Config.ListForgottenMembers, from the member file and --initial-cluster.
func (a *Agent) ListForgottenMembers(latest membership.Membership) (names []string) {
	for _, peer := range a.otherPeers {
		isKnown := slices.ContainsFunc(latest.Members, func(member membership.Member) bool {
			return member.Name == peer.Name || hasPeerURL(&pb.Member{PeerURLs: member.PeerURLs}, peer.URLs)
		})
		if !isKnown {
			names = append(names, peer.Name)
		}
	}
	// The flag can still list removed members, of which the data has only the ids.
	if len(names) <= len(latest.RemovedIDs) {
		names = nil
	}
	path, recorded, err := a.loadMemberFile()
	if err != nil && len(latest.Members) == 1 {
		// A cluster of one has no member file.
		names = append(names, "the members in the unreadable file "+path)
	}
	for _, member := range recorded.Members {
		known, isKnown := latest.FindMember(member.GetID())
		isCurrent := isKnown && (member.GetIsLearner() || !known.IsLearner) || latest.IsRemoved(member.GetID())
		if !isCurrent && recorded.ClusterID == a.directory.record.Identity.Cluster.ID {
			names = append(names, cmp.Or(member.GetName(), strings.Join(member.GetPeerURLs(), ",")))
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}
