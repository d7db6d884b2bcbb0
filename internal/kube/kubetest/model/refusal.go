package model

import (
	"cmp"
	"fmt"
	"slices"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
)

// checkRefusal keeps a planner from satisfying the other properties by refusing.
func (r *Run) checkRefusal(n *intent, plan Plan) {
	// A claim that a Pod still uses can keep a deletion from finishing.
	isSettled := r.isIdle && len(filterSlice(n.live, (*incarnation).isIntact)) == len(n.live)
	isExpiredJob := len(n.expectations) > 0 && n.isFinishedWork(n.expectations[0]) && len(plan.Choices) == 0 &&
		len(plan.Conflicts) == 1 && plan.Conflicts[0].Key == n.expectations[0].item.key
	if r.scenario == Ordinary && isSettled && !isExpiredJob {
		r.reportViolation(NoNeedlessRefusal, "refusal of an ordinary undelete", "%s", fmt.Sprint(plan.Choices, plan.Conflicts))
	}
	// After the controllers have finished, only a Pod or Job can keep a cancellation waiting.
	isSettled = r.isIdle && !slices.ContainsFunc(n.live, func(item *incarnation) bool {
		return !item.isIntact() && (!n.isCancelable(item) || len(n.listExpectations(item.lineage)) == 0)
	})
	if r.scenario == Stuck && isSettled && !isExpiredJob {
		r.reportViolation(NoNeedlessRefusal, "refusal of an ordinary cancellation", "%s",
			fmt.Sprint(plan.Choices, plan.Conflicts))
	}
	// RunRevertSeed checks the conflicts of reverts.
	if !isSettled || n.request.isRevert() {
		return
	}
	if unjustified := n.listUnjustifiedConflicts(plan); len(unjustified) > 0 {
		r.reportViolation(NoNeedlessRefusal, "conflict without a cause", "%s: %s", unjustified[0].Key,
			unjustified[0].Reason)
	}
}

// listUnjustifiedConflicts returns the conflicts whose object has no obstacle, and needs no object that has a choice or
// a justified conflict.
func (n *intent) listUnjustifiedConflicts(plan Plan) []Conflict {
	var refused []Ref
	for _, choice := range plan.Choices {
		ref, _ := ParseKey(choice.Key)
		refused = append(refused, ref)
	}
	conflicts := slices.Clone(plan.Conflicts)
	for count := 0; count != len(conflicts); {
		count = len(conflicts)
		conflicts = slices.DeleteFunc(conflicts, func(conflict Conflict) bool {
			ref, _ := ParseKey(conflict.Key)
			isJustified := n.hasObstacle(ref) ||
				slices.ContainsFunc(refused, func(other Ref) bool { return n.needsObject(ref, other) })
			if isJustified {
				refused = append(refused, ref)
			}
			return isJustified
		})
	}
	return conflicts
}

// needsObject reports whether a write of ref without one of other would fail or do harm.
func (n *intent) needsObject(ref, other Ref) bool {
	needsOther := func(container Ref) bool {
		return !n.findLive(container).isIntact() && (container == other ||
			slices.ContainsFunc(n.expectations, func(e *expectation) bool {
				return e.item.Ref == container && slices.ContainsFunc(n.byRef[other], e.item.wasOwnedBy)
			}))
	}
	return slices.ContainsFunc(n.byRef[ref], func(item *incarnation) bool {
		live := n.findLive(other)
		return slices.ContainsFunc(item.containerRefs, needsOther) ||
			!live.isIntact() && slices.Contains(n.listAncestors(item)[1:], live) ||
			item.Kind == StatefulSet && other.Namespace == ref.Namespace && isReplicaClaim(other, ref.Name)
	})
}

// wouldCondemnClaim reports whether a live or restored StatefulSet would adopt the Pod ref, scale it down and delete its claim.
func (n *intent) wouldCondemnClaim(ref Ref) bool {
	var sets []Object
	for _, item := range filterKind(n.live, StatefulSet) {
		sets = append(sets, item.object, cmp.Or(n.updates[item], item.object))
	}
	for _, e := range filterSlice(n.expectations, func(e *expectation) bool { return e.item.Kind == StatefulSet }) {
		sets = append(sets, e.intended)
	}
	return slices.ContainsFunc(sets, func(set Object) bool {
		spec := set.(*appsv1.StatefulSet).Spec
		for ordinal := *spec.Replicas; ordinal < maxReplicaCount; ordinal++ {
			if ref == (Ref{Pod, set.GetNamespace(), fmt.Sprint(set.GetName(), "-", ordinal)}) {
				return deletesScaledClaims(spec)
			}
		}
		return false
	})
}

