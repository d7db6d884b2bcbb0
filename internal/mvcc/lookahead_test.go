package mvcc_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

var rootCaller = auth.Identity{User: auth.RootUser}

func (f *fixture) encodeRenewal(id int64, caller auth.Identity) []byte {
	return f.AddHeader(mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: id}), caller)
}

// previewBatch gives lookahead the next batch, delay after the last one, and does not apply it.
func (f *fixture) previewBatch(lookahead *mvcc.Lookahead, delay time.Duration, commands ...[]byte) (mvcc.Batch, []*mvcc.Result) {
	f.index, f.elapsed = f.index+1, f.elapsed+delay
	batch := mvcc.Batch{Index: f.index, Elapsed: f.elapsed, Commands: commands, NeedsResults: true}
	results, canContinue := lookahead.PreviewBatch(&batch)
	require.True(f.t, canContinue)
	return batch, results
}

func getRenewedTTL(result *mvcc.Result) int64 {
	response, _ := result.Response.(*pb.LeaseKeepAliveResponse)
	return response.GetTTL()
}

func TestLookaheadAnswersRenewalsForLongerThanTTL(t *testing.T) {
	f := newAccessFixture(t)
	lookahead := f.StartLookahead()
	f.previewBatch(lookahead, 0, f.AddHeader(encodeOperations(t, newDelete("a", "z")), rootCaller),
		f.AddHeader(mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: otherLeaseID}), rootCaller),
		f.AddHeader(encodeOperations(t, newLeasedPut("a3", "", ownLeaseID)), tenantCaller))
	for range 10 {
		_, results := f.previewBatch(lookahead, 20*time.Second, f.encodeRenewal(ownLeaseID, tenantCaller),
			f.encodeRenewal(otherLeaseID, rootCaller), f.encodeRenewal(99, tenantCaller), f.encodeRenewal(ownLeaseID, auth.Identity{}))
		require.Equal(t, []int64{60, 0, 0}, []int64{getRenewedTTL(results[0]), getRenewedTTL(results[1]), getRenewedTTL(results[2])})
		require.ErrorIs(t, results[3].Err, rpctypes.ErrGRPCUserEmpty)
	}
}

func TestLookaheadStopsAtExportFence(t *testing.T) {
	f, fence := newAccessFixture(t), mvcc.NewExportFence(1)
	command := mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: fence.MemberID, Alarm: fence.Type})
	_, canContinue := f.StartLookahead().PreviewBatch(&mvcc.Batch{Index: f.index + 1, Commands: [][]byte{command}})
	require.False(t, canContinue)
}

func (f *fixture) drawLeaseCommand(random *rand.Rand) []byte {
	id, key := 1+random.Int64N(3), []string{"a1", "a2", "other"}[random.IntN(3)]
	caller := []auth.Identity{rootCaller, tenantCaller}[random.IntN(2)]
	var command []byte
	switch random.IntN(20) {
	case 0, 1, 2:
		command = mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: id, TTL: 60})
	case 3:
		command = mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: id})
	case 4, 5:
		command = encodeOperations(f.t, wrapTxn(&pb.TxnRequest{Success: []*pb.RequestOp{newLeasedPut(key, "", id)}}))
	case 6:
		command = encodeOperations(f.t, newDelete(key, ""))
	case 7:
		change := []*accesspb.Change{
			{Action: accesspb.Change_ENABLE},
			{Action: accesspb.Change_DISABLE},
			{Action: accesspb.Change_GRANT_ROLE, User: []byte("tenant"), Role: []byte("tenant")},
			{Action: accesspb.Change_REVOKE_ROLE, User: []byte("tenant"), Role: []byte("tenant")},
		}[random.IntN(4)]
		command = mvcc.EncodeAccessChange(change)
	case 8:
		request := &historypb.RestoreRequest{Key: []byte(key), Source: &historypb.RestoreRequest_Revision{Revision: 1 + random.Int64N(int64(f.GetRevision()))}}
		if f.GetClusterVersion().Has(clusterversion.RestoreLeaseList) {
			request.Key, request.RangeEnd = []byte("a"), []byte("z")
			if random.IntN(3) == 0 {
				request.Source = &historypb.RestoreRequest_Undelete{Undelete: &historypb.Undelete{}}
			}
		}
		_, command, _ = f.PlanRestore(request, mvcc.NewUnsharedBudget())
	case 9, 10, 11:
		command = f.BuildCommitNotice()
		caller = auth.Identity{}
	}
	if command == nil {
		return f.encodeRenewal(id, caller)
	}
	return f.AddHeader(command, caller)
}

