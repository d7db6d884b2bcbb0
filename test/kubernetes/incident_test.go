package kubernetes

import (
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
