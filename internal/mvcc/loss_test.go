package mvcc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// confirmRevisions applies the commit notice that is due, if any.
func (f *fixture) confirmRevisions() {
	f.t.Helper()
	if notice := f.BuildCommitNotice(); notice != nil {
		f.applyBatch(notice)
	}
}

// newFixtureBeforeLoss returns a store with three keys in the confirmed revision 2, and the commands of two further
// revisions, of which the second depends on the number of the first.
func newFixtureBeforeLoss(t *testing.T) (f *fixture, tail [][]byte) {
	f = newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V5))
	f.grantLease(7, 60)
	f.advanceTime(time.Millisecond)
	f.write(newPut("deleted", "1"), newPut("swapped", "1"), newPut("unchanged", "1"))
	f.confirmRevisions()
	require.Nil(t, f.BuildCommitNotice())
	f.changes = nil
	swap, err := mvcc.EncodeTxn(newCompareAndSwap("swapped", "3", 3))
	require.NoError(t, err)
	return f, [][]byte{
		encodeOperations(t, newLeasedPut("created", "2", 7), newDelete("deleted", ""), newPut("swapped", "2")), swap,
	}
}

// requireWithdrawnTail checks the store of newFixtureBeforeLoss, which has just jumped over its tail.
func (f *fixture) requireWithdrawnTail() {
	f.t.Helper()
	require.NoError(f.t, f.Reset(f.engine, f.MarshalState()))
	jumpRevision := int64(f.GetRevision())
	response, err := f.readRange(0)
	require.NoError(f.t, err)
	var revisions [][3]int64
	for _, version := range response.Kvs {
		revisions = append(revisions, [3]int64{version.CreateRevision, version.ModRevision, version.Lease})
	}
	require.Equal(f.t, []string{"created=2", "swapped=3", "unchanged=1"}, formatPairs(response))
	require.Equal(f.t, [][3]int64{{3, jumpRevision, 7}, {2, jumpRevision, 0}, {2, 2, 0}}, revisions)
	require.Equal(f.t, []string{"deleted=1", "swapped=1", "unchanged=1"}, f.readAll(2))
	for revision := int64(3); revision <= 5; revision++ {
		_, err := f.readRange(revision)
		require.ErrorIs(f.t, err, rpctypes.ErrGRPCCompacted)
	}
	require.False(f.t, f.executeTxn(newCompareAndSwap("swapped", "4", 4)).Succeeded)
}

func TestJumpAfterLossKeepsUnconfirmedWritesAndWithdrawsTheirRevisions(t *testing.T) {
	f, tail := newFixtureBeforeLoss(t)
	getUnixNanos := func(offset time.Duration) int64 { return startTime.Add(offset).UnixNano() }
	_, err := f.Apply([]mvcc.Batch{{UnixNanos: getUnixNanos(time.Second), Commands: tail, IsProvisional: true}})
	require.NoError(t, err)
	require.NoError(t, f.ResetProvisionally(f.engine, f.MarshalState()))
	require.Equal(t, kv.Revision(2), f.GetRevision())
	require.Equal(t, []string{"deleted=1", "swapped=1", "unchanged=1"}, f.readAll(0))

	_, err = f.Apply([]mvcc.Batch{{UnixNanos: getUnixNanos(time.Minute), FollowsLoss: true}})
	require.NoError(t, err)
	require.Empty(t, f.changes)
	f.requireGap(2*time.Second, int64(f.GetRevision()), time.Millisecond, time.Minute)
	f.requireWithdrawnTail()
}

func TestRestoreWithdrawsRevisionsOfUncommittedLog(t *testing.T) {
	f, tail := newFixtureBeforeLoss(t)
	f.BeginUncommittedLog(false, 0)
	f.applyBatch(tail...)
	require.NoError(t, f.JumpRevision(1000))
	f.requireWithdrawnTail()
}

// requirePublishedRevision checks the store of newFixtureBeforeLoss, which has just jumped with revision 3 published.
func (f *fixture) requirePublishedRevision() {
	f.t.Helper()
	require.Equal(f.t, []string{"created=2", "swapped=2", "unchanged=1"}, f.readAll(3))
	_, err := f.readRange(4)
	require.ErrorIs(f.t, err, rpctypes.ErrGRPCCompacted)
	response, err := f.readRange(0)
	require.NoError(f.t, err)
	require.Equal(f.t, []int64{3, int64(f.GetRevision())}, []int64{response.Kvs[0].ModRevision, response.Kvs[1].ModRevision})
}

func TestNoticeInEntryOfJumpKeepsRevisionsFromVersion6(t *testing.T) {
	for version, requireResult := range map[clusterversion.Version]func(*fixture){
		clusterversion.V5: (*fixture).requireWithdrawnTail, clusterversion.V6: (*fixture).requirePublishedRevision,
	} {
		f, tail := newFixtureBeforeLoss(t)
		f.execute(mvcc.EncodeClusterVersion(version))
		_, err := f.Apply([]mvcc.Batch{
			{Commands: tail, IsProvisional: true},
			{UnixNanos: startTime.Add(time.Minute).UnixNano(), FollowsLoss: true, Commands: [][]byte{mvcc.EncodeCommitNotice(3)}},
		})
		require.NoError(t, err)
		requireResult(f)
	}
}

func TestRestoreKeepsPublishedRevisionsOfUncommittedLog(t *testing.T) {
	f, tail := newFixtureBeforeLoss(t)
	f.BeginUncommittedLog(false, 3)
	f.applyBatch(tail...)
	require.NoError(t, f.JumpRevision(1000))
	f.requirePublishedRevision()
}

func TestSecondJumpKeepsEarlierRevisionsWithdrawn(t *testing.T) {
	f, tail := newFixtureBeforeLoss(t)
	for _, batch := range []mvcc.Batch{
		{Commands: tail, IsProvisional: true},
		{UnixNanos: startTime.Add(time.Minute).UnixNano(), FollowsLoss: true, IsProvisional: true},
		{UnixNanos: startTime.Add(time.Hour).UnixNano(), FollowsLoss: true},
	} {
		_, err := f.Apply([]mvcc.Batch{batch})
		require.NoError(t, err)
	}
	_, err := f.readRange(startTime.Add(time.Minute).UnixMicro())
	require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)
	f.requireWithdrawnTail()
}

// The client may have seen that revision with the value of a lost write.
func TestCopyOfWithdrawnRevisionIsRefused(t *testing.T) {
	f, tail := newFixtureBeforeLoss(t)
	f.BeginUncommittedLog(false, 0)
	f.applyBatch(append(tail, encodeOperations(t, newDelete("unchanged", "")))...)
	copyRevision := int64(f.GetRevision()) - 1
	require.NoError(t, f.JumpRevision(1000))
	request := newRestoreWrites(&historypb.RestoreWrite{
		Key: []byte("unchanged"), Action: &historypb.RestoreWrite_CopyRevision{CopyRevision: copyRevision},
	})
	_, _, err := f.PlanRestore(request, mvcc.NewUnsharedBudget())
	require.ErrorIs(t, err, rpctypes.ErrGRPCCompacted)
}
