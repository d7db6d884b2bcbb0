package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

const encryptedValue = "k8s:enc:aescbc:v1:first:1"

func TestUndeleteRefusesOwnerOfEncryptedObjectWhileDependentsAwaitCollection(t *testing.T) {
	f := startFixture(t)
	keys := client.SelectKey(deploymentKey)
	f.putValue("/registry/secrets/shop/older", encryptedValue)
	f.putReplicaSet()
	requireDecision(t, f.planUndelete(deploymentKey, newDeployment("web:1", 1)), kube.ActionCreate, "")

	f.putValue(ownedSecretKey, encryptedValue)
	requireChoice(t, f.makePlan(keys, undelete), ownedSecretKey, plan.ChoiceUnreadable)
	requireDecision(t, f.makePlan(keys, kube.Request{Undelete: true, AllowUnchecked: true}), kube.ActionCreate, "")
	f.deletePrefix(replicaSetKey)
	requireChoice(t, f.makePlan(keys, undelete), ownedSecretKey, plan.ChoiceUnreadable)
}

func TestUndeleteRefusesCustomResourceBesideLaterEncryptedObject(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	f.putValue(widgetKey, `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web","uid":"1"}}`)
	f.putValue(ownedSecretKey, encryptedValue)
	f.deletePrefix(widgetKey)
	requireChoice(t, f.makePlan(client.SelectKey(widgetKey), undelete), ownedSecretKey, plan.ChoiceUnreadable)
}

func TestEncryptedObjectBesideOwnerIsChoiceAtEveryStageOfCollection(t *testing.T) {
	putSecret := func(f *fixture) { f.putValue(ownedSecretKey, encryptedValue) }
	deleteSecret := func(f *fixture) { f.deletePrefix(ownedSecretKey) }
	deleteOwner := func(f *fixture) { f.deletePrefix(deploymentKey) }
	for name, writes := range map[string][]func(*fixture){
		"live":                       {putSecret, deleteOwner},
		"terminating":                {putSecret, deleteOwner, putSecret},
		"deleted":                    {putSecret, deleteOwner, deleteSecret},
		"created after the deletion": {deleteOwner, putSecret},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putObject(deploymentKey, newDeployment("web:1", 1))
			for _, write := range writes {
				write(f)
			}
			requireChoice(t, f.makePlan(client.SelectKey(deploymentKey), undelete), ownedSecretKey, plan.ChoiceUnreadable)
			require.Zero(t, f.countKeys(deploymentKey))
			f.restoreKey(deploymentKey, kube.Request{Undelete: true, Filter: kube.Filter{ExcludedKeys: []string{ownedSecretKey}}})
			require.NotEqual(t, deploymentOwner.UID, readObject[*appsv1.Deployment](f, deploymentKey).UID)
		})
	}
}

func TestUndeleteRefusesOwnerBesideLaterEncryptedClaim(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/statefulsets/shop/db"
	f.putObject(key, &appsv1.StatefulSet{ObjectMeta: kubetest.NewMetadata("db")})
	f.putValue("/registry/persistentvolumeclaims/shop/data", encryptedValue)
	f.putValue(ownedSecretKey, encryptedValue)
	f.deletePrefix(key)
	requireChoice(t, f.makePlan(client.SelectKey(key), undelete), ownedClaimKey, plan.ChoiceUnreadable)
}
