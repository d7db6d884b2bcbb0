package upgrade

import (
	"context"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestUndeleteOfLeasedKeyIsRefusedBelowVersion3(t *testing.T) {
	t.Parallel()
	ctx, cancel := context.WithTimeout(t.Context(), 3*clustertest.Timeout)
	defer cancel()
	cluster := &mixedCluster{t: t, ctx: ctx, Cluster: clustertest.StartCluster(t, localcluster.Config{Binary: clustertest.FindTool(t, "revstore-b848b8a")})}
	member := cluster.GetMembers()[0]
	cluster.waitUntilServing(member)
	operator := cluster.newClient(member)
	lease, err := operator.Grant(ctx, 600)
	require.NoError(t, err)
	_, err = operator.Put(ctx, "/lock", "holder", clientv3.WithLease(lease.ID))
	require.NoError(t, err)
	_, err = operator.Delete(ctx, "/lock")
	require.NoError(t, err)

	output, err := exec.CommandContext(ctx, clustertest.BuildProgram(t, "revctl"), "undelete", "/lock", "--yes", "--endpoints", member.ClientURL).CombinedOutput()
	require.Error(t, err, "%s", output)
	require.Contains(t, string(output), `leased key "/lock" needs cluster version 3`)
}
