package kube_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const replicaClaimKey = "/registry/persistentvolumeclaims/shop/data-db-0"

func (f *fixture) putStatefulSet() (revision int64) {
	return f.putObject(statefulSetKey, &appsv1.StatefulSet{ObjectMeta: kubetest.NewMetadata("db"), Spec: appsv1.StatefulSetSpec{
		VolumeClaimTemplates: []corev1.PersistentVolumeClaim{{ObjectMeta: metav1.ObjectMeta{Name: "data"}}},
	}})
}

func TestUndeleteRefusesOwnerWhoseDataAwaitsCollection(t *testing.T) {
	f := startFixture(t)
	f.putValue("/registry/another/application/with/deep/keys", "")
	f.putOwnerChain()
	revision := f.putClaim(statefulSetOwner)
	keys := client.SelectKey(deploymentKey)
	for _, deletedKey := range []string{deploymentKey, statefulSetKey} {
		f.deletePrefix(deletedKey)
		for _, request := range []kube.Request{undelete, {Revision: revision}} {
			require.Contains(t, listDecisions(f.makePlan(keys, request)), "conflict persistentvolumeclaim/data")
			require.Contains(t, listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)), "conflict persistentvolumeclaim/data")
		}
	}
	// The Pod, which is still there, is adopted.
	f.deletePrefix(ownedClaimKey)
	require.Equal(t, []string{"create persistentvolumeclaim/data", "create deployment/web", "create statefulset/db", "update pod/db-0"},
		listDecisions(f.makePlan(keys, undelete)))
}

func TestUndeleteOfSetRefusesTerminatingObject(t *testing.T) {
	f := startFixture(t)
	putTerminating := func(name string) (revision int64) {
		claim := &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata(name)}
		claim.DeletionTimestamp = new(metav1.Now())
		return f.putObject("/registry/persistentvolumeclaims/shop/"+name, claim)
	}
	f.putObject(deploymentKey, newDeployment("web:1", 1))
	request := kube.Request{Undelete: true, Revision: putTerminating("earlier") + 1}
	putTerminating("earlier")
	putTerminating("data")
	f.putValue("/registry/persistentvolumeclaims/shop/encrypted", "k8s:enc:aescbc:v1:first:1")
	f.putValue("/registry/persistentvolumeclaims/shop/encrypted", "k8s:enc:aescbc:v1:first:2")
	expected := []string{"conflict persistentvolumeclaim/data", "conflict persistentvolumeclaim/encrypted"}
	require.Equal(t, expected, listDecisions(f.makePlan(client.SelectPrefix("/registry/persistentvolumeclaims/"), request)))
	f.deletePrefix(deploymentKey)
	require.Equal(t, append([]string{"create deployment/web"}, expected...), listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)))
}

func TestRestoreCoversDependentAdoptedAfterRevision(t *testing.T) {
	f := startFixture(t)
	f.putClaim()
	request := f.putOwnerChain()
	request.Revision++ // The Deployment exists, and the StatefulSet that adopts the claim does not.
	f.putClaim(statefulSetOwner)
	for _, key := range []string{deploymentKey, statefulSetKey, ownedClaimKey} {
		f.deletePrefix(key)
	}
	require.Equal(t, []string{"create persistentvolumeclaim/data", "create deployment/web"}, listDecisions(f.makePlan(client.SelectKey(deploymentKey), request)))
}

func TestStatefulSetIsNotRecreatedWithoutItsClaim(t *testing.T) {
	f := startFixture(t)
	keys, claim := client.SelectKey(statefulSetKey), &corev1.PersistentVolumeClaim{ObjectMeta: kubetest.NewMetadata("data-db-0")}
	f.putStatefulSet()
	f.putReplicaVolume(nil)
	claim.Spec.VolumeName = "disk"
	f.putObject(replicaClaimKey, claim)
	f.deletePrefix(statefulSetKey)
	require.Equal(t, []string{"create statefulset/db"}, listDecisions(f.makePlan(keys, undelete)))

	claim.DeletionTimestamp = new(metav1.Now())
	f.putObject(replicaClaimKey, claim)
	expectedConflicts := []string{"conflict statefulset/db", "conflict persistentvolumeclaim/data-db-0"}
	require.ElementsMatch(t, expectedConflicts, listDecisions(f.makePlan(keys, undelete)))
	f.deletePrefix(replicaClaimKey)
	require.Equal(t, []string{"choice persistentvolumeclaim/data-db-0", "create statefulset/db"}, listDecisions(f.makePlan(keys, undelete)))
	f.putValue(replicaClaimKey, "k8s:enc:aescbc:v1:first:1")
	f.putStatefulSet()
	f.deletePrefix(statefulSetKey)
	f.deletePrefix(replicaClaimKey)
	require.ElementsMatch(t, expectedConflicts, listDecisions(f.makePlan(keys, undelete)))
}

