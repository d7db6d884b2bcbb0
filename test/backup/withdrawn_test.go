package backup_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"filippo.io/age"
	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/revctl"
)

const (
	namespaceKey    = "/registry/namespaces/shop"
	configMapPrefix = "/registry/configmaps/shop/"
)

func newConfigMapPut(name, value string) clientv3.Op {
	configMap := &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata(name), Data: map[string]string{"field": value}}
	return clientv3.OpPut(configMapPrefix+name, kubetest.Encode(configMap))
}

// saveUncommittedDeletions returns a rescue backup whose log ends with two uncommitted transactions. The first updates
// the keys named "updated", and the second deletes all keys. revision precedes both.
func saveUncommittedDeletions(t *testing.T) (path string, revision int64) {
	cluster := clustertest.StartCluster(t, localcluster.Config{
		MemberCount: 2, ExtraFlags: []string{"--election-timeout=3000"}, // The leader must outlast both transactions.
	})
	ctx, follower := clustertest.NewContext(t), cluster.GetMembers()[0]
	leader, err := cluster.FindLeader(ctx)
	require.NoError(t, err)
	if follower == leader {
		follower = cluster.GetMembers()[1]
	}
	client := clustertest.NewClient(t, cluster, leader)
	lease, err := client.Grant(ctx, leaseTTLSeconds)
	require.NoError(t, err)
	namespace := &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop", UID: "uid-shop"}}
	_, err = client.Txn(ctx).Then(
		clientv3.OpPut(namespaceKey, kubetest.Encode(namespace)), newConfigMapPut("earlier", "value-1"),
		newConfigMapPut("unchanged", "value-1"), newConfigMapPut("updated", "value-1"),
		clientv3.OpPut("/plain/unchanged", "value-1"), clientv3.OpPut("/plain/updated", "value-1"),
		clientv3.OpPut("/plain/leased", "value-1", clientv3.WithLease(lease.ID)),
	).Commit()
	require.NoError(t, err)
	deletion, err := client.Delete(ctx, configMapPrefix+"earlier")
	require.NoError(t, err)
	require.NoError(t, follower.Kill())
	for _, operations := range [][]clientv3.Op{
		{newConfigMapPut("updated", "value-2"), clientv3.OpPut("/plain/updated", "value-2")},
		{clientv3.OpDelete("/", clientv3.WithPrefix())},
	} {
		writeCtx, cancel := context.WithTimeout(ctx, 500*time.Millisecond)
		_, err = client.Txn(writeCtx).Then(operations...).Commit()
		cancel()
		require.Error(t, err)
	}
	path = filepath.Join(t.TempDir(), "rescue")
	runRevctl(t, "--endpoints", leader.ClientURL, "snapshot", "save", "--without-quorum", path)
	return path, deletion.Header.Revision
}

// writeArchive returns the flags that select a new archive of the cluster of endpointFlag.
func writeArchive(t *testing.T, endpointFlag string) []string {
	identity, err := age.GenerateX25519Identity()
	require.NoError(t, err)
	directory, identityPath := t.TempDir(), filepath.Join(t.TempDir(), "key")
	require.NoError(t, os.WriteFile(identityPath, []byte(identity.String()), 0o600))
	ctx, cancel := context.WithCancel(clustertest.NewContext(t))
	var archiver sync.WaitGroup
	defer archiver.Wait()
	defer cancel()
	archiver.Go(func() {
		recipient := identity.Recipient().String()
		arguments := []string{endpointFlag, "archive", "run", "--to", directory, "--encrypt-to", recipient}
		revctl.Run(ctx, arguments, nil, io.Discard, io.Discard)
	})
	flags := []string{"--archive", directory, "--identity", identityPath}
	require.Eventually(t, func() bool {
		return revctl.Run(ctx, append(flags, endpointFlag, "history", "/plain/leased"), nil, io.Discard, io.Discard) == 0
	}, time.Minute, 50*time.Millisecond)
	return flags
}

