package kube_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

const ownerConfigMapKey = "/registry/configmaps/shop/settings"

var configMapOwner = metav1.OwnerReference{APIVersion: "v1", Kind: "ConfigMap", Name: "settings", UID: "uid-settings"}

func TestReplacementOfSecretWhoseOwnerFinalizerDeletedIsChoice(t *testing.T) {
	f := startFixture(t)
	deployment := newDeployment("web:1", 1)
	deployment.Finalizers = []string{"example.com/cleanup"}
	f.putObject(deploymentKey, deployment)
	f.putObject(ownerConfigMapKey, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("settings")})
	f.putObject(ownedSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("token", configMapOwner)})
	deployment.DeletionTimestamp = new(metav1.Unix(1, 0))
	f.putObject(deploymentKey, deployment)
	for _, key := range []string{ownerConfigMapKey, ownedSecretKey, deploymentKey} {
		f.deletePrefix(key)
	}
	replacement := &corev1.Secret{ObjectMeta: newDependentMetadata("token", deploymentOwner)}
	replacement.UID = "uid-replacement"
	f.putObject(ownedSecretKey, replacement)
	f.deletePrefix(ownedSecretKey)

	keys, request := client.SelectKey(deploymentKey), undelete
	request.Filter.ExcludedKeys = []string{ownerConfigMapKey}
	choice := requireChoice(t, f.makePlan(keys, request), ownedSecretKey, plan.ChoiceName)
	require.Len(t, choice.Revisions, 2)
	request.Includes = map[string]int64{ownedSecretKey: choice.Revisions[0]}
	require.NoError(t, f.applyPlan(f.makePlan(keys, request)))
	require.True(t, kube.IsSameObject("uid-token", readObject[*corev1.Secret](f, ownedSecretKey).UID))
}

func TestCreationIsRefusedIfOwnerOfNamespaceWasDeletedWithItsDefinition(t *testing.T) {
	const (
		definitionKey = definitionPrefix + "tenants.example.com"
		definition    = `{"apiVersion":"apiextensions.k8s.io/v1beta1","kind":"CustomResourceDefinition",
"metadata":{"name":"tenants.example.com","uid":"uid-tenants"},
"spec":{"group":"example.com","scope":%q,"names":{"kind":"Tenant","plural":"tenants"}}}`
	)
	// The garbage collector resolves neither a namespaced owner of a Namespace, nor a kind that it has never seen.
	for scope, expectedAction := range map[string]kube.Action{
		"Cluster": kube.ActionConflict, "Namespaced": kube.ActionCreate, "Undefined": kube.ActionCreate,
	} {
		t.Run(scope, func(t *testing.T) {
			f := startFixture(t)
			if scope != "Undefined" {
				f.putValue(definitionKey, fmt.Sprintf(definition, scope))
			}
			namespace := newNamespace()
			namespace.OwnerReferences = []metav1.OwnerReference{
				{APIVersion: "example.com/v1", Kind: "Tenant", Name: "main", UID: "uid-main"},
			}
			f.putObject(namespaceKey, namespace)
			f.deletePrefix(definitionKey)
			planned := f.planUndelete(ownerConfigMapKey, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("settings")})
			requireDecision(t, planned, expectedAction, "")
		})
	}
}

func TestRepeatedRestoreOfNamespaceOmitsNewerObjectThatLostItsController(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	revision := f.putObject(ownerConfigMapKey, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("settings")})
	controlled := &appsv1.StatefulSet{ObjectMeta: newDependentMetadata("db", deploymentOwner, configMapOwner)}
	f.putObject(statefulSetKey, controlled)
	f.deletePrefix(deploymentKey)
	controlled.OwnerReferences = controlled.OwnerReferences[1:] // The garbage collector drops the reference.
	f.putObject(statefulSetKey, controlled)
	f.deleteNamespaceInOrder(ownerConfigMapKey, statefulSetKey)

	keys, request := client.SelectKey(namespaceKey), kube.Request{Revision: revision}
	first := f.makePlan(keys, request)
	require.Equal(t, []string{"create namespace/shop", "create configmap/settings", "create deployment/web"},
		listDecisions(first))
	require.NoError(t, f.applyPlan(first))
	repeated := f.makePlan(keys, request)
	require.Empty(t, repeated.ListSteps(kube.Action.IsWrite), listDecisions(repeated))
}

