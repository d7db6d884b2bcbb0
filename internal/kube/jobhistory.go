package kube

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

const (
	// podDeletionWindow is the time before a Job's deletion in which the deletion of its Pod counts as part of it. Nothing
	// records that two deletions belong to one kubectl command.
	podDeletionWindow = 5 * time.Minute
	// maxControllerClockSkew is the time by which the clock of the TTL controller may be ahead of the store's.
	maxControllerClockSkew = 5 * time.Second
	// podNamePrefixLength is the number of bytes to which Kubernetes truncates a Pod's generateName.
	podNamePrefixLength = 58
	// maxElasticIndex is the highest completion index that a Job can have had before its completions were lowered.
	maxElasticIndex = 99999
)

// jobPodHistory describes how the Pods of a deleted Job ended.
type jobPodHistory struct {
	// interruptionRevision is the revision at which the deletion of the Job's Namespace or Pods began, or zero if that was
	// after the Job's last version. uninterruptedJob is the version at that revision, or nil.
	interruptionRevision int64
	uninterruptedJob     *entry
	// interruptedPods holds the Pods that were deleted unfinished, under the revision at which that deletion began.
	interruptedPods map[int64]*corev1.Pod
	// succeededUIDs holds the Pods that reached the phase Succeeded, and countedUIDs those that a version of the Job after
	// interruptionRevision lists as succeeded.
	succeededUIDs, countedUIDs map[types.UID]bool
	// replacedUIDs holds the Pods that had failed or lost the tracking finalizer when the Job created another Pod.
	replacedUIDs map[types.UID]bool
	// disruptedKeys holds the keys of the Pods that have a version for which isDisruptedPod is true.
	disruptedKeys map[string]bool
	// finishedIndexes holds the completion indexes of the Pods that succeeded before their deletion began.
	finishedIndexes map[int]bool
	// uncountedPods succeeded before their deletion began, and are not included in the Job's status.succeeded.
	uncountedPods []*corev1.Pod
}

// readJobPodHistory omits what has left the history window. namespaceRevision is a result of findNamespaceDeletionRevision.
func (s *Store) readJobPodHistory(ctx context.Context, step *Step, namespaceRevision int64) (*jobPodHistory, error) {
	history := &jobPodHistory{
		interruptionRevision: namespaceRevision, interruptedPods: map[int64]*corev1.Pod{}, replacedUIDs: map[types.UID]bool{},
		succeededUIDs: map[types.UID]bool{}, countedUIDs: map[types.UID]bool{}, finishedIndexes: map[int]bool{}, disruptedKeys: map[string]bool{},
	}
	if err := s.scanJobPods(ctx, step, history); err != nil && !errors.Is(err, rpctypes.ErrCompacted) {
		return nil, err
	}
	if history.interruptionRevision == 0 {
		return history, nil
	}
	lastRevision := step.getLatest().ModRevision
	for version, err := range s.GetClient(lastRevision).ListVersions(ctx, client.SelectKey(step.Key), client.ListOptions{WithValues: true, PageSize: searchPageSize}) {
		if err != nil {
			return nil, err
		}
		job := s.newVersionEntry(ctx, version)
		if job.ModRevision > lastRevision || job.object == nil || !isSameObject(job.object.metadata.GetUID(), step.sourceUID) {
			continue
		}
		if job.ModRevision <= history.interruptionRevision {
			history.uninterruptedJob = job
			break
		}
		for _, uid := range getUncountedPods(&convertEntry[batchv1.Job](job).Status).Succeeded {
			history.countedUIDs[uid] = true
		}
	}
	return history, nil
}

