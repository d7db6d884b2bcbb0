package mvcc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func newRestore(revision int64) *historypb.RestoreRequest {
	return &historypb.RestoreRequest{
		Key: []byte("a"), RangeEnd: []byte("z"), Source: &historypb.RestoreRequest_Revision{Revision: revision},
	}
}

func newRestoreWrites(writes ...*historypb.RestoreWrite) *historypb.RestoreRequest {
	source := &historypb.RestoreWrites{SourceRevision: 2, Writes: writes}
	return &historypb.RestoreRequest{Source: &historypb.RestoreRequest_Writes{Writes: source}}
}

func (f *fixture) planRestore(request *historypb.RestoreRequest) []byte {
	f.t.Helper()
	_, command, err := f.PlanRestore(f.t.Context(), request)
	require.NoError(f.t, err)
	return command
}

func (f *fixture) restoreKeys(request *historypb.RestoreRequest) *historypb.RestoreResponse {
	f.t.Helper()
	return f.execute(f.planRestore(request)).(*historypb.RestoreResponse)
}

func TestRestoreMakesRangeEqualToSourceInOneRevision(t *testing.T) {
	f := newFixture(t)
	source := f.write(newPut("changed", "1"), newPut("deleted", "1"), newPut("reverted", "1"), newPut("untouched", "1"))
	f.write(newPut("changed", "2"), newDelete("deleted", ""), newPut("created", "2"), newPut("reverted", "2"))
	current := f.write(newPut("reverted", "1"), newPut("z outside", "2"))

	dryRun := newRestore(source)
	dryRun.DryRun = true
	plan, command, err := f.PlanRestore(t.Context(), dryRun)
	require.NoError(t, err)
	require.Nil(t, command)
	require.Len(t, plan.Changes, 3)

	response := f.restoreKeys(newRestore(source))
	require.Equal(t, current+1, response.Revision)
	require.Equal(t, append(f.readAll(source), "z outside=2"), f.readAll(0))
	change := f.changes[len(f.changes)-1]
	require.EqualValues(t, source, change.RestoredFrom)
	require.Len(t, change.Events, 3)
	require.Nil(t, f.planRestore(newRestore(source)), "a second restore has nothing to write")
}

func TestRestoreIncludesChangesBetweenPlanAndApply(t *testing.T) {
	f := newFixture(t)
	source := f.write(newPut("a", "1"), newPut("b", "1"))
	f.write(newPut("a", "2"))
	command := f.planRestore(newRestore(source))
	f.write(newDelete("b", ""), newPut("c", "3"))
	f.execute(command)
	require.Equal(t, f.readAll(source), f.readAll(0))
}

func TestRestoreGuardRejectsLaterChanges(t *testing.T) {
	for name, op := range map[string]*pb.RequestOp{"put": newPut("b", "3"), "delete": newDelete("b", "")} {
		f := newFixture(t)
		request := newRestore(f.write(newPut("a", "1"), newPut("b", "1")))
		request.GuardRevision = f.write(newPut("a", "2"))
		command := f.planRestore(request)
		revision := f.write(op)

		err := f.applyBatch(command)[0].Err
		require.Equal(t, codes.Aborted, status.Code(err), name)
		require.ErrorContains(t, err, `"b"`)
		require.EqualValues(t, revision, f.GetRevision())
	}
}

func TestRestoreFailsIfSourceExpiresBeforeApply(t *testing.T) {
	f := newFixture(t)
	source := f.write(newPut("a", "1"))
	f.write(newPut("a", "2"))
	command := f.planRestore(newRestore(source))
	f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{}))
	f.requireRejected(command, rpctypes.ErrGRPCCompacted)
}

func TestUndeleteUsesLastVersionAndSkipsExpiredLeases(t *testing.T) {
	f := newFixture(t)
	f.grantLease(1, 10)
	f.grantLease(2, 100)
	f.write(newPut("a", "1"), newLeasedPut("expired", "1", 1), newLeasedPut("leased", "1", 2), newPut("recreated", "1"))
	f.write(newDelete("a", ""), newDelete("recreated", ""))
	source := f.write(newPut("a", "2"), newPut("recreated", "2"))
	f.write(newDelete("a", ""), newDelete("leased", ""))
	f.advanceTime(10 * time.Second)

	request := newRestore(0)
	request.Source = &historypb.RestoreRequest_Undelete{Undelete: &historypb.Undelete{}}
	response := f.restoreKeys(request)
	require.Equal(t, []string{"a=2", "leased=1", "recreated=2"}, f.readAll(0))
	require.True(t, response.Changes[1].LeaseExpired)
	require.EqualValues(t, source, f.changes[len(f.changes)-1].RestoredFrom)
	require.Len(t, f.GetLease(&pb.LeaseTimeToLiveRequest{ID: 2, Keys: true}).Keys, 1)
}

func TestRestoreWritesChecksEveryGuard(t *testing.T) {
	f := newFixture(t)
	f.write(newPut("copied", "1"), newPut("deleted", "1"), newPut("guarded", "1"))
	f.write(newPut("copied", "2"))
	request := newRestoreWrites(
		&historypb.RestoreWrite{Key: []byte("new"), Action: &historypb.RestoreWrite_Value{Value: []byte("v")}},
		&historypb.RestoreWrite{Key: []byte("copied"), ExpectedModRevision: 3, Action: &historypb.RestoreWrite_CopyRevision{CopyRevision: 2}},
		&historypb.RestoreWrite{Key: []byte("deleted"), ExpectedModRevision: 2, Action: &historypb.RestoreWrite_Delete{Delete: true}},
		&historypb.RestoreWrite{Key: []byte("guarded"), ExpectedModRevision: 2},
	)
	command := f.planRestore(request)
	f.execute(command)
	require.Equal(t, []string{"copied=1", "guarded=1", "new=v"}, f.readAll(0))
	require.Equal(t, "new", string(f.changes[2].Events[0].Current.Key), "keys are written in request order")
	require.Equal(t, codes.Aborted, status.Code(f.applyBatch(command)[0].Err))
}

func TestRestoreRejectsInvalidRequests(t *testing.T) {
	f := newFixture(t)
	f.putKeys("key", historypb.MaxRestoreKeys+1, "", 0)
	write := &historypb.RestoreWrite{Key: []byte("a")}
	for expected, request := range map[string]*historypb.RestoreRequest{
		"none of":         {Key: []byte("a")},
		"not positive":    newRestore(0),
		"future revision": newRestore(3),
		"exceeds":         newRestore(1),
		"twice":           newRestoreWrites(write, write),
	} {
		_, _, err := f.PlanRestore(t.Context(), request)
		require.ErrorContains(t, err, expected)
	}

	f.write(newDelete("key000000", ""))
	require.Len(t, f.restoreKeys(newRestore(1)).Changes, historypb.MaxRestoreKeys)
	require.Empty(t, f.readAll(0))
}
