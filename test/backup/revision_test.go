package backup_test

import (
	"fmt"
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
