package revctl_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster"
)

func TestUndeleteFromBackupAdoptsDependentOfRenewedUID(t *testing.T) {
	for _, isExpired := range []bool{false, true} {
		t.Run(fmt.Sprint("expired=", isExpired), func(t *testing.T) {
			term := startTerminal(t, localcluster.Config{})
			const key = "/registry/deployments/shop/web"
			term.putNamespace("shop", "shop")
			deployment := &appsv1.Deployment{ObjectMeta: kubetest.NewMetadata("web")}
			deployment.UID = "0b0e8f9c-5a1d-4c57-9d0e-000000000001"
			term.putValue(key, kubetest.Encode(deployment))
			path := term.saveBackup()
			term.deletePrefix(key)
			deployment.UID = "0b0e8f9c-5a1d-4c57-9d0e-000000000002"
			term.putValue(key, kubetest.Encode(deployment))
			replicaSet := &appsv1.ReplicaSet{ObjectMeta: kubetest.NewMetadata("web-1")}
			replicaSet.OwnerReferences = []metav1.OwnerReference{{APIVersion: "apps/v1", Kind: "Deployment", Name: "web", UID: deployment.UID, Controller: new(true)}}
			term.putValue("/registry/replicasets/shop/web-1", kubetest.Encode(replicaSet))
			term.deletePrefix(key)
			if isExpired {
				term.expireHistory()
			}
			require.Regexp(t, "update .* replicaset/web-1 .* gets the new UID", term.requireSuccess("undelete deployment/web -n shop --from-backup %s --yes --wait 0", path))
		})
	}
}

func TestUndoOfRawRestoreRevertsEncryptedObject(t *testing.T) {
	term := startTerminal(t, localcluster.Config{})
	const key, value = "/registry/secrets/shop/db", "k8s:enc:aescbc:v1:first:"
	term.putNamespace("shop", "shop")
	term.putValue("/registry/secrets/shop/older", value)
	term.putValue(key, value+"1")
	revision := term.putConfigMap("shop/settings", "", "old")
	term.putValue(key, value+"2")
	term.deletePrefix("/registry/configmaps/")
	expected := term.listValues("/")
	output := term.requireSuccess("restore -n shop --revision %d --raw --yes --wait 0", revision)
	term.runUndoCommand(strings.TrimSpace(output) + " --wait 0")
	require.Equal(t, expected, term.listValues("/"))
}
