package kubernetes

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/stretchr/testify/require"
)

const (
	imagePath     = ".spec.template.spec.containers[0].image"
	uidPath       = "{.metadata.uid}"
	ownerUIDsPath = "{.metadata.ownerReferences[*].uid}"
	claimSpec     = `{storageClassName: none, accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}`
)

var podImagesQuery = formatFieldQuery("pods", "{.items[*].spec.containers[0].image}")

var uidSuffixPattern = regexp.MustCompile(`-[0-9a-f]{12}`)

// trimUIDSuffixes removes from text the last group of each UID, which a restore replaces in some objects.
func trimUIDSuffixes(text string) string { return uidSuffixPattern.ReplaceAllString(text, "") }

// createDeployment uses the strategy Recreate, because a rolling update would wait for Pods to become ready.
func (o *operator) createDeployment() {
	o.applyManifest(`{apiVersion: apps/v1, kind: Deployment, metadata: {name: web},
  spec: {replicas: 2, strategy: {type: Recreate}, selector: {matchLabels: {app: web}},
    template: {metadata: {labels: {app: web}}, spec: {containers: [{name: web, image: "web:1"}]}}}}`)
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	o.waitForOutput(formatFieldQuery("deployment/web", "{.status.updatedReplicas}"), "2")
}

// createStatefulSet uses the policy Parallel, because no Pod becomes ready.
func (o *operator) createStatefulSet(retentionPolicy string) {
	o.applyManifest(`{apiVersion: apps/v1, kind: StatefulSet, metadata: {name: db},
  spec: {selector: {matchLabels: {app: db}}, podManagementPolicy: Parallel, persistentVolumeClaimRetentionPolicy: ` + retentionPolicy + `,
    template: {metadata: {labels: {app: db}}, spec: {containers: [{name: db, image: db}]}},
    volumeClaimTemplates: [{metadata: {name: data}, spec: ` + claimSpec + `}]}}`)
}

func testBadUpdate(o *operator) {
	o.createDeployment()
	revision := o.getRevision()
	waitForImages := o.startWatch("deployment/web", imagePath)
	waitForImages("ADDED web:1")
	o.runScript("kubectl set image -n $NS deployment/web web=web:bad")
	o.waitForOutput(podImagesQuery, "web:bad web:bad")
	generation, err := strconv.Atoi(o.getField("deployment/web", "{.metadata.generation}"))
	require.NoError(o.t, err)

	changeRow := `update .* kubectl-set +spec.template.spec.containers\[web\].image`
	require.Regexp(o.t, changeRow, o.runScript("revctl history Deploy web -n $NS"))
	changes := o.runScript("revctl changes -n $NS --since 10m")
	require.Regexp(o.t, changeRow, changes)
	require.NotContains(o.t, changes, "pod/")
	require.Regexp(o.t, `(?s)\n- +- image: web:1\n\+ +- image: web:bad\n`, o.runScript("revctl diff deploy/web -n $NS --from "+revision))
	oldVersion := o.runScript("revctl get deployments.apps/web -n $NS --revision " + revision)
	require.Contains(o.t, oldVersion, "image: web:1")
	require.NotContains(o.t, oldVersion, "managedFields")

	restore := "revctl restore deployment/web -n $NS --revision " + revision
	o.runScript(restore + " --dry-run")
	o.requireFailure("echo no | "+restore, "not confirmed")
	require.Equal(o.t, "web:bad", o.getField("deployment/web", "{"+imagePath+"}"))
	output := o.runScript("echo yes | " + restore)
	require.NotContains(o.t, output, "Modified again")
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	require.Equal(o.t, fmt.Sprint(generation+1), o.getField("deployment/web", "{.metadata.generation}"))
	require.Contains(o.t, o.runScript(restore+" --yes"), "Nothing to restore")
	require.Regexp(o.t, "restore .* update from revision "+revision, o.runScript("revctl history deploy/web -n $NS"))

	o.runUndoCommand(output)
	o.waitForOutput(podImagesQuery, "web:bad web:bad")
	waitForImages("ADDED web:1", "MODIFIED web:bad", "MODIFIED web:1", "MODIFIED web:bad")
}

