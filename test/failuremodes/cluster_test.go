package failuremodes

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const (
	retainedLogBytes = 256 << 10
	pollInterval     = 5 * time.Millisecond
	// quietPeriod is how long a test waits for something that must not happen.
	quietPeriod = 300 * time.Millisecond
)

type cluster struct {
	t         *testing.T
	ctx       context.Context
	retention time.Duration
	members   []*member
	// deliveryInterval is a pause after each message, in nanoseconds.
	deliveryInterval atomic.Int64
	// fetchCount counts the calls of FetchSnapshot that started a transfer. After a slow transfer, a call makes a second.
	fetchCount atomic.Int64
	// transferHook, if it is set, is called by each snapshot transfer after its snapshot is chosen.
	transferHook atomic.Pointer[func(context.Context)]
}

func startCluster(t *testing.T, memberCount uint64, retention time.Duration) *cluster {
	t.Parallel()
	c := &cluster{t: t, ctx: clustertest.NewContext(t), retention: retention}
	for index := range memberCount {
		c.members = append(c.members, newMember(c, index+1))
	}
	for _, m := range c.members {
		m.start()
		t.Cleanup(m.kill)
	}
	for _, m := range c.members {
		m.waitUntilServing()
		c.waitUntil("the retention is set", func() bool { return m.replica.Load().GetStore().GetPolicy().Retention == retention })
	}
	return c
}

func (c *cluster) waitUntil(description string, isDone func() bool) {
	c.t.Helper()
	for !isDone() {
		require.NoError(c.t, c.ctx.Err(), "waiting until %s", description)
		time.Sleep(pollInterval)
	}
}

// findLeader waits for a leader other than excluded, and returns it with the next member.
func (c *cluster) findLeader(excluded ...*member) (leader, follower *member) {
	c.t.Helper()
	index := -1
	c.waitUntil("a leader is elected", func() bool {
		index = slices.IndexFunc(c.members, func(m *member) bool {
			opened := m.replica.Load()
			return opened != nil && opened.GetStatus().LeaderID == m.id && !slices.Contains(excluded, m)
		})
		return index >= 0
	})
	return c.members[index], c.members[(index+1)%len(c.members)]
}

// putValue returns the revision of the write.
func (m *member) putValue(key, value string, options ...clientv3.OpOption) int64 {
	m.cluster.t.Helper()
	response, err := m.Put(m.cluster.ctx, key, value, options...)
	require.NoError(m.cluster.t, err)
	return response.Header.Revision
}

// putRandomValues writes about sizeBytes of incompressible values to key, and returns the last revision.
func (m *member) putRandomValues(key string, sizeBytes int) (revision int64) {
	m.cluster.t.Helper()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 16<<10)
	for range sizeBytes / len(value) {
		_, _ = random.Read(value)
		revision = m.putValue(key, string(value))
	}
	return revision
}

func (m *member) getKeys(key string, options ...clientv3.OpOption) *clientv3.GetResponse {
	m.cluster.t.Helper()
	response, err := m.Get(m.cluster.ctx, key, options...)
	require.NoError(m.cluster.t, err)
	return response
}

func (m *member) compactHistory(revision int64) {
	m.cluster.t.Helper()
	_, err := m.Compact(m.cluster.ctx, revision)
	require.NoError(m.cluster.t, err)
}

// truncateLogs writes to key until the members that are not isolated have dropped the current end of their logs.
func (c *cluster) truncateLogs(writer *member, key string) (revision int64) {
	c.t.Helper()
	writer.putRandomValues(key, 4*retainedLogBytes)
	for _, m := range c.members {
		if !m.isIsolated.Load() {
			m.getKeys(key)
			opened := m.replica.Load()
			appliedIndex := opened.GetConsensus().GetAppliedIndex()
			c.waitUntil("the log is truncated", func() bool { return opened.GetConsensus().EraseLog(appliedIndex) })
		}
	}
	return writer.putValue(key, "")
}

// openWatch returns the channel of a watcher that the member has created.
func (m *member) openWatch(key string, options ...clientv3.OpOption) clientv3.WatchChan {
	m.cluster.t.Helper()
	responses := m.Watch(m.cluster.ctx, key, append(options, clientv3.WithCreatedNotify())...)
	require.True(m.cluster.t, (<-responses).Created)
	return responses
}

// requireEvents receives exactly one event for each revision from first to last.
func requireEvents(t *testing.T, responses clientv3.WatchChan, first, last int64) {
	t.Helper()
	for expected := first; expected <= last; {
		response, isOpen := <-responses
		require.True(t, isOpen, "the watch ended before revision %d", expected)
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			require.Equal(t, expected, event.Kv.ModRevision)
			expected++
		}
	}
}
