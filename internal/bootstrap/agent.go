package bootstrap

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/consensus/logentry"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// DefaultToken is the default of --initial-cluster-token. It matches any cluster, because the command line that
// "etcdctl member add" prints for a new member has no token.
const DefaultToken = "etcd-cluster"

// CheckInterval is the period at which Agent.CheckIdentity must be called.
const CheckInterval = 100 * time.Millisecond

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
	// NeedsFoundingFile reports that other machines can reach Self, so that it may be a wiped member of a larger cluster.
	// If Peers lists no other member, it then founds an empty cluster only by consuming FoundingFileName.
	NeedsFoundingFile bool
	// MemberFileDirectories are outside the data directory, on MemberFileFS. The first writable one gets the member file.
	MemberFileDirectories []string
	MemberFileFS          vfs.FS
	Environment           Environment
	Logger                *slog.Logger
}

// Replica is what an Agent needs of the replica that runs with its identity. The methods are safe for concurrent use,
// also after the replica has stopped.
type Replica interface {
	// ListMemberVersions returns the members as of the entry at position, which is zero without any state, and the members
	// after the changes that are logged and not applied, or nil if there are no such changes.
	ListMemberVersions() (applied, pending []*pb.Member, position logentry.Position)
	// IsMemberIDConfirmed reports that, since the replica was opened, a leader has committed an entry that is valid
	// only if its id belongs to a member.
	IsMemberIDConfirmed() bool
	// GetServingLeaderID returns the leader's id while the replica serves from its own complete data, and otherwise zero.
	GetServingLeaderID() uint64
}

// Agent establishes a member's identity and reports it to peers.
type Agent struct {
	config     Config
	directory  *Directory
	otherPeers []Peer
	// reportedMembers is the newest member list in the last replies.
	reportedMembers []*pb.Member
	// successorReplies are those by which CheckIdentity found that another id has replaced the member's.
	successorReplies []reply
	tentativeGauge   prometheus.Gauge
	tentativeIndex   atomic.Uint64

	mutex      sync.Mutex // Guards the fields below.
	report     report
	replica    Replica // Nil except between RecordStart and RecordStop.
	memberFile *memberFile
	// contactURLs are those of the last peer that connected while no replica was open, until takeContact.
	contactURLs []string
}

// NewAgent returns the agent of directory. It must be serving at Path before EstablishIdentity is called.
func NewAgent(directory *Directory, config Config) *Agent {
	return &Agent{
		config:     config,
		directory:  directory,
		otherPeers: slices.DeleteFunc(slices.Clone(config.Peers), func(peer Peer) bool { return peer.Name == config.Self.Name }),
		memberFile: newMemberFile(config),
		tentativeGauge: prometheus.NewGauge(prometheus.GaugeOpts{
			Name: "revstore_member_id_tentative", Help: "1 until a leader has confirmed the id that the member took from its peers.",
		}),
	}
}

// RegisterMetrics adds the agent's metrics to registerer.
func (a *Agent) RegisterMetrics(registerer prometheus.Registerer) {
	registerer.MustRegister(a.tentativeGauge, a.memberFile.failureGauge)
	listedURLs := prometheus.NewGaugeVec(prometheus.GaugeOpts{
		Name: "revstore_initial_cluster_info", Help: "1 for each peer URL in --initial-cluster.",
	}, []string{"peer_url"})
	for _, peer := range a.config.Peers {
		for _, peerURL := range peer.URLs {
			listedURLs.WithLabelValues(peerURL).Set(1)
		}
	}
	registerer.MustRegister(listedURLs)
}

// EstablishIdentity returns the member's identity. Without a stored one, it waits until the listed peers have founded a
// cluster or a peer reports an existing cluster.
func (a *Agent) EstablishIdentity(ctx context.Context) (*Identity, error) {
	identity := a.directory.record.Identity
	if identity != nil {
		return identity, a.checkStoredIdentity(ctx, identity)
	}
	if err := a.checkUnreadableIdentity(ctx); err != nil {
		return nil, err
	}
	identity, err := a.rejoinRecordedCluster(ctx)
	if identity == nil && err == nil {
		identity, err = a.negotiateIdentity(ctx)
	}
	if err == nil {
		err = a.directory.removeFoundingFile()
	}
	if err != nil {
		return nil, err
	}
	return identity, a.storeIdentity(identity)
}

