package migrate

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

const (
	retryInterval = 500 * time.Millisecond
	// minAttemptCount keeps a long attempt from using up Migrator.RetryTimeout.
	minAttemptCount = 3
)

var (
	// ErrCompleted reports that revstore has replaced etcd.
	ErrCompleted = errors.New("the migration is completed")
	// errSuperseded reports that another process has started an epoch.
	errSuperseded = errors.New(`another "revctl migrate" has taken over`)
	// errRetryTimeout reports that transient errors have lasted for Migrator.RetryTimeout.
	errRetryTimeout = errors.New("every attempt has failed")
)

// Migrator runs one command. Each command repeats its work after a failure of a server or connection.
type Migrator struct {
	StoreEndpoints []string
	StoreTLS       *tls.Config
	// EtcdEndpoints are URLs that the members can reach too.
	EtcdEndpoints []string
	EtcdTLS       *tls.Config
	// StoreTLSFiles and EtcdTLSFiles are the sources of the two configurations, and are read again for each handshake.
	StoreTLSFiles, EtcdTLSFiles transport.TLSInfo
	// With authentication, these or the certificates must name a user with the root role.
	StoreLogin, EtcdLogin upstream.Login
	// DialTimeout bounds the wait for the endpoints that checkEndpoints cannot reach.
	DialTimeout    time.Duration
	RequestTimeout time.Duration
	// RetryTimeout is the time after a first failure from which a cutover or an abort starts no further attempt.
	RetryTimeout time.Duration
	// WorkDirectory holds a snapshot of etcd during a load.
	WorkDirectory  string
	ReportProgress func(format string, arguments ...any)

	// ownerID marks the epochs of this process.
	ownerID uint64
	// lastState is the state in which this process last started an epoch, or else the first state that it has read.
	lastState *migrationpb.State
	// hasStartedEpoch is set once an epoch is known to have had ownerID.
	hasStartedEpoch bool
	// sessionCount selects the member of etcd for the next session.
	sessionCount        int
	hasCheckedEndpoints bool
	// isFollowing exempts the command from RetryTimeout.
	isFollowing bool
	// mayBeFenced is set from the request for PHASE_FENCING until the removal of the fence.
	mayBeFenced bool
}

// FollowEtcd keeps the store a current copy of etcd. It returns nil once another process has taken over.
func (m *Migrator) FollowEtcd(ctx context.Context) error {
	m.isFollowing = true
	err := m.repeatSessions(ctx, func(s *session) error {
		return s.copyWhile(ctx, func(ctx context.Context) error {
			err := s.catchUp(ctx)
			if err != nil {
				return err
			}
			m.ReportProgress(`Following etcd at revision %d. Move its clients to revstore, then run "revctl migrate cutover".`, s.getState().Revision)
			return s.copyCompactions(ctx)
		})
	})
	if errors.Is(err, errSuperseded) || errors.Is(err, ErrCompleted) && m.hasStartedEpoch {
		return nil
	}
	return err
}

// CutOver completes the copy, verifies it, fences etcd, makes the store serve clients, and ends etcd's quorum.
func (m *Migrator) CutOver(ctx context.Context) error {
	err := m.repeatSessions(ctx, func(s *session) error { return s.copyWhile(ctx, s.cutOver) })
	abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), m.RequestTimeout)
	defer cancel()
	if err != nil && !errors.Is(err, ErrCompleted) && m.mayBeFenced {
		switch abortErr := m.AbortCutover(abortCtx); {
		case errors.Is(abortErr, ErrCompleted):
			ctx, err = abortCtx, nil
		case abortErr != nil:
			err = fmt.Errorf("%w; etcd may refuse writes until the cutover is repeated or aborted: %w", err, abortErr)
		}
	}
	if err != nil && !errors.Is(err, ErrCompleted) {
		return err
	}
	err = m.repeatAttempts(ctx, func(s *session) error { return s.retireEtcd(ctx) })
	if errors.Is(err, errRetryTimeout) {
		return fmt.Errorf("the new cluster serves its clients, but etcd may still confirm renewals; stop etcd, or repeat the cutover "+
			"with all of its members in --from: %w", err)
	}
	return err
}

// AbortCutover stops every other command, and makes etcd accept writes again.
func (m *Migrator) AbortCutover(ctx context.Context) error {
	return m.repeatSessions(ctx, nil)
}

// repeatSessions calls run, unless it is nil, in a new epoch after each transient error.
func (m *Migrator) repeatSessions(ctx context.Context, run func(*session) error) error {
	m.ownerID = cmp.Or(m.ownerID, max(rand.Uint64(), 1))
	return m.repeatAttempts(ctx, func(s *session) error { return s.runEpoch(ctx, run) })
}

// repeatAttempts calls run with new connections after each transient error.
func (m *Migrator) repeatAttempts(ctx context.Context, run func(*session) error) error {
	var endTime time.Time
	for attemptCount := 1; ; attemptCount++ {
		err := m.runSession(ctx, run)
		switch status.Code(err) {
		case codes.Aborted: // The next session finds the cause in the state.
		case codes.Unavailable, codes.DeadlineExceeded, codes.ResourceExhausted, codes.OutOfRange, codes.Canceled,
			codes.Internal, codes.Unauthenticated:
			if ctx.Err() == nil {
				m.ReportProgress("Retrying after an error: %v", err)
			}
		default:
			return err
		}
		if attemptCount == 1 {
			endTime = time.Now().Add(m.RetryTimeout)
		}
		if !m.isFollowing && attemptCount >= minAttemptCount && time.Now().After(endTime) {
			return fmt.Errorf("%w for %s: %w", errRetryTimeout, m.RetryTimeout, err)
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(retryInterval):
		}
	}
}

// runEpoch starts the next epoch, unless another process has taken over, and calls run, which is nil for an abort.
func (s *session) runEpoch(ctx context.Context, run func(*session) error) error {
	state, isAbort := s.getState(), run == nil
	if state.OwnerId == s.ownerID {
		s.hasStartedEpoch = true // The response to that step can have been lost.
	}
	if s.lastState == nil || state.OwnerId == s.ownerID {
		s.lastState = state
	}
	switch {
	case state.Phase == migrationpb.Phase_PHASE_COMPLETED:
		return ErrCompleted
	case s.hasStartedEpoch && state.Epoch > s.lastState.Epoch:
		return cmp.Or(s.removeEarlierFences(ctx), errSuperseded)
	// The earlier process may start more epochs until this one has started its first. An abort also ends a concurrent start.
	case !s.hasStartedEpoch && state.OwnerId != s.lastState.OwnerId && !isAbort:
		return errSuperseded
	case isAbort && state.Epoch == 0:
		return errors.New("no migration to this cluster was started")
	}
	err := s.checkNotRetired(ctx)
	if err == nil {
		// An abort must be able to remove the fence from an etcd of any version.
		err = s.checkEndpoints(ctx, !isAbort)
	}
	var access [][]byte
	if err == nil && !isAbort {
		// From the first epoch on, the members forward calls as root, so they must check their clients.
		access, err = s.readAccessChange(ctx)
	}
	if err == nil {
		err = s.startEpoch(ctx, access)
	}
	if err != nil || isAbort {
		return err
	}
	return run(s)
}
