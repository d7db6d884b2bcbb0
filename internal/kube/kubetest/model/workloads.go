package model

import (
	"math"

	appsv1 "k8s.io/api/apps/v1"
	batchv1 "k8s.io/api/batch/v1"
)

// addExpiredRun permits the newest Job of cronJob if its TTL can have deleted it, since the choice about work covers
// that too.
func (n *intent) addExpiredRun(cronJob *incarnation) {
	run := getLast(filterKind(cronJob.deletedChildren, Job))
	if run != nil && run.deletion.isDirect() && run.object.(*batchv1.Job).Spec.TTLSecondsAfterFinished != nil {
		n.addExpectation(newExpectation(run, run.deletion.getLastCause(), false))
	}
}

// addFormerRecords permits the rollout records that the item of e has orphaned, and that a later cascade or prune
// deleted.
func (n *intent) addFormerRecords(e *expectation) {
	for _, record := range filterSlice(n.incarnations, isRolloutRecord) {
		if !record.isLive() && !record.deletion.isDirect() && record.deletion.revision > e.reversed.baseRevision &&
			hasOwner(record.getIntactObject(e.reversed.baseRevision), e.item.lineage) {
			n.addExpectation(newExpectation(record, e.reversed, false))
		}
	}
}

// addScaledClaims permits the claims of all ordinals that a cascade deleted after the base revision of a StatefulSet.
func (n *intent) addScaledClaims(set *expectation) {
	for ordinal := range int32(maxReplicaCount) {
		for _, claim := range n.byRef[getReplicaClaimRef(set.item.Ref, ordinal)] {
			if !claim.isLive() && !claim.deletion.isDirect() && claim.deletion.revision > set.reversed.baseRevision &&
				claim.getCreateRevision() < set.item.removalRevision {
				n.addExpectation(newExpectation(claim, claim.deletion.getLastCause(), false))
			}
		}
	}
}

// addReplicaClaims expects the deleted claims of the replicas from firstOrdinal on, which would get empty volumes.
func (n *intent) addReplicaClaims(set *incarnation, firstOrdinal int32, intended Object, isRequired bool) {
	for ordinal := firstOrdinal; ordinal < *intended.(*appsv1.StatefulSet).Spec.Replicas; ordinal++ {
		claims := n.byRef[getReplicaClaimRef(set.Ref, ordinal)]
		for _, claim := range claims {
			if claim.isLive() && !n.isCancelable(claim) {
				continue
			}
			wasAvailable := claim.removalRevision > max(set.getCreateRevision(), n.request.Revision) &&
				(set.isIntact() || claim.getCreateRevision() < set.deletion.revision)
			e := newExpectation(claim, claim.deletion.getLastCause(), isRequired && wasAvailable && len(claims) == 1)
			e.needsAnswer = claim.deletion.isDirect()
			// A claim that has never been bound held no data, so its direct deletion is no choice.
			e.isRequired = e.isRequired && (!e.needsAnswer || isBound(claim.getIntactObject(math.MaxInt64)))
			n.addExpectation(e)
		}
	}
}
