package failuremodes

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestDelayedReadIndexResponseDoesNotAnswerLaterRead(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	leader, follower := c.findLeader()
	leader.putValue("a", "old")
	follower.getKeys("a")

	// The responses to this read and to its retries wait in the follower's inbox, ahead of the write.
	release := follower.holdMessages()
	var readers sync.WaitGroup
	defer readers.Wait()
	readers.Go(func() { _, _ = follower.Get(c.ctx, "a") })
	time.Sleep(quietPeriod)
	leader.putValue("a", "new")
	readers.Go(func() {
		if response, err := follower.Get(c.ctx, "a"); assert.NoError(t, err) {
			assert.Equal(t, "new", string(response.Kvs[0].Value))
		}
	})
	time.Sleep(quietPeriod)
	c.deliveryInterval.Store(int64(time.Millisecond))
	release()
}

func TestDeposedLeaderServesNoStaleRead(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	deposed, _ := c.findLeader()
	deposed.putValue("a", "old")
	deposed.isIsolated.Store(true)
	leader, _ := c.findLeader(deposed)
	leader.putValue("a", "new")

	time.AfterFunc(quietPeriod, func() { deposed.isIsolated.Store(false) })
	require.Equal(t, "new", string(deposed.getKeys("a").Kvs[0].Value))
}

func TestLeaderWithStalledDiskStepsDownAndRevokesNoRenewedLease(t *testing.T) {
	const ttl = 3 * time.Second
	c := startCluster(t, 3, time.Hour)
	stalled, follower := c.findLeader()
	lease, err := follower.Grant(c.ctx, int64(ttl.Seconds()))
	require.NoError(t, err)
	follower.putValue("leased", "", clientv3.WithLease(lease.ID))
	renewFor := func(duration time.Duration) {
		for start := time.Now(); time.Since(start) < duration; time.Sleep(20 * pollInterval) {
			_, err := follower.KeepAliveOnce(c.ctx, lease.ID)
			require.NoError(t, err)
		}
	}

	resume := stalled.stallOperations(memfs.OperationSync)
	renewFor(ttl + time.Second)
	c.findLeader(stalled)
	resume()
	renewFor(time.Second)
	require.Len(t, stalled.getKeys("leased").Kvs, 1)
}

func TestLeaseExpiresDespiteRepeatedElections(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	m := c.members[0]
	lease, err := m.Grant(c.ctx, 3)
	require.NoError(t, err)
	m.putValue("leased", "", clientv3.WithLease(lease.ID))
	c.waitUntil("the lease expires", func() bool {
		leader, follower := c.findLeader()
		ctx, cancel := context.WithTimeout(c.ctx, time.Second)
		defer cancel()
		_, _ = leader.MoveLeader(ctx, follower.id) // A failed transfer is repeated in the next round.
		time.Sleep(quietPeriod)
		return len(m.getKeys("leased").Kvs) == 0
	})
	require.Greater(t, m.getKeys("leased").Header.RaftTerm, lease.RaftTerm+1)
}

func TestLogOutlastsSlowSnapshotTransfer(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	leader, lagging := c.findLeader()
	lagging.isIsolated.Store(true)
	c.truncateLogs(leader, "a")

	// Every transfer lasts until the leader has written several times the log that it normally retains.
	var startedCount, finishedCount atomic.Int64
	c.transferHook.Store(new(func(ctx context.Context) {
		for number := startedCount.Add(1); finishedCount.Load() < number && ctx.Err() == nil; {
			time.Sleep(pollInterval)
		}
	}))
	lagging.isIsolated.Store(false)
	c.waitUntil("a transfer starts", func() bool { return startedCount.Load() > 0 })
	term := leader.getKeys("a").Header.RaftTerm
	var revision int64
	for finishedCount.Load() < startedCount.Load() {
		for range 4 {
			revision = leader.putRandomValues("a", 2*retainedLogBytes)
			leader.saveCheckpoint()
		}
		finishedCount.Add(1)
		c.waitUntil("the member has caught up or starts another transfer", func() bool {
			return finishedCount.Load() < startedCount.Load() || int64(lagging.replica.Load().GetStore().GetRevision()) >= revision
		})
		// Only the leader that started the transfer is bound to keep its log.
		require.LessOrEqual(t, c.fetchCount.Load(), 1+int64(leader.getKeys("a").Header.RaftTerm-term))
		require.LessOrEqual(t, startedCount.Load(), 2*c.fetchCount.Load())
	}
	require.Equal(t, revision, lagging.getKeys("a").Kvs[0].ModRevision)
}
