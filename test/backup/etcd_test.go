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
	runTool(t, "etcdutl", "snapshot", "restore", path, "--bump-revision", fmt.Sprint(bump), "--mark-compacted", "--data-dir", member.DataDirectory,
		"--name", member.Name, "--initial-cluster", member.Name+"="+member.PeerURL, "--initial-advertise-peer-urls", member.PeerURL)
	etcdClient := startMember(t, bumped)

	// The record that etcdutl adds is first the newest one, and then followed by a write.
	for writeCount := range int64(2) {
		saveWithEtcdctl(t, bumped, path)
		expectedRevision := revision + bump + writeCount
		require.Equal(t, expectedRevision, getMemberRevision(t, bumped, member))
		imported := startSeededCluster(t, func(dataDirectory string) {
			require.Equal(t, expectedRevision, runRevctl(t, "import", path, "--data-dir", dataDirectory))
		})
		client := clustertest.NewClient(t, imported)
		require.Equal(t, readKeys(t, etcdClient, 0), readKeys(t, client, 0))
		requireContinuation(t, client, expectedRevision, lease)
		_, err := etcdClient.Put(clustertest.NewContext(t), "/after", "value")
		require.NoError(t, err)
	}
}

// runDocumentedCommands runs the shell code in one section of the migration guide, with the values of member.
func runDocumentedCommands(t *testing.T, heading, directory string, member *localcluster.Member) (dataDirectory string) {
	repository, err := filepath.Abs("../..")
	require.NoError(t, err)
	guide, err := os.ReadFile(filepath.Join(repository, "docs", "migration.md"))
	require.NoError(t, err)
	_, section, _ := strings.Cut(string(guide), "\n### "+heading+"\n")
	section, _, _ = strings.Cut(section, "\n##")
	blocks := regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1)
	require.NotEmpty(t, blocks)
	dataDirectory = filepath.Join(t.TempDir(), "etcd")
	placeholders := strings.NewReplacer("deploy/", repository+"/deploy/", "/var/lib/etcd-new", dataDirectory,
		"REVSTORE", member.ClientURL, "NAME", member.Name, "LIST", member.Name+"="+member.PeerURL, "URL", member.PeerURL)
	for _, block := range blocks {
		command := exec.CommandContext(clustertest.NewContext(t), "sh", "-ec", placeholders.Replace(block[1]))
		command.Dir = directory
		output, err := command.CombinedOutput()
		require.NoError(t, err, string(output))
	}
	return dataDirectory
}

func readValues(t *testing.T, client *clientv3.Client, options ...clientv3.OpOption) map[string]string {
	response, err := client.Get(clustertest.NewContext(t), "", append(options, clientv3.WithPrefix())...)
	require.NoError(t, err)
	values := map[string]string{}
	for _, version := range response.Kvs {
		values[string(version.Key)] = string(version.Value)
	}
	return values
}

func TestDocumentedReturnToEtcdReusesNoRevision(t *testing.T) {
	t.Parallel()
	clustertest.FindTool(t, "etcdutl")
	ctx, directory, etcdPath := clustertest.NewContext(t), t.TempDir(), clustertest.FindTool(t, "etcd")
	etcd := clustertest.StartCluster(t, localcluster.Config{Binary: etcdPath})
	client := clustertest.NewClient(t, etcd)
	lease, _ := writeData(t, client)
	cutOverValues := readValues(t, client)
	saveWithEtcdctl(t, etcd, filepath.Join(directory, "etcd.db"))
	cluster := clustertest.NewCluster(t, localcluster.Config{})
	runRevctl(t, "import", filepath.Join(directory, "etcd.db"), "--data-dir", cluster.GetMembers()[0].DataDirectory)
	// The first restore raises the revision to the time in microseconds, and the second one above it.
	for range 2 {
		startMember(t, cluster)
		runRevctl(t, "--endpoints", cluster.GetEndpoints()[0], "snapshot", "save", filepath.Join(directory, "backup"))
		cluster = clustertest.NewCluster(t, localcluster.Config{})
		runRevctl(t, "snapshot", "restore", filepath.Join(directory, "backup"), "--data-dir", cluster.GetMembers()[0].DataDirectory)
	}
	member := cluster.GetMembers()[0]
	client = startMember(t, cluster)
	_, err := client.Txn(ctx).Then(clientv3.OpPut("/later", "value"), clientv3.OpDelete("/key/01")).Commit()
	require.NoError(t, err)
	currentValues := readValues(t, client)
	event, err := client.Put(ctx, "/registry/events/default/a", "value", clientv3.WithLease(lease))
	require.NoError(t, err)
	seenRevision := event.Header.Revision

	// etcd takes over the addresses of revstore.
	checkEtcd := func(heading string, expectedValues map[string]string, minModRevision int64) {
		dataDirectory := runDocumentedCommands(t, heading, directory, member)
		require.NoError(t, member.Stop())
		process := exec.CommandContext(ctx, etcdPath, append(member.GetFlags(), "--data-dir", dataDirectory)...)
		require.NoError(t, process.Start())
		client := clustertest.NewClient(t, cluster)
		require.Equal(t, expectedValues, readValues(t, client))
		require.Equal(t, expectedValues, readValues(t, client, clientv3.WithMinModRev(minModRevision)))
		require.Greater(t, getMemberRevision(t, cluster, member), seenRevision)
		resumed := <-client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(seenRevision+1))
		require.ErrorContains(t, resumed.Err(), "compacted")
		require.NoError(t, process.Process.Kill())
		require.Error(t, process.Wait())
	}
	checkEtcd("With the current data", currentValues, seenRevision+1)
	checkEtcd("With the data of the cut-over", cutOverValues, 0)

	currentValues["/registry/events/default/a"] = "value"
	require.Equal(t, currentValues, readValues(t, startMember(t, cluster)), "the procedure changed the keys of revstore")
}