func TestCustomResourceIsNotRecreatedWithoutEncryptedSecret(t *testing.T) {
	f := startFixture(t)
	const key = "/registry/example.com/widgets/shop/web"
	f.putValue(key, `{"apiVersion":"example.com/v1","kind":"Widget","metadata":{"name":"web","namespace":"shop","uid":"1"}}`)
	f.putValue("/registry/secrets/shop/db", "k8s:enc:aescbc:v1:first:1")
	f.deletePrefix(key)
	f.deletePrefix("/registry/secrets/")
	require.Contains(t, listDecisions(f.makePlan(client.SelectKey(key), undelete)), "choice secret/db")
}

func TestBatchesWriteNoWorkloadWithoutItsData(t *testing.T) {
	f := startFixture(t)
	// Two of these values fill a batch.
	padding := map[string]string{"padding": strings.Repeat("a", 400<<10)}
	f.putStatefulSet()
	f.putClaim(statefulSetOwner)
	for index := range 3 {
		name := fmt.Sprint("job-", index)
		pod := &corev1.Pod{ObjectMeta: kubetest.NewMetadata(name)}
		claim := &corev1.PersistentVolumeClaim{ObjectMeta: newDependentMetadata(name+"-scratch", metav1.OwnerReference{APIVersion: "v1", Kind: "Pod", Name: name, UID: pod.UID})}
		configMap := &corev1.ConfigMap{ObjectMeta: newDependentMetadata(name+"-settings", statefulSetOwner), Data: padding}
		pod.Annotations, claim.Annotations = padding, padding
		f.putObject("/registry/pods/shop/"+name, pod)
		f.putObject("/registry/persistentvolumeclaims/shop/"+claim.Name, claim)
		f.putObject("/registry/configmaps/shop/"+configMap.Name, configMap)
	}
	f.deletePrefix("/registry/")

	plan, batchCount := f.makePlan(client.SelectKey(namespaceKey), undelete), 0
	require.NoError(t, plan.ApplyInBatches(clustertest.NewContext(t), func(progress apply.Progress) {
		batchCount++
		written := listDecisions(plan)[:progress.WrittenCount]
		if slices.Contains(written, "create statefulset/db") {
			require.Subset(t, written, []string{"create persistentvolumeclaim/data", "create configmap/job-2-settings"})
		}
		for index := range 3 {
			require.Equal(t, slices.Contains(written, fmt.Sprint("create pod/job-", index)),
				slices.Contains(written, fmt.Sprintf("create persistentvolumeclaim/job-%d-scratch", index)))
		}
	}))
	require.Greater(t, batchCount, 2)
}

func TestHeldStatefulSetIsWrittenAfterItsControllerRevisions(t *testing.T) {
	f := startFixture(t)
	set := &appsv1.StatefulSet{ObjectMeta: kubetest.NewMetadata("db"), Status: appsv1.StatefulSetStatus{CurrentRevision: "db-1", UpdateRevision: "db-2"}}
	set.Spec.UpdateStrategy.RollingUpdate = &appsv1.RollingUpdateStatefulSetStrategy{Partition: new(int32(1))}
	f.putObject(statefulSetKey, set)
	f.putObject("/registry/controllerrevisions/shop/db-1", &appsv1.ControllerRevision{ObjectMeta: newDependentMetadata("db-1", statefulSetOwner)})
	f.putObject("/registry/example/shop/other", &corev1.PodTemplate{ObjectMeta: kubetest.NewMetadata("other")})
	f.deletePrefix("/registry/")
	plan := f.makePlan(client.SelectKey(namespaceKey), undelete)
	require.Equal(t, []string{"create namespace/shop", "create controllerrevision/db-1", "create example/other", "create statefulset/db"}, listDecisions(plan))
	f.requireDelayedWrite(plan, 3, 4)
}

func TestOwnerGetsNewUIDOnlyIfItHadDependents(t *testing.T) {
	const secretKey = "/registry/secrets/shop/db"
	putSecret := func(f *fixture, owners ...metav1.OwnerReference) {
		f.putObject(secretKey, &corev1.Secret{ObjectMeta: newDependentMetadata("db", owners...)})
	}
	for name, test := range map[string]struct {
		deleteOwner   func(*fixture)
		expectsNewUID bool
	}{
		"dependent deleted":  {func(f *fixture) { f.deletePrefix(deploymentKey); f.deletePrefix(secretKey) }, true},
		"reference removed":  {func(f *fixture) { f.deletePrefix(deploymentKey); putSecret(f) }, true},
		"collection pending": {func(f *fixture) { f.deletePrefix(deploymentKey) }, true},
		"no dependent":       {func(f *fixture) { f.deletePrefix(secretKey); f.deletePrefix(deploymentKey) }, false},
		"orphan deletion": {func(f *fixture) {
			terminating := newDeployment("web:1", 1)
			terminating.DeletionTimestamp = new(metav1.Now())
			f.putObject(deploymentKey, terminating)
			putSecret(f)
			f.deletePrefix(deploymentKey)
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			f.putObject(deploymentKey, newDeployment("web:1", 1))
			putSecret(f, deploymentOwner)
			test.deleteOwner(f)
			f.restoreKey(deploymentKey, kube.Request{Undelete: true, ObjectOnly: true, ReviveCredentials: true})
			require.Equal(t, test.expectsNewUID, readObject[*appsv1.Deployment](f, deploymentKey).UID != deploymentOwner.UID)
		})
	}
}

