package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/replica"
)

func TestRestoreKeepsHistoryAndSkipsSeenRevisions(t *testing.T) {
	t.Parallel()
	ctx, path := clustertest.NewContext(t), filepath.Join(t.TempDir(), "backup")
	original := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3})
	client := clustertest.NewClient(t, original)
	lease, backupRevision := writeData(t, client)
	require.Equal(t, backupRevision, runRevctl(t, "--endpoints", original.GetEndpoints()[2], "snapshot", "save", path))
	require.Equal(t, backupRevision, runRevctl(t, "snapshot", "status", path))
	expectedKeys, expectedPastKeys := readKeys(t, client, 0), readKeys(t, client, backupRevision/2)
	lostWrite, err := client.Put(ctx, "/lost", "value")
	require.NoError(t, err)
	require.NoError(t, original.Close())

	restored, revision := restoreCluster(t, path)
	for _, member := range restored.GetMembers() {
		client = clustertest.NewClient(t, restored, member)
		require.Equal(t, expectedKeys, readKeys(t, client, 0))
		require.Equal(t, expectedPastKeys, readKeys(t, client, backupRevision/2))
	}
	_, err = client.Get(ctx, "/lost", clientv3.WithRev(lostWrite.Header.Revision))
	require.ErrorContains(t, err, "compacted")
	refused := <-client.Watch(ctx, "/lost", clientv3.WithRev(lostWrite.Header.Revision+1))
	require.ErrorContains(t, refused.Err(), "compacted")
	requireContinuation(t, client, revision, lease)
}

func TestRestoredClusterRewindsToLastRevisionOfBackup(t *testing.T) {
	t.Parallel()
	original, path := clustertest.StartCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	_, backupRevision := writeData(t, clustertest.NewClient(t, original))
	runRevctl(t, "--endpoints", original.GetEndpoints()[0], "snapshot", "save", path)
	restored, _ := restoreCluster(t, path)
	client := clustertest.NewClient(t, restored)
	written, err := client.Put(clustertest.NewContext(t), "/key/01", "overwritten", clientv3.WithPrevKV())
	require.NoError(t, err)

	runRevctl(t, "--endpoints", restored.GetEndpoints()[0], "restore", "/key/01", "--revision", fmt.Sprint(backupRevision), "--yes")
	current, err := client.Get(clustertest.NewContext(t), "/key/01")
	require.NoError(t, err)
	require.Equal(t, written.PrevKv.Value, current.Kvs[0].Value)
}

func TestRecoveryFromLostMajority(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "backup")
	original := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3})
	survivor := original.GetMembers()[0]
	client := clustertest.NewClient(t, original, survivor)
	writeData(t, client)
	expectedKeys := readKeys(t, client, 0)
	// The survivor's log is then known to be committed at least up to the data above.
	_, err := client.Grant(clustertest.NewContext(t), leaseTTLSeconds)
	require.NoError(t, err)
	for _, member := range original.GetMembers()[1:] {
		require.NoError(t, member.Kill())
	}
	require.NoError(t, survivor.Restart())

	arguments := []string{"--endpoints", survivor.ClientURL, "--dial-timeout", "1m", "snapshot", "save", path}
	_, err = client.Status(clustertest.NewContext(t), survivor.ClientURL)
	require.NoError(t, err)
	requireRevctlError(t, "--without-quorum", arguments...)
	require.NoFileExists(t, path)
	runRevctl(t, append(arguments, "--without-quorum")...)
	requireRevctlError(t, "replaces no file", append(arguments, "--without-quorum")...)

	restored, _ := restoreCluster(t, path)
	require.Equal(t, expectedKeys, readKeys(t, clustertest.NewClient(t, restored), 0))
}

func TestRestoreRefusesInvalidInput(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	path, damagedPath, dataDirectory := filepath.Join(t.TempDir(), "backup"), filepath.Join(t.TempDir(), "damaged"), t.TempDir()
	runRevctl(t, "--endpoints", cluster.GetEndpoints()[0], "snapshot", "save", path)
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	content[len(content)/2]++
	require.NoError(t, os.WriteFile(damagedPath, content, 0o600))

	requireRevctlError(t, "damaged", "snapshot", "status", damagedPath)
	requireRevctlError(t, "truncated or damaged", "snapshot", "restore", damagedPath, "--data-dir", dataDirectory)
	requireRevctlError(t, "clients may have seen", "snapshot", "restore", path, "--data-dir", dataDirectory, "--revision", "1000")
	requireRevctlError(t, "revctl snapshot restore", "import", path, "--data-dir", dataDirectory)
	requireRevctlError(t, "not a regular file", "--endpoints", cluster.GetEndpoints()[0], "snapshot", "save", t.TempDir())
	requireRevctlError(t, "locked", "snapshot", "restore", path, "--data-dir", cluster.GetMembers()[0].DataDirectory)
	runRevctl(t, "snapshot", "restore", path, "--data-dir", dataDirectory)
	requireRevctlError(t, "not empty", "snapshot", "restore", path, "--data-dir", dataDirectory)
}