func testDeletedConfigMap(o *operator) {
	o.runScript("kubectl create configmap settings -n $NS --from-literal=color=blue")
	uid := o.getField("configmap/settings", uidPath)
	waitForColors := o.startWatch("configmap/settings", ".data.color")
	waitForColors("ADDED blue")
	o.runScript("kubectl delete configmap settings -n $NS")
	require.Regexp(o.t, "delete .* configmap/settings", o.runScript("revctl changes -n $NS"))

	output := o.runScript("revctl undelete cm settings -n $NS --yes")
	require.Equal(o.t, uid, o.getField("configmap/settings", uidPath))
	o.runUndoCommand(output)
	waitForColors("ADDED blue", "DELETED blue", "ADDED blue", "DELETED blue")
}

// testDeletedDeployment deletes in the foreground, so that the last version is terminating, and names a raw key.
func testDeletedDeployment(o *operator) {
	o.createDeployment()
	uid := o.getField("deployment/web", uidPath)
	o.runScript("kubectl delete deployment/web -n $NS --cascade=foreground")
	o.waitForOutput(podImagesQuery, "")
	require.Contains(o.t, o.runScript("revctl undelete rs -n $NS --yes"), "rebuilt by the Deployment that controls it")

	o.runScript("revctl undelete /registry/deployments/$NS/web --yes")
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	restored := o.getField("deployment/web", uidPath+"{.metadata.finalizers}{.metadata.deletionTimestamp}")
	require.Equal(o.t, trimUIDSuffixes(uid), trimUIDSuffixes(restored))
	require.NotEqual(o.t, uid, restored)
}

func testDeletedSecret(o *operator) {
	const manifest = `{apiVersion: v1, kind: Secret, metadata: {name: db}, stringData: {password: %s}}`
	o.applyManifest(fmt.Sprintf(manifest, "first-password"))
	firstRevision := o.getRevision()
	o.applyManifest(fmt.Sprintf(manifest, "other-password"))
	secondRevision, expected := o.getRevision(), o.getField("secret/db", uidPath+"{.data}")
	o.runScript("kubectl delete secret/db -n $NS")

	for _, command := range []string{
		"get secret/db --revision " + secondRevision, "diff secret/db --from " + firstRevision,
		"diff secret/db --from " + firstRevision + " --to " + secondRevision, "history secret/db", "changes", "undelete secret/db --dry-run",
	} {
		for _, format := range []string{"table", "json", "yaml"} {
			// The last pattern is the end of both passwords in base64.
			require.NotRegexp(o.t, "-password|cGFzc3dvcmQ", o.runScript("revctl -n $NS "+command+" -o "+format+" 2>&1"))
		}
	}
	require.Contains(o.t, o.runScript("revctl diff secret/db -n $NS --from "+firstRevision+" --to "+secondRevision), "password: '*** (changed)'")
	require.Contains(o.t, o.runScript("revctl get secret/db -n $NS --show-secrets --revision "+secondRevision), "cGFzc3dvcmQ")
	o.runScript("revctl undelete secret/db -n $NS --yes")
	require.Equal(o.t, trimUIDSuffixes(expected), trimUIDSuffixes(o.getField("secret/db", uidPath+"{.data}")))
}

func testDeletedService(o *operator) {
	o.applyManifest(formatService("web", 30010, "10.96.0.10"))
	uid := o.getField("service/web", uidPath)
	o.runScript("kubectl delete service/web -n $NS")

	o.applyManifest(formatService("same-ip", 30011, "10.96.0.10"))
	o.requireFailure("revctl undelete svc/web -n $NS --yes", "cluster IP 10.96.0.10 now belongs to service/same-ip")
	o.runScript("kubectl delete service/same-ip -n $NS")
	o.applyManifest(formatService("same-port", 30010, "10.96.0.11"))
	o.requireFailure("revctl undelete svc/web -n $NS --yes", "node port 30010 now belongs to service/same-port")
	o.runScript("kubectl delete service/same-port -n $NS")

	o.runScript("revctl undelete svc/web -n $NS --yes")
	require.Equal(o.t, trimUIDSuffixes(uid)+" 10.96.0.10 30010", trimUIDSuffixes(o.getField("service/web", uidPath+" {.spec.clusterIP} {.spec.ports[0].nodePort}")))
	o.waitForOutput(formatFieldQuery("ipaddress/10.96.0.10", "{.spec.parentRef.name}"), "web")
	o.waitForOutput(formatFieldQuery("endpointslices", "{.items[*].metadata.ownerReferences[0].uid}"), o.getField("service/web", uidPath))
}

