package replica

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/consensus/membership"
	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
)

// proposalRetryTimeout bounds the repetitions of a write.
const proposalRetryTimeout = 5 * time.Second

// clientErrors maps the errors of consensus to those that etcd clients recognize.
var clientErrors = map[error]error{
	consensus.ErrOverloaded:        rpctypes.ErrGRPCRequestTooManyRequests,
	consensus.ErrNoLeader:          rpctypes.ErrGRPCNoLeader,
	consensus.ErrUnknownOutcome:    rpctypes.ErrGRPCTimeout,
	consensus.ErrStopped:           rpctypes.ErrGRPCStopped,
	consensus.ErrNotLeader:         rpctypes.ErrGRPCNotLeader,
	consensus.ErrBadTransferee:     rpctypes.ErrGRPCBadLeaderTransferee,
	membership.ErrMemberNotFound:   rpctypes.ErrGRPCMemberNotFound,
	membership.ErrMemberExists:     rpctypes.ErrGRPCMemberExist,
	membership.ErrPeerURLExists:    rpctypes.ErrGRPCPeerURLExist,
	membership.ErrNotLearner:       rpctypes.ErrGRPCMemberNotLearner,
	membership.ErrLearnerBehind:    rpctypes.ErrGRPCLearnerNotReady,
	membership.ErrQuorumEndangered: rpctypes.ErrGRPCMemberNotEnoughStarted,
	membership.ErrTooManyVoters:    grpcstatus.Error(codes.FailedPrecondition, membership.ErrTooManyVoters.Error()),
}

func convertError(err error) error {
	if converted, found := clientErrors[err]; found {
		return converted
	}
	return err
}

// awaitResult starts an asynchronous request and waits for its callback, at most until the deadline of a relayed call.
func awaitResult[Value any](ctx context.Context, start func(context.Context, func(Value, error))) (Value, error) {
	type result struct {
		value Value
		err   error
	}
	return deadline.RunWait(ctx, func(ctx context.Context) (value Value, err error) {
		results := make(chan result, 1)
		start(ctx, func(value Value, err error) { results <- result{value, err} })
		select {
		case received := <-results:
			return received.value, convertError(received.err)
		case <-ctx.Done():
			if errors.Is(context.Cause(ctx), status.ErrReadStalled) {
				return value, status.ErrReadStalled
			}
			return value, ctx.Err()
		}
	})
}

// Execute appends command to the log and returns its result once this member has applied it.
func (r *Replica) Execute(ctx context.Context, command []byte) (mvcc.Result, error) {
	return awaitResult(ctx, func(ctx context.Context, callback func(mvcc.Result, error)) {
		r.QueueProposal(ctx, command, callback)
		r.FlushProposals()
	})
}

// FlushProposals sends the commands of QueueProposal to the leader, together.
func (r *Replica) FlushProposals() { r.node.FlushProposals() }

// QueueProposal starts what Execute does. It calls callback exactly once, and that must not block.
func (r *Replica) QueueProposal(caller status.Caller, command []byte, callback func(mvcc.Result, error)) {
	r.proposeUntil(r.config.Clock.ReadMonotonic()+proposalRetryTimeout, caller, command, callback)
}

