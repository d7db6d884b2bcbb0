package kube

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

var (
	fieldNodeName            = field{"nodeName", 10}
	fieldEphemeralContainers = field{"ephemeralContainers", 34}
)

// recreationEdits adapt the objects whose old status the control plane would act on.
var recreationEdits = map[string]func(*evaluation, *Step, *document){
	pathPods:               (*evaluation).resetPod,
	pathCronJobs:           (*evaluation).keepProgress,
	pathJobs:               (*evaluation).resumeJob,
	"poddisruptionbudgets": (*evaluation).invalidateBudget,
	"resourceclaims":       (*evaluation).releaseDevices,
}

// readLatestVersions sets latest for each step that recreates an object from an earlier version than its last.
func (s *Store) readLatestVersions(ctx context.Context, steps []*Step) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequests)
	for _, step := range steps {
		isDeletedAfterBackup := s.backup != nil && step.deletionRevision > s.backupRevision
		isJob := step.Ref.Path == pathJobs
		if step.live != nil || step.adopters != nil || step.source.getObject() == nil || !step.isModified && !isDeletedAfterBackup && !isJob || step.isLatestRead {
			continue
		}
		group.Go(func() error {
			isIntact := func(version *Object) bool {
				return !version.IsTerminating() && isSameObject(version.metadata.GetUID(), step.sourceUID)
			}
			latest, err := s.findLastVersion(ctx, step.Key, 0, isIntact)
			if latest == nil && err == nil && s.backup != nil {
				step.isLatestExpired = isDeletedAfterBackup
				latest, err = s.findLastVersion(ctx, step.Key, s.backupRevision, isIntact)
			}
			if latest != nil && !bytes.Equal(latest.object.value, step.source.object.value) {
				step.latest = latest
			}
			if isJob && err == nil {
				step.uninterruptedJob, err = s.findUninterruptedJob(ctx, step)
			}
			step.isLatestRead = err == nil
			return err
		})
	}
	return group.Wait()
}

// recreateObject returns the value for a step whose key is absent, or nil if the source needs no edit.
func (e *evaluation) recreateObject(ctx context.Context, step *Step) ([]byte, error) {
	owners := e.checkOwners(ctx, step)
	edit, hasTokens := recreationEdits[step.Ref.Path], slices.Contains(tokenResources, step.Ref.Path)
	needsNewUID := hasTokens || step.hadDependents || step.mayHaveExpiredDependents()
	if !step.Action.IsWrite() || len(owners) == 0 && edit == nil && !needsNewUID && step.latest == nil {
		return nil, nil
	}
	recreated := openDocument(step.source.object)
	if recreated.err != nil {
		return nil, recreated.err
	}
	recreated.replaceOwners(step.source.object, owners)
	if step.latest != nil {
		recreated.advanceCounters(step.latest.object)
	}
	if edit != nil {
		edit(e, step, recreated)
	}
	e.subtractOrphans(ctx, step, recreated)
	e.updateActiveJobs(ctx, step, recreated)
	if needsNewUID && step.Action.IsWrite() {
		e.replaceUID(step, recreated, hasTokens)
	}
	value, err := recreated.encodeObject()
	return step.source.object.replaceSelectorUID(value, step.newUID), err
}

// keepProgress gives the object its last status, which records the work that has been done since the source version.
func (e *evaluation) keepProgress(step *Step, recreated *document) {
	source, latest := step.source.object, step.latest.getObject()
	switch {
	case latest == nil:
	case e.request.RepeatWork:
		step.addDetail("repeats the work that it has done since revision %d", step.source.ModRevision)
	case latest.kind != source.kind || (latest.typed == nil) != (source.typed == nil):
		recreated.err = errors.New("its last status has another API version or encoding; --repeat-work restores the old status")
	default:
		recreated.body.setField(recreated.status, openDocument(latest).body.getField(recreated.status))
		step.addDetail("with its last status, so that finished work is not repeated; --repeat-work restores the old one")
	}
}

// resetPod makes an unfinished Pod start as a new one. Its IP, and the ports and capacity of its Node, were released.
func (e *evaluation) resetPod(step *Step, recreated *document) {
	pod := convertObject[corev1.Pod](step.source.object)
	phase := convertEntry[corev1.Pod](step.getLatest()).Status.Phase
	if e.request.RepeatWork {
		phase = pod.Status.Phase
	}
	if isFinalPhase(phase) {
		e.keepProgress(step, recreated)
		return
	}
	status := &corev1.PodStatus{Phase: corev1.PodPending, QOSClass: pod.Status.QOSClass}
	recreated.body.setField(recreated.status, [][]byte{recreated.encodeValue(recreated.status, status)})
	spec := recreated.openMessage(recreated.body, fieldSpec)
	spec.setField(fieldEphemeralContainers, nil)
	// A binding records no field manager, so a nodeName that has one was set by the Pod's creator.
	isPinned := slices.ContainsFunc(pod.ManagedFields, func(entry metav1.ManagedFieldsEntry) bool {
		return ownsPath(entry, fieldPath{fieldSpec.name, fieldNodeName.name})
	})
	if !isPinned {
		spec.setField(fieldNodeName, nil)
	}
	recreated.setMessage(recreated.body, fieldSpec, spec)
	step.addDetail("starts again as a Pending Pod")
}

func isFinalPhase(phase corev1.PodPhase) bool {
	return phase == corev1.PodSucceeded || phase == corev1.PodFailed
}

// invalidateBudget makes the API server refuse evictions until the controller has counted the healthy Pods again.
func (*evaluation) invalidateBudget(step *Step, recreated *document) {
	recreated.advanceCounters(step.getLatest().object)
}

// releaseDevices leaves the allocation to the scheduler, which holds its pending allocations only in memory.
func (*evaluation) releaseDevices(step *Step, recreated *document) {
	recreated.body.setField(recreated.status, nil)
	step.addDetail("without its devices, which the scheduler allocates again")
}
