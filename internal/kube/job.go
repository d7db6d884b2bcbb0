package kube

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

var (
	fieldSucceeded     = field{"succeeded", 5}
	fieldFailed        = field{"failed", 6}
	fieldUncountedPods = field{"uncountedTerminatedPods", 8}
	fieldStartTime     = field{"startTime", 2}
	// jobResultFields are all fields of a Job's status that depend on the results of its Pods.
	jobResultFields = []field{
		{"conditions", 1}, {"completionTime", 3}, fieldSucceeded, fieldFailed, {"completedIndexes", 7}, fieldUncountedPods, {"failedIndexes", 10},
	}
)

func (o *Object) isJob() bool { return o.kind.Group == batchv1.GroupName && o.kind.Kind == "Job" }

// replaceSelectorUID gives value, an edit of the object, uid in the selector and the labels that the API server derives
// from a Job's UID. It refuses every update of a Job in which they differ.
func (o *Object) replaceSelectorUID(value []byte, uid types.UID) []byte {
	if !o.isJob() {
		return value
	}
	return replaceUIDText(value, o.metadata.GetUID(), uid)
}

// replaceUIDText replaces every occurrence of oldUID in an encoded object, which stays valid if the lengths are equal.
func replaceUIDText(value []byte, oldUID, newUID types.UID) []byte {
	if len(oldUID) != len(newUID) {
		return value
	}
	return bytes.ReplaceAll(value, []byte(oldUID), []byte(newUID))
}

func hasJobCondition(job *Object, conditionTypes ...batchv1.JobConditionType) bool {
	return findJobCondition(convertObject[batchv1.Job](job), conditionTypes...) != nil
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
	return findJobCondition(job, batchv1.JobComplete, batchv1.JobSuccessCriteriaMet, batchv1.JobFailed, batchv1.JobFailureTarget) != nil
}

// findNamespaceDeletionRevision returns the revision at which the deletion of the Namespace of the step's Job began, or
// zero if the Namespace was not terminating when the Job's last version was written.
func (s *Store) findNamespaceDeletionRevision(ctx context.Context, step *Step) (int64, error) {
	lastRevision, markRevision := step.getLatest().ModRevision, int64(0)
	connection, namespaceKey := s.GetClient(lastRevision), GetNamespaceRef(step.Ref.Prefix, step.Ref.Namespace).GetKey()
	for version, err := range connection.ListVersions(ctx, client.SelectKey(namespaceKey), client.ListOptions{WithValues: true, PageSize: searchPageSize}) {
		if err != nil {
			return 0, err
		}
		if version.GetRevision() > lastRevision {
			continue
		}
		if !s.newVersionEntry(ctx, version).isTerminating() {
			break
		}
		markRevision = version.GetRevision()
	}
	return markRevision, nil
}

// findUninterruptedJob returns the last version of the step's Job with a corrected status, or nil if it needs no
// correction. The deletion of a Namespace and kubectl delete all remove the Pods first, and the Job controller counts each
// as failed or succeeded. The result's ModRevision is that of the last version before this interruption.
func (s *Store) findUninterruptedJob(ctx context.Context, step *Step) (*entry, error) {
	namespaceRevision, err := s.findNamespaceDeletionRevision(ctx, step)
	if err != nil {
		return nil, err
	}
	pods, err := s.readJobPodHistory(ctx, step, namespaceRevision)
	if err != nil {
		return nil, err
	}
	last, earlier := step.getLatest(), step.getLatest()
	job := convertEntry[batchv1.Job](last).DeepCopy()
	if pods.uninterruptedJob != nil {
		earlier = pods.uninterruptedJob
		pods.revertInterruptedResults(job)
	}
	pods.addUncountedSuccesses(job)
	if equality.Semantic.DeepEqual(job.Status, convertEntry[batchv1.Job](last).Status) {
		return nil, nil
	}
	corrected := openDocument(last.object)
	corrected.setJobStatusFields(&job.Status, jobResultFields)
	object := corrected.decodeObject(step.Key)
	return &entry{KeyValue: &mvccpb.KeyValue{Key: last.Key, ModRevision: earlier.ModRevision}, object: object}, corrected.err
}

// setJobStatusFields copies fields from source to the status of the document, which must be a Job.
func (d *document) setJobStatusFields(source *batchv1.JobStatus, fields []field) {
	status := d.openMessage(d.body, d.status)
	d.body.setField(d.status, [][]byte{d.encodeValue(d.status, source)})
	sourceStatus := d.openMessage(d.body, d.status)
	for _, statusField := range fields {
		status.setField(statusField, sourceStatus.getField(statusField))
	}
	if d.err == nil {
		d.setMessage(d.body, d.status, status)
	}
}

