package bootstrap

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// maxContactURLCount bounds the requests that one attempt to connect causes.
const maxContactURLCount = 4

// RejectionError reports an existing cluster that this member cannot be part of.
type RejectionError struct{ error }

// rejoinRecordedCluster waits for a member of the cluster in the member file. It returns no identity and no error if
// --initial-cluster suffices, or as soon as the file is removed.
func (a *Agent) rejoinRecordedCluster(ctx context.Context) (*Identity, error) {
	// A restore or an import is the operator's decision for a new cluster.
	if a.directory.record.SeedDigest != "" {
		return nil, nil
	}
	hasLostIdentity := a.directory.hasLostIdentity()
	return a.repeatAttempt(ctx, "waiting for the cluster that this member belonged to before it lost its data", func() (*Identity, error) {
		path, recorded, err := a.loadMemberFile()
		// The state of the only voter must not be discarded, because no leader could replace it.
		isOnlyVoter := !slices.ContainsFunc(recorded.Members, func(member *pb.Member) bool { return !member.GetIsLearner() })
		if err == nil && recorded.isCoveredBy(a.config.Peers) || hasLostIdentity && isOnlyVoter {
			return nil, nil
		}
		identity, joinErr := a.joinAnyMember(ctx, recorded.Members)
		if joinErr == nil || a.config.IsJoining || hasLostIdentity {
			return identity, joinErr
		}
		if err != nil {
			joinErr = fmt.Errorf("%w; read member file: %w", joinErr, err)
		}
		return nil, fmt.Errorf("%w; to found a new, empty cluster instead, run: rm %s", joinErr, quoteShellWord(path))
	})
}

func (a *Agent) joinAnyMember(ctx context.Context, members []*pb.Member) (*Identity, error) {
	replies := a.pollKnownPeers(ctx, members)
	clusterReplies := selectClusterReplies(replies, 0)
	if len(clusterReplies) > 0 {
		return a.adoptCluster(clusterReplies)
	}
	var problems []string
	for _, r := range replies {
		problems = append(problems, cmp.Or(r.err, fmt.Errorf("%v has no cluster either", r.peer.URLs)).Error())
	}
	slices.Sort(problems)
	return a.joinContact(ctx, fmt.Errorf("start one of the other members (%s)", strings.Join(problems, "; ")))
}

// RecordContact tells a member without an identity of a peer that has tried to connect. It is safe for concurrent use.
func (a *Agent) RecordContact(peerURLs []string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.contactURLs = peerURLs[:min(len(peerURLs), maxContactURLCount)]
}

// takeContact returns and clears the last contact, which has no URLs if there was none.
func (a *Agent) takeContact() Peer {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	contact := Peer{URLs: a.contactURLs}
	a.contactURLs = nil
	return contact
}

// joinContact adopts the cluster of the last contact if that lists this member, and returns waitReason otherwise. No
// other list leads to that cluster if this member lists only itself, or if all the peers that it knows were replaced.
func (a *Agent) joinContact(ctx context.Context, waitReason error) (*Identity, error) {
	contact := a.takeContact()
	// A restore or an import is the operator's decision for a new cluster.
	if len(contact.URLs) == 0 || a.directory.record.SeedDigest != "" {
		return nil, waitReason
	}
	replies := selectClusterReplies(a.pollPeers(ctx, []Peer{contact}, requestTimeout, nil), 0)
	// An unrelated cluster must not end the wait, not even by a rejection.
	if len(replies) == 0 || findMember(replies[0].Members, a.config.Self.URLs).GetName() != a.config.Self.Name ||
		a.checkToken(replies[0].Cluster) != nil {
		return nil, waitReason
	}
	return a.adoptCluster(replies)
}

func quoteShellWord(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }

// pollKnownPeers asks the peers in --initial-cluster, members, and the members that the previous replies listed.
func (a *Agent) pollKnownPeers(ctx context.Context, members []*pb.Member) []reply {
	peers := slices.Clone(a.config.Peers)
	for _, member := range slices.Concat(a.reportedMembers, members) {
		if !isListed(member, peers) {
			peers = append(peers, Peer{URLs: listPeerURLs(member)})
		}
	}
	return a.pollPeers(ctx, slices.Concat(a.otherPeers, peers[len(a.config.Peers):]), requestTimeout, nil)
}

