package migrate

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

const retryInterval = 500 * time.Millisecond

var (
	// ErrCompleted reports that revstore has replaced etcd.
	ErrCompleted = errors.New("the migration is completed")
	// errSuperseded reports that another process has started an epoch.
	errSuperseded = errors.New(`another "revctl migrate" has taken over`)
)

// Migrator runs one command. Each command repeats its work after a failure of a server or connection, until its
// context ends.
type Migrator struct {
	Store grpc.ClientConnInterface
	// EtcdEndpoints are URLs that the members can reach too.
	EtcdEndpoints  []string
	EtcdTLS        *tls.Config
	RequestTimeout time.Duration
	// WorkDirectory holds a snapshot of etcd during a load.
	WorkDirectory  string
	ReportProgress func(format string, arguments ...any)

	// epoch is the last one that this process has tried to start.
	epoch uint32
	// fencePrefix is the upper half of the id of the new cluster.
	fencePrefix uint64
	// mayBeFenced is set from the request for a fence until its removal.
	mayBeFenced bool
}

// FollowEtcd keeps the store a current copy of etcd. It returns nil once another process has taken over.
func (m *Migrator) FollowEtcd(ctx context.Context) error {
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
	if errors.Is(err, errSuperseded) || errors.Is(err, ErrCompleted) && m.epoch != 0 {
		return nil
	}
	return err
}

// CutOver completes the copy, verifies it, fences etcd and makes the store serve clients.
func (m *Migrator) CutOver(ctx context.Context) error {
	err := m.repeatSessions(ctx, func(s *session) error { return s.copyWhile(ctx, s.cutOver) })
	if errors.Is(err, ErrCompleted) {
		return nil
	}
	if err != nil && m.mayBeFenced {
		abortCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), m.RequestTimeout)
		defer cancel()
		abortErr := m.AbortCutover(abortCtx)
		if errors.Is(abortErr, ErrCompleted) {
			return nil
		} else if abortErr != nil {
			err = fmt.Errorf("%w; etcd may refuse writes until the cutover is repeated or aborted: %w", err, abortErr)
		}
	}
	return err
}

// AbortCutover stops every other command, and makes etcd accept writes again.
func (m *Migrator) AbortCutover(ctx context.Context) error {
	return m.repeatSessions(ctx, nil)
}

// repeatSessions calls run, unless it is nil, in a new epoch and on the next member of etcd after each transient error.
func (m *Migrator) repeatSessions(ctx context.Context, run func(*session) error) error {
	for attemptIndex := 0; ; attemptIndex++ {
		err := m.runSession(ctx, m.EtcdEndpoints[attemptIndex%len(m.EtcdEndpoints)], run)
		switch status.Code(err) {
		case codes.Aborted: // The next session finds the cause in the state.
		case codes.Unavailable, codes.DeadlineExceeded, codes.ResourceExhausted, codes.OutOfRange, codes.Canceled, codes.Internal:
			if ctx.Err() == nil {
				m.ReportProgress("Retrying after an error: %v", err)
			}
		default:
			return err
		}
		select {
		case <-ctx.Done():
			return errors.Join(ctx.Err(), err)
		case <-time.After(retryInterval):
		}
	}
}

// runSession uses one member of etcd, because a member lists leases from its own state.
func (m *Migrator) runSession(ctx context.Context, etcdEndpoint string, run func(*session) error) error {
	etcd, err := upstream.DialEtcd([]string{etcdEndpoint}, m.EtcdTLS)
	if err != nil {
		return err
	}
	defer etcd.Close()
	s := &session{
		Migrator: m, copiedLeases: map[int64]bool{},
		etcd:  connection{etcd.ActiveConnection(), "etcd " + etcdEndpoint, m.RequestTimeout},
		store: connection{m.Store, "new cluster", m.RequestTimeout},
	}
	state, err := migrationpb.NewMigrationClient(s.store).GetState(ctx, &migrationpb.GetStateRequest{})
	s.state.Store(state)
	switch {
	case status.Code(err) == codes.Unimplemented:
		return errors.New("the new cluster has no Migration service; it is etcd, or a revstore that needs an upgrade")
	case err != nil:
		return err
	case state.Phase == migrationpb.Phase_PHASE_COMPLETED:
		return ErrCompleted
	case m.epoch != 0 && state.Epoch > m.epoch:
		return cmp.Or(s.removeEarlierFences(ctx), errSuperseded)
	case run == nil && state.Epoch == 0:
		return errors.New("no migration to this cluster was started")
	}
	err = s.startEpoch(ctx)
	if err != nil || run == nil {
		return err
	}
	return run(s)
}
