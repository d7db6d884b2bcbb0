package migrate

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/migrationpb"
)

const (
	// maxLag is how far the copy may be behind when etcd is fenced.
	maxLag               = time.Second
	revisionPollInterval = 2 * time.Millisecond
)

func (s *session) cutOver(ctx context.Context) error {
	// Copying the leases twice leaves only the steps for the changed ones to the outage.
	err := runStages(ctx, s.catchUp, s.verifyKeys, s.copyLeases, s.checkDirectRenewals, s.copyAccess, s.catchUp)
	if err != nil {
		return err
	}
	startTime := time.Now()
	err = runStages(ctx, s.stopForwardedWrites, s.raiseCutoverFence, s.waitForEtcdRevision)
	if err == nil {
		fencedRevision := s.getState().Revision
		// The fence does not stop changes of users and roles.
		err = runStages(ctx, s.copyLeases, s.copyAccess, func(ctx context.Context) error {
			return s.verifyCutoverFence(ctx, fencedRevision)
		})
	}
	if err == nil {
		err = s.applyStep(ctx, &migrationpb.Step{Phase: migrationpb.Phase_PHASE_COMPLETED})
	}
	if err == nil {
		s.ReportProgress("Cut over at revision %d. Writes waited for %s.",
			s.getState().CutoverRevision, time.Since(startTime).Round(time.Millisecond))
	}
	return err
}

func runStages(ctx context.Context, stages ...func(context.Context) error) (err error) {
	for index := 0; index < len(stages) && err == nil; index++ {
		err = stages[index](ctx)
	}
	return err
}

// catchUp returns once the copy is less than maxLag behind. It fails if the lag has not shrunk for RetryTimeout.
func (s *session) catchUp(ctx context.Context) error {
	for minLag, progressTime := time.Duration(math.MaxInt64), time.Now(); ; {
		startTime := time.Now()
		err := s.waitForEtcdRevision(ctx)
		lag := time.Since(startTime)
		switch {
		case err != nil || lag < maxLag:
			return err
		case lag < minLag:
			minLag, progressTime = lag, time.Now()
		case time.Since(progressTime) > s.RetryTimeout:
			return status.Errorf(codes.DeadlineExceeded, "the copy stays %s behind etcd, expected under %s; reduce the writes to etcd",
				lag.Round(time.Millisecond), maxLag)
		}
	}
}

// waitForEtcdRevision returns once the store has every write that etcd acknowledged before the call. It fails if no
// event is copied for RequestTimeout.
func (s *session) waitForEtcdRevision(ctx context.Context) error {
	state := s.getState()
	header, err := s.etcd.readHeader(ctx)
	if err != nil {
		return err
	}
	if header.Revision < state.Revision {
		return newRevisionError(header.Revision, state.Revision)
	}
	for progressTime := time.Now(); ctx.Err() == nil; time.Sleep(revisionPollInterval) {
		previous := state
		state = s.getState()
		switch {
		case state.Phase != migrationpb.Phase_PHASE_LOADING && state.Revision >= header.Revision:
			return nil
		case state.Phase == migrationpb.Phase_PHASE_LOADING || state != previous: // Each call of a load has a timeout.
			progressTime = time.Now()
		case time.Since(progressTime) > s.RequestTimeout:
			return status.Errorf(codes.DeadlineExceeded, "%s has sent no event after revision %d for %s, expected revision %d",
				s.etcd.name, state.Revision, s.RequestTimeout, header.Revision)
		}
	}
	return ctx.Err()
}
