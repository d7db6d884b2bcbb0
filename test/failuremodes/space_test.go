package failuremodes

import (
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

const smallDiskBytes = 16 << 20

func generateText(sizeBytes int) string {
	content := make([]byte, sizeBytes)
	_, _ = rand.Read(content)
	return string(content)
}

// limitDisk leaves the sole member freeBytes, and waits until the put limit reflects that.
func (m *member) limitDisk(freeBytes int64) {
	m.disk.SetFreeBytes(freeBytes)
	m.cluster.waitUntil("the put limit is lowered", func() bool {
		usage := m.replica.Load().GetStore().GetPutUsage()
		return usage.LimitBytes > 0 && usage.LimitBytes-usage.ChargedBytes < freeBytes
	})
}

// commitUntilFull commits the results of buildOperation until a transaction is refused for lack of space.
func (m *member) commitUntilFull(operationCount int, buildOperation func(index int) clientv3.Op) {
	var err error
	for err == nil {
		var operations []clientv3.Op
		for index := range operationCount {
			operations = append(operations, buildOperation(index))
		}
		_, err = m.Txn(m.cluster.ctx).Then(operations...).Commit()
	}
	assert.ErrorIs(m.cluster.t, err, rpctypes.ErrNoSpace)
}

func (m *member) purgeHistory() {
	_, err := historypb.NewHistoryClient(m.ActiveConnection()).Purge(m.cluster.ctx, &historypb.PurgeRequest{}, grpc.WaitForReady(true))
	require.NoError(m.cluster.t, err)
}

func (m *member) waitUntilSpaceReturns() {
	m.cluster.waitUntil("the storage is small and a put succeeds", func() bool {
		if m.replica.Load().GetUsage().StorageBytes > smallDiskBytes/16 {
			return false
		}
		_, err := m.Put(m.cluster.ctx, "probe", "")
		return !errors.Is(err, rpctypes.ErrNoSpace) && assert.NoError(m.cluster.t, err)
	})
}

func TestDeletionOfAllKeysFreesFullDisk(t *testing.T) {
	for _, isRevoked := range []bool{false, true} {
		t.Run(fmt.Sprint("revoked=", isRevoked), func(t *testing.T) {
			c := startCluster(t, 1, time.Hour)
			m := c.members[0]
			lease, err := m.Grant(c.ctx, 3600)
			require.NoError(t, err)
			m.limitDisk(smallDiskBytes)
			m.commitUntilFull(128, func(int) clientv3.Op { return clientv3.OpPut("/"+generateText(400), "", clientv3.WithLease(lease.ID)) })
			if isRevoked {
				_, err = m.Revoke(c.ctx, lease.ID)
			} else {
				_, err = m.Delete(c.ctx, "/", clientv3.WithPrefix())
			}
			require.NoError(t, err)
			m.restartAfterPowerLoss()
			m.purgeHistory()
			m.waitUntilSpaceReturns()
		})
	}
}

// Every sixteenth transaction stores each value in full.
func TestSmallRequestsWithLargeWritesLeaveReserve(t *testing.T) {
	const keyCount = 32
	c := startCluster(t, 1, time.Hour)
	m := c.members[0]
	for index := range keyCount {
		m.putValue(fmt.Sprint("/", index), generateText(256<<10))
	}
	m.purgeHistory()
	c.waitUntil("the log is erased", func() bool { return m.replica.Load().GetUsage().ErasedRevision > 0 })
	m.limitDisk(smallDiskBytes / 3)
	var writers sync.WaitGroup
	for range 16 {
		writers.Go(func() {
			m.commitUntilFull(keyCount, func(index int) clientv3.Op {
				return clientv3.OpPut(fmt.Sprint("/", index), "", clientv3.WithIgnoreValue())
			})
		})
	}
	writers.Wait()
	_, err := m.Delete(c.ctx, "/", clientv3.WithPrefix())
	require.NoError(t, err)
	m.purgeHistory()
	m.waitUntilSpaceReturns()
}

func TestRefusedPutsDoNotFillDiskThroughLog(t *testing.T) {
	c := startCluster(t, 1, time.Hour)
	m, value := c.members[0], generateText(64<<10)
	m.limitDisk(smallDiskBytes)
	m.commitUntilFull(1, func(int) clientv3.Op { return clientv3.OpPut("key", generateText(len(value))) })
	for range 2 * smallDiskBytes / len(value) {
		// The alarm can clear when the log is truncated.
		_, _ = m.Put(c.ctx, "key", generateText(len(value)))
	}
	m.purgeHistory()
	m.waitUntilSpaceReturns()
}

func TestCompressibleWritesBeyondPutLimitSucceed(t *testing.T) {
	m := startCluster(t, 1, time.Hour).members[0]
	m.limitDisk(smallDiskBytes)
	for range 2 * smallDiskBytes >> 20 {
		m.putValue("key", strings.Repeat("v", 1<<20))
	}
}

func (m *member) refuseStorageWrites() {
	m.isFailureExpected.Store(true)
	m.disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OperationWrite && strings.HasSuffix(path, ".segment") {
			return syscall.ENOSPC
		}
		return nil
	})
}

func TestStalledStorageIsNotDroppedForOutdatedReports(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	leader, follower := c.findLeader()
	node := follower.replica.Load().GetConsensus()
	follower.refuseStorageWrites()
	leader.putValue("key", "")
	node.RequestCheckpoint(node.GetAppliedIndex())
	hasFailed := func() bool { return node.GetFailure() != nil }
	require.Never(t, hasFailed, 7*time.Second, pollInterval)

	// A member measures its free space before each report.
	resumed := make(chan struct{})
	defer close(resumed)
	for _, m := range c.members {
		if m != follower {
			m.disk.SetHook(func(operation memfs.Operation, path string) error {
				if operation == memfs.OperationStat && path == "/data" {
					<-resumed
				}
				return nil
			})
		}
	}
	leader.putRandomValues("key", 256<<10)
	require.Never(t, hasFailed, time.Second, pollInterval)
}

func TestStalledStorageIsDroppedOnlyForSmallerOne(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	leader, follower := c.findLeader()
	node := follower.replica.Load().GetConsensus()
	follower.refuseStorageWrites()
	leader.putValue("key", generateText(100<<10))
	leader.putValue("key", "")
	require.Never(t, func() bool { return node.GetFailure() != nil }, 6*time.Second, pollInterval)

	leader.purgeHistory()
	c.waitUntil("the follower stops", func() bool { return node.GetFailure() != nil })
	require.ErrorIs(t, node.GetFailure(), consensus.ErrStateBlocksSnapshot)
}
