package kubernetes

import (
	"strings"

	"github.com/stretchr/testify/require"
)

// collectorCases check that a recreated object has what its controller and the garbage collector need.
var collectorCases = map[string]func(*operator){
	"UndeletedOwner": testUndeletedOwner, "TerminatingClaim": testTerminatingClaim, "HeldRollout": testHeldRollout,
	"PausedDeployment": testPausedDeployment, "InterruptedJob": testInterruptedJob, "ManualEndpoints": testManualEndpoints,
	"LaterAdoptedClaim": testLaterAdoptedClaim, "ClaimWithDependent": testClaimWithDependent, "ExceededQuota": testExceededQuota,
	"CustomStatus": testCustomStatus, "ConversionWebhook": testConversionWebhook,
}

func testUndeletedOwner(o *operator) {
	o.createDeployment()
	o.runScript("kubectl delete deployment/web -n $NS")
	o.waitForOutput("kubectl get replicasets,pods -n $NS -o name", "")
	o.runScript("revctl undelete deployment/web -n $NS --yes --wait 0 && kubectl create configmap second -n $NS")
	o.applyManifest(`{apiVersion: v1, kind: Secret, metadata: {name: shared, ownerReferences: [
  {apiVersion: apps/v1, kind: Deployment, name: web, uid: ` + o.getField("deployment/web", uidPath) + `},
  {apiVersion: v1, kind: ConfigMap, name: second, uid: ` + o.getField("configmap/second", uidPath) + `}]}}`)
	o.runScript("kubectl delete configmap/second -n $NS")
	o.waitForOutput(formatFieldQuery("secret/shared", "{.metadata.ownerReferences[*].name}"), "web")
}

func testTerminatingClaim(o *operator) {
	o.createDeployment()
	o.applyManifest(`{apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: data, finalizers: [example.com/mounted]}, spec: ` + claimSpec + `}`)
	o.runScript("kubectl delete deployment/web pvc/data -n $NS --wait=false")
	o.requireFailure("revctl undelete -n $NS --since 5m --yes", "still terminating")

	o.runScript(`kubectl patch pvc/data -n $NS -p '{"metadata": {"finalizers": null}}'`)
	o.runScript("revctl undelete -n $NS --since 5m --yes --wait 0 && kubectl get pvc/data deployment/web -n $NS")
}

func testLaterAdoptedClaim(o *operator) {
	o.createStatefulSet("{whenDeleted: Retain}")
	o.waitForOutput(podImagesQuery, "db")
	uid, revision := o.getField("pvc/data-db-0", uidPath), o.getRevision()
	o.runScript(`kubectl patch statefulset/db -n $NS -p '{"spec": {"persistentVolumeClaimRetentionPolicy": {"whenDeleted": "Delete"}}}'`)
	o.waitForOutput(formatFieldQuery("pvc/data-db-0", "{.metadata.ownerReferences[*].name}"), "db")
	o.runScript("kubectl delete statefulset/db -n $NS")
	o.waitForOutput("kubectl get pvc,pods,controllerrevisions -n $NS -o name", "")

	o.runScript("revctl restore statefulset/db -n $NS --yes --wait 0 --revision " + revision)
	o.waitForOutput(podImagesQuery, "db")
	require.Equal(o.t, uid, o.getField("pvc/data-db-0", uidPath))
}

func testHeldRollout(o *operator) {
	o.createStatefulSet("{}")
	o.waitForOutput(formatFieldQuery("statefulset/db", "{.status.currentReplicas}"), "1")
	o.runScript(`kubectl patch statefulset/db -n $NS -p '{"spec": {"replicas": 2, "updateStrategy": {"rollingUpdate": {"partition": 1}},
  "template": {"spec": {"containers": [{"name": "db", "image": "canary"}]}}}}'`)
	o.waitForOutput(podImagesQuery, "db canary")
	o.runScript("kubectl delete statefulset/db -n $NS")
	o.waitForOutput("kubectl get pods,controllerrevisions -n $NS -o name", "")

	o.runScript("revctl undelete statefulset/db -n $NS --yes --wait 0")
	o.waitForOutput(podImagesQuery, "db canary")
	require.Contains(o.t, o.runScript("revctl changes -n $NS --all --since 1h"), "controllerrevision/revctl-barrier-")
}

