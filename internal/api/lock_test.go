package api_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/api/lockpb"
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
