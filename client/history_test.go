package client_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestListVersionsContinuesAfterLeaderIsKilled(t *testing.T) {
	t.Parallel()
	ctx := clustertest.NewContext(t)
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3})
	store := client.Wrap(clustertest.NewClient(t, cluster))
	for _, key := range []string{"a", "b", "c", "d"} {
		_, err := store.Put(ctx, key, "")
		require.NoError(t, err)
	}
	leader, err := cluster.FindLeader(ctx)
	require.NoError(t, err)
	var keys string
	for version, err := range store.ListVersions(ctx, client.SelectPrefix(""), client.ListOptions{PageSize: 1}) {
		require.NoError(t, err)
		keys += string(version.Key)
		require.NoError(t, leader.Kill())
	}
	require.Equal(t, "dcba", keys)
}

func TestErrorsAreComparable(t *testing.T) {
	t.Parallel()
	ctx := clustertest.NewContext(t)
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	store := client.Wrap(clustertest.NewClient(t, cluster))
	_, err := store.Put(ctx, "a", "")
	require.NoError(t, err)
	_, err = store.Purge(ctx, 0)
	require.NoError(t, err)

	_, err = store.GetRevisionAt(ctx, time.Time{})
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
	_, err = store.Restore(ctx, client.SelectKey("a"), 99, client.RestoreOptions{})
	require.ErrorIs(t, err, rpctypes.ErrFutureRev)
	require.NoError(t, cluster.GetMembers()[0].Pause())
	store.RequestTimeout = 50 * time.Millisecond
	_, err = store.GetRetention(ctx)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
