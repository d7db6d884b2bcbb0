package bootstrap

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// prepareNonce completes the first phase. A member that must not found a cluster gets no nonce.
func (a *Agent) prepareNonce() error {
	// A new cluster on top of the state of a previous one would fork that cluster's history.
	isDamaged := a.directory.hasLostIdentity()
	switch {
	case a.directory.record.SeedDigest != "" && !a.directory.hasReplicaState():
		return fmt.Errorf("data directory %s: the initial data is missing; restore or import again into an empty directory",
			a.directory.path)
	case len(a.config.Peers) < a.directory.record.MinVoterCount:
		return fmt.Errorf("data directory %s was prepared for %d voters, but --initial-cluster lists %d; list all "+
			"members on every member (kubeadm lists only those that joined earlier), or, for a smaller cluster, "+
			"restore or import again with --voters %[3]d",
			a.directory.path, a.directory.record.MinVoterCount, len(a.config.Peers))
	case isDamaged && len(a.otherPeers) == 0:
		return fmt.Errorf("data directory %s: the identity file is missing or damaged; list the other members in "+
			"--initial-cluster to rejoin them, or restore a backup into a new directory", a.directory.path)
	case isDamaged:
		a.config.Logger.Warn("the identity file is missing or damaged; rejoining as with an empty data directory")
	case a.config.IsJoining && len(a.otherPeers) == 0:
		return errors.New("--initial-cluster-state is existing, but --initial-cluster lists no other member")
	case !a.config.IsJoining && a.directory.record.Nonce == "":
		err := a.directory.writeRecord(record{Nonce: a.config.Environment.GenerateNonce()})
		if err != nil {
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
		StartRevision:  a.directory.record.StartRevision,
		TentativeID:    id,
	})
}

// foundCluster returns the identity that the replies of all other founders determine, or the reason why there is none yet.
func (a *Agent) foundCluster(replies []reply) (*Identity, error) {
	// Any other founder's consent, or the initial data, shows that this is no restart after the loss of a disk.
	if a.config.NeedsFoundingFile && len(a.otherPeers) == 0 && a.directory.record.SeedDigest == "" {
		err := a.directory.checkFoundingFile()
		if err != nil {
			return nil, err
		}
	}
	nonces := map[string]string{a.config.Self.Name: a.getNonce()}
	startRevision := a.directory.record.StartRevision
	var problems []string
	if a.getNonce() == "" {
		problems = append(problems, "this member can only join an existing cluster, and no peer reports one")
	}
	for _, reply := range replies {
		err := a.checkFounder(reply)
		if err != nil {
			problems = append(problems, fmt.Sprintf("%s: %v", reply.peer.Name, err))
		}
		nonces[reply.peer.Name] = reply.Nonce
		startRevision = max(startRevision, reply.StartRevision)
	}
	if problems != nil {
		slices.Sort(problems)
		return nil, errors.New(strings.Join(problems, "; "))
	}
	cluster := Cluster{Token: a.config.Token, FoundingNonces: slices.Sorted(maps.Values(nonces)), StartRevision: startRevision}
	cluster.ID = deriveID(append([]string{cluster.Token}, cluster.FoundingNonces...)...)
	if err := a.checkStartRevision(cluster); err != nil {
		return nil, err
	}
	a.publishTentativeID(cluster.ID)
	for _, reply := range replies {
		if reply.TentativeID != cluster.ID {
			return nil, fmt.Errorf("%s has not reached all other members", reply.peer.Name)
		}
	}
	a.recordStartRevision(cluster)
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
		Cluster:        cluster,
		MemberID:       findMember(members, a.config.Self.URLs).GetID(),
		Name:           a.config.Self.Name,
		Members:        members,
		IsFounder:      true,
		IsFoundedEmpty: a.directory.record.SeedDigest == "",
	}
}
