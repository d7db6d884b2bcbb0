package upgrade

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// build is a server program, with the flags that other releases do not know.
type build struct {
	binary string
	flags  []string
}

// release is a released commit from which a rolling upgrade works, with the highest cluster version that it supports.
type release struct {
	commit  string
	version clusterversion.Version
}

var (
	oldestRelease = release{clusterversion.PreviousRelease, clusterversion.Previous}
	newestRelease = release{"cab6a331", clusterversion.V5}
)

func (r release) getBuild(t *testing.T) build {
	return build{binary: clustertest.FindTool(t, "revstore-"+r.commit)}
}

func runForEachRelease(t *testing.T, test func(*testing.T, release)) {
	for _, source := range []release{oldestRelease, newestRelease} {
		t.Run(source.commit, func(t *testing.T) { test(t, source) })
	}
}

func getCurrentBuild(t *testing.T) build {
	return build{binary: clustertest.BuildProgram(t, "revstore")}
}

func getHoldingBuild(t *testing.T) build {
	return build{binary: getCurrentBuild(t).binary, flags: []string{"--hold-cluster-version"}}
}

// mixedCluster is a cluster whose members can run different builds.
type mixedCluster struct {
	*localcluster.Cluster
	t   *testing.T
	ctx context.Context
	// linkPath is a symbolic link to the build with which the next member starts.
	linkPath string
}

func newMixedCluster(ctx context.Context, t *testing.T, config localcluster.Config) *mixedCluster {
	config.Binary = filepath.Join(t.TempDir(), "revstore")
	require.NoError(t, os.Symlink(getCurrentBuild(t).binary, config.Binary))
	return &mixedCluster{t: t, ctx: ctx, linkPath: config.Binary, Cluster: clustertest.NewCluster(t, config)}
}

// startMixedCluster starts three voters and a learner.
func startMixedCluster(ctx context.Context, t *testing.T, initial build) *mixedCluster {
	flags := []string{"--history-retention=5s"}
	c := newMixedCluster(ctx, t, localcluster.Config{MemberCount: 3, TLS: true, ExtraFlags: flags})
	c.startMembers(initial, c.GetMembers()...)
	_, err := c.AddMember(ctx, true)
	require.NoError(t, err)
	return c
}

func (c *mixedCluster) startServer(server *localcluster.Server, selected build) {
	c.t.Helper()
	require.NoError(c.t, os.Remove(c.linkPath))
	require.NoError(c.t, os.Symlink(selected.binary, c.linkPath))
	require.NoError(c.t, server.Start(selected.flags...))
}

// startMembers returns once every running member is ready.
func (c *mixedCluster) startMembers(selected build, members ...*localcluster.Member) {
	c.t.Helper()
	for _, member := range members {
		c.startServer(&member.Server, selected)
	}
	require.NoError(c.t, c.WaitUntilReady(c.ctx))
}

// runRevctl runs the current revctl. It has all members as endpoints, unless arguments name others.
func (c *mixedCluster) runRevctl(arguments ...string) (string, error) {
	command := exec.CommandContext(c.ctx, clustertest.BuildProgram(c.t, "revctl"), arguments...)
	files := c.Certificates
	command.Env = append(os.Environ(), "REVCTL_ENDPOINTS="+strings.Join(c.GetEndpoints(), ","),
		"REVCTL_CACERT="+files.CAFile, "REVCTL_CERT="+files.CertFile, "REVCTL_KEY="+files.KeyFile)
	output, err := command.CombinedOutput()
	return string(output), err
}

func (c *mixedCluster) requireRevctl(arguments ...string) string {
	c.t.Helper()
	output, err := c.runRevctl(arguments...)
	require.NoError(c.t, err, output)
	return output
}

func (c *mixedCluster) waitForVersion(expected clusterversion.Version, members ...*localcluster.Member) {
	c.t.Helper()
	for _, member := range members {
		c.waitUntil(fmt.Sprint(member.Name, " has cluster version ", expected), func() bool {
			return c.getMetric(member, "revstore_cluster_version") == fmt.Sprint(expected)
		})
	}
}

