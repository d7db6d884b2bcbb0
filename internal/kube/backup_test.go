package kube_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

func TestUndeleteFromBackupCoversChildOfDeletionThatBeganBeforeWindow(t *testing.T) {
	f := startFixture(t)
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner)})
	f.putDeploymentWithBackup()
	f.putValue("unrelated", "")
	terminating := newDeployment("web:1", 1)
	terminating.DeletionTimestamp = new(metav1.Unix(1, 0))
	f.putObject(deploymentKey, terminating)
	f.deletePrefix(laterSecretKey)
	f.purgeHistory(f.putValue("unrelated", ""))
	f.deletePrefix(deploymentKey)
	require.Equal(t, []string{"create secret/later", "create deployment/web"},
		listDecisions(f.makePlan(client.SelectKey(deploymentKey), kube.Request{Undelete: true, AllowUnchecked: true})))
}

func TestUndeleteOfNamespaceFromBackupOmitsRevokedSecret(t *testing.T) {
	f := startFixture(t)
	f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later")})
	f.putDeploymentWithBackup()
	f.deletePrefix(laterSecretKey)
	f.deleteNamespaceInOrder(deploymentKey)
	planned := f.makePlan(client.SelectKey(namespaceKey), undelete)
	require.Equal(t, []string{"create namespace/shop", "create deployment/web"}, listDecisions(planned))
	require.Len(t, planned.Omissions, 1)
	require.Equal(t, laterSecretKey, planned.Omissions[0].Key)
}

// The list of changes is split into parts by revision, and each revision here holds one deletion.
func TestLongHistoryIsListedWithoutGaps(t *testing.T) {
	const secretCount = 1100
	f := startFixture(t)
	for index := range secretCount {
		name := fmt.Sprintf("s-%04d", index)
		f.putObject("/registry/secrets/shop/"+name, &corev1.Secret{ObjectMeta: newDependentMetadata(name)})
	}
	request := kube.Request{Undelete: true, Revision: f.putValue("unrelated", "")}
	for index := range secretCount {
		f.deletePrefix(fmt.Sprintf("/registry/secrets/shop/s-%04d", index))
	}
	require.Len(t, f.makePlan(client.SelectPrefix("/registry/"), request).ListSteps(kube.Action.IsWrite), secretCount)
}

func TestUndeleteFromBackupAsksAboutSecretWhoseDeletionHasExpired(t *testing.T) {
	for _, parentKey := range []string{namespaceKey, deploymentKey} {
		t.Run(parentKey, func(t *testing.T) {
			f := startFixture(t)
			f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner)})
			f.putDeploymentWithBackup()
			for _, key := range []string{laterSecretKey, deploymentKey, parentKey} {
				f.deletePrefix(key)
			}
			f.purgeHistory(f.putValue("unrelated", ""))
			keys, request := client.SelectKey(parentKey), undelete
			choice := requireChoice(t, f.makePlan(keys, request), laterSecretKey, plan.ChoiceRevokedSecret)

			request.Includes = map[string]int64{laterSecretKey: choice.Revisions[0]}
			requireStep(t, f.makePlan(keys, request), laterSecretKey, kube.ActionCreate, "")
			request.Includes, request.AllowUnchecked = nil, true
			requireStep(t, f.makePlan(keys, request), laterSecretKey, kube.ActionCreate, "")
		})
	}
}
