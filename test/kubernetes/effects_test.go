package kubernetes

import (
	"fmt"

	"github.com/stretchr/testify/require"
)

// The cases in this file check what the control plane does with a restored object.

func testReassignedPodCIDR(o *operator) {
	const manifest = `{apiVersion: v1, kind: Node, metadata: {name: %s}, spec: {podCIDR: 10.244.7.0/24}}`
	o.applyManifest(fmt.Sprintf(manifest, "first"))
	o.runScript("kubectl delete node/first")
	o.applyManifest(fmt.Sprintf(manifest, "second"))
	o.requireFailure("revctl undelete node/first --yes --wait 0", "Pod CIDR 10.244.7.0/24 now belongs to node/second")

	o.runScript("kubectl delete node/second && revctl undelete node/first --yes --wait 0")
	require.Equal(o.t, "10.244.7.0/24", o.getField("node/first", "{.spec.podCIDR}"))
}

// testDaemonSetRollout uses the strategy OnDelete to keep the bad Pod until the next rollout, as a slow rollback would.
func testDaemonSetRollout(o *operator) {
	o.applyManifest(`{apiVersion: v1, kind: List, items: [
  {apiVersion: v1, kind: Node, metadata: {name: agent, labels: {app: agent}}},
  {apiVersion: apps/v1, kind: DaemonSet, metadata: {name: agent}, spec: {selector: {matchLabels: {app: agent}}, updateStrategy: {type: OnDelete},
    template: {metadata: {labels: {app: agent}},
      spec: {nodeSelector: {app: agent}, tolerations: [{operator: Exists}], containers: [{name: main, image: good}]}}}}]}`)
	o.waitForOutput(podImagesQuery, "good")
	revision := o.getRevision()
	o.runScript("kubectl set image -n $NS ds/agent main=bad")
	o.waitForOutput(formatFieldQuery("ds/agent", "{.status.observedGeneration}"), "2")
	o.runScript("kubectl delete pods -n $NS --all")
	o.waitForOutput(podImagesQuery, "bad")

	o.runScript("revctl restore ds/agent -n $NS --yes --wait 0 --revision " + revision)
	o.runScript(`kubectl set image -n $NS ds/agent main=fixed
kubectl patch -n $NS ds/agent -p '{"spec": {"updateStrategy": {"type": "RollingUpdate"}}}'`)
	o.waitForOutput(podImagesQuery, "fixed")
}

func testAppliedFinalizer(o *operator) {
	const apply = `kubectl apply -n $NS --server-side --field-manager=%s -f - <<EOF
# YAML
{apiVersion: v1, kind: ConfigMap, metadata: {name: settings, %s}, %s}
EOF`
	o.runScript(fmt.Sprintf(apply, "deployer", "", "data: {color: blue}"))
	revision := o.getRevision()
	o.runScript(fmt.Sprintf(apply, "controller", "finalizers: [example.com/cleanup]", ""))
	o.runScript(fmt.Sprintf(apply, "deployer", "", "data: {color: red}"))

	o.runScript("revctl restore cm/settings -n $NS --yes --wait 0 --revision " + revision)
	const template = "{.data.color} {.metadata.finalizers[*]}"
	require.Equal(o.t, "blue example.com/cleanup", o.getField("cm/settings", template))
	o.runScript(fmt.Sprintf(apply, "controller", "", ""))
	require.Equal(o.t, "blue", o.getField("cm/settings", template))
}

func testRevokedTokens(o *operator) {
	o.applyManifest(`{apiVersion: v1, kind: List, items: [{apiVersion: v1, kind: ServiceAccount, metadata: {name: robot}},
  {apiVersion: v1, kind: Secret, type: kubernetes.io/service-account-token,
   metadata: {name: robot, annotations: {kubernetes.io/service-account.name: robot}}}]}`)
	// No token is used before the deletion, because the API server caches a successful authentication.
	oldToken := o.runScript("kubectl create token robot -n $NS")
	o.waitForOutput(formatFieldQuery("secret/robot", "{.data.token}")+" | base64 -d | cut -c 1-2", "ey")
	revision := o.getRevision()
	o.runScript("kubectl delete sa/robot -n $NS")
	o.waitForOutput("kubectl get secrets -n $NS -o name", "")

	const authenticate = "kubectl auth whoami -o jsonpath='{.status.userInfo.username}' --token "
	userName := "system:serviceaccount:" + o.namespace + ":robot"
	output := o.runScript("revctl undelete -n $NS --yes --wait 0")
	o.waitForOutput(authenticate+"$(kubectl create token robot -n $NS)", userName)
	o.requireFailure(authenticate+oldToken, "Unauthorized")
	require.Regexp(o.t, "skip .* secret/robot .* --revive-credentials", output)

	o.runScript("kubectl delete sa/robot -n $NS && revctl restore -n $NS --yes --wait 0 --revive-credentials --revision " + revision)
	o.waitForOutput(authenticate+oldToken, userName)
}

func testTokenBoundToSecret(o *operator) {
	const createToken = "kubectl create token default -n $NS --bound-object-kind Secret --bound-object-name anchor"
	const authenticate = "kubectl auth whoami -o jsonpath='{.status.userInfo.username}' --token "
	o.runScript("kubectl create secret generic anchor -n $NS")
	oldToken := o.runScript(createToken)
	o.runScript("kubectl delete secret/anchor -n $NS && revctl undelete secret/anchor -n $NS --yes --wait 0")
	o.waitForOutput(authenticate+"$("+createToken+")", "system:serviceaccount:"+o.namespace+":default")
	o.requireFailure(authenticate+oldToken, "Unauthorized")
}

