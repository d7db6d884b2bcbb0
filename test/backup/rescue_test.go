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
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/backup"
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
		require.Equal(t, "value", string(response.Kvs[0].Value))
		require.Equal(t, lastWrite.Header.Revision, response.Kvs[0].CreateRevision)
		// A survivor that has not learned of the write's commit cannot tell it from a superseded one.
		_, err = client.Get(clustertest.NewContext(t), "~last", clientv3.WithRev(lastWrite.Header.Revision))
		if response.Kvs[0].ModRevision == lastWrite.Header.Revision {
			require.NoError(t, err)
		} else {
			require.Equal(t, restoredRevision, response.Kvs[0].ModRevision)
			require.ErrorIs(t, err, rpctypes.ErrCompacted)
		}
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

func TestRescueKeepsRevisionThatStoppedSurvivorHasPublished(t *testing.T) {
	t.Parallel()
	original, path := clustertest.StartCluster(t, localcluster.Config{MemberCount: 2}), filepath.Join(t.TempDir(), "rescue")
	ctx, survivor := clustertest.NewContext(t), original.GetMembers()[0]
	write, err := clustertest.NewClient(t, original, survivor).Put(ctx, "key", "value")
	require.NoError(t, err)
	require.NoError(t, errors.Join(original.GetMembers()[1].Kill(), survivor.Stop()))
	startIsolated(t, original, survivor)
	require.Eventually(t, func() bool { return getMemberRevision(t, original, survivor) == write.Header.Revision }, time.Minute, 10*time.Millisecond)
	runRevctl(t, "--endpoints", survivor.ClientURL, "snapshot", "save", "--without-quorum", path)
	description, err := backup.Verify(ctx, backup.File{Path: path})
	require.NoError(t, err)
	require.Equal(t, write.Header.Revision, description.PublishedRevision)

	restored, _ := restoreCluster(t, path)
	response, err := clustertest.NewClient(t, restored).Get(ctx, "key")
	require.NoError(t, err)
	require.Equal(t, write.Header.Revision, response.Kvs[0].ModRevision)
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

// putCheckpointedValue returns the random value of /damaged, once it is in a storage file of member. Unlike the active
// file, a sealed one has no copy in memory.
func putCheckpointedValue(t *testing.T, cluster *localcluster.Cluster, member *localcluster.Member, isSealed bool) []byte {
	const sealedFileMebibytes = 16
	client, value, padding := clustertest.NewClient(t, cluster, member), make([]byte, 100_000), make([]byte, 1<<20)
	_, _ = rand.Read(value) // It never fails.
	_, err := client.Txn(clustertest.NewContext(t)).Then(clientv3.OpPut("/damaged", string(value)), clientv3.OpPut("/intact", "value")).Commit()
	require.NoError(t, err)
	for index := 0; isSealed && index <= sealedFileMebibytes; index++ {
		_, _ = rand.Read(padding)
		_, err = client.Put(clustertest.NewContext(t), "/padding", string(padding))
		require.NoError(t, err)
	}
	runRevctl(t, "--endpoints", member.ClientURL, "snapshot", "save", filepath.Join(t.TempDir(), "backup")) // This forces a checkpoint.
	return value
}

// startDamagedSurvivor returns a cluster of which only the first member runs. Its value of /damaged is damaged on disk.
func startDamagedSurvivor(t *testing.T, memberCount int, isSealed bool) (cluster *localcluster.Cluster, survivor *localcluster.Member, value []byte) {
	t.Parallel()
	cluster = clustertest.StartCluster(t, localcluster.Config{MemberCount: memberCount})
	survivor = cluster.GetMembers()[0]
	value = putCheckpointedValue(t, cluster, survivor, isSealed)
	for _, member := range cluster.GetMembers()[1:] {
		require.NoError(t, member.Kill())
	}
	damageValue(t, survivor, value)
	return cluster, survivor, value
}

func TestDamagedSurvivorStaysInService(t *testing.T) {
	for name, memberCount := range map[string]int{"SoleMember": 1, "LostMajority": 3} {
		t.Run(name, func(t *testing.T) {
			cluster, survivor, _ := startDamagedSurvivor(t, memberCount, true)
			client := clustertest.NewClient(t, cluster, survivor)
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

func requireRepairedValue(t *testing.T, client *clientv3.Client, expectedValue []byte) {
	response, err := client.Get(clustertest.NewContext(t), "/damaged", clientv3.WithSerializable())
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.Equal(t, expectedValue, response.Kvs[0].Value)
}

func TestRescueReadsDamagedActiveFileFromMemory(t *testing.T) {
	_, survivor, value := startDamagedSurvivor(t, 3, false)
	path := filepath.Join(t.TempDir(), "rescue")
	runRevctl(t, "--endpoints", survivor.ClientURL, "snapshot", "save", "--without-quorum", path)
	restored, _ := restoreCluster(t, path)
	requireRepairedValue(t, clustertest.NewClient(t, restored), value)
}

func TestRescueOfSurvivorWithDamagedSealedFile(t *testing.T) {
	_, survivor, _ := startDamagedSurvivor(t, 1, true)
	requireRevctlError(t, "are damaged", "--endpoints", survivor.ClientURL, "snapshot", "save", "--without-quorum", filepath.Join(t.TempDir(), "rescue"))
	t.Skip("expected failure: the damaged bytes have no other copy, so no complete backup exists")
}

func waitUntilLogged(t *testing.T, member *localcluster.Member, message string, minCount int) {
	require.Eventually(t, func() bool {
		log, _ := os.ReadFile(member.LogPath) // A failed read is repeated.
		return bytes.Count(log, []byte(message)) >= minCount
	}, clustertest.Timeout, 10*time.Millisecond, message)
}

func TestRestartedDamagedSurvivorKeepsItsFiles(t *testing.T) {
	for name, arePeersWiped := range map[string]bool{"StoppedPeers": false, "WipedPeers": true} {
		t.Run(name, func(t *testing.T) {
			cluster, survivor, value := startDamagedSurvivor(t, 3, false)
			peer := cluster.GetMembers()[1]
			require.NoError(t, survivor.Kill())
			if arePeersWiped {
				require.NoError(t, os.RemoveAll(filepath.Join(peer.DataDirectory, "replica")))
				require.NoError(t, peer.Start())
				waitUntilLogged(t, peer, "opened data directory", 2)
			}
			require.NoError(t, survivor.Start())
			waitUntilLogged(t, survivor, "data is damaged, and its files are kept", 1)
			require.NoDirExists(t, filepath.Join(survivor.DataDirectory, "replica", "damaged"))
			require.NoFileExists(t, filepath.Join(survivor.DataDirectory, "replica", "repair-needed"))
			if !arePeersWiped {
				require.NoError(t, errors.Join(peer.Start(), cluster.GetMembers()[2].Start()))
				require.NoError(t, cluster.WaitUntilReady(clustertest.NewContext(t)))
				requireRepairedValue(t, clustertest.NewClient(t, cluster, survivor), value)
			}
		})
	}
}

func TestRescueDoesNotFallBackFromDamagedSurvivorToOlderOne(t *testing.T) {
	t.Parallel()
	cluster, path := clustertest.StartCluster(t, localcluster.Config{MemberCount: 5}), filepath.Join(t.TempDir(), "rescue")
	members := cluster.GetMembers()
	older, damaged := members[0], members[1]
	require.NoError(t, older.Stop())
	value := putCheckpointedValue(t, cluster, damaged, true)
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

func TestRescueOfSurvivorWithoutLogFailsAndKeepsFile(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3})
	survivor := cluster.GetMembers()[0]
	value := putCheckpointedValue(t, cluster, survivor, false)
	for _, member := range cluster.GetMembers() {
		require.NoError(t, member.Kill())
	}
	require.NoError(t, os.RemoveAll(filepath.Join(survivor.DataDirectory, "replica", "log")))
	var path string
	for restartCount := 1; restartCount <= 2; restartCount++ {
		path = filepath.Join(t.TempDir(), "rescue")
		require.NoError(t, survivor.Start())
		require.Eventually(t, func() bool {
			_, err := clustertest.NewClient(t, cluster, survivor).Status(clustertest.NewContext(t), survivor.ClientURL)
			return err == nil
		}, clustertest.Timeout, 100*time.Millisecond)
		requireRevctlError(t, "has lost its log files", "--endpoints", survivor.ClientURL, "snapshot", "save", "--without-quorum", path)
		require.NoError(t, survivor.Kill())
	}
	restored, _ := restoreCluster(t, path)
	requireRepairedValue(t, clustertest.NewClient(t, restored), value)
}

// startWithoutLog restarts a member that is killed, after the loss of its log files.
func startWithoutLog(t *testing.T, member *localcluster.Member) {
	require.NoError(t, os.RemoveAll(filepath.Join(member.DataDirectory, "replica", "log")))
	startAndWaitForStatus(t, member)
}

func startAndWaitForStatus(t *testing.T, member *localcluster.Member) {
	require.NoError(t, member.Start())
	require.Eventually(t, func() bool {
		_, err := member.GetStatus(clustertest.NewContext(t))
		return err == nil
	}, clustertest.Timeout, 100*time.Millisecond)
}

func TestRescueReportsLostLogUntilMemberHasCaughtUp(t *testing.T) {
	t.Parallel()
	cluster := clustertest.StartCluster(t, localcluster.Config{MemberCount: 3})
	members := cluster.GetMembers()
	survivor := members[0]
	putCheckpointedValue(t, cluster, survivor, false)
	for _, member := range members {
		require.NoError(t, member.Kill())
	}
	buildRescueArguments := func() []string {
		return []string{"--endpoints", survivor.ClientURL, "snapshot", "save", "--without-quorum", filepath.Join(t.TempDir(), "rescue")}
	}
	startWithoutLog(t, survivor)
	requireRevctlError(t, "may have lost synced data",
		"--endpoints", survivor.ClientURL, "member", "attest", "--yes", "--disk-not-restored")
	requireRevctlError(t, "has lost its log files", buildRescueArguments()...)
	require.NoError(t, survivor.Kill())
	startAndWaitForStatus(t, survivor)
	requireRevctlError(t, "has lost its log files", buildRescueArguments()...)

	require.NoError(t, errors.Join(members[1].Start(), members[2].Start()))
	require.NoError(t, cluster.WaitUntilReady(clustertest.NewContext(t)))
	require.Eventually(t, func() bool {
		_, err := os.Stat(filepath.Join(survivor.DataDirectory, "replica", "log-lost"))
		return errors.Is(err, os.ErrNotExist)
	}, clustertest.Timeout, 10*time.Millisecond)
	for _, member := range members {
		require.NoError(t, member.Kill())
	}
	startAndWaitForStatus(t, survivor)
	runRevctl(t, buildRescueArguments()...)
}

func TestRescueReportsLostLogOfSurvivorThatIsNotSelected(t *testing.T) {
	t.Parallel()
	cluster, directory := clustertest.StartCluster(t, localcluster.Config{MemberCount: 5}), t.TempDir()
	members := cluster.GetMembers()
	intact, damaged := members[0], members[1]
	putCheckpointedValue(t, cluster, damaged, false)
	require.NoError(t, damaged.Kill())
	putCheckpointedValue(t, cluster, intact, false)
	for _, member := range members[2:] {
		require.NoError(t, member.Kill())
	}
	require.NoError(t, intact.Kill())
	startWithoutLog(t, damaged)
	startAndWaitForStatus(t, intact)

	bestPath, damagedPath := filepath.Join(directory, "best"), filepath.Join(directory, "damaged")
	for path, endpoints := range map[string]string{bestPath: intact.ClientURL + "," + damaged.ClientURL, damagedPath: damaged.ClientURL} {
		requireRevctlError(t, "has lost its log files", "--endpoints", endpoints, "snapshot", "save", "--without-quorum", path)
	}
	requireRevctlError(t, "has lost its log files", "snapshot", "status", bestPath, damagedPath)
}
