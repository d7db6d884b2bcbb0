package upstream

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// maxCallAttempts bounds the sessions on which one call is tried.
	maxCallAttempts = 4
	// retryPeriod is the time from the start of a call in which a refusal is retried. Without it, each proxy of a chain
	// would multiply the duration of a failing call.
	retryPeriod = connectTimeout + silenceTimeout
)

var errSessionEnded = grpcstatus.Error(codes.Unavailable, "revstore: the connection to the upstream server has ended")

// runCall runs call on the current session. It repeats it on another if the server refused it unexecuted or, with
// isIdempotent, was unavailable in any way.
func (l *FailoverClient) runCall(ctx context.Context, isIdempotent bool, call func(*Session) error) error {
	startTime := time.Now()
	for attemptCount := 1; ; attemptCount++ {
		session, err := l.acquireSession(ctx)
		if err != nil {
			return err
		}
		err = session.runAttempt(ctx, isIdempotent, call)
		canRetryRefusal := time.Since(startTime) < retryPeriod
		switch {
		case attemptCount == maxCallAttempts:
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

// runUnaryCall is runCall for a call with request. Each server starts its own timeout, so a linearizable read whose
// first session has ended fails txnTimeout after its start. That requires hasLostQuorum, since a large response can
// take longer on a slow link.
func (l *FailoverClient) runUnaryCall(
	ctx context.Context, request any, isIdempotent bool, call func(context.Context, *Session) error,
) error {
	if !isIdempotent || !needsQuorum(request) {
		return l.runCall(ctx, isIdempotent, func(session *Session) error { return call(ctx, session) })
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stopTimer := l.startReadTimer(cancel)
	defer stopTimer()
	return l.runCall(ctx, true, func(session *Session) error { return convertReadTimeout(ctx, call(ctx, session)) })
}

// startReadTimer calls cancel once txnTimeout has passed, the current session has ended, and hasLostQuorum is true.
func (l *FailoverClient) startReadTimer(cancel context.CancelCauseFunc) (stopTimer func()) {
	var isStopped atomic.Bool
	firstSession := l.current.Load().session
	timer := time.AfterFunc(txnTimeout, func() {
		for ; !isStopped.Load(); time.Sleep(deltapb.HeartbeatInterval) {
			if !firstSession.isOpen() && l.hasLostQuorum() {
				cancel(rpctypes.ErrGRPCTimeout)
				return
			}
		}
	})
	return func() {
		isStopped.Store(true)
		timer.Stop()
	}
}

// convertReadTimeout replaces an err that is not nil if startReadTimer has canceled ctx.
func convertReadTimeout(ctx context.Context, err error) error {
	if err != nil && errors.Is(context.Cause(ctx), rpctypes.ErrGRPCTimeout) {
		return rpctypes.ErrGRPCTimeout
	}
	return err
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
	err = convertError(ctx, call(s))
	s.liveness.hasTimedOut.Store(errors.Is(err, rpctypes.ErrGRPCTimeout))
	return err
}

// acquireSession is WaitForSession with a timeout, whose error makes clientv3 repeat any request.
func (l *FailoverClient) acquireSession(ctx context.Context) (*Session, error) {
	session := l.current.Load().session
	if session.isOpen() {
		return session, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, status.ErrWriteNotSent)
	defer cancel()
	return l.WaitForSession(ctx)
}

// convertError keeps a closed connection from looking like a cancellation, after which clientv3 repeats even a write
// unless its own context has ended.
func convertError(ctx context.Context, err error) error {
	switch code := grpcstatus.Code(err); {
	case code == codes.Canceled && ctx.Err() == nil:
		return errSessionEnded
	case code == codes.Unavailable && strings.Contains(err.Error(), errSecondConnection.Error()):
		// gRPC needs a new connection only for a call that it has not sent, or that a stopping server has not accepted.
		return status.ErrWriteNotSent
	default:
		return err
	}
}
