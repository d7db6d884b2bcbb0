package migrate

import (
	"context"
	"fmt"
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
	concurrentLeaseReads = 16
)

func (s *session) cutOver(ctx context.Context) error {
	// Copying the leases twice leaves only the newest ones to the outage.
	err := runStages(ctx, s.catchUp, s.verifyKeys, s.copyLeases, s.catchUp)
	if err != nil {
		return err
	}
	startTime := time.Now()
	err = runStages(ctx, s.raiseFence, s.waitForEtcdRevision, s.copyLeases)
	if err == nil {
		err = s.applyStep(ctx, &migrationpb.Step{Phase: migrationpb.Phase_PHASE_COMPLETED})
	}
	if err == nil {
		s.ReportProgress("Cut over at revision %d. Writes waited for %s.", s.getState().Revision, time.Since(startTime).Round(time.Millisecond))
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
	for ; ctx.Err() == nil && (state.Phase != migrationpb.Phase_PHASE_FOLLOWING || state.Revision < header.Revision); state = s.getState() {
		time.Sleep(revisionPollInterval)
	}
	return ctx.Err()
}

// getFenceID returns the member id of the current epoch's alarm. etcd accepts an id that no member has.
func (s *session) getFenceID() uint64 { return s.fencePrefix | uint64(s.getState().Epoch) }

// raiseFence makes etcd reject every later change of keys and leases, expiry included, also after a restart.
func (s *session) raiseFence(ctx context.Context) error {
	_, err := s.sendAlarmRequest(ctx, pb.AlarmRequest_ACTIVATE, s.getFenceID())
	if err == nil {
		// Of two clusters that fence the same etcd, at least the later one finds the other's alarm.
		err = s.removeEarlierFences(ctx)
	}
	s.mayBeFenced = true
	return err
}

// removeEarlierFences also fails if etcd has a CORRUPT alarm that is no fence of this cluster.
func (s *session) removeEarlierFences(ctx context.Context) error {
	response, err := s.sendAlarmRequest(ctx, pb.AlarmRequest_GET, 0)
	if err != nil {
		return err
	}
	var otherAlarmErr error
	for _, alarm := range response.Alarms {
		switch {
		case alarm.MemberID>>32 != s.fencePrefix>>32:
			otherAlarmErr = fmt.Errorf("etcd has a CORRUPT alarm for member %x: it is corrupt, or was migrated to another cluster", alarm.MemberID)
		case alarm.MemberID < s.getFenceID():
			_, err = s.sendAlarmRequest(ctx, pb.AlarmRequest_DEACTIVATE, alarm.MemberID)
			if err != nil {
				return err
			}
		}
	}
	s.mayBeFenced = false
	return otherAlarmErr
}

func (s *session) sendAlarmRequest(ctx context.Context, action pb.AlarmRequest_AlarmAction, memberID uint64) (*pb.AlarmResponse, error) {
	return pb.NewMaintenanceClient(s.etcd).Alarm(ctx, &pb.AlarmRequest{Action: action, MemberID: memberID, Alarm: pb.AlarmType_CORRUPT})
}

// copyLeases gives the store the leases of etcd, which has no watch for them.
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
	for _, lease := range granted.Leases {
		grantedIDs[lease.ID] = true
		if s.copiedLeases[lease.ID] {
			continue
		}
		update := &migrationpb.Lease{Id: lease.ID}
		updates = append(updates, update)
		readers.Go(func() error {
			response, err := etcd.LeaseTimeToLive(readCtx, &pb.LeaseTimeToLiveRequest{ID: lease.ID})
			update.TtlSeconds = response.GetGrantedTTL()
			return err
		})
	}
	for _, lease := range stored.Leases {
		if !grantedIDs[lease.ID] {
			updates = append(updates, &migrationpb.Lease{Id: lease.ID})
		}
	}
	err = readers.Wait()
	for chunk := range slices.Chunk(updates, stepLeaseCount) {
		if err == nil {
			err = s.applyStep(ctx, &migrationpb.Step{Leases: chunk})
		}
	}
	s.copiedLeases = grantedIDs
	return err
}
