package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
	"golang.org/x/time/rate"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/bootstrap"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay"
	"github.com/voskar-cloud/revstore/internal/replica"
	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/transport"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

const (
	// drainTimeout bounds the wait for requests in flight when the member stops.
	drainTimeout = 2 * time.Second
	// claimTimeout exceeds the longest delay between a peer's attempts to connect.
	claimTimeout = 1500 * time.Millisecond
	// conflictCheckInterval limits the polling that a foreign cluster's reconnection attempts cause.
	conflictCheckInterval = 100 * time.Millisecond
)

// instance is an open replica with the servers that depend on it.
type instance struct {
	*replica.Replica
	transport *transport.Transport
	etcd      *relay.Etcd
	peers     *relay.PeerForwarder
	renewer   *relay.Renewer
	snapshots *snapshot.Handler
	server    *api.Server
	peerMux   *http.ServeMux
	grpcQueue *connectionQueue
	// foreignContacts carries the peer URLs of members of other clusters that tried to connect.
	foreignContacts chan []string
	isFounder       bool
}

// runInstance establishes the member's identity and serves until ctx ends or the replica stops.
func (n *node) runInstance(ctx context.Context) error {
	identity, err := n.agent.EstablishIdentity(ctx)
	if err != nil {
		return err
	}
	current, err := n.openInstance(ctx, identity)
	if err != nil {
		return err
	}
	err = n.agent.RecordStart(current.Replica)
	if err != nil {
		return errors.Join(err, current.close())
	}
	n.logger.Info("opened data directory", "directory", n.config.DataDirectory, "name", identity.Name,
		"cluster", types.ID(identity.Cluster.ID).String(), "member", types.ID(identity.MemberID).String())

	conflict, err := n.serveInstance(ctx, current, n.getClientDelay(current, identity))
	// Until a restarted member has served, its log can hold acknowledged writes that its store lacks.
	isEmpty := current.hasInitialRevision() && (identity.IsFounder || current.IsMemberIDConfirmed())
	n.returnedRevisions.RecordRevision(int64(current.GetStore().GetRevision()))
	err = errors.Join(err, current.close())
	shouldReopen, stopErr := n.agent.RecordStop(ctx, errors.Is(err, replica.ErrRemoved))
	switch {
	case stopErr != nil:
		return stopErr
	case shouldReopen:
		return fmt.Errorf("%w: member id %s came from an outdated member list", replica.ErrReopen, types.ID(identity.MemberID))
	case err != nil || conflict == nil:
		return err
	case !isEmpty || !conflict.CoversCluster():
		return n.agent.RecordConflict(conflict)
	}
	if err := n.agent.AdoptClaim(conflict); err != nil {
		return err
	}
	return fmt.Errorf("%w: this member had founded an empty cluster, and rejoins the one that lists it", replica.ErrReopen)
}