// staysAbsent reports whether container is absent or terminating, and the request need not change that.
func (n *intent) staysAbsent(container Ref) bool {
	return !n.findLive(container).isIntact() &&
		!slices.ContainsFunc(n.expectations, func(e *expectation) bool { return e.item.Ref == container && e.isRequired })
}

// hasObstacle reports whether the state of the cluster can justify a conflict of ref.
func (n *intent) hasObstacle(ref Ref) bool {
	for _, e := range filterSlice(n.expectations, func(e *expectation) bool { return e.item.Ref == ref }) {
		item := e.item
		lacksContainer := slices.ContainsFunc(item.containerRefs, n.staysAbsent)
		if item.Kind == StatefulSet && n.condemnsOrphans(item.Ref, e.intended) || n.wouldCondemnClaim(item.Ref) {
			return true
		}
		isNamed := item.key == n.request.Key
		if lacksContainer || n.findLive(item.Ref) != nil && !n.isCancelable(item) && !n.canOverwrite(e) ||
			undoesBinding(e.intended, item.object) || n.needsExcludedObject(item) ||
			item.Kind == Volume && n.hasLostStorage(e) || isNamed && !n.mustRecreate(e) {
			return true
		}
	}
	// With --skip-conflicts, a candidate of a choice that could not be written is a conflict too.
	if n.request.SkipsConflicts && ref.Kind.isData() && slices.ContainsFunc(ref.listContainers(), n.staysAbsent) {
		return true
	}
	return slices.ContainsFunc(n.byRef[ref], func(item *incarnation) bool {
		return n.isWrittenSinceRestore(item) || item.isLive() && n.isObstacle(item)
	})
}

// isWrittenSinceRestore reports whether the request is an undo that selects item, and another write has followed.
func (n *intent) isWrittenSinceRestore(item *incarnation) bool {
	return n.request.isUndo() && n.isSelected(item) &&
		max(item.removalRevision, item.versions[len(item.versions)-1].revision) > n.request.LastWritten
}

// undoesBinding reports whether intended precedes the binding of a Pod or claim whose last version is last.
func undoesBinding(intended, last Object) bool {
	switch intended := intended.(type) {
	case *corev1.Pod:
		return intended.Spec.NodeName != last.(*corev1.Pod).Spec.NodeName
	case *corev1.PersistentVolumeClaim:
		return intended.Spec.VolumeName != last.(*corev1.PersistentVolumeClaim).Spec.VolumeName
	}
	return false
}

func hadController(item *incarnation) bool {
	return slices.ContainsFunc(item.versions, func(version objectVersion) bool { return hasController(version.object) })
}

// isObstacle reports whether the request would delete the live object item unasked, or names it and cannot change it.
func (n *intent) isObstacle(item *incarnation) bool {
	if item.key == n.request.Key &&
		(slices.ContainsFunc(n.byLineage[item.lineage], hadController) || slices.Contains(n.newer, item)) {
		return true
	}
	if item.key == n.request.Key && n.request.IsUndelete && len(n.byRef[item.Ref]) > len(n.byLineage[item.lineage]) {
		return true // The deleted object's name is in use.
	}
	if intended := n.updates[item]; undoesBinding(intended, item.object) ||
		item.Kind == StatefulSet && intended != nil && losesClaims(item.object, intended) {
		return true
	}
	if !n.request.Prune || !slices.Contains(n.newer, item) {
		return false
	}
	return needsAPIServerDeletion(item) || slices.ContainsFunc(n.live, func(dependent *incarnation) bool {
		return slices.Contains(n.listAncestors(dependent)[1:], item) && !n.isDispensable(dependent)
	})
}

// isDispensable reports whether a prune may delete the live object item, or let the garbage collector delete it.
func (n *intent) isDispensable(item *incarnation) bool {
	isRebuilt := hasController(item.object) && !item.Kind.isData() && !hasFinalizer(item.object, CleanupFinalizer)
	isPruned := slices.Contains(n.newer, item) && !needsAPIServerDeletion(item)
	return n.findSource(item.Ref) == nil && !n.isWrittenSinceRestore(item) && !n.isProtected(item) && (isRebuilt || isPruned)
}
