package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"
)

// DefaultToken is the default of --initial-cluster-token. It matches any cluster, because the command line that
// "etcdctl member add" prints for a new member has no token.
const DefaultToken = "etcd-cluster"

const (
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
	logInterval     = 5 * time.Second
	// rejectionTimeout is how long a cluster may omit this member before EstablishIdentity gives up. It covers the delay
	// until a peer applies the entry that added the member.
	rejectionTimeout = 5 * time.Second
)

// Config describes a member as its flags do.
type Config struct {
	Self Peer
	// Peers is --initial-cluster, including Self, sorted by name.
	Peers []Peer
	Token string
	// IsJoining is --initial-cluster-state=existing. Such a member never founds a cluster.
	IsJoining bool
	Client    *http.Client
	Logger    *slog.Logger
}

// Agent establishes a member's identity and reports it to peers.
type Agent struct {
	config     Config
	directory  *Directory
	otherPeers []Peer

	mutex            sync.Mutex // Guards the fields below.
	report           report
	membershipSource MembershipSource
}

// rejectionError reports an existing cluster that this member cannot be part of.
type rejectionError struct{ error }

// NewAgent returns the agent of directory. It must be serving at Path before EstablishIdentity is called.
func NewAgent(directory *Directory, config Config) *Agent {
	otherPeers := slices.DeleteFunc(slices.Clone(config.Peers), func(peer Peer) bool { return peer.Name == config.Self.Name })
	return &Agent{config: config, directory: directory, otherPeers: otherPeers}
}

// EstablishIdentity returns the member's identity. Without a stored one, it waits until the listed peers have founded a
// cluster or one of them reports an existing cluster.
func (a *Agent) EstablishIdentity(ctx context.Context) (*Identity, error) {
	identity := a.directory.record.Identity
	var err error
	if identity != nil {
		err = a.checkStoredIdentity(ctx, identity)
	} else if identity, err = a.negotiateIdentity(ctx); err == nil {
		err = a.storeIdentity(identity)
	}
	if err != nil {
		return nil, err
	}
	a.publishReport(report{Cluster: &identity.Cluster, Members: identity.Members})
	return identity, nil
}

// RecordStart must be called after the replica has durably created its state, and before it votes. From then on a
// missing log means a lost disk, not a new cluster.
func (a *Agent) RecordStart() error {
	updated := a.directory.record
	if !updated.Identity.IsFounder && updated.ClaimantURLs == nil {
		return nil
	}
	identity := *updated.Identity
	identity.IsFounder = false
	updated.Identity, updated.ClaimantURLs = &identity, nil
	return a.directory.writeRecord(updated)
}

func (a *Agent) storeIdentity(identity *Identity) error {
	// State that predates the identity is of unknown origin, unless a founder put it there as the initial state.
	if !identity.IsFounder {
		if err := a.directory.removeReplicaState(); err != nil {
			return fmt.Errorf("remove state without identity: %w", err)
		}
	}
	return a.directory.writeRecord(record{Identity: identity})
}

func (a *Agent) negotiateIdentity(ctx context.Context) (*Identity, error) {
	if err := a.prepareNonce(); err != nil {
		return nil, err
	}
	lastLogTime, lastAcceptedTime := time.Now().Add(time.Second-logInterval), time.Now()
	for interval := minPollInterval; ; interval = min(interval*5/4, maxPollInterval) {
		identity, err := a.evaluateReplies(a.pollPeers(ctx, a.otherPeers, nil))
		if err == nil {
			return identity, nil
		}
		if !errors.As(err, new(rejectionError)) {
			lastAcceptedTime = time.Now()
		} else if time.Since(lastAcceptedTime) > rejectionTimeout {
			return nil, err
		}
		if time.Since(lastLogTime) > logInterval {
			lastLogTime = time.Now()
			a.config.Logger.Warn("waiting for the members in --initial-cluster", "cause", err)
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(interval):
		}
	}
}

// prepareNonce completes the first phase. A member that must not found a cluster gets no nonce.
func (a *Agent) prepareNonce() error {
	// A new cluster on top of the state of a previous one would fork that cluster's history.
	isDamaged := a.directory.record.Nonce == "" && a.directory.hasReplicaState()
	switch {
	case a.directory.record.SeedDigest != "" && !a.directory.hasReplicaState():
		return fmt.Errorf("data directory %s: the initial data is missing; restore or import again into an empty directory",
			a.directory.path)
	case isDamaged && len(a.otherPeers) == 0:
		return fmt.Errorf("data directory %s: the identity file is missing or damaged; list the other members in "+
			"--initial-cluster to rejoin them, or restore a backup into a new directory", a.directory.path)
	case isDamaged:
		a.config.Logger.Warn("the identity file is missing or damaged; rejoining as with an empty data directory")
	case a.config.IsJoining && len(a.otherPeers) == 0:
		return errors.New("--initial-cluster-state is existing, but --initial-cluster lists no other member")
	case !a.config.IsJoining && a.directory.record.Nonce == "":
		if err := a.directory.writeNonce(""); err != nil {
			return err
		}
	}
	a.publishTentativeID(0)
	return nil
}

func (a *Agent) getNonce() string {
	if a.config.IsJoining {
		return ""
	}
	return a.directory.record.Nonce
}

