package model

import (
	"slices"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
)

// checkSurvival runs the controllers after the plan's writes.
func (j *judgment) checkSurvival() {
	if len(j.writes) == 0 {
		return
	}
	items, recreated := filterSlice(j.live, (*incarnation).isIntact), j.listRecreated()
	stableItems := filterSlice(items, j.isStable)
	boundClaims := filterSlice(filterKind(items, Claim), func(claim *incarnation) bool {
		return j.findVolume(claim.object).isIntact() &&
			(slices.Contains(recreated, claim) || claim.object.(*corev1.PersistentVolumeClaim).Status.Phase == corev1.ClaimBound)
	})
	j.runControllers(unlimitedWrites)
	for _, item := range items {
		if !item.isIntact() && j.isUnlistedDeletion(item) {
			j.reportViolation(Survival, "the writes cause a deletion that the plan does not list", "%s", item)
		}
		if item.isIntact() || j.isRoutineDeletion(item) {
			continue
		}
		isUpdated := j.updates[item] != nil && slices.Contains(stableItems, item) &&
			GetContent(item.getIntactObject(j.cause.baseRevision)) !=
				GetContent(item.getIntactObject(j.cause.baseRevision+int64(len(j.writes))))
		if isUpdated || slices.Contains(recreated, item) || slices.Contains(j.canceled, item) {
			j.reportViolation(Survival, "the "+string(item.deletion.actor)+" deletes a restored object", "%s", item)
		} else if slices.Contains(item.deletion.causes, j.cause) && !j.isNewer(item) && (item.Kind.isData() || !hasController(item.object)) {
			j.reportViolation(Survival, "a prune cascades to an older object", "%s", item)
		}
	}
	for _, claim := range boundClaims {
		if phase := claim.object.(*corev1.PersistentVolumeClaim).Status.Phase; claim.isIntact() && phase != corev1.ClaimBound {
			j.reportViolation(Survival, "a claim loses its volume", "%s is %s", claim, phase)
		}
	}
	for _, record := range filterSlice(recreated, isRolloutRecord) {
		j.checkAdoption(record)
	}
	for _, deployment := range filterKind(recreated, Deployment) {
		j.checkPausedRollout(deployment)
	}
}

// isUnlistedDeletion reports whether a controller has deleted item because of the plan's writes, although no controller
// rebuilds it, or the request excludes it.
func (j *judgment) isUnlistedDeletion(item *incarnation) bool {
	if !slices.Contains(j.stableItems, item) {
		return false
	}
	needsListing := item.Kind.isData() || !hasController(item.getIntactObject(j.cause.baseRevision))
	if slices.Contains(item.deletion.causes, j.cause) {
		return needsListing || j.isProtected(item)
	}
	// Idle controllers react only to the writes and to the time, which lets Jobs expire. A workload can adopt a Pod, and
	// then find it surplus.
	isSurplusPod := item.Kind == Pod && item.deletion.isDirect() && hasController(item.object)
	return j.isIdle && needsListing && !followsJobExpiry(item) && !isSurplusPod
}

func followsJobExpiry(item *incarnation) bool {
	return item.Kind == Job && item.deletion.isDirect() || slices.ContainsFunc(item.deletion.triggers, followsJobExpiry)
}

// isRoutineDeletion reports whether item, or its owner, was deleted as a surplus Pod or a finished Job, or for a reason
// that no plan can foresee: by an unrelated finalizer, or after an operator with a stale cache adopted it for a deleted
// owner.
func (j *judgment) isRoutineDeletion(item *incarnation) bool {
	isAdopted := slices.ContainsFunc(item.deletion.triggers, func(trigger *incarnation) bool {
		// The garbage collector can first finish an orphaning.
		for revision := j.cause.baseRevision + int64(len(j.writes)); revision < item.deletion.revision; revision++ {
			if slices.Contains(item.deletion.owners, trigger) &&
				!hasOwner(item.getIntactObject(revision), trigger.lineage) &&
				hasOwner(item.getIntactObject(item.deletion.revision), trigger.lineage) {
				return true
			}
		}
		return false
	})
	if volume, isVolume := item.object.(*corev1.PersistentVolume); isVolume && item.deletion.isDirect() {
		claim := j.byUID[volume.Spec.ClaimRef.UID]
		// The scale-down that gives a claim to its Pod is visible before the plan.
		return !claim.isIntact() && claim.deletion.revision > j.cause.baseRevision && j.isRoutineDeletion(claim) &&
			len(filterKind(claim.deletion.triggers, Pod)) == 0
	}
	finalized := item.deletion.finalized
	isUnrelated := finalized != nil && !slices.Contains(finalized.deletion.causes, j.cause) &&
		!slices.Contains(j.listRecreated(), finalized)
	if isUnrelated || isAdopted {
		return true
	}
	if item.deletion.isDirect() {
		return item.deletion.actor == ActorController && (item.Kind == Pod || item.Kind == Job)
	}
	return slices.ContainsFunc(item.deletion.triggers, func(trigger *incarnation) bool {
		return trigger.deletion.revision > j.cause.baseRevision && j.isRoutineDeletion(trigger)
	})
}

// checkAdoption requires that a rollout record has its controller again.
func (j *judgment) checkAdoption(record *incarnation) {
	for _, e := range j.listExpectations(record.lineage) {
		if !e.isAlways(hasController) {
			return
		}
	}
	if record.isIntact() && !hasController(record.object) && record.key != j.request.Key {
		j.reportViolation(IntendedValues, "rollout record without a controller", "%s", record)
	}
}

// checkPausedRollout requires that a paused Deployment has the ReplicaSets again that its controller does not create.
func (j *judgment) checkPausedRollout(item *incarnation) {
	e := j.listExpectations(item.lineage)[0]
	if !j.request.IsUndelete || !item.isIntact() || !item.object.(*appsv1.Deployment).Spec.Paused {
		return
	}
	for _, child := range filterKind(e.item.deletedChildren, ReplicaSet) {
		if j.findLive(child.Ref) == nil && slices.ContainsFunc(j.listExpectations(child.lineage), func(e *expectation) bool {
			return e.isRequired && !e.item.deletion.isDirect() && *e.intended.(*appsv1.ReplicaSet).Spec.Replicas > 0
		}) {
			j.reportViolation(NoOmission, "omission of a paused Deployment's ReplicaSet", "%s", child)
		}
	}
}
