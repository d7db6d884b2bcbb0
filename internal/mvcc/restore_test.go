package mvcc_test

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/membudget"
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

func (f *fixture) raiseClusterVersion() *fixture {
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
	return f
}

func (f *fixture) planRestore(request *historypb.RestoreRequest) []byte {
	f.t.Helper()
	_, command, err := f.PlanRestore(request, mvcc.NewUnsharedBudget())
	require.NoError(f.t, err)
	return command
}

func (f *fixture) restoreKeys(request *historypb.RestoreRequest) *historypb.RestoreResponse {
	f.t.Helper()
	return f.execute(f.planRestore(request)).(*historypb.RestoreResponse)
}

func TestRestoreMakesRangeEqualToSourceWithOneRevisionPerKey(t *testing.T) {
	f := newFixture(t).raiseClusterVersion()
	source := f.write(newPut("changed", "1"), newPut("deleted", "1"), newPut("reverted", "1"), newPut("untouched", "1"))
	f.write(newPut("changed", "2"), newDelete("deleted", ""), newPut("created", "2"), newPut("reverted", "2"))
	current := f.write(newPut("reverted", "1"), newPut("z outside", "2"))

	dryRun := newRestore(source)
	dryRun.DryRun = true
	plan, command, err := f.PlanRestore(dryRun, mvcc.NewUnsharedBudget())
	require.NoError(t, err)
	require.Nil(t, command)
	require.Len(t, plan.Changes, 3)

	f.advanceTime(time.Second)
	response := f.restoreKeys(newRestore(source))
	require.Equal(t, []int64{current + 1, current + 3}, []int64{response.FirstRevision, response.Revision})
	require.Equal(t, append(f.readAll(source), "z outside=2"), f.readAll(0))
	for index, key := range []string{"changed", "created", "deleted"} {
		change := f.changes[len(f.changes)-3+index]
		require.EqualValues(t, source, change.RestoredFrom)
		require.Len(t, change.Events, 1)
		require.Equal(t, key, string(change.Events[0].Current.Key))
		require.EqualValues(t, change.Revision, response.Changes[index].Revision)
	}
	require.Equal(t, []string{"changed=1", "created=2", "reverted=1", "untouched=1", "z outside=2"}, f.readAll(current+1))
	for offset, expected := range map[time.Duration]int64{time.Second - 1: current, time.Second: current + 3} {
		revision, err := f.resolveTime(offset)
		require.NoError(t, err)
		require.Equal(t, expected, revision, "no time selects a revision inside the restore")
	}
	require.Nil(t, f.planRestore(newRestore(source)), "a second restore has nothing to write")
}

func TestVersion1RestoreCommandWritesOneRevision(t *testing.T) {
	// The command and the hash are those of a build that supports only cluster version 1.
	const command, expectedHash = "\x18\n\b\n\x01a\x12\x01z\x18\x02\x10\x03\x1a\x01a\x1a\x01b\x1a\x01c", uint64(0x654d7e6fa173a9f6)
	f := newFixture(t)
	f.write(newPut("a", "1"), newPut("b", "1"))
	f.write(newPut("a", "2"), newDelete("b", ""), newPut("c", "2"))
	f.execute([]byte(command))
	require.EqualValues(t, 4, f.GetRevision())
	require.Equal(t, []string{"a=1", "b=1"}, f.readAll(0))
	require.Equal(t, expectedHash, f.GetHash())
}

func TestRestoreSendsValuesAsDeltas(t *testing.T) {
	f := newFixture(t).raiseClusterVersion()
	body := rand.Text() + strings.Repeat("x", 4000)
	revision := f.putKeys("key", 3000, body+"bad", 0)
	var writes []*historypb.RestoreWrite
	var expected []string
	for index := range 3000 {
		key := fmt.Sprintf("key%06d", index)
		expected = append(expected, key+"="+body+key)
		writes = append(writes, &historypb.RestoreWrite{
			Key: []byte(key), ExpectedModRevision: revision, Action: &historypb.RestoreWrite_Value{Value: []byte(body + key)},
		})
	}
	command := f.planRestore(newRestoreWrites(writes...))
	require.Less(t, len(command), 3000*100)
	f.execute(command)
	require.True(t, slices.Equal(expected, f.readAll(0)))
}

