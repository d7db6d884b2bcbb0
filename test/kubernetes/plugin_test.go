package kubernetes

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const (
	historyRole       = "revstore:history-reader"
	secretHistoryRole = "secret-history"
	queryPath         = "/apis/rewind.revstore.io/v1alpha1/namespaces/$NS/historyqueries/"
)

func TestKubectlRewind(t *testing.T) {
	t.Parallel()
	plane := startAggregatedPlane(t, clustertest.StartCluster(t, localcluster.Config{MemberCount: 1, TLS: true}))
	(&operator{t: t, plane: plane.controlPlane, namespace: "default"}).applyManifest(
		`{apiVersion: rbac.authorization.k8s.io/v1, kind: ClusterRole, metadata: {name: ` + secretHistoryRole + `},
  rules: [{apiGroups: [rewind.revstore.io], resources: [secrethistories], verbs: [get]}]}`)
	// It ends the window early, so it precedes the other cases.
	t.Run("Archive", func(t *testing.T) { testPluginArchive(plane, plane.newOperator(t)) })
	for name, test := range map[string]func(*aggregatedPlane, *operator){
		"BadUpdate": testPluginBadUpdate, "Prune": testPluginPrune, "Owners": testPluginOwners,
		"Refusals": testPluginRefusals, "CustomResource": testPluginCustomResource, "Isolation": testPluginIsolation,
		"ObjectPermissions": testPluginObjectPermissions, "Secrets": testPluginSecrets,
		"ReusedNamespace": testPluginReusedNamespace, "UndeletedNamespace": testPluginUndeletedNamespace,
		"ConcurrentChange": testPluginConcurrentChange, "Workloads": testPluginWorkloads,
		"Escalation": testPluginEscalation, "Interruption": testPluginInterruption, "Mutation": testPluginMutation,
		"UndoWithoutList": testPluginUndoWithoutList, "PruneOfOwnPermission": testPluginPruneOfOwnPermission,
		"LeftObject": testPluginLeftObject, "ServerSideApply": testPluginServerSideApply,
		"LargeRequests": testPluginLargeRequests, "RepeatedJob": testPluginRepeatedJob,
		"UnservedVersion": testPluginUnservedVersion, "AdoptionAfterPlan": testPluginAdoptionAfterPlan,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(plane, plane.newOperator(t))
		})
	}
}

func testPluginArchive(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	user.runScript(`kubectl create configmap settings --from-literal=color=blue && kubectl create secret generic db
kubectl delete configmap/settings secret/db && kubectl create configmap later`)
	revision := admin.getRevision()
	admin.waitUntilArchived(revision)
	admin.runScript("revctl purge --yes --revision " + revision)
	admin.requireFailure("revctl history configmap/settings -n $NS", "not found")

	output := user.runScript("kubectl rewind history")
	require.Regexp(user.t, `(?s)delete .*configmap/settings.*create .*configmap/settings`, output)
	require.NotContains(user.t, output, "secret/")
	user.runScript("kubectl rewind undelete configmap/settings --yes --wait 0")
	require.Equal(user.t, "blue", user.getField("configmap/settings", "{.data.color}"))
}

func testPluginBadUpdate(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	user.createDeployment()
	revision := admin.getRevision()
	user.runScript("kubectl set image deployment/web web=web:bad")
	user.waitForOutput(podImagesQuery, "web:bad web:bad")

	period := " --from " + revision + " --to " + admin.getRevision()
	for _, command := range []string{
		"history deploy/web --hide-status", "changes deployments -o json", "diff deploy web" + period,
	} {
		require.Equal(user.t, admin.runScript("revctl "+command+" -n $NS"), user.runScript("kubectl rewind "+command))
	}
	require.Regexp(user.t, `update .* deployment/web .* kubectl-set`, user.runScript("kubectl rewind changes -n $NS"))
	user.requireFailure("kubectl rewind history deploy/absent", "not found")
	user.requireFailure("kubectl rewind restore deploy/web --revision 99999999", "a future revision")
	user.requireFailure("kubectl rewind undelete deploy/web --raw", "--raw needs access to the store")

	restore := "kubectl rewind restore deploy/web --revision " + revision
	require.Contains(user.t, user.getAllOutput(restore+" --dry-run"), "the writes are not atomic")
	require.Equal(user.t, "web:bad", user.getField("deploy/web", "{"+imagePath+"}"))
	output := user.runScript(restore + " --yes --wait 500ms")
	require.NotContains(user.t, output, "Modified again")
	user.waitForOutput(podImagesQuery, "web:1 web:1")
	require.Regexp(
		user.t,
		`update .* kubectl-rewind +spec.template`,
		user.runScript("kubectl rewind history deploy/web"),
	)
	user.runUndoCommand(output, "--wait 0")
	user.waitForOutput(podImagesQuery, "web:bad web:bad")
	user.runScript("kubectl scale deployment/web --replicas=3 && " + restore + " --keep spec.replicas --yes --wait 0")
	user.waitForOutput(podImagesQuery, "web:1 web:1 web:1")
}

