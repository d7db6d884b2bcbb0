package member

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/net/http2"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/node"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// requireWritable returns a client of endpoint after a put has succeeded on it.
func requireWritable(t *testing.T, process *localcluster.Process, endpoint string, tlsConfig *tls.Config) *clientv3.Client {
	t.Helper()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, TLS: tlsConfig, Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	ctx, putError := clustertest.NewContext(t), make(chan error, 1)
	go func() {
		_, err := client.Put(ctx, "key", "value")
		putError <- err
	}()
	select {
	case err = <-putError:
	case <-process.Exited:
		err = process.DescribeExit()
	}
	require.NoError(t, err)
	return client
}

func TestEveryFlagOfEtcdIsDefined(t *testing.T) {
	t.Parallel()
	flags := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	new(node.Config).RegisterFlags(flags)
	for name := range strings.FieldsSeq(processtest.ReadRepositoryFile(t, "test/member/testdata/etcd-flags.txt")) {
		name, isBoolean := strings.CutSuffix(name, "?")
		flag := flags.Lookup(name)
		require.NotNil(t, flag, name)
		require.Equal(t, isBoolean, flag.NoOptDefVal == "true", name)
	}
}

func TestCommandLinesOfEtcdStartAMember(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ flags, endpoint string }{
		"SingleDash":         {"-name -first -listen-client-urls=http://$client -enable-pprof -max-txn-ops 5", "http://$client"},
		"HeartbeatAlone":     {"--heartbeat-interval=100", "http://$client"},
		"PortZero":           {"--listen-peer-urls=http://localhost:0 --listen-metrics-urls=http://127.0.0.1:0", "http://$client"},
		"UnixSocket":         {"--listen-client-urls=unix://$directory/Client --advertise-client-urls=unix://$directory/Client --listen-peer-urls=unix://$directory/peer", "unix://$directory/Client"},
		"Authentication":     {"--auth-token=simple --bcrypt-cost=4 --proxy=off --socket-reuse-port", "http://$client"},
		"EquivalentPeerURLs": {"--initial-advertise-peer-urls=http://$peer --initial-cluster=default=http://localhost:$peerPort", "http://$client"},
		"SelfSigned":         {"--auto-tls --peer-auto-tls --listen-client-urls=https://$client --listen-peer-urls=https://$peer", "https://$client"},
	} {
		t.Run(name, func(t *testing.T) {
			// The path of a socket has at most 107 bytes.
			directory, err := os.MkdirTemp("", "data")
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
			unrelatedPath := filepath.Join(directory, "notes.txt")
			require.NoError(t, os.WriteFile(unrelatedPath, nil, 0o600))
			values := map[string]string{"client": processtest.ReserveAddress(t), "peer": processtest.ReserveAddress(t), "directory": directory}
			_, values["peerPort"], _ = strings.Cut(values["peer"], ":")
			getValue := func(name string) string { return values[name] }
			flags := os.Expand("--data-dir=$directory --listen-client-urls=http://$client --listen-peer-urls=http://$peer "+test.flags, getValue)
			var tlsConfig *tls.Config
			if strings.HasPrefix(test.endpoint, "https:") {
				tlsConfig = &tls.Config{InsecureSkipVerify: true}
			}
			for range 2 {
				process, _ := processtest.StartRevstore(t, nil, strings.Fields(flags)...)
				requireWritable(t, process, os.Expand(test.endpoint, getValue), tlsConfig)
				require.NoError(t, process.Kill())
			}
			require.FileExists(t, unrelatedPath)
		})
	}
}

func TestPeersWithSelfSignedCertificatesFormACluster(t *testing.T) {
	t.Parallel()
	peerURLs := []string{"https://" + processtest.ReserveAddress(t), "https://" + processtest.ReserveAddress(t)}
	var process *localcluster.Process
	var clientURL string
	for index, peerURL := range peerURLs {
		clientURL = "http://" + processtest.ReserveAddress(t)
		process, _ = processtest.StartRevstore(t, nil, fmt.Sprint("--name=", index), "--data-dir", t.TempDir(), "--peer-auto-tls", "--listen-peer-urls", peerURL,
			"--listen-client-urls", clientURL, fmt.Sprintf("--initial-cluster=0=%s,1=%s", peerURLs[0], peerURLs[1]))
	}
	requireWritable(t, process, clientURL, nil)
}