// testClaimWithDependent undeletes a claim whose UID the garbage collector has cached as absent.
func testClaimWithDependent(o *operator) {
	o.applyManifest(`{apiVersion: v1, kind: List, items: [{apiVersion: v1, kind: ConfigMap, metadata: {name: second}},
  {apiVersion: v1, kind: PersistentVolume, metadata: {name: owner}, spec: {capacity: {storage: 1Gi}, accessModes: [ReadWriteOnce],
    storageClassName: owner, persistentVolumeReclaimPolicy: Retain, csi: {driver: example.com, volumeHandle: owner}}},
  {apiVersion: v1, kind: PersistentVolumeClaim, metadata: {name: data},
   spec: {storageClassName: owner, accessModes: [ReadWriteOnce], resources: {requests: {storage: 1Gi}}}}]}`)
	phaseQuery := formatFieldQuery("pv/owner pvc/data --ignore-not-found", "{..phase}")
	o.waitForOutput(phaseQuery, "Bound Bound")
	formatClaimReference := func() string {
		return `{apiVersion: v1, kind: PersistentVolumeClaim, name: data, uid: ` + o.getField("pvc/data", uidPath) + `}`
	}
	o.applyManifest(`{apiVersion: v1, kind: Secret, metadata: {name: earlier, ownerReferences: [` + formatClaimReference() + `]}}`)
	o.runScript("kubectl delete pvc/data -n $NS")
	o.waitForOutput("kubectl get secrets -n $NS -o name", "")
	o.waitForOutput(phaseQuery, "Released")

	o.runScript("revctl undelete pvc/data -n $NS --yes --wait 0")
	o.waitForOutput(phaseQuery, "Bound Bound")
	o.applyManifest(`{apiVersion: v1, kind: Secret, metadata: {name: shared, ownerReferences: [` + formatClaimReference() + `,
  {apiVersion: v1, kind: ConfigMap, name: second, uid: ` + o.getField("configmap/second", uidPath) + `}]}}`)
	o.runScript("kubectl delete configmap/second -n $NS")
	o.waitForOutput(formatFieldQuery("secret/shared", "{.metadata.ownerReferences[*].name}"), "data")
}

func testExceededQuota(o *operator) {
	usageQuery := formatFieldQuery("quota/counts", "{.status.used.secrets}")
	o.runScript("kubectl create secret generic first -n $NS && kubectl create secret generic second -n $NS && kubectl delete secrets -n $NS --all")
	o.runScript("kubectl create quota counts -n $NS --hard secrets=1")
	o.waitForOutput(usageQuery, "0")
	o.requireFailure("revctl undelete secrets -n $NS --yes --wait 0", "would raise secrets to 2")
	o.runScript("revctl undelete secret/first -n $NS --yes --wait 0")
	o.requireFailure("revctl undelete secret/second -n $NS --yes --wait 0", "would raise secrets to 2")
}

// applyDefinition creates a CRD of the group definitions.example.com, with further fields in its spec and its version.
func (o *operator) applyDefinition(kind, specFields, versionFields string) {
	plural := strings.ToLower(kind) + "s"
	o.applyManifest(`{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition, metadata: {name: ` + plural + `.definitions.example.com},
  spec: {group: definitions.example.com, scope: Namespaced, names: {kind: ` + kind + `, plural: ` + plural + `}, versions: [{name: v1, served: true,
    storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}, ` + versionFields + `}], ` + specFields + `}}`)
	o.waitForOutput("kubectl get "+plural+" -A -o name", "")
}

