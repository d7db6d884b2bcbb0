package mvcc_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestLeaseGrantLimits(t *testing.T) {
	f := newFixture(t)
	response := f.execute(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 1, TTL: -5}))
	require.EqualValues(t, 2, response.(*pb.LeaseGrantResponse).TTL)
	f.requireRejected(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 1}), rpctypes.ErrGRPCLeaseExist)
	f.requireRejected(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 2, TTL: 9e9 + 1}), rpctypes.ErrGRPCLeaseTTLTooLarge)

	f.advanceTime(20 * 365 * 24 * time.Hour)
	f.grantLease(2, 9e9)
	f.advanceTime(time.Hour)
	require.Equal(t, []kv.LeaseID{2}, f.ListLeases(), "the deadline must not overflow")
}

func TestExpiryDeletesKeysOfEachLeaseInOneRevision(t *testing.T) {
	f := newFixture(t)
	f.grantLease(1, 10)
	f.grantLease(2, 10)
	f.write(newLeasedPut("c", "", 1), newLeasedPut("b", "", 2), newLeasedPut("a", "", 1), newLeasedPut("detached", "", 1))
	f.write(newPut("detached", ""))

	f.advanceTime(10*time.Second - 1)
	require.Len(t, f.readAll(0), 4)
	f.advanceTime(1)
	require.Equal(t, []string{"b=", "detached="}, f.readAll(4))
	require.Equal(t, []string{"detached="}, f.readAll(5))
	require.Equal(t, "a", string(f.changes[2].Events[0].Current.Key))
	require.EqualValues(t, -1, f.GetLease(&pb.LeaseTimeToLiveRequest{ID: 1}).TTL)
}

func TestLeaseBytesFollowLeasesAndTheirKeys(t *testing.T) {
	f := newFixture(t)
	f.grantLease(1, 10)
	f.grantLease(2, 10)
	emptyBytes := f.GetLeaseBytes()
	require.Positive(t, emptyBytes)
	f.write(newLeasedPut("a", "", 1), newLeasedPut("b", "", 2))
	attachedBytes := f.GetLeaseBytes()
	require.Greater(t, attachedBytes, emptyBytes)
	f.write(newLeasedPut("a", "", 2), newLeasedPut("b", "", 2))
	require.Equal(t, attachedBytes, f.GetLeaseBytes())
	f.write(newPut("a", ""))
	require.Less(t, f.GetLeaseBytes(), attachedBytes)
	f.advanceTime(10 * time.Second)
	require.Zero(t, f.GetLeaseBytes())
}

func TestRenewalInOverdueBatchKeepsLease(t *testing.T) {
	f := newFixture(t)
	f.grantLease(1, 10)
	renew := mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: 1})
	f.elapsed += 11 * time.Second
	require.EqualValues(t, 10, f.execute(renew).(*pb.LeaseKeepAliveResponse).TTL)
	f.advanceTime(10 * time.Second)
	require.Zero(t, f.execute(renew).(*pb.LeaseKeepAliveResponse).TTL)
}

func TestRemainingTTLAndKeysSurviveRestart(t *testing.T) {
	f := newFixture(t)
	f.grantLease(1, 10)
	f.write(newLeasedPut("b", "", 1), newLeasedPut("a", "", 1))
	f.advanceTime(4 * time.Second)
	require.NoError(t, f.Reset(f.engine, f.MarshalState()))

	response := f.GetLease(&pb.LeaseTimeToLiveRequest{ID: 1, Keys: true})
	require.EqualValues(t, 6, response.TTL)
	require.Equal(t, [][]byte{[]byte("a"), []byte("b")}, response.Keys)
}

func TestExpiryWorkPerBatchIsBounded(t *testing.T) {
	const leaseCount = 5000
	f := newFixture(t)
	for id := range int64(leaseCount) {
		f.grantLease(id+1, 10)
	}
	f.advanceTime(time.Minute)
	require.NotEmpty(t, f.ListLeases())
	require.Less(t, len(f.ListLeases()), leaseCount)
	f.advanceTime(0)
	f.advanceTime(0)
	require.Empty(t, f.ListLeases())
}

func TestRevokeOfLargeLeaseIsOneRevision(t *testing.T) {
	f := newFixture(t)
	f.grantLease(1, 10)
	revision := f.putKeys("key", 100_000, "", 1)
	response := f.execute(mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 1}))
	require.Equal(t, revision+1, response.(*pb.LeaseRevokeResponse).Header.Revision)
	require.Empty(t, f.readAll(0))
}

func TestCapturedStateIgnoresLaterCommands(t *testing.T) {
	for _, version := range []clusterversion.Version{clusterversion.Previous, clusterversion.Max} {
		f, random := newFixture(t), rand.New(rand.NewPCG(1, uint64(version)))
		f.execute(mvcc.EncodeClusterVersion(version))
		for round := range 40 {
			expected, appendCaptured := f.MarshalState(), f.CaptureState()
			concurrentResult := make(chan []byte)
			go func() { concurrentResult <- appendCaptured(nil) }()
			// The number of leases grows and shrinks by several pages.
			grantPercent := 90 - 90*(round/10%2)
			for range 300 {
				id := 1 + random.Int64N(1000)
				command := mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: id})
				if random.IntN(100) < grantPercent {
					command = mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: id, TTL: 5 + random.Int64N(500)})
				}
				f.applyBatch(command, mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: 1 + random.Int64N(1000)}))
			}
			f.execute(f.BuildCommitNotice())
			f.advanceTime(time.Second)
			require.Equal(t, expected, <-concurrentResult)
			require.Equal(t, expected, appendCaptured(nil))

			reopened, err := mvcc.Open(f.engine, f.MarshalState(), nil)
			require.NoError(t, err)
			require.Equal(t, f.ListLeases(), reopened.ListLeases())
			for _, id := range f.ListLeases() {
				request := &pb.LeaseTimeToLiveRequest{ID: int64(id)}
				require.Equal(t, f.GetLease(request).TTL, reopened.GetLease(request).TTL)
			}
			reopened.Close()
		}
	}
}