func testDeletedNamespace(o *operator) {
	o.createDeployment()
	o.runScript(`kubectl create configmap settings -n $NS --from-literal=color=blue
kubectl create secret generic db -n $NS --from-literal=password=secret
kubectl create service clusterip web -n $NS --tcp=80
kubectl create role reader -n $NS --verb=get --resource=pods
kubectl create configmap obsolete -n $NS && kubectl delete configmap obsolete -n $NS`)
	const objects = "namespace/$NS deployment/web configmap/settings secret/db service/web role/reader"
	expectedUIDs, accountUID := o.getField(objects, "{.items[*].metadata.uid}"), o.getField("serviceaccount/default", uidPath)
	o.runScript("kubectl delete namespace $NS")
	require.Regexp(o.t, `(?s)delete +namespace/.*delete .*secret/db.*deletion requested`, o.runScript("revctl changes -n $NS"))
	o.requireFailure("revctl undelete secret/db -n $NS --yes", "namespace/"+o.namespace+" does not exist")

	output := o.runScript("revctl undelete namespace/$NS --yes")
	require.Contains(o.t, output, "Applied 7 changes in revision")
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	o.waitForOutput(formatFieldQuery("configmaps", "{.items[*].metadata.name}"), "kube-root-ca.crt settings")
	require.Equal(o.t, trimUIDSuffixes(expectedUIDs), trimUIDSuffixes(o.getField(objects, "{.items[*].metadata.uid}")))
	require.Contains(o.t, expectedUIDs, o.getField("namespace/$NS", uidPath))
	require.Contains(o.t, expectedUIDs, o.getField("configmap/settings", uidPath))
	require.NotEqual(o.t, accountUID, o.getField("serviceaccount/default", uidPath))
	require.Equal(o.t, "Active", o.getField("namespace/$NS", "{.status.phase}"))
	require.Contains(o.t, o.runScript("revctl undelete ns $NS --yes"), "Nothing to undelete")

	// The undo deletes the recreated content, and leaves the Namespace to kubectl.
	output = o.runUndoCommand(output, "--wait 0")
	require.Contains(o.t, output, "Applied 6 changes in revision")
	o.waitForOutput("kubectl get deployments,replicasets,pods,secrets,services,roles,configmaps,serviceaccounts -n $NS -o name",
		"configmap/kube-root-ca.crt\nserviceaccount/default")
	require.Equal(o.t, "Active", o.getField("namespace/$NS", "{.status.phase}"))
	// The controller has replaced the ServiceAccount.
	o.runUndoCommand(output, "--skip-conflicts --wait 0")
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	require.Equal(o.t, trimUIDSuffixes(expectedUIDs), trimUIDSuffixes(o.getField(objects, "{.items[*].metadata.uid}")))

	// A second deletion is undone by raw key, and in two parts, as after an interruption.
	o.runScript("kubectl delete namespace $NS")
	o.runScript("revctl undelete /registry/namespaces/$NS --object-only --yes --wait 0")
	o.waitForOutput(formatFieldQuery("serviceaccounts", "{.items[*].metadata.name}"), "default")
	const remainder = "revctl undelete /registry/namespaces/$NS --yes"
	o.requireFailure(remainder, "--exclude "+o.namespace+"/serviceaccount/default")
	require.Contains(o.t, o.runScript(remainder+" --exclude $NS/serviceaccount/default"), "Applied 5 changes in revision")
	o.waitForOutput(podImagesQuery, "web:1 web:1")
}