func testCustomStatus(o *operator) {
	o.applyDefinition("Note", "", "")
	o.applyDefinition("Payout", "", "subresources: {status: {}}")
	o.applyManifest(`{apiVersion: definitions.example.com/v1, kind: Note, metadata: {name: first}, status: {phase: Old}}`)
	o.applyManifest(`{apiVersion: definitions.example.com/v1, kind: Payout, metadata: {name: first}}`)
	revision := o.getRevision()
	const patch = `kubectl patch -n $NS --type merge -p '{"status": {"phase": "New"}}' `
	o.runScript(patch + "note/first && " + patch + "payout/first --subresource status")
	o.runScript("revctl restore -n $NS --yes --wait 0 --repeat-work --revision " + revision)
	require.Equal(o.t, "Old New", o.getField("note/first payout/first", "{.items[*].status.phase}"))
}

func testConversionWebhook(o *operator) {
	o.applyDefinition("Converter", `conversion: {strategy: Webhook, webhook: {conversionReviewVersions: [v1],
    clientConfig: {service: {namespace: default, name: absent}}}}`, "")
	o.runScript("kubectl delete crd/converters.definitions.example.com")
	o.requireFailure("revctl undelete crd/converters.definitions.example.com --yes --wait 0", "without service/absent")
}

func testPausedDeployment(o *operator) {
	o.createDeployment()
	o.runScript("kubectl rollout pause deployment/web -n $NS && kubectl set image deployment/web -n $NS web=web:held && kubectl delete deployment/web -n $NS")
	o.waitForOutput("kubectl get replicasets,pods -n $NS -o name", "")

	o.runScript("revctl undelete deployment/web -n $NS --yes --wait 0")
	o.waitForOutput(podImagesQuery, "web:1 web:1")
	o.waitForOutput(formatFieldQuery("replicasets", "{.items[*].metadata.ownerReferences[*].uid}"), o.getField("deployment/web", uidPath))
}

// testInterruptedJob delays the deletion of the Namespace with a Pod's finalizer, until the Job has failed.
func testInterruptedJob(o *operator) {
	o.applyManifest(`{apiVersion: v1, kind: List, items: [
  {apiVersion: v1, kind: Pod, metadata: {name: slow, finalizers: [example.com/slow]}, spec: {containers: [{name: slow, image: slow}]}},
  {apiVersion: batch/v1, kind: Job, metadata: {name: migration},
   spec: {backoffLimit: 0, template: {spec: {restartPolicy: Never, containers: [{name: migration, image: migration}]}}}}]}`)
	o.waitForOutput(podImagesQuery, "migration slow")
	o.runScript("kubectl delete namespace $NS --wait=false")
	o.waitForOutput(formatFieldQuery("job/migration", "{.status.failed}"), "1")
	o.runScript(`kubectl patch pod/slow -n $NS -p '{"metadata": {"finalizers": null}}'`)
	o.waitForOutput("kubectl get namespace $NS --ignore-not-found -o name", "")

	o.runScript("revctl undelete namespace/$NS --yes --wait 0")
	o.waitForOutput(podImagesQuery, "migration slow")
	// The API server validates the selector against the UID.
	o.runScript("kubectl label job/migration -n $NS updated=true")
}

func testManualEndpoints(o *operator) {
	o.applyManifest(`{apiVersion: v1, kind: List, items: [{apiVersion: v1, kind: Service, metadata: {name: db}, spec: {clusterIP: None}},
  {apiVersion: v1, kind: Endpoints, metadata: {name: db}, subsets: [{addresses: [{ip: 192.0.2.1}]}]}]}`)
	o.runScript("kubectl delete service/db -n $NS && revctl undelete service/db -n $NS --yes --wait 0")
	require.Equal(o.t, "192.0.2.1", o.getField("endpoints/db", "{.subsets[0].addresses[0].ip}"))
}
