package bootstrap

import (
	"context"
	"slices"
)

// HasMemberURL reports whether isMatch accepts a peer URL of a member. This member can have missed an addition, so it
// asks the members that it knows. If none of them has a leader, all can have been replaced. One of claimedURLs then counts
// if its report has the founding nonces, which no client is sent.
func (a *Agent) HasMemberURL(ctx context.Context, isMatch func(peerURL string) bool, claimedURLs []string) bool {
	hasMatch := func(peers []Peer) bool {
		return slices.ContainsFunc(peers, func(peer Peer) bool { return slices.ContainsFunc(peer.URLs, isMatch) })
	}
	own := a.refreshReport()
	known := append(own.listMemberPeers(), a.config.Self)
	if hasMatch(known) {
		return true
	}
	isOfCluster := func(other reply) bool {
		return other.Cluster != nil && own.Cluster != nil && slices.Equal(other.Cluster.FoundingNonces, own.Cluster.FoundingNonces)
	}
	isDecisive := func(other reply) bool { return isOfCluster(other) && hasMatch(other.listMemberPeers()) }
	hasLeader := func(other reply) bool { return isOfCluster(other) && other.LeaderID != 0 }
	replies := a.pollPeers(ctx, slices.Concat(known, a.config.Peers), requestTimeout, isDecisive)
	if slices.ContainsFunc(replies, isDecisive) {
		return true
	}
	index := slices.IndexFunc(claimedURLs, isMatch)
	if index < 0 || own.LeaderID != 0 || slices.ContainsFunc(replies, hasLeader) {
		return false
	}
	return slices.ContainsFunc(a.pollPeers(ctx, []Peer{{URLs: claimedURLs[index : index+1]}}, requestTimeout, nil), isDecisive)
}

// listMemberPeers includes the members whose addition is logged and not applied.
func (r report) listMemberPeers() (peers []Peer) {
	for _, member := range slices.Concat(r.Members, r.PendingMembers) {
		peers = append(peers, Peer{URLs: member.PeerURLs})
	}
	return peers
}
