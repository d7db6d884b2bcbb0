package mvcc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestExportFenceRejectsClientWritesFromVersion3(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
	changeFence := func(action pb.AlarmRequest_AlarmAction, id uint32) {
		fence := mvcc.NewExportFence(id)
		f.execute(mvcc.EncodeAlarm(&pb.AlarmRequest{Action: action, MemberID: fence.MemberID, Alarm: fence.Type}))
	}
	changeFence(pb.AlarmRequest_ACTIVATE, 1)
	changeFence(pb.AlarmRequest_ACTIVATE, 2)
	f.grantLease(1, 5)
	f.write(newPut("key", "value"), newLeasedPut("leased", "value", 1))

	f.execute(mvcc.EncodeClusterVersion(clusterversion.V3))
	changeFence(pb.AlarmRequest_DEACTIVATE, 2)
	f.requireRejected(encodeOperations(t, newPut("key", "")), mvcc.ErrExported)
	f.requireRejected(encodeOperations(t, newDelete("key", "")), mvcc.ErrExported)
	f.requireRejected(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 2, TTL: 5}), mvcc.ErrExported)
	f.requireRejected(mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 1}), mvcc.ErrExported)
	f.advanceTime(time.Minute)
	require.Equal(t, []string{"key=value"}, f.readAll(0))

	changeFence(pb.AlarmRequest_DEACTIVATE, 1)
	f.write(newDelete("key", ""))
	require.Empty(t, f.readAll(0))
}

func TestExportFenceSuspendsLeasesFromVersion5(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V5))
	f.grantLease(1, 5)
	f.write(newLeasedPut("leased", "value", 1))
	f.execute(f.BuildCommitNotice())
	fence := mvcc.NewExportFence(1)
	request := &pb.AlarmRequest{Action: pb.AlarmRequest_ACTIVATE, MemberID: fence.MemberID, Alarm: fence.Type}
	f.execute(mvcc.EncodeAlarm(request))
	f.requireRejected(mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: 1}), mvcc.ErrExported)
	f.advanceTime(time.Minute)
	require.False(t, f.HasOverdueLeases())

	request.Action = pb.AlarmRequest_DEACTIVATE
	f.execute(mvcc.EncodeAlarm(request))
	f.execute(f.BuildCommitNotice())
	f.advanceTime(4 * time.Second)
	require.Equal(t, []string{"leased=value"}, f.readAll(0))
	f.advanceTime(time.Second)
	require.Empty(t, f.readAll(0))
}
