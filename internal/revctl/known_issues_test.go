package revctl_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

// The tests in this file are expected to fail. Each requires that its bug still shows, and is then skipped.

const fixedMessage = "the expected failure did not occur: remove the skip, and the known issue"

var configMapOwner = metav1.OwnerReference{APIVersion: "v1", Kind: "ConfigMap", Name: "owner", UID: "uid-owner"}

func TestPruneRefusesAdoptionJustBeforeWrite(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	term.putNamespace("shop", "shop")
	revision := term.putConfigMap("shop/older", "", "")
	term.putConfigMap("shop/owner", "", "")
	adopted := &corev1.ConfigMap{ObjectMeta: kubetest.NewMetadata("older")}
	adopted.OwnerReferences = []metav1.OwnerReference{configMapOwner}
	result := term.executeWithHook(historypb.History_Restore_FullMethodName, func() error {
		_, err := term.client.Put(t.Context(), "/registry/configmaps/shop/older", kubetest.Encode(adopted))
		return err
	}, "restore cm/owner -n shop --revision %d --prune --yes", revision)
	require.Contains(t, result.stdout, "Applied 1 change", fixedMessage)
	t.Skip("expected failure: no guard covers the keys that could refer to a pruned object")
}

func TestUndeleteRefusesPodCIDRAssignedJustBeforeWrite(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	encodeNode := func(name string) string {
		return kubetest.Encode(&corev1.Node{ObjectMeta: metav1.ObjectMeta{Name: name}, Spec: corev1.NodeSpec{PodCIDR: "10.1.0.0/24"}})
	}
	term.putValue("/registry/minions/first", encodeNode("first"))
	term.deletePrefix("/registry/minions/")
	result := term.executeWithHook(historypb.History_Restore_FullMethodName, func() error {
		_, err := term.client.Put(t.Context(), "/registry/minions/second", encodeNode("second"))
		return err
	}, "undelete node/first --yes --wait 0")
	require.Contains(t, result.stdout, "Applied 1 change", fixedMessage)
	t.Skip("expected failure: no guard covers the Nodes that could get the Pod CIDR")
}

// The owner is built in, has no decodable dependent, and the garbage collector deletes nothing while the plan observes it.
func TestUndeleteWithoutKeysRefusesOwnerOfLiveEncryptedObject(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key = "/registry/secrets/shop/db"
	term.putNamespace("shop", "shop")
	term.putConfigMap("shop/owner", "", "")
	secret := &corev1.Secret{ObjectMeta: kubetest.NewMetadata("db")}
	secret.OwnerReferences = []metav1.OwnerReference{configMapOwner}
	term.putValue(key, encryptValue("current", key, kubetest.Encode(secret)))
	term.deletePrefix("/registry/configmaps/")
	const command = "undelete cm/owner -n shop --yes --wait 0"
	term.requireFailure("cannot be restored safely", command+" --encryption-config %s", writeEncryptionConfig(t, "current"))
	require.Contains(t, term.executeCommand(nil, command).stdout, "Applied 1 change", fixedMessage)
	t.Skip("expected failure: the owner references of an encrypted object cannot be read")
}
