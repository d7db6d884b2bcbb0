package kinds

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
)

// isDisruptedPod reports whether pod was evicted or preempted, or has lost its Node.
func isDisruptedPod(pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool {
		return condition.Type == corev1.DisruptionTarget && condition.Status == corev1.ConditionTrue
	})
}

// causesJobFailure reports whether failedPods, which the status of job does not include, suffice for the condition
// failure.
func causesJobFailure(failedPods []*corev1.Pod, job *batchv1.Job, failure *batchv1.JobCondition) bool {
	switch spec := job.Spec; {
	case failure.Reason == batchv1.JobReasonBackoffLimitExceeded && spec.BackoffLimit != nil:
		return int(job.Status.Failed)+len(getUncountedPods(&job.Status).Failed)+len(failedPods) > int(
			*spec.BackoffLimit,
		)
	case failure.Reason == batchv1.JobReasonPodFailurePolicy:
		// The message names the Pod that matched a rule with the action FailJob.
		return slices.ContainsFunc(failedPods,
			func(pod *corev1.Pod) bool { return strings.Contains(failure.Message, "/"+pod.Name+" ") })
	case failure.Reason == batchv1.JobReasonMaxFailedIndexesExceeded && spec.BackoffLimitPerIndex != nil && spec.MaxFailedIndexes != nil:
		failedIndexes := parseIndexSet(*cmp.Or(job.Status.FailedIndexes, new("")))
		for _, pod := range failedPods {
			// The controller also reads an invalid value as zero.
			failureCount, _ := strconv.Atoi(pod.Annotations[batchv1.JobIndexFailureCountAnnotation])
			if index, hasIndex := getCompletionIndex(pod); hasIndex && failureCount >= int(*spec.BackoffLimitPerIndex) {
				failedIndexes.addIndex(index)
			}
		}
		return failedIndexes.countIndexes() > int(*spec.MaxFailedIndexes)
	}
	return false
}

// isIgnoredFailure reports whether the first rule of the podFailurePolicy of job that matches pod has the action
// Ignore.
func isIgnoredFailure(job *batchv1.Job, pod *corev1.Pod) bool {
	if job.Spec.PodFailurePolicy == nil {
		return false
	}
	for _, rule := range job.Spec.PodFailurePolicy.Rules {
		if matchesFailureRule(rule, pod) {
			return rule.Action == batchv1.PodFailurePolicyActionIgnore
		}
	}
	return false
}

func matchesFailureRule(rule batchv1.PodFailurePolicyRule, pod *corev1.Pod) bool {
	if codes := rule.OnExitCodes; codes != nil {
		return slices.ContainsFunc(
			slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses),
			func(container corev1.ContainerStatus) bool {
				state := container.State.Terminated
				return state != nil && state.ExitCode != 0 &&
					(codes.ContainerName == nil || *codes.ContainerName == container.Name) &&
					slices.Contains(codes.Values, state.ExitCode) == (codes.Operator == batchv1.PodFailurePolicyOnExitCodesOpIn)
			},
		)
	}
	return slices.ContainsFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool {
		return slices.Contains(rule.OnPodConditions,
			batchv1.PodFailurePolicyOnPodConditionsPattern{Type: condition.Type, Status: condition.Status})
	})
}
