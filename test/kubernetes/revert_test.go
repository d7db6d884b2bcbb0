package kubernetes

import (
	"path/filepath"
	"regexp"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const deploymentTemplate = "{.spec.replicas} {.spec.template.spec.containers[0].image} " +
	"{.spec.template.spec.containers[0].env[*].name}"

// findLastChange returns the revision of the first row that revctl changes lists for object.
func (o *operator) findLastChange(object string) string {
	output := o.runScript("revctl changes -n $NS " + object)
	return regexp.MustCompile(`(?m)^\d+`).FindString(output)
}

// testRevertedChange undoes one kubectl apply, and keeps a later one and a scale-up.
func testRevertedChange(o *operator) {
	applyDeployment := func(image, variables string) {
		o.applyManifest(`{apiVersion: apps/v1, kind: Deployment, metadata: {name: web},
  spec: {strategy: {type: Recreate}, selector: {matchLabels: {app: web}},
    template: {metadata: {labels: {app: web}}, spec: {containers: [{name: web, image: "` + image + `",
      env: [` + variables + `]}]}}}}`)
	}
	applyDeployment("web:1", "{name: REMOVED}")
	restore := "revctl restore deploy/web -n $NS --yes --wait 0 --revision " + o.getRevision()
	applyDeployment("web:bad", "{name: BAD}")
	revert := "revctl revert --yes " + o.findLastChange("deploy/web")
	applyDeployment("web:bad", "{name: BAD}, {name: LATER}")
	o.runScript("kubectl scale -n $NS deployment/web --replicas=3")

	output := o.runScript(revert)
	require.Contains(o.t, output, `spec.template.spec.containers[web].image: "web:bad" -> "web:1"`)
	require.NotContains(o.t, output, "Modified again")
	require.Equal(o.t, "3 web:1 REMOVED LATER", o.getField("deployment/web", deploymentTemplate))
	o.waitForOutput(podImagesQuery, "web:1 web:1 web:1")
	require.Contains(o.t, o.runScript(revert), "Nothing to revert")
	o.runUndoCommand(output, "--wait 0")
	require.Equal(o.t, "3 web:bad BAD LATER", o.getField("deployment/web", deploymentTemplate))

	o.runScript("kubectl set image -n $NS deployment/web web=web:hotfix")
	o.requireFailure(revert, "spec.template.spec.containers[web].image has been changed again")
	o.runScript(revert + " --wait 0 --keep 'spec.template.spec.containers[web].image'")
	require.Equal(o.t, "3 web:hotfix REMOVED LATER", o.getField("deployment/web", deploymentTemplate))
	// kubectl removes only what its annotation lists.
	applyDeployment("web:2", "{name: NEXT}")
	require.Equal(o.t, "3 web:2 NEXT", o.getField("deployment/web", deploymentTemplate))
	o.runScript(restore + " --keep spec.replicas")
	require.Equal(o.t, "3 web:1 REMOVED", o.getField("deployment/web", deploymentTemplate))
}

// testRevertedCustomResource merges a list by the keys of its schema, and reverts a creation and a deletion.
func testRevertedCustomResource(o *operator) {
	o.applyManifest(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition,
  metadata: {name: routes.example.com},
  spec: {group: example.com, scope: Namespaced, names: {kind: Route, plural: routes},
    versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object, properties: {hosts:
      {type: array, x-kubernetes-list-type: map, x-kubernetes-list-map-keys: [host],
       items: {type: object, required: [host], properties: {host: {type: string}, port: {type: integer}}}}}}}}]}}`)
	o.waitForOutput("kubectl get routes -A -o name", "")
	applyRoute := func(hosts string) {
		o.applyManifest(`{apiVersion: example.com/v1, kind: Route, metadata: {name: web}, hosts: [` + hosts + `]}`)
	}
	applyRoute("{host: a, port: 1}, {host: b, port: 1}")
	o.createDeployment()
	o.runScript("kubectl create configmap created -n $NS && kubectl delete -n $NS deployment/web")
	applyRoute("{host: a, port: 2}, {host: b, port: 1}")
	revisions := o.findLastChange("cm/created") + ".." + o.getRevision()
	applyRoute("{host: c, port: 3}, {host: a, port: 2}, {host: b, port: 3}")
	o.waitForOutput("kubectl get -n $NS replicasets,pods -o name", "")
	o.runScript("kubectl create configmap later -n $NS && revctl revert --yes --wait 0 -n $NS " + revisions)
	require.Equal(o.t, "c=3 a=1 b=3", o.getField("route/web", "{range .hosts[*]}{.host}={.port} {end}"))
	require.Equal(o.t, "kube-root-ca.crt later", o.getField("configmaps", "{.items[*].metadata.name}"))
	o.waitForOutput(podImagesQuery, "web:1 web:1")
}

// testHelmRelease undoes an upgrade, an uninstall and an interrupted upgrade, and lets Helm continue after each.
func testHelmRelease(o *operator) {
	clustertest.FindTool(o.t, "helm")
	chart, err := filepath.Abs("testdata/chart")
	require.NoError(o.t, err)
	upgrade := "helm upgrade --install web " + chart + " -n $NS --set version="
	const revert = "revctl revert --helm-release web -n $NS --yes --wait 0 "
	requireVersion := func(version, expectedHistory string) {
		o.t.Helper()
		const expected = "3 web:# ONLY_#\npassword-#\nconfigmap/only-#\nclusterrole/#\n#\nimage: \"web:#\"\n"
		require.Equal(o.t, strings.ReplaceAll(expected, "#", version)+expectedHistory,
			o.runScript(formatFieldQuery("deployment/web", deploymentTemplate)+`; echo
