package client_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func openBatchWatcher(t *testing.T, etcdClient *clientv3.Client) *client.BatchWatcher {
	watcher := client.Wrap(etcdClient).NewBatchWatcher()
	t.Cleanup(func() { _ = watcher.Close() })
	return watcher
}

// receiveEvents returns the next eventCount events as text.
func receiveEvents(t *testing.T, responses clientv3.WatchChan, eventCount int) (events []string) {
	for len(events) < eventCount {
		response, isOpen := <-responses
		require.True(t, isOpen, "watch ended after %d of %d events", len(events), eventCount)
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			events = append(events, fmt.Sprint(event.Type, event.Kv, event.PrevKv))
		}
	}
	return events
}

func TestBatchWatcherResumesOnAnotherMember(t *testing.T) {
	const writesPerRound = 20
	ctx := clustertest.NewContext(t)
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3})
	members := cluster.GetMembers()
	writer := clustertest.NewClient(t, cluster, members[2])
	writeRound := func() {
		for index := range writesPerRound / 2 {
			_, err := writer.Put(ctx, "/a/key", strings.Repeat(fmt.Sprint(index), 1000))
			require.NoError(t, err)
			_, err = writer.Txn(ctx).Then(clientv3.OpDelete("/a/key"), clientv3.OpPut("/b", "")).Commit()
			require.NoError(t, err)
		}
	}
	options := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(1)}

	// The subscriber knows one member at first, so that the killed member is the one that serves its stream.
	subscriber := clustertest.NewClient(t, cluster, members[0])
	responses := openBatchWatcher(t, subscriber).Watch(ctx, "/a/", options...)
	writeRound()
	actual := receiveEvents(t, responses, writesPerRound)
	require.NoError(t, members[0].Kill())
	writeRound()
	subscriber.SetEndpoints(members[1].ClientURL)
	writeRound()
	actual = append(actual, receiveEvents(t, responses, 2*writesPerRound)...)

	require.Equal(t, receiveEvents(t, writer.Watch(ctx, "/a/", options...), 3*writesPerRound), actual)
}

func TestBatchWatcherReportsProgressAndCompaction(t *testing.T) {
	ctx := clustertest.NewContext(t)
	cluster := clustertest.StartCluster(t, localcluster.Config{ExtraFlags: []string{"--history-retention=0"}})
	etcdClient := clustertest.NewClient(t, cluster)
	for range 3 {
		_, err := etcdClient.Put(ctx, "other", "value")
		require.NoError(t, err)
	}
	_, err := etcdClient.Compact(ctx, 3)
	require.NoError(t, err)

	watcher := openBatchWatcher(t, etcdClient)
	responses := watcher.Watch(ctx, "key")
	require.NoError(t, watcher.RequestProgress(ctx))
	progress := <-responses
	require.True(t, progress.IsProgressNotify())
	require.EqualValues(t, 4, progress.Header.Revision)

	compacted := <-watcher.Watch(ctx, "other", clientv3.WithRev(2))
	require.ErrorIs(t, compacted.Err(), rpctypes.ErrCompacted)
	require.EqualValues(t, 3, compacted.CompactRevision)
}

func TestReleasingResponsesLeavesTheOthersIntact(t *testing.T) {
	ctx := clustertest.NewContext(t)
	etcdClient := clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{}))
	watcher := openBatchWatcher(t, etcdClient)
	responses := watcher.Watch(ctx, "key")
	retainedEvents := map[string]*clientv3.Event{}
	for index := range 60 {
		value := strings.Repeat(fmt.Sprint(index), 100)
		_, err := etcdClient.Put(ctx, "key", value)
		require.NoError(t, err)
		response := <-responses
		require.Equal(t, value, string(response.Events[0].Kv.Value))
		if index%3 == 1 {
			retainedEvents[value] = response.Events[0]
		} else {
			watcher.ReleaseResponse(response)
		}
	}
	for value, event := range retainedEvents {
		require.Equal(t, value, string(event.Kv.Value))
	}
}

func TestUnreadWatchDelaysNoOtherAndLosesNothing(t *testing.T) {
	const writeCount = 30
	ctx := clustertest.NewContext(t)
	etcdClient := clustertest.NewClient(t, clustertest.StartCluster(t, localcluster.Config{}))
	watcher := openBatchWatcher(t, etcdClient)
	unread, read, abandoned := watcher.Watch(ctx, "key"), watcher.Watch(ctx, "key"), watcher.Watch(ctx, "key")
	var expected []string
	for index := range writeCount {
		_, err := etcdClient.Put(ctx, "key", fmt.Sprint(index))
		require.NoError(t, err)
		expected = append(expected, receiveEvents(t, read, 1)...)
	}
	require.Equal(t, expected, receiveEvents(t, unread, writeCount))

	require.NoError(t, watcher.Close())
	for _, responses := range []clientv3.WatchChan{unread, read, abandoned, watcher.Watch(ctx, "key")} {
		for response := range responses {
			require.NoError(t, response.Err())
		}
	}
	require.NoError(t, ctx.Err(), "the watches ended only at the test's timeout")
}