func testPluginPrune(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	user.runScript(`kubectl create configmap changed --from-literal=color=blue && kubectl create configmap deleted
kubectl create service clusterip web --tcp=80`)
	revision, address := admin.getRevision(), user.getField("service/web", "{.spec.clusterIP}")
	user.runScript(`kubectl patch configmap/changed -p '{"data": {"color": "red"}}'
kubectl delete configmap/deleted service/web && kubectl create configmap added`)
	const query = "configmaps,services --field-selector metadata.name!=kube-root-ca.crt"
	const template = "{range .items[*]}{.metadata.name}:{.data.color}{.spec.clusterIP} {end}"

	user.runScript("kubectl rewind restore --prune --dry-run --revision " + revision)
	require.Equal(user.t, "added: changed:red", user.getField(query, template))
	output := user.runScript("kubectl rewind restore --prune --yes --wait 0 --revision " + revision)
	require.Contains(user.t, output, "Applied 4 changes")
	require.Equal(user.t, "changed:blue deleted: web:"+address, user.getField(query, template))
	user.runUndoCommand(output, "--wait 0")
	require.Equal(user.t, "added: changed:red", user.getField(query, template))

	admin.runScript("kubectl create service clusterip holder -n default --tcp=80 --clusterip " + address)
	output = user.runScript("kubectl rewind undelete service/web --yes --wait 0 2>&1")
	require.Contains(user.t, output, "gets a new cluster IP")
	require.NotContains(user.t, output, "holder")
	require.NotContains(user.t, []string{address, ""}, user.getField("service/web", "{.spec.clusterIP}"))
}

// applyOwnedObject creates an object without content, whose only owner is owner.
func (o *operator) applyOwnedObject(kind, name, owner string) {
	reference := o.getField(
		owner,
		"apiVersion: {.apiVersion}, kind: {.kind}, name: {.metadata.name}, uid: {.metadata.uid}",
	)
	o.applyManifest(
		fmt.Sprintf("{apiVersion: v1, kind: %s, metadata: {name: %s, ownerReferences: [{%s}]}}", kind, name, reference),
	)
}

func testPluginOwners(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	trusted := plane.newUser(admin, "trusted", "edit", historyRole, secretHistoryRole)
	user.createDeployment()
	user.applyOwnedObject("ConfigMap", "settings", "deployment/web")
	user.applyOwnedObject("Secret", "password", "configmap/settings")
	oldUID := user.getField("deployment/web", uidPath)
	user.runScript("kubectl delete deployment/web")
	const listObjects = "kubectl get deploy/web configmap/settings secret/password --ignore-not-found -o name"
	user.waitForOutput(listObjects+" && kubectl get replicasets -o name", "")

	output := user.getAllOutput("kubectl rewind undelete deploy/web --yes --skip-conflicts")
	require.Contains(
		user.t,
		output,
		"that you cannot read; an administrator can run: revctl undelete deployment/web -n "+user.namespace,
	)
	require.NotContains(user.t, output, "password")
	require.Empty(user.t, user.runScript(listObjects))

	output = trusted.runScript("kubectl rewind undelete deploy/web --yes --wait 1s")
	require.Contains(user.t, output, "Applied 3 changes")
	require.Contains(user.t, output, "No restored object was deleted again")
	require.NotEqual(user.t, oldUID, user.getField("deployment/web", uidPath))
	require.Equal(user.t, user.getField("deployment/web", uidPath), user.getField("configmap/settings", ownerUIDsPath))
	require.Equal(user.t, user.getField("configmap/settings", uidPath), user.getField("secret/password", ownerUIDsPath))
	user.waitForOutput(podImagesQuery, "web:1 web:1")
	user.requireFailure("kubectl rewind undelete deploy/web --yes", "that you cannot read")

	// The garbage collector would extend a prune to the hidden Secret.
	revision := admin.getRevision()
	user.runScript("kubectl create configmap later")
	user.applyOwnedObject("Secret", "later", "configmap/later")
	user.requireFailure(
		"kubectl rewind restore configmap/later --prune --yes --revision "+revision,
		"that you cannot read",
	)

	user.applyOwnedObject("ConfigMap", "dependent", "secret/later")
	user.runScript("kubectl delete configmap/dependent")
	user.requireFailure("kubectl rewind undelete configmap/dependent --yes", "you cannot read its owner secret/later")

	// A hidden owner of a live owner does not appear to be deleted.
	user.applyOwnedObject("ConfigMap", "parent", "secret/later")
	user.applyOwnedObject("ConfigMap", "child", "configmap/parent")
	user.runScript("kubectl delete configmap/child && kubectl rewind undelete configmap/child --yes --wait 0")
	require.Equal(user.t, user.getField("configmap/parent", uidPath), user.getField("configmap/child", ownerUIDsPath))
}

