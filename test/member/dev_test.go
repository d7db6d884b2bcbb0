package member

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

// findFreeBasePort returns the start of five members' ports, below the range from which localcluster chooses.
func findFreeBasePort(t *testing.T) (basePort int) {
	processtest.WaitUntilSucceeds(t, func() error {
		basePort = 10000 + rand.IntN(1900)
		probe, err := localcluster.New(localcluster.Config{MemberCount: 5, Directory: t.TempDir(), BasePort: basePort})
		if err != nil {
			return err
		}
		return probe.Close()
	})
	return basePort
}

// startDev runs "revstore dev" until it is ready, and returns it with the endpoints and process ids that it printed.
func startDev(t *testing.T, flags ...string) (process *localcluster.Process, endpoints []string, pids []int) {
	process, outputPath := processtest.StartRevstore(t, nil, append([]string{"dev"}, flags...)...)
	processtest.WaitUntilLogged(t, outputPath, "Ctrl-C")
	for _, match := range regexp.MustCompile(`node\d +(\S+) +(\d+)`).FindAllStringSubmatch(localcluster.ReadLogTail(outputPath, 4096), -1) {
		pid, err := strconv.Atoi(match[2])
		require.NoError(t, err)
		endpoints, pids = append(endpoints, match[1]), append(pids, pid)
	}
	require.Len(t, endpoints, 5)
	return process, endpoints, pids
}

func TestDevLifecycle(t *testing.T) {
	t.Parallel()
	directory, basePort := t.TempDir(), strconv.Itoa(findFreeBasePort(t))
	process, endpoints, pids := startDev(t, "--data-dir", directory, "--base-port", basePort)
	ctx := clustertest.NewContext(t)
	client, err := clientv3.New(clientv3.Config{Endpoints: endpoints, Logger: zap.NewNop()})
	require.NoError(t, err)
	defer client.Close()
	written, err := client.Put(ctx, "key", "value")
	require.NoError(t, err)

	second, _ := processtest.StartRevstore(t, nil, "dev", "--data-dir", t.TempDir(), "--base-port", basePort)
	processtest.RequireExit(t, second, 1, "port "+basePort+" is not available")

	require.NoError(t, process.SendSignal(os.Interrupt))
	processtest.RequireExit(t, process, 0, "The data stays in")
	for _, pid := range pids {
		require.ErrorIs(t, syscall.Kill(pid, 0), syscall.ESRCH)
	}

	resized, _ := processtest.StartRevstore(t, nil, "dev", "--data-dir", directory, "--nodes", "3")
	processtest.RequireExit(t, resized, 1, "holds a cluster with --nodes 5")

	process, _, _ = startDev(t, "--data-dir", directory, "--base-port", basePort)
	read, err := client.Get(ctx, "key")
	require.NoError(t, err)
	require.Equal(t, written.Header.Revision, read.Kvs[0].ModRevision)

	if runtime.GOOS != "linux" {
		require.NoError(t, process.Stop())
		return
	}
	require.NoError(t, process.Kill())
	for _, endpoint := range endpoints {
		processtest.WaitUntilSucceeds(t, func() error {
			listener, err := net.Listen("tcp", endpoint[len("http://"):])
			if err != nil {
				return fmt.Errorf("a node outlived its parent: %w", err)
			}
			return listener.Close()
		})
	}
}

func TestDevStartsProxies(t *testing.T) {
	t.Parallel()
	process, outputPath := processtest.StartRevstore(t, nil, "dev", "--nodes", "1", "--proxies", "2",
		"--data-dir", t.TempDir(), "--base-port", strconv.Itoa(findFreeBasePort(t)))
	processtest.WaitUntilLogged(t, outputPath, "Ctrl-C")
	match := regexp.MustCompile(`proxy2 +(\S+)`).FindStringSubmatch(localcluster.ReadLogTail(outputPath, 4096))
	require.NotNil(t, match)
	client, err := clientv3.New(clientv3.Config{Endpoints: match[1:], Logger: zap.NewNop()})
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Put(clustertest.NewContext(t), "key", "value")
	require.NoError(t, err)
	require.NoError(t, process.Stop())
}

func TestDevRefusesInvalidFlags(t *testing.T) {
	t.Parallel()
	for expectedError, flags := range map[string][]string{
		"--nodes is 0":         {"--nodes", "0"},
		"--proxies is -1":      {"--proxies", "-1"},
		"--base-port is 65535": {"--base-port", "65535"},
		"unexpected argument":  {"3"},
		"unknown flag: --typo": {"--", "--typo"},
	} {
		arguments := []string{"dev", "--data-dir", t.TempDir(), "--base-port", strconv.Itoa(findFreeBasePort(t))}
		process, _ := processtest.StartRevstore(t, nil, append(arguments, flags...)...)
		processtest.RequireExit(t, process, 1, expectedError)
	}
}

func TestDevStartsAgainWithoutRemovedNode(t *testing.T) {
	t.Parallel()
	flags := []string{"--data-dir", t.TempDir(), "--base-port", strconv.Itoa(findFreeBasePort(t))}
	process, outputPath := processtest.StartRevstore(t, nil, append([]string{"dev", "--nodes", "3"}, flags...)...)
	processtest.WaitUntilLogged(t, outputPath, "Ctrl-C")
	endpoints := regexp.MustCompile(`All endpoints: (\S+)`).FindStringSubmatch(localcluster.ReadLogTail(outputPath, 4096))[1]
	runRevctl := func(arguments ...string) error {
		output, err := exec.Command(clustertest.BuildProgram(t, "revctl"), append(arguments, "--dial-timeout=1m", "--command-timeout=1m")...).CombinedOutput()
		t.Log(string(output))
		return err
	}
	secondEndpoint := strings.Split(endpoints, ",")[1]
	processtest.WaitUntilSucceeds(t, func() error { return runRevctl("member", "move-leader", "node2", "--endpoints", endpoints) })
	processtest.WaitUntilSucceeds(t, func() error { return runRevctl("member", "remove", "node1", "--yes", "--endpoints", secondEndpoint) })
	processtest.WaitUntilLogged(t, outputPath, "node1 has exited")
	require.NoError(t, process.SendSignal(os.Interrupt))
	processtest.RequireExit(t, process, 0, "The data stays in")

	process, outputPath = processtest.StartRevstore(t, nil, append([]string{"dev"}, flags...)...)
	processtest.WaitUntilLogged(t, outputPath, "revctl --endpoints "+secondEndpoint+" put")
	require.NoError(t, runRevctl("put", "key", "value", "--endpoints", secondEndpoint))
	require.NoError(t, process.Stop())
}