func (n *node) openInstance(ctx context.Context, identity *bootstrap.Identity) (*instance, error) {
	stopRecords := wal.StopRecords{
		Path:  filepath.Join(vfs.VolatileDirectory, fmt.Sprintf("revstore-stop-%016x", identity.MemberID)),
		Mount: vfs.DescribeBtrfsMounts(n.config.DataDirectory),
	}
	if stopRecords.Mount != "" {
		stopRecords.FS = vfs.OS{}
	}
	// Metrics refer to the replica, so each instance has its own registry.
	registry := n.newRegistry()
	n.agent.RegisterMetrics(registry)
	n.registerSetupMetrics(registry)
	n.peerTLS.registerMetrics(registry, "peer")
	current := &instance{peerMux: http.NewServeMux(), grpcQueue: newConnectionQueue(), foreignContacts: make(chan []string, 1)}
	current.isFounder = identity.IsFounder
	// The transport calls its handler only for connections from peerMux, which is not served before Open returns.
	current.transport = transport.New(transport.Config{
		ClusterID:         identity.Cluster.ID,
		MemberID:          identity.MemberID,
		PeerURLs:          n.config.AdvertisePeerURLs.formatSorted(),
		GetTentativeIndex: n.agent.GetTentativeIndex,
		GetTLSConfig:      n.peerTLS.getConfig,
		OnTLSConnection:   n.peerTLS.trackConnection,
		Handler:           current,
		QueueBytes:        n.config.MemoryBudget.GetBytes(membudget.PeerQueue),
		Registerer:        registry,
		OnForeignCluster:  current.recordForeignContact,
		IdleTimeout:       max(time.Second, 2*n.config.ElectionTimeout),
		Logger:            n.logger,
	})
	var err error
	current.Replica, err = replica.Open(replica.Config{
		ClusterID:  identity.Cluster.ID,
		MemberID:   identity.MemberID,
		Name:       identity.Name,
		ClientURLs: n.config.AdvertiseClientURLs.formatSorted(),
		Members:    identity.Members,
		IsFounder:  identity.IsFounder,
		Policy:     mvcc.Policy{Retention: n.config.HistoryRetention, QuotaBytes: max(n.config.QuotaBytes, 0), HidesCompacted: n.config.HideCompactedRevisions},

		HoldsClusterVersion: n.config.HoldClusterVersion,
		Directory:           n.directory.ReplicaPath,
		FS:                  cmp.Or[vfs.FS](n.config.replicaFS, vfs.OS{}),
		Clock:               clock.System{},
		OpenEngine:          segment.NewOptions(n.config.MemoryBudget).Open,
		Memory:              n.config.MemoryBudget,
		Network:             current.transport,
		GetSnapshotSource: func(memberID uint64) snapshot.Source {
			return snapshot.NewHTTPSource(n.peerClient, current.choosePeerURL(memberID), identity.Cluster.ID)
		},
		WaitForRepairSource: func(cause error) error {
			return n.agent.WaitForRepairSource(ctx, cause)
		},
		ListForgottenMembers:   n.agent.ListForgottenMembers,
		RecordLocation:         n.agent.RecordLocation,
		IsReachable:            n.config.isReachable(),
		StopRecords:            stopRecords,
		AssumesNoDiskSnapshots: n.config.AssumeNoDiskSnapshots,

		IsFoundedEmpty:    identity.IsFoundedEmpty,
		HasStartedEmpty:   n.agent.HasStartedEmpty(),
		StartRevision:     kv.Revision(identity.Cluster.StartRevision),
		HeartbeatInterval: n.config.HeartbeatInterval,
		ElectionTimeout:   n.config.ElectionTimeout,
		LeaderPriority:    n.config.LeaderPriority,
		KeepsClients:      !n.config.ShedClients,
		ReadCPUTime:       clock.ReadCPUTime,
		Logger:            n.logger,
		Registerer:        registry,
	})
	if err != nil {
		current.transport.Close()
		return nil, err
	}
	current.snapshots = snapshot.NewHandler(current.Replica, snapshot.HandlerConfig{
		ClusterID: identity.Cluster.ID, Admission: current.GetAdmission(), Logger: n.logger,
	})
	current.peerMux.Handle(transport.Path, current.transport)
	current.peerMux.Handle(snapshot.Path, current.snapshots)
	current.peerMux.HandleFunc("GET "+formatAccessPath(identity.Cluster.ID), current.serveAccess)
	current.etcd = &relay.Etcd{
		GetEndpoints: func() []byte { return current.GetStore().GetMigration().Endpoints },
		GetTLSConfig: n.etcdTLS.getConfig,
	}
	current.etcd.Tokens.Login, current.etcd.Tokens.MaxAge = n.etcdLogin, etcdTokenMaxAge
	current.peers = n.newPeerForwarder(current, identity)
	current.renewer = relay.NewMemberRenewer(current.peers.Config)
	current.server = n.newAPIServer(api.Config{
		Backend: current.Replica, Member: current.Replica, Admission: current.GetAdmission(), Registry: registry,
		Forwarder: current.peers, Etcd: current.etcd, Renewer: current.renewer,
		ReturnedRevisions: &n.returnedRevisions, CheckPeerRestriction: n.checkSeparateAuthority,
		GetShedEpoch: n.config.selectShedEpoch(current.Replica), RecordShedCall: current.Replica.GetConsensus().RecordShedCall,
		FetchPeerAccess: func(ctx context.Context) *auth.State {
			return n.fetchNewestAccess(ctx, current.peers.Config.ListEndpoints(), identity.Cluster.ID)
		},
	})
	return current, nil
}

func (c *Config) selectShedEpoch(member *replica.Replica) func() uint64 {
	if !c.ShedClients {
		return nil
	}
	return member.GetShedEpoch
}

func (i *instance) hasInitialRevision() bool { return i.GetStore().GetRevision() == kv.InitialRevision }

