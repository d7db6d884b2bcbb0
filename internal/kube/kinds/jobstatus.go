package kinds

import (
	"cmp"
	"maps"
	"slices"
	"strconv"
	"strings"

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
	index, err := strconv.Atoi(pod.Annotations[batchv1.JobCompletionIndexAnnotation])
	return index, err == nil && index >= 0
}

// parseIndexes returns the members of a list of intervals such as "1-3,7".
func parseIndexes(intervals string) map[int]bool {
	indexes := map[int]bool{}
	for interval := range strings.SplitSeq(intervals, ",") {
		firstText, lastText, _ := strings.Cut(interval, "-")
		first, firstErr := strconv.Atoi(firstText)
		last, lastErr := strconv.Atoi(cmp.Or(lastText, firstText))
		for index := first; firstErr == nil && lastErr == nil && index <= last; index++ {
			indexes[index] = true
		}
	}
	return indexes
}

// setCompletedIndexes sets the successes in the status of an Indexed Job.
func setCompletedIndexes(status *batchv1.JobStatus, indexes map[int]bool) {
	var intervals []string
	for _, index := range slices.Sorted(maps.Keys(indexes)) {
		if !indexes[index-1] {
			intervals = append(intervals, strconv.Itoa(index))
		} else if !indexes[index+1] {
			intervals[len(intervals)-1] += "-" + strconv.Itoa(index)
		}
	}
	status.CompletedIndexes, status.Succeeded = strings.Join(intervals, ","), int32(len(indexes))
}
