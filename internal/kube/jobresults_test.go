package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func TestResumedJobOfCronJobCountsPodThatSucceededInGracePeriod(t *testing.T) {
	const key = "/registry/pods/shop/billing-1-0"
	f := startFixture(t)
	_, job, _ := f.putActiveCronJob()
	pod := &corev1.Pod{ObjectMeta: newDependentMetadata("billing-1-0", *metav1.NewControllerRef(job, batchv1.SchemeGroupVersion.WithKind("Job")))}
	pod.Status.Phase = corev1.PodRunning
	f.putObject(key, pod)
	f.deletePrefix(cronJobKey)
	f.deletePrefix(scheduledJobKey)
	pod.Status.Phase, pod.DeletionTimestamp = corev1.PodSucceeded, new(metav1.Unix(1, 0))
	f.putObject(key, pod)
	f.deletePrefix(key)
	f.restoreKey(cronJobKey, undelete)
	require.Equal(t, job.Status, readObject[*batchv1.Job](f, scheduledJobKey).Status, "the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: a Pod that finishes in its grace period cannot be told from one that exits with 0 on SIGTERM")
}
