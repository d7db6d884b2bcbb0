package kube_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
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
	requireChoice(t, f.makePlan(client.SelectKey(cronJobKey), undelete), scheduledJobKey, plan.ChoicePodOutcome)
	f.restoreKey(cronJobKey, kube.Request{Undelete: true, KeepOutcome: true})
	job.Status.UncountedTerminatedPods = newUncountedSuccesses(pod.UID)
	require.Equal(t, job.Status, readObject[*batchv1.Job](f, scheduledJobKey).Status)
}
