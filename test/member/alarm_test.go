package member

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// fillDeleteAndCompact exceeds the quota and takes the first two steps of etcd's runbook. It returns the last revision.
func fillDeleteAndCompact(t *testing.T, retention string) (*testCluster, int64) {
	t.Parallel()
	flags := []string{"--quota-backend-bytes=2000000", "--history-retention=" + retention}
	cluster := startCluster(t, localcluster.Config{MemberCount: 3, ExtraFlags: flags})
	cluster.writeUntilNoSpace(cluster.Members[0])
	operator := cluster.NewClient()
	deleted, err := operator.Delete(cluster.Context, "/large/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = operator.Compact(cluster.Context, deleted.Header.Revision)
	require.NoError(t, err)
	return cluster, deleted.Header.Revision
}

func requireDefragmentAndDisarmEnableWrites(t *testing.T, cluster *testCluster) {
	operator := cluster.NewClient()
	for _, member := range cluster.Members {
		// On a slow machine, the first call can end before the space is free.
		processtest.WaitUntilSucceeds(t, func() error {
			_, err := operator.Defragment(cluster.Context, member.ClientURL)
			return err
		})
	}
	// A put also succeeds in the moment before a cluster that is still full raises the alarm again.
	require.True(t, slices.ContainsFunc(cluster.Members, func(member *localcluster.Member) bool {
		status, err := operator.Status(cluster.Context, member.ClientURL)
		return err == nil && status.DbSize < status.DbSizeQuota
	}))
	_, err := operator.AlarmDisarm(cluster.Context, &clientv3.AlarmMember{})
	require.NoError(t, err)
	_, err = operator.Put(cluster.Context, "key", "")
	require.NoError(t, err)
}

func TestAlarmClearsWhenNewestDeletionLeavesWindow(t *testing.T) {
	cluster, _ := fillDeleteAndCompact(t, "1s")
	cluster.WriteKeys(cluster.Members[0], 1)
}

func TestEtcdRunbookClearsAlarmWithoutWindow(t *testing.T) {
	cluster, _ := fillDeleteAndCompact(t, "0")
	requireDefragmentAndDisarmEnableWrites(t, cluster)
}

func TestEtcdRunbookNamesPurgeWithinWindow(t *testing.T) {
	cluster, revision := fillDeleteAndCompact(t, "1h")
	operator, expected := client.Wrap(cluster.NewClient()), fmt.Sprint("revctl purge --revision ", revision)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		ctx, cancel := context.WithTimeout(cluster.Context, 2*time.Second)
		defer cancel()
		_, err := operator.Defragment(ctx, cluster.Members[0].ClientURL)
		assert.ErrorContains(collector, err, expected)
		_, err = operator.AlarmDisarm(ctx, &clientv3.AlarmMember{})
		assert.ErrorContains(collector, err, expected)
	}, clustertest.Timeout, time.Millisecond)

	_, err := operator.Purge(cluster.Context, revision)
	require.NoError(t, err)
	requireDefragmentAndDisarmEnableWrites(t, cluster)
}