func TestRestoreHoldsBoundedMemory(t *testing.T) {
	const keyCount = 1200
	large := strings.Repeat("x", 60<<10)
	for name, values := range map[string]struct{ source, current string }{
		"deletes": {"", large}, "creates": {large, ""}, "shrinks": {"small", large}, "updates": {large + "1", large},
	} {
		t.Run(name, func(t *testing.T) {
			f, measureApply := newMinBudgetFixture(t)
			f.raiseClusterVersion()
			setValues := func(value string) (revision int64) {
				if value == "" {
					return f.write(newDelete("a", "z"))
				}
				return f.putKeys("key", keyCount, value, 0)
			}
			source := setValues(values.source)
			setValues(values.current)
			f.changes = nil
			_, growthBytes := measureApply(f.planRestore(newRestore(source)))
			require.Less(t, growthBytes, int64(membudget.MinBudget/4))
			require.True(t, slices.Equal(f.readAll(source), f.readAll(0)))
			require.Len(t, f.changes, keyCount)
			for _, change := range f.changes {
				for _, event := range change.Events {
					require.Len(t, event.Previous.Value, len(values.current), "revision %d", change.Revision)
				}
			}
		})
	}
}

func TestRestoreIncludesChangesBetweenPlanAndApply(t *testing.T) {
	f := newFixture(t).raiseClusterVersion()
	source := f.write(newPut("a", "1"), newPut("b", "1"))
	f.write(newPut("a", "2"))
	command := f.planRestore(newRestore(source))
	f.write(newDelete("b", ""), newPut("c", "3"))
	f.execute(command)
	require.Equal(t, f.readAll(source), f.readAll(0))
}

func TestRestoreGuardRejectsLaterChanges(t *testing.T) {
	for name, op := range map[string]*pb.RequestOp{"put": newPut("b", "3"), "delete": newDelete("b", "")} {
		f := newFixture(t).raiseClusterVersion()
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
	f := newFixture(t).raiseClusterVersion()
	source := f.write(newPut("a", "1"))
	f.write(newPut("a", "2"))
	command := f.planRestore(newRestore(source))
	f.execute(mvcc.EncodePurge(&historypb.PurgeRequest{}))
	f.requireRejected(command, rpctypes.ErrGRPCCompacted)
}

func TestUndeleteUsesLastVersionAndSkipsExpiredLeases(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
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

func newUndelete(guardRevision int64) *historypb.RestoreRequest {
	request := newRestore(0)
	request.Source, request.GuardRevision = &historypb.RestoreRequest_Undelete{Undelete: &historypb.Undelete{}}, guardRevision
	return request
}

func TestGuardedUndeleteRejectsRecreatedKey(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.V2, clusterversion.V3} {
		f := newFixture(t)
		f.execute(mvcc.EncodeClusterVersion(version))
		f.grantLease(1, 100)
		f.write(newPut("certificate", "1"), newPut("key", "1"), newPut("equal", "1"), newLeasedPut("lock", "1", 1), newPut("live", "1"))
		f.write(newDelete("a", "z"))
		f.execute(mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 1}))
		request := newUndelete(f.write(newPut("live", "2")))
		// None of these changes a planned write.
		f.write(newPut("equal", "1"), newPut("lock", "2"), newPut("live", "3"), newPut("new", "1"))
		command := f.planRestore(request)

		f.write(newPut("certificate", "2"))
		_, _, err := f.PlanRestore(request, mvcc.NewUnsharedBudget())
		require.Equal(t, codes.Aborted, status.Code(err))
		require.ErrorContains(t, err, `"certificate"`)
		if version == clusterversion.V2 {
			f.execute(command) // Stored logs of that version skip the recreated key.
			require.Subset(t, f.readAll(0), []string{"certificate=2", "key=1"})
		} else {
			f.requireRejected(command, err)
		}
	}
}

func TestGuardedUndeleteRejectsKeyWhoseLaterLeaseHasEnded(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	f.write(newPut("a", "1"), newPut("b", "1"))
	request := newUndelete(f.write(newDelete("a", "z")))
	command := f.planRestore(request)
	f.grantLease(1, 100)
	f.write(newLeasedPut("a", "2", 1))
	f.execute(mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 1}))
	_, _, err := f.PlanRestore(request, mvcc.NewUnsharedBudget())
	require.Equal(t, codes.Aborted, status.Code(err))
	f.requireRejected(command, err)
}

