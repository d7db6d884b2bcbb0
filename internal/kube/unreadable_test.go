package kube_test

import (
	"testing"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

const encryptedValue = "k8s:enc:aescbc:v1:first:1"

func TestUndeleteRefusesOwnerOfEncryptedObjectWhileDependentsAwaitCollection(t *testing.T) {
	f := startFixture(t)
	keys := client.SelectKey(deploymentKey)
	f.putValue("/registry/secrets/shop/older", encryptedValue)
	f.putReplicaSet()
	requireDecision(t, f.planUndelete(deploymentKey, newDeployment("web:1", 1)), kube.ActionCreate, "")

	f.putValue(ownedSecretKey, encryptedValue)
	requireDecision(t, f.makePlan(keys, undelete), kube.ActionConflict, "the owners of secret/token cannot be read")
	requireDecision(t, f.makePlan(keys, kube.Request{Undelete: true, AllowUnchecked: true}), kube.ActionCreate, "")
	f.deletePrefix(replicaSetKey)
	requireDecision(t, f.makePlan(keys, undelete), kube.ActionCreate, "")
}

func TestUndeleteRefusesCustomResourceBesideLaterEncryptedObject(t *testing.T) {
	f := startFixture(t)
	f.putWidgetDefinition(bothVersions, `"v1","v2"`)
	f.putValue(widgetKey, `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web","uid":"1"}}`)
	f.putValue(ownedSecretKey, encryptedValue)
	f.deletePrefix(widgetKey)
	requireDecision(t, f.makePlan(client.SelectKey(widgetKey), undelete), kube.ActionConflict, "the owners of secret/token cannot be read")
}
