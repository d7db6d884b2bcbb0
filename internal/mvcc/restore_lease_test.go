package mvcc_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func (f *fixture) revokeLease(id int64) {
	f.execute(mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: id}))
}

func (f *fixture) requireRestoreRefused(request *historypb.RestoreRequest, expectedMessage string) {
	f.t.Helper()
	_, _, err := f.PlanRestore(request, mvcc.NewUnsharedBudget())
	require.Equal(f.t, codes.FailedPrecondition, status.Code(err))
	require.ErrorContains(f.t, err, expectedMessage)
}

func TestRestoreRefusesLeaseIDGrantedAgainBelowVersion3(t *testing.T) {
	f := newFixture(t).raiseClusterVersion()
	f.grantLease(7, 100)
	source := f.write(newLeasedPut("lock", "1", 7))
	f.revokeLease(7)
	f.grantLease(7, 100)
	f.write(newLeasedPut("other lock", "1", 7))

	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	write := &historypb.RestoreWrite{Key: []byte("lock"), Action: &historypb.RestoreWrite_LeasedCopyRevision{LeasedCopyRevision: source}}
	for range 2 {
		for _, request := range []*historypb.RestoreRequest{newUndelete(0), newRestore(source), newRestoreWrites(write)} {
			f.requireRestoreRefused(request, "may be a later one")
		}
		require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	}
	f.revokeLease(7)
	require.True(t, f.restoreKeys(newUndelete(0)).Changes[0].LeaseExpired)
}

func TestRestoreKeepsLeaseWithoutGrantRevisionThatCoexistedWithVersion(t *testing.T) {
	f := newFixture(t).raiseClusterVersion()
	f.grantLease(1, 100)
	f.grantLease(2, 100)
	f.write(newLeasedPut("deleted before restart", "1", 1), newLeasedPut("deleted after restart", "1", 2))
	f.write(newLeasedPut("remaining", "1", 1))
	f.write(newDelete("deleted before restart", ""))
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	f.write(newDelete("deleted after restart", ""))
	f.restoreKeys(newUndelete(0))
	require.Equal(t, 2, f.CountLeaseKeys(1))
	require.Equal(t, 1, f.CountLeaseKeys(2))
}

func TestGuardedUndeleteSkipsLaterLeasedVersionOfKeyDeletedBeforeMinRevision(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	f.write(newPut("earlier", "1"), newPut("planned", "1"))
	f.write(newDelete("earlier", ""))
	request := newUndelete(f.write(newDelete("planned", "")))
	request.GetUndelete().MinRevision = request.GuardRevision
	f.grantLease(1, 100)
	f.write(newLeasedPut("earlier", "2", 1))
	f.revokeLease(1)
	f.restoreKeys(request)
	require.Equal(t, []string{"planned=1"}, f.readAll(0))
}
