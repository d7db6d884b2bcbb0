package backup_test

import (
	"bytes"
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

type backupRecord struct {
	Member       string
	IsMostRecent bool `json:"is_most_recent"`
}

// startIsolated starts member with a peer port that no other member knows, and returns its revision.
func startIsolated(t *testing.T, cluster *localcluster.Cluster, member *localcluster.Member) int64 {
	unusedURL := clustertest.NewCluster(t, localcluster.Config{}).GetMembers()[0].PeerURL
	require.NoError(t, member.Start("--listen-peer-urls", unusedURL))
	return getMemberRevision(t, cluster, member)
}

func getMemberRevision(t *testing.T, cluster *localcluster.Cluster, member *localcluster.Member) int64 {
	status, err := clustertest.NewClient(t, cluster, member).Status(clustertest.NewContext(t), member.ClientURL)
	require.NoError(t, err)
	return status.Header.Revision
}

func TestRescueHoldsLastAcknowledgedWrite(t *testing.T) {
	t.Parallel()
	original, directory := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3}), t.TempDir()
	members := original.GetMembers()
	// Without the first member, both others must have every acknowledged write on their disks.
	require.NoError(t, members[0].Stop())
	client := clustertest.NewClient(t, original, members[1])
	lease, revision := writeData(t, client)
	expectedKeys, expectedPastKeys := readKeys(t, client, 0), readKeys(t, client, revision/2)
	lastWrite, err := client.Put(clustertest.NewContext(t), "~last", "value")
	require.NoError(t, err)
	for _, member := range members[1:] {
		require.NoError(t, member.Kill())
	}

	var paths []string
	for _, member := range members {
		appliedRevision, path := startIsolated(t, original, member), filepath.Join(directory, member.Name)
		runRevctl(t, "--endpoints", member.ClientURL, "snapshot", "save", "--without-quorum", path)
		require.Equal(t, appliedRevision, getMemberRevision(t, original, member))
		paths = append(paths, path)
	}
	requireAllWrites := func(path string) {
		restored, restoredRevision := restoreCluster(t, path)
		client := clustertest.NewClient(t, restored)
		response, err := client.Get(clustertest.NewContext(t), "~last")
		require.NoError(t, err)
		require.Len(t, response.Kvs, 1)
		require.Equal(t, lastWrite.Header.Revision, response.Kvs[0].ModRevision)
		require.Equal(t, expectedKeys, readKeys(t, client, revision))
		require.Equal(t, expectedPastKeys, readKeys(t, client, revision/2))
		requireContinuation(t, client, restoredRevision, lease)
		require.NoError(t, restored.Close())
	}
	requireAllWrites(paths[1])
	requireAllWrites(paths[2])

	records := decodeRevctlOutput[[]backupRecord](t, append([]string{"snapshot", "status"}, paths[:2]...)...)
	require.Equal(t, []backupRecord{{members[0].Name, false}, {members[1].Name, true}}, records)

	arguments := []string{"--endpoints", strings.Join(original.GetEndpoints(), ","), "snapshot", "save", "--without-quorum"}
	bestPath := filepath.Join(directory, "best")
	require.NotEqual(t, members[0].Name, decodeRevctlOutput[backupRecord](t, append(arguments, bestPath)...).Member)
	requireAllWrites(bestPath)

	require.NoError(t, members[2].Kill())
	requireRevctlError(t, members[2].ClientURL, append(arguments, filepath.Join(directory, "partial"))...)
	require.NoFileExists(t, filepath.Join(directory, "partial"))
}

func TestCopiesOfDifferentClustersAreNotRanked(t *testing.T) {
	t.Parallel()
	var endpoints, paths []string
	for range 2 {
		endpoint, path := clustertest.StartCluster(t, localcluster.Config{}).GetEndpoints()[0], filepath.Join(t.TempDir(), "backup")
		runRevctl(t, "--endpoints", endpoint, "snapshot", "save", path)
		endpoints, paths = append(endpoints, endpoint), append(paths, path)
	}
	requireRevctlError(t, "different clusters", "snapshot", "status", paths[0], paths[1])
	requireRevctlError(t, "different clusters",
		"--endpoints", strings.Join(endpoints, ","), "snapshot", "save", "--without-quorum", filepath.Join(t.TempDir(), "backup"))

	directory, _ := extractRelease(t, "testdata/5eb274d.zip")
	requireRevctlError(t, "no log position", "snapshot", "status", filepath.Join(directory, backupName), filepath.Join(directory, backupName))
}

