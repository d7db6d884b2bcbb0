package api_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

func TestCanceledRepetitionOfLockKeepsHeldLock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := newLocalBackend(t, memory.New())
		_, connection := serveInMemory(t, api.Config{Backend: backend, Member: backend})
		_, err := pb.NewLeaseClient(connection).LeaseGrant(t.Context(), &pb.LeaseGrantRequest{ID: 1, TTL: 600})
		require.NoError(t, err)
		locks, request := lockpb.NewLockClient(connection), &lockpb.LockRequest{Name: []byte("m"), Lease: 1}
		held, err := locks.Lock(t.Context(), request)
		require.NoError(t, err)

		// The barrier after the call's write is that of its search for predecessors.
		ctx, cancel := context.WithCancel(t.Context())
		backend.beforeCommit.Store(new(func() {
			backend.catchUp.Store(new(func() {
				cancel()
				time.Sleep(time.Second)
			}))
		}))
		_, err = locks.Lock(ctx, request)
		require.Error(t, err)
		time.Sleep(time.Minute)
		found, err := backend.store.Range(&pb.RangeRequest{Key: held.Key})
		require.NoError(t, err)
		require.Len(t, found.Kvs, 1)
	})
}

// lockFixture is a server in a synctest bubble, on which lease 1 holds the lock "m".
type lockFixture struct {
	*testing.T
	backend    *localBackend
	connection *grpc.ClientConn
	holderKey  []byte
}

// acquireFunc calls Lock or Campaign.
type acquireFunc func(ctx context.Context, leaseID int64) (key []byte, err error)

func runWithHeldLock(t *testing.T, test func(f *lockFixture, acquire acquireFunc)) {
	for _, method := range []string{"Lock", "Campaign"} {
		t.Run(method, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := &lockFixture{T: t, backend: newLocalBackend(t, memory.New())}
				_, f.connection = serveInMemory(t, api.Config{Backend: f.backend, Member: f.backend, Memory: membudget.MinBudget})
				acquire := map[string]acquireFunc{"Lock": f.callLock, "Campaign": f.callCampaign}[method]
				var err error
				f.holderKey, err = acquire(t.Context(), f.grantLease())
				require.NoError(t, err)
				test(f, acquire)
			})
		})
	}
}

func (f *lockFixture) callLock(ctx context.Context, leaseID int64) ([]byte, error) {
	response, err := lockpb.NewLockClient(f.connection).Lock(ctx, &lockpb.LockRequest{Name: []byte("m"), Lease: leaseID})
	return response.GetKey(), err
}

func (f *lockFixture) callCampaign(ctx context.Context, leaseID int64) ([]byte, error) {
	request := &lockpb.CampaignRequest{Name: []byte("m"), Lease: leaseID}
	response, err := lockpb.NewElectionClient(f.connection).Campaign(ctx, request)
	return response.GetLeader().GetKey(), err
}

func (f *lockFixture) grantLease() int64 {
	response, err := pb.NewLeaseClient(f.connection).LeaseGrant(f.Context(), &pb.LeaseGrantRequest{TTL: 600})
	require.NoError(f, err)
	return response.ID
}

func (f *lockFixture) releaseLock() {
	_, err := lockpb.NewLockClient(f.connection).Unlock(f.Context(), &lockpb.UnlockRequest{Key: f.holderKey})
	require.NoError(f, err)
}

func (f *lockFixture) listContenders() (keys []string) {
	response, err := f.backend.store.Range(&pb.RangeRequest{Key: []byte("m/"), RangeEnd: []byte("m0")})
	require.NoError(f, err)
	for _, pair := range response.Kvs {
		keys = append(keys, string(pair.Key))
	}
	return keys
}

// startWaiter returns once the call waits for the lock.
func (f *lockFixture) startWaiter(acquire acquireFunc, leaseID int64) context.CancelFunc {
	ctx, cancel := context.WithCancel(f.Context())
	go func() { _, _ = acquire(ctx, leaseID) }()
	time.Sleep(time.Second)
	require.Len(f, f.listContenders(), 2)
	return cancel
}

func TestDelayedCleanupOfAbandonedCallKeepsLockOfItsRepetition(t *testing.T) {
	runWithHeldLock(t, func(f *lockFixture, acquire acquireFunc) {
		leaseID := f.grantLease()
		abandonCall := f.startWaiter(acquire, leaseID)
		f.backend.beforeCommit.Store(new(func() { time.Sleep(2 * time.Second) })) // The next command is the cleanup.
		abandonCall()
		time.Sleep(time.Second)
		require.Nil(f, f.backend.beforeCommit.Load())
		f.releaseLock()
		key, err := acquire(f.Context(), leaseID)
		require.NoError(f, err)
		time.Sleep(time.Minute)
		require.Equal(f, []string{string(key)}, f.listContenders())
	})
}

func TestAbandonedCallRemovesItsWaitingKeyAtOnce(t *testing.T) {
	runWithHeldLock(t, func(f *lockFixture, acquire acquireFunc) {
		f.startWaiter(acquire, f.grantLease())()
		time.Sleep(20 * time.Millisecond)
		require.Equal(f, []string{string(f.holderKey)}, f.listContenders())
	})
}

func TestFailedCallWithoutLeaseLeavesNoKeyAndNoLease(t *testing.T) {
	runWithHeldLock(t, func(f *lockFixture, acquire acquireFunc) {
		abandonCall := f.startWaiter(acquire, 0)
		f.backend.beforeCommit.Store(new(f.releaseLock)) // The key is first when its cleanup is applied.
		abandonCall()
		time.Sleep(time.Second)
		require.Empty(f, f.listContenders())
		leases, err := pb.NewLeaseClient(f.connection).LeaseLeases(f.Context(), &pb.LeaseLeasesRequest{})
		require.NoError(f, err)
		require.Len(f, leases.Leases, 1)
	})
}

func TestWaitingCallsLeaveRoomForTheCallsThatEndThem(t *testing.T) {
	runWithHeldLock(t, func(f *lockFixture, acquire acquireFunc) {
		limit := membudget.MinBudget.GetMaxCallCount()
		results := make(chan error, limit)
		leaseID := f.grantLease() // Calls with one lease are one acquisition.
		for range limit {
			go func() {
				_, err := acquire(f.Context(), leaseID)
				results <- err
			}()
			synctest.Wait()
		}
		time.Sleep(time.Second)
		require.Empty(f, results)
		_, err := acquire(f.Context(), leaseID)
		require.ErrorIs(f, err, rpctypes.ErrGRPCRequestTooManyRequests)
		f.releaseLock()
		for range limit {
			require.NoError(f, <-results)
		}
		require.Equal(f, []string{fmt.Sprintf("m/%x", leaseID)}, f.listContenders())
	})
}
