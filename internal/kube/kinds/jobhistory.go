package kinds

import (
	"cmp"
	"fmt"
	"slices"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// jobHistory holds a deleted Job and the Pods that it controlled.
type jobHistory struct {
	job *graph.Incarnation
	// last is the Job's last version that is intact or has succeeded. The deletion of its Pods can fail a terminating
	// one.
	last *kube.Entry
	pods []podHistory
}

type podHistory struct {
	*graph.Incarnation
	// intact is the version before the Pod's deletion, and last the final one.
	intact, last *corev1.Pod
	// isUncounted is true if the Pod still had the tracking finalizer when the Job was deleted.
	isUncounted bool
}

func newJobHistory(g *graph.Graph, job *graph.Incarnation) *jobHistory {
	history := &jobHistory{job: job, last: job.GetIntactVersion()}
	if last := job.GetLastVersion(); history.last == nil || hasJobSucceeded(last.Object) {
		history.last = last
	}
	for _, pod := range g.ListReferrers(job) {
		intact := pod.GetIntactVersion()
		controller := intact.GetController()
		// The restore that created this incarnation has corrected the status for the Pods that were deleted before it.
		if pod.Ref.Path != kube.PathPods || controller == nil || controller.UID != job.UID ||
			pod.IsDeletedAt(job.CreateRevision) {
			continue
		}
		history.pods = append(history.pods, podHistory{
			Incarnation: pod,
			intact:      convertPod(intact),
			last:        convertPod(pod.GetLastVersion()),
			isUncounted: !pod.IsRemovedAt(job.DeletionRevision-1) &&
				isTrackedPod(convertPod(cmp.Or(pod.GetVersionAt(job.DeletionRevision-1), intact))),
		})
	}
	return history
}

func convertPod(version *kube.Entry) *corev1.Pod { return kube.ConvertEntry[corev1.Pod](version) }

func convertJob(version *kube.Entry) *batchv1.Job { return kube.ConvertEntry[batchv1.Job](version) }

// isInterrupted reports whether the Pod was deleted before it ended.
func (p podHistory) isInterrupted() bool {
	return p.DeletionRevision != 0 && !isFinalPhase(p.intact.Status.Phase)
}

// hasUnknownOutcome reports whether the Pod exited with 0 while terminating. It has either finished or obeyed SIGTERM.
func (p podHistory) hasUnknownOutcome() bool {
	return p.isInterrupted() && p.last.Status.Phase == corev1.PodSucceeded
}

// chooseStatus applies rule 6. If that gives two results and request selects neither, it also returns a choice.
func (h *jobHistory) chooseStatus(request kube.Request) (*batchv1.JobStatus, *plan.Choice) {
	kept, repeated := h.computeStatus(false), h.computeStatus(true)
	switch {
	case request.KeepOutcome:
		return kept, nil
	case request.RepeatWork || equality.Semantic.DeepEqual(kept, repeated):
		return repeated, nil
	case h.findFailingDeletion() != 0:
		reason := fmt.Sprintf("it failed only because Pods were deleted before it, from revision %d on",
			h.findFailingDeletion())
		return repeated, &plan.Choice{Kind: plan.ChoiceJobFailure, Reason: reason}
	}
	return repeated, newOutcomeChoice(h.pods[slices.IndexFunc(h.pods, podHistory.hasUnknownOutcome)].Ref)
}

func newOutcomeChoice(pod kube.Ref) *plan.Choice {
	return &plan.Choice{
		Kind:   plan.ChoicePodOutcome,
		Reason: fmt.Sprintf("%s exited with 0 while terminating, so its work may be unfinished", pod),
	}
}

// computeStatus returns the Job's last status without the failures that its cascade caused, and with the successes that
// it had not yet counted. repeatsWork also removes the results of the Pods that were deleted unfinished before that
// cascade.
func (h *jobHistory) computeStatus(repeatsWork bool) *batchv1.JobStatus {
	if repeatsWork {
		if deletionRevision := h.findFailingDeletion(); deletionRevision != 0 {
			return h.countResults(true, min(h.job.BaseRevision, deletionRevision-1))
		}
	}
	return h.countResults(repeatsWork, h.job.BaseRevision)
}

// countResults is computeStatus with the failures that the Job had recorded at revision.
func (h *jobHistory) countResults(repeatsWork bool, revision int64) *batchv1.JobStatus {
	job, hasSucceeded := convertJob(h.last).DeepCopy(), hasJobSucceeded(h.last.GetObject())
	if repeatsWork {
		for _, pod := range h.pods {
			if pod.hasUnknownOutcome() && h.removeSuccess(job, pod) {
				revision, hasSucceeded = min(revision, pod.DeletionRevision-1), false
			}
		}
	}
	earlier := convertJob(h.job.GetVersionAt(revision))
	if hasSucceeded || hasJobOutcome(earlier) {
		return &job.Status
	}
	if h.last.GetModRevision() > revision {
		job.Status.CompletionTime = nil
		copyJobFailures(&job.Status, earlier.Status.DeepCopy())
	}
	for _, pod := range h.listOwnFailures(revision) {
		// The controller counts a live Pod itself, unless it had done so already.
		if pod.DeletionRevision != 0 || !pod.isUncounted {
			job.Status.Failed++
		}
	}
	for _, pod := range h.pods {
		hasFinished := pod.DeletionRevision != 0 && pod.intact.Status.Phase == corev1.PodSucceeded && pod.isUncounted
		if hasFinished || !repeatsWork && pod.hasUnknownOutcome() && !h.isReplaced(pod) {
			h.removeFailure(job, pod, revision)
			h.addSuccess(job, pod)
		}
	}
	return &job.Status
}

// removeFailure removes pod from the failures of job, which are those up to revision. The controller counts a
// terminating Pod as failed before it has exited.
func (h *jobHistory) removeFailure(job *batchv1.Job, pod podHistory, revision int64) {
	if uncounted := getUncountedPods(&job.Status); slices.Contains(uncounted.Failed, pod.UID) {
		uncounted.Failed = slices.DeleteFunc(uncounted.Failed, func(uid types.UID) bool { return uid == pod.UID })
	} else if slices.ContainsFunc(h.job.Versions, func(version *kube.Entry) bool {
		return version.ModRevision > pod.CreateRevision && version.ModRevision <= revision &&
			slices.Contains(getUncountedPods(&convertJob(version).Status).Failed, pod.UID)
	}) {
		job.Status.Failed = max(job.Status.Failed-1, 0)
	}
}

// isReplaced reports whether the Job had continued with another Pod, before its cascade, after the deletion of pod.
func (h *jobHistory) isReplaced(pod podHistory) bool {
	return slices.ContainsFunc(h.pods, func(other podHistory) bool {
		return other.CreateRevision > pod.DeletionRevision && other.intact.Status.Phase == corev1.PodSucceeded &&
			convertPod(other.GetVersionAt(h.job.DeletionRevision)).Status.Phase == corev1.PodSucceeded
	})
}

// isListedAsSucceeded reports whether the controller has begun to count pod as succeeded in a Job that is not indexed.
func (h *jobHistory) isListedAsSucceeded(pod podHistory) bool {
	return slices.ContainsFunc(h.job.Versions, func(version *kube.Entry) bool {
		return version.ModRevision > pod.CreateRevision && version.ModRevision <= h.last.GetModRevision() &&
			slices.Contains(getUncountedPods(&convertJob(version).Status).Succeeded, pod.UID)
	})
}

func isIndexedJob(job *batchv1.Job) bool {
	return job.Spec.CompletionMode != nil && *job.Spec.CompletionMode == batchv1.IndexedCompletion
}

// removeSuccess removes the success of pod from job, unless another Pod has completed its index.
func (h *jobHistory) removeSuccess(job *batchv1.Job, pod podHistory) (isRemoved bool) {
	earlier, uncounted := convertJob(h.job.GetVersionAt(pod.DeletionRevision)), getUncountedPods(&job.Status)
	index, hasIndex := getCompletionIndex(pod.intact)
	switch {
	case hasJobOutcome(earlier):
		return false
	case hasIndex:
		indexes := parseIndexSet(job.Status.CompletedIndexes)
		isRemoved = indexes.hasIndex(index) && !parseIndexSet(earlier.Status.CompletedIndexes).hasIndex(index) &&
			!slices.ContainsFunc(h.pods, func(other podHistory) bool {
				otherIndex, _ := getCompletionIndex(other.intact)
				return otherIndex == index && other.intact.Status.Phase == corev1.PodSucceeded
			})
		if isRemoved {
			indexes.removeIndex(index)
			setCompletedIndexes(&job.Status, indexes)
		}
		return isRemoved
	case slices.Contains(uncounted.Succeeded, pod.UID):
		uncounted.Succeeded = slices.DeleteFunc(uncounted.Succeeded, func(uid types.UID) bool { return uid == pod.UID })
	case h.isListedAsSucceeded(pod):
		job.Status.Succeeded = max(job.Status.Succeeded-1, 0)
	default:
		return false
	}
	return true
}

// addSuccess records the success of pod in job, unless it has it. It omits a work queue, whose first success would keep
// its interrupted Pods from starting again.
func (h *jobHistory) addSuccess(job *batchv1.Job, pod podHistory) {
	switch index, hasIndex := getCompletionIndex(pod.intact); {
	case job.Spec.Completions == nil && job.Spec.Parallelism != nil && *job.Spec.Parallelism > 1:
	case isIndexedJob(job) && hasIndex:
		indexes := parseIndexSet(job.Status.CompletedIndexes)
		indexes.addIndex(index)
		setCompletedIndexes(&job.Status, indexes)
	case !isIndexedJob(job) && !h.isListedAsSucceeded(pod):
		job.Status.UncountedTerminatedPods = getUncountedPods(&job.Status)
		job.Status.UncountedTerminatedPods.Succeeded = append(job.Status.UncountedTerminatedPods.Succeeded, pod.UID)
	}
}

// listOwnFailures returns the Pods that failed or were evicted, and that the Job's status at revision does not include.
func (h *jobHistory) listOwnFailures(revision int64) []podHistory {
	job, earlier := convertJob(h.last), convertJob(h.job.GetVersionAt(revision))
	awaitsFinalPhase := job.Spec.PodFailurePolicy != nil ||
		job.Spec.PodReplacementPolicy != nil && *job.Spec.PodReplacementPolicy == batchv1.Failed
	return slices.DeleteFunc(slices.Clone(h.pods), func(pod podHistory) bool {
		phase, version := pod.last.Status.Phase, pod.GetVersionAt(revision)
		isEvicted := pod.isInterrupted() && isDisruptedPod(pod.intact) &&
			(phase == corev1.PodFailed || phase != corev1.PodSucceeded && !awaitsFinalPhase)
		isRecorded := pod.IsRemovedAt(revision) || version != nil && !isTrackedPod(convertPod(version)) ||
			slices.Contains(getUncountedPods(&earlier.Status).Failed, pod.UID)
		return isRecorded || !isEvicted && pod.intact.Status.Phase != corev1.PodFailed ||
			isIgnoredFailure(job, pod.last)
	})
}

// findFailingDeletion returns the first revision in which an unfinished Pod was deleted, not evicted, before the Job's
// cascade, if the Job would not have failed without these deletions. Otherwise, or if its Namespace deleted the Job, it
// returns zero. kubectl delete all leaves that history, and so does a user who stops a run on purpose.
func (h *jobHistory) findFailingDeletion() (revision int64) {
	job := convertJob(h.last)
	failure := findJobCondition(job, batchv1.JobFailed, batchv1.JobFailureTarget)
	exceedsLimit := func(status *batchv1.JobStatus) bool {
		limit := job.Spec.BackoffLimit
		return limit != nil && int(status.Failed)+len(getUncountedPods(status).Failed) > int(*limit)
	}
	// The recreated Job also counts the failures that the deleted one had not recorded.
	if failure == nil && (exceedsLimit(&job.Status) || exceedsLimit(h.countResults(false, h.job.BaseRevision)) ||
		exceedsLimit(h.countResults(true, h.job.BaseRevision))) {
		failure = &batchv1.JobCondition{Reason: batchv1.JobReasonBackoffLimitExceeded}
	}
	if failure == nil || failure.Reason == batchv1.JobReasonDeadlineExceeded || h.job.IsDeletedAfter(graph.Container) {
		return 0
	}
	var restartCount int32
	for _, pod := range h.pods {
		if !pod.isInterrupted() || isDisruptedPod(pod.intact) || pod.DeletionRevision > h.job.BaseRevision ||
			hasJobOutcome(convertJob(h.job.GetVersionAt(pod.DeletionRevision))) {
			continue
		}
		revision = min(cmp.Or(revision, pod.DeletionRevision), pod.DeletionRevision)
		for _, container := range slices.Concat(pod.intact.Status.InitContainerStatuses, pod.intact.Status.ContainerStatuses) {
			restartCount += container.RestartCount
		}
	}
	// The controller deletes the remaining Pods of a failing Job before it records the failure.
	if revision == 0 ||
		job.Spec.Template.Spec.RestartPolicy == corev1.RestartPolicyOnFailure && job.Spec.BackoffLimit != nil &&
			restartCount >= max(*job.Spec.BackoffLimit, 1) {
		return 0
	}
	var failedPods []*corev1.Pod
	for _, pod := range h.listOwnFailures(revision - 1) {
		failedPods = append(failedPods, pod.last)
	}
	earlier := &batchv1.Job{Spec: job.Spec, Status: convertJob(h.job.GetVersionAt(revision - 1)).Status}
	if causesJobFailure(failedPods, earlier, failure) {
		return 0
	}
	return revision
}
