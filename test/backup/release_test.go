package backup_test

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// The names in the archive of a release.
const (
	dataDirectoryName = "data"
	backupName        = "backup"
	answersName       = "answers.json"
)

// releaseFlags keep the history of an archive from expiring with its age.
var releaseFlags = []string{"--history-retention=0"}

// releaseAnswers is what a release answered about the revisions from OldestRevision to Revision.
type releaseAnswers struct {
	OldestRevision, Revision int64
	State, Events            []string
}

func TestDataOfEarlierReleasesOpensWhole(t *testing.T) {
	t.Parallel()
	archivePaths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archivePaths)
	for _, archivePath := range archivePaths {
		directory, expected := extractRelease(t, archivePath)
		t.Run(filepath.Base(archivePath)+"/data directory", func(t *testing.T) {
			cluster := clustertest.NewCluster(t, localcluster.Config{ExtraFlags: releaseFlags})
			member := cluster.GetMembers()[0]
			require.NoError(t, os.CopyFS(member.DataDirectory, os.DirFS(filepath.Join(directory, dataDirectoryName))))
			// The second start reads what the first one added to the old files.
			for range 2 {
				etcdClient := startMember(t, cluster)
				require.Equal(t, expected.State, readState(t, etcdClient, expected))
				require.Equal(t, expected.Events, readEvents(t, etcdClient, expected))
				updateObjects(t, etcdClient, 1)
				require.NoError(t, member.Stop())
			}
		})
		t.Run(filepath.Base(archivePath)+"/backup", func(t *testing.T) {
			cluster := clustertest.NewCluster(t, localcluster.Config{ExtraFlags: releaseFlags})
			runRevctl(t, "snapshot", "restore", filepath.Join(directory, backupName), "--data-dir", cluster.GetMembers()[0].DataDirectory)
			require.Equal(t, expected.State, readState(t, startMember(t, cluster), expected))
		})
	}
}

func extractRelease(t *testing.T, archivePath string) (directory string, answers releaseAnswers) {
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	directory = t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	encoded, err := os.ReadFile(filepath.Join(directory, answersName))
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &answers))
	return directory, answers
}

// startMember starts the only member of cluster, and returns a client of it.
func startMember(t *testing.T, cluster *localcluster.Cluster) *clientv3.Client {
	require.NoError(t, cluster.GetMembers()[0].Start())
	require.NoError(t, cluster.WaitUntilReady(clustertest.NewContext(t)))
	return clustertest.NewClient(t, cluster)
}

// readState describes every key and the commit time at each revision of window, and every lease.
func readState(t *testing.T, etcdClient *clientv3.Client, window releaseAnswers) (rows []string) {
	ctx := clustertest.NewContext(t)
	_, err := etcdClient.Get(ctx, "key", clientv3.WithRev(window.OldestRevision-1))
	require.ErrorContains(t, err, "compacted")
	for revision := window.OldestRevision; revision <= window.Revision; revision++ {
		commitTime, err := client.Wrap(etcdClient).GetCommitTime(ctx, revision)
		require.NoError(t, err)
		response, err := etcdClient.Get(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision))
		require.NoError(t, err)
		rows = append(rows, fmt.Sprintf("revision %d at %d has %d keys", revision, commitTime.UnixNano(), response.Count))
		for _, version := range response.Kvs {
			rows = append(rows, formatVersion(version))
		}
	}
	listed, err := etcdClient.Leases(ctx)
	require.NoError(t, err)
	var leaseRows []string
	for _, lease := range listed.Leases {
		status, err := etcdClient.TimeToLive(ctx, lease.ID, clientv3.WithAttachedKeys())
		require.NoError(t, err)
		leaseRows = append(leaseRows, fmt.Sprintf("lease %d of %d s has keys %q", lease.ID, status.GrantedTTL, status.Keys))
	}
	slices.Sort(leaseRows)
	return append(rows, leaseRows...)
}

// readEvents describes the events of window, with their previous versions.
func readEvents(t *testing.T, etcdClient *clientv3.Client, window releaseAnswers) (rows []string) {
	options := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithRev(window.OldestRevision + 1), clientv3.WithPrevKV()}
	for response := range etcdClient.Watch(clustertest.NewContext(t), "", options...) {
		require.NoError(t, response.Err())
		for _, event := range response.Events {
			if event.Kv.ModRevision <= window.Revision {
				rows = append(rows, fmt.Sprintf("%s %s after %s", event.Type, formatVersion(event.Kv), formatVersion(event.PrevKv)))
			}
		}
		if response.Events[len(response.Events)-1].Kv.ModRevision >= window.Revision {
			break
		}
	}
	return rows
}

// formatVersion replaces version.String, whose output may change between builds.
func formatVersion(version *mvccpb.KeyValue) string {
	return fmt.Sprintf("%q create=%d mod=%d version=%d lease=%d crc=%08x", version.GetKey(), version.GetCreateRevision(),
		version.GetModRevision(), version.GetVersion(), version.GetLease(), crc32.ChecksumIEEE(version.GetValue()))
}