func TestSurvivingPodGetsNewUIDOfItsJob(t *testing.T) {
	const key, uid = "/registry/jobs/shop/billing", "0b0e8f9c-5a1d-4c57-9d0e-3f6a7b8c9d0e"
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		job := &batchv1.Job{ObjectMeta: kubetest.NewMetadata("billing")}
		job.UID = uid
		request := kube.Request{Revision: f.putObject(key, job)}
		for _, name := range []string{"db-0", "db-1"} {
			pod := &corev1.Pod{ObjectMeta: newDependentMetadata(name, metav1.OwnerReference{APIVersion: "batch/v1", Kind: "Job", Name: "billing", UID: uid, Controller: new(true)})}
			pod.Labels = map[string]string{batchv1.ControllerUidLabel: uid}
			f.putObject("/registry/pods/shop/"+name, pod)
		}
		f.deletePrefix(key)
		plan := f.makePlan(client.SelectKey(key), undelete)
		require.Equal(t, []string{"create job/billing", "update pod/db-0", "update pod/db-1"}, listDecisions(plan))
		// A garbage collector that is running may be faster.
		f.deletePrefix("/registry/pods/shop/db-1")
		require.NoError(t, plan.Apply(clustertest.NewContext(t), func(progress apply.Progress) { require.Equal(t, 2, progress.WrittenCount) }))
		findings, err := plan.Verify(clustertest.NewContext(t))
		require.NoError(t, err)
		require.Empty(t, findings)
		newUID, pod := readObject[*batchv1.Job](f, key).UID, readObject[*corev1.Pod](f, podKey)
		require.NotEqual(t, job.UID, newUID)
		require.Equal(t, newUID, pod.OwnerReferences[0].UID)
		require.EqualValues(t, newUID, pod.Labels[batchv1.ControllerUidLabel])

		// An orphaned Pod determines the UID, whatever the history shows.
		pod.OwnerReferences = nil
		f.putObject(podKey, pod)
		for _, request := range []kube.Request{undelete, request} {
			f.deletePrefix(key)
			f.restoreKey(key, request)
			require.Equal(t, newUID, readObject[*batchv1.Job](f, key).UID)
		}
	})
}

func TestJobSelectorFollowsNewUID(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		const key, uid = "/registry/jobs/shop/billing", "0b0e8f9c-5a1d-4c57-9d0e-3f6a7b8c9d0e"
		job := &batchv1.Job{ObjectMeta: kubetest.NewMetadata("billing")}
		job.UID, job.Spec.Selector = uid, &metav1.LabelSelector{MatchLabels: map[string]string{batchv1.ControllerUidLabel: uid}}
		request := kube.Request{Revision: f.putObject(key, job)}
		f.deletePrefix(key)
		for range 2 {
			f.restoreKey(key, request)
			job = readObject[*batchv1.Job](f, key)
			require.NotEqual(t, uid, string(job.UID))
			require.Equal(t, string(job.UID), job.Spec.Selector.MatchLabels[batchv1.ControllerUidLabel])
			requireDecision(t, f.makePlan(client.SelectKey(key), request), kube.ActionUnchanged, "")
			job.Spec.Suspend = new(true)
			f.putObject(key, job)
		}
	})
}

func TestJobKeepsCompletionsButNotFailuresOfNamespaceDeletion(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		const key = "/registry/jobs/shop/billing"
		job := &batchv1.Job{ObjectMeta: kubetest.NewMetadata("billing"), Status: batchv1.JobStatus{Failed: 1}}
		f.putObject(key, job)
		namespace := newNamespace()
		namespace.DeletionTimestamp = new(metav1.Now())
		f.putObject(namespaceKey, namespace)
		job.Status = batchv1.JobStatus{Succeeded: 1, Failed: 2, Conditions: []batchv1.JobCondition{{Type: batchv1.JobFailed, Status: corev1.ConditionTrue}}}
		f.putObject(key, job)
		for _, keys := range []client.Keys{client.SelectKey(namespaceKey), client.SelectPrefix("/registry/")} {
			f.deletePrefix("/registry/")
			require.NoError(t, f.applyPlan(f.makePlan(keys, undelete)))
			require.Equal(t, batchv1.JobStatus{Succeeded: 1, Failed: 1}, readObject[*batchv1.Job](f, key).Status)
			f.putObject(namespaceKey, namespace)
			f.putObject(key, job)
		}
	})
}
