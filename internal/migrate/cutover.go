package migrate

import (
	"context"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/api/migrationpb"
)

const (
	// maxLag is how far the copy may be behind when etcd is fenced.
	maxLag               = time.Second
	revisionPollInterval = 2 * time.Millisecond
	stepLeaseCount       = 10_000
	concurrentLeaseReads = 64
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
		err = s.applyStep(ctx, &migrationpb.Step{Phase: migrationpb.Phase_PHASE_COMPLETED, Leases: s.overdueLeases})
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

// catchUp returns once the copy is less than maxLag behind.
func (s *session) catchUp(ctx context.Context) error {
	for {
		startTime := time.Now()
		err := s.waitForEtcdRevision(ctx)
		if err != nil || time.Since(startTime) < maxLag {
			return err
		}
	}
}

// waitForEtcdRevision returns once the store has every write that etcd acknowledged before the call.
func (s *session) waitForEtcdRevision(ctx context.Context) error {
	state := s.getState()
	header, err := s.etcd.readHeader(ctx)
	if err != nil {
		return err
	}
	if header.Revision < state.Revision {
		return newRevisionError(header.Revision, state.Revision)
	}
	for ; ctx.Err() == nil && (state.Phase == migrationpb.Phase_PHASE_LOADING || state.Revision < header.Revision); state = s.getState() {
		time.Sleep(revisionPollInterval)
	}
	return ctx.Err()
}

// copyLeases gives the store the leases of etcd, which has no watch for them. It reads every TTL, because a client can
// revoke a lease and grant its id again.
func (s *session) copyLeases(ctx context.Context) error {
	stored, err := pb.NewLeaseClient(s.store).LeaseLeases(withLocalReads(ctx), &pb.LeaseLeasesRequest{})
	if err != nil {
		return err
	}
	etcd := pb.NewLeaseClient(s.etcd)
	granted, err := etcd.LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
	if err != nil {
		return err
	}
	var updates []*migrationpb.Lease
	grantedIDs := map[int64]bool{}
	readers, readCtx := errgroup.WithContext(ctx)
	readers.SetLimit(concurrentLeaseReads)
	isOverdue := make([]bool, len(granted.Leases))
	for index, lease := range granted.Leases {
		grantedIDs[lease.ID] = true
		update := &migrationpb.Lease{Id: lease.ID}
		updates = append(updates, update)
		readers.Go(func() error {
			response, err := etcd.LeaseTimeToLive(readCtx, &pb.LeaseTimeToLiveRequest{ID: lease.ID})
			update.TtlSeconds, isOverdue[index] = response.GetGrantedTTL(), response.GetTTL() < 0
			return err
		})
	}
	for _, lease := range stored.Leases {
		if !grantedIDs[lease.ID] {
			updates = append(updates, &migrationpb.Lease{Id: lease.ID})
		}
	}
	err = readers.Wait()
	s.overdueLeases = nil
	for index, lease := range granted.Leases {
		if isOverdue[index] {
			s.overdueLeases = append(s.overdueLeases, &migrationpb.Lease{Id: lease.ID, TtlSeconds: -1})
		}
	}
	updates = slices.DeleteFunc(updates, func(update *migrationpb.Lease) bool {
		return update.TtlSeconds > 0 && update.TtlSeconds == s.copiedLeases[update.Id]
	})
	for _, update := range updates {
		s.copiedLeases[update.Id] = update.TtlSeconds
	}
	for chunk := range slices.Chunk(updates, stepLeaseCount) {
		if err == nil {
			err = s.applyStep(ctx, &migrationpb.Step{Leases: chunk})
		}
	}
	return err
}