func TestOwnershipCycleIsRefusedUntilOneObjectIsRecreatedByName(t *testing.T) {
	secretOwner := metav1.OwnerReference{APIVersion: "v1", Kind: "Secret", Name: "token", UID: "uid-token"}
	for name, owner := range map[string]metav1.OwnerReference{"two objects": secretOwner, "one object": configMapOwner} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putObject(ownerConfigMapKey, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("settings", owner)})
			revision := f.putObject(ownedSecretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("token", configMapOwner)})
			f.deletePrefix(ownerConfigMapKey)
			f.deletePrefix(ownedSecretKey)
			keys := client.SelectPrefix("/registry/")
			for _, request := range []kube.Request{undelete, {Revision: revision}} {
				planned := f.makePlan(keys, request)
				require.Contains(t, listDecisions(planned), "conflict configmap/settings")
				require.Contains(t, plan.IndexSteps(planned.Steps)[ownerConfigMapKey].Details[0], "--object-only")
			}
			f.restoreKey(ownerConfigMapKey, kube.Request{Undelete: true, ObjectOnly: true})
			require.NoError(t, f.applyPlan(f.makePlan(keys, undelete)))
			f.requireOwner(ownedSecretKey, ownerConfigMapKey)
		})
	}
}

func TestUndeleteCoversSecretThatWasAdoptedAgainAfterOrphanDeletion(t *testing.T) {
	for isAdoptedAgain, expectedWriteCount := range map[bool]int{true: 2, false: 1} {
		t.Run(fmt.Sprint("isAdoptedAgain=", isAdoptedAgain), func(t *testing.T) {
			f := startFixture(t)
			deployment := newDeployment("web:1", 1)
			f.putObject(deploymentKey, deployment)
			f.putObject(ownerConfigMapKey, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("settings")})
			metadata := newDependentMetadata("later", deploymentOwner, configMapOwner)
			f.putObject(laterSecretKey, &corev1.Secret{ObjectMeta: metadata})
			deployment.DeletionTimestamp = new(metav1.Unix(1, 0))
			deployment.Finalizers = []string{metav1.FinalizerOrphanDependents}
			f.putObject(deploymentKey, deployment)
			f.setSecretOwners(configMapOwner)
			f.deletePrefix(deploymentKey)
			if isAdoptedAgain {
				f.setSecretOwners(configMapOwner, deploymentOwner) // The controller's cache is stale.
				f.setSecretOwners(configMapOwner)                  // The garbage collector drops the reference.
			}
			f.deletePrefix(ownerConfigMapKey)
			f.deletePrefix(laterSecretKey)
			planned := f.makePlan(client.SelectKey(deploymentKey), undelete)
			require.Len(t, planned.ListSteps(kube.Action.IsWrite), expectedWriteCount, listDecisions(planned))
		})
	}
}

func TestUndeleteRefusesFormerOwnerOfTerminatingSecret(t *testing.T) {
	f := startFixture(t)
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	f.putObject(ownerConfigMapKey, &corev1.ConfigMap{ObjectMeta: newDependentMetadata("settings")})
	secret := &corev1.Secret{ObjectMeta: newDependentMetadata("later", deploymentOwner, configMapOwner)}
	f.putObject(laterSecretKey, secret)
	f.deletePrefix(deploymentKey)
	secret.OwnerReferences = secret.OwnerReferences[1:] // The garbage collector drops the reference.
	f.putObject(laterSecretKey, secret)
	f.deletePrefix(ownerConfigMapKey)
	secret.DeletionTimestamp = new(metav1.Unix(1, 0))
	f.putObject(laterSecretKey, secret)

	keys := client.SelectKey(deploymentKey)
	require.Contains(t, listDecisions(f.makePlan(keys, undelete)), "conflict secret/later")
	f.deletePrefix(laterSecretKey)
	require.Contains(t, listDecisions(f.makePlan(keys, undelete)), "create secret/later")
}
