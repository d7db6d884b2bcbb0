package bootstrap

import (
	"context"
	"slices"
)

// HasMemberURL reports whether isMatch accepts a peer URL of a member. This member can have missed an addition, so it
// asks the members that it knows before it returns false.
func (a *Agent) HasMemberURL(ctx context.Context, isMatch func(peerURL string) bool) bool {
	hasMatch := func(peers []Peer) bool {
		return slices.ContainsFunc(peers, func(peer Peer) bool { return slices.ContainsFunc(peer.URLs, isMatch) })
	}
	own := a.refreshReport()
	known := append(own.listMemberPeers(), a.config.Self)
	if hasMatch(known) {
		return true
	}
	isDecisive := func(other reply) bool {
		return other.Cluster != nil && own.Cluster != nil && other.Cluster.ID == own.Cluster.ID && hasMatch(other.listMemberPeers())
	}
	return slices.ContainsFunc(a.pollPeers(ctx, slices.Concat(known, a.config.Peers), requestTimeout, isDecisive), isDecisive)
}

// listMemberPeers includes the members whose addition is logged and not applied.
func (r report) listMemberPeers() (peers []Peer) {
	for _, member := range slices.Concat(r.Members, r.PendingMembers) {
		peers = append(peers, Peer{URLs: member.PeerURLs})
	}
	return peers
}