// proposeUntil repeats a command that the put limit has refused, if the limit rises before the monotonic endTime.
func (r *Replica) proposeUntil(
	endTime time.Duration, caller status.Caller, command []byte, callback func(mvcc.Result, error),
) {
	err := r.checkWritable()
	if err != nil {
		callback(mvcc.Result{}, err)
		return
	}
	limitBytes := r.GetStore().GetPutUsage().LimitBytes
	r.node.QueueProposal(caller, command, mvcc.EstimateCommandBytes(command), func(value any, err error) {
		result, _ := value.(*mvcc.Result)
		switch {
		case err != nil:
			callback(mvcc.Result{}, convertError(err))
		case r.supervisor.divergence.isUnconfirmed.Load():
			callback(mvcc.Result{}, convertError(consensus.ErrUnknownOutcome))
		case errors.Is(result.Err, mvcc.ErrPutLimit) && r.config.Clock.ReadMonotonic() < endTime:
			resume := func(isRaised bool) {
				switch callerErr := caller.Err(); {
				case callerErr != nil:
					callback(mvcc.Result{}, callerErr)
				case isRaised:
					r.proposeUntil(endTime, caller, command, callback)
					r.FlushProposals()
				default:
					callback(mvcc.Result{Err: mvcc.ErrPutLimit}, nil)
				}
			}
			if !r.putRetries.tryAdd(refusedPut{client: admission.GetClient(caller), limitBytes: limitBytes, commandBytes: len(command), resume: resume}) {
				callback(mvcc.Result{}, rpctypes.ErrGRPCRequestTooManyRequests)
			}
		default:
			callback(*result, nil)
		}
	})
}

func (r *Replica) checkWritable() error {
	switch {
	case r.supervisor.isQuorumStalled.Load():
		return rpctypes.ErrGRPCNoSpace
	case r.fileSystem.isWaiting():
		return status.ErrWriteNotSent // The other members can still write.
	default:
		return nil
	}
}

// WaitForReadIndex returns once the store reflects every write that was acknowledged before the call.
func (r *Replica) WaitForReadIndex(ctx context.Context) error {
	if r.fileSystem.isWaiting() {
		// Apply may be waiting for space too. The client then retries on another member.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeoutCause(ctx, r.config.ElectionTimeout, status.ErrReadStalled)
		defer cancel()
	}
	_, err := awaitResult(ctx, func(ctx context.Context, callback func(any, error)) {
		r.node.RequestReadBarrier(ctx, func(err error) { callback(nil, err) })
	})
	return err
}

// GetStatus returns the member's state without blocking.
func (r *Replica) GetStatus() status.Status {
	current := r.node.GetStatus()
	member, isMember := current.Membership.FindMember(r.config.MemberID)
	result := status.Status{
		ClusterID:          r.config.ClusterID,
		MemberID:           r.config.MemberID,
		LeaderID:           current.LeaderID,
		Term:               current.Term,
		CommitIndex:        current.CommitIndex,
		AppliedIndex:       current.AppliedIndex,
		IsStarting:         !r.supervisor.startup.isServing.Load() && !current.IsLeaderOverdue,
		IsStalled:          r.fileSystem.isWaiting(),
		IsBandwidthLimited: r.supervisor.link.isNeeded.Load(),
		IsLearner:          member.IsLearner,
		IsServing:          r.supervisor.isServing() && isMember && !current.IsStopped,

		IsBehind:          current.Verdict.IsBehind(r.config.Clock.ReadMonotonic()),
		SlowCause:         current.Verdict.Cause.String(),
		ShedsClients:      current.Verdict.ShedsClients,
		IsHashUnconfirmed: r.supervisor.divergence.isUnconfirmed.Load(),
	}
	if problems := r.supervisor.problems.Load(); problems != nil {
		result.Problems = *problems
	}
	return result
}

// GetShedEpoch returns zero unless this member sheds its clients. It rises when the voters that remain for them change.
func (r *Replica) GetShedEpoch() uint64 {
	if verdict := r.node.GetStatus().Verdict; verdict.ShedsClients {
		return verdict.Epoch
	}
	return 0
}

// GetUsage describes the member's files.
func (r *Replica) GetUsage() status.Usage {
	view := r.getClusterView()
	return status.Usage{
		StorageBytes:   r.machine.getStats().DiskBytes,
		LogBytes:       r.log.GetDiskBytes(),
		ErasedRevision: r.supervisor.erasedRevision.Load(),
		IsClusterFull:  view.isClusterFull(),
		IsMemoryFull:   view.isAnyVoterMemoryFull(),

		NeedsObsoleteSpace: r.supervisor.needsObsoleteSpace.Load(),
	}
}