func testPluginRefusals(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	admin.applyManifest(
		`{apiVersion: v1, kind: PersistentVolume, metadata: {name: refused}, spec: {capacity: {storage: 1Gi},
  storageClassName: none, accessModes: [ReadWriteOnce], csi: {driver: example.com, volumeHandle: refused},
  claimRef: {namespace: $NS, name: data-db-0}}}`,
	)
	user.createStatefulSet("{whenDeleted: Delete}")
	user.runScript("kubectl create job migration --image=migration && kubectl create configmap settings")
	user.waitForOutput(
		formatFieldQuery("pvc/data-db-0", "{.status.phase} {.metadata.ownerReferences[*].name}"),
		"Bound db",
	)
	user.waitForOutput(formatFieldQuery("job/migration", "{.status.active}"), "1")
	user.runScript("kubectl delete statefulset/db job/migration configmap/settings")
	const listObjects = "kubectl get sts,jobs,pvc,pods -o name && kubectl get cm/settings --ignore-not-found -o name"
	user.waitForOutput(listObjects, "")

	output := user.getAllOutput("kubectl rewind undelete --yes")
	for _, expected := range []string{
		`persistentvolumeclaim/data-db-0 .* it was bound.*: revctl undelete persistentvolumeclaim/data-db-0 -n `,
		`job/migration .* it had started.*: revctl undelete job/migration -n `,
		`conflict .* statefulset/db .* with an empty claim`, "nothing was changed",
	} {
		require.Regexp(user.t, expected, output)
	}
	user.requireFailure(
		"kubectl rewind undelete statefulset/db --yes --skip-conflicts",
		"revctl undelete statefulset/db -n ",
	)
	require.Empty(user.t, user.runScript(listObjects))
	user.requireFailure("kubectl rewind undelete pv/refused --yes", "revctl undelete persistentvolume/refused")
	user.runScript("kubectl rewind undelete --yes --skip-conflicts --wait 0")
	require.Equal(user.t, "configmap/settings", user.runScript(listObjects))

	admin.runScript(
		regexp.MustCompile(`revctl undelete persistentvolumeclaim/\S+ -n \S+`).FindString(output) + " --yes --wait 0",
	)
	user.waitForOutput(formatFieldQuery("pvc/data-db-0", "{.status.phase}"), "Bound")
}

func testPluginWorkloads(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "owner", "admin", historyRole)
	user.createDeployment()
	user.createStatefulSet("{whenDeleted: Retain}")
	user.runScript(`kubectl rollout pause deployment/web && kubectl set image deployment/web web=web:2
kubectl create serviceaccount runner && kubectl create role reader --verb=get --resource=pods
kubectl create rolebinding reader --role=reader --serviceaccount=$NS:runner
kubectl run single --image=single --overrides='{"spec": {"serviceAccountName": "runner"}}'`)
	user.applyManifest(`{apiVersion: batch/v1, kind: Job, metadata: {name: suspended},
  spec: {suspend: true, template: {spec: {restartPolicy: Never, containers: [{name: job, image: job}]}}}}`)
	user.waitForOutput(podImagesQuery, "db single web:1 web:1")
	const objects = "deployment/web statefulset/db job/suspended pod/single sa/runner role/reader rolebinding/reader"
	expected := user.runScript("kubectl get -o name " + objects)
	user.runScript("kubectl delete " + objects)
	user.waitForOutput("kubectl get pods,replicasets,controllerrevisions -o name", "")

	require.NotContains(user.t, user.runScript("kubectl rewind undelete --yes --wait 0 2>&1"), "Warning")
	require.Equal(user.t, expected, user.runScript("kubectl get -o name "+objects))
	user.waitForOutput(podImagesQuery, "db single web:1 web:1")
	user.waitForOutput(formatFieldQuery("replicasets", "{.items[*].metadata.ownerReferences[*].uid}"),
		user.getField("deployment/web", uidPath))
}