func testDeletedCRD(o *operator) {
	o.applyManifest(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: widgets.example.com},
  spec: {group: example.com, scope: Namespaced, names: {kind: Widget, plural: widgets, shortNames: [wg]},
    versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}`)
	const listWidgets = "kubectl get --raw /apis/example.com/v1/widgets | grep -o '\"size\":[0-9]*' | xargs"
	o.waitForOutput("kubectl get widgets -A -o name", "")
	const manifest = `{apiVersion: example.com/v1, kind: Widget, metadata: {name: %s}, spec: {size: %d}}`
	o.applyManifest(fmt.Sprintf(manifest, "a", 9007199254740993))
	o.applyManifest(fmt.Sprintf(manifest, "b", 2))
	revision := o.getRevision()
	o.applyManifest(fmt.Sprintf(manifest, "a", 5))
	require.Regexp(o.t, "update .* spec.size", o.runScript("revctl history WG a -n $NS"))
	o.runScript("revctl restore widget/a -n $NS --yes --wait 0 --revision " + revision)
	require.Equal(o.t, "3 9007199254740993", o.getField("widget/a", "{.metadata.generation} {.spec.size}"))

	o.runScript("kubectl delete crd widgets.example.com")
	require.Contains(o.t, o.runScript("revctl get wg/a -n $NS --revision "+revision), "size: 9007199254740993")
	o.requireFailure("revctl undelete widgets.example.com/a -n $NS --yes", "customresourcedefinition/widgets.example.com does not exist")
	require.Contains(o.t, o.runScript("revctl undelete crd/widgets.example.com --yes"), "Applied 3 changes in revision")
	o.waitForOutput(listWidgets, "size:9007199254740993 size:2")
	o.applyManifest(fmt.Sprintf(manifest, "c", 3))
}

func testDeletedClaim(o *operator) {
	o.applyManifest(`{apiVersion: v1, kind: List, items: [
  {apiVersion: v1, kind: PersistentVolume, metadata: {name: data}, spec: {capacity: {storage: 1Gi}, accessModes: [ReadWriteOnce],
    persistentVolumeReclaimPolicy: Retain, csi: {driver: example.com, volumeHandle: data}}},
  {apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: data}, spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}}]}`)
	phaseQuery := formatFieldQuery("pv/data", "{.status.phase}")
	o.waitForOutput(formatFieldQuery("pvc/data", "{.status.phase}"), "Bound")
	o.runScript("kubectl delete pvc/data -n $NS")
	o.waitForOutput(phaseQuery, "Released")
	o.runScript("revctl undelete pvc/data -n $NS --yes")
	o.waitForOutput(phaseQuery, "Bound")
}

// testOwnedSecret restores data that the garbage collector deleted with its owner.
func testOwnedSecret(o *operator) {
	o.createDeployment()
	o.applyManifest(`{apiVersion: v1, kind: Secret, stringData: {password: generated}, metadata: {name: db, ownerReferences: [
  {apiVersion: apps/v1, kind: Deployment, name: web, controller: true, uid: ` + o.getField("deployment/web", uidPath) + `}]}}`)
	uid := o.getField("secret/db", uidPath)
	o.runScript("kubectl delete deployment/web -n $NS")
	o.waitForOutput("kubectl get secrets,pods -n $NS -o name", "")
	require.Contains(o.t, o.runScript("revctl undelete secrets -n $NS --yes"), "restore its owner deployment/web first")
	require.Contains(o.t, o.runScript("revctl undelete secret/db -n $NS --dry-run"), "without its owner reference")

	require.Contains(o.t, o.runScript("revctl undelete -n $NS --yes"), "Applied 2 changes in revision")
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	require.Equal(o.t, trimUIDSuffixes(uid), trimUIDSuffixes(o.getField("secret/db", uidPath)))
	require.Equal(o.t, o.getField("deployment/web", uidPath), o.getField("secret/db", ownerUIDsPath))
}

// testAdoptedClaim prunes a StatefulSet that has made itself the owner of an older claim.
func testAdoptedClaim(o *operator) {
	o.applyManifest(`{apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: data-db-0}, spec: ` + claimSpec + `}`)
	prune := "revctl restore -n $NS --prune --yes --revision " + o.getRevision()
	o.createStatefulSet("{whenDeleted: Delete}")
	ownersQuery := formatFieldQuery("pvc/data-db-0", "{.metadata.ownerReferences[*].name}{.metadata.deletionTimestamp}")
	o.waitForOutput(ownersQuery, "db")
	for _, target := range []string{"", " statefulsets", " statefulset/db"} {
		o.requireFailure(prune+target, "kubectl delete --cascade=orphan")
	}

	o.runScript("kubectl delete --cascade=orphan statefulset/db -n $NS")
	o.waitForOutput(ownersQuery, "")
	require.Contains(o.t, o.runScript(prune+" --dry-run"), "1 unchanged")
}

// testScaledClaims restores a StatefulSet that has been scaled up, and that deletes the claims of removed replicas.
func testScaledClaims(o *operator) {
	o.createStatefulSet("{whenScaled: Delete}")
	restore := "revctl restore statefulset/db -n $NS --yes --revision " + o.getRevision()
	o.runScript("kubectl scale statefulset/db -n $NS --replicas=2")
	namesQuery := formatFieldQuery("pods,pvc", "{.items[*].metadata.name}")
	o.waitForOutput(namesQuery, "db-0 db-1 data-db-0 data-db-1")
	o.requireFailure(restore, "whenScaled")

	o.runScript("kubectl scale statefulset/db -n $NS --replicas=1")
	o.waitForOutput(namesQuery, "db-0 data-db-0")
	require.Contains(o.t, o.runScript(restore), "Nothing to restore")
}

// testIndirectlyOwnedSecret restores data whose owner a controller would otherwise rebuild.
func testIndirectlyOwnedSecret(o *operator) {
	o.createDeployment()
	o.applyManifest(`{apiVersion: v1, kind: Secret, stringData: {password: generated}, metadata: {name: db, ownerReferences: [
  {apiVersion: apps/v1, kind: ReplicaSet, ` + o.getField("replicasets", "name: {.items[0].metadata.name}, uid: {.items[0].metadata.uid}") + `}]}}`)
	uid := o.getField("secret/db", uidPath)
	o.runScript("kubectl delete namespace $NS")

	o.runScript("revctl undelete namespace/$NS --yes")
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	require.Equal(o.t, trimUIDSuffixes(uid), trimUIDSuffixes(o.getField("secret/db", uidPath)))
	require.Equal(o.t, o.getField("replicasets", "{.items[*].metadata.uid}"), o.getField("secret/db", ownerUIDsPath))
}

// testRemovedVersion undeletes an object whose stored version has left its CRD. It would make every list of its type fail.
func testRemovedVersion(o *operator) {
	const (
		definition = `{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: gadgets.versions.example.com},
  spec: {group: versions.example.com, scope: Namespaced, names: {kind: Gadget, plural: gadgets}, versions: [%s]}}`
		version     = `{name: %s, served: true, storage: %t, schema: {openAPIV3Schema: {type: object}}},`
		listGadgets = "kubectl get --raw /apis/versions.example.com/v2/gadgets"
	)
	o.applyManifest(fmt.Sprintf(definition, fmt.Sprintf(version+version, "v1", true, "v2", false)))
	o.waitForOutput("kubectl get gadgets -A -o name", "")
	o.applyManifest(`{apiVersion: versions.example.com/v1, kind: Gadget, metadata: {name: a}}`)
	o.runScript("kubectl delete gadget/a -n $NS")
	o.applyManifest(fmt.Sprintf(definition, fmt.Sprintf(version+version, "v1", false, "v2", true)))
	o.runScript(`kubectl patch crd gadgets.versions.example.com --subresource=status --type=merge -p '{"status": {"storedVersions": ["v2"]}}'`)
	o.applyManifest(fmt.Sprintf(definition, fmt.Sprintf(version, "v2", true)))
	o.requireFailure("revctl undelete gadget/a -n $NS --yes", "stored as version v1")

	o.applyManifest(fmt.Sprintf(definition, fmt.Sprintf(version+version, "v1", false, "v2", true)))
	o.runScript("revctl undelete gadget/a -n $NS --yes --wait 0")
	o.waitForOutput(listGadgets+` | grep -o '"name":"a"'`, `"name":"a"`)
}

func testReusedName(o *operator) {
	o.runScript("kubectl create configmap settings -n $NS --from-literal=color=blue")
	revision := o.getRevision()
	o.runScript("kubectl delete configmap settings -n $NS && kubectl create configmap settings -n $NS --from-literal=color=red")
	for _, command := range []string{
		"undelete cm/settings -n $NS", "restore cm/settings -n $NS --revision " + revision,
		"restore /registry/configmaps/$NS/ --prefix --revision " + revision,
	} {
		o.requireFailure("revctl --yes "+command, "a different UID")
	}
	require.Equal(o.t, "red", o.getField("configmap/settings", "{.data.color}"))

	_, err := o.executeScript("revctl undelete cm/settings -n $NS --yes")
	suggestion := regexp.MustCompile(`restore --revision \d+`).FindString(err.Error())
	o.runScript("kubectl delete configmap settings -n $NS && revctl " + suggestion + " cm/settings -n $NS --yes --wait 0")
	require.Equal(o.t, "blue", o.getField("configmap/settings", "{.data.color}"))
}

func testTerminatingObject(o *operator) {
	o.applyManifest(`{apiVersion: v1, kind: ConfigMap, metadata: {name: settings, finalizers: [example.com/cleanup]}}`)
	o.runScript("kubectl delete configmap settings -n $NS --wait=false")
	terminatingRevision := o.getRevision()
	o.requireFailure("revctl undelete cm/settings -n $NS --yes", "still terminating")
	o.runScript(`kubectl patch configmap settings -n $NS -p '{"metadata": {"finalizers": null}}'`)

	o.runScript("revctl restore cm/settings -n $NS --yes --revision " + terminatingRevision)
	require.Equal(o.t, "example.com/cleanup", o.getField("configmap/settings", "{.metadata.finalizers[*]}{.metadata.deletionTimestamp}"))
}

func testEncryptedValue(o *operator) {
	const manifest = `{apiVersion: v1, kind: PodTemplate, metadata: {name: web}, template: {spec: {containers: [{name: web, image: web}]}}}`
	// An older live value shows that the API server still has the encryption key.
	(&operator{t: o.t, plane: o.plane, namespace: "default"}).applyManifest(manifest)
	o.runScript("kubectl create configmap settings -n $NS")
	o.applyManifest(manifest)
	// The ConfigMap may own the encrypted object.
	o.runScript("kubectl delete configmap/settings -n $NS")
	o.requireFailure("revctl undelete configmap/settings -n $NS --yes", "its owners cannot be read")
	o.runScript("revctl undelete configmap/settings -n $NS --yes --wait 0 --allow-unchecked")
	uid := o.getField("podtemplate/web", uidPath)
	o.requireFailure("revctl get podtemplate/web -n $NS", `value is encrypted (provider "aescbc")`)
	require.True(o.t, strings.HasPrefix(o.runScript("revctl get podtemplate/web -n $NS --raw | head -c 15"), "k8s:enc:aescbc:"))
	o.runScript("kubectl delete podtemplate/web -n $NS")
	o.requireFailure("revctl undelete podtemplate/web -n $NS --yes", "--raw restores it byte for byte")
	o.runScript("revctl undelete podtemplate/web -n $NS --yes --raw")

	o.runScript("kubectl delete namespace $NS")
	o.requireFailure("revctl undelete namespace/$NS --yes", "--skip-conflicts")
	o.runScript("revctl undelete namespace/$NS --yes --raw 2>&1 | grep 'conflict .*podtemplate/web .*gets a new UID'")
	o.runScript("revctl undelete namespace/$NS --yes --raw --allow-unchecked")
	require.Equal(o.t, "Active", o.getField("namespace/$NS", "{.status.phase}"))
	require.Equal(o.t, uid, o.getField("podtemplate/web", uidPath))
}

// testDeletedAgain names a Job that its time to live would delete again, and then an object that a client deletes again.
func testDeletedAgain(o *operator) {
	o.applyManifest(`{apiVersion: batch/v1, kind: Job, metadata: {name: expired}, spec: {completions: 0, ttlSecondsAfterFinished: 0,
  template: {spec: {restartPolicy: Never, containers: [{name: web, image: web}]}}}}`)
	o.waitForOutput("kubectl get jobs -n $NS -o name", "")
	o.requireFailure("revctl undelete job/expired -n $NS --yes", "its ttlSecondsAfterFinished has expired")

	o.runScript("kubectl create configmap settings -n $NS && kubectl delete configmap settings -n $NS")
	o.requireFailure(`(kubectl wait --for=create configmap/settings -n $NS && kubectl delete configmap/settings -n $NS) &
revctl undelete configmap/settings -n $NS --yes --wait 15s`, "Deleted again: configmap/settings")
}