// Apply follows the Lookahead at a varying distance.
func TestLookaheadAgreesWithApply(t *testing.T) {
	answerCount := 0
	for seed := range uint64(900) {
		f, random := newAccessFixture(t), rand.New(rand.NewPCG(seed, 0))
		if seed >= 300 {
			f.execute(mvcc.EncodeClusterVersion(clusterversion.V6))
		}
		lookahead := f.StartLookahead()
		var batches []mvcc.Batch
		var previews [][]*mvcc.Result
		for step := 0; step < 60 || len(batches) > 0; step++ {
			if step < 60 && (len(batches) == 0 || random.IntN(3) > 0) {
				delay := time.Duration(random.IntN(20)) * time.Second
				batch, results := f.previewBatch(lookahead, delay, f.drawLeaseCommand(random), f.drawLeaseCommand(random))
				batches, previews = append(batches, batch), append(previews, results)
				continue
			}
			results, err := f.Apply(batches[:1])
			require.NoError(t, err)
			for position, preview := range previews[0] {
				if applied := &results[0][position]; preview != nil {
					require.Equal(t, applied.Err, preview.Err, "seed %d, index %d", seed, batches[0].Index)
					require.Equal(t, getRenewedTTL(applied), getRenewedTTL(preview), "seed %d, index %d", seed, batches[0].Index)
					answerCount++
				}
			}
			batches, previews = batches[1:], previews[1:]
		}
	}
	require.Greater(t, answerCount, 3000)
}

func (f *fixture) planRestoreOfAllKeys(revision int64) []byte {
	request := &historypb.RestoreRequest{Key: []byte("a"), RangeEnd: []byte("z"), Source: &historypb.RestoreRequest_Revision{Revision: revision}}
	_, restore, err := f.PlanRestore(request, mvcc.NewUnsharedBudget())
	require.NoError(f.t, err)
	return f.AddHeader(restore, rootCaller)
}

// previewRenewalAfterRestore returns the result of the tenant's renewal behind a restore of all keys to revision.
func (f *fixture) previewRenewalAfterRestore(revision int64) *mvcc.Result {
	_, results := f.previewBatch(f.StartLookahead(), 0, f.planRestoreOfAllKeys(revision), f.encodeRenewal(ownLeaseID, tenantCaller))
	return results[1]
}

func (f *fixture) writeAsRoot(operation *pb.RequestOp) {
	f.execute(f.AddHeader(encodeOperations(f.t, operation), rootCaller))
}

func TestLookaheadAnswersUserUnlessRestoreCanAttachForeignKey(t *testing.T) {
	f := newAccessFixture(t)
	f.writeAsRoot(newDelete("a", "b"))
	require.EqualValues(t, 60, getRenewedTTL(f.previewRenewalAfterRestore(3)))

	f.writeAsRoot(newLeasedPut("foreign", "", ownLeaseID))
	revision := int64(f.GetRevision())
	f.writeAsRoot(newDelete("foreign", ""))
	require.Nil(t, f.previewRenewalAfterRestore(revision))
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	require.Nil(t, f.previewRenewalAfterRestore(revision))
}

func TestRestartedMemberAnswersUserDuringRestore(t *testing.T) {
	f := newAccessFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V6))
	f.writeAsRoot(newLeasedPut("foreign", "", ownLeaseID))
	revision := int64(f.GetRevision())
	for _, key := range []string{"foreign", "other", "a1", "x1"} {
		f.writeAsRoot(newDelete(key, ""))
	}
	for range 2 {
		require.EqualValues(t, 60, getRenewedTTL(f.previewRenewalAfterRestore(3)))
		require.Nil(t, f.previewRenewalAfterRestore(revision))
		require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	}
}

func TestLookaheadConsidersKeyThatLeavesLeaseAfterPlanOfRestore(t *testing.T) {
	f := newAccessFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V6))
	f.writeAsRoot(newLeasedPut("foreign", "", ownLeaseID))
	f.writeAsRoot(newDelete("other", ""))
	restore := f.planRestoreOfAllKeys(int64(f.GetRevision()) - 1)
	f.writeAsRoot(newDelete("foreign", ""))
	_, results := f.previewBatch(f.StartLookahead(), 0, restore, f.encodeRenewal(ownLeaseID, tenantCaller))
	require.Nil(t, results[1])
}

// This test is expected to fail: see journal/bugs/renewal-header-precedes-acknowledged-write.md.
func TestPreviewedRenewalHasRevisionOfEarlierWrite(t *testing.T) {
	f := newAccessFixture(t)
	put := f.AddHeader(encodeOperations(t, newLeasedPut("a3", "", ownLeaseID)), rootCaller)
	_, results := f.previewBatch(f.StartLookahead(), 0, put, f.encodeRenewal(ownLeaseID, rootCaller))
	require.EqualValues(t, f.GetRevision(), results[1].Response.(*pb.LeaseKeepAliveResponse).Header.Revision,
		"the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: only apply knows the revision of a write, which another member may have acknowledged")
}
