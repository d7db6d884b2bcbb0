package member

import (
	"bytes"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/node"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestInvalidFlagsAreRefusedBeforeAnyWrite(t *testing.T) {
	t.Parallel()
	member := clustertest.NewCluster(t, localcluster.Config{}).GetMembers()[0]
	port := member.ClientURL[strings.LastIndex(member.ClientURL, ":"):]
	for flags, expectedError := range map[string]string{
		"--no-such-flag":                                    "unknown flag: --no-such-flag",
		"--client-cert-auth true":                           "write the value of a boolean flag as --flag=value",
		"--name=":                                           "expected a nonempty name",
		"--name=other":                                      `no member has the --name "other"`,
		"--listen-client-urls=127.0.0.1" + port:             "is not a URL of the form http://host:port",
		"--listen-client-urls=http://127.0.0.1":             "needs a port",
		"--listen-client-urls=":                             "--listen-client-urls is empty",
		"--listen-peer-urls=" + member.PeerURL + "/raft":    "must have only a scheme, a host and a port",
		"--listen-client-urls=http://0.0.0.0" + port:        "pass --allow-plaintext",
		"--listen-peer-urls=http://[::]" + port:             "with --peer-cert-file",
		"--advertise-client-urls=http://0.0.0.0" + port:     "names no host",
		"--listen-client-urls=https://127.0.0.1" + port:     "needs --cert-file and --key-file",
		"--cert-file=missing.crt":                           "must be given together",
		"--cert-file=missing.crt --key-file=missing.key":    "open missing.crt: no such file",
		"--peer-client-cert-auth":                           "needs --peer-trusted-ca-file",
		"--client-cert-auth --trusted-ca-file=ca.crt":       "has no effect on http://",
		"--initial-cluster=node1":                           "does not have the form name=URL",
		"--initial-cluster=node1=" + member.ClientURL:       "but --initial-advertise-peer-urls is",
		"--initial-cluster-state=old":                       "expected new or existing",
		"--history-retention=-1h":                           "--history-retention is -1h0m0s",
		"--history-retention=60":                            "expected a duration in h, m, s or ms",
		"--quota-backend-bytes=8EiB":                        "expected a number of bytes or a size",
		"--heartbeat-interval=100 --election-timeout=200ms": "at least 5 times --heartbeat-interval",
		"--max-request-bytes=0":                             "--max-request-bytes is 0",
		"--log-level=loud":                                  "expected debug, info, warn or error",
		"--force-new-cluster":                               "revctl snapshot restore",
		"--wal-dir=log":                                     "does not support this flag",
	} {
		process, _ := processtest.StartRevstore(t, nil, slices.Concat(member.GetFlags(), strings.Fields(flags))...)
		processtest.RequireExit(t, process, 1, expectedError)
		require.NoDirExists(t, member.DataDirectory, flags)
	}
}

func TestEnvironmentConfiguresServerAndFlagsOverrideIt(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{
		Environment: []string{"ETCD_MAX_TXN_OPS=1", "ETCD_NAME=overridden", "ETCD_MAX_REQUEST_BYTES=1000", "ETCD_TYPO=1"},
		ExtraFlags:  []string{"--snapshot-count", "5", "--log-level=INFO", "--force-new-cluster=false"},
	})
	client, member := cluster.NewClient(), cluster.Members[0]
	_, err := client.Txn(cluster.Context).Then(clientv3.OpPut("a", ""), clientv3.OpPut("b", "")).Commit()
	require.ErrorIs(t, err, rpctypes.ErrTooManyOps)
	_, err = client.Put(cluster.Context, "a", strings.Repeat("x", 1001))
	require.ErrorIs(t, err, rpctypes.ErrRequestTooLarge)
	members, err := client.MemberList(cluster.Context)
	require.NoError(t, err)
	require.Equal(t, member.Name, members.Members[0].Name)
	processtest.WaitUntilLogged(t, member.LogPath, "[ETCD_TYPO]")
	processtest.WaitUntilLogged(t, member.LogPath, "[--snapshot-count]")

	process, _ := processtest.StartRevstore(t, []string{"ETCD_NAME=a", "ETCD_ELECTION_TIMEOUT=soon"})
	processtest.RequireExit(t, process, 1, "environment variable ETCD_ELECTION_TIMEOUT")
}