// RecordStart must be called after replica has durably created its state, and before it votes. From then on a
// missing log means a lost disk, not a new cluster. The id of a replica without state becomes tentative.
func (a *Agent) RecordStart(replica Replica) error {
	stored := a.directory.record
	_, _, position := replica.ListMemberVersions()
	isTentative := stored.IsTentative || position.Index == 0
	if stored.Identity.IsFounder || stored.ClaimantURLs != nil || isTentative != stored.IsTentative {
		identity := *stored.Identity
		identity.IsFounder = false
		err := a.directory.writeRecord(record{Identity: &identity, IsTentative: isTentative, IsAdopted: stored.IsAdopted})
		if err != nil {
			return err
		}
	}
	if isTentative {
		a.tentativeGauge.Set(1)
	}
	a.successorReplies = nil
	_, _, _ = a.loadMemberFile() // An unreadable file is replaced.
	a.setReplica(replica)
	a.refreshReport()
	return nil
}

func (a *Agent) storeIdentity(identity *Identity) error {
	// State that predates the identity is of unknown origin, unless a founder put it there as the initial state.
	var err error
	if a.directory.hasLostIdentity() {
		// It is probably intact, and a rescue can need it until the member has caught up.
		err = replica.MarkDamaged(a.directory.fileSystem, a.directory.ReplicaPath)
	} else if !identity.IsFounder {
		err = a.directory.removeReplicaState()
	}
	if err != nil {
		return fmt.Errorf("discard state without identity: %w", err)
	}
	err = a.directory.writeRecord(record{Identity: identity, IsAdopted: !identity.IsFounder})
	if err == nil {
		a.directory.readError = nil
		a.publishIdentity(identity)
	}
	return err
}

func (a *Agent) negotiateIdentity(ctx context.Context) (*Identity, error) {
	err := a.prepareNonce()
	if err != nil {
		return nil, err
	}
	waitMessage := "waiting for the members in --initial-cluster"
	if len(a.otherPeers) == 0 {
		waitMessage = "waiting for a member of an existing cluster to connect, or for the permission to found a new one"
	}
	return a.repeatAttempt(ctx, waitMessage, func() (*Identity, error) {
		replies := a.pollKnownPeers(ctx, nil)
		clusterReplies := selectClusterReplies(replies, 0)
		if len(clusterReplies) > 0 {
			return a.adoptCluster(clusterReplies)
		}
		identity, err := a.foundCluster(slices.DeleteFunc(replies, func(r reply) bool { return !r.isFromInitialCluster() }))
		if err != nil {
			return a.joinContact(ctx, err)
		}
		return identity, nil
	})
}

// repeatAttempt calls attempt until it succeeds, ctx ends, or it has returned only rejections for rejectionTimeout.
// Meanwhile it logs waitMessage with the last error.
func (a *Agent) repeatAttempt(ctx context.Context, waitMessage string, attempt func() (*Identity, error)) (*Identity, error) {
	environment := a.config.Environment
	lastAcceptedTime := environment.ReadMonotonic()
	nextLogTime := lastAcceptedTime + time.Second
	for interval := minPollInterval; ; interval = min(interval*5/4, maxPollInterval) {
		identity, err := attempt()
		now := environment.ReadMonotonic()
		switch {
		case err == nil:
			return identity, nil
		case !errors.As(err, new(RejectionError)):
			lastAcceptedTime = now
		case now-lastAcceptedTime > rejectionTimeout:
			return nil, err
		}
		if now > nextLogTime {
			nextLogTime = now + logInterval
			a.config.Logger.Warn(waitMessage, "cause", err)
		}
		err = environment.Sleep(ctx, interval)
		if err != nil {
			return nil, err
		}
	}
}