// decodeObject returns the object with the edits made so far. It returns nil only if d.err is set.
func (d *document) decodeObject(key string) *Object {
	value, err := d.encodeObject()
	if err != nil {
		return nil
	}
	object, err := Decode(key, value)
	d.recordError(err)
	return object
}

// getJobStatusSource returns the version with whose status the step recreates its Job.
func (p *Plan) getJobStatusSource(step *Step) *entry {
	if p.request.RepeatWork {
		return step.source
	}
	return step.getLatest()
}

// resumeJob is keepProgress with the corrections of findUninterruptedJob and restartJobDeadline.
func (e *evaluation) resumeJob(step *Step, recreated *document) {
	if step.hasPendingCleanup {
		step.setAction(ActionConflict, "its Pods are still being deleted, and their results would not be counted; repeat the command when they are gone")
		return
	}
	// kubectl delete all leaves the same history as a run that was stopped on purpose.
	if step.isExpiredRun && !e.request.RepeatWork {
		step.setAction(ActionConflict, "the deletion of its Pods ended this run, and its TTL deleted it before its CronJob; "+
			"--repeat-work resumes it, and --exclude %s omits it", step.Ref)
		return
	}
	e.keepProgress(step, recreated)
	written, corrected := e.getJobStatusSource(step), step.uninterruptedJob
	switch {
	case corrected == nil || e.request.RepeatWork && corrected.ModRevision >= written.ModRevision:
	case written == step.getLatest():
		recreated.setJobStatusFields(&convertEntry[batchv1.Job](corrected).Status, jobResultFields)
		step.addDetail("counts the Pods that succeeded before their deletion, and none that it interrupted")
	case !hasJobSucceeded(written.object) && !hasJobSucceeded(corrected.object):
		status := convertEntry[batchv1.Job](written).Status.DeepCopy()
		copyJobFailures(status, &convertEntry[batchv1.Job](corrected).Status)
		recreated.setJobStatusFields(status, jobResultFields)
		step.addDetail("without the failures that were recorded during the deletion of its Pods")
	}
	restartJobDeadline(step, recreated)
}

// restartJobDeadline restarts the activeDeadlineSeconds of an unfinished Job, as Kubernetes does after a suspension,
// because its interrupted Pods start from the beginning.
func restartJobDeadline(step *Step, recreated *document) {
	job := convertObject[batchv1.Job](recreated.decodeObject(step.Key))
	isSuspended := job.Spec.Suspend != nil && *job.Spec.Suspend
	if job.Spec.ActiveDeadlineSeconds != nil && job.Status.StartTime != nil && !isSuspended && !hasJobOutcome(job) {
		recreated.setJobStatusFields(&batchv1.JobStatus{StartTime: new(metav1.Now())}, []field{fieldStartTime})
		step.addDetail("its activeDeadlineSeconds starts again")
	}
}

// skipExpiredJob skips the absent Job of step if it has finished and its ttlSecondsAfterFinished has expired. It keeps a
// named Job, and one that may own a restorable object among steps, because checkOwners would skip that object too.
func (p *Plan) skipExpiredJob(ctx context.Context, step *Step, steps []*Step) error {
	isOwned := func(dependent *Step) bool {
		isUndecodable := dependent.source.isKubernetes() && dependent.source.object == nil
		return isUndecodable ||
			slices.ContainsFunc(dependent.source.listOwners(), func(owner metav1.OwnerReference) bool { return isSameObject(owner.UID, step.sourceUID) })
	}
	ttlSeconds := convertEntry[batchv1.Job](step.source).Spec.TTLSecondsAfterFinished
	if ttlSeconds == nil || step.isNamed || slices.ContainsFunc(steps, isOwned) {
		return nil
	}
	if err := p.store.readLatestVersions(ctx, []*Step{step}); err != nil {
		return err
	}
	written := p.getJobStatusSource(step)
	finished := findJobCondition(convertEntry[batchv1.Job](written), batchv1.JobComplete, batchv1.JobFailed)
	if finished != nil && hasJobCondition(cmp.Or(step.uninterruptedJob, written).object, batchv1.JobComplete, batchv1.JobFailed) &&
		time.Since(finished.LastTransitionTime.Time) >= time.Duration(*ttlSeconds)*time.Second {
		step.setAction(ActionSkip, "its ttlSecondsAfterFinished has expired, so it would be deleted again; to repeat it, restore an unfinished version with --repeat-work")
		step.isFinal = true
	}
	return nil
}
