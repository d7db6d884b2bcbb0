package failuremodes

import (
	"archive/tar"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestSoleMemberAcknowledgesOnlyAfterSync(t *testing.T) {
	c := startCluster(t, 1, time.Hour)
	m := c.members[0]
	resume := m.stallOperations(memfs.OperationSync)
	ctx, cancel := context.WithTimeout(c.ctx, quietPeriod)
	defer cancel()
	_, err := m.Put(ctx, "unsynced", "")
	require.Error(t, err)
	resume()

	revision := m.putValue("synced", "")
	m.restartAfterPowerLoss()
	require.Equal(t, revision, m.getKeys("synced").Kvs[0].ModRevision)
}

func TestPowerLossUnderWritesNeitherPreventsStartNorSkipsOrRepeatsEntries(t *testing.T) {
	c := startCluster(t, 1, time.Hour)
	m := c.members[0]
	for round := range 5 {
		ctx, cancel := context.WithCancel(c.ctx)
		var writers sync.WaitGroup
		var acknowledged sync.Map
		for writer := range 8 {
			writers.Go(func() {
				for sequence := 0; ctx.Err() == nil; sequence++ {
					value := fmt.Sprint(round, writer, sequence)
					if response, err := m.Put(ctx, "key", value); err == nil {
						acknowledged.Store(value, response.Header.Revision)
					}
				}
			})
		}
		store := m.replica.Load().GetStore()
		for range 2 {
			target := store.GetRevision() + 50
			m.saveCheckpoint()
			c.waitUntil("writes follow the checkpoint", func() bool { return store.GetRevision() >= target })
		}
		m.crash(m.disk.SimulatePowerLoss)
		cancel()
		writers.Wait()
		m.restartAfterPowerLoss()

		// Each value was sent once, and each revision changes the key.
		revisions := map[any]int64{}
		responses, last := m.openWatch("key", clientv3.WithRev(1)), m.putValue("key", fmt.Sprint("last", round))
		for len(revisions) < int(last-1) {
			response := <-responses
			require.NotEmpty(t, response.Events)
			for _, event := range response.Events {
				require.Zero(t, revisions[string(event.Kv.Value)], "an entry was applied twice")
				require.Equal(t, event.Kv.ModRevision-1, event.Kv.Version)
				revisions[string(event.Kv.Value)] = event.Kv.ModRevision
			}
		}
		for value, revision := range acknowledged.Range {
			require.Equal(t, revision, revisions[value])
		}
	}
}

func TestEveryMemberRejectsTxnWithCompactedRange(t *testing.T) {
	c := startCluster(t, 3, 0)
	writer := c.members[0]
	compacted := writer.putValue("a", "1")
	writer.compactHistory(writer.putValue("a", "2"))
	_, err := writer.Txn(c.ctx).Then(clientv3.OpPut("b", ""), clientv3.OpGet("a", clientv3.WithRev(compacted))).Commit()
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
	for _, m := range c.members {
		response := m.getKeys("b")
		require.Empty(t, response.Kvs)
		require.Equal(t, compacted+1, response.Header.Revision)
	}
}

func TestRevisionSurvivesDeleteCompactionAndCrash(t *testing.T) {
	c := startCluster(t, 1, 0)
	m := c.members[0]
	c.truncateLogs(m, "a")
	response, err := m.Delete(c.ctx, "a")
	require.NoError(t, err)
	m.compactHistory(response.Header.Revision)
	m.saveCheckpoint()
	m.restartAfterPowerLoss()
	require.Equal(t, response.Header.Revision+1, m.putValue("a", ""))
}

func TestConcurrentWritesReportDistinctRevisions(t *testing.T) {
	const writerCount = 300
	c := startCluster(t, 3, time.Hour)
	var writers sync.WaitGroup
	var revisions sync.Map
	for writer := range writerCount {
		writers.Go(func() {
			key := fmt.Sprint("key", writer)
			if response, err := c.members[writer%3].Put(c.ctx, key, ""); assert.NoError(t, err) {
				revisions.Store(response.Header.Revision, key)
			}
		})
	}
	writers.Wait()
	response := c.members[0].getKeys("key", clientv3.WithPrefix())
	require.Len(t, response.Kvs, writerCount)
	for _, pair := range response.Kvs {
		key, _ := revisions.Load(pair.ModRevision)
		require.Equal(t, string(pair.Key), key)
	}
}

func TestEveryPageHasExactCountAtPastRevision(t *testing.T) {
	const keyCount, pageSize = 12_000, 500
	c := startCluster(t, 1, time.Hour)
	m := c.members[0]
	for first := 0; first < keyCount; first += 100 {
		var puts []clientv3.Op
		for index := first; index < first+100; index++ {
			puts = append(puts, clientv3.OpPut(fmt.Sprintf("key%05d", index), ""))
		}
		_, err := m.Txn(c.ctx).Then(puts...).Commit()
		require.NoError(t, err)
	}
	revision := m.putValue("other", "")
	_, err := m.Delete(c.ctx, "key05", clientv3.WithPrefix())
	require.NoError(t, err)

	start := "key"
	for remainingCount := keyCount; remainingCount > 0; remainingCount -= pageSize {
		page := m.getKeys(start, clientv3.WithRange("kez"), clientv3.WithRev(revision), clientv3.WithLimit(pageSize))
		require.EqualValues(t, remainingCount, page.Count)
		require.Equal(t, remainingCount > pageSize, page.More)
		start = string(page.Kvs[pageSize-1].Key) + "\x00"
		m.putValue(start, "")
	}
}

func TestBackupHoldsWriteAcknowledgedJustBefore(t *testing.T) {
	c := startCluster(t, 1, time.Hour)
	m := c.members[0]
	for range 20 {
		revision := m.putValue("key", "")
		var content bytes.Buffer
		require.NoError(t, m.replica.Load().WriteBackup(c.ctx, &content, func(int64) {}))
		archive := tar.NewReader(&content)
		_, err := archive.Next()
		require.NoError(t, err)
		var manifest backup.Manifest
		require.NoError(t, json.NewDecoder(archive).Decode(&manifest))
		description, err := mvcc.DescribeState(manifest.StoreState)
		require.NoError(t, err)
		require.EqualValues(t, revision, description.Revision)
	}
}
