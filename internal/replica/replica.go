package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/rejoin"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/wal"
	"github.com/voskar-cloud/revstore/internal/watch"
)

// Defaults of the zero fields of Config.
const (
	DefaultHeartbeatInterval = 50 * time.Millisecond
	DefaultElectionTimeout   = 400 * time.Millisecond
	defaultRetainedLogBytes  = 128 << 20
)

var (
	// ErrReopen reports that the replica must be closed and opened again, after which it recovers from its peers.
	ErrReopen = errors.New("the replica must be reopened")
	// ErrRemoved reports that this member was removed from the cluster.
	ErrRemoved = consensus.ErrRemoved

	errDiverged = errors.New("the state hash differs from the majority's")
)

// Config configures a Replica.
type Config struct {
	ClusterID  uint64
	MemberID   uint64
	Name       string
	ClientURLs []string
	// Members are the founding members if IsFounder, and otherwise the members to contact for a first snapshot.
	Members []*pb.Member
	// IsFounder is true only until Open has succeeded once: a founder that loses its data must not found again.
	IsFounder bool
	// HasStartedEmpty reports that the member has started without a state, and has not served since.
	HasStartedEmpty bool
	// IsFoundedEmpty lets a founder create its founding state again if that is damaged.
	IsFoundedEmpty bool
	// StartRevision, if not zero, is the revision to which a founder advances its initial data.
	StartRevision kv.Revision
	// Policy is this member's vote. The cluster uses the policy that a majority supports.
	Policy mvcc.Policy
	// HoldsClusterVersion keeps the cluster version from rising above clusterversion.Previous until it is finalized.
	HoldsClusterVersion bool
	// KeepsClients, LeaderPriority and ReadCPUTime are those fields of consensus.Config.
	KeepsClients   bool
	LeaderPriority int32
	ReadCPUTime    func() time.Duration

	Directory         string
	FS                vfs.FS
	Clock             clock.Clock
	OpenEngine        storage.OpenFunc
	Network           consensus.Network
	GetSnapshotSource func(memberID uint64) snapshot.Source
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
	// WaitForRepairSource, if not nil, is called before damaged data is set aside. Its error fails Open, which keeps the files.
	WaitForRepairSource func(cause error) error
	// AssumesNoDiskSnapshots is that field of consensus.Config.
	AssumesNoDiskSnapshots bool
	// IsReachable reports that other machines can reach this member. If it is the only voter and its log is a copy, it
	// then waits for a peer or an attestation.
	IsReachable bool
	// RecordLocation and StopRecords are those fields of wal.Options.
	RecordLocation func(location string) (token string, err error)
	StopRecords    wal.StopRecords
	// ListForgottenMembers is that field of consensus.Config.
	ListForgottenMembers func(latest membership.Membership) []string

	// The remaining fields have defaults.
	HeartbeatInterval time.Duration
	ElectionTimeout   time.Duration
	RetainedLogBytes  int64
	MinSharedBytes    int
	LargeBacklogBytes int64
	LogSegmentBytes   int64
	Memory            membudget.Budget
	Admission         *admission.Controller
	Watch             watch.Config
	Random            *rand.Rand
}

// Replica is one member's copy of the store.
type Replica struct {
	config     Config
	directory  directory
	fileSystem *spaceWaitingFS
	log        *wal.Log
	machine    *machine
	hub        *watch.Hub
	node       *consensus.Node
	supervisor supervisor
	putRetries putRetryQueue
	// hasLostLog lasts from a start without the log until the member has caught up. A marker file keeps it across a restart.
	hasLostLog atomic.Bool
}

