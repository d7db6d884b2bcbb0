package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/consensus/membership"
)

// startCheckTimeout bounds the delay that unresponsive peers add to a restart. A conflict that is missed at start is
// found when the other cluster makes contact.
const startCheckTimeout = 300 * time.Millisecond

// Conflict reports that another cluster lists this member's name and peer URL as one of its own members.
type Conflict struct {
	claim     reply
	directory string
	clusterID uint64
}

// Error implements error.
func (c *Conflict) Error() string {
	var peers []Peer
	for _, member := range c.claim.Members {
		peers = append(peers, Peer{Name: member.GetName(), URLs: member.GetPeerURLs()})
	}
	peers = slices.DeleteFunc(peers, func(peer Peer) bool { return peer.Name == "" })
	return fmt.Sprintf("data directory %s belongs to cluster %x, but peer %q lists this member in another cluster, %x; "+
		"to rejoin that cluster, move the directory away and start with --initial-cluster-state=existing "+
		"--initial-cluster=%s; otherwise stop the members of that cluster",
		c.directory, c.clusterID, c.claim.Name, c.claim.Cluster.ID, formatPeers(peers))
}

func (a *Agent) checkStoredIdentity(ctx context.Context, identity *Identity) error {
	if identity.Name != a.config.Self.Name {
		return fmt.Errorf("data directory %s belongs to member %q, but --name is %q",
			a.directory.path, identity.Name, a.config.Self.Name)
	}
	if err := a.checkToken(&identity.Cluster); err != nil {
		return fmt.Errorf("data directory %s: %w", a.directory.path, err)
	}
	// Peers that restart at the same time need this report for their own check.
	a.publishIdentity(identity)
	conflict, _ := a.findConflictWithin(ctx, a.directory.record.ClaimantURLs, startCheckTimeout)
	if conflict != nil {
		return conflict
	}
	return nil
}

// CanBeSecondCluster reports whether the members of another cluster could have founded this one after losing their
// data: a single member, or a minority that started empty.
func (i *Identity) CanBeSecondCluster() bool {
	return len(i.Members) == 1 || i.IsFoundedEmpty && 2*len(i.Members) < membership.MaxVoterCount
}

// FindConflict asks peers whether this member runs on the data of the wrong cluster, and returns nil if not. It is
// called when a member of another cluster, at contactURLs, has tried to connect. isConclusive is false if that member
// could have a claim and did not answer.
//
// An unrelated process must not stop a cluster. So a claim needs most of the others in --initial-cluster, unless the
// contacting member lists all members of this cluster, and that could be the product of their lost disks.
func (a *Agent) FindConflict(ctx context.Context, contactURLs []string) (conflict *Conflict, isConclusive bool) {
	members := a.refreshReport().Members
	isConclusive = true
	isOutsider := contactURLs != nil && findMember(members, contactURLs) == nil
	if isOutsider && (len(members) == 1 || a.directory.record.Identity.IsFoundedEmpty) {
		conflict, isConclusive = a.findConflictWithin(ctx, contactURLs, requestTimeout)
		if conflict != nil && (len(members) == 1 || isMinorityOf(members, conflict.claim.Members)) {
			return conflict, true
		}
	}
	conflict, _ = a.findConflictWithin(ctx, nil, requestTimeout)
	return conflict, isConclusive
}

// isMinorityOf reports whether all members are among others, and leave a majority of the voters there.
func isMinorityOf(members, others []*pb.Member) bool {
	majorityMargin, matchCount := 0, 0
	for _, other := range others {
		match := findMember(members, listPeerURLs(other))
		vote := 1
		if match != nil && match.GetName() == other.GetName() {
			vote, matchCount = -1, matchCount+1
		}
		if !other.GetIsLearner() {
			majorityMargin += vote
		}
	}
	return matchCount == len(members) && majorityMargin > 0
}

// CoversCluster reports whether the other cluster lists all members of this one, and not only this member.
func (c *Conflict) CoversCluster() bool { return !c.claim.isFromInitialCluster() }

// findConflictWithin asks the peer at claimantURLs or, if that is nil, the others in --initial-cluster.
func (a *Agent) findConflictWithin(ctx context.Context, claimantURLs []string, timeout time.Duration) (conflict *Conflict, hasAnswer bool) {
	peers := a.otherPeers
	if claimantURLs != nil {
		peers = []Peer{{URLs: claimantURLs}}
	}
	clusterID := a.directory.record.Identity.Cluster.ID
	isSameCluster := func(reply reply) bool { return reply.Cluster != nil && reply.Cluster.ID == clusterID }
	var claims []reply
	for _, reply := range a.pollPeers(ctx, peers, timeout, isSameCluster) {
		if isSameCluster(reply) {
			return nil, true
		}
		hasAnswer = hasAnswer || reply.err == nil
		isClaim := reply.Cluster != nil && findMember(reply.Members, a.config.Self.URLs).GetName() == a.config.Self.Name
		// The remaining members of a second cluster must not claim one that has already left it.
		if isClaim && !isMinorityOf(reply.Members, a.refreshReport().Members) {
			claims = append(claims, reply)
		}
	}
	if len(claims) <= len(peers)/2 {
		return nil, hasAnswer
	}
	return &Conflict{claim: claims[0], directory: a.directory.path, clusterID: clusterID}, true
}

// RecordConflict makes the next start ask the claimant again before the member serves. It returns conflict, joined
// with any failure.
func (a *Agent) RecordConflict(conflict *Conflict) error {
	// A peer from --initial-cluster is asked at every start anyway.
	if conflict.claim.isFromInitialCluster() {
		return conflict
	}
	updated := a.directory.record
	updated.ClaimantURLs = conflict.claim.peer.URLs
	return errors.Join(conflict, a.directory.writeRecord(updated))
}

// AdoptClaim discards the member's state and makes it a member of the claiming cluster. The replica must be closed.
func (a *Agent) AdoptClaim(conflict *Conflict) error {
	identity, err := a.adoptCluster([]reply{conflict.claim})
	if err != nil {
		return errors.Join(err, a.RecordConflict(conflict))
	}
	return a.storeIdentity(identity)
}
