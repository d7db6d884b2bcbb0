package main

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// testCluster is a cluster of real processes that remembers every acknowledged write.
type testCluster struct {
	*localcluster.Cluster
	t       *testing.T
	ctx     context.Context
	members []*localcluster.Member // The founders.

	keyCount       atomic.Int64
	revisionsByKey sync.Map
}

func startCluster(t *testing.T, config localcluster.Config) *testCluster {
	t.Helper()
	cluster := clustertest.StartCluster(t, config)
	return &testCluster{Cluster: cluster, t: t, ctx: clustertest.NewContext(t), members: cluster.GetMembers()}
}

func (c *testCluster) newClient(members ...*localcluster.Member) *clientv3.Client {
	return clustertest.NewClient(c.t, c.Cluster, members...)
}

// putNewKey writes a key whose value is its own name.
func (c *testCluster) putNewKey(ctx context.Context, client *clientv3.Client) error {
	key := fmt.Sprintf("/test/%08d", c.keyCount.Add(1))
	response, err := client.Put(ctx, key, key)
	if err == nil {
		c.revisionsByKey.Store(key, response.Header.Revision)
	}
	return err
}

// writeKeys waits until keyCount writes through member are acknowledged.
func (c *testCluster) writeKeys(member *localcluster.Member, keyCount int) {
	c.t.Helper()
	client := c.newClient(member)
	for range keyCount {
		waitUntilSucceeds(c.t, func() error { return c.putNewKey(c.ctx, client) })
	}
}

// startWriters writes through all members until the returned function is called.
func (c *testCluster) startWriters() (stop func()) {
	ctx, cancel := context.WithCancel(c.ctx)
	var group sync.WaitGroup
	for _, member := range c.GetMembers() {
		client := c.newClient(member)
		group.Go(func() {
			for ctx.Err() == nil {
				// A stopped member fails its requests; only acknowledged writes are checked.
				_ = c.putNewKey(ctx, client)
				time.Sleep(2 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); group.Wait() }
	c.t.Cleanup(stop)
	return stop
}

// requireAcknowledgedWrites checks that each of members, by default all, becomes ready and holds every acknowledged
// write at its revision.
func (c *testCluster) requireAcknowledgedWrites(members ...*localcluster.Member) {
	c.t.Helper()
	if len(members) == 0 {
		members = c.GetMembers()
	}
	for _, member := range members {
		require.NoError(c.t, member.WaitUntilReady(c.ctx))
		response, err := c.newClient(member).Get(c.ctx, "/test/", clientv3.WithPrefix())
		require.NoError(c.t, err)
		actualRevisions := map[any]int64{}
		for _, keyValue := range response.Kvs {
			require.Equal(c.t, keyValue.Key, keyValue.Value)
			actualRevisions[string(keyValue.Key)] = keyValue.ModRevision
		}
		for key, expectedRevision := range c.revisionsByKey.Range {
			require.Equal(c.t, expectedRevision, actualRevisions[key], "revision of %s on %s", key, member.Name)
		}
	}
}

func (c *testCluster) findLeader() *localcluster.Member {
	c.t.Helper()
	leader, err := c.FindLeader(c.ctx)
	require.NoError(c.t, err)
	return leader
}

func (c *testCluster) getMemberID(member *localcluster.Member) (id uint64) {
	c.t.Helper()
	waitUntilSucceeds(c.t, func() error {
		status, err := member.GetStatus(c.ctx)
		if err == nil {
			id = status.Header.MemberId
		}
		return err
	})
	return id
}

func (c *testCluster) moveLeader(target *localcluster.Member) {
	c.t.Helper()
	waitUntilSucceeds(c.t, func() error {
		_, err := c.newClient(c.findLeader()).MoveLeader(c.ctx, c.getMemberID(target))
		return err
	})
}

// applyToEach calls a method of localcluster.Member on each of members.
func (c *testCluster) applyToEach(method func(*localcluster.Member) error, members ...*localcluster.Member) {
	c.t.Helper()
	for _, member := range members {
		require.NoError(c.t, method(member))
	}
}

func waitUntilSucceeds(t *testing.T, operation func() error) {
	t.Helper()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		assert.NoError(collector, operation())
	}, clustertest.Timeout, 10*time.Millisecond)
}

func waitUntilLogged(t *testing.T, logPath, expected string) {
	t.Helper()
	waitUntilSucceeds(t, func() error {
		if log := localcluster.ReadLogTail(logPath, 1<<20); !strings.Contains(log, expected) {
			return fmt.Errorf("log does not contain %q:\n%s", expected, log)
		}
		return nil
	})
}

// requireExit waits until process exits by itself, and checks its exit code and the end of its log.
func requireExit(t *testing.T, process *localcluster.Process, expectedCode int, expectedText string) {
	t.Helper()
	select {
	case <-process.Exited:
	case <-time.After(clustertest.Timeout):
		require.FailNow(t, "process is still running", "expected an exit with %q", expectedText)
	}
	require.ErrorContains(t, process.DescribeExit(), expectedText)
	require.Equal(t, expectedCode, process.WaitForExitCode())
}

// startRevstore starts the program with arguments, and returns its process and the path of its output.
func startRevstore(t *testing.T, environment []string, arguments ...string) (*localcluster.Process, string) {
	t.Helper()
	logPath := filepath.Join(t.TempDir(), "output")
	process, err := localcluster.StartProcess(localcluster.ProcessConfig{
		Binary: clustertest.BuildProgram(t, "revstore"), Arguments: arguments, Environment: environment, LogPath: logPath,
	})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, process.Kill()) })
	return process, logPath
}

func reserveAddress(t *testing.T) string {
	address, release, err := localcluster.ReserveAddress()
	require.NoError(t, err)
	t.Cleanup(release)
	return address
}

// fetchURL returns the body of a response with status 200.
func fetchURL(client *http.Client, url string) (string, error) {
	response, err := client.Get(url)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("GET %s: %s: %s", url, response.Status, body)
	}
	return string(body), err
}

// copyDirectory copies the content of source over that of target as an operator would, preserving timestamps.
// Existing files keep their inodes.
func copyDirectory(t *testing.T, source, target string) {
	output, err := exec.Command("cp", "-Rp", source+"/.", target).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// readFiles returns the content of every file below directory, by path.
func readFiles(t *testing.T, directory string) map[string][]byte {
	contents := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	return contents
}
