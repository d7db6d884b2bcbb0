package kube

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// isDisruptedPod reports whether pod was evicted or preempted, or has lost its Node.
func isDisruptedPod(pod *corev1.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool {
		return condition.Type == corev1.DisruptionTarget && condition.Status == corev1.ConditionTrue
	})
}

// isFailedByDisruption reports whether disrupted Pods had already caused the failure of the step's Job when the first other Pod
// among history.interruptedPods was deleted. The controller deletes the other Pods before it records that failure.
// It ignores the Pods in history.replacedUIDs, because the Job continued after their deletion.
func (s *Store) isFailedByDisruption(ctx context.Context, step *Step, history *jobPodHistory) (bool, error) {
	var deletionRevisions []int64
	hasFinalDisruption := false
	for revision, pod := range history.interruptedPods {
		hasFinalDisruption = hasFinalDisruption || isDisruptedPod(pod) && !history.replacedUIDs[pod.UID]
		if !isDisruptedPod(pod) && !history.replacedUIDs[pod.UID] {
			deletionRevisions = append(deletionRevisions, revision)
		}
	}
	failure := findJobCondition(convertEntry[batchv1.Job](step.getLatest()), batchv1.JobFailed, batchv1.JobFailureTarget)
	if failure == nil || len(history.disruptedKeys) == 0 {
		return false, nil
	} else if len(deletionRevisions) == 0 {
		// FailedIndexes is recorded when the last Pod ends, whichever Pod has failed.
		return hasFinalDisruption && failure.Reason != batchv1.JobReasonFailedIndexes, nil
	}
	revision := slices.Min(deletionRevisions) - 1
	jobVersion, err := s.readRetainedVersion(ctx, step.Key, revision)
	if jobVersion.getObject() == nil {
		return false, err
	}
	job := convertEntry[batchv1.Job](jobVersion)
	var failedPods []*corev1.Pod
	for key := range history.disruptedKeys {
		podVersion, err := s.readRetainedVersion(ctx, key, revision)
		if err != nil {
			return false, err
		}
		pod := convertEntry[corev1.Pod](podVersion)
		if metav1.IsControlledBy(pod, job) && isDisruptedPod(pod) && hasUnrecordedFailure(job, pod) && !isIgnoredFailure(job, pod) {
			failedPods = append(failedPods, pod)
		}
	}
	return len(failedPods) > 0 && causesJobFailure(failedPods, job, failure), nil
}

// causesJobFailure reports whether failedPods, which the status of job does not include, suffice for the condition failure.
func causesJobFailure(failedPods []*corev1.Pod, job *batchv1.Job, failure *batchv1.JobCondition) bool {
	switch spec := job.Spec; {
	case failure.Reason == batchv1.JobReasonBackoffLimitExceeded && spec.BackoffLimit != nil:
		return int(job.Status.Failed)+len(getUncountedPods(&job.Status).Failed)+len(failedPods) > int(*spec.BackoffLimit)
	case failure.Reason == batchv1.JobReasonPodFailurePolicy:
		// The message names the Pod that matched a rule with the action FailJob.
		return slices.ContainsFunc(failedPods, func(pod *corev1.Pod) bool { return strings.Contains(failure.Message, "/"+pod.Name+" ") })
	case failure.Reason == batchv1.JobReasonMaxFailedIndexesExceeded && spec.BackoffLimitPerIndex != nil && spec.MaxFailedIndexes != nil:
		failedIndexes := parseIndexes(*cmp.Or(job.Status.FailedIndexes, new("")))
		for _, pod := range failedPods {
			failureCount, _ := strconv.Atoi(pod.Annotations[batchv1.JobIndexFailureCountAnnotation]) // The controller also reads an invalid value as zero.
			if index, hasIndex := getCompletionIndex(pod); hasIndex && failureCount >= int(*spec.BackoffLimitPerIndex) {
				failedIndexes[index] = true
			}
		}
		return len(failedIndexes) > int(*spec.MaxFailedIndexes)
	}
	return false
}

// hasUnrecordedFailure reports whether the controller of job regards pod as failed, and has not yet recorded that in the status.
func hasUnrecordedFailure(job *batchv1.Job, pod *corev1.Pod) bool {
	awaitsFinalPhase := job.Spec.PodFailurePolicy != nil || job.Spec.PodReplacementPolicy != nil && *job.Spec.PodReplacementPolicy == batchv1.Failed
	isTerminating := pod.DeletionTimestamp != nil && pod.Status.Phase != corev1.PodSucceeded
	isRecorded := !isTrackedPod(pod) || slices.Contains(getUncountedPods(&job.Status).Failed, pod.UID)
	return !isRecorded && (pod.Status.Phase == corev1.PodFailed || isTerminating && !awaitsFinalPhase)
}

// isIgnoredFailure reports whether the first rule of the podFailurePolicy of job that matches pod has the action Ignore.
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
		return slices.ContainsFunc(slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses), func(container corev1.ContainerStatus) bool {
			state := container.State.Terminated
			return state != nil && state.ExitCode != 0 && (codes.ContainerName == nil || *codes.ContainerName == container.Name) &&
				slices.Contains(codes.Values, state.ExitCode) == (codes.Operator == batchv1.PodFailurePolicyOnExitCodesOpIn)
		})
	}
	return slices.ContainsFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool {
		return slices.Contains(rule.OnPodConditions, batchv1.PodFailurePolicyOnPodConditionsPattern{Type: condition.Type, Status: condition.Status})
	})
}
