package kube_test

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	appsv1 "k8s.io/api/apps/v1"
	coordinationv1 "k8s.io/api/coordination/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const barrierPrefix = "/registry/replicasets/shop/revctl-barrier-"

// planHeldUndelete plans to undelete a paused Deployment under a controller manager whose Lease is never renewed.
func (f *fixture) planHeldUndelete(leaseSeconds int32) *apply.Plan {
	f.putObject("/registry/leases/kube-system/kube-controller-manager", &coordinationv1.Lease{Spec: coordinationv1.LeaseSpec{LeaseDurationSeconds: &leaseSeconds}})
	deployment := newDeployment("web:1", 1)
	deployment.Spec.Paused = true
	f.putObject(deploymentKey, deployment)
	f.putReplicaSet()
	f.deletePrefix(deploymentKey)
	f.deletePrefix(replicaSetKey)
	return f.makePlan(client.SelectKey(deploymentKey), undelete)
}

func (f *fixture) countKeys(prefix string) int64 {
	response, err := f.client.Get(clustertest.NewContext(f.t), prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())
	require.NoError(f.t, err)
	return response.Count
}

func TestHeldWorkloadIsWrittenAfterCollectorHasDeletedBarrier(t *testing.T) {
	requireWriteAfterBarrier(t, func(f *fixture) { f.deletePrefix(barrierPrefix) })
}

func TestHeldDeploymentIsWrittenAfterControllerHasObservedBarrier(t *testing.T) {
	requireWriteAfterBarrier(t, func(f *fixture) {
		response, err := f.client.Get(clustertest.NewContext(t), barrierPrefix, clientv3.WithPrefix())
		require.NoError(t, err)
		key := string(response.Kvs[0].Key)
		var barrier appsv1.ReplicaSet
		require.NoError(t, json.Unmarshal(response.Kvs[0].Value, &barrier))
		barrier.Status.ObservedGeneration = barrier.Generation
		f.putObject(key, &barrier)
	})
}

func requireWriteAfterBarrier(t *testing.T, processBarrier func(*fixture)) {
	f := startFixture(t)
	plan, result := f.planHeldUndelete(3600), make(chan error, 1)
	go func() { result <- f.applyPlan(plan) }()
	for f.countKeys(barrierPrefix)+f.countKeys(deploymentKey) == 0 && len(result) == 0 {
		time.Sleep(10 * time.Millisecond)
	}
	time.Sleep(500 * time.Millisecond)
	require.Zero(t, f.countKeys(deploymentKey))
	processBarrier(f)
	require.NoError(t, <-result)
	require.Zero(t, f.countKeys(barrierPrefix))
	require.EqualValues(t, 1, f.countKeys(deploymentKey))
}

func TestBarrierIsRemovedWhenControllerManagerIsStopped(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.applyPlan(f.planHeldUndelete(1)))
	require.EqualValues(t, 1, f.countKeys(deploymentKey))
	require.Zero(t, f.countKeys(barrierPrefix))
}