// selectClusterReplies returns the replies from the cluster with clusterID, starting with the newest member list. A
// clusterID of zero selects the cluster of the newest reply, preferably of a peer in --initial-cluster.
func selectClusterReplies(replies []reply, clusterID uint64) []reply {
	replies = slices.DeleteFunc(slices.Clone(replies), func(r reply) bool { return r.Cluster == nil })
	slices.SortStableFunc(replies, func(first, second reply) int { return second.compareTo(first.listVersion) })
	if clusterID == 0 && len(replies) > 0 {
		clusterID = replies[max(0, slices.IndexFunc(replies, reply.isFromInitialCluster))].Cluster.ID
	}
	return slices.DeleteFunc(replies, func(r reply) bool { return r.Cluster.ID != clusterID })
}

// adoptCluster returns this member's identity according to replies, a nonempty result of selectClusterReplies.
func (a *Agent) adoptCluster(replies []reply) (*Identity, error) {
	newest := replies[0]
	err := a.checkToken(newest.Cluster)
	if err != nil {
		return nil, RejectionError{fmt.Errorf("peer %s: %w", newest.Name, err)}
	}
	// Joining would discard the initial state, and serve the data that the operator meant to replace.
	stored := a.directory.record
	if stored.SeedDigest != "" && !slices.Contains(newest.Cluster.FoundingNonces, stored.Nonce) {
		return nil, RejectionError{fmt.Errorf("data directory %s was restored or imported for a new cluster, but peer %s already "+
			"belongs to cluster %x; restore or import on that peer too or, to join its cluster, empty this directory",
			a.directory.path, newest.Name, newest.Cluster.ID)}
	}
	a.reportedMembers = newest.Members
	members, version := a.selectMemberList(replies)
	member := findMember(members, a.config.Self.URLs)
	if member == nil {
		return nil, a.describeOmission(replies)
	}
	isOtherVoter := func(other *pb.Member) bool { return other != member && !other.GetIsLearner() }
	if a.directory.hasLostIdentity() && !slices.ContainsFunc(members, isOtherVoter) {
		return nil, RejectionError{fmt.Errorf("data directory %s: the identity file is missing or damaged, and cluster %x has no other "+
			`voter to replace the data; put a copy of that file back, or rescue a learner with "revctl snapshot save --without-quorum", `+
			"or else restore a backup into a new directory", a.directory.path, newest.Cluster.ID)}
	}
	// A member publishes its client URLs when it first runs. With them listed, the nonce comes from an old copy of
	// the directory.
	if slices.Contains(newest.Cluster.FoundingNonces, a.getNonce()) && len(member.GetClientURLs()) == 0 {
		identity := a.newFounderIdentity(*newest.Cluster)
		if identity.MemberID == member.GetID() {
			return identity, nil
		}
	}
	return &Identity{
		Cluster: *newest.Cluster, MemberID: member.GetID(), Name: a.config.Self.Name, Members: members,
		MembersEpoch: version.AppliedEpoch, MembersIndex: version.AppliedIndex,
	}, nil
}

// selectMemberList returns the newest applied list or, if that omits this member, one with its pending addition. After
// a power loss, the others can need the new member's answer before they can commit that addition.
func (a *Agent) selectMemberList(replies []reply) (members []*pb.Member, version listVersion) {
	if findMember(replies[0].Members, a.config.Self.URLs) == nil {
		for _, r := range replies {
			if r.AppliedEpoch == replies[0].AppliedEpoch && findMember(r.PendingMembers, a.config.Self.URLs) != nil {
				return r.PendingMembers, r.listVersion
			}
		}
	}
	return replies[0].Members, replies[0].listVersion
}

// describeOmission returns the error for replies that omit this member. It is a rejection only if every member has
// answered from its log, because any other may know of the addition.
func (a *Agent) describeOmission(replies []reply) error {
	newest := replies[0]
	err := fmt.Errorf(`peer %s belongs to cluster %x, which has no member with peer URL %s; run "revctl member add" first`,
		newest.Name, newest.Cluster.ID, strings.Join(a.config.Self.URLs, ","))
	for _, member := range newest.Members {
		if !slices.ContainsFunc(replies, func(r reply) bool { return !r.IsStarting && hasPeerURL(member, r.peer.URLs) }) {
			return fmt.Errorf("%w, or start the member at %s, which may have a newer list", err, strings.Join(member.GetPeerURLs(), ","))
		}
	}
	return RejectionError{err}
}

func (a *Agent) checkToken(cluster *Cluster) error {
	if a.config.Token != DefaultToken && a.config.Token != cluster.Token {
		return fmt.Errorf("it belongs to another cluster: cluster %x has token %q, but --initial-cluster-token is %q",
			cluster.ID, cluster.Token, a.config.Token)
	}
	return nil
}
