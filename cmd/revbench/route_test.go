package main

import (
	"net"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestSharesStartTogetherBehindWarmProxies(t *testing.T) {
	t.Parallel()
	cluster, directory := clustertest.StartCluster(t, localcluster.Config{TLS: true}), t.TempDir()
	files, binary := cluster.Certificates, clustertest.BuildProgram(t, "revstore")
	paths := []string{filepath.Join(directory, "0"), filepath.Join(directory, "1")}
	// Proxies are sampled once a second, and on a busy machine a sample can be late or time out.
	longerLoad := strings.Replace(smallLoad, "--duration 1s", "--duration 6s", 1)
	runShare := func(index int) error {
		_, err := runCommand(t, "run storm --shares 2 --run-id first --proxies 1 --everything-shares 1"+longerLoad,
			"--endpoints", cluster.GetEndpoints()[0], "--cacert", files.CAFile, "--cert", files.CertFile, "--key", files.KeyFile,
			"--proxy-program", binary, "--data-dir", directory, "--share", strconv.Itoa(index), "-o", paths[index])
		return err
	}
	var shares errgroup.Group
	for index := range paths {
		shares.Go(func() error { return runShare(index) })
	}
	require.NoError(t, shares.Wait())
	require.ErrorContains(t, runShare(0), "choose a new --run-id")

	resultPath := filepath.Join(directory, "result.json")
	output, err := runCommand(t, "merge -o", resultPath, paths[0], paths[1])
	require.NoError(t, err)
	require.Contains(t, output, "WARM-UP")
	merged, err := result.ReadResult(resultPath)
	require.NoError(t, err)
	for index, expectedKeyCount := range []int64{300, 600} {
		require.Equal(t, expectedKeyCount, merged.Proxies[index].HeldKeyCount)
		const minBytesPerKey = 200
		require.Greater(t, merged.Steps[0].Shares[index].Proxies[0].FinalDiskBytes, minBytesPerKey*expectedKeyCount)
	}
	require.Positive(t, merged.Steps[0].ReceivedBytesPerSecond)
}

func TestFailedShareEndsTheOthers(t *testing.T) {
	t.Parallel()
	arguments := []string{"--endpoints", clustertest.StartCluster(t, localcluster.Config{}).GetEndpoints()[0], "-o", filepath.Join(t.TempDir(), "share")}
	_, err := runCommand(t, "run trace --trace no-such-file --run-id first --shares 2 --share 1"+smallLoad, arguments...)
	require.ErrorContains(t, err, "no-such-file")
	_, err = runCommand(t, "run storm --run-id first --shares 2"+smallLoad, arguments...)
	require.ErrorContains(t, err, "no-such-file")
}

// The test runs the program, because grpc-go's compressors are global to a process.
func TestClientsAdvertiseGzipOnlyOnRequest(t *testing.T) {
	t.Parallel()
	binary, cluster := clustertest.BuildProgram(t, "revbench"), clustertest.StartCluster(t, localcluster.Config{})
	for _, client := range []string{load.LeanClient, load.StockClient} {
		for flag, expected := range map[string]string{"--gzip": "accepts [gzip]", "--gzip=false": "accepts []"} {
			server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
				return status.Errorf(codes.InvalidArgument, "accepts %s", metadata.ValueFromIncomingContext(stream.Context(), "grpc-accept-encoding"))
			}))
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			go func() { _ = server.Serve(listener) }()
			t.Cleanup(server.Stop)
			arguments := append(strings.Fields("run storm"+smallLoad), flag, "--client", client,
				"--endpoints", cluster.GetEndpoints()[0], "--watch-endpoints", listener.Addr().String())
			output, _ := exec.CommandContext(clustertest.NewContext(t), binary, arguments...).CombinedOutput()
			require.Contains(t, string(output), expected, "%s %s", client, flag)
		}
	}
}
