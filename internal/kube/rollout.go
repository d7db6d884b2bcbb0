package kube

import (
	"context"
	"slices"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// informerDelay is the minimum time that a workload's controller gets to see restored rollout records, which it watches separately.
// If one is missing from its cache, a StatefulSet forgets its current revision, and a Deployment gets a second ReplicaSet.
const informerDelay = 3 * time.Second

// hasHeldRollout reports whether the step's source is a StatefulSet whose partition may hold Pods at an earlier template.
func (s *Step) hasHeldRollout() bool {
	if s.Ref.Path != pathStatefulSets {
		return false
	}
	set := convertEntry[appsv1.StatefulSet](s.source)
	strategy, status := set.Spec.UpdateStrategy.RollingUpdate, set.Status
	return strategy != nil && strategy.Partition != nil && *strategy.Partition > 0 &&
		(status.CurrentRevision != status.UpdateRevision || status.ObservedGeneration < set.Generation)
}

func (s *Step) needsDelay() bool { return s.isHeld && s.Action == ActionCreate }

// getRolloutRecordPath returns the resource of the dependents that hold the earlier Pod templates of the step's
// workload, or "" if its controller needs none of them. A paused Deployment creates no ReplicaSet at all.
func (s *Step) getRolloutRecordPath() string {
	if s.source.getObject() == nil {
		return ""
	}
	switch s.Ref.Path {
	case pathStatefulSets:
		return pathControllerRevisions
	case pathDeployments:
		deployment := convertEntry[appsv1.Deployment](s.source)
		if deployment.Spec.Paused || deployment.Status.UpdatedReplicas < deployment.Status.Replicas {
			return pathReplicaSets
		}
	}
	return ""
}

// includeRolloutRecords reads the sources of the skipped steps without which a recreated workload would give its
// newest template to all replicas.
func (p *Plan) includeRolloutRecords(ctx context.Context, steps []*Step) error {
	recordPaths, owners := map[types.UID]string{}, map[types.UID]*Step{}
	for _, owner := range listDeletedOwners(steps) {
		recordPaths[getUIDPrefix(owner.sourceUID)] = owner.getRolloutRecordPath()
		owner.isHeld, owners[getUIDPrefix(owner.sourceUID)] = owner.hasHeldRollout(), owner
	}
	var records []*Step
	for _, step := range listDeletedOwners(steps) {
		index := slices.IndexFunc(step.ownerUIDs, func(uid types.UID) bool { return recordPaths[getUIDPrefix(uid)] == step.Ref.Path })
		if index >= 0 && step.Action == ActionSkip {
			owner := owners[getUIDPrefix(step.ownerUIDs[index])]
			owner.isHeld, owner.rolloutRecords = owner.isHeld || step.Ref.Path == pathReplicaSets, append(owner.rolloutRecords, step)
			step.isRolloutRecord, step.isFinal = true, false
			records = append(records, step)
		}
	}
	_, err := p.readSources(ctx, records, p.request.Undelete)
	return err
}

// readOwnedRecords gives an undelete's ownerless rollout records the version that one of owners controlled when it was
// deleted. An interrupted restore and its undo leave such a last version.
func (p *Plan) readOwnedRecords(ctx context.Context, owners, steps []*Step) error {
	var records []*Step
	for _, step := range steps {
		isRecord := step.Ref.Path == pathReplicaSets || step.Ref.Path == pathControllerRevisions
		if !p.request.Undelete || !isRecord || step.source.getObject() == nil || len(step.ownerUIDs) > 0 {
			continue
		}
		var controller *metav1.OwnerReference
		owned, err := p.store.findLastVersion(ctx, step.Key, step.readRevision, func(version *Object) bool {
			controller = metav1.GetControllerOfNoCopy(version.metadata)
			return controller != nil && isSameObject(version.metadata.GetUID(), step.sourceUID)
		})
		if err = step.ignoreExpiry(true, err); err != nil {
			return err
		}
		index := slices.IndexFunc(owners, func(owner *Step) bool {
			return owned != nil && isSameObject(owner.sourceUID, controller.UID) && owner.readRevision < step.source.ModRevision
		})
		if index >= 0 {
			step.source, step.sourceUID, step.isLastVersion, step.isModified = nil, "", false, true
			step.readRevision, records = max(owners[index].readRevision, owned.ModRevision), append(records, step)
		}
	}
	_, err := p.readSources(ctx, records, true)
	return err
}

// checkRolloutRecord leaves a record to its controller, unless the plan recreates that controller.
func (*evaluation) checkRolloutRecord(_ context.Context, step *Step) {
	if step.needsDelay() {
		if reason := step.describeCompetitor(); reason != "" {
			step.setAction(ActionConflict, "%s", reason)
			return
		}
		step.addDetail("written at least %s after the rest, so that its controller has seen its %s", informerDelay, step.getRolloutRecordPath())
	}
	if step.isRolloutRecord && !step.precedesOwner {
		step.setAction(ActionSkip, "%s", findEntryExclusion(step.Ref, step.source))
	}
}
