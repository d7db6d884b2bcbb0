package kinds

import (
	"cmp"
	"context"
	"slices"
	"time"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// instantiateAnnotation marks a Job of kubectl create job --from, which its CronJob does not list as active.
const instantiateAnnotation = "cronjob.kubernetes.io/instantiate"

var (
	fieldActiveJobs       = kube.Field{Name: "active", Number: 1}
	fieldLastScheduleTime = kube.Field{Name: "lastScheduleTime", Number: 4}
)

// startsSameRuns reports whether the CronJob version restored starts the Jobs that the version later starts.
func startsSameRuns(restored, later *kube.Entry) bool {
	restoredSpec := kube.ConvertEntry[batchv1.CronJob](restored).Spec
	laterSpec := kube.ConvertEntry[batchv1.CronJob](later).Spec
	return (restoredSpec.Suspend == nil || !*restoredSpec.Suspend) && restoredSpec.Schedule == laterSpec.Schedule &&
		equality.Semantic.DeepEqual(restoredSpec.TimeZone, laterSpec.TimeZone) &&
		equality.Semantic.DeepEqual(restoredSpec.JobTemplate, laterSpec.JobTemplate)
}

// updateActiveJobs lists the step's InterruptedJobs in status.active under the UIDs that they get. The controller
// enforces concurrencyPolicy by that list, and never removes an entry with another UID while the Job exists.
func (e *Evaluation) updateActiveJobs(ctx context.Context, step *plan.Step, recreated *kube.Document) {
	if step.Ref.Path != kube.PathCronJobs {
		return
	}
	active := slices.Clone(kube.ConvertEntry[batchv1.CronJob](getStatusSource(e.request, step)).Status.Active)
	for _, reference := range active {
		key := kube.Ref{
			Prefix:    step.Ref.Prefix,
			Path:      kube.PathJobs,
			Namespace: step.Ref.Namespace,
			Name:      reference.Name,
		}.GetKey()
		if !slices.ContainsFunc(step.InterruptedJobs, func(job *plan.Step) bool { return job.Key == key }) &&
			e.GetLive(ctx, key) == nil {
			step.AddDetail("does not repeat the run of job/%s; kubectl create job --from starts another",
				reference.Name)
		}
	}
	if len(step.InterruptedJobs) == 0 {
		return
	}
	for _, job := range step.InterruptedJobs {
		// This puts the Job into the batch of its CronJob, unless it must be in that of its surviving Pods.
		if len(job.Survivors) == 0 {
			job.DeletedOwners = []*plan.Step{step}
		}
		active = slices.DeleteFunc(active,
			func(reference corev1.ObjectReference) bool { return reference.Name == job.Ref.Name })
		if job.Source.Object.Metadata.GetAnnotations()[instantiateAnnotation] == "" {
			active = append(active, corev1.ObjectReference{
				APIVersion: batchv1.SchemeGroupVersion.String(),
				Kind:       "Job",
				Namespace:  job.Ref.Namespace,
				Name:       job.Ref.Name,
				UID:        cmp.Or(job.NewUID, job.SourceUID),
			})
		}
	}
	var values [][]byte
	for _, reference := range active {
		values = append(values, recreated.EncodeValue(fieldActiveJobs, &reference))
	}
	if recreated.Envelope == nil && len(active) > 0 {
		values = [][]byte{recreated.EncodeJSON(active)}
	}
	status := recreated.OpenMessage(recreated.Body, recreated.Status)
	status.SetField(fieldActiveJobs, values)
	if scheduledTime := e.findUnrecordedScheduleTime(step); scheduledTime != nil {
		status.SetField(fieldLastScheduleTime, [][]byte{recreated.EncodeValue(fieldLastScheduleTime, scheduledTime)})
	}
	recreated.SetMessage(recreated.Body, recreated.Status, status)
}

// findUnrecordedScheduleTime returns the last scheduled time of the step's InterruptedJobs, or nil unless that is after
// the restored lastScheduleTime. The controller would start such a run again once its TTL has deleted the resumed Job.
func (e *Evaluation) findUnrecordedScheduleTime(step *plan.Step) (unrecordedTime *metav1.Time) {
	lastTime := kube.ConvertEntry[batchv1.CronJob](getStatusSource(e.request, step)).Status.LastScheduleTime
	for _, job := range step.InterruptedJobs {
		scheduledTime, err := time.Parse(time.RFC3339,
			job.Source.Object.Metadata.GetAnnotations()[batchv1.CronJobScheduledTimestampAnnotation])
		if err == nil && (lastTime == nil || scheduledTime.After(lastTime.Time)) {
			lastTime = new(metav1.NewTime(scheduledTime))
			unrecordedTime = lastTime
		}
	}
	return unrecordedTime
}

// addExpiredRun adds the newest Job of a deleted CronJob if the deletion of its Pods may have ended it, and its TTL can
// then have deleted it before the CronJob, as in kubectl delete all.
func addExpiredRun(p *plan.Planner, cronJob *plan.Step) {
	if !cronJob.IsAbsent() || cronJob.Deleted.IsCascaded || p.Request.OmitsDependents() || p.Request.KeepOutcome {
		return
	}
	var newest *graph.Incarnation
	for _, child := range cronJob.Deleted.Children {
		// A restore recreates Jobs in another order than that of their runs.
		if child.Ref.Path == kube.PathJobs &&
			(newest == nil || child.GetFirst().CreateRevision > newest.GetFirst().CreateRevision) {
			newest = child.Incarnation
		}
	}
	if newest == nil || !newest.IsRemoved() || newest.IsCascaded || newest.Next != nil ||
		p.Request.Filter.ExcludesKey(newest.Key) ||
		!p.Request.Undelete && newest.IsRemovedAt(p.Request.Revision) {
		return
	}
	history := newJobHistory(p.Graph, newest)
	last := convertJob(history.last)
	if last.Spec.TTLSecondsAfterFinished != nil && hasJobOutcome(last) &&
		!hasJobOutcome(&batchv1.Job{Status: *history.computeStatus(true)}) {
		p.AddCandidate(cronJob, newest, newest.BaseRevision)
	}
}

// classifyRun requires an unfinished Job of a recreated CronJob, whose lastScheduleTime keeps it from starting that run
// again.
func classifyRun(p *plan.Planner, job, cronJob *plan.Step) {
	controller := job.Source.GetController()
	if controller == nil || !cronJob.Deleted.IsDenotedBy(*controller) || hasJobOutcome(convertJob(job.StatusSource)) ||
		isSupersededRun(convertJob(job.GetLatest()), cronJob) {
		return
	}
	if p.IsNewer(job.Deleted) {
		// With its old status, a CronJob starts the missed run itself.
		creator := cmp.Or(cronJob.Deleted.GetVersionAt(job.Deleted.CreateRevision), cronJob.GetLatest())
		if !startsSameRuns(cronJob.Source, creator) || restoresOldStatus(p.Request, cronJob) && job.Deleted.IsCascaded {
			return
		}
	}
	job.Require()
}

// isSupersededRun reports whether job has an outcome, and cronJob has started a later run that must not be concurrent
// with it.
func isSupersededRun(job *batchv1.Job, cronJob *plan.Step) bool {
	scheduledTime, err := time.Parse(time.RFC3339, job.Annotations[batchv1.CronJobScheduledTimestampAnnotation])
	last := kube.ConvertEntry[batchv1.CronJob](cronJob.GetLatest())
	isExclusive := last.Spec.ConcurrencyPolicy == batchv1.ForbidConcurrent ||
		last.Spec.ConcurrencyPolicy == batchv1.ReplaceConcurrent
	return err == nil && hasJobOutcome(job) && isExclusive && last.Status.LastScheduleTime != nil &&
		last.Status.LastScheduleTime.After(scheduledTime)
}

// completeCronJob makes the restore depend on the adoption of each unfinished Job, because a CronJob does not repeat a
// run.
func completeCronJob(p *plan.Planner, cronJob *plan.Step) {
	for _, object := range cronJob.Survivors {
		if job := p.GetStep(object.Key); job != nil && isUnfinishedJob(object.GetLastVersion().Object) {
			job.IsOptional = false
		}
	}
	if !cronJob.IsAbsent() || p.Request.OmitsDependents() {
		return
	}
	for _, job := range p.Graph.ListLiveDependents(cronJob.Deleted) {
		if job.IsCascaded && isUnfinishedJob(job.GetLastVersion().Object) && !p.Request.Filter.ExcludesKey(job.Key) {
			p.RefusePendingDeletion(cronJob, job)
			cronJob.SetFinalAction(
				kube.ActionConflict,
				"it would not repeat the run of %s, which is still terminating; "+
					"repeat the command when that is gone, or exclude the Job",
				job.Ref,
			)
		}
	}
}
