package backup_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/revctl"
)

const leaseTTLSeconds = 600

// runRevctl requires success, and returns the numeric field "revision" of the result.
func runRevctl(t *testing.T, arguments ...string) int64 {
	return decodeRevctlOutput[struct{ Revision int64 }](t, arguments...).Revision
}

func decodeRevctlOutput[T any](t *testing.T, arguments ...string) (result T) {
	var stdout, stderr bytes.Buffer
	exitCode := revctl.Run(clustertest.NewContext(t), append(arguments, "-o", "json"), strings.NewReader(""), &stdout, &stderr)
	require.Zero(t, exitCode, stderr.String())
	require.NoError(t, json.Unmarshal(stdout.Bytes(), &result))
	return result
}

func requireRevctlError(t *testing.T, expectedMessage string, arguments ...string) {
	var output bytes.Buffer
	require.Equal(t, 1, revctl.Run(clustertest.NewContext(t), arguments, strings.NewReader(""), &output, &output))
	require.Contains(t, output.String(), expectedMessage)
}

func saveWithEtcdctl(t *testing.T, cluster *localcluster.Cluster, path string) {
	runTool(t, "etcdctl", "--endpoints", cluster.GetEndpoints()[0], "snapshot", "save", path)
}

func runTool(t *testing.T, name string, arguments ...string) {
	output, err := exec.CommandContext(clustertest.NewContext(t), clustertest.FindTool(t, name), arguments...).CombinedOutput()
	require.NoError(t, err, string(output))
}

// writeData leaves updated, deleted, recreated and leased keys. Its last revision is a deletion.
func writeData(t *testing.T, client *clientv3.Client) (lease clientv3.LeaseID, revision int64) {
	ctx := clustertest.NewContext(t)
	granted, err := client.Grant(ctx, leaseTTLSeconds)
	require.NoError(t, err)
	for index := range 60 {
		key := fmt.Sprintf("/key/%02d", index%17)
		operations := []clientv3.Op{clientv3.OpPut(key, strings.Repeat(fmt.Sprint(index), 100*index)), clientv3.OpPut("/\x00\xff", "")}
		if index%6 == 5 {
			operations = []clientv3.Op{clientv3.OpDelete(key), clientv3.OpPut("/leased/"+key, "value", clientv3.WithLease(granted.ID))}
		}
		_, err := client.Txn(ctx).Then(operations...).Commit()
		require.NoError(t, err)
	}
	deleted, err := client.Delete(ctx, "/key/00")
	require.NoError(t, err)
	require.EqualValues(t, 1, deleted.Deleted)
	return granted.ID, deleted.Header.Revision
}

// readKeys returns every field of every key at revision, or at the current one for zero.
func readKeys(t *testing.T, client *clientv3.Client, revision int64) (rows []string) {
	response, err := client.Get(clustertest.NewContext(t), "", clientv3.WithPrefix(), clientv3.WithRev(revision))
	require.NoError(t, err)
	for _, version := range response.Kvs {
		rows = append(rows, version.String())
	}
	require.NotEmpty(t, rows)
	return rows
}

// startSeededCluster calls prepare for the data directory of each member of a new cluster, and starts the cluster.
func startSeededCluster(t *testing.T, prepare func(dataDirectory string)) *localcluster.Cluster {
	cluster := clustertest.NewCluster(t, localcluster.Config{MemberCount: 3})
	for _, member := range cluster.GetMembers() {
		prepare(member.DataDirectory)
		require.NoError(t, member.Start())
	}
	require.NoError(t, cluster.WaitUntilReady(clustertest.NewContext(t)))
	return cluster
}

func restoreCluster(t *testing.T, path string) (cluster *localcluster.Cluster, revision int64) {
	cluster = startSeededCluster(t, func(dataDirectory string) {
		revision = runRevctl(t, "snapshot", "restore", path, "--data-dir", dataDirectory, "--revision", fmt.Sprint(revision))
	})
	return cluster, revision
}

// importCluster runs the same command for every member, and returns the highest start revision that it printed.
func importCluster(t *testing.T, path string, etcdRevision int64) (cluster *localcluster.Cluster, startRevision int64) {
	cluster = startSeededCluster(t, func(dataDirectory string) {
		record := decodeRevctlOutput[struct {
			Revision      int64
			StartRevision int64 `json:"start_revision"`
		}](t, "import", path, "--data-dir", dataDirectory)
		require.Equal(t, etcdRevision, record.Revision)
		startRevision = max(startRevision, record.StartRevision)
	})
	return cluster, startRevision
}

func restoreWithEtcdutl(t *testing.T, member *localcluster.Member, path string, flags ...string) {
	runTool(t, "etcdutl", append([]string{
		"snapshot", "restore", path, "--data-dir", member.DataDirectory,
		"--name", member.Name, "--initial-cluster", member.Name + "=" + member.PeerURL, "--initial-advertise-peer-urls", member.PeerURL,
	}, flags...)...)
}

// requireContinuation checks that the cluster's next revision follows revision, and that only watches after it work.
func requireContinuation(t *testing.T, client *clientv3.Client, revision int64, lease clientv3.LeaseID) {
	requireCompactedWatch(t, client, revision)
	requireLeaseRevocation(t, client, revision, lease)
}

func requireCompactedWatch(t *testing.T, client *clientv3.Client, revision int64) {
	refused := <-client.Watch(clustertest.NewContext(t), "", clientv3.WithPrefix(), clientv3.WithRev(revision))
	require.ErrorContains(t, refused.Err(), "compacted")
}

// requireLeaseRevocation checks that lease has its TTL and keys, and that their deletion follows revision.
func requireLeaseRevocation(t *testing.T, client *clientv3.Client, revision int64, lease clientv3.LeaseID) {
	ctx := clustertest.NewContext(t)
	status, err := client.TimeToLive(ctx, lease, clientv3.WithAttachedKeys())
	require.NoError(t, err)
	require.EqualValues(t, leaseTTLSeconds, status.GrantedTTL)
	require.NotEmpty(t, status.Keys)
	_, err = client.Revoke(ctx, lease)
	require.NoError(t, err)
	received := <-client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(revision+1), clientv3.WithPrevKV())
	require.NoError(t, received.Err())
	require.Len(t, received.Events, len(status.Keys))
	require.Equal(t, revision+1, received.Events[0].Kv.ModRevision)
	require.Equal(t, "value", string(received.Events[0].PrevKv.Value))
}
