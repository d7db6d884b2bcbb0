package kubernetes

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"
)

// testPluginInterruption lets a quota refuse the creation of resource after the plan's dry runs.
func testPluginInterruption(plane *aggregatedPlane, admin *operator) {
	admin.runScript("kubectl create clusterrole quotas --verb=create --resource=resourcequotas")
	user := plane.newUser(admin, "editor", "edit", "quotas", historyRole)
	user.createDeployment()
	user.applyOwnedObject("ConfigMap", "settings", "deployment/web")
	user.applyManifest(`{apiVersion: v1, kind: Service, spec: {ports: [{port: 80}]}, metadata: {name: web,
  ownerReferences: [{apiVersion: apps/v1, kind: Deployment, name: web, uid: ` +
		user.getField("deployment/web", uidPath) + `}]}}`)
	user.runScript("kubectl delete deployment/web")
	user.waitForOutput("kubectl get cm/settings service/web --ignore-not-found -o name", "")
	for _, resource := range []string{"deployments.apps", "services"} {
		user.requireFailure(`rm -f ~/prompt; { until grep -qs -e Apply -e Error ~/prompt; do sleep 0.05; done
kubectl create quota full --hard=count/`+resource+`=0 >&2
kubectl wait quota/full --for=jsonpath=.status.hard >&2; echo yes; } |
kubectl rewind undelete deploy/web --wait 0 2>~/prompt || { cat ~/prompt; false; }`, "exceeded quota")
		admin.runScript("kubectl delete quota/full -n $NS")
	}
	user.waitForOutput("kubectl rewind undelete deploy/web --yes --wait 0 | grep -o 'Applied 1 change'",
		"Applied 1 change")
	for _, dependent := range []string{"configmap/settings", "service/web"} {
		require.Equal(user.t, user.getField("deployment/web", uidPath), user.getField(dependent, ownerUIDsPath))
	}
	require.Contains(user.t, user.runScript("kubectl rewind undelete deploy/web --yes"), "Nothing to undelete")
}

func testPluginUndoWithoutList(plane *aggregatedPlane, admin *operator) {
	admin.runScript(`kubectl create clusterrole one-update --verb=get,update --resource=cm --resource-name=granted
kubectl create configmap granted -n $NS --from-literal=color=blue`)
	user, revision := plane.newUser(admin, "named", "one-update", historyRole), admin.getRevision()
	admin.runScript(`kubectl patch cm/granted -n $NS -p '{"data": {"color": "red"}}'`)
	output := user.runScript("kubectl rewind restore cm/granted --yes --wait 0 --revision " + revision)
	user.runUndoCommand(output, "--wait 0")
	require.Equal(user.t, "red", user.getField("cm/granted", "{.data.color}"))
}

func testPluginPruneOfOwnPermission(plane *aggregatedPlane, admin *operator) {
	plane.newUser(admin, "owner", "admin")
	revision := admin.getRevision()
	user := plane.newUser(admin, "owner", historyRole)
	user.requireFailure("kubectl rewind restore --prune --yes --revision "+revision, "unable to finish or undo")
}

// testPluginLeftObject gives a Namespace an object that is older than it, as a forced finalization does.
func testPluginLeftObject(plane *aggregatedPlane, admin *operator) {
	admin.runScript("kubectl create configmap left -n $NS")
	revision := admin.getRevision()
	admin.runScript("revctl delete /registry/namespaces/$NS --yes && kubectl create namespace $NS")
	user := plane.newUser(admin, "editor", "edit", historyRole)
	user.runScript("kubectl label configmap/left color=red")
	for _, target := range []string{"cm/left", "cm --prune"} {
		user.requireFailure("kubectl rewind restore --yes "+target+" --revision "+revision, "you cannot read it")
	}
}

func testPluginMutation(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	user.runScript("kubectl run single --image=single && kubectl delete pod/single")
	admin.applyManifest(`{apiVersion: v1, kind: LimitRange, metadata: {name: defaults},
  spec: {limits: [{type: Container, default: {cpu: 1}}]}}`)
	require.Regexp(user.t, `stored "pod/single" with other values than planned in .*resources.limits.cpu`,
		user.runScript("kubectl rewind undelete pod/single --yes --wait 0 2>&1"))
}

func testPluginServerSideApply(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	applyData := func(data string) {
		user.runScript(`echo '{"apiVersion": "v1", "kind": "ConfigMap", "metadata": {"name": "settings"}, "data": {` +
			data + `}}' | kubectl apply --server-side --field-manager=helm -f -`)
		require.JSONEq(user.t, "{"+data+"}", user.getField("cm/settings", "{.data}"))
	}
	applyData(`"color": "blue", "size": "1"`)
	user.runScript("kubectl delete cm/settings && kubectl rewind undelete cm/settings --yes --wait 0")
	applyData(`"color": "red"`)
	revision := admin.getRevision()
	applyData(`"color": "green"`)
	user.runScript("kubectl rewind restore cm/settings --yes --wait 0 --revision " + revision)
	applyData(`"color": "black"`)
}

