package archive_test

import (
	"archive/zip"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/archive"
	"github.com/voskar-cloud/revstore/internal/encryption"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/objectstore"
)

var releaseName = flag.String("release", "", "write testdata/`NAME`.zip with the programs revstore-NAME and revctl-NAME")

// releaseConfig keeps the history of a release's cluster from expiring with its age.
var releaseConfig = localcluster.Config{MemberCount: 1, ExtraFlags: []string{"--history-retention=0"}}

// releaseAnswers is what a release's cluster answered at its last archived revision.
type releaseAnswers struct {
	OldestRevision, Revision int64
	Versions, Leases         []string
}

func (f *fixture) describeVersions(source *client.Client, answers releaseAnswers) (rows []string) {
	options := client.ListOptions{MinRevision: answers.OldestRevision + 1, MaxRevision: answers.Revision, WithValues: true}
	versions, err := listVersions(f.ctx, source, client.SelectPrefix(""), options)
	require.NoError(f, err)
	for _, version := range versions {
		rows = append(rows, fmt.Sprintf("%d at %d: %s %s version=%d lease=%d from=%d crc=%08x", version.Revision, version.CommitUnixNanos,
			version.Operation, version.Key, version.Version, version.Lease, version.RestoredFrom, crc32.ChecksumIEEE(version.Value)))
	}
	response, err := source.Get(f.ctx, "", clientv3.WithPrefix(), clientv3.WithRev(answers.Revision))
	require.NoError(f, err)
	for _, found := range response.Kvs {
		rows = append(rows, fmt.Sprintf("%s create=%d mod=%d lease=%d crc=%08x",
			found.Key, found.CreateRevision, found.ModRevision, found.Lease, crc32.ChecksumIEEE(found.Value)))
	}
	return rows
}

func (f *fixture) describeLeases() (rows []string) {
	response, err := f.client.Leases(f.ctx)
	require.NoError(f, err)
	for _, lease := range response.Leases {
		rows = append(rows, fmt.Sprint(lease.ID))
	}
	slices.Sort(rows)
	return rows
}

// openRelease returns a fixture without a cluster, for the archive in directory.
func openRelease(t *testing.T, directory string) *fixture {
	f := &fixture{
		T: t, ctx: clustertest.NewContext(t), location: filepath.Join(directory, "archive"), identityPath: filepath.Join(directory, "identity"),
	}
	var err error
	f.Identities, err = encryption.LoadIdentities(f.identityPath)
	require.NoError(t, err)
	f.Store, f.recipient = objectstore.Directory(f.location), f.Identities[0].(*age.X25519Identity).Recipient().String()
	return f
}

func forEachRelease(t *testing.T, run func(f *fixture, directory string, expected releaseAnswers)) {
	t.Parallel()
	paths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		files, err := zip.OpenReader(path)
		require.NoError(t, err)
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, files))
		require.NoError(t, files.Close())
		encoded, err := os.ReadFile(filepath.Join(directory, "answers.json"))
		require.NoError(t, err)
		var expected releaseAnswers
		require.NoError(t, json.Unmarshal(encoded, &expected))
		t.Run(filepath.Base(path), func(t *testing.T) { run(openRelease(t, directory), directory, expected) })
	}
}

func (f *fixture) requireReleaseContent(expected releaseAnswers) {
	f.verifyArchive()
	require.Equal(f, expected.Versions, f.describeVersions(f.openSource(nil), expected))
	f.restoreCluster(1)
	require.Equal(f, expected.Versions, f.describeVersions(f.client, expected))
	require.Equal(f, expected.Leases, f.describeLeases())
}

func TestArchiveOfEarlierReleaseRestoresWhole(t *testing.T) {
	forEachRelease(t, func(f *fixture, _ string, expected releaseAnswers) { f.requireReleaseContent(expected) })
}

func TestArchiverContinuesArchiveOfEarlierRelease(t *testing.T) {
	forEachRelease(t, func(f *fixture, directory string, expected releaseAnswers) {
		cluster := clustertest.NewCluster(f, releaseConfig)
		member := cluster.GetMembers()[0]
		require.NoError(f, os.CopyFS(member.DataDirectory, os.DirFS(filepath.Join(directory, "data"))))
		require.NoError(f, member.Start())
		require.NoError(f, cluster.WaitUntilReady(f.ctx))
		f.useCluster(cluster)
		killArchiver := f.startArchiver("--keep=9999d")
		status := f.putAndWait("continued")
		killArchiver()
		f.requireAllPoints(status)
		f.requireReleaseContent(expected)
		require.Equal(f, "continued", f.getMarker())
	})
}

// writeReleaseHistory writes deltas, a transaction, a leased key, a deletion and a restore.
func (f *fixture) writeReleaseHistory() {
	lease, err := f.client.Grant(f.ctx, 1<<30)
	require.NoError(f, err)
	padding := strings.Repeat("padding ", 100)
	response, err := f.client.Txn(f.ctx).Then(clientv3.OpPut("/app/b", padding), clientv3.OpPut("/app/a", ""),
		clientv3.OpPut(fmt.Sprint("/leased/", lease.ID), "leased", clientv3.WithLease(lease.ID))).Commit()
	require.NoError(f, err)
	f.putValues("/app/b", padding+"1", "/app/b", padding+"2", "/app/c", "created")
	f.deleteKey("/app/a")
	_, err = f.client.Restore(f.ctx, client.SelectPrefix("/app/"), response.Header.Revision, client.RestoreOptions{})
	require.NoError(f, err)
}

// The first base is not encrypted, and the second one is.
func TestWriteReleaseArchive(t *testing.T) {
	if *releaseName == "" {
		t.Skip("-release is not set")
	}
	directory, config := t.TempDir(), releaseConfig
	identityPath, _ := generateKey(t)
	require.NoError(t, os.Rename(identityPath, filepath.Join(directory, "identity")))
	f := openRelease(t, directory)
	config.Binary = clustertest.FindTool(t, "revstore-"+*releaseName)
	f.useCluster(clustertest.StartCluster(t, config))
	f.writeReleaseHistory()
	var status archive.Status
	for index, encryptionFlag := range []string{"--allow-unencrypted", "--encrypt-to=" + f.recipient} {
		archiver := exec.CommandContext(f.ctx, clustertest.FindTool(t, "revctl-"+*releaseName),
			"archive", "run", "--to", f.location, encryptionFlag, "--interval=20ms", "--endpoints", strings.Join(f.endpoints, ","))
		require.NoError(t, archiver.Start())
		f.waitForStatus(func(status archive.Status) bool { return len(status.Bases) > index })
		f.writeReleaseHistory()
		status = f.putAndWait("released")
		require.NoError(t, archiver.Process.Signal(os.Interrupt))
		require.NoError(t, archiver.Wait())
	}
	answers := releaseAnswers{OldestRevision: status.Bases[0].Revision, Revision: status.Newest.Revision, Leases: f.describeLeases()}
	answers.Versions = f.describeVersions(f.client, answers)
	encoded, err := json.Marshal(answers)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "answers.json"), encoded, 0o600))
	member := f.cluster.GetMembers()[0]
	require.NoError(t, member.Stop())
	require.NoError(t, os.CopyFS(filepath.Join(directory, "data"), os.DirFS(member.DataDirectory)))
	file, err := os.Create(filepath.Join("testdata", *releaseName+".zip"))
	require.NoError(t, err)
	defer file.Close()
	writer := zip.NewWriter(file)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
}
