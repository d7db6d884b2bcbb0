package kube

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	batchv1 "k8s.io/api/batch/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"

	"github.com/voskar-cloud/revstore/client"
)

// readCountedPods sets isCounted in the adoptions of Jobs' Pods, and countedOrphans in the Jobs among owners. It skips
// the deleted orphans that a Job has counted, because it would count them again, and calls skipExpiredJob for a Job without Pods.
func (p *Plan) readCountedPods(ctx context.Context, graph *ownerGraph, steps, owners, adoptions []*Step) error {
	plannedByKey, deletedOrphans := indexSteps(steps), map[*entry]*Step{}
	for _, pod := range owners {
		_, isAbsent := graph.renewedUIDs[getUIDPrefix(pod.sourceUID)]
		if isAbsent && pod.Ref.Path == pathPods && pod.source.getObject() != nil && isFinalPhase(convertEntry[corev1.Pod](pod.source).Status.Phase) {
			deletedOrphans[pod.source] = pod
			graph.orphanPods[pod.Ref.Namespace] = append(graph.orphanPods[pod.Ref.Namespace], pod.source)
		}
	}
	adopted := map[*Step][]*Step{}
	for _, step := range adoptions {
		for _, owner := range step.adopters {
			adopted[owner] = append(adopted[owner], step)
		}
	}
	for _, job := range owners {
		if job.source.getObject() == nil || !job.source.object.isJob() {
			continue
		}
		orphans := graph.listOrphans(job)
		if len(orphans)+len(adopted[job]) == 0 {
			if _, isAbsent := graph.renewedUIDs[getUIDPrefix(job.sourceUID)]; isAbsent {
				if err := p.skipExpiredJob(ctx, job, steps); err != nil {
					return err
				}
			}
			continue
		}
		revision, err := p.findLastIntactRevision(ctx, job)
		if err == nil {
			err = p.markCountedPods(ctx, adopted[job], revision)
		}
		if p.request.RepeatWork {
			revision = job.readRevision
		}
		if err == nil {
			err = p.markCountedPods(ctx, orphans, revision)
		}
		if err != nil {
			return err
		}
		for _, orphan := range orphans {
			if pod := deletedOrphans[orphan.source]; pod != nil && orphan.isCounted && isCountingPods(job.source) {
				pod.setAction(ActionSkip, "%s has counted its result, and would count it again", job.Ref)
				pod.isFinal = true
			}
		}
		job.countedOrphans = slices.DeleteFunc(orphans, func(orphan *Step) bool { return !orphan.isCounted || deletedOrphans[orphan.source] != nil })
		job.hasPendingCleanup = graph.hasPendingCleanup(job, adopted[job])
		for _, orphan := range job.countedOrphans {
			if planned := plannedByKey[orphan.Key]; planned != nil {
				planned.countingJob = job
			}
		}
	}
	return nil
}

// hasPendingCleanup reports whether one of the adopted Pods of job still has the tracking finalizer, while another of its
// Pods is terminating or has lost it uncounted. The controller would go on to remove it from the adopted Pods.
func (g *ownerGraph) hasPendingCleanup(job *Step, adopted []*Step) bool {
	isTracked := func(pod *Step) bool {
		return slices.Contains(pod.source.object.metadata.GetFinalizers(), batchv1.JobTrackingFinalizer)
	}
	return slices.ContainsFunc(adopted, isTracked) &&
		(slices.ContainsFunc(adopted, func(pod *Step) bool { return pod.Ref.Path == pathPods && !pod.isCounted && !isTracked(pod) }) ||
			slices.ContainsFunc(g.listDirectDependents(job), func(pod *liveDependent) bool { return pod.ref.Path == pathPods && pod.isTerminating }))
}

// listOrphans returns a step with the version in orphanPods for each Pod that the controller of job will adopt.
func (g *ownerGraph) listOrphans(job *Step) (orphans []*Step) {
	spec := convertEntry[batchv1.Job](job.source).Spec
	selector := labels.SelectorFromSet(labels.Set{batchv1.ControllerUidLabel: string(cmp.Or(job.newUID, job.sourceUID))})
	if spec.ManualSelector != nil && *spec.ManualSelector {
		var err error
		if selector, err = metav1.LabelSelectorAsSelector(spec.Selector); err != nil {
			return nil // The controller adopts nothing either.
		}
	}
	for _, pod := range g.orphanPods[job.Ref.Namespace] {
		if selector.Matches(labels.Set(pod.object.metadata.GetLabels())) {
			orphans = append(orphans, &Step{Key: string(pod.Key), source: pod})
		}
	}
	return orphans
}