// getClientDelay returns how long the member refuses clients after opening. A new cluster may consist of wiped members
// whose old peers are about to claim them, and an API server must not see its empty store meanwhile. Plaintext on
// loopback is a development setup, where a quick start matters more.
func (n *node) getClientDelay(current *instance, identity *bootstrap.Identity) time.Duration {
	isDevelopment := !slices.ContainsFunc(n.config.AdvertisePeerURLs, func(u url.URL) bool { return u.Scheme == "https" || !isLoopback(u) })
	if (identity.IsFounder || identity.IsFoundedEmpty && current.hasInitialRevision()) && identity.CanBeSecondCluster() && !isDevelopment {
		return claimTimeout
	}
	return 0
}

// serveInstance returns when ctx ends, the replica stops, its id is outdated, or another cluster claims the member.
func (n *node) serveInstance(ctx context.Context, current *instance, clientDelay time.Duration) (conflict *bootstrap.Conflict, runErr error) {
	// The replica outlives ctx, because requests in flight need it.
	runCtx, stopReplica := context.WithCancel(context.WithoutCancel(ctx))
	serveCtx, stopServing := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		defer stopServing()
		runErr = current.Run(runCtx)
	})
	group.Go(func() { _ = current.server.GRPC.Serve(current.grpcQueue) }) // It returns only after Shutdown.
	group.Go(func() { n.config.AutoCompaction.runCompactor(serveCtx, current.Replica, n.logger) })
	n.peerInstance.Store(current)

	conflict = n.superviseIdentity(serveCtx, current, clientDelay)

	// Leadership moves first, so that writes on other members do not wait for this one's clients.
	current.ResignLeadership()
	drainCtx, cancelDrain := context.WithTimeout(runCtx, drainTimeout)
	defer cancelDrain()
	current.server.Shutdown(drainCtx)
	stopReplica()
	group.Wait()
	n.clientInstance.Store(nil)
	n.peerInstance.Store(nil)
	return conflict, runErr
}

// superviseIdentity admits clients after clientDelay, which starts again at each claim that it cannot verify. It returns
// the first verified claim of another cluster, or nil when ctx ends or the member's id is outdated.
func (n *node) superviseIdentity(ctx context.Context, current *instance, clientDelay time.Duration) *bootstrap.Conflict {
	admissionTimer, checkTicks := time.After(clientDelay), time.Tick(bootstrap.CheckInterval)
	delayLog := rate.Sometimes{Interval: 10 * time.Second}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-admissionTimer:
			n.clientInstance.Store(current)
		case <-checkTicks:
			if !n.agent.CheckIdentity(ctx) {
				return nil
			}
		case contactURLs := <-current.foreignContacts:
			conflict, isConclusive := n.agent.FindConflict(ctx, contactURLs)
			if conflict != nil {
				current.waitForReplay(ctx)
				return conflict
			}
			if !isConclusive && clientDelay > 0 && n.clientInstance.Load() == nil {
				delayLog.Do(func() {
					n.logger.Warn("refusing clients: a member of another cluster, which may list this one, connects but cannot be reached; "+
						"make it reachable or stop it", "peerURLs", contactURLs)
				})
				admissionTimer = time.After(clientDelay)
			}
			time.Sleep(conflictCheckInterval)
		}
	}
}

// waitForReplay gives a member that has just started claimTimeout to learn whether its cluster has had a write.
func (i *instance) waitForReplay(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, claimTimeout)
	defer cancel()
	for ctx.Err() == nil && i.hasInitialRevision() && !i.IsMemberIDConfirmed() {
		time.Sleep(replica.TickInterval)
	}
}

func (i *instance) recordForeignContact(handshake transport.Handshake) {
	select {
	case i.foreignContacts <- handshake.SenderURLs:
	default: // The foreign member connects again.
	}
}

// choosePeerURL picks at random if no URL is known to work, so that repeated attempts find the reachable one.
func (i *instance) choosePeerURL(memberID uint64) string {
	if connectedURL := i.transport.GetConnectedURL(memberID); connectedURL != "" {
		return connectedURL
	}
	urls := i.transport.GetPeerURLs(memberID)
	if len(urls) == 0 {
		return ""
	}
	return urls[rand.IntN(len(urls))]
}

func (i *instance) close() error {
	i.peers.Close()
	i.renewer.Close()
	i.transport.Close()
	i.snapshots.Close()
	i.etcd.Close()
	return i.Close()
}
