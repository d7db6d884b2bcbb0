package model

import (
	"slices"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
)

// isInterruptedRun reports whether e is for an unfinished Job that was deleted with its CronJob. A restore need not
// resume a run that is newer than its revision, or that of an overwritten CronJob, which has its own runs.
func (n *intent) isInterruptedRun(e *expectation) bool {
	if e.item.Kind != Job || !n.request.IsUndelete && n.isNewer(e.item) {
		return false
	}
	cronJob, job := getLast(filterKind(e.item.deletion.owners, CronJob)), e.item.object.(*batchv1.Job)
	bounds := n.countWork(e.item)
	if cronJob == nil || cronJob != getLast(n.byLineage[cronJob.lineage]) || cronJob.isLive() ||
		n.findHolder(cronJob) != nil ||
		!n.hasFutureOwner([]*incarnation{cronJob}) {
		return false
	}
	// The policy Forbid does not permit a finished run beside the one that has followed it.
	isSuperseded := slices.ContainsFunc(filterKind(n.incarnations, Job), func(other *incarnation) bool {
		return other.creator == ActorController && hasOwner(other.versions[0].object, cronJob.lineage) &&
			other.Name > e.item.Name
	})
	keepsFailure := n.request.KeepOutcome && bounds.maxFailed+bounds.precedingCount > *job.Spec.BackoffLimit
	keepsSuccess := n.request.KeepOutcome && findCondition(job, batchv1.JobComplete) != nil
	return !isSuperseded && !keepsFailure && !keepsSuccess && !e.item.deletion.isDirect() &&
		slices.Contains(cronJob.deletion.causes, e.reversed) && findOutcome(e.item.getIntactObject(e.reversed.baseRevision)) == nil &&
		bounds.maxSucceeded < *job.Spec.Completions && bounds.maxFailed <= *job.Spec.BackoffLimit
}

// isFinishedWork reports whether e is for a Job that its TTL would delete again, or for an orphaned Pod of a Job.
func (n *intent) isFinishedWork(e *expectation) bool {
	if job, isJob := e.item.getIntactObject(e.reversed.baseRevision).(*batchv1.Job); isJob {
		successes := filterSlice(n.listWorkPods(e.item), func(pod *incarnation) bool {
			// The restore that recreated the Job has decided about the Pods that had exited with 0 while terminating.
			isDecided := pod.isDeletedAt(e.item.getCreateRevision()) &&
				(pod.result == podSucceededLate || pod.result == podAborted && pod.hasWaivedResult)
			return pod.result == podSucceeded || isDecided
		})
		hasCompleted := findCondition(e.item.object, batchv1.JobComplete) != nil &&
			(!n.request.RepeatWork || len(successes) >= int(*job.Spec.Completions))
		keepsFailure := findOutcome(e.item.object) != nil &&
			(n.request.KeepOutcome || n.countWork(e.item).maxFailed > *job.Spec.BackoffLimit)
		return job.Spec.TTLSecondsAfterFinished != nil && (findOutcome(job) != nil || hasCompleted || keepsFailure)
	}
	return e.item.Kind == Pod && getJobLineage(e.item) != ""
}

func getJobLineage(pod *incarnation) lineage {
	return getLineage(types.UID(pod.object.GetLabels()[batchv1.ControllerUidLabel]))
}

// listWorkPods returns all Pods that have done the work of item, which is a Job or a Pod.
func (c *Cluster) listWorkPods(item *incarnation) []*incarnation {
	return filterSlice(c.incarnations, func(pod *incarnation) bool {
		return pod.Kind == Pod && (pod.lineage == item.lineage || getJobLineage(pod) == item.lineage)
	})
}

// isInterrupted reports whether pod was deleted, before it ended, by a command that also deleted its Job.
func (c *Cluster) isInterrupted(pod *incarnation) bool {
	if pod.isIntact() || pod.result == podSucceeded || pod.result == podFailed {
		return false
	}
	job := getLast(filterKind(pod.deletion.owners, Job))
	return job != nil && !job.isIntact() && slices.Contains(job.deletion.causes, pod.deletion.getLastCause())
}