func TestKeysDeletedInWithdrawnRevisionsAreRecreated(t *testing.T) {
	t.Parallel()
	path, revision := saveUncommittedDeletions(t)
	t.Run("leased key with an archive", func(t *testing.T) {
		t.Parallel()
		cluster, _ := restoreCluster(t, path)
		endpoint := "--endpoints=" + cluster.GetEndpoints()[0]
		runRevctl(t, append(writeArchive(t, endpoint), endpoint, "undelete", "/plain/", "--prefix", "--yes")...)
		response, err := clustertest.NewClient(t, cluster).Get(clustertest.NewContext(t), "/plain/leased")
		require.NoError(t, err)
		require.Len(t, response.Kvs, 1)
		require.NotZero(t, response.Kvs[0].Lease)
	})
	for command, expectedValues := range map[string]map[string]string{
		"undelete /plain/updated": {"/plain/updated": "value-2"},
		"undelete /plain/ --prefix": {
			"/plain/leased": "value-1", "/plain/unchanged": "value-1", "/plain/updated": "value-2",
		},
		"undelete /plain/ --prefix --exclude /plain/updated": {
			"/plain/leased": "value-1", "/plain/unchanged": "value-1",
		},
		"undelete / --prefix": {
			"/plain/leased": "value-1", "/plain/unchanged": "value-1", "/plain/updated": "value-2",
			namespaceKey: "shop", configMapPrefix + "earlier": "value-1",
			configMapPrefix + "unchanged": "value-1", configMapPrefix + "updated": "value-2",
		},
		"undelete namespace/shop --object-only": {namespaceKey: "shop"},
		"undelete namespace/shop": {
			namespaceKey: "shop", configMapPrefix + "unchanged": "value-1", configMapPrefix + "updated": "value-2",
		},
		"undelete /registry/ --prefix": {
			namespaceKey: "shop", configMapPrefix + "earlier": "value-1",
			configMapPrefix + "unchanged": "value-1", configMapPrefix + "updated": "value-2",
		},
		fmt.Sprint("restore namespace/shop --revision ", revision): {
			namespaceKey: "shop", configMapPrefix + "unchanged": "value-1", configMapPrefix + "updated": "value-1",
		},
		fmt.Sprint("restore /plain/ --prefix --revision ", revision): {
			"/plain/leased": "value-1", "/plain/unchanged": "value-1", "/plain/updated": "value-1",
		},
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			cluster, _ := restoreCluster(t, path)
			ctx, client := clustertest.NewContext(t), clustertest.NewClient(t, cluster)
			runCommand := func(line string) string {
				var output bytes.Buffer
				arguments := append(strings.Fields(line), "--endpoints", cluster.GetEndpoints()[0])
				require.Zero(t, revctl.Run(ctx, arguments, strings.NewReader(""), &output, &output), output.String())
				return output.String()
			}
			_, err := client.Get(ctx, namespaceKey, clientv3.WithRev(revision+1))
			require.ErrorIs(t, err, rpctypes.ErrCompacted)
			require.Contains(t, runCommand("history configmap/updated -n shop"), "delete")
			require.Contains(t, runCommand("changes -n shop"), "unchanged")

			runCommand(command + " --yes --wait 0")
			response, err := client.Get(ctx, "/", clientv3.WithPrefix())
			require.NoError(t, err)
			require.Len(t, response.Kvs, len(expectedValues))
			for _, version := range response.Kvs {
				require.Contains(t, expectedValues, string(version.Key))
				require.Contains(t, string(version.Value), expectedValues[string(version.Key)])
				require.Equal(t, string(version.Key) == "/plain/leased", version.Lease != 0)
			}
		})
	}
}

func TestUndeleteSelectsDeletionsOnBothSidesOfJump(t *testing.T) {
	t.Parallel()
	original, path := clustertest.StartCluster(t, localcluster.Config{}), filepath.Join(t.TempDir(), "backup")
	ctx, client := clustertest.NewContext(t), clustertest.NewClient(t, original)
	namespace := &corev1.Namespace{ObjectMeta: metav1.ObjectMeta{Name: "shop", UID: "uid-shop"}}
	_, err := client.Txn(ctx).Then(clientv3.OpPut(namespaceKey, kubetest.Encode(namespace)),
		newConfigMapPut("earlier", "value"), newConfigMapPut("later", "value")).Commit()
	require.NoError(t, err)
	_, err = client.Delete(ctx, configMapPrefix+"earlier")
	require.NoError(t, err)
	runRevctl(t, "--endpoints", original.GetEndpoints()[0], "snapshot", "save", path)

	restored, _ := restoreCluster(t, path)
	client = clustertest.NewClient(t, restored)
	_, err = client.Delete(ctx, configMapPrefix+"later")
	require.NoError(t, err)
	runRevctl(t, "--endpoints", restored.GetEndpoints()[0], "undelete", "-n", "shop", "--yes", "--wait", "0")
	response, err := client.Get(ctx, configMapPrefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(t, err)
	require.EqualValues(t, 2, response.Count)
}
