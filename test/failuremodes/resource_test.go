package failuremodes

import (
	"bytes"
	"crypto/rand"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// hasInLogFiles reports whether any file of the member's log contains text.
func (m *member) hasInLogFiles(text string) bool {
	return slices.ContainsFunc(m.disk.ListFiles(), func(path string) bool {
		content, _ := vfs.ReadFile(m.disk, path) // The file may have been removed meanwhile.
		return strings.HasSuffix(path, ".wal") && bytes.Contains(content, []byte(text))
	})
}

func TestPurgeWaitsForSpaceOnFullDisk(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	leader, follower := c.findLeader()
	follower.disk.SetFreeBytes(0)
	// These writes seal the follower's active log file, so that it has no spare one to remove.
	// Their keys differ: if the purge made the storage smaller, a follower that stalls for long would replace its own.
	for range 300 {
		leader.putValue(rand.Text(), "")
	}
	purged, err := historypb.NewHistoryClient(leader.ActiveConnection()).Purge(c.ctx, &historypb.PurgeRequest{})
	require.NoError(t, err)
	time.Sleep(3 * quietPeriod)
	opened := follower.replica.Load()
	require.NoError(t, opened.GetConsensus().GetFailure())

	follower.disk.SetFreeBytes(1 << 30)
	c.waitUntil("the purge is erased", func() bool { return opened.GetUsage().ErasedRevision == purged.OldestRevision })
}

func TestErasureCoversFilesKeptForReuse(t *testing.T) {
	c := startCluster(t, 1, time.Hour)
	m, secret := c.members[0], rand.Text()
	for range 1000 {
		m.putValue("key", secret)
	}
	require.True(t, m.hasInLogFiles(secret))
	node := m.replica.Load().GetConsensus()
	secretIndex := node.GetAppliedIndex()
	m.putRandomValues("key", 2*retainedLogBytes)
	m.saveCheckpoint()
	time.Sleep(quietPeriod)
	c.waitUntil("the log is erased", func() bool { return node.EraseLog(secretIndex) })
	c.waitUntil("no log file holds the secret", func() bool { return !m.hasInLogFiles(secret) })
}

// Without this, the leader's memory would grow by every member's limit of pending writes once per request timeout.
func TestLeaderDropsQueuedWritesThatTimedOut(t *testing.T) {
	c := startCluster(t, 1, time.Hour)
	m := c.members[0]
	resume := m.stallOperations(memfs.OperationSync)
	propose := func(key string) <-chan error {
		done := make(chan error, 1)
		go func() {
			_, err := m.Put(c.ctx, key, "")
			done <- err
		}()
		time.Sleep(quietPeriod)
		return done
	}
	// These commands overfill the pipeline of uncommitted entries. The pause gives each an entry of its own.
	emptyTxn, err := mvcc.EncodeTxn(&pb.TxnRequest{})
	require.NoError(t, err)
	for range 32 {
		time.Sleep(pollInterval)
		m.replica.Load().GetConsensus().Propose(emptyTxn, func(any, error) {})
	}
	require.ErrorIs(t, <-propose("queued"), rpctypes.ErrTimeout)
	time.Sleep(quietPeriod)
	later := propose("later")
	resume()
	require.NoError(t, <-later)
	require.Empty(t, m.getKeys("queued").Kvs)
}
