package kubernetes

import (
	"fmt"

	"github.com/stretchr/testify/require"
)

// installApplication creates objects of the kinds to which the control plane assigns fields.
func (o *operator) installApplication(password string) {
	o.createDeployment()
	o.runScript(`kubectl create secret generic db -n $NS --from-literal=password=` + password + `
kubectl create configmap settings -n $NS --from-literal=hint=` + password + `
kubectl create service clusterip web -n $NS --tcp=80
kubectl create service clusterip peers -n $NS --clusterip=None
kubectl create serviceaccount web -n $NS
kubectl create role reader -n $NS --verb=get --resource=pods
kubectl create rolebinding reader -n $NS --role=reader --serviceaccount=$NS:web
kubectl create cronjob report -n $NS --image=report --schedule='0 0 29 2 *'`)
}

// testExportedManifests applies an export to the live objects, and to a cluster that has lost them.
func testExportedManifests(o *operator) {
	o.installApplication("first")
	o.createStatefulSet("{}")
	o.runScript("kubectl create job task -n $NS --image=task && kubectl run shell -n $NS --image=shell")
	o.waitForOutput("kubectl get pvc -n $NS -o name", "persistentvolumeclaim/data-db-0")
	export := "revctl get namespace/$NS --export --show-secrets --revision " + o.getRevision()
	const listNames = "kubectl get deploy,sts,job,cronjob,svc,pvc,sa,role,rolebinding,cm,secret -n $NS -o name"
	expectedNames := o.runScript(listNames)
	o.runScript(export + " -o json | kubectl apply -f -")

	o.runScript("kubectl delete namespace $NS")
	o.runScript(export + " | kubectl apply -f -")
	o.waitForOutput(listNames, expectedNames)
	require.Equal(o.t, "Zmlyc3Q=", o.getField("secret/db", "{.data.password}"))
	require.Equal(o.t, "None", o.getField("service/peers", "{.spec.clusterIP}"))
}

// testReinstalledNamespace gives the objects of a second installation the content of the first, and undoes that.
func testReinstalledNamespace(o *operator) {
	o.installApplication("first")
	o.runScript(`kubectl create configmap manual -n $NS
kubectl set image -n $NS deployment/web web=web:2
kubectl label namespace $NS installation=first
kubectl label service web -n $NS installation=first`)
	restore := "revctl restore namespace/$NS --yes --revision " + o.getRevision()
	o.runScript("kubectl delete namespace $NS && kubectl create namespace $NS")
	o.installApplication("second")
	const objects = "namespace/$NS deployment/web secret/db configmap/settings service/web rolebinding/reader"
	identitiesQuery := formatFieldQuery(objects,
		"{range .items[*]}{.metadata.uid} {.metadata.creationTimestamp} {.spec.clusterIP};{end}")
	identities, passwordQuery := o.runScript(identitiesQuery), formatFieldQuery("secret/db", "{.data.password}")
	o.requireFailure(restore, "--overwrite-recreated")

	output := o.runScript(restore + " --overwrite-recreated")
	require.Contains(o.t, output, "Plan: 1 create, 5 update")
	require.NotContains(o.t, output, "Modified again")
	require.Equal(o.t, "Zmlyc3Q=", o.runScript(passwordQuery))
	require.Equal(o.t, identities, o.runScript(identitiesQuery))
	o.waitForOutput(podImagesQuery, "web:2 web:2")
	o.runScript("kubectl annotate -n $NS " + objects + " validated=true --dry-run=server")
	require.Contains(o.t, o.runScript(restore+" --overwrite-recreated"), "Nothing to restore")

	o.runUndoCommand(output, "--wait 0")
	require.Equal(o.t, "c2Vjb25k", o.runScript(passwordQuery))
	require.Equal(o.t, identities, o.runScript(identitiesQuery))
	o.waitForOutput(podImagesQuery, "web:1 web:1")
}