func (a *Agent) publishTentativeID(id uint64) {
	a.publishReport(report{
		Nonce:          a.getNonce(),
		Token:          a.config.Token,
		InitialCluster: formatPeers(a.config.Peers),
		SeedDigest:     a.directory.record.SeedDigest,
		TentativeID:    id,
	})
}

// evaluateReplies returns the identity that one round of replies determines, or the reason why there is none yet.
func (a *Agent) evaluateReplies(replies []reply) (*Identity, error) {
	var newest *reply
	for i, candidate := range replies {
		if candidate.Cluster != nil && (newest == nil || candidate.AppliedIndex > newest.AppliedIndex) {
			newest = &replies[i]
		}
	}
	if newest != nil {
		return a.adoptCluster(*newest)
	}
	nonces := map[string]string{a.config.Self.Name: a.getNonce()}
	var problems []string
	if a.getNonce() == "" {
		problems = append(problems, "this member can only join an existing cluster, and no peer reports one")
	}
	for _, reply := range replies {
		if err := a.checkFounder(reply); err != nil {
			problems = append(problems, fmt.Sprintf("%s: %v", reply.peer.Name, err))
		}
		nonces[reply.peer.Name] = reply.Nonce
	}
	if problems != nil {
		slices.Sort(problems)
		return nil, errors.New(strings.Join(problems, "; "))
	}
	cluster := Cluster{Token: a.config.Token, FoundingNonces: slices.Sorted(maps.Values(nonces))}
	cluster.ID = deriveID(append([]string{cluster.Token}, cluster.FoundingNonces...)...)
	a.publishTentativeID(cluster.ID)
	for _, reply := range replies {
		if reply.TentativeID != cluster.ID {
			return nil, fmt.Errorf("%s has not reached all other members", reply.peer.Name)
		}
	}
	return a.newFounderIdentity(cluster), nil
}

// checkFounder returns the reason why the sender of reply cannot found a cluster with this member, if any.
func (a *Agent) checkFounder(reply reply) error {
	switch {
	case reply.err != nil:
		return reply.err
	case reply.Nonce == "":
		return errors.New("it is starting, or can only join an existing cluster")
	case reply.Name != reply.peer.Name:
		return fmt.Errorf("its --name is %q", reply.Name)
	case reply.Token != a.config.Token:
		return fmt.Errorf("its --initial-cluster-token is %q, expected %q", reply.Token, a.config.Token)
	case reply.SeedDigest != a.directory.record.SeedDigest:
		return errors.New("its initial data differs; restore or import the same file on every member")
	case reply.InitialCluster != formatPeers(a.config.Peers):
		return fmt.Errorf("its --initial-cluster is %q, expected %q", reply.InitialCluster, formatPeers(a.config.Peers))
	}
	return nil
}

func (a *Agent) newFounderIdentity(cluster Cluster) *Identity {
	members := deriveFoundingMembers(cluster.ID, a.config.Peers)
	return &Identity{
		Cluster:   cluster,
		MemberID:  findMember(members, a.config.Self.URLs).GetID(),
		Name:      a.config.Self.Name,
		Members:   members,
		IsFounder: true,
	}
}

// adoptCluster returns this member's identity in the cluster that reply reports.
func (a *Agent) adoptCluster(reply reply) (*Identity, error) {
	if err := a.checkToken(reply.Cluster); err != nil {
		return nil, rejectionError{fmt.Errorf("peer %s: %w", reply.peer.Name, err)}
	}
	// Joining would discard the initial state, and serve the data that the operator meant to replace.
	if stored := a.directory.record; stored.SeedDigest != "" && !slices.Contains(reply.Cluster.FoundingNonces, stored.Nonce) {
		return nil, rejectionError{fmt.Errorf("data directory %s was restored or imported for a new cluster, but peer %s already "+
			"belongs to cluster %x; restore or import on that peer too or, to join its cluster, empty this directory",
			a.directory.path, reply.peer.Name, reply.Cluster.ID)}
	}
	member := findMember(reply.Members, a.config.Self.URLs)
	if member == nil {
		return nil, rejectionError{fmt.Errorf(
			`peer %s belongs to cluster %x, which has no member with peer URL %s; run "revctl member add" first`,
			reply.peer.Name, reply.Cluster.ID, strings.Join(a.config.Self.URLs, ","))}
	}
	// A member publishes its client URLs when it first runs. With them listed, the nonce comes from an old copy of
	// the directory.
	if slices.Contains(reply.Cluster.FoundingNonces, a.getNonce()) && len(member.GetClientURLs()) == 0 {
		if identity := a.newFounderIdentity(*reply.Cluster); identity.MemberID == member.GetID() {
			return identity, nil
		}
	}
	return &Identity{Cluster: *reply.Cluster, MemberID: member.GetID(), Name: a.config.Self.Name, Members: reply.Members}, nil
}

func (a *Agent) checkToken(cluster *Cluster) error {
	if a.config.Token != DefaultToken && a.config.Token != cluster.Token {
		return fmt.Errorf("it belongs to another cluster: cluster %x has token %q, but --initial-cluster-token is %q",
			cluster.ID, cluster.Token, a.config.Token)
	}
	return nil
}
