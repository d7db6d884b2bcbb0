package localcluster_test

import (
	"net"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// The process tests under test/ cover the launcher with revstore itself.
func TestEtcdClusterSurvivesLeaderKill(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Config{
		Binary: clustertest.FindTool(t, "etcd"), MemberCount: 3, TLS: true,
	})
	ctx, client := clustertest.NewContext(t), clustertest.NewClient(t, cluster)
	_, err := client.Put(ctx, "key", "value")
	require.NoError(t, err)

	oldLeader, err := cluster.FindLeader(ctx)
	require.NoError(t, err)
	require.NoError(t, oldLeader.Kill())
	require.Zero(t, oldLeader.GetPID())
	newLeader, err := cluster.FindLeader(ctx)
	require.NoError(t, err)
	require.NotSame(t, oldLeader, newLeader)

	require.NoError(t, oldLeader.Start())
	require.NoError(t, cluster.WaitUntilReady(ctx))
	response, err := clustertest.NewClient(t, cluster, oldLeader).Get(ctx, "key")
	require.NoError(t, err)
	require.Equal(t, "value", string(response.Kvs[0].Value))
}

func TestOccupiedPortIsReported(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	_, err = localcluster.New(localcluster.Config{
		MemberCount: 1, Directory: t.TempDir(), BasePort: listener.Addr().(*net.TCPAddr).Port,
	})
	require.ErrorContains(t, err, "is not available")
}

func TestEarlyExitIsReportedWithLog(t *testing.T) {
	config := localcluster.Config{Binary: clustertest.FindTool(t, "go"), MemberCount: 1, Directory: t.TempDir()}
	require.NoError(t, os.WriteFile(filepath.Join(config.Directory, "node1.log"), []byte("earlier run\n"), 0o600))
	_, err := localcluster.Start(clustertest.NewContext(t), config)
	require.ErrorContains(t, err, "node1.log:\nflag provided but not defined: -name")
}