`+formatFieldQuery("secret/db", "{.data.password}")+` | base64 -d; echo
kubectl get configmaps -n $NS -o name | grep only
kubectl get clusterroles -o name | sed -n "s|.*/$NS-|clusterrole/|p"
kubectl get serviceaccount/$NS -n kube-public -o jsonpath='{.metadata.labels.version}'; echo
helm get manifest web -n $NS | grep -o 'image: .*'
helm history web -n $NS -o yaml | sed -n 's/^ *status: //p' | xargs`))
	}
	o.runScript(upgrade + "1 && " + upgrade + "2")
	middle := o.findLastChange("deploy/web")
	o.runScript("kubectl scale -n $NS deployment/web --replicas=3 && kubectl create configmap hotfix -n $NS")
	require.NotContains(o.t, o.runScript("revctl changes --helm-release web -n $NS"), "hotfix")

	output := o.runScript(revert)
	require.Contains(o.t, output, `data.password: "***" -> "***"`)
	requireVersion("1", "deployed")
	o.waitForOutput(podImagesQuery, "web:1 web:1 web:1")
	require.Contains(o.t, o.runScript(revert), "Nothing to revert")
	o.runUndoCommand(output, "--wait 0")
	requireVersion("2", "superseded deployed")
	o.runScript(revert + middle + " && " + upgrade + "3")
	requireVersion("3", "superseded deployed")
	o.requireFailure(revert+middle, "the release has been changed again")
	o.requireFailure(revert+middle+" --skip-conflicts", "would not describe the objects")
	require.Contains(o.t, o.runScript("revctl revert deploy/web -n $NS --dry-run 2>&1"), "--helm-release web -n ")

	o.runScript("helm uninstall web -n $NS")
	o.waitForOutput("kubectl get -n $NS replicasets,pods -o name", "")
	o.requireFailure("revctl undelete --helm-release web -n $NS", "revert --helm-release")
	o.runScript(revert)
	requireVersion("3", "superseded deployed")

	// No Pod becomes ready, so this upgrade stays pending.
	o.runScript(upgrade + `4 --wait >/dev/null 2>&1 &
while kubectl get -n $NS clusterrole/$NS-3 cm/only-3 --ignore-not-found -o name | grep -q .; do sleep 0.1; done
kill -9 $!`)
	o.requireFailure(upgrade+"5", "another operation")
	o.runScript(revert + " && " + upgrade + "5")
	requireVersion("5", "superseded superseded deployed")

	// That revision is in the middle of the upgrade, so the restore begins before it.
	o.runScript(upgrade + "6")
	middle = o.findLastChange("deploy/web")
	o.runScript("kubectl scale -n $NS deployment/web --replicas=1 && " + upgrade + "7")
	o.runScript("revctl restore --helm-release web -n $NS --yes --wait 0 --revision " + middle)
	requireVersion("5", "superseded superseded deployed")
	o.runScript("kubectl get -n $NS configmap/hotfix")
}
