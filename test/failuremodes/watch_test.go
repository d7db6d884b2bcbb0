package failuremodes

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// backlogBytes exceeds what gRPC's flow control and the server buffer for a stream that is not read.
const backlogBytes = 20 << 20

// openUnreadWatch creates a watcher on a plain stream, because clientv3 would read and buffer every response.
func (m *member) openUnreadWatch(key string, startRevision int64) pb.Watch_WatchClient {
	t := m.cluster.t
	stream, err := pb.NewWatchClient(m.ActiveConnection()).Watch(m.cluster.ctx)
	require.NoError(t, err)
	create := &pb.WatchCreateRequest{Key: []byte(key), StartRevision: startRevision, PrevKv: true}
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.True(t, response.Created)
	return stream
}

func TestProgressIsOrderedWithEvents(t *testing.T) {
	c := startCluster(t, 1, time.Hour)
	m := c.members[0]
	m.putRandomValues("a", 2<<20)
	responses := m.openWatch("a", clientv3.WithRev(2))
	var last int64
	for range 200 {
		require.NoError(t, m.RequestProgress(c.ctx))
		last = m.putValue("a", "")
	}

	for eventRevision, progressRevision := int64(1), int64(0); progressRevision < last; {
		response, isOpen := <-responses
		require.True(t, isOpen)
		if response.IsProgressNotify() {
			progressRevision = response.Header.Revision
			require.Equal(t, eventRevision, progressRevision)
			continue
		}
		if eventRevision = response.Events[len(response.Events)-1].Kv.ModRevision; eventRevision == last {
			require.NoError(t, m.RequestProgress(c.ctx))
		}
	}
}

func TestIdleWatchReportsStoreRevisionAsProgress(t *testing.T) {
	c := startCluster(t, 1, time.Hour)
	m := c.members[0]
	responses := m.openWatch("idle")
	for revision := int64(1); revision < 4; revision = m.putValue("other", "") {
		require.NoError(t, m.RequestProgress(c.ctx))
		response := <-responses
		require.True(t, response.IsProgressNotify())
		require.Equal(t, revision, response.Header.Revision)
	}
}

func TestOvertakenWatcherGetsCompactedResponseInsteadOfGap(t *testing.T) {
	c := startCluster(t, 1, 0)
	m := c.members[0]
	stream := m.openUnreadWatch("a", 0)
	last := m.putRandomValues("a", backlogBytes)
	m.compactHistory(last)

	for expected := int64(2); ; {
		response, err := stream.Recv()
		require.NoError(t, err)
		if response.Canceled {
			require.Equal(t, last, response.CompactRevision)
			return
		}
		for _, event := range response.Events {
			require.Equal(t, expected, event.Kv.ModRevision)
			expected++
		}
		require.LessOrEqual(t, expected, last, "the compaction did not overtake the watcher")
	}
}

// readDeleteAtBoundary deletes a key, lets moveBoundary discard the history before that, and returns the deletion as
// a watcher receives it after a reboot.
func readDeleteAtBoundary(m *member, moveBoundary func(revision int64)) *clientv3.Event {
	t := m.cluster.t
	m.putValue("a", "previous")
	deletion, err := m.Delete(m.cluster.ctx, "a")
	require.NoError(t, err)
	moveBoundary(deletion.Header.Revision)
	m.saveCheckpoint()
	m.restartAfterPowerLoss()

	response := <-m.openWatch("a", clientv3.WithRev(deletion.Header.Revision), clientv3.WithPrevKV())
	require.Len(t, response.Events, 1)
	return response.Events[0]
}

func TestDeleteAtCompactRevisionIsDelivered(t *testing.T) {
	m := startCluster(t, 1, 0).members[0]
	require.Equal(t, mvccpb.Event_DELETE, readDeleteAtBoundary(m, m.compactHistory).Type)
}

func TestOldestEventOfWindowHasPreviousValue(t *testing.T) {
	c := startCluster(t, 1, time.Millisecond)
	store := c.members[0].replica.Load().GetStore()
	event := readDeleteAtBoundary(c.members[0], func(revision int64) {
		c.waitUntil("the window reaches the deletion", func() bool { return int64(store.GetOldestRevision()) == revision })
	})
	require.Equal(t, mvccpb.Event_DELETE, event.Type)
	require.Equal(t, "previous", string(event.PrevKv.GetValue()))
}

func TestOpenWatchContinuesAcrossSnapshotInstall(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	leader, lagging := c.findLeader()
	responses := lagging.openWatch("a", clientv3.WithRev(2))
	first := leader.putValue("a", "")
	requireEvents(t, responses, first, first)

	lagging.isIsolated.Store(true)
	last := c.truncateLogs(leader, "a")
	lagging.isIsolated.Store(false)
	requireEvents(t, responses, first+1, last)
	require.Positive(t, c.fetchCount.Load())
	requireEvents(t, responses, last+1, leader.putValue("a", ""))
}

func TestWatchOnLaggingMemberSendsNothingBelowItsStart(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	leader, lagging := c.findLeader()
	release := lagging.holdMessages()
	start := leader.putRandomValues("a", 64<<10) + 1
	responses := lagging.openWatch("a", clientv3.WithRev(start))
	require.NoError(t, lagging.RequestProgress(c.ctx))
	time.Sleep(quietPeriod)
	release()
	lagging.getKeys("a")
	leader.putValue("a", "")

	response := <-responses
	if response.IsProgressNotify() {
		require.GreaterOrEqual(t, response.Header.Revision, start-1)
		response = <-responses
	}
	require.Len(t, response.Events, 1)
	require.Equal(t, start, response.Events[0].Kv.ModRevision)
}

func TestWatchResumesAfterReboot(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	leader, rebooted := c.findLeader()
	responses := rebooted.openWatch("a", clientv3.WithRev(2))
	first := leader.putValue("a", "")
	requireEvents(t, responses, first, first)

	rebooted.crash(rebooted.disk.SimulatePowerLoss)
	leader.putValue("a", "")
	rebooted.restartAfterPowerLoss()
	requireEvents(t, responses, first+1, leader.putValue("a", ""))
}

func TestLaggingWatchersBlockNoWriteAndShareBoundedMemory(t *testing.T) {
	const watcherCount = 20
	c := startCluster(t, 1, time.Hour)
	m := c.members[0]
	m.putRandomValues("a", backlogBytes)
	for range watcherCount {
		m.openUnreadWatch("a", 2)
	}
	m.putRandomValues("a", 1<<20)

	stats := m.replica.Load().GetHub().GetStats()
	require.Equal(t, watcherCount, stats.WatcherCount)
	require.Less(t, stats.RecentBytes+stats.ReplayBytes, backlogBytes/4)
}
