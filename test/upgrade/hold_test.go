package upgrade

import (
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// requireHeld expects the version to stay for several of the members' reports.
func (c *mixedCluster) requireHeld(member *localcluster.Member) {
	c.t.Helper()
	c.waitUntil("the version is held", func() bool { return c.getMetric(member, "revstore_cluster_version_held") == "1" })
	time.Sleep(time.Second)
	require.Equal(c.t, fmt.Sprint(clusterversion.Previous), c.getMetric(member, "revstore_cluster_version"))
}

func (c *mixedCluster) requireFinalizeRefused(expectedRemedy string) {
	c.t.Helper()
	output, err := c.runRevctl("cluster-version", "finalize", "--yes")
	require.Error(c.t, err, output)
	require.Contains(c.t, output, expectedRemedy)
}

func (c *mixedCluster) requireMarker(member *localcluster.Member, expectedRevision int64) {
	c.t.Helper()
	response, err := c.newClient(member).Get(c.ctx, "/marker")
	require.NoError(c.t, err)
	require.Len(c.t, response.Kvs, 1)
	require.Equal(c.t, expectedRevision, response.Kvs[0].ModRevision)
}

func TestOneMemberHoldsVersionUntilFinalize(t *testing.T) {
	released, current, holding := oldestRelease.getBuild(t), getCurrentBuild(t), getHoldingBuild(t)
	c := newMixedCluster(clustertest.NewContext(t), t, localcluster.Config{MemberCount: 3})
	members := c.GetMembers()
	first, second, third := members[0], members[1], members[2]
	c.startServer(&first.Server, holding)
	c.startMembers(current, second, third)
	c.moveLeader(second)
	c.requireHeld(second)
	require.Contains(t, c.requireRevctl("status"), "version is 4.\nIt is held by --hold-cluster-version on node1,")
	require.Contains(t, c.requireRevctl("status", "-o", "json"), "cluster_version_held_by")
	output, err := c.runRevctl("cluster-version", "finalize")
	require.Error(t, err)
	require.Contains(t, output, "--yes")

	t.Log("the member still holds the version while it is down")
	require.NoError(t, first.Kill())
	c.requireFinalizeRefused("start, reconnect or remove node1")
	require.Regexp(t, `node1 +\w+ +unreachable\s+node2 +\w+ +6 +no`, c.requireRevctl("cluster-version"))
	c.restartMember(first, holding)

	t.Log("a refused finalization has no later effect")
	c.restartMember(third, released)
	c.requireFinalizeRefused("upgrade node3")
	require.Contains(t, c.requireRevctl("cluster-version", "show"), "Version 6 needs node3 to be upgraded")
	require.Contains(t, c.requireRevctl("status", "--endpoints", third.ClientURL), "version is 4.")
	c.restartMember(third, current)
	c.requireHeld(second)

	t.Log("a finalization reaches the leader from a proxy of a follower")
	c.moveLeader(second)
	proxy := clustertest.AddProxy(t, c.Cluster, localcluster.ProxyConfig{Endpoints: []string{third.ClientURL}})
	output = c.requireRevctl("cluster-version", "finalize", "--yes", "--endpoints", proxy.ClientURL)
	require.Contains(t, output, "The cluster version is 6.")
	require.NotContains(t, c.requireRevctl("status"), "held")
	c.waitForVersion(clusterversion.Max, members...)
	require.Equal(t, "0", c.getMetric(first, "revstore_cluster_version_held"))

	t.Log("a repetition succeeds while a member is down, and the released build refuses its data")
	revision := c.writeRevision(c.newClient(third))
	require.NoError(t, third.Stop())
	require.Contains(t, c.requireRevctl("cluster-version", "finalize"), "already 6")
	c.startServer(&third.Server, released)
	c.requireRefusal(third, "version (is )?6")
	c.restartMember(third, holding)
	c.requireMarker(third, revision)
}

func TestRestoredClusterHoldsVersionOfItsBackup(t *testing.T) {
	for expected, source := range map[clusterversion.Version]build{
		oldestRelease.version: oldestRelease.getBuild(t), newestRelease.version: newestRelease.getBuild(t),
		clusterversion.Max: getCurrentBuild(t),
	} {
		original := newMixedCluster(clustertest.NewContext(t), t, localcluster.Config{})
		original.startMembers(source, original.GetMembers()...)
		revision, backupPath := original.writeRevision(original.newClient()), filepath.Join(t.TempDir(), "backup")
		original.requireRevctl("snapshot", "save", backupPath)

		restored := newMixedCluster(original.ctx, t, localcluster.Config{})
		member := restored.GetMembers()[0]
		restored.requireRevctl("snapshot", "restore", backupPath, "--data-dir", member.DataDirectory)
		restored.startMembers(getHoldingBuild(t), member)
		require.Equal(t, fmt.Sprint(expected), restored.getMetric(member, "revstore_cluster_version"))
		restored.restartMember(member, source)
		restored.requireMarker(member, revision)
	}
}
