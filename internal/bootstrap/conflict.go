package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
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
	conflict := a.findConflictWithin(ctx, a.directory.record.ClaimantURLs, startCheckTimeout)
	if conflict != nil {
		return conflict
	}
	return nil
}

// FindConflict asks peers whether this member runs on the data of the wrong cluster, and returns nil if not.
//
// Without claimantURLs, at least half of --initial-cluster must claim the member for another cluster, so a stray
// process cannot stop it. A cluster of one has no peers to ask. It may be the product of a wiped member that lists
// only itself, so its caller passes the peer URLs of the foreign member that made contact, whose claim suffices.
func (a *Agent) FindConflict(ctx context.Context, claimantURLs []string) *Conflict {
	return a.findConflictWithin(ctx, claimantURLs, requestTimeout)
}

func (a *Agent) findConflictWithin(ctx context.Context, claimantURLs []string, timeout time.Duration) *Conflict {
	peers := a.otherPeers
	if claimantURLs != nil {
		peers = []Peer{{URLs: claimantURLs}}
	}
	clusterID := a.directory.record.Identity.Cluster.ID
	isSameCluster := func(reply reply) bool { return reply.Cluster != nil && reply.Cluster.ID == clusterID }
	var claims []reply
	for _, reply := range a.pollPeers(ctx, peers, timeout, isSameCluster) {
		if isSameCluster(reply) {
			return nil
		}
		if reply.Cluster != nil && findMember(reply.Members, a.config.Self.URLs).GetName() == a.config.Self.Name {
			claims = append(claims, reply)
		}
	}
	if len(claims) <= len(peers)/2 {
		return nil
	}
	return &Conflict{claim: claims[0], directory: a.directory.path, clusterID: clusterID}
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
