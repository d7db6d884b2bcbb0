package member

import (
	"crypto/rand"
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestRescueHoldsWritesThatSurvivorWithFullDiskHasApplied(t *testing.T) {
	t.Parallel()
	cluster, ctx := startClusterOnSmallDisks(t, 3), clustertest.NewContext(t)
	survivor := cluster.Members[2]
	cluster.MoveLeader(cluster.Members[0])
	client, survivorClient := cluster.NewClient(cluster.Members[0]), cluster.NewClient(survivor)
	countKeys := func(client *clientv3.Client) int64 {
		response, err := client.Get(ctx, "/", clientv3.WithPrefix(), clientv3.WithCountOnly(), clientv3.WithSerializable())
		require.NoError(t, err)
		return response.Count
	}
	fillDisk(t, survivor, 0)
	// These values exceed the preallocated log files.
	value := make([]byte, 1_000_000)
	for index := range 7 {
		_, _ = rand.Read(value) // It never fails.
		_, err := client.Put(ctx, fmt.Sprint("/", index), string(value))
		require.NoError(t, err)
	}
	cluster.ApplyToEach((*localcluster.Member).Kill, cluster.Members[:2]...)
	appliedKeyCount := countKeys(survivorClient)

	path, restored := filepath.Join(t.TempDir(), "backup"), clustertest.NewCluster(t, localcluster.Config{})
	for _, arguments := range [][]string{
		{"snapshot", "save", "--without-quorum", path, "--endpoints", survivor.ClientURL, "--dial-timeout=1m", "--command-timeout=1m"},
		{"snapshot", "restore", path, "--data-dir", restored.GetMembers()[0].DataDirectory, "--voters", "1"},
	} {
		output, err := exec.Command(clustertest.BuildProgram(t, "revctl"), arguments...).CombinedOutput()
		require.NoError(t, err, string(output))
	}
	require.NoError(t, restored.GetMembers()[0].Start())
	require.NoError(t, restored.WaitUntilReady(ctx))
	require.GreaterOrEqual(t, countKeys(clustertest.NewClient(t, restored)), appliedKeyCount)
}
