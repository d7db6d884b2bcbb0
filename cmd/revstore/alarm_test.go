package main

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
)

// fillDeleteAndCompact exceeds the quota and takes the first two steps of etcd's runbook. It returns the last revision.
func fillDeleteAndCompact(t *testing.T, retention string) (*testCluster, int64) {
	t.Parallel()
	flags := []string{"--quota-backend-bytes=2000000", "--history-retention=" + retention}
	cluster := startCluster(t, localcluster.Config{MemberCount: 3, ExtraFlags: flags})
	cluster.writeUntilNoSpace(cluster.members[0])
	operator := cluster.newClient()
	deleted, err := operator.Delete(cluster.ctx, "/large/", clientv3.WithPrefix())
	require.NoError(t, err)
	_, err = operator.Compact(cluster.ctx, deleted.Header.Revision)
	require.NoError(t, err)
	return cluster, deleted.Header.Revision
}

func requireDefragmentAndDisarmEnableWrites(t *testing.T, cluster *testCluster) {
	operator := cluster.newClient()
	for _, member := range cluster.members {
		// On a slow machine, the first call can end before the space is free.
		waitUntilSucceeds(t, func() error {
			_, err := operator.Defragment(cluster.ctx, member.ClientURL)
			return err
		})
	}
	// A put also succeeds in the moment before a cluster that is still full raises the alarm again.
	require.True(t, slices.ContainsFunc(cluster.members, func(member *localcluster.Member) bool {
		status, err := operator.Status(cluster.ctx, member.ClientURL)
		return err == nil && status.DbSize < status.DbSizeQuota
	}))
	_, err := operator.AlarmDisarm(cluster.ctx, &clientv3.AlarmMember{})
	require.NoError(t, err)
	_, err = operator.Put(cluster.ctx, "key", "")
	require.NoError(t, err)
}

func TestAlarmClearsWhenNewestDeletionLeavesWindow(t *testing.T) {
	cluster, _ := fillDeleteAndCompact(t, "1s")
	cluster.writeKeys(cluster.members[0], 1)
}

func TestEtcdRunbookClearsAlarmWithoutWindow(t *testing.T) {
	cluster, _ := fillDeleteAndCompact(t, "0")
	requireDefragmentAndDisarmEnableWrites(t, cluster)
}

func TestEtcdRunbookNamesPurgeWithinWindow(t *testing.T) {
	cluster, revision := fillDeleteAndCompact(t, "1h")
	operator, expected := client.Wrap(cluster.newClient()), fmt.Sprint("revctl purge --revision ", revision)
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		ctx, cancel := context.WithTimeout(cluster.ctx, 2*time.Second)
		defer cancel()
		_, err := operator.Defragment(ctx, cluster.members[0].ClientURL)
		assert.ErrorContains(collector, err, expected)
		_, err = operator.AlarmDisarm(ctx, &clientv3.AlarmMember{})
		assert.ErrorContains(collector, err, expected)
	}, clustertest.Timeout, time.Millisecond)

	_, err := operator.Purge(cluster.ctx, revision)
	require.NoError(t, err)
	requireDefragmentAndDisarmEnableWrites(t, cluster)
}
