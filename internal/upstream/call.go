package upstream

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// MaxCallAttempts bounds the sessions on which one call is tried.
	MaxCallAttempts = 4
	// retryPeriod is the time from the start of a call in which a refusal is retried. Without it, each proxy of a chain
	// would multiply the duration of a failing call.
	retryPeriod = ConnectTimeout + silenceTimeout
)

// ErrSessionEnded fails a call whose connection was closed.
var ErrSessionEnded = grpcstatus.Error(codes.Unavailable, "revstore: the connection to the upstream server has ended")

// RunCall runs call on the current session. It repeats it on another if the server refused it unexecuted or, with
// isIdempotent, was unavailable in any way.
func (l *FailoverClient) RunCall(ctx context.Context, isIdempotent bool, call func(*Session) error) error {
	return l.runAttempts(ctx, isIdempotent, false, call)
}

// RunRequest is RunCall for a call with request. A linearizable read waits for another session only until its deadline.
func (l *FailoverClient) RunRequest(
	ctx context.Context, request any, isIdempotent bool, call func(*Session) error,
) error {
	return l.runAttempts(ctx, isIdempotent, isIdempotent && needsQuorum(request), call)
}

func (l *FailoverClient) runAttempts(
	ctx context.Context, isIdempotent, isLinearizableRead bool, call func(*Session) error,
) error {
	retryEndTime := time.Now().Add(min(retryPeriod, deadline.GetTimeout(ctx)))
	for attemptCount := 1; ; attemptCount++ {
		session, err := l.acquireAttemptSession(ctx, isLinearizableRead && attemptCount > 1)
		if err != nil {
			return err
		}
		err = session.runAttempt(ctx, isIdempotent, call)
		canRetryRefusal := time.Now().Before(retryEndTime)
		switch {
		case attemptCount == MaxCallAttempts:
			return err
		case errors.Is(err, status.ErrWriteNotSent):
			wasOpen := session.isOpen()
			// A member whose disk is full refuses writes, but keeps its subscriptions.
			session.endSession(err)
			if wasOpen && !canRetryRefusal {
				return err
			}
		case isIdempotent && grpcstatus.Code(err) == codes.Unavailable && !errors.Is(err, rpctypes.ErrGRPCTimeout):
			select {
			case <-session.Context.Done():
			case <-time.After(deltapb.HeartbeatInterval):
				// A server that is a proxy has made its own attempts.
				if !canRetryRefusal || session.state.Load().GetHopCount() > 0 {
					return err
				}
			}
		default:
			return err
		}
	}
}

func (l *FailoverClient) acquireAttemptSession(ctx context.Context, endsAtDeadline bool) (*Session, error) {
	if endsAtDeadline {
		return deadline.RunWait(ctx, l.AcquireSession)
	}
	return l.AcquireSession(ctx)
}

func (s *Session) runAttempt(ctx context.Context, isIdempotent bool, call func(*Session) error) (err error) {
	s.callCount.Add(1)
	defer s.callCount.Add(-1)
	if !isIdempotent {
		err = s.waitUntilResponsive(ctx)
	}
	err = cmp.Or(err, context.Cause(ctx))
	if err != nil {
		return err
	}
	err = ConvertError(ctx, call(s))
	s.liveness.hasTimedOut.Store(errors.Is(err, rpctypes.ErrGRPCTimeout))
	return err
}

// AcquireSession is WaitForSession with a timeout, whose error makes clientv3 repeat any request.
func (l *FailoverClient) AcquireSession(ctx context.Context) (*Session, error) {
	session := l.current.Load().session
	if session.isOpen() {
		return session, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, ConnectTimeout, status.ErrWriteNotSent)
	defer cancel()
	return l.WaitForSession(ctx)
}

// ConvertError keeps a closed connection from looking like a cancellation, after which clientv3 repeats even a write
// unless its own context has ended.
func ConvertError(ctx context.Context, err error) error {
	switch code := grpcstatus.Code(err); {
	case code == codes.Canceled && ctx.Err() == nil:
		return ErrSessionEnded
	case code == codes.Unavailable && strings.Contains(err.Error(), errSecondConnection.Error()):
		// gRPC needs a new connection only for a call that it has not sent, or that a stopping server has not accepted.
		return status.ErrWriteNotSent
	default:
		return err
	}
}

// IsQueuedCallExpired reports whether a call that has waited since startTime must fail without an attempt. That
// requires an outage of retryPeriod or a timeout on a stalled session, so that a change of the server or a slow barrier
// does not fail the whole queue.
func (l *FailoverClient) IsQueuedCallExpired(startTime time.Time) bool {
	if time.Since(startTime) < retryPeriod {
		return false
	}
	session := l.current.Load().session
	return time.Duration(readMonotonicNanos()-l.leaderTime.Load()) >= retryPeriod ||
		session.isOpen() && session.liveness.isStalled.Load() && session.liveness.hasTimedOut.Load()
}

// RunStream is RunCall with one attempt.
func (l *FailoverClient) RunStream(ctx context.Context, call func(*Session) error) error {
	session, err := l.AcquireSession(ctx)
	if err != nil {
		return err
	}
	session.callCount.Add(1)
	defer session.callCount.Add(-1)
	return call(session)
}

// needsQuorum reports whether a member waits for a read barrier before it answers request, which writes nothing.
func needsQuorum(request any) bool {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return !request.GetSerializable()
	case *pb.TxnRequest:
		ops := slices.Concat(request.Success, request.Failure)
		return len(ops) == 0 ||
			slices.ContainsFunc(ops, func(op *pb.RequestOp) bool { return needsQuorum(op.GetRequestRange()) })
	case *pb.MemberListRequest:
		return request.Linearizable
	case *pb.StatusRequest, *pb.HashKVRequest, *pb.AuthenticateRequest:
		return false
	default:
		return true
	}
}
