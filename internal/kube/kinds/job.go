package kinds

import (
	"slices"
	"time"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

func hasJobSucceeded(job *kube.Object) bool {
	return hasJobCondition(job, batchv1.JobComplete, batchv1.JobSuccessCriteriaMet)
}

func isUnfinishedJob(object *kube.Object) bool {
	return object != nil && object.IsJob() && !hasJobSucceeded(object) &&
		!hasJobCondition(object, batchv1.JobFailed, batchv1.JobFailureTarget)
}

var (
	fieldSucceeded     = kube.Field{Name: "succeeded", Number: 5}
	fieldFailed        = kube.Field{Name: "failed", Number: 6}
	fieldUncountedPods = kube.Field{Name: "uncountedTerminatedPods", Number: 8}
	fieldStartTime     = kube.Field{Name: "startTime", Number: 2}
	// jobResultFields are all fields of a Job's status that depend on the results of its Pods.
	jobResultFields = []kube.Field{
		{
			Name:   "conditions",
			Number: 1,
		},
		{Name: "completionTime", Number: 3},
		fieldSucceeded,
		fieldFailed,
		{Name: "completedIndexes", Number: 7},
		fieldUncountedPods,
		{Name: "failedIndexes", Number: 10},
	}
)

func hasJobCondition(job *kube.Object, conditionTypes ...batchv1.JobConditionType) bool {
	return findJobCondition(kube.ConvertObject[batchv1.Job](job), conditionTypes...) != nil
}

// findJobCondition returns the first true condition of job that has one of conditionTypes, or nil.
func findJobCondition(job *batchv1.Job, conditionTypes ...batchv1.JobConditionType) *batchv1.JobCondition {
	for _, condition := range job.Status.Conditions {
		if slices.Contains(conditionTypes, condition.Type) && condition.Status == corev1.ConditionTrue {
			return &condition
		}
	}
	return nil
}

// hasJobOutcome reports whether job has finished, or only awaits the termination of its Pods.
func hasJobOutcome(job *batchv1.Job) bool {
	return findJobCondition(job, batchv1.JobComplete, batchv1.JobSuccessCriteriaMet, batchv1.JobFailed,
		batchv1.JobFailureTarget) != nil
}

// setJobStatusFields copies fields from source to the status of the document, which must be a Job.
func setJobStatusFields(d *kube.Document, source *batchv1.JobStatus, fields []kube.Field) {
	status := d.OpenMessage(d.Body, d.Status)
	d.Body.SetField(d.Status, [][]byte{d.EncodeValue(d.Status, source)})
	sourceStatus := d.OpenMessage(d.Body, d.Status)
	for _, statusField := range fields {
		status.SetField(statusField, sourceStatus.GetField(statusField))
	}
	if d.Err == nil {
		d.SetMessage(d.Body, d.Status, status)
	}
}

// restartJobDeadline restarts the activeDeadlineSeconds of an unfinished Job, as Kubernetes does after a suspension,
// because its interrupted Pods start from the beginning.
func restartJobDeadline(step *plan.Step, recreated *kube.Document, now time.Time) {
	job := kube.ConvertObject[batchv1.Job](recreated.DecodeObject(step.Key))
	isSuspended := job.Spec.Suspend != nil && *job.Spec.Suspend
	if job.Spec.ActiveDeadlineSeconds != nil && job.Status.StartTime != nil && !isSuspended && !hasJobOutcome(job) {
		setJobStatusFields(recreated, &batchv1.JobStatus{StartTime: new(metav1.NewTime(now))},
			[]kube.Field{fieldStartTime})
		step.AddDetail("its activeDeadlineSeconds starts again")
	}
}

func (e *Evaluation) resumeJob(step *plan.Step, recreated *kube.Document) {
	e.keepProgress(step, recreated)
	restartJobDeadline(step, recreated, e.now)
	job := kube.ConvertObject[batchv1.Job](recreated.DecodeObject(step.Key))
	succeededCount := int(job.Status.Succeeded) + len(getUncountedPods(&job.Status).Succeeded)
	if ttlSeconds := job.Spec.TTLSecondsAfterFinished; ttlSeconds != nil && !hasJobOutcome(job) &&
		job.Spec.Completions != nil && succeededCount >= int(*job.Spec.Completions) {
		step.AddDetail("its results complete it, and %d seconds later its ttlSecondsAfterFinished deletes it with all that it owns",
			*ttlSeconds)
	}
}

// classifyJob sets the status with which an absent Job is recreated, and omits one that nothing needs any more.
func classifyJob(p *plan.Planner, step *plan.Step) {
	if !step.IsAbsent() {
		return
	}
	history := newJobHistory(p.Graph, step.Deleted)
	status, choice := history.chooseStatus(p.Request)
	step.StatusSource, step.Choice = history.last, choice
	if restoresOldStatus(p.Request, step) || history.last.Object == nil {
		corrected := &batchv1.Job{Status: *status}
		step.StatusSource, status = step.Source, convertJob(step.Source).Status.DeepCopy()
		if hasJobOutcome(convertJob(step.Source)) && !hasJobOutcome(corrected) {
			status = &corrected.Status // The deletion of Pods had caused that outcome already.
		}
	}
	if !equality.Semantic.DeepEqual(*status, convertJob(step.StatusSource).Status) {
		edited := kube.OpenDocument(step.StatusSource.Object)
		setJobStatusFields(edited, status, jobResultFields)
		step.StatusSource = kube.NewEntry(step.StatusSource.KeyValue, edited.DecodeObject(step.Key), nil)
		if edited.Err != nil {
			step.SetFinalAction(kube.ActionConflict, "%v", edited.Err)
		}
	}
	if cronJob := findAbsentParent(step, kube.PathCronJobs); cronJob != nil {
		classifyRun(p, step, cronJob)
	}
	finished := findJobCondition(convertJob(step.StatusSource), batchv1.JobComplete, batchv1.JobFailed)
	ttlSeconds := convertJob(step.Source).Spec.TTLSecondsAfterFinished
	if finished != nil && ttlSeconds != nil &&
		p.Now.Sub(finished.LastTransitionTime.Time) >= time.Duration(*ttlSeconds)*time.Second {
		step.Omit(
			"its ttlSecondsAfterFinished has expired, so it would be deleted again; to repeat it, restore an unfinished version with --repeat-work")
		step.ReleasesDependents = true
	}
}
