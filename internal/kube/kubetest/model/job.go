package model

import (
	"slices"
	"time"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

const (
	trackingFinalizer = batchv1.JobTrackingFinalizer
	cronPeriod        = 10 * time.Minute
)

func findCondition(job Object, conditionTypes ...batchv1.JobConditionType) *batchv1.JobCondition {
	conditions := job.(*batchv1.Job).Status.Conditions
	for index := range conditions {
		if slices.Contains(conditionTypes, conditions[index].Type) {
			return &conditions[index]
		}
	}
	return nil
}

func findOutcome(job Object) *batchv1.JobCondition {
	return findCondition(job, batchv1.JobComplete, batchv1.JobFailed)
}

// reconcileJob follows syncJob in Kubernetes' pkg/controller/job, for a parallelism of 1, and the TTL controller.
func (c *Cluster) reconcileJob(item *incarnation) {
	job := item.object.(*batchv1.Job)
	if findOutcome(job) != nil {
		if item.isIntact() && c.isExpired(job) {
			c.deleteObsolete(item)
		}
		return
	}
	pods := c.claimDependents(item, Pod, job.Spec.Selector)
	if c.countFinishedPod(item, pods) {
		return
	}
	activePods := filterSlice(pods, isPodActive)
	isFailing := findCondition(job, batchv1.JobFailureTarget) != nil
	hasCompletions := job.Status.Succeeded >= *job.Spec.Completions
	switch {
	case job.Status.StartTime == nil || job.Status.Active != int32(len(activePods)):
		updateObject(c, item, func(job *batchv1.Job) {
			job.Status.Active = int32(len(activePods))
			if job.Status.StartTime == nil {
				job.Status.StartTime = c.getTimestamp()
			}
		})
	case !isFailing && job.Status.Failed > *job.Spec.BackoffLimit:
		c.addConditions(item, batchv1.JobReasonBackoffLimitExceeded, batchv1.JobFailureTarget)
	case len(activePods) > 1 || len(activePods) > 0 && (isFailing || hasCompletions):
		c.removeFinalizer(activePods[0], trackingFinalizer)
		c.deleteObsolete(activePods[0])
	case !isFailing && !hasCompletions:
		if len(activePods) == 0 && item.isIntact() {
			pod := c.newGeneratedPod(item, &job.Spec.Template)
			pod.Finalizers = []string{trackingFinalizer}
			c.createObject(Pod, pod)
		}
	case slices.ContainsFunc(pods, func(pod *incarnation) bool { return !isPodFinished(pod.object.(*corev1.Pod)) }):
	case isFailing:
		c.addConditions(item, batchv1.JobReasonBackoffLimitExceeded, batchv1.JobFailed)
	default:
		c.addConditions(item, batchv1.JobReasonCompletionsReached, batchv1.JobSuccessCriteriaMet, batchv1.JobComplete)
	}
}

func (c *Cluster) isExpired(job *batchv1.Job) bool {
	outcome, ttlSeconds := findOutcome(job), job.Spec.TTLSecondsAfterFinished
	return outcome != nil && ttlSeconds != nil && c.now.Sub(outcome.LastTransitionTime.Time).Seconds() >= float64(*ttlSeconds)
}

// countFinishedPod makes the next of the three writes that count a Pod: it lists the Pod in uncountedTerminatedPods,
// removes its finalizer, and increments the counter. A terminating Pod that has not succeeded counts as failed.
func (c *Cluster) countFinishedPod(item *incarnation, pods []*incarnation) (hasWritten bool) {
	pods = filterSlice(pods, func(pod *incarnation) bool {
		return hasFinalizer(pod.object, trackingFinalizer) && !isPodActive(pod)
	})
	var uncountedUIDs []types.UID
	uncounted := item.object.(*batchv1.Job).Status.UncountedTerminatedPods
	if uncounted != nil {
		uncountedUIDs = slices.Concat(uncounted.Succeeded, uncounted.Failed)
	}
	listedPod := getLast(filterSlice(pods, func(pod *incarnation) bool { return slices.Contains(uncountedUIDs, pod.uid) }))
	switch {
	case listedPod != nil:
		c.removeFinalizer(listedPod, trackingFinalizer)
	case len(uncountedUIDs) > 0:
		updateObject(c, item, func(job *batchv1.Job) {
			job.Status.Succeeded += int32(len(uncounted.Succeeded))
			job.Status.Failed += int32(len(uncounted.Failed))
			job.Status.UncountedTerminatedPods = &batchv1.UncountedTerminatedPods{}
		})
	case len(pods) > 0:
		uncounted = &batchv1.UncountedTerminatedPods{Failed: []types.UID{pods[0].uid}}
		if pods[0].object.(*corev1.Pod).Status.Phase == corev1.PodSucceeded {
			uncounted.Succeeded, uncounted.Failed = uncounted.Failed, nil
		}
		updateObject(c, item, func(job *batchv1.Job) { job.Status.UncountedTerminatedPods, job.Status.Active = uncounted, 0 })
	default:
		return false
	}
	return true
}

func (c *Cluster) addConditions(item *incarnation, reason string, conditionTypes ...batchv1.JobConditionType) {
	updateObject(c, item, func(job *batchv1.Job) {
		for _, conditionType := range conditionTypes {
			job.Status.Conditions = append(job.Status.Conditions, batchv1.JobCondition{
				Type: conditionType, Status: corev1.ConditionTrue, Reason: reason, LastTransitionTime: *c.getTimestamp(),
			})
			if conditionType == batchv1.JobComplete {
				job.Status.CompletionTime = c.getTimestamp()
			}
		}
	})
}

// releaseUntrackedPod removes the tracking finalizer of a Pod whose Job is absent or finished.
func (c *Cluster) releaseUntrackedPod(item *incarnation) {
	if !hasFinalizer(item.object, trackingFinalizer) {
		return
	}
	if job := getLast(filterKind(c.listOwners(item.object), Job)); !job.isLive() || findOutcome(job.object) != nil {
		c.removeFinalizer(item, trackingFinalizer)
	}
}

// reconcileCronJob follows syncCronJob in Kubernetes' pkg/controller/cronjob, for the policy Forbid and history
// limits of 1.
func (c *Cluster) reconcileCronJob(item *incarnation) {
	cronJob := item.object.(*batchv1.CronJob)
	jobs := filterSlice(filterKind(c.live, Job), func(job *incarnation) bool {
		return metav1.IsControlledBy(job.object, cronJob)
	})
	for _, outcome := range []batchv1.JobConditionType{batchv1.JobComplete, batchv1.JobFailed} {
		finished := filterSlice(jobs, func(job *incarnation) bool {
			return job.isIntact() && findCondition(job.object, outcome) != nil
		})
		if len(finished) > 1 {
			c.deleteObsolete(finished[0])
		}
	}
	active := filterSlice(cronJob.Status.Active, func(reference corev1.ObjectReference) bool {
		job := c.findLive(Ref{Job, reference.Namespace, reference.Name})
		return job != nil && (job.uid != reference.UID || !slices.Contains(jobs, job) || findOutcome(job.object) == nil)
	})
	lastTime, scheduleTime := cronJob.CreationTimestamp, c.now.Truncate(cronPeriod)
	if cronJob.Status.LastScheduleTime != nil {
		lastTime = *cronJob.Status.LastScheduleTime
	}
	if len(active) < len(cronJob.Status.Active) {
		updateObject(c, item, func(cronJob *batchv1.CronJob) { cronJob.Status.Active = active })
	} else if item.isIntact() && len(active) == 0 && scheduleTime.After(lastTime.Time) {
		c.startRun(item, scheduleTime)
	}
}

func (c *Cluster) startRun(item *incarnation, scheduleTime time.Time) {
	metadata := newDependentMetadata(item, scheduleTime.Unix()/60, nil)
	metadata.Annotations = map[string]string{batchv1.CronJobScheduledTimestampAnnotation: scheduleTime.Format(time.RFC3339)}
	job := c.createObject(Job, &batchv1.Job{ObjectMeta: metadata, Spec: item.object.(*batchv1.CronJob).Spec.JobTemplate.Spec})
	if job == nil {
		return
	}
	updateObject(c, item, func(cronJob *batchv1.CronJob) {
		cronJob.Status.LastScheduleTime = &metav1.Time{Time: scheduleTime}
		cronJob.Status.Active = []corev1.ObjectReference{
			{APIVersion: Job.APIVersion, Kind: Job.Name, Namespace: job.Namespace, Name: job.Name, UID: job.uid},
		}
	})
}
