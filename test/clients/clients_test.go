package clients

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// streamCount exceeds what net/http allows on one connection.
const streamCount = 300

// plan makes a script open StreamCount watch streams, run the concurrent calls of each phase, and receive one response
// on each stream. The script prints a list of results for each phase, and one for the streams.
type plan struct {
	Address string
	// TLSFiles holds the authority, the key and the certificate, or nothing.
	TLSFiles    []string
	UsesGzip    bool
	Watch       call
	StreamCount int
	Phases      [][]call
}

type call struct {
	Method  string
	Request []byte
}

type result struct {
	Response []byte
	Error    string
}

func newCall(t *testing.T, method string, request proto.Message) call {
	encoded, err := proto.Marshal(request)
	require.NoError(t, err)
	return call{method, encoded}
}

func (r result) decodeResponse(t *testing.T, response proto.Message) {
	require.Empty(t, r.Error)
	require.NoError(t, proto.Unmarshal(r.Response, response))
}

func getAddress(cluster *localcluster.Cluster) string {
	_, address, _ := strings.Cut(cluster.GetEndpoints()[0], "://")
	return address
}

func newWatchRequest(key string) *pb.WatchRequest {
	return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(key)}}}
}

func runScript(t *testing.T, interpreter, script string, input plan) (results [][]result) {
	encoded, err := json.Marshal(input)
	require.NoError(t, err)
	interpreter, err = filepath.EvalSymlinks(interpreter)
	require.NoError(t, err)
	command := exec.CommandContext(clustertest.NewContext(t), interpreter, filepath.Join("testdata", script))
	command.Env = []string{"NODE_PATH=" + filepath.Join(interpreter, "../../lib/node_modules")}
	command.Stdin, command.Stderr = bytes.NewReader(encoded), os.Stderr
	output, err := command.Output()
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(output, &results))
	return results
}

func TestGRPCLibraries(t *testing.T) {
	for tool, script := range map[string]string{"python-grpc": "client.py", "node-grpc": "client.js"} {
		for _, mode := range []string{"plaintext", "tls", "gzip"} {
			t.Run(tool+"/"+mode, func(t *testing.T) { checkLibrary(t, clustertest.FindTool(t, tool), script, mode) })
		}
	}
}

func checkLibrary(t *testing.T, interpreter, script, mode string) {
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: mode == "tls"})
	values := [][]byte{bytes.Repeat([]byte("large"), 300_000)}
	for index := range 200 {
		values = append(values, bytes.Repeat([]byte{byte(index)}, 1+index*100))
	}
	var puts []call
	for index, value := range values {
		puts = append(puts, newCall(t, pb.KV_Put_FullMethodName, &pb.PutRequest{Key: fmt.Appendf(nil, "k%03d", index), Value: value}))
	}
	input := plan{
		Address: getAddress(cluster), UsesGzip: mode == "gzip", StreamCount: streamCount,
		Watch: newCall(t, pb.Watch_Watch_FullMethodName, newWatchRequest("k100")),
		Phases: [][]call{puts, {
			newCall(t, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l")}),
			newCall(t, pb.KV_Put_FullMethodName, &pb.PutRequest{}),
			newCall(t, pb.KV_Put_FullMethodName, &pb.PutRequest{Value: make([]byte, 3<<20)}),
		}, {
			// The transfer of a page with a revision and a limit starts during its read.
			newCall(t, pb.KV_Range_FullMethodName, &pb.RangeRequest{Key: []byte("k"), RangeEnd: []byte("l"), Revision: int64(1 + len(puts)), Limit: 500}),
		}},
	}
	if mode == "tls" {
		input.TLSFiles = []string{cluster.Certificates.CAFile, cluster.Certificates.KeyFile, cluster.Certificates.CertFile}
	}

	results := runScript(t, interpreter, script, input)
	for _, put := range results[0] {
		put.decodeResponse(t, new(pb.PutResponse))
	}
	for _, received := range []result{results[1][0], results[2][0]} {
		var list pb.RangeResponse
		received.decodeResponse(t, &list)
		require.Len(t, list.Kvs, len(values))
		for index, expected := range values {
			require.True(t, bytes.Equal(expected, list.Kvs[index].Value), "value %d", index)
		}
	}
	require.Equal(t, "3 etcdserver: key is not provided", results[1][1].Error)
	require.Contains(t, results[1][2].Error, "8 grpc: received message larger than max")
	require.Len(t, results[3], streamCount)
	for _, received := range results[3] {
		var response pb.WatchResponse
		received.decodeResponse(t, &response)
		require.Equal(t, values[100], response.Events[0].Kv.Value)
	}
}

func TestClientsThatOfferBothProtocols(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Config{TLS: true})
	files := cluster.Certificates
	config, err := files.LoadClientConfig()
	require.NoError(t, err)
	config.NextProtos = []string{"h2", "http/1.1"}
	connection, err := grpc.NewClient(getAddress(cluster), grpc.WithTransportCredentials(credentials.NewTLS(config)))
	require.NoError(t, err)
	defer connection.Close()
	ctx := clustertest.NewContext(t)
	for range streamCount {
		stream, err := pb.NewWatchClient(connection).Watch(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(newWatchRequest("key")))
		_, err = stream.Recv()
		require.NoError(t, err)
	}

	output, err := exec.CommandContext(ctx, clustertest.FindTool(t, "curl"), "--silent", "--show-error", "--noproxy", "*", "--http2",
		"--cacert", files.CAFile, "--cert", files.CertFile, "--key", files.KeyFile,
		"--write-out", " %{http_version} %{http_code}", cluster.GetEndpoints()[0]+"/health").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, []string{`{"health":"true","reason":""}`, "2", "200"}, strings.Fields(string(output)))
}
