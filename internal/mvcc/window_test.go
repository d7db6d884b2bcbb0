package mvcc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

func encodeCompact(revision int64) []byte {
	return mvcc.EncodeCompact(&pb.CompactionRequest{Revision: revision})
}

func (f *fixture) requireCompacted(revision int64) {
	f.t.Helper()
	_, err := f.readRange(revision)
	require.ErrorIs(f.t, err, rpctypes.ErrGRPCCompacted)
}

func TestWindowKeepsEveryRevisionThatWasCurrentInIt(t *testing.T) {
	const step = 300 * time.Millisecond
	const stepsPerWindow = int64(mvcc.DefaultRetention / step)
	f := newFixture(t)
	for range 2 * stepsPerWindow {
		f.elapsed += step
		currentAtWindowStart := max(f.write(newPut("a", ""))-stepsPerWindow, 1)
		require.LessOrEqual(t, int64(f.GetOldestRevision()), currentAtWindowStart)
		require.InDelta(t, currentAtWindowStart, int64(f.GetOldestRevision()), 4, "marks are about one second apart")
	}
	require.Less(t, len(f.MarshalState()), 64<<10)
}

func TestIdleStoreKeepsLiveKeysAndPredecessorOfLastEvent(t *testing.T) {
	f := newFixture(t)
	f.write(newPut("a", "1"), newPut("b", "1"))
	revision := f.write(newDelete("a", ""))
	f.advanceTime(time.Second)
	f.advanceTime(2 * time.Hour)

	f.requireCompacted(revision - 1)
	require.Equal(t, []string{"b=1"}, f.readAll(revision))
	view, oldestWatchRevision := f.AcquireWatchView()
	defer view.Release()
	require.EqualValues(t, revision, oldestWatchRevision)
	var previousValue string
	query := storage.EventQuery{MinRevision: oldestWatchRevision, MaxRevision: oldestWatchRevision, WithPrevious: true}
	require.NoError(t, view.ScanEvents(query, func(_ *kv.RevisionHeader, event *kv.Event) bool {
		previousValue = string(event.Previous.Value)
		return true
	}))
	require.Equal(t, "1", previousValue)

	f.write(newPut("b", "2"))
	f.advanceTime(59 * time.Minute)
	require.Equal(t, []string{"b=1"}, f.readAll(revision), "an old revision was current until the last write")
}

func TestCompactDiscardsOnlyWithoutWindow(t *testing.T) {
	f := newFixture(t)
	f.execute(encodeCompact(0))
	f.write(newPut("a", "1"))
	f.write(newPut("a", "2"))
	f.execute(encodeCompact(3))
	f.requireRejected(encodeCompact(3), rpctypes.ErrGRPCCompacted)
	f.requireRejected(encodeCompact(4), rpctypes.ErrGRPCFutureRev)
	require.Equal(t, []string{"a=1"}, f.readAll(2))

	f.execute(mvcc.EncodePolicy(mvcc.Policy{}))
	f.requireCompacted(2)
	f.write(newPut("a", "3"))
	f.advanceTime(2 * time.Hour)
	require.Equal(t, []string{"a=2"}, f.readAll(3))
}

func TestRetentionChangeAppliesToExistingHistory(t *testing.T) {
	f := newFixture(t)
	for range 60 {
		f.elapsed += time.Minute
		f.write(newPut("a", ""))
	}
	policy := mvcc.Policy{Retention: 10 * time.Minute, QuotaBytes: 5}
	f.execute(mvcc.EncodePolicy(policy))
	require.Equal(t, policy, f.GetPolicy())
	require.Equal(t, f.GetRevision()-10, f.GetOldestRevision())

	f.execute(mvcc.EncodePolicy(mvcc.Policy{Retention: 2 * time.Hour}))
	f.advanceTime(time.Hour)
	require.Equal(t, f.GetRevision()-10, f.GetOldestRevision())
}

func TestWallClockAffectsNeitherWindowNorOrderOfCommitTimes(t *testing.T) {
	f := newFixture(t)
	put := [][]byte{encodeOperations(t, newPut("a", ""))}
	late := startTime.Add(24 * time.Hour).UnixNano()
	_, err := f.Apply([]mvcc.Batch{{UnixNanos: 1, Commands: put}, {UnixNanos: late, Commands: put}, {Commands: put}})
	require.NoError(t, err)
	require.Equal(t, late, f.changes[2].CommitUnixNanos)
	require.Equal(t, kv.InitialRevision, f.GetOldestRevision())
}