func testPluginLargeRequests(plane *aggregatedPlane, admin *operator) {
	const objectCount, valueBytes = 9, 1_000_000
	user := plane.newUser(admin, "editor", "edit", historyRole)
	user.runScript(fmt.Sprintf(`head -c %d /dev/zero | tr '\0' x > ~/value
for index in $(seq %d); do kubectl create configmap large-$index --from-file ~/value; done`, valueBytes, objectCount))
	page := user.runScript(`printf '{"key": "%s", "rangeEnd": "AA=="}' "$(printf /registry/configmaps/ | base64)" |
kubectl create --raw ` + queryPath + `Range -f - | grep -o '"value"' | wc -l`)
	require.Equal(user.t, "6", page, "kube-root-ca.crt, and the values that reach 4 MiB")
	user.runScript("kubectl delete configmaps --all")
	require.Contains(user.t, user.runScript("kubectl rewind undelete configmaps --dry-run"),
		fmt.Sprintf("Plan: %d create", objectCount))

	var writes []string
	for index := range 200 {
		writes = append(writes, fmt.Sprintf(`{"key": "/registry/roles/$NS/%d", "revision": $REVISION}`, index))
	}
	user.requireFailure("REVISION="+admin.getRevision()+"\nkubectl create -f - --raw "+queryPath+
		"CheckDependencies <<EOF\n"+`{"writes": [`+strings.Join(writes, ",")+"]}\nEOF", "name fewer objects")
}

func testPluginRepeatedJob(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	user.applyManifest(`{apiVersion: batch/v1, kind: Job, metadata: {name: report}, spec: {suspend: true,
  template: {spec: {restartPolicy: Never, containers: [{name: web, image: web}]}}}}`)
	restore := "kubectl rewind restore jobs --yes --wait 0 --revision " + admin.getRevision()
	user.runScript("kubectl delete job/report && " + restore)
	require.Contains(user.t, user.runScript(restore), "Nothing to restore")
}

// testPluginUnservedVersion creates, updates and deletes objects that are stored in a version that is not served.
func testPluginUnservedVersion(plane *aggregatedPlane, admin *operator) {
	admin.applyManifest(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition,
  metadata: {name: gizmos.example.com},
  spec: {group: example.com, scope: Namespaced, names: {kind: Gizmo, plural: gizmos}, versions: [
    {name: v1beta1, served: false, storage: true,
      schema: {openAPIV3Schema: {type: object, properties: {legacy: {type: string}}}}},
    {name: v1, served: true, storage: false, schema: {openAPIV3Schema: {type: object}}}]}}`)
	admin.waitForOutput("kubectl get gizmos -A -o name", "")
	admin.runScript("kubectl create clusterrole gizmos --verb='*' --resource=gizmos.example.com")
	user := plane.newUser(admin, "editor", "gizmos", historyRole)
	createGizmo := func(name string) {
		admin.applyManifest(`{apiVersion: example.com/v1, kind: Gizmo, metadata: {name: ` + name + `}}`)
	}
	createGizmo("deleted")
	createGizmo("updated")
	revision := admin.getRevision()
	createGizmo("created")
	admin.runScript("kubectl delete -n $NS gizmo/deleted && kubectl label -n $NS gizmo/updated color=red")
	user.runScript("kubectl rewind restore gizmos --prune --yes --wait 0 --revision " + revision)
	require.Equal(user.t, "deleted updated",
		admin.getField("gizmos", "{.items[*].metadata.name}{.items[*].metadata.labels.color}"))

	admin.runScript(`revctl put /registry/example.com/gizmos/$NS/legacy '{"apiVersion": "example.com/v1beta1", "kind": "Gizmo",
"legacy": "kept", "metadata": {"name": "legacy", "namespace": "'$NS'", "uid": "legacy"}}' --yes
kubectl delete -n $NS gizmo/legacy`)
	user.requireFailure("kubectl rewind undelete gizmo/legacy --yes", `unknown field "legacy"`)
}

// testPluginAdoptionAfterPlan gives an older object to a pruned one between the plan and its confirmation. The user
// cannot read Secrets.
func testPluginAdoptionAfterPlan(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	user.runScript("kubectl create configmap older && kubectl create secret generic older")
	revision := admin.getRevision()
	user.runScript("kubectl create configmap owner")
	patch := `{"metadata": {"ownerReferences": [{"apiVersion": "v1", "kind": "ConfigMap", "name": "owner", "uid": "` +
		user.getField("cm/owner", uidPath) + `"}]}}`
	for dependent, expectedText := range map[string]string{
		"cm/older": "would delete configmap/older", "secret/older": "dependents that you cannot read",
	} {
		user.requireFailure(`rm -f ~/prompt
{ until grep -qs -e Apply -e Error ~/prompt; do sleep 0.05; done; kubectl patch `+dependent+` -p '`+patch+`' >&2; echo yes; } |
kubectl rewind restore cm/owner --prune --revision `+revision+` 2>~/prompt || { cat ~/prompt; false; }`, expectedText)
		user.runScript("kubectl get cm/owner && kubectl patch " + dependent + ` -p '{"metadata": {"ownerReferences": null}}'`)
	}
}
