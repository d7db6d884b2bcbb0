package backup_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestExportRefusesClusterWithWriterAndFailsNoWrite(t *testing.T) {
	t.Parallel()
	ctx, directory, cluster := clustertest.NewContext(t), t.TempDir(), clustertest.StartCluster(t, localcluster.Config{})
	client := clustertest.NewClient(t, cluster)
	writerCtx, stopWriter := context.WithCancel(ctx)
	var writer sync.WaitGroup
	defer writer.Wait()
	defer stopWriter()
	writer.Go(func() {
		for ; writerCtx.Err() == nil; time.Sleep(10 * time.Millisecond) {
			_, err := client.Put(ctx, "/busy\n", "value")
			assert.NoError(t, err)
		}
	})
	requireRevctlError(t, `"/busy\n"`, "export", filepath.Join(directory, "etcd.db"), "--endpoints", cluster.GetEndpoints()[0])
	require.NoError(t, os.Remove(directory), "a failed export left files")
}

func TestExportedClusterRefusesWritesUntilAbort(t *testing.T) {
	t.Parallel()
	ctx, cluster := clustertest.NewContext(t), clustertest.StartCluster(t, localcluster.Config{})
	client, member := clustertest.NewClient(t, cluster), cluster.GetMembers()[0]
	// The expiry of a lease is no writer.
	lease, err := client.Grant(ctx, 5)
	require.NoError(t, err)
	_, err = client.Txn(ctx).Then(clientv3.OpPut("/event", "", clientv3.WithLease(lease.ID)), clientv3.OpPut("/key", "")).Commit()
	require.NoError(t, err)
	runRevctl(t, "export", filepath.Join(t.TempDir(), "etcd.db"), "--endpoints", member.ClientURL)

	require.NoError(t, member.Kill())
	client = startMember(t, cluster)
	_, err = client.Put(ctx, "/late", "value")
	require.ErrorContains(t, err, "revctl export --abort")
	require.Len(t, readKeys(t, client, 0), 1)
	require.Equal(t, true, decodeRevctlOutput[map[string]any](t, "status", "--endpoints", member.ClientURL)["is_exported"])

	runRevctl(t, "export", "--abort", "--endpoints", member.ClientURL)
	_, err = client.Put(ctx, "/late", "value")
	require.NoError(t, err)
}

func TestFailedExportLeavesNoFileAndNoFence(t *testing.T) {
	t.Parallel()
	for expectedMessage, injectFault := range map[string]func(context.Context, *clientv3.Client) error{
		assert.AnError.Error(): func(context.Context, *clientv3.Client) error { return assert.AnError },
		"was disarmed": func(ctx context.Context, client *clientv3.Client) error {
			_, err := client.AlarmDisarm(ctx, &clientv3.AlarmMember{})
			return err
		},
	} {
		t.Run(expectedMessage, func(t *testing.T) {
			t.Parallel()
			ctx, directory, cluster := clustertest.NewContext(t), t.TempDir(), clustertest.StartCluster(t, localcluster.Config{})
			client := clustertest.NewClient(t, cluster)
			endpoint := clustertest.StartProxy(t, cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) error {
				if method != pb.Maintenance_Snapshot_FullMethodName {
					return nil
				}
				return injectFault(ctx, client)
			}})
			requireRevctlError(t, expectedMessage, "export", filepath.Join(directory, "etcd.db"), "--endpoints", endpoint)
			require.NoError(t, os.Remove(directory), "a failed export left files")
			_, err := client.Put(ctx, "/key", "value")
			require.NoError(t, err)
		})
	}
}
