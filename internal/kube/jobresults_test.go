package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kubetest"
)

const podPrefix = "/registry/pods/shop/"

// putJobPod writes the Pod of job with the completion index. Its UID is "uid-" + index.
func (f *fixture) putJobPod(job *batchv1.Job, index string, phase corev1.PodPhase, edits ...func(*corev1.Pod)) {
	owner := metav1.NewControllerRef(job, batchv1.SchemeGroupVersion.WithKind("Job"))
	pod := &corev1.Pod{ObjectMeta: newDependentMetadata(job.Name+"-"+index, *owner), Status: corev1.PodStatus{Phase: phase}}
	pod.UID, pod.Annotations = types.UID("uid-"+index), map[string]string{batchv1.JobCompletionIndexAnnotation: index}
	for _, edit := range edits {
		edit(pod)
	}
	f.putObject(podPrefix+pod.Name, pod)
}

func addTrackingFinalizer(pod *corev1.Pod) { pod.Finalizers = []string{batchv1.JobTrackingFinalizer} }
func setDeletionTimestamp(pod *corev1.Pod) { pod.DeletionTimestamp = new(metav1.Unix(1, 0)) }

func newTrackedJob() *batchv1.Job {
	job := &batchv1.Job{ObjectMeta: kubetest.NewMetadata("work")}
	job.UID = trackedJobUID
	return job
}

func (f *fixture) requireUncountedSuccesses(jobKey string, expected ...types.UID) {
	f.t.Helper()
	var actual []types.UID
	if uncounted := readObject[*batchv1.Job](f, jobKey).Status.UncountedTerminatedPods; uncounted != nil {
		actual = uncounted.Succeeded
	}
	require.Equal(f.t, expected, actual)
}

func TestResumedJobOfCronJobCountsPodThatSucceededInGracePeriod(t *testing.T) {
	runWithEachEncoding(t, func(_ *testing.T, f *fixture) {
		_, job, _ := f.putActiveCronJob()
		f.putJobPod(job, "0", corev1.PodRunning, addTrackingFinalizer)
		f.deletePrefix(cronJobKey)
		f.deletePrefix(scheduledJobKey)
		f.putJobPod(job, "0", corev1.PodSucceeded, setDeletionTimestamp)
		f.deletePrefix(podPrefix)
		f.restoreKey(cronJobKey, undelete)
		f.requireUncountedSuccesses(scheduledJobKey, "uid-0")
	})
}

func TestJobCountsEachSuccessOfDeletedPodsOnce(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		job, otherJob := newTrackedJob(), newTrackedJob()
		otherJob.UID = "uid-other"
		job.Status = batchv1.JobStatus{Succeeded: 1, UncountedTerminatedPods: &batchv1.UncountedTerminatedPods{Succeeded: []types.UID{"uid-1"}}}
		f.putObject(trackedJobKey, job)
		f.putJobPod(job, "0", corev1.PodSucceeded)
		for _, index := range []string{"1", "2"} {
			f.putJobPod(job, index, corev1.PodSucceeded, addTrackingFinalizer)
		}
		for _, index := range []string{"3", "4", "5"} {
			f.putJobPod(job, index, corev1.PodRunning, addTrackingFinalizer)
		}
		f.deletePrefix(trackedJobKey)
		f.putJobPod(job, "3", corev1.PodFailed, setDeletionTimestamp)
		f.putJobPod(otherJob, "6", corev1.PodSucceeded)
		for _, index := range []string{"0", "1", "2", "3", "6"} {
			f.deletePrefix(podPrefix + "work-" + index)
		}
		f.putJobPod(job, "4", corev1.PodSucceeded, setDeletionTimestamp)
		f.putJobPod(job, "5", corev1.PodSucceeded) // The controller counts this Pod after its adoption.
		f.restoreKey(trackedJobKey, undelete)
		f.requireUncountedSuccesses(trackedJobKey, "uid-1", "uid-2", "uid-4")

		job = readObject[*batchv1.Job](f, trackedJobKey)
		require.EqualValues(t, 1, job.Status.Succeeded)
		job.Status = batchv1.JobStatus{Succeeded: 5}
		f.putObject(trackedJobKey, job)
		f.putJobPod(job, "5", corev1.PodSucceeded)
		f.deletePrefix(trackedJobKey)
		f.deletePrefix(podPrefix)
		f.restoreKey(trackedJobKey, undelete)
		f.requireUncountedSuccesses(trackedJobKey)
	})
}