func TestEtcdctlSavesBackup(t *testing.T) {
	t.Parallel()
	clustertest.FindTool(t, "etcdctl")
	cluster, path := clustertest.StartCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	_, revision := writeData(t, clustertest.NewClient(t, cluster))
	saveWithEtcdctl(t, cluster, path)
	require.Equal(t, revision, runRevctl(t, "snapshot", "status", path))
}

func TestImportStartsAboveRevisionsOfEtcd(t *testing.T) {
	t.Parallel()
	etcd := clustertest.StartCluster(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd")})
	etcdClient, path := clustertest.NewClient(t, etcd), filepath.Join(t.TempDir(), "etcd.db")
	lease, revision := writeData(t, etcdClient)
	saveWithEtcdctl(t, etcd, path)
	requireRevctlError(t, "revctl import", "snapshot", "status", path)
	requireRevctlError(t, "etcdctl snapshot save", "--endpoints", etcd.GetEndpoints()[0], "snapshot", "save", path)

	imported, startRevision := importCluster(t, path, revision)
	for _, member := range imported.GetMembers() {
		require.Equal(t, readKeys(t, etcdClient, 0), readKeys(t, clustertest.NewClient(t, imported, member), 0))
		require.Equal(t, readKeys(t, etcdClient, 0), readKeys(t, clustertest.NewClient(t, imported, member), revision))
		require.Equal(t, startRevision, getMemberRevision(t, imported, member))
	}
	// etcd assigns this revision if a lease expires after the snapshot.
	requireCompactedWatch(t, clustertest.NewClient(t, imported), revision+1)
	requireContinuation(t, clustertest.NewClient(t, imported), startRevision, lease)

	_, err := etcdClient.Compact(clustertest.NewContext(t), revision, clientv3.WithCompactPhysical())
	require.NoError(t, err)
	databasePath := filepath.Join(etcd.GetMembers()[0].DataDirectory, "member", "snap", "db")
	requireRevctlError(t, "stop etcd", "import", databasePath, "--data-dir", t.TempDir(), "--skip-hash-check")
	require.NoError(t, etcd.Stop())
	requireRevctlError(t, "--skip-hash-check", "import", databasePath, "--data-dir", t.TempDir())
	require.Equal(t, revision, runRevctl(t, "import", databasePath, "--data-dir", t.TempDir(), "--skip-hash-check"))
}

func TestDamagedRestoreFoundsNoEmptyCluster(t *testing.T) {
	t.Parallel()
	original, path := clustertest.StartCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	writeData(t, clustertest.NewClient(t, original))
	runRevctl(t, "--endpoints", original.GetEndpoints()[0], "snapshot", "save", path)
	for name, damage := range map[string]func(replicaPath string) error{
		"removed": os.RemoveAll,
		"corrupt": func(replicaPath string) error {
			return os.WriteFile(filepath.Join(replica.GetEnginePath(replicaPath), "MANIFEST"), []byte("damage"), 0o600)
		},
	} {
		t.Run(name, func(t *testing.T) {
			member := clustertest.NewCluster(t, localcluster.Config{}).GetMembers()[0]
			runRevctl(t, "snapshot", "restore", path, "--data-dir", member.DataDirectory)
			require.NoError(t, damage(filepath.Join(member.DataDirectory, "replica")))
			for range 2 {
				require.NoError(t, member.Start())
				require.ErrorContains(t, member.WaitUntilReady(clustertest.NewContext(t)), "restore or import again")
			}
		})
	}
}

func TestDirectoryOfFailedRestoreFoundsNoClusterWithRestoredMembers(t *testing.T) {
	t.Parallel()
	original, path := clustertest.StartCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	runRevctl(t, "--endpoints", original.GetEndpoints()[0], "snapshot", "save", path)
	members := clustertest.NewCluster(t, localcluster.Config{MemberCount: 3}).GetMembers()
	runRevctl(t, "snapshot", "restore", path, "--data-dir", members[0].DataDirectory)
	require.NoError(t, members[0].Start())
	for _, member := range members[1:] {
		requireRevctlError(t, "clients may have seen", "snapshot", "restore", path, "--data-dir", member.DataDirectory, "--revision", "1000")
		require.NoError(t, member.Start())
	}
	for _, member := range members {
		require.Eventually(t, func() bool {
			return strings.Contains(localcluster.ReadLogTail(member.LogPath, 1<<20), "its initial data differs")
		}, clustertest.Timeout, 50*time.Millisecond)
	}
}
