package kube_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const (
	trackedJobKey = "/registry/jobs/shop/work"
	trackedJobUID = "0b0e8f9c-5a1d-4c57-9d0e-3f6a7b8c9d0e"
)

// deleteJobWithPods writes job with four Pods, two of them counted, and deletes it. As after a real deletion, each Pod then
// loses the tracking finalizer, and the Pod "late" succeeds. The result restores a revision before the Pods existed.
func (f *fixture) deleteJobWithPods(job *batchv1.Job, orphansPods bool) kube.Request {
	job.ObjectMeta = kubetest.NewMetadata("work")
	job.UID = trackedJobUID
	request := kube.Request{Revision: f.putObject(trackedJobKey, job)}
	owners := []metav1.OwnerReference{{APIVersion: "batch/v1", Kind: "Job", Name: "work", UID: trackedJobUID, Controller: new(true)}}
	phases := map[string]corev1.PodPhase{"succeeded": corev1.PodSucceeded, "failed": corev1.PodFailed, "running": corev1.PodRunning, "late": corev1.PodRunning}
	putPods := func(isTracked bool) {
		for name, phase := range phases {
			pod := &corev1.Pod{ObjectMeta: newDependentMetadata(name, owners...), Status: corev1.PodStatus{Phase: phase}}
			pod.Labels, pod.Finalizers = map[string]string{batchv1.ControllerUidLabel: trackedJobUID}, []string{"example.com/other"}
			if isTracked && phase == corev1.PodRunning {
				pod.Finalizers = append(pod.Finalizers, batchv1.JobTrackingFinalizer)
			}
			f.putObject("/registry/pods/shop/"+name, pod)
		}
	}
	putPods(true)
	job.Status.Succeeded, job.Status.Failed = 3, 2
	f.putObject(trackedJobKey, job)
	if phases["late"] = corev1.PodSucceeded; orphansPods {
		job.DeletionTimestamp, owners = new(metav1.Now()), nil
		f.putObject(trackedJobKey, job)
		putPods(false)
	}
	f.deletePrefix(trackedJobKey)
	putPods(false)
	return request
}

func TestAdoptedPodIsTrackedUnlessItsJobHasCountedIt(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		for _, isUndelete := range []bool{true, false} {
			request := f.deleteJobWithPods(&batchv1.Job{}, false)
			request.Undelete = isUndelete
			f.restoreKey(trackedJobKey, request)
			for name, isTracked := range map[string]bool{"succeeded": false, "failed": false, "running": true, "late": true} {
				finalizers := readObject[*corev1.Pod](f, "/registry/pods/shop/"+name).Finalizers
				require.Contains(t, finalizers, "example.com/other")
				require.Equal(t, isTracked, slices.Contains(finalizers, batchv1.JobTrackingFinalizer), name)
			}
		}
	})
}

func TestJobDoesNotCountOrphanedPodsTwice(t *testing.T) {
	manualSelector := &metav1.LabelSelector{MatchLabels: map[string]string{batchv1.ControllerUidLabel: trackedJobUID}}
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		for _, test := range []struct {
			job                               batchv1.Job
			expectedSucceeded, expectedFailed int32
		}{
			{batchv1.Job{}, 2, 1},
			{batchv1.Job{Spec: batchv1.JobSpec{ManualSelector: new(true), Selector: manualSelector}}, 2, 1},
			{batchv1.Job{Spec: batchv1.JobSpec{CompletionMode: new(batchv1.IndexedCompletion)}}, 3, 1},
			{batchv1.Job{Status: batchv1.JobStatus{Conditions: []batchv1.JobCondition{{Type: batchv1.JobComplete, Status: corev1.ConditionTrue}}}}, 3, 2},
		} {
			for _, isUndelete := range []bool{true, false} {
				request := f.deleteJobWithPods(test.job.DeepCopy(), true)
				request.Undelete = isUndelete
				f.restoreKey(trackedJobKey, request)
				status := readObject[*batchv1.Job](f, trackedJobKey).Status
				require.Equal(t, []int32{test.expectedSucceeded, test.expectedFailed}, []int32{status.Succeeded, status.Failed})
			}
		}
		policy := &batchv1.PodFailurePolicy{Rules: []batchv1.PodFailurePolicyRule{{Action: batchv1.PodFailurePolicyActionIgnore}}}
		f.deleteJobWithPods(&batchv1.Job{Spec: batchv1.JobSpec{PodFailurePolicy: policy}}, true)
		requireDecision(t, f.makePlan(client.SelectKey(trackedJobKey), undelete), kube.ActionConflict, "delete its failed Pods first")
		f.deletePrefix("/registry/pods/shop/failed")
		f.restoreKey(trackedJobKey, undelete)
	})
}

func TestPruneKeepsOrphansThatJobCountsAgain(t *testing.T) {
	f := startFixture(t)
	request := f.deleteJobWithPods(&batchv1.Job{}, true)
	request.Prune = true
	for _, name := range []string{"succeeded", "failed", "running", "late"} {
		pod := readObject[*corev1.Pod](f, "/registry/pods/shop/"+name)
		pod.Finalizers = nil
		f.putObject("/registry/pods/shop/"+name, pod)
	}
	require.ElementsMatch(t, []string{"create job/work", "skip pod/succeeded", "skip pod/failed", "delete pod/running", "delete pod/late"},
		listDecisions(f.makePlan(client.SelectPrefix("/registry/"), request)))
}

func TestUndeleteSkipsOrphansThatJobHasCounted(t *testing.T) {
	f := startFixture(t)
	request := f.deleteJobWithPods(&batchv1.Job{}, true)
	request.Undelete = true
	f.deletePrefix("/registry/pods/")
	plan := f.makePlan(client.SelectPrefix("/registry/"), request)
	require.ElementsMatch(t, []string{"create job/work", "skip pod/succeeded", "skip pod/failed", "create pod/running", "create pod/late"}, listDecisions(plan))
	require.NoError(t, f.applyPlan(plan))
	require.EqualValues(t, 3, readObject[*batchv1.Job](f, trackedJobKey).Status.Succeeded)
}

func TestJobIsConflictWhileItsPodsLoseTheirFinalizers(t *testing.T) {
	f := startFixture(t)
	f.deleteJobWithPods(&batchv1.Job{}, false)
	pod := readObject[*corev1.Pod](f, "/registry/pods/shop/running")
	pod.Finalizers = []string{batchv1.JobTrackingFinalizer}
	f.putObject("/registry/pods/shop/running", pod)
	requireDecision(t, f.makePlan(client.SelectKey(trackedJobKey), undelete), kube.ActionConflict, "repeat the command when they are gone")
	f.deletePrefix("/registry/pods/")
	f.restoreKey(trackedJobKey, undelete)
}
