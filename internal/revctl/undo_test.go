package revctl_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestUndoKeepsLaterWritesOfOthers(t *testing.T) {
	for _, target := range []string{"-n shop", "configmaps", "/registry/ --prefix", "/registry/ --prefix --raw"} {
		t.Run(target, func(t *testing.T) {
			term := startTerminal(t, localcluster.Config{})
			term.putNamespace("shop", "shop")
			for _, name := range []string{"deleted", "deleted-and-edited", "limits"} {
				term.putConfigMap("shop/"+name, "", "old")
			}
			term.deletePrefix("/registry/configmaps/shop/deleted")
			var report struct{ Undo string }
			term.decodeOutput(&report, "undelete %s --yes --wait 0", target)
			for _, name := range []string{"deleted-and-edited", "limits", "created"} {
				term.putConfigMap("shop/"+name, "", "new")
			}
			expected, undo := term.listValues("/"), append(strings.Fields(report.Undo)[1:], "--yes")

			require.Regexp(t, "conflict .*deleted-and-edited .* changed since the restore", runCommand(t, nil, undo...).stdout)
			require.Equal(t, expected, term.listValues("/"))
			require.Zero(t, runCommand(t, nil, append(undo, "--skip-conflicts")...).exitCode)
			delete(expected, "/registry/configmaps/shop/deleted")
			require.Equal(t, expected, term.listValues("/"))
		})
	}
}

func TestUndoOfRawRestoreCopiesBytes(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key = "/registry/ranges/servicenodeports"
	revision := term.putValue(key, kubetest.Encode(&corev1.RangeAllocation{Range: "1"}))
	term.putValue(key, kubetest.Encode(&corev1.RangeAllocation{Range: "2"}))
	replaced := term.listValues("/")
	output := term.requireSuccess("restore %s --raw --revision %d --yes", key, revision)
	restored := term.listValues("/")
	output = term.runUndoCommand(strings.TrimSpace(output) + " --wait 0")
	require.Equal(t, replaced, term.listValues("/"))
	term.runUndoCommand(strings.TrimSpace(output) + " --wait 0")
	require.Equal(t, restored, term.listValues("/"))
}

func TestFilteredRestoreAndItsUndoKeepLeases(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	ctx := clustertest.NewContext(t)
	putLeased := func(key, value string) clientv3.LeaseID {
		lease, err := term.client.Grant(ctx, 3600)
		require.NoError(t, err)
		_, err = term.client.Put(ctx, key, value, clientv3.WithLease(lease.ID))
		require.NoError(t, err)
		return lease.ID
	}
	listLeases := func() map[string]clientv3.LeaseID {
		response, err := term.client.Get(ctx, "/config/", clientv3.WithPrefix())
		require.NoError(t, err)
		leases := map[string]clientv3.LeaseID{}
		for _, keyValue := range response.Kvs {
			leases[string(keyValue.Key)+"="+string(keyValue.Value)] = clientv3.LeaseID(keyValue.Lease)
		}
		return leases
	}
	putLeased("/config/address", "old")
	putLeased("/config/equal", "old")
	term.putValue("/config/limits", "old")
	expected, endedLease := listLeases(), putLeased("/config/lock", "old")
	revision := term.putValue("/marker", "")
	_, err := term.client.Revoke(ctx, endedLease)
	require.NoError(t, err)
	putLeased("/config/address", "new")
	putLeased("/config/equal", "old")
	putLeased("/config/created", "new")
	replaced := listLeases()

	output := term.requireSuccess("restore /config/ --prefix --exclude /config/limits --revision %d --yes --wait 0", revision)
	require.Regexp(t, "skip .*/config/lock .* lease has ended", output)
	require.Equal(t, expected, listLeases())
	term.runUndoCommand(strings.TrimSpace(output) + " --wait 0")
	require.Equal(t, replaced, listLeases())
}

func TestRestoreReportsKeyWhoseLeaseEndsBeforeItsWrite(t *testing.T) {
	for filter, writeCallNumber := range map[string]int32{"": 3, "--exclude /config/limits": 4} {
		t.Run(filter, func(t *testing.T) {
			term := startTerminal(t, localcluster.Config{})
			ctx := clustertest.NewContext(t)
			lease, err := term.client.Grant(ctx, 3600)
			require.NoError(t, err)
			term.putValue("/config/limits", "old")
			put, err := term.client.Put(ctx, "/config/address", "old", clientv3.WithLease(lease.ID))
			require.NoError(t, err)
			term.putValue("/config/address", "new")
			// The earlier calls of Restore are dry runs.
			var callCount atomic.Int32
			endpoint := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) (err error) {
				if method == historypb.History_Restore_FullMethodName && callCount.Add(1) == writeCallNumber {
					_, err = term.client.Revoke(ctx, lease.ID)
				}
				return err
			}})
			result := term.executeOnEndpoints([]string{endpoint}, nil, "restore /config/ --prefix %s --revision %d --yes --wait 0", filter, put.Header.Revision)
			require.Zero(t, result.exitCode, result.stderr)
			require.Contains(t, result.stderr, `Skipped "/config/address": its lease has ended`)
			require.NotContains(t, result.stdout, "To undo")
		})
	}
}