// scanJobPods adds the changes of the Pods of the step's Job to history, newest first.
func (s *Store) scanJobPods(ctx context.Context, step *Step, history *jobPodHistory) error {
	last, namespaceRevision := step.getLatest(), history.interruptionRevision
	job := convertEntry[batchv1.Job](last)
	intactRevision, err := s.newPlan(Request{}).findLastIntactRevision(ctx, step)
	if err != nil || intactRevision == 0 || intactRevision == s.backupRevision { // No history holds the deletion.
		return err
	}
	connection := s.GetClient(intactRevision)
	deletionTime, err := connection.GetCommitTime(ctx, intactRevision)
	if err != nil {
		return err
	}
	windowStart := deletionTime.Add(-podDeletionWindow)
	finished := findJobCondition(job, batchv1.JobComplete, batchv1.JobFailed)
	if finished != nil && namespaceRevision == 0 && finished.LastTransitionTime.Time.Before(windowStart) {
		return nil
	}
	// The restore that created this key has already corrected the status for earlier changes, and may have kept the UID.
	found, err := s.selectStore(intactRevision).readKeys(ctx, clientv3.OpGet(step.Key, clientv3.WithRev(intactRevision), clientv3.WithKeysOnly()))
	if err != nil || found[0] == nil {
		return err
	}
	// The controller deletes the remaining Pods of a failing Job before it records the failure. So a deletion is no
	// interruption if a Pod that failed on its own was counted after it.
	hasLaterFailure, firstDeletionRevision := false, int64(0)
	// trackedUIDs holds the Pods that had the tracking finalizer at intactRevision, and visitedUIDs those for which that is known.
	trackedUIDs, visitedUIDs := map[types.UID]bool{}, map[types.UID]bool{}
	var succeededPods []*corev1.Pod
	var hasLaterPod bool
	prefix := Ref{Prefix: step.Ref.Prefix, Path: pathPods, Namespace: step.Ref.Namespace}.GetKey() + getPodNamePrefix(job)
	options := client.ListOptions{MinRevision: found[0].CreateRevision, WithValues: true, WithPrevious: true, PageSize: objectPageSize}
	for version, err := range connection.ListVersions(ctx, client.SelectPrefix(prefix), options) {
		if err != nil {
			return err
		}
		revision := version.GetRevision()
		if client.ConvertUnixNanos(version.GetCommitUnixNanos()).Before(windowStart) && (namespaceRevision == 0 || revision < namespaceRevision) {
			break
		}
		pod := convertEntry[corev1.Pod](s.newVersionEntry(ctx, version))
		previous := convertEntry[corev1.Pod](s.newEntry(ctx, &mvccpb.KeyValue{Key: version.GetKey(), Value: version.GetPreviousValue()}))
		if !metav1.IsControlledBy(previous, job) {
			hasLaterPod = hasLaterPod || previous.UID == "" && revision < last.ModRevision && metav1.IsControlledBy(pod, job)
			continue
		}
		if hasLaterPod && (pod.Status.Phase == corev1.PodFailed || !isTrackedPod(pod)) {
			history.replacedUIDs[previous.UID] = true
		}
		if revision > intactRevision {
			trackedUIDs[previous.UID] = isTrackedPod(previous)
		} else if !visitedUIDs[previous.UID] {
			trackedUIDs[previous.UID] = isTrackedPod(pod)
		}
		visitedUIDs[previous.UID] = true
		if isDisruptedPod(previous) {
			history.disruptedKeys[string(version.GetKey())] = true
		}
		history.recordSuccess(pod)
		startsDeletion := isDeletion(version) || pod.DeletionTimestamp != nil
		switch {
		case previous.DeletionTimestamp != nil:
		case previous.Status.Phase == corev1.PodFailed:
			hasLaterFailure = hasLaterFailure || isTrackedPod(previous)
		case startsDeletion && previous.Status.Phase == corev1.PodSucceeded:
			succeededPods = append(succeededPods, previous)
		case pod.DeletionTimestamp != nil && isTrackedPod(previous) && revision < last.ModRevision:
			history.interruptedPods[revision] = previous
			if !hasLaterFailure && !pod.DeletionTimestamp.Time.Before(windowStart) {
				firstDeletionRevision = revision
			}
		}
	}
	history.uncountedPods = slices.DeleteFunc(succeededPods, func(pod *corev1.Pod) bool { return !trackedUIDs[pod.UID] })
	if firstDeletionRevision == 0 || history.hasExceededLimit(job) {
		return nil
	}
	if isFailed, err := s.isFailedByDisruption(ctx, step, history); err != nil || isFailed {
		return err
	}
	// In an idle cluster, intactRevision is much older than the deletion.
	deletionTime, err = connection.GetCommitTime(ctx, intactRevision+1)
	if err == nil && !history.isFinishedByEviction(job, deletionTime) {
		history.interruptionRevision = min(firstDeletionRevision, cmp.Or(namespaceRevision, firstDeletionRevision))
	}
	return err
}

// getPodNamePrefix returns a prefix of the names of all Pods that the controller has created for job.
func getPodNamePrefix(job *batchv1.Job) string {
	prefix, maxLength := job.Name+"-", podNamePrefixLength
	if job.Spec.CompletionMode != nil && *job.Spec.CompletionMode == batchv1.IndexedCompletion {
		maxIndex := maxElasticIndex
		if job.Spec.Completions != nil {
			maxIndex = max(maxIndex, int(*job.Spec.Completions)-1)
		}
		maxLength -= len("-" + strconv.Itoa(maxIndex) + "-")
	}
	return prefix[:min(len(prefix), maxLength)]
}

