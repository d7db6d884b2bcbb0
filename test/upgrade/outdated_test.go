package upgrade

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestOlderReleaseIsUpgradedOnlyWithAllMembersStopped(t *testing.T) {
	outdated, current := build{binary: clustertest.FindTool(t, "revstore-b848b8a")}, getCurrentBuild(t)
	c := newMixedCluster(clustertest.NewContext(t), t, localcluster.Config{MemberCount: 3})
	members := c.GetMembers()
	first, second, third := members[0], members[1], members[2]
	c.startMembers(outdated, members...)
	revision := c.writeRevision(c.newClient())

	t.Log("a rolling upgrade is refused, and the member can return")
	require.NoError(t, first.Stop())
	c.startServer(&first.Server, current)
	c.requireRefusal(first, "cannot run beside node[23].* first upgrade every member to release c534272")
	c.restartMember(first, outdated)
	c.requireMarker(first, revision)

	t.Log("a majority serves without the last member, whose older build is then refused")
	require.NoError(t, c.Stop())
	c.startMembers(current, first, second)
	require.Equal(t, fmt.Sprint(clusterversion.Previous), c.getMetric(first, "revstore_cluster_version"))
	c.startServer(&third.Server, outdated)
	c.requireRefusal(third, "cluster version is 4, but this build supports at most 2")

	c.restartMember(third, current)
	c.waitForVersion(clusterversion.Max, members...)
	c.requireMarker(third, revision)
}
