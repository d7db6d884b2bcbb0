package kinds

import (
	"cmp"
	"math"
	"slices"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
)

// copyJobFailures gives status the conditions and the failed Pods of source.
func copyJobFailures(status, source *batchv1.JobStatus) {
	status.Conditions, status.Failed, status.FailedIndexes = source.Conditions, source.Failed, source.FailedIndexes
	getUncountedPods(status).Failed = getUncountedPods(source).Failed
}

func getUncountedPods(status *batchv1.JobStatus) *batchv1.UncountedTerminatedPods {
	return cmp.Or(status.UncountedTerminatedPods, &batchv1.UncountedTerminatedPods{})
}

func isTrackedPod(pod *corev1.Pod) bool {
	return slices.Contains(pod.Finalizers, batchv1.JobTrackingFinalizer)
}

func getCompletionIndex(pod *corev1.Pod) (index int, hasIndex bool) {
	return parseIndex(pod.Annotations[batchv1.JobCompletionIndexAnnotation])
}

// setCompletedIndexes sets the successes in the status of an Indexed Job.
func setCompletedIndexes(status *batchv1.JobStatus, indexes indexSet) {
	status.CompletedIndexes, status.Succeeded = indexes.String(), int32(min(indexes.countIndexes(), math.MaxInt32))
}
