package mvcc_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestHistoryAgesFromCommitOfSuccessor(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
	require.Nil(t, f.BuildCommitNotice())
	first, second := f.write(newPut("a", "1")), f.write(newPut("a", "2"))
	notice := f.BuildCommitNotice()
	// This write precedes the notice in the log, but may commit together with it.
	f.write(newPut("a", "3"))
	f.advanceTime(2 * mvcc.DefaultRetention)
	f.execute(notice)

	f.advanceTime(mvcc.DefaultRetention - 1)
	require.Equal(t, []string{"a=1"}, f.readAll(first))
	f.advanceTime(1)
	f.requireCompacted(first)
	require.Equal(t, []string{"a=2"}, f.readAll(second))
}

func TestLeaseAgesFromCommitOfGrantOrRenewal(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
	f.grantLease(1, 10)
	f.execute(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 2, TTL: 10}))
	notice := f.BuildCommitNotice()
	f.execute(mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: 1}))
	f.advanceTime(time.Minute)
	require.EqualValues(t, 10, f.GetLease(&pb.LeaseTimeToLiveRequest{ID: 2}).TTL)
	f.execute(notice)

	f.advanceTime(10*time.Second - 1)
	require.Len(t, f.ListLeases(), 2)
	f.advanceTime(1)
	require.Equal(t, []kv.LeaseID{1}, f.ListLeases())

	require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	f.execute(f.BuildCommitNotice())
	require.Nil(t, f.BuildCommitNotice())
	f.advanceTime(10 * time.Second)
	require.Empty(t, f.ListLeases())
}
