package migrate

import (
	"context"
	"fmt"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/migrationpb"
)

const (
	stepLeaseCount       = 10_000
	concurrentLeaseReads = 64
	// maxLeaseListAttempts lets a balancer that selects a member for each call reach one of them twice.
	maxLeaseListAttempts = 16
)

// copyLeases gives the store the leases of etcd, which has no watch for them. It reads every TTL, because a client can
// revoke a lease and grant its id again. An overdue lease is copied too: a deposed leader reports outdated deadlines,
// and the next leader restarts every lease and confirms its renewals.
func (s *session) copyLeases(ctx context.Context) error {
	stored, err := pb.NewLeaseClient(s.store).LeaseLeases(withLocalReads(ctx), &pb.LeaseLeasesRequest{})
	if err != nil {
		return err
	}
	granted, err := s.listEtcdLeases(ctx)
	if err != nil {
		return err
	}
	var updates []*migrationpb.Lease
	grantedIDs := map[int64]bool{}
	readers, readCtx := errgroup.WithContext(ctx)
	readers.SetLimit(concurrentLeaseReads)
	for _, lease := range granted {
		grantedIDs[lease.ID] = true
		update := &migrationpb.Lease{Id: lease.ID}
		updates = append(updates, update)
		readers.Go(func() (err error) {
			update.TtlSeconds, err = s.readGrantedTTL(readCtx, lease.ID)
			return err
		})
	}
	for _, lease := range stored.Leases {
		if !grantedIDs[lease.ID] {
			updates = append(updates, &migrationpb.Lease{Id: lease.ID})
		}
	}
	err = readers.Wait()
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

// listEtcdLeases includes every lease that was granted before the call. A member lists its own state, and a balancer can
// hide several behind one address, so a list counts only if its member has answered a linearizable read.
func (s *session) listEtcdLeases(ctx context.Context) ([]*pb.LeaseStatus, error) {
	currentMemberIDs := map[uint64]bool{}
	for attemptCount := 1; attemptCount <= maxLeaseListAttempts; attemptCount++ {
		for range attemptCount { // A constant number of calls could alternate with a round robin.
			header, err := s.etcd.readHeader(ctx)
			if err != nil {
				return nil, err
			}
			currentMemberIDs[header.MemberId] = true
		}
		response, err := pb.NewLeaseClient(s.etcd).LeaseLeases(ctx, &pb.LeaseLeasesRequest{})
		if err != nil || currentMemberIDs[response.Header.GetMemberId()] {
			return response.GetLeases(), err
		}
	}
	return nil, fmt.Errorf(
		"%s lists the leases of a member that has answered no linearizable read; pass the members' own addresses in --from", s.etcd.name)
}

// readGrantedTTL returns zero for a lease that has ended since it was listed.
func (s *session) readGrantedTTL(ctx context.Context, leaseID int64) (ttlSeconds int64, err error) {
	response, err := pb.NewLeaseClient(s.etcd).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: leaseID})
	if err == nil && response.GrantedTTL == 0 && s.getState().Phase == migrationpb.Phase_PHASE_FENCING {
		// No lease ends under the fence, so a deposed leader has answered.
		err = status.Errorf(codes.Unavailable, "%s has listed lease %x, but reports it as missing", s.etcd.name, leaseID)
	}
	return response.GetGrantedTTL(), err
}
