package backup_test

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestEachRestoreAndExportExceedsAllEarlierRevisions(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{0, 24 * time.Hour} {
		t.Run(fmt.Sprint("FirstRevisionAheadBy", offset), func(t *testing.T) {
			t.Parallel()
			directory, cluster := t.TempDir(), clustertest.StartCluster(t, localcluster.Config{})
			var seenRevision int64
			saveBackup := func(name string) {
				_, seenRevision = writeData(t, clustertest.NewClient(t, cluster))
				runRevctl(t, "--endpoints", cluster.GetEndpoints()[0], "snapshot", "save", filepath.Join(directory, name))
			}
			restoreBackup := func(name string, flags ...string) {
				require.NoError(t, cluster.GetMembers()[0].Kill())
				cluster = clustertest.NewCluster(t, localcluster.Config{})
				arguments := []string{"snapshot", "restore", filepath.Join(directory, name), "--data-dir", cluster.GetMembers()[0].DataDirectory}
				require.Greater(t, runRevctl(t, append(arguments, flags...)...), seenRevision, "restore of backup %q", name)
				startMember(t, cluster)
			}
			saveBackup("origin")
			restoreBackup("origin", "--revision", fmt.Sprint(time.Now().Add(offset).UnixMicro()))
			saveBackup("older")
			saveBackup("newer")
			for _, name := range []string{"older", "older", "newer", "latest", "latest", "older"} {
				restoreBackup(name)
				saveBackup("latest")
			}
			exportedRevision := runRevctl(t, "export", filepath.Join(directory, "etcd.db"), "--from-backup", filepath.Join(directory, "older"))
			require.Greater(t, exportedRevision, seenRevision)
			seenRevision = exportedRevision
			restoreBackup("newer")
		})
	}
}

// Each step replaces the running store with one made from any earlier file: a backup is restored or exported, and a
// snapshot of etcd is imported.
func TestSeededSequencesReuseNoRevision(t *testing.T) {
	t.Parallel()
	etcdConfig := localcluster.Config{Binary: clustertest.FindTool(t, "etcd")}
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("Seed", seed), func(t *testing.T) {
			t.Parallel()
			random, cluster, isEtcd := rand.New(rand.NewPCG(seed, 0)), clustertest.StartCluster(t, etcdConfig), true
			var backupPaths, snapshotPaths []string
			for step := range 9 {
				path, client := filepath.Join(t.TempDir(), "file"), clustertest.NewClient(t, cluster)
				if isEtcd {
					saveWithEtcdctl(t, cluster, path)
					snapshotPaths = append(snapshotPaths, path)
				} else {
					runRevctl(t, "--endpoints", cluster.GetEndpoints()[0], "snapshot", "save", path)
					backupPaths = append(backupPaths, path)
				}
				// No file has the revisions that clients saw last.
				_, seenRevision := writeData(t, client)
				require.NoError(t, cluster.GetMembers()[0].Kill())

				operation := []string{"import", "restore", "export"}[random.IntN(min(step*3+1, 3))]
				t.Log("step", step, "is", operation)
				config := localcluster.Config{}
				if isEtcd = operation == "export"; isEtcd {
					config = etcdConfig
				}
				cluster = clustertest.NewCluster(t, config)
				switch member := cluster.GetMembers()[0]; operation {
				case "import":
					runRevctl(t, "import", snapshotPaths[random.IntN(len(snapshotPaths))], "--data-dir", member.DataDirectory)
				case "restore":
					runRevctl(t, "snapshot", "restore", backupPaths[random.IntN(len(backupPaths))], "--data-dir", member.DataDirectory)
				case "export":
					runRevctl(t, "export", path+".db", "--from-backup", backupPaths[random.IntN(len(backupPaths))])
					restoreWithEtcdutl(t, member, path+".db")
				}
				client = startMember(t, cluster)
				require.Greater(t, getMemberRevision(t, cluster, cluster.GetMembers()[0]), seenRevision)
				requireCompactedWatch(t, client, seenRevision+1)
			}
		})
	}
}
