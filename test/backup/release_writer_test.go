package backup_test

import (
	"archive/zip"
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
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
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	objectCount = 8
	// A full log file, from which the engine trains a dictionary, takes fillerCount values of fillerBytes.
	fillerCount = 18
	fillerBytes = 1 << 20
	// maintenanceDelay covers two checkpoints and the expiry that follows them.
	maintenanceDelay = 6 * time.Second
)

var (
	releaseBinary  = flag.String("release-binary", "", "the revstore program whose data TestWriteReleaseArchive saves")
	releaseArchive = flag.String("release-archive", "", "the file that TestWriteReleaseArchive writes")
)

// TestWriteReleaseArchive creates an input of TestDataOfEarlierReleasesOpensWhole. See docs/testing.md.
func TestWriteReleaseArchive(t *testing.T) {
	if *releaseBinary == "" {
		t.Skip("-release-binary is not set")
	}
	directory := t.TempDir()
	dataDirectory := filepath.Join(directory, dataDirectoryName)
	cluster := clustertest.NewCluster(t, localcluster.Config{Binary: *releaseBinary, ExtraFlags: releaseFlags})
	member := cluster.GetMembers()[0]
	answers := writeHistory(t, startMember(t, cluster), member.ClientURL)
	require.NoError(t, member.Kill())
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(member.DataDirectory)))
	require.Less(t, readCheckpointRevision(t, dataDirectory), answers.Revision, "the log has no unapplied entries: run again")

	etcdClient := startMember(t, cluster)
	answers.State, answers.Events = readState(t, etcdClient, answers), readEvents(t, etcdClient, answers)
	require.Equal(t, answers.Revision, runRevctl(t, "--endpoints", member.ClientURL, "snapshot", "save", filepath.Join(directory, backupName)))
	encoded, err := json.MarshalIndent(answers, "", " ")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, answersName), encoded, 0o600))

	var content bytes.Buffer
	archive := zip.NewWriter(&content)
	require.NoError(t, archive.AddFS(os.DirFS(directory)))
	require.NoError(t, archive.Close())
	require.NoError(t, os.WriteFile(*releaseArchive, content.Bytes(), 0o600))
}

// writeHistory leaves a dictionary, packed files, log files with deltas, leases, and writes after the last checkpoint.
func writeHistory(t *testing.T, client *clientv3.Client, endpoint string) (window releaseAnswers) {
	ctx, filler := clustertest.NewContext(t), make([]byte, fillerBytes)
	random := rand.NewChaCha8([32]byte{})
	for index := range fillerCount {
		_, _ = random.Read(filler) // It cannot fail.
		_, err := client.Txn(ctx).Then(clientv3.OpPut("/filler", string(filler)),
			clientv3.OpPut(fmt.Sprintf("/registry/static/%02d", index), buildObject(index))).Commit()
		require.NoError(t, err)
	}
	updateObjects(t, client, 2)
	_, err := client.Delete(ctx, "/filler")
	require.NoError(t, err)
	// The purge removes the filler from the storage and from the Raft log.
	runRevctl(t, "--endpoints", endpoint, "purge", "--all", "--yes")

	writeLeasedKeys(t, client, "/leased/expired-prefix/")
	window.OldestRevision = updateObjects(t, client, 2)
	_, err = client.Compact(ctx, window.OldestRevision)
	require.NoError(t, err)
	writeLeasedKeys(t, client, "/leased/checkpoint/")
	updateObjects(t, client, 18)
	time.Sleep(maintenanceDelay)

	writeLeasedKeys(t, client, "/leased/tail/")
	window.Revision = updateObjects(t, client, 1)
	return window
}

func buildObject(index int) string {
	var object strings.Builder
	for field := range 20 {
		fmt.Fprintf(&object, `{"name":"container-%d","image":"registry.example/application:%d"},`, field, field*index)
	}
	return object.String()
}

// updateObjects changes each object roundCount times by compare-and-swap, and returns the last revision.
func updateObjects(t *testing.T, client *clientv3.Client, roundCount int) (revision int64) {
	ctx := clustertest.NewContext(t)
	for index := range roundCount * objectCount {
		key, modRevision := fmt.Sprintf("/registry/pods/%02d", index%objectCount), int64(0)
		current, err := client.Get(ctx, key)
		require.NoError(t, err)
		if len(current.Kvs) > 0 {
			modRevision = current.Kvs[0].ModRevision
		}
		response, err := client.Txn(ctx).If(clientv3.Compare(clientv3.ModRevision(key), "=", modRevision)).
			Then(clientv3.OpPut(key, fmt.Sprint(modRevision, buildObject(index%objectCount)))).Commit()
		require.NoError(t, err)
		require.True(t, response.Succeeded)
		revision = response.Header.Revision
	}
	return revision
}

// writeLeasedKeys leaves a lease with two keys and an empty value, and the tombstones of a range.
func writeLeasedKeys(t *testing.T, client *clientv3.Client, prefix string) {
	ctx := clustertest.NewContext(t)
	granted, err := client.Grant(ctx, clientv3.MaxLeaseTTL)
	require.NoError(t, err)
	for index, suffix := range []string{"kept/1", "kept/2", "deleted/1", "deleted/2"} {
		_, err = client.Put(ctx, prefix+suffix, strings.Repeat("value", index), clientv3.WithLease(granted.ID))
		require.NoError(t, err)
	}
	_, err = client.Delete(ctx, prefix+"deleted/", clientv3.WithPrefix())
	require.NoError(t, err)
}

// readCheckpointRevision opens a copy of the storage, because opening modifies it.
func readCheckpointRevision(t *testing.T, dataDirectory string) int64 {
	enginePath := t.TempDir()
	require.NoError(t, os.CopyFS(enginePath, os.DirFS(replica.GetEnginePath(filepath.Join(dataDirectory, "replica")))))
	engine, err := segment.Open(vfs.OS{}, enginePath)
	require.NoError(t, err)
	defer engine.Close()
	return int64(engine.GetRevision())
}
