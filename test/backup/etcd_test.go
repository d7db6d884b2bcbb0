package backup_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestImportAcceptsEtcdThatWasRestoredWithRevisionBump(t *testing.T) {
	t.Parallel()
	const bump = 1_000_000_000
	config, path := localcluster.Config{Binary: clustertest.FindTool(t, "etcd")}, filepath.Join(t.TempDir(), "etcd.db")
	original := clustertest.StartCluster(t, config)
	lease, revision := writeData(t, clustertest.NewClient(t, original))
	saveWithEtcdctl(t, original, path)
	bumped := clustertest.NewCluster(t, config)
	member := bumped.GetMembers()[0]
	restoreWithEtcdutl(t, member, path, "--bump-revision", fmt.Sprint(bump), "--mark-compacted")
	etcdClient := startMember(t, bumped)

	// The record that etcdutl adds is first the newest one, and then followed by a write.
	for writeCount := range int64(2) {
		saveWithEtcdctl(t, bumped, path)
		expectedRevision := revision + bump + writeCount
		require.Equal(t, expectedRevision, getMemberRevision(t, bumped, member))
		imported, startRevision := importCluster(t, path, expectedRevision)
		client := clustertest.NewClient(t, imported)
		require.Equal(t, readKeys(t, etcdClient, 0), readKeys(t, client, 0))
		requireContinuation(t, client, startRevision, lease)
		_, err := etcdClient.Put(clustertest.NewContext(t), "/after", "value")
		require.NoError(t, err)
	}
}

// runDocumentedCommands runs the shell code of the migration guide's way back, with the values of member.
func runDocumentedCommands(t *testing.T, sourceFlags string, member *localcluster.Member) (dataDirectory string) {
	repository, err := filepath.Abs("../..")
	require.NoError(t, err)
	guide, err := os.ReadFile(filepath.Join(repository, "docs", "migration.md"))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(guide), "\n## The way back\n")
	section, _, _ = strings.Cut(section, "\n##")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	require.NotEmpty(t, blocks)
	directory := t.TempDir()
	dataDirectory = filepath.Join(directory, "etcd")
	placeholders := strings.NewReplacer("revctl", clustertest.BuildProgram(t, "revctl"), "/var/lib/etcd-new", dataDirectory,
		"--endpoints REVSTORE", sourceFlags, "NAME", member.Name, "LIST", member.Name+"="+member.PeerURL, "URL", member.PeerURL)
	for _, block := range blocks {
		command := exec.CommandContext(clustertest.NewContext(t), "sh", "-ec", placeholders.Replace(block[1]))
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	return dataDirectory
}

func TestDocumentedReturnToEtcdReusesNoRevision(t *testing.T) {
	t.Parallel()
	clustertest.FindTool(t, "etcdutl")
	ctx, directory, etcdPath := clustertest.NewContext(t), t.TempDir(), clustertest.FindTool(t, "etcd")
	cluster := clustertest.StartCluster(t, localcluster.Config{})
	client := clustertest.NewClient(t, cluster)
	lease, _ := writeData(t, client)
	backupKeys := readKeys(t, client, 0)
	// The first restore raises the revision to the time in microseconds, and the second one above it.
	for _, name := range []string{"first", "second"} {
		runRevctl(t, "--endpoints", cluster.GetEndpoints()[0], "snapshot", "save", filepath.Join(directory, name))
		cluster = clustertest.NewCluster(t, localcluster.Config{})
		runRevctl(t, "snapshot", "restore", filepath.Join(directory, name), "--data-dir", cluster.GetMembers()[0].DataDirectory)
		client = startMember(t, cluster)
	}
	member := cluster.GetMembers()[0]
	written, err := client.Txn(ctx).Then(clientv3.OpPut("/later", "value"), clientv3.OpDelete("/key/01")).Commit()
	require.NoError(t, err)
	seenRevision := written.Header.Revision

	// etcd takes over the addresses of revstore.
	checkEtcd := func(sourceFlags string, expectedKeys []string) {
		dataDirectory := runDocumentedCommands(t, sourceFlags, member)
		require.NoError(t, member.Stop())
		process := exec.CommandContext(ctx, etcdPath, append(member.GetFlags(), "--data-dir", dataDirectory)...)
		require.NoError(t, process.Start())
		client := clustertest.NewClient(t, cluster)
		require.Equal(t, expectedKeys, readKeys(t, client, 0))
		revision := getMemberRevision(t, cluster, member)
		require.Greater(t, revision, seenRevision)
		resumed := <-client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(seenRevision+1))
		require.ErrorContains(t, resumed.Err(), "compacted")
		requireLeaseRevocation(t, client, revision, lease)
		_, err := client.Compact(ctx, revision+1, clientv3.WithCompactPhysical())
		require.NoError(t, err)
		require.Equal(t, expectedKeys[0], readKeys(t, client, 0)[0])
		require.NoError(t, process.Process.Kill())
		require.Error(t, process.Wait())
	}
	checkEtcd("--endpoints "+member.ClientURL, readKeys(t, client, 0))
	checkEtcd("--from-backup "+filepath.Join(directory, "first"), backupKeys)

	requireRevctlError(t, "does not exist", "export", filepath.Join(directory, "second"), "--from-backup", filepath.Join(directory, "first"))
	requireRevctlError(t, "standard output", "export", "-", "--from-backup", filepath.Join(directory, "first"))
	emptyDirectory := t.TempDir()
	requireRevctlError(t, "no such file", "export", filepath.Join(emptyDirectory, "etcd.db"), "--from-backup", filepath.Join(directory, "third"))
	require.NoError(t, os.Remove(emptyDirectory), "a failed export left files")
}