// findLastIntactRevision returns the revision before the last deletion of the step's object began.
func (p *Plan) findLastIntactRevision(ctx context.Context, step *Step) (int64, error) {
	for _, maxRevision := range slices.Compact([]int64{0, p.store.backupRevision}) {
		revision := cmp.Or(maxRevision, p.startRevision)
		options := client.ListOptions{MaxRevision: revision, WithValues: true, PageSize: searchPageSize}
		for version, err := range p.store.GetClient(maxRevision).ListVersions(ctx, client.SelectKey(step.Key), options) {
			if err != nil {
				return 0, err
			}
			object := p.store.newVersionEntry(ctx, version).object
			if object != nil && !object.IsTerminating() && isSameObject(object.metadata.GetUID(), step.sourceUID) {
				return revision, nil
			}
			revision = version.GetRevision() - 1
		}
	}
	return step.readRevision, nil
}

// markCountedPods sets isCounted for the Pods that their Job had counted at revision, which the removal of its finalizer
// from a finished Pod records. After the Job's deletion, the controller removes it from all Pods.
func (p *Plan) markCountedPods(ctx context.Context, pods []*Step, revision int64) error {
	return p.store.readSteps(ctx, pods, func(*Step) int64 { return revision }, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
		pod := convertEntry[corev1.Pod](p.store.newEntry(ctx, keyValue))
		if errors.Is(err, rpctypes.ErrCompacted) {
			pod, err = convertEntry[corev1.Pod](step.source), nil
		} else if metav1.GetControllerOfNoCopy(pod) == nil {
			return err
		}
		step.isCounted = isFinalPhase(pod.Status.Phase) && !slices.Contains(pod.Finalizers, batchv1.JobTrackingFinalizer)
		return err
	})
}

// isCountingPods reports whether kube-controller-manager still counts the Pods of job, a decodable version.
func isCountingPods(job *entry) bool {
	manager := convertEntry[batchv1.Job](job).Spec.ManagedBy
	return (manager == nil || *manager == batchv1.JobControllerName) && !hasJobCondition(job.object, batchv1.JobComplete, batchv1.JobFailed)
}

// restoreJobTracking gives an adopted Pod of job the finalizer without which the controller would ignore its result.
func (s *Step) restoreJobTracking(job *Step, adopted *document) {
	metadata := s.live.object.metadata
	controller := metav1.GetControllerOfNoCopy(metadata)
	if s.Ref.Path != pathPods || s.isCounted || controller == nil || !job.replacesReference(*controller) || !isCountingPods(job.getLatest()) ||
		slices.Contains(metadata.GetFinalizers(), batchv1.JobTrackingFinalizer) {
		return
	}
	adopted.metadata.setField(fieldFinalizers, append(adopted.metadata.getField(fieldFinalizers), adopted.encodeString(fieldFinalizers, batchv1.JobTrackingFinalizer)))
	s.Fields = append(s.Fields, "metadata.finalizers")
}

// subtractOrphans removes the step's countedOrphans from its Job's counters, because the controller counts each Pod that
// it adopts. The successes of an Indexed Job are a set of indexes, and need no correction.
func (e *evaluation) subtractOrphans(ctx context.Context, step *Step, recreated *document) {
	if len(step.countedOrphans) == 0 {
		return
	}
	written := &entry{object: recreated.decodeObject(step.Key)} // Includes the corrections of resumeJob.
	if written.object == nil || !isCountingPods(written) {
		return
	}
	job := convertEntry[batchv1.Job](written)
	isIndexed := job.Spec.CompletionMode != nil && *job.Spec.CompletionMode == batchv1.IndexedCompletion
	ignoresFailures := slices.ContainsFunc(cmp.Or(job.Spec.PodFailurePolicy, &batchv1.PodFailurePolicy{}).Rules, func(rule batchv1.PodFailurePolicyRule) bool {
		return rule.Action == batchv1.PodFailurePolicyActionIgnore
	})
	uncounted := cmp.Or(job.Status.UncountedTerminatedPods, &batchv1.UncountedTerminatedPods{})
	succeededCount, failedCount := int64(job.Status.Succeeded), int64(job.Status.Failed)
	for _, orphan := range step.countedOrphans {
		live, uid := e.getLive(ctx, orphan.Key), orphan.source.object.metadata.GetUID()
		if !live.satisfiesReference(uid) || slices.Contains(uncounted.Succeeded, uid) || slices.Contains(uncounted.Failed, uid) {
			continue
		}
		step.guards[orphan.Key] = live.ModRevision
		switch pod := convertEntry[corev1.Pod](orphan.source); {
		case pod.Status.Phase == corev1.PodSucceeded:
			if !isIndexed {
				succeededCount--
			}
		case ignoresFailures:
			step.setAction(ActionConflict, "its podFailurePolicy may have ignored the orphaned pod/%s, which could be counted twice; delete its failed Pods first", pod.Name)
			return
		default:
			failedCount--
		}
	}
	status := recreated.openMessage(recreated.body, recreated.status)
	recreated.setInteger(status, fieldSucceeded, max(succeededCount, 0))
	recreated.setInteger(status, fieldFailed, max(failedCount, 0))
	recreated.setMessage(recreated.body, recreated.status, status)
	step.addDetail("without the results of its orphaned Pods, which its controller counts again")
}
