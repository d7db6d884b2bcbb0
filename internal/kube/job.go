package kube

import (
	"bytes"
	"context"
	"slices"

	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

var (
	// jobFailureFields are the fields of a Job's status in which failed Pods are recorded, apart from fieldUncountedPods.
	jobFailureFields     = []field{{"conditions", 1}, fieldFailed, {"failedIndexes", 10}}
	fieldSucceeded       = field{"succeeded", 5}
	fieldFailed          = field{"failed", 6}
	fieldUncountedPods   = field{"uncountedTerminatedPods", 8}
	fieldUncountedFailed = field{"failed", 2}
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
	return slices.ContainsFunc(convertObject[batchv1.Job](job).Status.Conditions, func(condition batchv1.JobCondition) bool {
		return slices.Contains(conditionTypes, condition.Type) && condition.Status == corev1.ConditionTrue
	})
}

// findUninterruptedJob returns the last version of the step's Job before the deletion of its Namespace began, or nil if
// the Namespace was not terminating when the Job's last version was written.
func (s *Store) findUninterruptedJob(ctx context.Context, step *Step) (*entry, error) {
	lastRevision, markRevision := step.getLatest().ModRevision, int64(0)
	connection, namespaceKey := s.GetClient(lastRevision), GetNamespaceRef(step.Ref.Prefix, step.Ref.Namespace).GetKey()
	for version, err := range connection.ListVersions(ctx, client.SelectKey(namespaceKey), client.ListOptions{WithValues: true, PageSize: searchPageSize}) {
		if err != nil {
			return nil, err
		}
		if version.GetRevision() > lastRevision {
			continue
		}
		if !s.newVersionEntry(ctx, version).isTerminating() {
			break
		}
		markRevision = version.GetRevision()
	}
	if markRevision == 0 {
		return nil, nil
	}
	return s.findLastVersion(ctx, step.Key, markRevision, func(version *Object) bool { return isSameObject(version.metadata.GetUID(), step.sourceUID) })
}

// getJobStatusSource returns the version with whose status the step recreates its Job.
func (p *Plan) getJobStatusSource(step *Step) *entry {
	if p.request.RepeatWork {
		return step.source
	}
	return step.getLatest()
}

// resumeJob is keepProgress without the failures that the deletion of the Job's Namespace caused: Kubernetes deletes the
// Pods first, and the Job controller counts each as failed.
func (e *evaluation) resumeJob(step *Step, recreated *document) {
	if step.hasPendingCleanup {
		step.setAction(ActionConflict, "its Pods are still being deleted, and their results would not be counted; repeat the command when they are gone")
		return
	}
	e.keepProgress(step, recreated)
	written := e.getJobStatusSource(step)
	earlier := step.uninterruptedJob
	if earlier == nil || earlier.ModRevision >= written.ModRevision || (earlier.object.typed == nil) != (written.object.typed == nil) ||
		hasJobCondition(written.object, batchv1.JobComplete, batchv1.JobSuccessCriteriaMet) {
		return
	}
	earlierDocument := openDocument(earlier.object)
	status, earlierStatus := recreated.openMessage(recreated.body, recreated.status), recreated.openMessage(earlierDocument.body, recreated.status)
	for _, failureField := range jobFailureFields {
		status.setField(failureField, earlierStatus.getField(failureField))
	}
	if len(status.getField(fieldUncountedPods)) > 0 {
		uncounted := recreated.openMessage(status, fieldUncountedPods)
		uncounted.setField(fieldUncountedFailed, nil)
		if len(earlierStatus.getField(fieldUncountedPods)) > 0 {
			uncounted.setField(fieldUncountedFailed, recreated.openMessage(earlierStatus, fieldUncountedPods).getField(fieldUncountedFailed))
		}
		recreated.setMessage(status, fieldUncountedPods, uncounted)
	}
	recreated.setMessage(recreated.body, recreated.status, status)
	step.addDetail("without the failures that were recorded during the deletion of its Namespace")
}
