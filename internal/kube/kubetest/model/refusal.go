package model

import (
	"fmt"
	"slices"
)

// checkRefusal keeps a planner from satisfying the other properties by refusing.
func (r *Run) checkRefusal(n *intent, plan Plan) {
	// A claim that a Pod still uses can keep a deletion from finishing.
	isSettled := r.isIdle && len(filterSlice(n.live, (*incarnation).isIntact)) == len(n.live)
	if r.scenario == Ordinary && isSettled {
		r.reportViolation(NoNeedlessRefusal, "refusal of an ordinary undelete", "%s", fmt.Sprint(plan.Choices, plan.Conflicts))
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
			return n.findLive(container) == nil &&
				!slices.ContainsFunc(n.expectations, func(e *expectation) bool { return e.item.Ref == container && e.isRequired })
		})
		isNamed := item.key == n.request.Key
		if lacksContainer || n.findLive(item.Ref) != nil || item.Kind == Volume && n.hasLostStorage(e) || isNamed && !n.mustRecreate(e) {
			return true
		}
	}
	return slices.ContainsFunc(n.incarnations, func(item *incarnation) bool {
		return n.request.isUndo() && n.isSelected(item) && max(item.removalRevision, item.versions[len(item.versions)-1].revision) > n.request.LastWritten ||
			item.isLive() && n.isObstacle(item)
	})
}

// isObstacle reports whether the request would delete the live object item unasked, or names it and cannot change it.
func (n *intent) isObstacle(item *incarnation) bool {
	if item.key == n.request.Key && (hasController(item.object) || slices.Contains(n.newer, item)) {
		return true
	}
	if intended := n.updates[item]; item.Kind == StatefulSet && intended != nil && losesClaims(item.object, intended) {
		return true
	}
	return n.request.Prune && slices.ContainsFunc(n.listAncestors(item)[1:], func(ancestor *incarnation) bool {
		return slices.Contains(n.newer, ancestor) && !ancestor.Kind.isContainer()
	})
}