// damageValue flips one bit of value in the storage files of member.
func damageValue(t *testing.T, member *localcluster.Member, value []byte) {
	paths, err := filepath.Glob(filepath.Join(member.DataDirectory, "replica", "storage", "live", "*"))
	require.NoError(t, err)
	pattern := value[len(value)/2:][:32]
	for _, path := range paths {
		content, _ := os.ReadFile(path) // A checkpoint can have removed the file.
		if offset := bytes.Index(content, pattern); offset >= 0 {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			require.NoError(t, err)
			_, err = file.WriteAt([]byte{pattern[0] ^ 1}, int64(offset))
			require.NoError(t, errors.Join(err, file.Close()))
			return
		}
	}
	require.Fail(t, "no storage file holds the value")
}

// startDamagedSurvivor returns a cluster of which only the first member runs. Its value of /damaged is damaged on disk.
func startDamagedSurvivor(t *testing.T, memberCount int) (*localcluster.Member, *clientv3.Client) {
	t.Parallel()
	cluster, value := clustertest.StartCluster(t, localcluster.Config{MemberCount: memberCount}), make([]byte, 100_000)
	survivor := cluster.GetMembers()[0]
	client := clustertest.NewClient(t, cluster, survivor)
	_, _ = rand.Read(value) // It never fails.
	_, err := client.Txn(clustertest.NewContext(t)).Then(clientv3.OpPut("/damaged", string(value)), clientv3.OpPut("/intact", "value")).Commit()
	require.NoError(t, err)
	runRevctl(t, "--endpoints", survivor.ClientURL, "snapshot", "save", filepath.Join(t.TempDir(), "backup")) // This forces a checkpoint.
	for _, member := range cluster.GetMembers()[1:] {
		require.NoError(t, member.Kill())
	}
	damageValue(t, survivor, value)
	return survivor, client
}

func TestDamagedSurvivorStaysInService(t *testing.T) {
	for name, memberCount := range map[string]int{"SoleMember": 1, "LostMajority": 3} {
		t.Run(name, func(t *testing.T) {
			survivor, client := startDamagedSurvivor(t, memberCount)
			for range 2 {
				requireRevctlError(t, "are damaged, and were not changed",
					"--endpoints", survivor.ClientURL, "snapshot", "save", "--without-quorum", filepath.Join(t.TempDir(), "rescue"))
				time.Sleep(500 * time.Millisecond) // The storage's maintenance runs meanwhile.
			}
			response, err := client.Get(clustertest.NewContext(t), "/intact", clientv3.WithSerializable())
			require.NoError(t, err)
			require.Len(t, response.Kvs, 1)
		})
	}
}

// This test shows a known issue, and is expected to fail.
func TestRestartedDamagedSurvivorKeepsItsFiles(t *testing.T) {
	survivor, _ := startDamagedSurvivor(t, 3)
	require.NoError(t, survivor.Restart())
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(survivor.DataDirectory, "replica", "damaged"))
		return err == nil
	}, clustertest.Timeout, 10*time.Millisecond, "the known issue no longer occurs, so this test must now require the intact key")
	t.Skip("expected failure: the last survivor has set its files aside, although no member can replace them")
}

func TestRescueDoesNotFallBackFromDamagedSurvivorToOlderOne(t *testing.T) {
	t.Parallel()
	cluster, path := clustertest.StartCluster(t, localcluster.Config{MemberCount: 5}), filepath.Join(t.TempDir(), "rescue")
	members, value := cluster.GetMembers(), make([]byte, 100_000)
	older, damaged := members[0], members[1]
	require.NoError(t, older.Stop())
	_, _ = rand.Read(value) // It never fails.
	_, err := clustertest.NewClient(t, cluster, damaged).Put(clustertest.NewContext(t), "/damaged", string(value))
	require.NoError(t, err)
	runRevctl(t, "--endpoints", damaged.ClientURL, "snapshot", "save", filepath.Join(t.TempDir(), "backup")) // This forces a checkpoint.
	for _, member := range members[2:] {
		require.NoError(t, member.Kill())
	}
	// A member that has a leader repairs damage, and a leader would send the write to the other survivor.
	require.Eventually(t, func() bool {
		status, err := damaged.GetStatus(clustertest.NewContext(t))
		return err == nil && status.Leader == 0
	}, clustertest.Timeout, 10*time.Millisecond)
	damageValue(t, damaged, value)
	startIsolated(t, cluster, older)

	requireRevctlError(t, "lacks no write only if", "snapshot", "save", path, "--without-quorum", "--dial-timeout=1m", "--command-timeout=1m",
		"--endpoints", older.ClientURL+","+damaged.ClientURL)
	require.NoFileExists(t, path)
}
