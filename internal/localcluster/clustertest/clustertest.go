// Package clustertest starts local clusters in tests, builds the repository's programs and finds external tools. It
// works from the root module and from the modules under test/.
package clustertest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/linkemu"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

// Timeout bounds a wait for a condition that must eventually hold, also on a loaded machine.
const Timeout = 2 * time.Minute

// requireToolsVariable names the environment variable that turns a missing tool from a skip into a failure.
const requireToolsVariable = "REVSTORE_REQUIRE_TOOLS"

const failureLogBytes = 8 << 10

// builds maps a program name to a func() (string, error) that builds it once.
var builds sync.Map

// GetRepositoryRoot returns the directory of the root module.
func GetRepositoryRoot() string {
	_, sourcePath, _, _ := runtime.Caller(0)
	return filepath.Join(filepath.Dir(sourcePath), "..", "..", "..")
}

// BuildProgram builds cmd/<name> once per test process and returns the path of the executable.
func BuildProgram(t testing.TB, name string) string {
	t.Helper()
	return BuildModuleProgram(t, ".", name)
}

// BuildModuleProgram is BuildProgram for the module in moduleDirectory, which is relative to the repository's root.
func BuildModuleProgram(t testing.TB, moduleDirectory, name string) string {
	t.Helper()
	buildOnce := sync.OnceValues(func() (string, error) { return buildProgram(moduleDirectory, name) })
	build, _ := builds.LoadOrStore(name, buildOnce)
	path, err := build.(func() (string, error))()
	require.NoError(t, err)
	return path
}

// exitPipe stays open until the test process exits.
var exitPipe io.Closer

// getOutputDirectory returns a directory that is removed when the test process exits, also after a timeout or an
// interrupt. No single test can remove it, because all tests of the process share the programs.
var getOutputDirectory = sync.OnceValues(func() (string, error) {
	directory, err := os.MkdirTemp("", "revstore-test-")
	if err != nil {
		return "", err
	}
	remover := exec.Command("sh", "-c", `read -r line; rm -rf "$0"`, directory)
	remover.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if exitPipe, err = remover.StdinPipe(); err != nil {
		return "", err
	}
	if err := remover.Start(); err != nil {
		return "", errors.Join(err, exitPipe.Close(), os.Remove(directory))
	}
	return directory, nil
})

func buildProgram(moduleDirectory, name string) (string, error) {
	root := GetRepositoryRoot()
	outputDirectory, err := getOutputDirectory()
	if err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, name)
	command := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/"+name)
	command.Dir = filepath.Join(root, moduleDirectory)
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", name, err, output)
	}
	return path, recordSourceDependencies(root)
}

// recordSourceDependencies lists the source directories. The go command caches a test's result until a file or
// directory that the test opened changes, and would otherwise not notice changes to the built program. It ignores
// files outside the test's module, so the modules under test/ need -count=1.
func recordSourceDependencies(root string) error {
	for _, directory := range []string{"api", "client", "cmd", "internal"} {
		err := filepath.WalkDir(filepath.Join(root, directory), func(_ string, _ os.DirEntry, err error) error { return err })
		if err != nil && !os.IsNotExist(err) {
			return err
		}
	}
	return nil
}

// FindTool returns the path of an external program on PATH, such as etcd or kube-apiserver. If it is missing, the
// test is skipped, or fails if REVSTORE_REQUIRE_TOOLS is set.
func FindTool(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv(requireToolsVariable) == "" {
		t.Skipf("%s is not on PATH; .ci/run installs it", name)
	}
	require.NoError(t, err)
	return path
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// NewCluster prepares a cluster without starting it, and closes it when the test ends. The defaults are one member
// of this repository's revstore in a temporary directory. A failed test prints the end of each server's log.
func NewCluster(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	if config.Binary == "" {
		config.Binary = BuildProgram(t, "revstore")
	}
	if config.Directory == "" {
		config.Directory = t.TempDir()
	}
	config.MemberCount = max(config.MemberCount, 1)
	cluster, err := localcluster.New(config)
	require.NoError(t, err)
	t.Cleanup(func() {
		require.NoError(t, cluster.Close())
		if t.Failed() {
			for _, server := range cluster.GetServers() {
				t.Logf("log of %s:\n%s", server.Name, localcluster.ReadLogTail(server.LogPath, failureLogBytes))
			}
		}
	})
	return cluster
}

// StartCluster is NewCluster, followed by starting all members and waiting until they are ready.
func StartCluster(t testing.TB, config localcluster.Config) *localcluster.Cluster {
	t.Helper()
	cluster := NewCluster(t, config)
	for _, member := range cluster.GetMembers() {
		require.NoError(t, member.Start())
	}
	require.NoError(t, cluster.WaitUntilReady(NewContext(t)))
	return cluster
}

// NewClient returns a client of the given members, or of all if none is given, and closes it when the test ends.
func NewClient(t testing.TB, cluster *localcluster.Cluster, members ...*localcluster.Member) *clientv3.Client {
	t.Helper()
	client, err := cluster.NewClient(members...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// AddProxy starts a proxy of cluster and waits until it is ready. Cluster.PrepareProxy describes the defaults.
func AddProxy(t testing.TB, cluster *localcluster.Cluster, config localcluster.ProxyConfig) *localcluster.Proxy {
	t.Helper()
	proxy, err := cluster.PrepareProxy(config)
	require.NoError(t, err)
	require.NoError(t, proxy.Start())
	require.NoError(t, proxy.WaitUntilReady(NewContext(t)))
	return proxy
}

// NewProxyClient returns a client of proxy, and closes it when the test ends.
func NewProxyClient(t testing.TB, proxy *localcluster.Proxy) *clientv3.Client {
	t.Helper()
	client, err := proxy.NewClient()
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// StartLink returns a link that is closed when the test ends, and the URLs that reach serverURLs through it.
func StartLink(t testing.TB, config linkemu.Config, serverURLs ...string) (link *linkemu.Link, relayURLs []string) {
	t.Helper()
	link = linkemu.New(config)
	t.Cleanup(link.Close)
	relayURLs, err := link.StartRelays(serverURLs...)
	require.NoError(t, err)
	return link, relayURLs
}