// testObjectsOwnedByCustomResource undeletes a CRD, whose deletion the garbage collector extended to other types.
func testObjectsOwnedByCustomResource(o *operator) {
	o.applyManifest(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: databases.owners.example.com},
  spec: {group: owners.example.com, scope: Namespaced, names: {kind: Database, plural: databases},
    versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object}}}]}}`)
	o.waitForOutput("kubectl get databases -A -o name", "")
	// The garbage collector finds a new type within 30 s. It then removes the finalizer of a foreground deletion.
	const manifest = `{apiVersion: owners.example.com/v1, kind: Database, metadata: {name: db}}`
	o.applyManifest(manifest)
	o.runScript("kubectl delete database/db -n $NS --cascade=foreground")
	o.applyManifest(manifest)
	for _, kind := range []string{"Secret", "ConfigMap"} {
		o.applyManifest(`{apiVersion: v1, kind: ` + kind + `, metadata: {name: db, ownerReferences: [
  {apiVersion: owners.example.com/v1, kind: Database, name: db, controller: true, uid: ` + o.getField("database/db", uidPath) + `}]}}`)
	}
	uidsQuery := formatFieldQuery("secret/db configmap/db --ignore-not-found", "{.items[*].metadata.uid}{.metadata.uid}")
	expectedUIDs := o.runScript(uidsQuery)
	o.runScript("kubectl delete crd/databases.owners.example.com")
	o.waitForOutput(uidsQuery, "")

	require.Contains(o.t, o.runScript("revctl undelete crd/databases.owners.example.com --yes"), "serve its CRD")
	require.Regexp(o.t, `(?s)update .*acceptedNames.categories.*restore`,
		o.runScript("revctl history crd/databases.owners.example.com --limit 2"))
	require.Equal(o.t, trimUIDSuffixes(expectedUIDs), trimUIDSuffixes(o.runScript(uidsQuery)))
}

// testFinishedJob restores a Job to a revision before it finished.
func testFinishedJob(o *operator) {
	o.runScript("kubectl create job migration -n $NS --image=migration")
	o.waitForOutput(podImagesQuery, "migration")
	restore := "revctl restore job/migration -n $NS --yes --wait 0 --revision " + o.getRevision()
	o.runScript(`kubectl patch -n $NS $(kubectl get pods -n $NS -o name) --subresource=status -p '{"status": {"phase": "Succeeded"}}'`)
	completionQuery := formatFieldQuery("job/migration", `{.status.conditions[?(@.type=="Complete")].status}`)
	o.waitForOutput(completionQuery, "True")
	o.runScript("kubectl delete job/migration -n $NS")
	o.waitForOutput(podImagesQuery, "")

	o.runScript(restore)
	require.Equal(o.t, "True", o.runScript(completionQuery))
	o.runScript("kubectl delete job/migration -n $NS && " + restore + " --repeat-work")
	require.Empty(o.t, o.runScript(completionQuery))
}

// testScheduledPod undeletes a Pod without a controller. Its node's resources and its IP were released.
func testScheduledPod(o *operator) {
	o.applyManifest(`{apiVersion: v1, kind: List, items: [{apiVersion: v1, kind: Node, metadata: {name: worker}},
  {apiVersion: v1, kind: Pod, metadata: {name: pinned}, spec: {nodeName: worker, containers: [{name: web, image: web}]}},
  {apiVersion: v1, kind: Pod, metadata: {name: scheduled}, spec: {containers: [{name: web, image: web}]}}]}`)
	const schedule = `echo '{"apiVersion": "v1", "kind": "Binding", "metadata": {"name": "scheduled"}, "target": {"name": "worker"}}' | kubectl create -n $NS -f -
kubectl patch -n $NS pod/scheduled --subresource=status -p '{"status": {"phase": "Running", "podIP": "10.244.8.2"}}'`
	o.runScript(schedule + " && kubectl delete pods -n $NS --all --force")

	o.runScript("revctl undelete pods -n $NS --yes --wait 0")
	require.Equal(o.t, "Pending", o.getField("pod/scheduled", "{.status.phase}{.status.podIP}{.spec.nodeName}"))
	require.Equal(o.t, "worker", o.getField("pod/pinned", "{.spec.nodeName}"))
	o.runScript(schedule)
}

func testAllocatedDevice(o *operator) {
	o.applyManifest(`{apiVersion: resource.k8s.io/v1, kind: ResourceClaim, metadata: {name: gpu},
  spec: {devices: {requests: [{name: gpu, exactly: {deviceClassName: gpu}}]}}}`)
	const allocate = `kubectl patch -n $NS resourceclaim/gpu --subresource=status --type=merge \
  -p '{"status": {"allocation": {"devices": {"results": [{"request": "gpu", "driver": "example.com", "pool": "worker", "device": "%s"}]}}}}'`
	o.runScript(fmt.Sprintf(allocate, "gpu-0") + " && kubectl delete resourceclaim/gpu -n $NS")

	o.runScript("revctl undelete resourceclaim/gpu -n $NS --yes --wait 0")
	require.Empty(o.t, o.getField("resourceclaim/gpu", "{.status.allocation}"))
	o.runScript(fmt.Sprintf(allocate, "gpu-1"))
}