func TestIndexedJobGetsIndexesOfDeletedPods(t *testing.T) {
	runWithEachEncoding(t, func(t *testing.T, f *fixture) {
		job := newTrackedJob()
		job.Spec.CompletionMode, job.Status.CompletedIndexes = new(batchv1.IndexedCompletion), "1-3,9"
		f.putObject(trackedJobKey, job)
		f.deletePrefix(trackedJobKey)
		for _, index := range []string{"0", "2", "5", "10"} {
			f.putJobPod(job, index, corev1.PodSucceeded, setDeletionTimestamp)
		}
		f.restoreKey(trackedJobKey, undelete)
		require.Equal(t, "0,1-3,5,9,10", readObject[*batchv1.Job](f, trackedJobKey).Status.CompletedIndexes)
		f.requireUncountedSuccesses(trackedJobKey)
	})
}

func TestJobCountsSuccessThatNamespaceDeletionRecordedAsFailure(t *testing.T) {
	f := startFixture(t)
	job := newTrackedJob()
	f.putObject(trackedJobKey, job)
	f.putJobPod(job, "0", corev1.PodRunning, addTrackingFinalizer)
	f.putJobPod(job, "1", corev1.PodRunning, addTrackingFinalizer)
	f.beginNamespaceDeletion()
	job.Status.UncountedTerminatedPods = &batchv1.UncountedTerminatedPods{Succeeded: []types.UID{"uid-0"}, Failed: []types.UID{"uid-1"}}
	f.putObject(trackedJobKey, job)
	f.putJobPod(job, "0", corev1.PodSucceeded, setDeletionTimestamp)
	f.putJobPod(job, "1", corev1.PodSucceeded, setDeletionTimestamp)
	job.Status = batchv1.JobStatus{Succeeded: 1, Failed: 1}
	f.putObject(trackedJobKey, addJobCondition(job, batchv1.JobFailed))
	for _, prefix := range []string{podPrefix, trackedJobKey, namespaceKey} {
		f.deletePrefix(prefix)
	}
	f.restoreKey(namespaceKey, undelete)
	f.requireUncountedSuccesses(trackedJobKey, "uid-1")
}

func TestJobIsConflictWhileItsTerminatingPodCanSucceed(t *testing.T) {
	f := startFixture(t)
	job := newTrackedJob()
	f.putObject(trackedJobKey, job)
	f.putJobPod(job, "0", corev1.PodRunning, addTrackingFinalizer)
	f.deletePrefix(trackedJobKey)
	f.putJobPod(job, "0", corev1.PodRunning, setDeletionTimestamp)
	keys := client.SelectKey(trackedJobKey)
	requireDecision(t, f.makePlan(keys, undelete), kube.ActionConflict, "pod/work-0 is terminating and can still succeed")
	requireDecision(t, f.makePlan(keys, kube.Request{Undelete: true, RepeatWork: true}), kube.ActionCreate, "")
	f.deletePrefix(podPrefix)
	f.restoreKey(trackedJobKey, undelete)
	f.requireUncountedSuccesses(trackedJobKey)
}

func TestPodWithoutControllerKeepsSuccessOfItsGracePeriod(t *testing.T) {
	f := startFixture(t)
	for _, test := range []struct {
		policy                   corev1.RestartPolicy
		lastPhase, expectedPhase corev1.PodPhase
	}{
		{corev1.RestartPolicyNever, corev1.PodSucceeded, corev1.PodSucceeded},
		{corev1.RestartPolicyOnFailure, corev1.PodSucceeded, corev1.PodSucceeded},
		{corev1.RestartPolicyNever, corev1.PodFailed, corev1.PodPending},
		{corev1.RestartPolicyAlways, corev1.PodSucceeded, corev1.PodPending},
	} {
		pod := &corev1.Pod{ObjectMeta: kubetest.NewMetadata("db-0"), Spec: corev1.PodSpec{RestartPolicy: test.policy}}
		pod.Status.Phase = corev1.PodRunning
		f.putObject(podKey, pod)
		setDeletionTimestamp(pod)
		pod.Status.Phase = test.lastPhase
		f.putObject(podKey, pod)
		f.deletePrefix(podKey)
		f.restoreKey(podKey, undelete)
		recreated := readObject[*corev1.Pod](f, podKey)
		require.Equal(t, test.expectedPhase, recreated.Status.Phase, test)
		require.Nil(t, recreated.DeletionTimestamp)
	}
}