// installStuckResource creates the CRD of kind, and its object "db", whose finalizer no controller removes. That
// object owns the Secret "owned". plural must be unique among the tests that share the control plane.
func (o *operator) installStuckResource(kind, plural string) {
	o.applyManifest(fmt.Sprintf(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition,
  metadata: {name: %[2]s.example.com},
  spec: {group: example.com, scope: Namespaced, names: {kind: %[1]s, plural: %[2]s},
    versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object}}}]}}`, kind, plural))
	o.waitForOutput("kubectl get "+plural+" -A -o name", "")
	o.applyManifest(fmt.Sprintf(
		`{apiVersion: example.com/v1, kind: %s, metadata: {name: db, finalizers: [example.com/drop-database]}}`, kind))
	o.applyManifest(fmt.Sprintf(`{apiVersion: v1, kind: Secret, stringData: {password: first}, metadata: {name: owned,
  ownerReferences: [{apiVersion: example.com/v1, kind: %s, name: db, uid: %s, blockOwnerDeletion: true}]}}`,
		kind, o.getField(plural+"/db", uidPath)))
}

const deletionMarksPath = "{.metadata.deletionTimestamp}{.metadata.deletionGracePeriodSeconds}"

// testStuckNamespace cancels the deletion of a Namespace that one finalizer holds, and undoes that.
func testStuckNamespace(o *operator) {
	o.installApplication("first")
	o.installStuckResource("Ledger", "ledgers")
	o.runScript("kubectl create secret generic revoked -n $NS && kubectl delete secret revoked -n $NS")
	const listNames = "kubectl get ledgers,deploy,cronjob,svc,sa,role,rolebinding,cm,secret -n $NS -o name"
	identitiesQuery := formatFieldQuery("namespace/$NS ledgers/db", "{.items[*].metadata.uid}")
	expectedNames, identities := o.runScript(listNames), o.runScript(identitiesQuery)
	waitUntilStuck := func() {
		o.waitForOutput(listNames, "ledger.example.com/db")
		o.waitForOutput(formatFieldQuery("ledgers/db", "{.metadata.deletionGracePeriodSeconds}"), "0")
	}
	o.runScript("kubectl delete namespace $NS --wait=false")
	waitUntilStuck()
	o.requireFailure("revctl undelete namespace/$NS --yes", "--cancel-deletion")

	output := o.runScript("revctl undelete namespace/$NS --cancel-deletion --yes")
	require.Contains(o.t, output, "example.com/drop-database is pending on "+o.namespace+"/ledgers.example.com/db")
	require.Contains(o.t, output, "No restored object was deleted again.")
	require.Equal(o.t, identities, o.runScript(identitiesQuery))
	require.Equal(o.t, `{"phase":"Active"} ["kubernetes"]`,
		o.getField("namespace/$NS", deletionMarksPath+"{.status} {.spec.finalizers}"))
	require.Equal(o.t, "example.com/drop-database",
		o.getField("ledgers/db", deletionMarksPath+"{.metadata.finalizers[*]}"))
	require.Equal(o.t, o.getField("ledgers/db", uidPath),
		o.getField("secret/owned", "{.metadata.ownerReferences[*].uid}"))
	o.waitForOutput(listNames, expectedNames)
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	o.runScript("kubectl annotate -n $NS namespace/$NS ledgers/db validated=true")
	require.Contains(o.t, o.runScript("revctl undelete namespace/$NS --cancel-deletion --yes"), "Nothing to undelete")

	o.runUndoCommand(output)
	waitUntilStuck()
	o.runScript(`kubectl patch ledgers/db -n $NS --type=merge -p '{"metadata": {"finalizers": null}}'
kubectl wait --for=delete namespace/$NS --timeout=2m`)
}

// testStuckOwner cancels a foreground deletion of a custom resource, and then the deletion of its CRD.
func testStuckOwner(o *operator) {
	o.installStuckResource("Vault", "vaults")
	uid := o.getField("vaults/db", uidPath)
	requireIntact := func() {
		require.Equal(o.t, uid+" example.com/drop-database",
			o.getField("vaults/db", deletionMarksPath+uidPath+" {.metadata.finalizers[*]}"))
		require.Equal(o.t, uid, o.getField("secret/owned", "{.metadata.ownerReferences[*].uid}"))
	}
	o.runScript("kubectl delete vaults/db -n $NS --cascade=foreground --wait=false")
	o.waitForOutput("kubectl get secrets -n $NS -o name", "")
	require.Contains(o.t, o.runScript("revctl undelete vaults/db -n $NS --cancel-deletion --yes"),
		"To undo: kubectl delete vaults.example.com/db --wait=false -n "+o.namespace)
	requireIntact()

	o.runScript("kubectl delete crd vaults.example.com --wait=false")
	o.waitForOutput(formatFieldQuery("vaults/db", "{.metadata.deletionGracePeriodSeconds}"), "0")
	o.runScript("revctl undelete crd/vaults.example.com --cancel-deletion --yes")
	requireIntact()
	require.Empty(o.t, o.getField("crd/vaults.example.com", deletionMarksPath+"{.metadata.finalizers}"))
	o.applyManifest(`{apiVersion: example.com/v1, kind: Vault, metadata: {name: second}}`)
}
