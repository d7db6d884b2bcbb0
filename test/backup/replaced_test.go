package backup_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func saveBackup(t *testing.T, cluster *localcluster.Cluster) (path string) {
	path = filepath.Join(t.TempDir(), "backup")
	runRevctl(t, "--endpoints", cluster.GetEndpoints()[0], "snapshot", "save", path)
	return path
}

// replaceData restores the backup at path into the data directory of member, and starts the member.
func replaceData(t *testing.T, member *localcluster.Member, path string, flags ...string) (revision int64) {
	require.NoError(t, member.Wipe())
	arguments := []string{"snapshot", "restore", path, "--data-dir", member.DataDirectory}
	revision = runRevctl(t, append(arguments, flags...)...)
	require.NoError(t, member.Start())
	return revision
}

func TestWatchEndsAfterRestoreBelowEarlierOne(t *testing.T) {
	t.Parallel()
	ctx, cluster := clustertest.NewContext(t), clustertest.StartCluster(t, localcluster.Config{})
	member, path := cluster.GetMembers()[0], saveBackup(t, cluster)
	revision := replaceData(t, member, path, "--revision", fmt.Sprint(time.Now().Add(24*time.Hour).UnixMicro()))
	require.NoError(t, cluster.WaitUntilReady(ctx))
	proxy := clustertest.AddProxy(t, cluster, localcluster.ProxyConfig{})
	var watches []clientv3.WatchChan
	for _, client := range []*clientv3.Client{clustertest.NewClient(t, cluster), clustertest.NewProxyClient(t, proxy)} {
		watches = append(watches, client.Watch(ctx, "key", clientv3.WithRev(revision+1)))
	}
	_, err := clustertest.NewClient(t, cluster).Put(ctx, "key", "value")
	require.NoError(t, err)
	for _, responses := range watches {
		require.Len(t, (<-responses).Events, 1)
	}

	require.Less(t, replaceData(t, member, path), revision)
	for _, responses := range watches {
		response := <-responses
		require.ErrorIs(t, response.Err(), rpctypes.ErrCompacted)
	}
}

func TestSecondClusterDoesNotStartAtRevisionOfFirst(t *testing.T) {
	t.Parallel()
	ctx, cluster := clustertest.NewContext(t), clustertest.StartCluster(t, localcluster.Config{})
	member, path := cluster.GetMembers()[0], saveBackup(t, cluster)
	revision := replaceData(t, member, path)
	require.NoError(t, cluster.WaitUntilReady(ctx))

	replaceData(t, member, path, "--revision", fmt.Sprint(revision))
	require.Eventually(t, func() bool {
		return strings.Contains(localcluster.ReadLogTail(member.LogPath, 1<<20), "has already started at revision")
	}, clustertest.Timeout, 50*time.Millisecond)

	require.Greater(t, replaceData(t, member, path), revision)
	require.NoError(t, cluster.WaitUntilReady(ctx))
}
