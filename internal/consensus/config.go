package consensus

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/consensus/request"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/wal"
)

// TickInterval is the period at which a Node that is not idle checks its timeouts and publishes its status.
const TickInterval = 10 * time.Millisecond

// The errors of proposals and read barriers.
var (
	ErrOverloaded     = request.ErrOverloaded
	ErrNoLeader       = request.ErrNoLeader
	ErrUnknownOutcome = request.ErrUnknownOutcome
	ErrStopped        = request.ErrStopped
)

var (
	// ErrRemoved reports that this member was removed from the cluster.
	ErrRemoved = errors.New("this member was removed from the cluster")
	// ErrLogRolledBack reports that the leader holds an acknowledgement for entries that the local log lacks.
	ErrLogRolledBack = errors.New("the local log lacks acknowledged entries")
	// ErrIncarnationSuperseded reports that this member has since started on another directory, without taking part in Raft
	// there. It must start again with an incomplete log.
	ErrIncarnationSuperseded = errors.New("this member has since started on another data directory")
	// ErrLogAbandoned reports that the leader's log lacks entries that are committed in the local one.
	ErrLogAbandoned = errors.New("this member has committed entries without which the cluster has continued")
	// ErrStateBlocksSnapshot from StateMachine.FetchSnapshot stops the Node so that its state can be dropped.
	ErrStateBlocksSnapshot = errors.New("the disk has no room for a snapshot beside the outdated state")
	// ErrNotLeader reports a request that only the leader can serve.
	ErrNotLeader = errors.New("not the leader")
	// ErrBadTransferee reports a leadership transfer to a member that is not a voter.
	ErrBadTransferee = errors.New("transferee is not a voter")
)

// Config configures a Node.
type Config struct {
	MemberID uint64
	// State is the encoded State of the state machine's checkpoint, or nil if the state machine is empty.
	State []byte
	// IsStateDropped reports that State is nil because of ErrStateBlocksSnapshot, so that the log's entries may be removed.
	IsStateDropped bool
	// Peers are the members to contact while State is nil.
	Peers        []membership.Member
	Log          *wal.Log
	StateMachine StateMachine
	Network      Network
	Clock        clock.Clock
	// Random supplies process identities and election jitter. It must be seeded differently at every start.
	Random            *rand.Rand
	HeartbeatInterval time.Duration
	ElectionTimeout   time.Duration
	// LeaderPriority and ReadCPUTime are those fields of outlier.Config.
	LeaderPriority int32
	ReadCPUTime    func() time.Duration
	// KeepsClients states that this member refuses no call while it is slow, so it holds no write for such a refusal.
	KeepsClients bool
	// RetainedLogBytes is the size of the log tail kept for members that fall behind.
	RetainedLogBytes int64
	// MinSharedBytes is the size from which a forward is also sent to the other followers. Zero selects the default.
	MinSharedBytes int
	// LargeBacklogBytes is the backlog from which a follower pulls entries from several members. Zero selects the default.
	LargeBacklogBytes int64
	// Memory and Admission bound the pending proposals.
	Memory    membudget.Budget
	Admission *admission.Controller
	// AssumesNoDiskSnapshots lets a majority of members with this setting resume without an attestation.
	AssumesNoDiskSnapshots bool
	// ListForgottenMembers, if not nil, names the members whose addition or promotion is recorded outside the data
	// directory, and is missing from latest.
	ListForgottenMembers func(latest membership.Membership) []string
	// ReceiveGossip is called, without the Node's mutex, with the payload of a peer's Broadcast. It must not retain it.
	ReceiveGossip func(from uint64, payload []byte)
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Network delivers messages to other members. It may drop, delay, duplicate and reorder them.
type Network interface {
	// Send queues a message and does not block: a copy of prefix, followed by payloads, whose bytes never change. It
	// returns false if it dropped the message.
	Send(to uint64, prefix []byte, payloads ...[]byte) bool
	// Flush transmits the messages that Send has queued. It does not block, and is called without the Node's mutex.
	Flush()
	// DiscardQueues drops the messages that are on their way to other members.
	DiscardQueues()
	// SetPeers sets the peer URLs of all other members.
	SetPeers(peerURLs map[uint64][]string, appliedIndex uint64)
}

// Batch is a run of committed commands from one proposer. Every member sees the same batches.
type Batch struct {
	// Index is the log index of the entry. Consecutive batches can share it.
	Index uint64
	// UnixNanos is the leader's wall time, checked against a majority's clocks, or zero for an entry without one.
	UnixNanos int64
	// Elapsed is the time for which the cluster has had a working leader. It never decreases.
	Elapsed time.Duration
	// Commands is empty in the entries by which an idle leader advances time.
	Commands [][]byte
	// FollowsLoss marks the first batch with a time after committed entries may have been lost.
	FollowsLoss bool
	// IsProvisional reports that a later batch has FollowsLoss, so that clients may have seen a lost entry at this index.
	// It can differ between members, and decides only whether the effect of this batch may be shown yet.
	IsProvisional bool
	// IsLocal reports whether this process proposed the commands and waits for their results.
	IsLocal bool
	// Prepared is nil, or the result of StateMachine.PrepareCommands for the whole entry.
	Prepared any
}

// StateMachine is the replicated application. Any error but one from FetchSnapshot stops the Node.
type StateMachine interface {
	// Apply executes batches and returns one result per command of the local batches, in order.
	Apply(batches []Batch) ([]any, error)
	// PrepareCommands does work on the commands of one entry, which may never commit, to shorten Apply. Empty commands are
	// placeholders. The result takes about maxBytes at most. It can be concurrent with every method, and with itself.
	PrepareCommands(commands [][]byte, maxBytes int) any
	// IsUrgentCommand reports whether command is admitted and appended ahead of others. It depends only on command.
	IsUrgentCommand(command []byte) bool
	// GetRevision returns the published revision. It must not block.
	GetRevision() int64
	// EncodeJumpNotice returns a command that, as the first of a Batch with FollowsLoss, keeps the revisions up to revision,
	// which were committed before the loss. It is harmless in any other Batch, and depends only on revision.
	EncodeJumpNotice(revision int64) []byte
	// Checkpoint captures the applied state together with the encoded consensus state. It is never concurrent
	// with Apply. The returned function makes the checkpoint durable and is never concurrent with Maintain.
	Checkpoint(state []byte) (persist func() error)
	// Maintain does one bounded step of background work and reports whether more is pending.
	Maintain() (hasMore bool, err error)
	// FetchSnapshot durably stages a checkpoint of member source at or after minIndex and returns its consensus
	// state. It can be concurrent with every method but InstallSnapshot.
	FetchSnapshot(ctx context.Context, source, minIndex uint64) (state []byte, err error)
	// InstallSnapshot durably replaces the state with the staged checkpoint. Only PrepareCommands is concurrent with it.
	// isProvisional is that field of the checkpoint's last Batch.
	InstallSnapshot(isProvisional bool) error
}