// workBounds limits the counters of a Job. They are exact unless Kubernetes itself miscounts, as it does for Pods that
// are orphaned, or deleted without their Job.
type workBounds struct {
	minSucceeded, maxSucceeded, minFailed, maxFailed int32
	// precedingCount is the number of interrupted Pods that their command deleted directly. The history does not show
	// that it was one command, so they may stay counted as long as they do not fail the Job.
	precedingCount int32
	// endedCount is the number of Pods that have ended or been deleted. It limits the sum of both counters.
	endedCount int32
}

func (c *Cluster) countWork(job *incarnation) (bounds workBounds) {
	for _, pod := range c.listWorkPods(job) {
		isExact := !wasOrphaned(pod)
		hasSucceeded, hasFailed := pod.result == podSucceeded || pod.result == podSucceededLate, pod.result == podFailed
		if pod.creator == ActorRewind || !pod.isIntact() && !c.isInterrupted(pod) && pod.result != podSucceeded && !hasFailed {
			isExact, hasSucceeded, hasFailed = false, pod.result != podKilled, true
		}
		if c.isInterrupted(pod) && pod.deletion.isDirect() && pod.hasWaivedResult {
			hasFailed = true
		} else if c.isInterrupted(pod) && pod.deletion.isDirect() {
			bounds.precedingCount++
		}
		if pod.hasWaivedResult {
			isExact, hasSucceeded = false, pod.result != podKilled
		}
		if pod.result != 0 || !pod.isIntact() {
			bounds.endedCount++
		}
		if hasSucceeded {
			bounds.maxSucceeded++
		}
		if hasFailed {
			bounds.maxFailed++
		}
		if isExact && hasSucceeded {
			bounds.minSucceeded++
		}
		if isExact && hasFailed {
			bounds.minFailed++
		}
	}
	return bounds
}

// findWorkAnswers returns which of --repeat-work and --keep-outcome the Pods of the Job, CronJob or Pod ref need.
func (n *intent) findWorkAnswers(ref Ref) (needsRepetition, needsOutcome bool) {
	items := filterSlice(n.byRef[ref], func(item *incarnation) bool { return len(n.listExpectations(item.lineage)) > 0 })
	if len(items) == 0 {
		items = n.byRef[ref]
	}
	for _, cronJob := range filterKind(items, CronJob) {
		items = slices.Concat(items, cronJob.deletedChildren)
	}
	for _, item := range items {
		for _, pod := range n.listWorkPods(item) {
			if n.isInterrupted(pod) || getJobLineage(pod) == "" {
				needsRepetition = needsRepetition || pod.result == podAborted || pod.result == podKilled
				needsOutcome = needsOutcome || pod.result == podSucceededLate
			}
		}
	}
	return needsRepetition, needsOutcome || !needsRepetition
}

// waiveResults marks the Pods whose true result the flags of the request contradict. One flag answers all choices of a
// plan. It also marks those that are still in their grace period, whose result is in no history yet.
func (j *judgment) waiveResults() {
	for _, item := range j.listRecreated() {
		for _, pod := range j.listWorkPods(item) {
			isLate := pod.result == podSucceededLate
			isKept := pod.result == podAborted || j.isInterrupted(pod) && pod.deletion.isDirect()
			isPending := !pod.isIntact() && pod.isLive() && pod.result == 0
			pod.hasWaivedResult = pod.hasWaivedResult || isPending || j.request.RepeatWork && isLate ||
				j.request.KeepOutcome && isKept
		}
	}
}