func TestPurgeMovesWatchBoundaryPastRemovedPredecessors(t *testing.T) {
	f := newFixture(t)
	f.write(newPut("a", "secret"))
	revision := f.write(newPut("a", "public"))
	f.requireRejected(mvcc.EncodePurge(&historypb.PurgeRequest{Revision: revision + 1}), rpctypes.ErrGRPCFutureRev)
	f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{}))

	require.Equal(t, f.index, f.GetPurgeIndex())
	require.EqualValues(t, revision+1, f.oldestWatchRevision)
	f.requireCompacted(revision - 1)
	require.Equal(t, []string{"a=public"}, f.readAll(revision))
	f.advanceTime(2 * time.Hour)
	require.EqualValues(t, revision+1, f.oldestWatchRevision)
}

func TestJumpRefusesSkippedRevisionsAndKeepsHistory(t *testing.T) {
	f := newFixture(t)
	f.advanceTime(5 * time.Hour)
	f.grantLease(1, 60)
	f.write(newPut("a", "1"))
	revision := f.write(newPut("a", "2"))
	require.Error(t, f.JumpRevision(kv.Revision(revision)))
	require.NoError(t, f.JumpRevision(1000))

	require.EqualValues(t, 1001, f.oldestWatchRevision)
	require.Equal(t, []string{"a=1"}, f.readAll(revision-1))
	f.requireCompacted(revision + 1)
	require.Equal(t, []string{"a=2"}, f.readAll(1000))

	f.elapsed = 0 // The new cluster's clock.
	require.EqualValues(t, 1001, f.write(newPut("a", "3")))
	f.advanceTime(45 * time.Second)
	require.EqualValues(t, 15, f.GetLease(&pb.LeaseTimeToLiveRequest{ID: 1}).TTL)
}

func TestImportStateKeepsRevisionAndLeases(t *testing.T) {
	f := newFixture(t)
	imported := kv.KeyValue{Key: []byte("a"), CreateRevision: 7, ModRevision: 40, Version: 3, Lease: 9}
	require.NoError(t, f.engine.BeginRevision(kv.RevisionHeader{Revision: 40}))
	require.NoError(t, f.engine.Append(&kv.Event{Current: imported}))
	require.NoError(t, f.engine.BeginRevision(kv.RevisionHeader{Revision: 50}))
	require.NoError(t, f.engine.Publish())
	require.ErrorIs(t, f.Reset(f.engine, mvcc.BuildImportState(50, 0, nil)), storage.ErrCorrupt)
	require.NoError(t, f.Reset(f.engine, mvcc.BuildImportState(50, 0, map[kv.LeaseID]int64{9: 30})))

	require.EqualValues(t, 51, f.oldestWatchRevision)
	f.requireCompacted(49)
	f.advanceTime(30 * time.Second)
	require.Equal(t, []string{"a="}, f.readAll(50))
	require.Empty(t, f.readAll(51))
}

func TestNoSpaceAlarmDiscardsPredecessorsOfOldestRevision(t *testing.T) {
	f := newFixture(t)
	f.write(newPut("a", "1"))
	f.execute(mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}))
	revision := f.write(newDelete("a", ""))
	f.advanceTime(time.Second)
	f.advanceTime(mvcc.DefaultRetention)
	require.EqualValues(t, revision, f.oldestWatchRevision, "members that support only version 1 keep them")

	f.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
	require.EqualValues(t, revision+1, f.oldestWatchRevision)
	require.Empty(t, f.readAll(revision))
}

func TestNoSpaceAlarmKeepsOldestRevisionWatchableUnlessItsDeletionsHoldTheSpace(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	f.write(newPut("a", "1"), newPut("b", "1"))
	startAging := func(operation *pb.RequestOp) int64 {
		revision := f.write(operation)
		f.execute(f.BuildCommitNotice())
		f.advanceTime(mvcc.DefaultRetention / 2)
		return revision
	}
	putRevision := startAging(newPut("a", "2"))
	f.execute(mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, Alarm: pb.AlarmType_NOSPACE}))
	f.advanceTime(mvcc.DefaultRetention)
	require.EqualValues(t, putRevision, f.oldestWatchRevision, "the current revision deleted nothing")

	firstDeletion, lastDeletion := startAging(newDelete("a", "")), startAging(newDelete("b", ""))
	require.EqualValues(t, firstDeletion, f.oldestWatchRevision, "the window still moves")
	f.advanceTime(mvcc.DefaultRetention / 2)
	require.EqualValues(t, lastDeletion+1, f.oldestWatchRevision)
}
