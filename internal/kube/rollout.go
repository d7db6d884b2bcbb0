package kube

import (
	"cmp"
	"context"
	"slices"
	"time"

	appsv1 "k8s.io/api/apps/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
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
		replicaCount := deployment.Status.Replicas
		if s.intactRevision != 0 && s.source.ModRevision > s.intactRevision {
			// status.replicas omits the Pods that the deletion of the Namespace has removed.
			replicaCount = max(replicaCount, *cmp.Or(deployment.Spec.Replicas, new(int32(0))))
		}
		if deployment.Spec.Paused || deployment.Status.UpdatedReplicas < replicaCount {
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

func isRolloutRecordPath(path string) bool {
	return path == pathReplicaSets || path == pathControllerRevisions
}

// readOwnedRecords gives an undelete's ownerless rollout records the last version that one of owners controlled, if that
// owner is absent. The undo of a restore deletes records that have not been adopted yet.
func (p *Plan) readOwnedRecords(ctx context.Context, owners, steps []*Step) error {
	var records []*Step
	e := p.newEvaluation()
	for _, step := range steps {
		if !p.request.Undelete || !isRolloutRecordPath(step.Ref.Path) || step.source.getObject() == nil || len(step.ownerUIDs) > 0 {
			continue
		}
		controllerUID, revision, err := p.findLastController(ctx, step)
		if err = step.ignoreExpiry(true, err); err != nil {
			return err
		}
		hasAbsentOwner := controllerUID != "" && slices.ContainsFunc(owners, func(owner *Step) bool {
			return isSameObject(owner.sourceUID, controllerUID) && owner.getCascadeRevision() < step.deletionRevision && e.getLive(ctx, owner.Key) == nil
		})
		if hasAbsentOwner {
			step.source, step.sourceUID, step.isLastVersion, step.isModified = nil, "", false, true
			step.readRevision, records = revision, append(records, step)
		}
	}
	_, err := p.readSources(ctx, records, true)
	return cmp.Or(e.err, err)
}

// findLastController returns the last revision up to step.readRevision at which the step's object had a controller.
func (p *Plan) findLastController(ctx context.Context, step *Step) (controllerUID types.UID, revision int64, err error) {
	options := client.ListOptions{MaxRevision: step.readRevision, WithValues: true, PageSize: searchPageSize}
	revision = step.readRevision
	for version, err := range p.store.GetClient(step.readRevision).ListVersions(ctx, client.SelectKey(step.Key), options) {
		if err != nil {
			return "", 0, err
		}
		if object := p.store.newVersionEntry(ctx, version).getObject(); object != nil && isSameObject(object.metadata.GetUID(), step.sourceUID) {
			if controller := metav1.GetControllerOfNoCopy(object.metadata); controller != nil {
				return controller.UID, revision, nil
			}
		}
		revision = version.GetRevision() - 1
	}
	return "", 0, nil
}

// findRefusedRecord returns a conflict among the rollout records without which the step's workload would advance its rollout.
func (s *Step) findRefusedRecord(stepsByKey map[string]*Step) *Step {
	for _, record := range s.rolloutRecords {
		if planned := stepsByKey[record.Key]; planned != nil && planned.Action == ActionConflict && (s.isHeld || record.Ref.Path == pathReplicaSets) {
			return planned
		}
	}
	return nil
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