// checkWork runs when the controllers are idle after the plan.
func (j *judgment) checkWork() {
	for _, item := range j.incarnations {
		isRecreated := item.creator == ActorRewind
		switch {
		case item.getCreateRevision() <= j.cause.baseRevision:
		case j.request.RepeatWork && !j.request.IsUndelete:
			// The user has asked to repeat all that was done since the restored revision.
			j.repeatedWork[item.lineage] = true
		case j.repeatedWork[item.lineage]:
		case !item.isIntact() && !item.deletion.isDirect():
			// A TTL has deleted its owner since the plan, and that has ended its work.
		case item.Kind == Job && isRecreated:
			j.checkJobCounters(item)
		case item.Kind == Job:
			j.checkScheduledRun(item)
		case item.Kind == Pod && isRecreated && getJobLineage(item) == "":
			j.checkPodPhase(item)
		}
	}
}

func (j *judgment) checkJobCounters(item *incarnation) {
	job, bounds := item.object.(*batchv1.Job), j.countWork(item)
	isFailed := findCondition(job, batchv1.JobFailureTarget, batchv1.JobFailed) != nil
	var kind string
	switch status := job.Status; {
	case status.Succeeded < min(bounds.minSucceeded, *job.Spec.Completions) && !isFailed:
		kind = "completed work is repeated"
	case status.Succeeded+status.Failed > bounds.endedCount && !j.hasOrphanedPods(item):
		kind = "a Pod counts twice"
	case status.Succeeded > bounds.maxSucceeded:
		kind = "incomplete work counts as completed"
	case status.Failed > bounds.maxFailed+bounds.precedingCount ||
		isFailed && bounds.maxFailed <= *job.Spec.BackoffLimit:
		kind = "interrupted work counts as failed"
	case status.Failed < bounds.minFailed:
		kind = "failed work is not counted"
	default:
		// A Pod that has stayed counted can contribute to a later failure.
		for _, pod := range filterSlice(j.listWorkPods(item), j.isInterrupted) {
			pod.hasWaivedResult = pod.hasWaivedResult || pod.deletion.isDirect() && status.Failed > bounds.maxFailed
		}
		return
	}
	j.reportViolation(WorkRunsOnce, kind, "%s has succeeded=%d failed=%d isFailed=%t, expected %+v",
		item, job.Status.Succeeded, job.Status.Failed, isFailed, bounds)
}

// hasOrphanedPods reports whether a Pod of job has been without a controller. Kubernetes counts an adopted Pod again.
func (c *Cluster) hasOrphanedPods(job *incarnation) bool {
	return slices.ContainsFunc(c.listWorkPods(job), wasOrphaned)
}

func wasOrphaned(pod *incarnation) bool {
	return slices.ContainsFunc(pod.versions, func(version objectVersion) bool { return !hasController(version.object) })
}

// checkScheduledRun checks a Job that a CronJob has started. Its name identifies the scheduled time.
func (j *judgment) checkScheduledRun(item *incarnation) {
	getCronJob := func(job *incarnation) lineage { return getLineage(job.versions[0].object.GetOwnerReferences()[0].UID) }
	for _, earlier := range j.byRef[item.Ref] {
		if earlier != item && earlier.creator == ActorController && getCronJob(earlier) == getCronJob(item) &&
			!j.repeatedWork[getCronJob(item)] {
			j.reportViolation(WorkRunsOnce, "scheduled run is repeated", "%s repeats %s", item, earlier)
		}
	}
}

func (j *judgment) checkPodPhase(item *incarnation) {
	hasEnded := slices.ContainsFunc(j.byLineage[item.lineage], func(pod *incarnation) bool {
		return pod != item && (pod.result == podSucceeded || pod.result == podFailed || pod.result == podSucceededLate)
	})
	isWaived := slices.ContainsFunc(j.byLineage[item.lineage], func(pod *incarnation) bool {
		return pod.hasWaivedResult
	})
	if pod := item.versions[0].object.(*corev1.Pod); isPodFinished(pod) != hasEnded && !isWaived {
		j.reportViolation(WorkRunsOnce, "wrong phase of a Pod", "%s is %s, and hasEnded is %t", item, pod.Status.Phase, hasEnded)
	}
}
