package backup_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/revctl"
)

func TestTimeBeforeImportIsRefused(t *testing.T) {
	t.Parallel()
	etcd, path := clustertest.StartCluster(t, localcluster.Config{Binary: clustertest.FindTool(t, "etcd")}), filepath.Join(t.TempDir(), "etcd.db")
	writeData(t, clustertest.NewClient(t, etcd))
	saveWithEtcdctl(t, etcd, path)
	requireTimeRefused(t, "1h", startSeededCluster(t, func(dataDirectory string) { runRevctl(t, "import", path, "--data-dir", dataDirectory) }))
}

func TestTimeBetweenBackupAndRestoreIsRefused(t *testing.T) {
	t.Parallel()
	original, path := clustertest.StartCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	writeData(t, clustertest.NewClient(t, original))
	runRevctl(t, "--endpoints", original.GetEndpoints()[0], "snapshot", "save", path)
	require.NoError(t, original.Close())
	lostTime := time.Now().Format(time.RFC3339Nano)
	restored, _ := restoreCluster(t, path)
	requireTimeRefused(t, lostTime, restored)
}

// requireTimeRefused checks every command that takes a time, and that the time which a refusal names is valid.
func requireTimeRefused(t *testing.T, refusedTime string, cluster *localcluster.Cluster) {
	runCommand := func(expectedExitCode int, command, timeText string) string {
		var output bytes.Buffer
		arguments := append(strings.Fields(command), timeText, "--yes", "--endpoints", cluster.GetEndpoints()[0])
		require.Equal(t, expectedExitCode, revctl.Run(clustertest.NewContext(t), arguments, nil, &output, &output), &output)
		return output.String()
	}
	for range 2 {
		for _, command := range []string{"get /key/01 --at", "diff /key/01 --from", "restore /key/01 --at", "purge --at"} {
			output := runCommand(1, command, refusedTime)
			match := regexp.MustCompile(`earliest valid time.* is (.*)`).FindStringSubmatch(output)
			require.NotNil(t, match, output)
			require.Contains(t, runCommand(0, "get /key/01 --at", match[1]), "5252")
		}
		_, err := clustertest.NewClient(t, cluster).Put(clustertest.NewContext(t), "/key/01", "new")
		require.NoError(t, err)
	}
	require.Equal(t, 2, strings.Count(runCommand(0, "history /key/ --prefix --since", refusedTime), "/key/"))
}

func TestLastStateOfRewoundBackupIsReadableByTimeAndRevision(t *testing.T) {
	t.Parallel()
	ctx, original, path := clustertest.NewContext(t), clustertest.StartCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	writer := client.Wrap(clustertest.NewClient(t, original))
	var printedTimes []string
	var lastRevision int64
	for _, value := range []string{"first", "last"} {
		time.Sleep(2 * time.Millisecond) // Each write needs its own printed time.
		response, err := writer.Put(ctx, "/key", value)
		require.NoError(t, err)
		lastRevision = response.Header.Revision
		commitTime, err := writer.GetCommitTime(ctx, lastRevision)
		require.NoError(t, err)
		printedTimes = append(printedTimes, historypb.FormatTime(commitTime))
	}
	runRevctl(t, "--endpoints", original.GetEndpoints()[0], "snapshot", "save", path)
	for _, flags := range [][]string{{"--at", printedTimes[1]}, {"--revision", fmt.Sprint(lastRevision)}} {
		restored := clustertest.NewCluster(t, localcluster.Config{})
		runRevctl(t, "snapshot", "restore", path, "--data-dir", restored.GetMembers()[0].DataDirectory, "--at", printedTimes[0])
		reader := startMember(t, restored)
		require.Contains(t, readKeys(t, reader, 0)[0], "first")
		decodeRevctlOutput[any](t, append(flags, "restore", "/key", "--yes", "--endpoints", restored.GetEndpoints()[0])...)
		require.Contains(t, readKeys(t, reader, 0)[0], "last", flags)
	}
}