// requireRefusal expects member to exit with a message that matches pattern.
func (c *mixedCluster) requireRefusal(member *localcluster.Member, pattern string) {
	c.t.Helper()
	c.waitUntil(member.Name+" exits", func() bool { return !member.GetProcess().IsRunning() })
	require.Regexp(c.t, pattern, localcluster.ReadLogTail(member.LogPath, 4<<10))
	require.NoError(c.t, member.Kill())
}

func (c *mixedCluster) newClient(members ...*localcluster.Member) *client.Client {
	return client.Wrap(clustertest.NewClient(c.t, c.Cluster, members...))
}

func (c *mixedCluster) waitUntil(description string, isTrue func() bool) {
	c.t.Helper()
	for ; !isTrue(); time.Sleep(50 * time.Millisecond) {
		require.NoError(c.t, context.Cause(c.ctx), "waiting until %s", description)
	}
}

// getMetric returns the empty string if member does not answer or lacks the metric.
func (c *mixedCluster) getMetric(member *localcluster.Member, name string) string {
	request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, member.MetricsURL+"/metrics", nil)
	require.NoError(c.t, err)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	match := regexp.MustCompile("(?m)^" + name + " (.+)$").FindSubmatch(text)
	if err != nil || match == nil {
		return ""
	}
	return string(match[1])
}

// restartMember returns once member serves with selected.
func (c *mixedCluster) restartMember(member *localcluster.Member, selected build) {
	c.t.Helper()
	c.requireNoFailure()
	require.NoError(c.t, member.Stop())
	c.startServer(&member.Server, selected)
	c.waitUntilServing(member)
}

func (c *mixedCluster) waitUntilServing(member *localcluster.Member) {
	c.t.Helper()
	c.waitUntil(member.Name+" serves", func() bool {
		c.requireNoFailure()
		return c.getMetric(member, "revstore_serving") == "1"
	})
}

// restartFromSnapshot is restartMember after sources, which are all other running members, have erased their logs.
func (c *mixedCluster) restartFromSnapshot(
	member *localcluster.Member, selected build, sources ...*localcluster.Member,
) {
	c.t.Helper()
	operator := c.newClient(sources...)
	revision := c.writeRevision(operator)
	require.NoError(c.t, member.Stop())
	// A purge of a revision that is about to expire gives watchers nearly the whole window to resume.
	var purgeRevision int64
	c.waitUntil("a purge succeeds", func() bool {
		window, err := operator.GetRetention(c.ctx)
		if err == nil {
			purgeRevision, err = operator.Purge(c.ctx, window.OldestRevision+max(revision-window.OldestRevision, 0)/10)
		}
		return err == nil
	})
	for _, source := range sources {
		reader := c.newClient(source)
		c.waitUntil(source.Name+" has erased its log", func() bool {
			window, _ := reader.GetRetention(c.ctx)
			return window.GetErasedRevision() >= purgeRevision
		})
	}
	c.restartMember(member, selected)
	require.Regexp(c.t, "^[1-9]", c.getMetric(member, "revstore_snapshots_installed_total"))
}

func (c *mixedCluster) writeRevision(writer *client.Client) int64 {
	c.t.Helper()
	response, err := writer.Put(c.ctx, "/marker", "")
	require.NoError(c.t, err)
	return response.Header.Revision
}

func (c *mixedCluster) moveLeader(target *localcluster.Member) {
	c.t.Helper()
	status, err := target.GetStatus(c.ctx)
	require.NoError(c.t, err)
	c.waitUntil(target.Name+" leads", func() bool {
		leader, err := c.FindLeader(c.ctx)
		if err == nil && leader != target {
			_, err = c.newClient(leader).MoveLeader(c.ctx, status.Header.MemberId)
		}
		return err == nil
	})
}

// requireNoFailure reads the logs, because a member that has diverged repairs itself from the others.
func (c *mixedCluster) requireNoFailure() {
	c.t.Helper()
	for _, member := range c.GetMembers() {
		log, err := os.ReadFile(member.LogPath)
		require.NoError(c.t, err)
		require.NotRegexp(c.t, "hash differs|damaged|malformed", string(log), member.Name)
		process := member.GetProcess()
		if process != nil && !process.IsRunning() {
			require.NoError(c.t, process.DescribeExit())
		}
	}
}
