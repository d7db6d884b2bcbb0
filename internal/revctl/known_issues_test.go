package revctl_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

// The tests in this file are expected to fail. Each requires that its bug still shows, and is then skipped.

const fixedMessage = "the expected failure did not occur: remove the skip, and the known issue"

var configMapOwner = metav1.OwnerReference{APIVersion: "v1", Kind: "ConfigMap", Name: "owner", UID: "uid-owner"}

func TestPruneRefusesAdoptionOfEncryptedDeploymentJustBeforeWrite(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key = "/registry/deployments/shop/older"
	result := term.pruneDuringAdoption(key, &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("older")}, "current")
	require.Contains(t, result.stdout, "Applied 1 change", fixedMessage)
	t.Skip("expected failure: no guard covers encrypted objects other than Secrets, ConfigMaps, claims and volumes")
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
