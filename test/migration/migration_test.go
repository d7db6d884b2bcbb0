package migration_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestCutoverUnderLoadFailsNoRequest(t *testing.T) {
	f := newFixture(t, 3)
	lease := f.grantLease(600)
	f.commitOperations(f.etcd, clientv3.OpPut("/idle", "old", clientv3.WithLease(lease)))
	follower := f.startCommand("follow")
	f.waitForCopy()
	load := f.startWorkload()
	idleWatch := f.store.Watch(f.ctx, "/idle", clientv3.WithPrevKV(), clientv3.WithCreatedNotify())
	require.True(t, (<-idleWatch).Created)
	_, err := f.store.KeepAliveOnce(f.ctx, lease)
	require.NoError(t, err)

	require.Contains(t, f.runCommand("cutover"), "keys are equal")
	require.Contains(t, f.waitForSuccess(follower), "has taken over")
	require.Empty(t, load.stopAndVerify())
	_, err = f.store.Revoke(f.ctx, lease)
	require.NoError(t, err)
	response := <-idleWatch
	require.Len(t, response.Events, 1, response.Err())
	require.Equal(t, "old", string(response.Events[0].PrevKv.Value))

	require.Contains(t, f.runCommand("cutover"), "is completed")
	f.requireFailure("abort", "is completed")
	f.requireFence()
}

func TestCopyContinuesAfterEtcdHasCompactedItsEvents(t *testing.T) {
	f := newFixture(t, 1)
	revokedLease := f.grantLease(600)
	for _, key := range []string{"/deleted", "/recreated", "/updated", "/unchanged"} {
		f.commitOperations(f.etcd, clientv3.OpPut(key, strings.Repeat(key, 100_000)), clientv3.OpPut(key+"/leased", "", clientv3.WithLease(revokedLease)))
	}
	f.copyOnce()
	skippedRevision := f.commitOperations(f.store, clientv3.OpDelete("/deleted"), clientv3.OpDelete("/recreated"), clientv3.OpPut("/updated", "1"))
	f.commitOperations(f.store, clientv3.OpPut("/recreated", "2", clientv3.WithLease(f.grantLease(700))), clientv3.OpPut("/updated", "2"))
	f.grantLease(800)
	revoked, err := f.store.Revoke(f.ctx, revokedLease)
	require.NoError(t, err)
	_, err = f.store.Compact(f.ctx, revoked.Header.Revision)
	require.NoError(t, err)

	require.Contains(t, f.runCommand("cutover"), "compacted")
	expected := f.readState(f.etcd)
	require.NoError(t, f.etcdCluster.GetMembers()[0].Kill())
	require.Equal(t, expected, f.readState(f.store))
	f.restartMembers(f.storeCluster)
	require.Equal(t, expected, f.readState(f.store))
	_, err = f.store.Get(f.ctx, "/updated", clientv3.WithRev(skippedRevision))
	require.ErrorIs(t, err, rpctypes.ErrCompacted)
}

func (f *fixture) restartMembers(cluster *localcluster.Cluster) {
	for _, member := range cluster.GetMembers() {
		require.NoError(f, member.Kill())
	}
	for _, member := range cluster.GetMembers() {
		require.NoError(f, member.Start())
	}
}

func TestCutoverSurvivesFailureWhileEtcdIsFenced(t *testing.T) {
	for name, finishCutover := range map[string]func(f *fixture, cutover *process, resume func()){
		"ToolKilled": func(f *fixture, cutover *process, resume func()) {
			f.killProcess(cutover)
			resume()
			f.runCommand("cutover")
		},
		"AbortedWhileToolIsPaused": func(f *fixture, cutover *process, resume func()) {
			f.etcdEndpoints = f.etcdCluster.GetEndpoints()[0]
			f.runCommand("abort")
			resume()
			require.Error(f, cutover.Wait())
			require.Contains(f, cutover.output.String(), "has taken over")
			f.commitOperations(f.etcd, clientv3.OpPut("/direct", ""))
			f.runCommand("cutover")
		},
		"StoreKilled": func(f *fixture, cutover *process, resume func()) {
			f.restartMembers(f.storeCluster)
			resume()
			f.waitForSuccess(cutover)
		},
		"EtcdKilled": func(f *fixture, cutover *process, resume func()) {
			f.restartMembers(f.etcdCluster)
			resume()
			f.waitForSuccess(cutover)
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 1)
			f.copyOnce()
			load := f.startWorkload()
			cutover, resume := f.pauseAtFence()
			finishCutover(f, cutover, resume)
			f.restartMembers(f.etcdCluster)
			load.stopAndVerify()
		})
	}
}

func TestCutoverRefusesCopyThatDiffers(t *testing.T) {
	f := newFixture(t, 1)
	f.commitOperations(f.etcd, clientv3.OpPut("/key", "value"))
	f.etcdEndpoints = clustertest.StartProxy(t, f.etcdEndpoints, clustertest.ProxyHooks{
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			page, _ := response.(*pb.RangeResponse)
			for _, version := range page.GetKvs() {
				version.Version++
			}
			return []proto.Message{response}, nil
		},
	})
	f.requireFailure("cutover", `the copy differs at revision 2 from key "/key"`)
	f.commitOperations(f.etcd, clientv3.OpPut("/key", "not fenced"))
}

func TestMigrationRefusesWrongClusters(t *testing.T) {
	f := newFixture(t, 1)
	etcdEndpoints, firstCluster := f.etcdEndpoints, f.storeCluster
	f.requireFailure("abort", "no migration")
	f.etcdEndpoints = f.storeCluster.GetEndpoints()[0]
	f.requireFailure("follow", "the same cluster")
	f.etcdEndpoints, f.storeCluster = etcdEndpoints, f.etcdCluster
	f.requireFailure("follow", "it is etcd")

	f.storeCluster = clustertest.StartCluster(t, localcluster.Config{})
	usedEndpoint := f.storeCluster.GetEndpoints()[0]
	f.commitOperations(clustertest.NewClient(t, f.storeCluster), clientv3.OpPut("/key", ""))
	f.requireFailure("follow", "no client has written to")

	f.storeCluster = firstCluster
	f.copyOnce()
	f.etcdEndpoints = usedEndpoint
	f.requireFailure("cutover", "is a copy of cluster")
	f.etcdEndpoints = fmt.Sprintf(" %s, ", strings.TrimPrefix(etcdEndpoints, "http://"))
	f.runCommand("cutover")

	f.storeCluster = clustertest.StartCluster(t, localcluster.Config{})
	f.requireFailure("cutover", "was migrated to another cluster")
	f.requireFence()
}