func TestRestoreRevertsChangeOfLease(t *testing.T) {
	f := newFixture(t).raiseClusterVersion()
	f.grantLease(1, 100)
	source := f.write(newPut("gained", "1"), newLeasedPut("lost", "1", 1), newPut("value", "1"))
	f.write(newPut("value", "2"))
	command := f.planRestore(newRestore(source))
	f.write(newLeasedPut("gained", "1", 1), newPut("lost", "1"))
	require.Len(t, f.execute(command).(*historypb.RestoreResponse).Changes, 1, "version 2 compares only values")

	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	f.restoreKeys(newRestore(source))
	require.Equal(t, [][]byte{[]byte("lost")}, f.GetLease(&pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}).Keys)
}

func TestUndeleteSkipsKeyWhoseLeaseIDWasGrantedAgain(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	f.grantLease(7, 100)
	f.write(newLeasedPut("first holder", "1", 7))
	f.execute(mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 7}))
	f.grantLease(7, 100)
	f.write(newLeasedPut("second holder", "1", 7))
	f.write(newDelete("second holder", ""))
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	require.True(t, f.restoreKeys(newUndelete(0)).Changes[0].LeaseExpired)
	require.Equal(t, []string{"second holder=1"}, f.readAll(0))
}

func TestRestoreWritesChecksEveryGuard(t *testing.T) {
	f := newFixture(t).raiseClusterVersion()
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
	f := newFixture(t).raiseClusterVersion()
	f.putKeys("key", historypb.MaxRestoreKeys+1, "", 0)
	write := &historypb.RestoreWrite{Key: []byte("a")}
	for expected, request := range map[string]*historypb.RestoreRequest{
		"none of":         {Key: []byte("a")},
		"not positive":    newRestore(0),
		"future revision": newRestore(3),
		"exceeds":         newRestore(1),
		"twice":           newRestoreWrites(write, write),
	} {
		_, _, err := f.PlanRestore(request, mvcc.NewUnsharedBudget())
		require.ErrorContains(t, err, expected)
	}

	f.write(newDelete("key000000", ""))
	require.Len(t, f.restoreKeys(newRestore(1)).Changes, historypb.MaxRestoreKeys)
	require.Empty(t, f.readAll(0))
}

func TestLeasedCopyNeedsClusterVersion3(t *testing.T) {
	f := newFixture(t).raiseClusterVersion()
	f.grantLease(1, 100)
	source := f.write(newLeasedPut("key", "1", 1))
	write := &historypb.RestoreWrite{
		Key: []byte("key"), ExpectedModRevision: f.write(newPut("key", "2")), Action: &historypb.RestoreWrite_LeasedCopyRevision{LeasedCopyRevision: source},
	}
	request := &historypb.RestoreRequest{Source: &historypb.RestoreRequest_Writes{Writes: &historypb.RestoreWrites{
		SourceRevision: source, Writes: []*historypb.RestoreWrite{write},
	}}}
	f.restoreKeys(request)
	require.Equal(t, []string{"key=2"}, f.readAll(0), "at version 2, the write is only a guard")

	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	f.restoreKeys(request)
	require.Equal(t, []string{"key=1"}, f.readAll(0))
	require.Len(t, f.GetLease(&pb.LeaseTimeToLiveRequest{ID: 1, Keys: true}).Keys, 1)
}

func TestRestoreSendsValueOfAbsentKeyAsDelta(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Previous, clusterversion.Max} {
		f := newFixture(t)
		f.execute(mvcc.EncodeClusterVersion(version))
		body := rand.Text() + strings.Repeat("x", 4000)
		source := f.write(newPut("deleted", body+"old"))
		f.write(newDelete("a", "z"))
		newWrite := func(key string) *historypb.RestoreWrite {
			return &historypb.RestoreWrite{Key: []byte(key), Action: &historypb.RestoreWrite_Value{Value: []byte(body + key)}}
		}
		request := newRestoreWrites(newWrite("deleted"), newWrite("new"))
		request.GetWrites().SourceRevision = source
		command := f.planRestore(request)
		require.Less(t, len(command), 2*len(body))
		f.execute(command)
		require.Equal(t, []string{"deleted=" + body + "deleted", "new=" + body + "new"}, f.readAll(0))
	}
}
