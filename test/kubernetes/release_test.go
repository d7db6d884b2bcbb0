package kubernetes

import (
	"github.com/stretchr/testify/require"
)

// testBadRelease undoes an upgrade of namespaced and cluster-scoped objects, but not a later hotfix.
func testBadRelease(o *operator) {
	const filter = " -n $NS -l 'app.kubernetes.io/instance in (shop)' --exclude cm/limits"
	o.createDeployment()
	o.runScript(`kubectl create configmap limits -n $NS --from-literal=rate=1
kubectl create configmap legacy -n $NS
kubectl create clusterrole $NS-old --verb=get --resource=pods
kubectl label -n $NS cm/limits cm/legacy clusterrole/$NS-old app.kubernetes.io/instance=shop`)
	const listRelease = "kubectl get -n $NS deploy,cm,clusterrole -l app.kubernetes.io/instance=shop -o name"
	revision, oldRelease := o.getRevision(), o.runScript(listRelease)
	o.runScript(`kubectl set image -n $NS deployment/web web=web:bad
kubectl delete clusterrole $NS-old
kubectl create clusterrole $NS-new --verb=get --resource=secrets
kubectl label -n $NS deployment/web clusterrole/$NS-new app.kubernetes.io/instance=shop
kubectl label -n $NS cm/legacy app.kubernetes.io/instance-
kubectl patch -n $NS cm/limits -p '{"data": {"rate": "2"}}'
kubectl create configmap hotfix -n $NS --from-literal=rate=3`)
	o.waitForOutput(podImagesQuery, "web:bad web:bad")
	badRelease := o.runScript(listRelease)
	for _, command := range []string{"changes", "diff --from " + revision} {
		output := o.runScript("revctl " + command + filter)
		require.Contains(o.t, output, "clusterrole/"+o.namespace+"-new")
		require.Contains(o.t, output, "configmap/legacy")
		require.NotRegexp(o.t, "limits|hotfix|replicaset", output)
	}

	output := o.runScript("revctl restore --prune --yes --revision " + revision + filter)
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	require.Equal(o.t, oldRelease, o.runScript(listRelease))
	require.Equal(o.t, "2 3", o.getField("cm/limits cm/hotfix", "{.items[*].data.rate}"))
	o.runUndoCommand(output)
	o.waitForOutput(podImagesQuery, "web:bad web:bad")
	require.Equal(o.t, badRelease, o.runScript(listRelease))
}

// testExpiredDeletion undeletes a Namespace and a CRD whose deletions are neither in the backup nor in the window.
func testExpiredDeletion(o *operator) {
	o.createDeployment()
	o.applyManifest(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: archives.example.com},
  spec: {group: example.com, scope: Namespaced, names: {kind: Archive, plural: archives},
    versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object}}}]}}`)
	o.waitForOutput("kubectl get archives -A -o name", "")
	o.applyManifest(`{apiVersion: example.com/v1, kind: Archive, metadata: {name: first}}`)
	o.applyManifest(formatService("web", 30077, "10.96.7.7"))
	o.runScript("kubectl create secret generic db -n $NS --from-literal=password=secret")
	const objects, template = "namespace/$NS deployment/web secret/db service/web archive/first", "{.items[*].metadata.uid}{.items[*].data}"
	expected := o.getField(objects, template)
	o.runScript(`revctl snapshot save - | cat > backup
kubectl delete namespace/$NS
kubectl delete crd/archives.example.com
revctl purge --all --yes`)
	o.requireFailure("revctl undelete namespace/$NS --yes", "not found")
	o.requireFailure("revctl undelete namespace/$NS --from-backup backup --yes", "archives.example.com does not exist")

	o.requireFailure("revctl undelete namespace/$NS --from-backup backup --exclude archives --yes", "1 open choice")

	o.runScript(`revctl undelete namespace/$NS --from-backup backup --exclude archives --allow-unchecked --yes --wait 0
revctl undelete crd/archives --from-backup backup --yes`)
	o.waitForOutput(formatFieldQuery(objects, template)+" | sed -E 's/"+uidSuffixPattern.String()+"//g'", trimUIDSuffixes(expected))
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	o.requireFailure("kubectl create service nodeport other -n $NS --tcp=80 --node-port=30077", "already allocated")
}
