package revctl_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var configMapOwner = metav1.OwnerReference{APIVersion: "v1", Kind: "ConfigMap", Name: "owner", UID: "uid-owner"}

// executeWithLatePut puts key between the last check of a restore and its write.
func (term *terminal) executeWithLatePut(key, value, format string, values ...any) commandResult {
	return term.executeWithHook(historypb.History_Restore_FullMethodName, func() error {
		_, err := term.client.Put(term.t.Context(), key, value)
		return err
	}, format, values...)
}

// pruneDuringAdoption prunes configMapOwner, which adopts object just before that write. An empty keyName stores plain text.
func (term *terminal) pruneDuringAdoption(key string, object runtime.Object, keyName string) commandResult {
	encodeObject := func() string {
		if keyName == "" {
			return kubetest.Encode(object)
		}
		return encryptValue(keyName, key, kubetest.Encode(object))
	}
	term.putNamespace("shop", "shop")
	revision := term.putValue(key, encodeObject())
	term.putConfigMap("shop/owner", "", "")
	object.(metav1.Object).SetOwnerReferences([]metav1.OwnerReference{configMapOwner})
	return term.executeWithLatePut(key, encodeObject(), "restore cm/owner -n shop --revision %d --prune --yes", revision)
}

func TestPruneRefusesAdoptionJustBeforeWrite(t *testing.T) {
	for name, keyName := range map[string]string{"PlainText": "", "Encrypted": "current"} {
		t.Run(name, func(t *testing.T) {
			term := startTerminal(t, localcluster.Config{})
			result := term.pruneDuringAdoption("/registry/secrets/shop/older", &corev1.Secret{ObjectMeta: kubetest.NewMetadata("older")}, keyName)
			require.Equal(t, 1, result.exitCode)
			require.Contains(t, result.stderr, "secret/older")
			require.Len(t, term.listValues("/registry/configmaps/shop/owner"), 1)
		})
	}
}

func TestPruneRefusesAdoptionOfEncryptedDeploymentJustBeforeWrite(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	// The first value of a type does not show whether the others are encrypted.
	term.putValue("/registry/deployments/shop/first", kubetest.Encode(&appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("first")}))
	result := term.pruneDuringAdoption("/registry/deployments/shop/older", &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("older")}, "current")
	require.Equal(t, 1, result.exitCode)
	require.Contains(t, result.stderr, "deployment/older")
	require.Len(t, term.listValues("/registry/configmaps/shop/owner"), 1)
}

func TestPruneIsRefusedOnlyByContinuousEncryptedUpdatesInItsScope(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	revision := term.putConfigMap("shop/older", "", "")
	pruneDuringUpdates := func(key, value, flags string) commandResult {
		term.putConfigMap("shop/owner", "", "")
		term.putValue(key, value)
		endpoint := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) (err error) {
			if method == historypb.History_Restore_FullMethodName {
				_, err = term.client.Put(t.Context(), key, value)
			}
			return err
		}})
		return term.executeOnEndpoints([]string{endpoint}, nil, "restore cm/owner -n shop --revision %d --prune --yes --wait 0 %s", revision, flags)
	}
	const key, otherKey, leaseKey = "/registry/pods/shop/web", "/registry/pods/other/web", "/registry/leases/shop/web"
	pod, keyFlag := kubetest.Encode(&corev1.Pod{ObjectMeta: kubetest.NewMetadata("web")}), "--encryption-config "+writeEncryptionConfig(t, "current")
	require.Zero(t, pruneDuringUpdates(key, pod, "").exitCode)
	require.Zero(t, pruneDuringUpdates(otherKey, encryptValue("current", otherKey, pod), "").exitCode)
	require.Zero(t, pruneDuringUpdates(leaseKey, encryptValue("current", leaseKey, pod), "").exitCode)
	require.Zero(t, pruneDuringUpdates(key, encryptValue("current", key, pod), keyFlag+" --allow-unchecked").exitCode)
	require.Contains(t, pruneDuringUpdates(key, encryptValue("current", key, pod), keyFlag).stderr, "may have adopted that encrypted one")
	require.Len(t, term.listValues("/registry/configmaps/shop/owner"), 1)
}

func encodeNode(name, podCIDR string) string {
	return kubetest.Encode(&corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: name}, Spec: corev1.NodeSpec{PodCIDR: podCIDR}})
}

func TestUndeleteRefusesPodCIDRAssignedJustBeforeWrite(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const command, secondKey = "undelete node/first --yes --wait 0", "/registry/minions/second"
	term.putValue("/registry/minions/first", encodeNode("first", "10.1.0.0/24"))
	term.deletePrefix("/registry/minions/")
	for range 2 { // The first round creates the second Node, and the next one updates it.
		result := term.executeWithLatePut(secondKey, encodeNode("second", "10.1.0.0/24"), command)
		require.Equal(t, 1, result.exitCode)
		require.Contains(t, result.stderr, "now belongs to node/second")
		term.putValue(secondKey, encodeNode("second", ""))
	}

	term.putValue("/registry/minions/third", encodeNode("third", "10.1.3.0/24"))
	require.Contains(t, term.executeCommand(nil, command).stdout, "node/second has no Pod CIDR yet")
	term.putValue(secondKey, encodeNode("second", "10.1.2.0/24"))
	term.requireSuccess(command)
}

func TestPruneGuardsTypeWhoseFirstObjectFollowsThePlan(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	revision := term.putConfigMap("shop/older", "", "")
	term.putConfigMap("shop/owner", "", "")
	const key = "/registry/secrets/shop/first"
	secret := &corev1.Secret{ObjectMeta: kubetest.NewMetadata("first")}
	confirmation := readerFunc(func(buffer []byte) (int, error) {
		term.putValue(key, encryptValue("current", key, kubetest.Encode(secret)))
		return copy(buffer, "y\n"), nil
	})
	adopted := secret.DeepCopy()
	adopted.OwnerReferences = []metav1.OwnerReference{configMapOwner}
	adoptedValue := encryptValue("current", key, kubetest.Encode(adopted))
	endpoint := clustertest.StartProxy(t, term.cluster.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) (err error) {
		if method == historypb.History_Restore_FullMethodName {
			_, err = term.client.Put(t.Context(), key, adoptedValue)
		}
		return err
	}})
	result := term.executeOnEndpoints([]string{endpoint}, confirmation, "restore cm/owner -n shop --revision %d --prune --wait 0 --encryption-config %s",
		revision, writeEncryptionConfig(t, "current"))
	require.Contains(t, result.stderr, "the garbage collector would delete secret/first")
	require.Len(t, term.listValues("/registry/configmaps/shop/owner"), 1)
}
