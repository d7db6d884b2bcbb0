package mvcc

import (
	"fmt"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc/lease"
	"github.com/voskar-cloud/revstore/internal/mvcc/mvccpb"
	"github.com/voskar-cloud/revstore/internal/storage"
)

func appendProtobufState(buffer []byte, s *state, leases lease.Snapshot) []byte {
	message := &mvccpb.State{
		Progress: &mvccpb.Progress{
			Revision:              int64(s.revision),
			CommitUnixNanos:       s.commitUnixNanos,
			ClockNanos:            int64(s.now),
			LastElapsedNanos:      int64(s.lastElapsed),
			Hash:                  s.hash,
			RevisionOffset:        int64(s.revisionOffset),
			ClusterStartUnixNanos: s.clusterStartUnixNanos,
		},
		Window: s.encodeWindow(),
		Policy: &mvccpb.Policy{
			RetentionNanos: int64(s.policy.Retention),
			QuotaBytes:     s.policy.QuotaBytes,
			HidesCompacted: s.policy.HidesCompacted,
		},
		PutUsage: &mvccpb.PutUsage{ChargedBytes: s.putUsage.ChargedBytes, LimitBytes: s.putUsage.LimitBytes},
		Leases:   &mvccpb.Leases{Sequence: s.leaseSequence},
		Migration: &mvccpb.Migration{
			Phase:           int32(s.migration.Phase),
			Epoch:           s.migration.Epoch,
			ClusterId:       s.migration.ClusterID,
			Endpoints:       s.migration.Endpoints,
			OwnerId:         s.migration.OwnerID,
			CutoverRevision: int64(s.migration.CutoverRevision),
		},
	}
	if s.access != auth.Initial {
		message.Access = s.access.GetMessage()
	}
	for _, alarm := range s.alarms {
		message.Alarms = append(message.Alarms, &mvccpb.Alarm{MemberId: alarm.MemberID, Type: int32(alarm.Type)})
	}
	return appendLeaseColumns(appendMessage(buffer, message, 0), leases)
}

func decodeProtobufState(data []byte, s *state) ([]lease.Record, error) {
	message := &mvccpb.State{}
	if err := proto.Unmarshal(data, message); err != nil {
		return nil, fmt.Errorf("decode state: %w: %w", err, storage.ErrCorrupt)
	}
	if err := checkKnownFields(message); err != nil {
		return nil, fmt.Errorf("decode state: %w", err)
	}
	progress, policy, usage, migration := message.Progress, message.Policy, message.PutUsage, message.Migration
	s.revision, s.commitUnixNanos = kv.Revision(progress.GetRevision()), progress.GetCommitUnixNanos()
	s.now, s.lastElapsed = time.Duration(progress.GetClockNanos()), time.Duration(progress.GetLastElapsedNanos())
	s.hash, s.revisionOffset = progress.GetHash(), kv.Revision(progress.GetRevisionOffset())
	s.clusterStartUnixNanos = progress.GetClusterStartUnixNanos()
	s.decodeWindow(message.Window)
	s.policy = Policy{
		Retention:      time.Duration(policy.GetRetentionNanos()),
		QuotaBytes:     policy.GetQuotaBytes(),
		HidesCompacted: policy.GetHidesCompacted(),
	}
	for _, alarm := range message.Alarms {
		s.alarms = append(s.alarms, Alarm{MemberID: alarm.MemberId, Type: pb.AlarmType(alarm.Type)})
	}
	s.putUsage = PutUsage{ChargedBytes: usage.GetChargedBytes(), LimitBytes: usage.GetLimitBytes()}
	s.migration = Migration{
		Phase:           migrationpb.Phase(migration.GetPhase()),
		Epoch:           migration.GetEpoch(),
		ClusterID:       migration.GetClusterId(),
		Endpoints:       migration.GetEndpoints(),
		OwnerID:         migration.GetOwnerId(),
		CutoverRevision: kv.Revision(migration.GetCutoverRevision()),
	}
	if message.Access != nil {
		s.access = auth.NewState(message.Access)
	}
	return s.decodeLeases(message.Leases)
}

func (s *state) encodeWindow() *mvccpb.Window {
	message := &mvccpb.Window{
		OldestRevision:  int64(s.window.oldestRevision),
		BaseRevision:    int64(s.window.baseRevision),
		CompactRevision: int64(s.window.compactRevision),
		JumpRevision:    int64(s.window.jumpRevision),
		PurgeRevision:   int64(s.purgeRevision),
		PurgeIndex:      s.purgeIndex,
		Marks:           make([]*mvccpb.TimeMark, len(s.marks)),

		ConfirmedRevision: int64(s.window.confirmedRevision),
	}
	for _, withdrawn := range s.window.withdrawnRanges {
		message.WithdrawnRanges = append(message.WithdrawnRanges,
			&mvccpb.RevisionRange{StartRevision: int64(withdrawn.start), EndRevision: int64(withdrawn.end)})
	}
	marks := make([]mvccpb.TimeMark, len(s.marks))
	for i, mark := range s.marks {
		marks[i].ClockNanos, marks[i].Revision = int64(mark.time), int64(mark.revision)
		message.Marks[i] = &marks[i]
	}
	return message
}

func (s *state) decodeWindow(message *mvccpb.Window) {
	s.window = window{
		oldestRevision:  kv.Revision(message.GetOldestRevision()),
		baseRevision:    kv.Revision(message.GetBaseRevision()),
		compactRevision: kv.Revision(message.GetCompactRevision()),
		jumpRevision:    kv.Revision(message.GetJumpRevision()),

		confirmedRevision: kv.Revision(message.GetConfirmedRevision()),
	}
	for _, withdrawn := range message.GetWithdrawnRanges() {
		s.window.withdrawnRanges = append(s.window.withdrawnRanges,
			revisionRange{kv.Revision(withdrawn.StartRevision), kv.Revision(withdrawn.EndRevision)})
	}
	s.purgeRevision, s.purgeIndex = kv.Revision(message.GetPurgeRevision()), message.GetPurgeIndex()
	for _, mark := range message.GetMarks() {
		s.marks = append(s.marks, timeMark{time: time.Duration(mark.ClockNanos), revision: kv.Revision(mark.Revision)})
	}
}