// isFinishedByEviction reports whether job has an outcome, and evictions deleted all of its interruptedPods. One outside replacedUIDs
// suffices if the TTL of job had expired at deletionTime, because the controller deletes the other Pods of a failing Job.
func (h *jobPodHistory) isFinishedByEviction(job *batchv1.Job, deletionTime time.Time) bool {
	evictedCount, hasFinalEviction := 0, false
	for _, pod := range h.interruptedPods {
		if isDisruptedPod(pod) {
			evictedCount++
			hasFinalEviction = hasFinalEviction || !h.replacedUIDs[pod.UID]
		}
	}
	finished, ttlSeconds := findJobCondition(job, batchv1.JobComplete, batchv1.JobFailed), job.Spec.TTLSecondsAfterFinished
	isExpired := finished != nil && ttlSeconds != nil &&
		deletionTime.Sub(finished.LastTransitionTime.Time)+maxControllerClockSkew >= time.Duration(*ttlSeconds)*time.Second
	return hasJobOutcome(job) && evictedCount > 0 && (isExpired && hasFinalEviction || evictedCount == len(h.interruptedPods))
}

func (h *jobPodHistory) recordSuccess(pod *corev1.Pod) {
	if pod.Status.Phase != corev1.PodSucceeded {
		return
	}
	h.succeededUIDs[pod.UID] = true
	if index, hasIndex := getCompletionIndex(pod); hasIndex && pod.DeletionTimestamp == nil {
		h.finishedIndexes[index] = true
	}
}

// hasExceededLimit reports whether job has failed by its deadline or by container restarts, for which its controller
// deletes the Pods although none has failed.
func (h *jobPodHistory) hasExceededLimit(job *batchv1.Job) bool {
	failure := findJobCondition(job, batchv1.JobFailed, batchv1.JobFailureTarget)
	if failure == nil {
		return false
	}
	var restartCount int32
	for _, pod := range h.interruptedPods {
		for _, container := range slices.Concat(pod.Status.InitContainerStatuses, pod.Status.ContainerStatuses) {
			restartCount += container.RestartCount
		}
	}
	return failure.Reason == batchv1.JobReasonDeadlineExceeded ||
		job.Spec.Template.Spec.RestartPolicy == corev1.RestartPolicyOnFailure && job.Spec.BackoffLimit != nil && restartCount >= max(*job.Spec.BackoffLimit, 1)
}

// revertInterruptedResults removes the successes of the interrupted Pods from job, and the failures since
// interruptionRevision. A Job that has succeeded without those Pods is unchanged.
func (h *jobPodHistory) revertInterruptedResults(job *batchv1.Job) {
	earlier := convertEntry[batchv1.Job](h.uninterruptedJob)
	if hasJobOutcome(earlier) {
		return
	}
	hasSucceeded := findJobCondition(job, batchv1.JobComplete, batchv1.JobSuccessCriteriaMet) != nil
	indexes, earlierIndexes := parseIndexes(job.Status.CompletedIndexes), parseIndexes(earlier.Status.CompletedIndexes)
	uncounted := getUncountedPods(&job.Status)
	for revision, pod := range h.interruptedPods {
		index, hasIndex := getCompletionIndex(pod)
		switch {
		case revision < h.interruptionRevision || !h.succeededUIDs[pod.UID]:
			continue
		case hasIndex && indexes[index] && !earlierIndexes[index] && !h.finishedIndexes[index]:
			delete(indexes, index)
			setCompletedIndexes(&job.Status, indexes)
		case slices.Contains(uncounted.Succeeded, pod.UID):
			uncounted.Succeeded = slices.DeleteFunc(uncounted.Succeeded, func(uid types.UID) bool { return uid == pod.UID })
		case h.countedUIDs[pod.UID]:
			job.Status.Succeeded = max(job.Status.Succeeded-1, 0)
		default:
			continue
		}
		hasSucceeded = false
	}
	if !hasSucceeded {
		job.Status.CompletionTime = nil
		copyJobFailures(&job.Status, &earlier.Status)
	}
}

// addUncountedSuccesses records uncountedPods in an unfinished job. It omits a work queue, whose first success would keep
// its interrupted Pods from starting again.
func (h *jobPodHistory) addUncountedSuccesses(job *batchv1.Job) {
	if hasJobOutcome(job) || job.Spec.Completions == nil && job.Spec.Parallelism != nil && *job.Spec.Parallelism > 1 {
		return
	}
	indexes, uncounted := parseIndexes(job.Status.CompletedIndexes), getUncountedPods(&job.Status)
	isIndexed := job.Spec.CompletionMode != nil && *job.Spec.CompletionMode == batchv1.IndexedCompletion
	for _, pod := range h.uncountedPods {
		if index, hasIndex := getCompletionIndex(pod); isIndexed && hasIndex {
			indexes[index] = true
			setCompletedIndexes(&job.Status, indexes)
		} else if !isIndexed && !slices.Contains(uncounted.Succeeded, pod.UID) {
			uncounted.Succeeded = append(uncounted.Succeeded, pod.UID)
			job.Status.UncountedTerminatedPods = uncounted
		}
	}
}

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
