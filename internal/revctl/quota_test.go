package revctl_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestAdmissionOfOtherResourceDuringScanFailsNoUndelete(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const quotaKey = "/registry/resourcequotas/shop/limits"
	encodeQuota := func(podCount int64) string {
		return kubetest.Encode(&corev1.ResourceQuota{
			ObjectMeta: kubetest.NewMetadata("limits"),
			Spec:       corev1.ResourceQuotaSpec{Hard: corev1.ResourceList{"pods": resource.MustParse("1M"), "secrets": resource.MustParse("1")}},
			Status: corev1.ResourceQuotaStatus{Used: corev1.ResourceList{
				"pods": *resource.NewQuantity(podCount, resource.DecimalSI), "secrets": {},
			}},
		})
	}
	term.putNamespace("shop", "shop")
	term.putValue("/registry/secrets/shop/db", kubetest.Encode(&corev1.Secret{ObjectMeta: kubetest.NewMetadata("db")}))
	term.deletePrefix("/registry/secrets/")
	var podCount atomic.Int64
	endpoint := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) (err error) {
		if method == pb.KV_Range_FullMethodName {
			_, err = term.client.Put(t.Context(), quotaKey, encodeQuota(podCount.Add(1)))
		}
		return err
	}})
	result := term.executeOnEndpoints([]string{endpoint}, nil, "undelete secret/db -n shop --yes --wait 0")
	require.Zero(t, result.exitCode, result.stderr)
	require.Len(t, term.listValues("/registry/secrets/"), 1)
}
