package migrate

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/migrationpb"
)

var errUnfenced = errors.New("etcd accepts writes: its CORRUPT alarm was disarmed, or on etcd 3.5 a NOSPACE alarm has replaced it")

// stopForwardedWrites makes the members acknowledge only what the store has copied.
func (s *session) stopForwardedWrites(ctx context.Context) error {
	s.mayBeFenced = true
	return s.applyStep(ctx, &migrationpb.Step{Phase: migrationpb.Phase_PHASE_FENCING})
}

// raiseCutoverFence makes etcd reject every later change of keys and leases, expiry included, also after a restart.
func (s *session) raiseCutoverFence(ctx context.Context) error {
	_, err := s.sendAlarmRequest(ctx, pb.AlarmRequest_ACTIVATE, migrationpb.EncodeFenceID(s.storeClusterID, s.getState().Epoch))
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
		switch epoch, isFence := migrationpb.DecodeFenceID(s.storeClusterID, alarm.MemberID); {
		case !isFence:
			otherAlarmErr = fmt.Errorf("etcd has a CORRUPT alarm for member %x: it is corrupt, or was migrated to another cluster", alarm.MemberID)
		case epoch < s.getState().Epoch:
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

// probeCutoverFence returns errUnfenced unless etcd rejects a write. The list of alarms does not show that on etcd 3.5.
func (s *session) probeCutoverFence(ctx context.Context) error {
	// Without comparisons, the failure branch never runs. It only makes the transaction pass through etcd's log.
	_, err := pb.NewKVClient(s.etcd).Txn(ctx, &pb.TxnRequest{Failure: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: []byte{0}}}},
	}})
	switch {
	case errors.Is(err, rpctypes.ErrGRPCCorrupt):
		return nil
	case err == nil, errors.Is(err, rpctypes.ErrGRPCNoSpace):
		return errUnfenced
	default:
		return err
	}
}

// verifyCutoverFence fails unless etcd rejects writes and is still at fencedRevision.
func (s *session) verifyCutoverFence(ctx context.Context, fencedRevision int64) error {
	header, err := s.etcd.readHeader(ctx)
	if err == nil {
		err = s.probeCutoverFence(ctx)
	}
	if err == nil && header.Revision != fencedRevision {
		err = fmt.Errorf("%w (revision is %d, expected %d)", errUnfenced, header.Revision, fencedRevision)
	}
	if !errors.Is(err, errUnfenced) {
		return err
	}
	// If another command has removed the fence, it has also started an epoch, and this step fails with Aborted.
	return cmp.Or(s.applyStep(ctx, &migrationpb.Step{}), fmt.Errorf("%w; etcd remains the store, so remove the cause and repeat the cutover", err))
}

// verifyCompletion fails unless the store has replaced this etcd, which rejects writes and has no revision that the store lacks.
func (s *session) verifyCompletion(ctx context.Context, hasQuorum bool) error {
	state := s.getState()
	request := &pb.RangeRequest{Key: []byte{0}, CountOnly: true, Serializable: !hasQuorum}
	response, err := pb.NewKVClient(s.etcd).Range(withLocalReads(ctx), request)
	header := response.GetHeader()
	switch {
	case err != nil:
		return err
	case header.ClusterId != state.SourceClusterId:
		return fmt.Errorf("nothing was copied: %s belongs to cluster %x, but the new cluster has replaced cluster %x", s.etcd.name, header.ClusterId, state.SourceClusterId)
	case state.CutoverRevision != 0 && header.Revision > state.CutoverRevision:
		return fmt.Errorf("the new cluster serves its clients and lacks no write that it acknowledged, but etcd was unfenced and has applied revisions %d to %d "+
			`after the cutover; list them on etcd with "etcdctl watch --prefix '' --rev %[1]d", and stop etcd`, state.CutoverRevision+1, header.Revision)
	case !hasQuorum:
		return nil
	}
	err = s.probeCutoverFence(ctx)
	if errors.Is(err, errUnfenced) {
		return fmt.Errorf("the new cluster serves its clients, but %w; stop etcd now", err)
	}
	return err
}
