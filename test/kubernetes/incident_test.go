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
