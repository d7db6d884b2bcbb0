package upstream

import (
	"context"
	"errors"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/status"
)

// maxCallAttempts bounds the sessions on which one call is tried.
const maxCallAttempts = 4

var errSessionEnded = grpcstatus.Error(codes.Unavailable, "revstore: the connection to the upstream server has ended")

// runCall runs call on the current session. It repeats it on another if the server refused it unexecuted or, with
// isIdempotent, was unavailable in any way.
func (l *Link) runCall(ctx context.Context, isIdempotent bool, call func(*Session) error) error {
	for attemptCount := 1; ; attemptCount++ {
		session, err := l.acquireSession(ctx)
		if err != nil {
			return err
		}
		session.callCount.Add(1)
		err = convertError(ctx, call(session))
		session.callCount.Add(-1)
		switch {
		case attemptCount == maxCallAttempts:
			return err
		case errors.Is(err, status.ErrWriteNotSent):
			// A member whose disk is full refuses writes, but keeps its subscriptions.
			session.endSession(err)
		case isIdempotent && grpcstatus.Code(err) == codes.Unavailable:
			select {
			case <-session.Context.Done():
			case <-time.After(deltapb.HeartbeatInterval):
			}
		default:
			return err
		}
	}
}

// acquireSession is WaitForSession with a timeout, whose error makes clientv3 repeat any request.
func (l *Link) acquireSession(ctx context.Context) (*Session, error) {
	session := l.current.Load().session
	if session.isOpen() {
		return session, nil
	}
	ctx, cancel := context.WithTimeoutCause(ctx, connectTimeout, status.ErrWriteNotSent)
	defer cancel()
	return l.WaitForSession(ctx)
}

// convertError keeps a closed connection from looking like a cancellation by the caller, which clientv3 never retries.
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