func TestConfigFileReplacesFlagsAndEnvironment(t *testing.T) {
	t.Parallel()
	directory, clientURL, httpURL := t.TempDir(), "http://"+processtest.ReserveAddress(t), "https://"+processtest.ReserveAddress(t)
	path := filepath.Join(directory, "etcd.yaml")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `
data-dir: %[1]s/data
wal-dir:
listen-client-urls: %[2]s
listen-client-http-urls: %[3]s
listen-peer-urls: http://localhost:0
quota-backend-bytes: 8589934592
max-txn-ops: 1
experimental-watch-progress-notify-interval: 5000000000
force-new-cluster: false
proxy: 'off'
log-outputs: [stderr, %[1]s/log]
enable-log-rotation: true
client-transport-security: {auto-tls: true, cert-file: , client-cert-auth: false}
peer-transport-security: {allowed-cn: [], auto-tls: false}
`, directory, clientURL, httpURL), 0o600))
	process, _ := processtest.StartRevstore(t, []string{"ETCD_MAX_REQUEST_BYTES=1"}, "--config-file", path, "--max-txn-ops=9", "--history-retention=2h")
	client := requireWritable(t, process, clientURL, nil)
	_, err := client.Txn(t.Context()).Then(clientv3.OpPut("a", ""), clientv3.OpPut("b", "")).Commit()
	require.ErrorIs(t, err, rpctypes.ErrTooManyOps)
	processtest.WaitUntilLogged(t, filepath.Join(directory, "log"), "--max-txn-ops")
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	processtest.WaitUntilSucceeds(t, func() error {
		metrics, err := processtest.FetchURL(httpClient, httpURL+"/metrics")
		if err == nil && !strings.Contains(metrics, "revstore_history_retention_seconds 7200") {
			err = fmt.Errorf("--history-retention is not in force:\n%s", metrics)
		}
		return err
	})

	require.NoError(t, os.WriteFile(path, []byte("max-txn-ops: many"), 0o600))
	process, _ = processtest.StartRevstore(t, []string{"ETCD_CONFIG_FILE=" + path})
	processtest.RequireExit(t, process, 1, `invalid argument "many" for "--max-txn-ops"`)
}

func TestTuningFlagsHaveEtcdsMeaning(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{ExtraFlags: []string{"--max-learners=1", "--metrics=basic", "--warning-unary-request-duration=1ns"}})
	client, member := c.NewClient(), c.Members[0]
	for _, expectedErr := range []error{nil, rpctypes.ErrTooManyLearners} {
		_, err := client.MemberAddAsLearner(c.Context, []string{"http://" + processtest.ReserveAddress(t)})
		require.ErrorIs(t, err, expectedErr)
	}
	processtest.WaitUntilLogged(t, member.LogPath, "slow request")
	metrics, err := processtest.FetchURL(http.DefaultClient, member.MetricsURL+"/metrics")
	require.NoError(t, err)
	require.NotContains(t, metrics, "grpc_server_handling_seconds")

	require.NoError(t, member.Stop())
	require.NoError(t, member.Start("--max-concurrent-streams=7", "--grpc-keepalive-interval=500ms", "--grpc-keepalive-timeout=1s"))
	require.NoError(t, member.WaitUntilReady(c.Context))
	connection, err := net.Dial("tcp", strings.TrimPrefix(member.ClientURL, "http://"))
	require.NoError(t, err)
	defer connection.Close()
	require.NoError(t, connection.SetDeadline(time.Now().Add(clustertest.Timeout)))
	_, err = io.WriteString(connection, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(connection, connection)
	require.NoError(t, framer.WriteSettings())
	frame, err := framer.ReadFrame()
	require.NoError(t, err)
	streamCount, _ := frame.(*http2.SettingsFrame).Value(http2.SettingMaxConcurrentStreams)
	require.EqualValues(t, 7, streamCount)
	_, err = io.Copy(io.Discard, connection)
	require.NoError(t, err, "the server must close a connection that answers no ping")
}