func testPluginCustomResource(plane *aggregatedPlane, admin *operator) {
	admin.applyManifest(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition,
  metadata: {name: gadgets.example.com, annotations: {note: confidential}},
  spec: {group: example.com, scope: Namespaced, names: {kind: Gadget, plural: gadgets, shortNames: [gd]},
    versions: [{name: v1, served: true, storage: true,
      schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}`)
	admin.waitForOutput("kubectl get gadgets -A -o name", "")
	admin.runScript("kubectl create clusterrole gadgets --verb='*' --resource=gadgets.example.com,podtemplates")
	user := plane.newUser(admin, "editor", "gadgets", historyRole)
	const manifest = `{apiVersion: example.com/v1, kind: Gadget, metadata: {name: a}, spec: {size: %d}}`
	user.applyManifest(fmt.Sprintf(manifest, 9007199254740993))
	// PodTemplates are encrypted at rest.
	user.applyManifest(
		`{apiVersion: v1, kind: PodTemplate, metadata: {name: web},
  template: {spec: {containers: [{name: a, image: b}]}}}`,
	)
	revision := admin.getRevision()
	user.applyManifest(fmt.Sprintf(manifest, 5))
	user.runScript("kubectl rewind restore GD a --yes --wait 0 --revision " + revision)
	user.runScript("kubectl delete gadget/a podtemplate/web && kubectl rewind undelete --yes --wait 0")
	require.Equal(user.t, "9007199254740993b",
		user.getField("gadget/a podtemplate/web", "{.items[0].spec.size}{.items[1].template.spec.containers[0].image}"))

	definition := user.runScript(
		formatRangeQuery("/registry/apiextensions.k8s.io/customresourcedefinitions/gadgets.example.com"),
	)
	require.Contains(user.t, definition, `"plural":"gadgets"`)
	require.NotContains(user.t, definition, "confidential")
}

// formatRangeQuery returns the command that prints the value of key in the view of $NS, without the plugin.
func formatRangeQuery(key string) string {
	return fmt.Sprintf(`printf '{"key": "%%s"}' "$(printf %%s %s | base64 -w0)" | kubectl create --raw %sRange -f - |
sed -n 's/.*"value": *"\([^"]*\)".*/\1/p' | base64 -d`, key, queryPath)
}

func testPluginIsolation(plane *aggregatedPlane, admin *operator) {
	otherAdmin := &operator{t: admin.t, plane: admin.plane, namespace: admin.namespace + "-other"}
	otherAdmin.runScript("kubectl create namespace $NS")
	diff := "diff --from " + admin.getRevision()
	user, other := plane.newUser(
		admin,
		"editor",
		"edit",
		historyRole,
	), plane.newUser(
		otherAdmin,
		"editor",
		"edit",
		historyRole,
	)
	user.runScript("kubectl create configmap own --from-literal=color=blue")
	other.runScript("kubectl create configmap foreign --from-literal=color=red")
	// A name can contain that of another namespace.
	other.runScript("kubectl create configmap " + user.namespace + " && kubectl delete configmap --all")

	for _, command := range []string{"history cm/foreign", "changes", diff, "restore --at 0s", "undelete"} {
		user.requireFailure("kubectl rewind "+command+" -n "+other.namespace, `cannot create resource "historyqueries"`)
	}
	for _, command := range []string{"history", "changes --all", "changes --summary", diff, "undelete"} {
		output := user.getAllOutput("kubectl rewind " + command)
		require.NotContains(user.t, output, "Error")
		require.NotRegexp(user.t, "foreign|"+other.namespace, output)
	}
	// Neither the error nor its hint tells an object of another namespace from one that never existed.
	for _, command := range []string{
		"history cm/NAME", "undelete cm/own --exclude cm/NAME",
		"undelete cm/own --exclude /registry/configmaps/" + other.namespace + "/NAME",
		"undelete cm/own --include " + other.namespace + "/cm/NAME@" + admin.getRevision(),
	} {
		require.Equal(
			user.t,
			user.getAllOutput("kubectl rewind "+strings.ReplaceAll(command, "NAME", "absent")),
			strings.ReplaceAll(
				user.getAllOutput("kubectl rewind "+strings.ReplaceAll(command, "NAME", "foreign")),
				"foreign",
				"absent",
			),
		)
	}
	other.runScript("kubectl rewind undelete cm/foreign --yes --wait 0")
	foreignQuery := formatRangeQuery("/registry/configmaps/" + other.namespace + "/foreign")
	require.Contains(user.t, other.runScript(foreignQuery), "red")
	require.Empty(user.t, user.runScript(foreignQuery))

	// Without the aggregator, the server authenticates and authorizes by itself.
	direct := "echo {} | kubectl create -f - --insecure-skip-tls-verify --server " + plane.serverURL + " --raw "
	require.Contains(user.t, user.runScript(direct+queryPath+"GetRetention"), "oldestRevision")
	user.requireFailure(direct+strings.Replace(queryPath, "$NS", other.namespace, 1)+"GetRetention", "Forbidden")
	admin.requireFailure("echo {} | kubectl create -f - --raw "+queryPath+"Put", "NotFound")
	admin.requireFailure(
		`echo '{"success": [{"requestPut": {"key": "YQ=="}}]}' | kubectl create -f - --raw `+queryPath+"Txn",
		"BadRequest",
	)
}

func testPluginObjectPermissions(plane *aggregatedPlane, admin *operator) {
	admin.runScript(`kubectl create clusterrole one-configmap --verb=get --resource=configmaps --resource-name=granted
kubectl create configmap granted -n $NS && kubectl create configmap withheld -n $NS
kubectl delete -n $NS cm/granted cm/withheld`)
	plane.newUser(admin, "owner", "admin").
		requireFailure("kubectl rewind history cm/granted", "bind the ClusterRole "+historyRole)
	plane.newUser(admin, "bare", historyRole).
		requireFailure("kubectl rewind history cm/granted", "needs get or list on configmaps")

	user := plane.newUser(admin, "named", "one-configmap", historyRole)
	require.Regexp(user.t, `(?s)delete.*create`, user.runScript("kubectl rewind history cm/granted"))
	user.requireFailure("kubectl rewind history cm/withheld", "needs get or list on configmaps")
	user.requireFailure("kubectl rewind changes configmaps", "needs list on configmaps")
	require.NotRegexp(user.t, "configmap|Hidden", user.getAllOutput("kubectl rewind changes"))
	user.requireFailure("kubectl rewind undelete cm/granted --yes", `cannot create resource "configmaps"`)
}

func testPluginSecrets(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "owner", "admin", historyRole)
	viewer := plane.newUser(admin, "viewer", "view", historyRole, secretHistoryRole)
	trusted := plane.newUser(admin, "trusted", "edit", historyRole, secretHistoryRole)
	user.runScript("kubectl create secret generic db --from-literal=password=first-password")
	revision := admin.getRevision()
	user.runScript(`kubectl patch secret/db -p '{"stringData": {"password": "second-password"}}'`)

	diff := "kubectl rewind diff secret/db --from " + revision
	user.requireFailure(diff, "needs get on secrethistories.rewind.revstore.io")
	viewer.requireFailure(diff, "needs get or list on secrets")
	for _, denied := range []*operator{user, viewer} {
		require.NotContains(
			user.t,
			denied.getAllOutput("kubectl rewind changes --all && kubectl rewind diff --from "+revision),
			"secret/",
		)
		require.Empty(user.t, denied.runScript(formatRangeQuery("/registry/secrets/$NS/db")))
	}
	require.Contains(user.t, trusted.runScript(diff), "password: '*** (changed)'")
	require.Contains(user.t, trusted.runScript(diff+" --show-secrets"), "Zmlyc3QtcGFzc3dvcmQ=")
	trusted.runScript("kubectl rewind restore secret/db --yes --wait 0 --revision " + revision)
	require.Equal(user.t, "Zmlyc3QtcGFzc3dvcmQ=", user.getField("secret/db", "{.data.password}"))
}

func testPluginEscalation(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "owner", "admin", historyRole)
	admin.runScript(`kubectl create rolebinding revoked -n $NS --clusterrole=cluster-admin --user=$NS-owner
kubectl create quota limits -n $NS --hard=pods=100 && kubectl create configmap settings -n $NS
kubectl run privileged -n $NS --image=a --overrides='{"spec": {"hostNetwork": true}}'`)
	revision := admin.getRevision()
	admin.runScript(`kubectl delete -n $NS rolebinding/revoked configmap/settings pod/privileged
kubectl patch quota/limits -n $NS -p '{"spec": {"hard": {"pods": "5"}}}'
kubectl label namespace/$NS pod-security.kubernetes.io/enforce=baseline`)
	user.waitForOutput("kubectl auth can-i update resourcequotas || true", "no")

	restore := "kubectl rewind restore --yes --wait 0 --revision " + revision
	output := user.getAllOutput(restore)
	for _, expected := range []string{
		"rolebinding/revoked .* is attempting to grant RBAC permissions",
		`resourcequota/limits .* cannot update resource`,
		"pod/privileged .* violates PodSecurity", "3 objects cannot be restored safely, so nothing was changed",
	} {
		require.Regexp(user.t, expected, output)
	}
	const listObjects = "kubectl get -n $NS --ignore-not-found -o name rolebinding/revoked cm/settings pod/privileged"
	require.Empty(user.t, admin.runScript(listObjects))
	user.runScript(restore + " --skip-conflicts")
	require.Equal(user.t, "configmap/settings", admin.runScript(listObjects))
	require.Equal(user.t, "5", admin.getField("quota/limits", "{.spec.hard.pods}"))
}

func testPluginReusedNamespace(plane *aggregatedPlane, admin *operator) {
	admin.runScript(
		"kubectl create configmap earlier -n $NS && kubectl create configmap both -n $NS --from-literal=tenant=first",
	)
	revision := admin.getRevision()
	admin.runScript(`kubectl delete namespace $NS && kubectl create namespace $NS
kubectl create configmap both -n $NS --from-literal=tenant=second`)
	user := plane.newUser(admin, "editor", "edit", historyRole)
	// The cluster-wide permission for history does not extend that for objects.
	auditor := plane.newUser(admin, "auditor", "view", historyRole)
	admin.runScript("kubectl create clusterrolebinding $NS --clusterrole=" + historyRole + " --user=$NS-auditor")
	for _, tenant := range []*operator{user, auditor} {
		for _, command := range []string{
			"history", "history cm/both", "changes --all", "diff --from " + revision, "diff cm/both --from " + revision,
			"undelete --dry-run", "restore --dry-run --overwrite-recreated --revision " + revision,
		} {
			output := tenant.getAllOutput("kubectl rewind " + command)
			require.NotRegexp(user.t, `earlier|first|Error| delete `, output)
		}
		tenant.requireFailure("kubectl rewind history cm/earlier", "not found")
	}
	require.Contains(user.t, admin.runScript("kubectl rewind diff cm/both -n $NS --from "+revision), "tenant: first")
}

func testPluginUndeletedNamespace(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	user.runScript("kubectl create configmap own --from-literal=color=blue && kubectl delete configmap/own")
	revision := admin.getRevision()
	admin.runScript(
		`kubectl delete namespace $NS && kubectl create namespace $NS && kubectl create configmap interim -n $NS
kubectl delete namespace $NS && revctl restore namespace/$NS --yes --wait 0 --revision ` + revision,
	)
	user.waitForOutput(
		"kubectl rewind undelete cm/own --yes --wait 0 >&2 && "+formatFieldQuery("cm/own", "{.data.color}"),
		"blue",
	)
	require.NotContains(user.t, user.runScript("kubectl rewind history"), "interim")
}

// testPluginConcurrentChange changes the object between the plan and its confirmation.
func testPluginConcurrentChange(plane *aggregatedPlane, admin *operator) {
	user := plane.newUser(admin, "editor", "edit", historyRole)
	user.runScript("kubectl create configmap settings --from-literal=color=blue")
	revision := admin.getRevision()
	formatRestore := func(patch string) string {
		return `kubectl patch cm/settings -p '{"data": {"color": "red"}}' && rm -f ~/prompt
{ until grep -qs Apply ~/prompt; do sleep 0.05; done; kubectl patch cm/settings -p '` + patch + `' >&2; echo yes; } |
kubectl rewind restore cm/settings --wait 0 --revision ` + revision + ` 2>~/prompt || { cat ~/prompt; false; }`
	}
	user.requireFailure(formatRestore(`{"data": {"color": "green"}}`), "modified after the plan was made")
	require.Equal(user.t, "green", user.getField("cm/settings", "{.data.color}"))
	user.runScript(formatRestore(`{"metadata": {"finalizers": ["example.com/kept"]}}`))
	require.Equal(
		user.t,
		`blue ["example.com/kept"]`,
		user.getField("cm/settings", "{.data.color} {.metadata.finalizers}"),
	)
}
