package kube_test

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

// deletionInjector deletes key before the read that reduces remainingReads to zero.
type deletionInjector struct {
	clientv3.KV
	t              *testing.T
	key            string
	remainingReads atomic.Int64
}

func (d *deletionInjector) countRead(ctx context.Context) {
	if d.remainingReads.Add(-1) == 0 {
		if _, err := d.Delete(ctx, d.key); err != nil {
			d.t.Errorf("delete %s: %v", d.key, err)
		}
	}
}

func (d *deletionInjector) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	d.countRead(ctx)
	return d.KV.Get(ctx, key, options...)
}

func (d *deletionInjector) Txn(ctx context.Context) clientv3.Txn {
	d.countRead(ctx)
	return d.KV.Txn(ctx)
}

func TestClaimDeletedDuringPlanIsRestoredOrConflict(t *testing.T) {
	f := startFixture(t)
	injector := &deletionInjector{KV: f.client.KV, t: t, key: replicaClaimPrefix + "1"}
	f.client.KV = injector
	f.putReplicaVolume(nil)
	for readCount := int64(1); ; readCount++ {
		f.putReplicaClaim(1, "disk")
		keys, request := client.SelectKey(statefulSetKey), kube.Request{Revision: f.putScaledStatefulSet(2)}
		f.putScaledStatefulSet(1)
		f.putReplicaClaim(1, "disk", metav1.OwnerReference{APIVersion: "v1", Kind: "Pod", Name: "db-1", UID: "uid-db-1"})
		injector.remainingReads.Store(readCount)
		decisions := listDecisions(f.makePlan(keys, request))
		if injector.remainingReads.Load() > 0 {
			require.Greater(t, readCount, int64(1))
			return
		}
		if slices.Contains(decisions, "conflict statefulset/db") {
			decisions = listDecisions(f.makePlan(keys, request))
		}
		require.Equal(t, []string{"create persistentvolumeclaim/data-db-1", "update statefulset/db"}, decisions, "deletion before read %d", readCount)
	}
}

func TestClaimOutsideAddedOrdinalsMayBeDeletedDuringPlan(t *testing.T) {
	f := startFixture(t)
	injector := &deletionInjector{KV: f.client.KV, t: t, key: replicaClaimPrefix + "2"}
	f.client.KV = injector
	request := kube.Request{Revision: f.putScaledStatefulSet(2)}
	f.putScaledStatefulSet(1)
	f.putReplicaClaim(1, "")
	for readCount := int64(1); injector.remainingReads.Load() <= 0; readCount++ {
		f.putReplicaClaim(2, "")
		injector.remainingReads.Store(readCount)
		require.Equal(t, []string{"update statefulset/db"}, listDecisions(f.makePlan(client.SelectKey(statefulSetKey), request)))
	}
}