func TestClientPortServesHTTPAndProfilingIsOptIn(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	member := cluster.Members[0]
	body, err := processtest.FetchURL(http.DefaultClient, member.ClientURL+"/version")
	require.NoError(t, err)
	require.Contains(t, body, `"etcdserver":"3.`)
	_, err = processtest.FetchURL(http.DefaultClient, member.ClientURL+"/debug/pprof/heap")
	require.ErrorContains(t, err, "404")

	require.NoError(t, member.Stop())
	require.NoError(t, member.Start("--enable-pprof"))
	require.NoError(t, member.WaitUntilReady(cluster.Context))
	_, err = processtest.FetchURL(http.DefaultClient, member.MetricsURL+"/debug/pprof/heap")
	require.NoError(t, err)
}

func TestMemberWaitingForPeersIsLiveAndStopsCleanly(t *testing.T) {
	t.Parallel()
	member := clustertest.NewCluster(t, localcluster.Config{MemberCount: 2}).GetMembers()[0]
	require.NoError(t, member.Start())
	processtest.WaitUntilLogged(t, member.LogPath, `cause="node2: `)
	_, err := processtest.FetchURL(http.DefaultClient, member.MetricsURL+"/livez")
	require.NoError(t, err)
	require.ErrorContains(t, member.CheckReady(t.Context()), "503")
	require.NoError(t, member.Stop())
}

func TestDataDirectoryIsPrivateLockedAndBoundToItsMember(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{})
	member := cluster.Members[0]
	cluster.WriteKeys(member, 3)

	process, _ := processtest.StartRevstore(t, nil, member.GetFlags()...)
	processtest.RequireExit(t, process, 1, "locked by another process")
	process, _ = processtest.StartRevstore(t, nil, append(member.GetFlags(), "--data-dir", t.TempDir())...)
	processtest.RequireExit(t, process, 1, "address already in use")

	require.NoError(t, member.Stop())
	require.NoError(t, filepath.WalkDir(member.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Zero(t, info.Mode().Perm()&0o077, "mode of %s is %s", path, info.Mode())
		return nil
	}))
	expectedFiles := processtest.ReadFiles(t, member.DataDirectory)
	require.NoError(t, member.Start("--name=other", "--initial-cluster="))
	processtest.RequireExit(t, member.GetProcess(), 1, `belongs to member "node1"`)
	require.NoError(t, member.Start("--initial-cluster-token=other"))
	processtest.RequireExit(t, member.GetProcess(), 1, "belongs to another cluster")
	requireEqualFiles(t, expectedFiles, member.DataDirectory)

	require.NoError(t, member.Start())
	cluster.RequireAcknowledgedWrites()
}

func TestDirectoryOfAnotherClusterIsRefusedUntouched(t *testing.T) {
	t.Parallel()
	other := startCluster(t, localcluster.Config{})
	require.NoError(t, other.Stop())
	foreignDirectory := other.Members[0].DataDirectory
	expectedFiles := processtest.ReadFiles(t, foreignDirectory)

	cluster := startCluster(t, localcluster.Config{MemberCount: 3})
	member := cluster.Members[0]
	require.NoError(t, member.Stop())
	require.NoError(t, member.Start("--data-dir", foreignDirectory))
	processtest.RequireExit(t, member.GetProcess(), 1, "lists this member in another cluster")
	requireEqualFiles(t, expectedFiles, foreignDirectory)
	cluster.WriteKeys(cluster.Members[1], 1)
}

func requireEqualFiles(t *testing.T, expectedFiles map[string][]byte, directory string) {
	t.Helper()
	actualFiles := processtest.ReadFiles(t, directory)
	require.Len(t, actualFiles, len(expectedFiles))
	for path, expected := range expectedFiles {
		require.True(t, bytes.Equal(expected, actualFiles[path]), "%s was modified", path)
	}
}

// A command above the transport's limit would stay in the leader's log, and no later write could commit.
func TestLargestPermittedWriteIsReplicated(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, localcluster.Config{
		MemberCount: 2, ExtraFlags: []string{fmt.Sprint("--max-request-bytes=", node.MaxRequestBytesLimit), "--election-timeout=2s"},
	})
	leader, value := cluster.RequireLeader(), make([]byte, node.MaxRequestBytesLimit-32)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	// A loaded machine may time out. The write is then still in the log.
	_, err := pb.NewKVClient(cluster.NewClient(leader).ActiveConnection()).Put(cluster.Context, &pb.PutRequest{Key: []byte("a"), Value: value})
	require.Contains(t, []error{nil, rpctypes.ErrTimeout}, rpctypes.Error(err))
	cluster.WriteKeys(leader, 1)
}