// Open opens the replica in config.Directory. Damaged data is set aside, and fetched again from the other members.
// After vfs.ErrUnreadable, from Open or from Run, the data is kept unless the caller decides to call MarkDamaged.
func Open(config Config) (*Replica, error) {
	config.HeartbeatInterval = cmp.Or(config.HeartbeatInterval, DefaultHeartbeatInterval)
	config.ElectionTimeout = cmp.Or(config.ElectionTimeout, DefaultElectionTimeout)
	config.RetainedLogBytes = cmp.Or(config.RetainedLogBytes, defaultRetainedLogBytes)
	config.LargeBacklogBytes = cmp.Or(config.LargeBacklogBytes, consensus.DefaultLargeBacklogBytes)
	config.Watch.RecentBytes = cmp.Or(config.Watch.RecentBytes, config.Memory.GetBytes(membudget.RecentEvents))
	config.Watch.ReplayBytes = cmp.Or(config.Watch.ReplayBytes, config.Memory.GetBytes(membudget.ReplayedEvents))
	if config.Admission == nil {
		config.Admission = admission.NewController(admission.Config{Clock: config.Clock, Registerer: config.Registerer})
	}
	config.Watch.Admission = config.Admission
	if config.Random == nil {
		config.Random = rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	}
	fileSystem := &spaceWaitingFS{FS: config.FS}
	r := &Replica{config: config, fileSystem: fileSystem, directory: directory{fileSystem, config.Directory}}
	r.putRetries.getLimitBytes = func() int64 { return r.GetStore().GetPutUsage().LimitBytes }
	r.putRetries.maxBytes = config.Memory.GetBytes(membudget.PendingWrites)
	err := r.open()
	if !isDamage(err) {
		// A file that cannot be listed, opened or removed is damaged like one that cannot be read.
		err = vfs.WrapDamage(err, storage.ErrCorrupt)
	} else if !errors.Is(err, vfs.ErrUnreadable) {
		if err = r.quarantineData(err); err == nil {
			err = r.open()
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open data directory %s: %w", config.Directory, err)
	}
	r.registerMetrics()
	return r, nil
}

func isDamage(err error) bool {
	return errors.Is(err, storage.ErrCorrupt) || errors.Is(err, wal.ErrCorrupt) || errors.Is(err, errDiverged)
}

func (r *Replica) open() (err error) {
	defer func() {
		if err != nil {
			err = errors.Join(err, r.Close())
		}
	}()
	if err := r.directory.checkDamageMarker(); err != nil {
		return err
	}
	if err := r.loadDivergenceMarker(); err != nil {
		return err
	}
	r.hub = watch.NewHub(r.config.Watch)
	var state []byte
	if r.machine, state, err = openMachine(r.config, r.directory, r.hub); err != nil {
		return err
	}
	members := importMembers(r.config.Members)
	if consensus.IsForeignState(state, members) {
		// Its checkpoint would supersede the log.
		return fmt.Errorf("%s belongs to another cluster, because it has none of the members of cluster %x; put back this member's own",
			r.directory.getPath(storageName), r.config.ClusterID)
	}
	r.machine.hasLeader = func() bool { return r.node.GetStatus().LeaderID != 0 }
	r.machine.listFollowerIDs = r.listFollowerIDs
	options := wal.Options{Clock: r.config.Clock, SegmentBytes: r.config.LogSegmentBytes, CacheBytes: int64(r.config.Memory.GetBytes(membudget.LogCache))}
	options.PreallocationFS, options.RetryWhileFull = r.config.FS, r.fileSystem.retryWhileFull
	options.RecordLocation, options.OriginPath = r.config.RecordLocation, r.directory.getPath("log-origin")
	options.StopRecords = r.config.StopRecords
	// Any other member fetches what its log held.
	options.MustExist = r.isSoleVoter(state)
	if options.MustExist && r.config.IsReachable {
		// The copy can predate the addition of other voters, and nobody else would notice.
		options.CopyVoterCount = rejoin.UnknownVoterCount
	}
	if r.log, err = wal.Open(r.fileSystem, r.directory.getLogPath(), options); err != nil {
		return err
	}
	if err := r.detectLostLog(state); err != nil {
		return err
	}
	if state == nil && r.config.IsFounder {
		if r.config.StartRevision != 0 {
			if err := r.GetStore().JumpRevision(r.config.StartRevision); err != nil {
				return err
			}
		}
		state = consensus.EncodeFoundingState(members)
		if err := r.machine.Checkpoint(state)(); err != nil {
			return err
		}
	}
	r.supervisor.reports = map[uint64]memberReport{}
	r.node, err = consensus.New(consensus.Config{
		MemberID:          r.config.MemberID,
		State:             state,
		IsStateDropped:    r.machine.isStateDropped,
		Peers:             members,
		Log:               r.log,
		StateMachine:      r.machine,
		Network:           r.config.Network,
		Clock:             r.config.Clock,
		Random:            r.config.Random,
		HeartbeatInterval: r.config.HeartbeatInterval,
		ElectionTimeout:   r.config.ElectionTimeout,
		LeaderPriority:    r.config.LeaderPriority,
		KeepsClients:      r.config.KeepsClients,
		ReadCPUTime:       r.config.ReadCPUTime,
		RetainedLogBytes:  r.config.RetainedLogBytes,
		LargeBacklogBytes: r.config.LargeBacklogBytes,
		MinSharedBytes:    r.config.MinSharedBytes,
		Memory:            r.config.Memory,
		Admission:         r.config.Admission,
		ReceiveGossip:     r.receiveGossip,
		Logger:            r.config.Logger,
		Registerer:        r.config.Registerer,

		ListForgottenMembers:   r.config.ListForgottenMembers,
		AssumesNoDiskSnapshots: r.config.AssumesNoDiskSnapshots,
	})
	return err
}

func (r *Replica) isSoleVoter(state []byte) bool {
	return consensus.IsSoleVoter(state, r.config.MemberID, r.config.ListForgottenMembers)
}

// quarantineData sets the damaged data aside, unless no other member can replace it.
func (r *Replica) quarantineData(cause error) error {
	if r.config.IsFounder && !r.config.IsFoundedEmpty {
		// Reopened without its initial data, this member would found the cluster on an empty store.
		return fmt.Errorf("the initial data is damaged; restore or import again into an empty directory: %w", cause)
	}
	if opened, state, err := openMachine(r.config, r.directory, watch.NewHub(r.config.Watch)); err == nil {
		if err := opened.close(); err != nil {
			return err
		}
		if r.isSoleVoter(state) {
			return fmt.Errorf("no other voter has a copy of the data; if a learner has one, rescue it with "+
				`"revctl snapshot save --without-quorum", and otherwise restore a backup: %w`, cause)
		}
	}
	if r.config.WaitForRepairSource != nil && !r.config.IsFounder {
		if err := r.config.WaitForRepairSource(cause); err != nil {
			return err
		}
	}
	r.config.Logger.Error("data is damaged: setting it aside and fetching a copy from the other members",
		"error", cause, "directory", r.directory.getPath(quarantineName))
	return r.directory.quarantineFiles()
}

// Run drives the replica until ctx ends or the replica fails. Before it returns for ctx, it hands over leadership.
func (r *Replica) Run(ctx context.Context) error {
	r.fileSystem.isEnabled.Store(true)
	failures := make(chan error, 1)
	go func() { failures <- r.node.Run() }()
	ticker := time.NewTicker(TickInterval)
	defer ticker.Stop()
	for isRunning := true; isRunning; {
		select {
		case <-ticker.C:
			r.Tick()
			ticker.Reset(r.getTickDelay())
		case <-r.node.GetStopChannel():
			isRunning = false
		case <-ctx.Done():
			r.ResignLeadership()
			r.node.Stop(consensus.ErrStopped)
			isRunning = false
		}
	}
	r.fileSystem.isEnabled.Store(false)
	return r.HandleFailure(<-failures)
}

// ResignLeadership hands leadership to another voter, if this member leads and can do so within an election timeout.
func (r *Replica) ResignLeadership() {
	ctx, cancel := context.WithTimeout(context.Background(), r.config.ElectionTimeout)
	defer cancel()
	r.node.DeclineLeadership()
	// Without a successor, the other members hold an election when the connections close.
	_ = r.MoveLeader(ctx, 0)
}

// HandleFailure prepares the directory for the next Open after consensus has stopped with failure. It returns the
// result of Run.
func (r *Replica) HandleFailure(failure error) error {
	var err error
	switch {
	case errors.Is(failure, consensus.ErrStopped):
		return nil
	case errors.Is(failure, vfs.ErrUnreadable):
		return failure
	case isDamage(failure):
		err = r.directory.markDamaged()
	case errors.Is(failure, consensus.ErrLogRolledBack):
		err = consensus.RecordDataLoss(r.log)
	case errors.Is(failure, consensus.ErrIncarnationSuperseded):
		err = r.log.SetComplete(false)
	case errors.Is(failure, consensus.ErrLogAbandoned):
		return fmt.Errorf("%w. Its files are kept. To save its writes, start it where no other member reaches it, and run: "+
			"revctl snapshot save --without-quorum. To rejoin, move its data directory away", failure)
	case errors.Is(failure, consensus.ErrStateBlocksSnapshot):
		err = r.machine.dropState()
	default:
		return failure
	}
	if err != nil {
		return errors.Join(failure, err)
	}
	return fmt.Errorf("%w: %w", ErrReopen, failure)
}

// Close releases the files. Run must have returned.
func (r *Replica) Close() error {
	var errs []error
	if r.machine != nil {
		errs = append(errs, r.machine.close())
	}
	if r.log != nil {
		errs = append(errs, r.log.Close())
	}
	if r.node == nil {
		r.machine, r.log = nil, nil
	}
	return errors.Join(errs...)
}

// GetConsensus returns the consensus node, for a simulation to drive.
func (r *Replica) GetConsensus() *consensus.Node { return r.node }

// GetStore returns the state machine, for reads.
func (r *Replica) GetStore() *mvcc.Store { return r.machine.store }

// GetAdmission returns the controller of all work on this member.
func (r *Replica) GetAdmission() *admission.Controller { return r.config.Admission }

// GetHub returns the source of watch events.
func (r *Replica) GetHub() *watch.Hub { return r.hub }

// Receive implements transport.Handler.
func (r *Replica) Receive(from uint64, messages [][]byte) { r.node.Receive(from, messages) }

// AcquireSnapshot implements snapshot.Provider. If no checkpoint has reached minIndex, it starts one and fails, and
// the receiver asks again.
func (r *Replica) AcquireSnapshot(_ context.Context, minIndex uint64) (storage.Snapshot, error) {
	if r.supervisor.divergence.isUnconfirmed.Load() {
		// The receiver would count as a confirmation.
		return nil, fmt.Errorf("member %s has a state hash that no majority confirms", r.config.Name)
	}
	if !r.node.RequestCheckpoint(minIndex) {
		return nil, fmt.Errorf("member %s has no checkpoint at or after index %d yet", r.config.Name, minIndex)
	}
	return r.machine.acquireSnapshot()
}
