package bootstrap

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// Identity places a member in a cluster. It is immutable.
type Identity struct {
	Cluster  Cluster `json:"cluster"`
	MemberID uint64  `json:"memberID,string"`
	Name     string  `json:"name"`
	// Members are the founding members if IsFounder, and otherwise the list at the time of joining. They locate the
	// peers until the log supplies the membership.
	Members []*pb.Member `json:"members"`
	// MembersEpoch and MembersIndex identify the last entry that the peer which supplied Members had applied.
	MembersEpoch uint64 `json:"membersEpoch,omitempty,string"`
	MembersIndex uint64 `json:"membersIndex,omitempty,string"`
	// IsFounder reports that this member founded the cluster and has never run, so it cannot have forgotten a vote
	// or an acknowledgement.
	IsFounder bool `json:"isFounder,omitempty"`
	// IsFoundedEmpty reports a founder without restored or imported data.
	IsFoundedEmpty bool `json:"isFoundedEmpty,omitempty"`
}

func (i *Identity) getListVersion() listVersion { return listVersion{i.MembersEpoch, i.MembersIndex} }

// Cluster is the outcome of a founding, which all members share.
type Cluster struct {
	ID             uint64   `json:"id,string"`
	Token          string   `json:"token"`
	FoundingNonces []string `json:"foundingNonces"`
	// StartRevision, if not zero, is the revision to which each founder advances its initial state.
	StartRevision int64 `json:"startRevision,omitempty,string"`
}

// Peer is an element of --initial-cluster or, without a name, another member to poll.
type Peer struct {
	Name string
	// URLs are in lower case, and sorted.
	URLs []string
}

// formatPeers returns the --initial-cluster value that lists peers.
func formatPeers(peers []Peer) string {
	var pairs []string
	for _, peer := range peers {
		for _, url := range peer.URLs {
			pairs = append(pairs, peer.Name+"="+url)
		}
	}
	return strings.Join(pairs, ",")
}

// deriveID hashes parts into a nonzero id.
func deriveID(parts ...string) uint64 {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q", parts))
	return max(binary.BigEndian.Uint64(sum[:]), 1)
}

func deriveFounderID(clusterID uint64, peerURLs []string) uint64 {
	return deriveID(append([]string{fmt.Sprintf("%x", clusterID)}, peerURLs...)...)
}

func deriveFoundingMembers(clusterID uint64, peers []Peer) []*pb.Member {
	members := make([]*pb.Member, len(peers))
	for i, peer := range peers {
		members[i] = &pb.Member{ID: deriveFounderID(clusterID, peer.URLs), Name: peer.Name, PeerURLs: peer.URLs}
	}
	return members
}

// listPeerURLs returns the peer URLs of member in lower case. The Cluster API keeps the case in which they were typed.
func listPeerURLs(member *pb.Member) (urls []string) {
	for _, url := range member.GetPeerURLs() {
		urls = append(urls, strings.ToLower(url))
	}
	return urls
}

func hasPeerURL(member *pb.Member, peerURLs []string) bool {
	return slices.ContainsFunc(listPeerURLs(member), func(url string) bool { return slices.Contains(peerURLs, url) })
}

func isListed(member *pb.Member, peers []Peer) bool {
	return slices.ContainsFunc(peers, func(peer Peer) bool { return hasPeerURL(member, peer.URLs) })
}

// findMember returns the member that has one of peerURLs, or nil.
func findMember(members []*pb.Member, peerURLs []string) *pb.Member {
	for _, member := range members {
		if hasPeerURL(member, peerURLs) {
			return member
		}
	}
	return nil
}
