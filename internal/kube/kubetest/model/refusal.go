package model

import (
	"fmt"
	"slices"

	corev1 "k8s.io/api/core/v1"
)

// checkRefusal keeps a planner from satisfying the other properties by refusing.
func (r *Run) checkRefusal(n *intent, plan Plan) {
	// A claim that a Pod still uses can keep a deletion from finishing.
	isSettled := r.isIdle && len(filterSlice(n.live, (*incarnation).isIntact)) == len(n.live)
	isExpiredJob := len(n.expectations) > 0 && n.isFinishedWork(n.expectations[0])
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
	if len(plan.Conflicts) > 0 && len(plan.Choices) == 0 && isSettled && !n.hasObstacle() {
		r.reportViolation(NoNeedlessRefusal, "conflict without a cause", "%s: %s", plan.Conflicts[0].Key, plan.Conflicts[0].Reason)
	}
}

// hasObstacle reports whether the state of the cluster can justify a conflict.
func (n *intent) hasObstacle() bool {
	for _, e := range n.expectations {
		item := e.item
		lacksContainer := slices.ContainsFunc(item.containerRefs, func(container Ref) bool {
			return !n.findLive(container).isIntact() &&
				!slices.ContainsFunc(n.expectations, func(e *expectation) bool { return e.item.Ref == container && e.isRequired })
		})
		if item.Kind == StatefulSet && n.condemnsOrphans(item.Ref, e.intended) {
			return true
		}
		if n.mayHaveFinalizedUnwritableData(item) {
			return true
		}
		isNamed := item.key == n.request.Key
		if lacksContainer || n.findLive(item.Ref) != nil && !n.isCancelable(item) && !n.canOverwrite(e) ||
			undoesBinding(e.intended, item.object) ||
			item.Kind == Volume && n.hasLostStorage(e) || isNamed && !n.mustRecreate(e) {
			return true
		}
	}
	return slices.ContainsFunc(n.incarnations, func(item *incarnation) bool {
		return n.request.isUndo() && n.isSelected(item) && max(item.removalRevision, item.versions[len(item.versions)-1].revision) > n.request.LastWritten ||
			item.isLive() && n.isObstacle(item)
	})
}

// mayHaveFinalizedUnwritableData reports whether data whose Namespace is absent was deleted while the finalizer of item
// was pending. The choice about it is then a conflict.
func (n *intent) mayHaveFinalizedUnwritableData(item *incarnation) bool {
	return hasFinalizer(item.object, CleanupFinalizer) &&
		slices.ContainsFunc(n.incarnations, func(data *incarnation) bool {
			return data.Kind.isData() && !n.hasIntactContainers(data.Ref) && data.isDeletedAt(item.removalRevision) &&
				!data.isDeletedAt(item.deletion.revision)
		})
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
	if n.request.Prune && slices.Contains(n.newer, item) && needsAPIServerDeletion(item) {
		return true
	}
	return n.request.Prune && slices.ContainsFunc(n.listAncestors(item)[1:], func(ancestor *incarnation) bool {
		return slices.Contains(n.newer, ancestor) && !ancestor.Kind.isContainer()
	})
}
