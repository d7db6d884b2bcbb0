package plan

import (
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// Survivor is a live direct dependent of a deleted owner that is neither terminating nor pruned.
type Survivor struct {
	*graph.Incarnation
	// IsRetained is true if the garbage collector keeps it.
	IsRetained bool
}

// addLiveDependents handles the objects whose deletion, as descendants of an absent object of the plan, is unfinished.
// One that the plan would recreate once it is gone is a conflict. The other direct dependents get their owner's new
// UID.
func (p *Planner) addLiveDependents() {
	owners := slices.DeleteFunc(slices.Clone(p.candidates), func(step *Step) bool {
		return !step.IsAbsent() && !step.Overwrites || step.isOutsideRequest ||
			len(p.listUnremovedChildren(step.getFormer())) == 0
	})
	isRetained := p.findRetainedDependents(owners)
	if !p.Request.OmitsDependents() {
		isVisited := map[*graph.Incarnation]bool{}
		for _, owner := range owners {
			// The data of a rebuilt Pod is not restored, nor are the children of an object that does not get its name.
			lacksName := owner.isDisplaced || owner.Action == kube.ActionChoice
			if owner.hasChildrenAdded && !lacksName && (owner.Source != nil || owner.Ref.Path != kube.PathPods) {
				p.refusePendingDeletions(owner, owner.getFormer(), isRetained, isVisited)
			}
		}
	}
	for _, owner := range owners {
		if p.steps[owner.Key] != owner || owner.IsFinal || !owner.IsAbsent() {
			continue
		}
		for _, object := range p.Graph.ListLiveDependents(owner.Deleted) {
			p.addAdoption(owner, Survivor{object, isRetained[object]})
		}
	}
}

// refuseTerminatingContent makes a conflict of each object that the deletion of a recreated Namespace or CRD has left
// terminating, as after a forced finalization. Its finalizer's controller would finish that deletion.
func (p *Planner) refuseTerminatingContent() {
	for _, container := range p.listSteps() {
		if container.Deleted == nil || !container.hasChildrenAdded || container.CancelsDeletion ||
			p.Request.OmitsDependents() {
			continue
		}
		for _, child := range container.Deleted.Children {
			if child.Relation == graph.Container && !child.IsRemoved() && child.IsCascaded &&
				child.DeletionRevision > container.Deleted.BaseRevision && p.steps[child.Key] == nil &&
				p.isPermitted(child.Incarnation) && p.coversChild(container, child) {
				p.RefusePendingDeletion(container, child.Incarnation)
			}
		}
	}
}

// refuseUnfinishedPasses makes a conflict of each recreated Namespace that was finalized by force, and has left content.
// A pass of the namespace controller does not read the Namespace again, and so continues with the recreated objects.
func (p *Planner) refuseUnfinishedPasses() {
	for _, step := range p.listSteps() {
		if p.Request.AllowUnchecked || step.Ref.Path != kube.PathNamespaces || step.IsFinal || !step.IsAbsent() ||
			p.isNameTaken(step) {
			continue
		}
		for _, child := range step.Deleted.Children {
			if child.Relation == graph.Container && !child.IsRemoved() && kube.ExcludedResources[child.Ref.Path] == "" {
				step.RefuseUnchecked(fmt.Sprintf("it was removed before %s, so the namespace controller may still be "+
					"deleting its content; restart kube-controller-manager first", child.Ref))
				step.IsFinal = true
				break
			}
		}
	}
}

// listUnremovedChildren returns the live dependents of owner, and its former ones whose cascaded deletion is
// unfinished. Rule 3 recreates those once they are gone.
func (p *Planner) listUnremovedChildren(owner *graph.Incarnation) []*graph.Incarnation {
	children := p.Graph.ListLiveDependents(owner)
	for _, child := range owner.Children {
		if child.Relation == graph.FormerOwner && child.IsCascaded && !child.IsRemoved() {
			children = append(children, child.Incarnation)
		}
	}
	return children
}

// findRetainedDependents returns the live descendants of owners that are cluster-scoped and have a namespaced owner,
// which the garbage collector cannot resolve, or that have an intact owner which is no such descendant itself.
func (p *Planner) findRetainedDependents(owners []*Step) (isRetained map[*graph.Incarnation]bool) {
	isRetained = map[*graph.Incarnation]bool{}
	var addDependents func(owner *graph.Incarnation)
	addDependents = func(owner *graph.Incarnation) {
		for _, object := range p.Graph.ListLiveDependents(owner) {
			wasRetained, isVisited := isRetained[object]
			isRetained[object] = wasRetained || object.Ref.Namespace == "" && owner.Ref.Namespace != ""
			if !isVisited {
				addDependents(object)
			}
		}
	}
	for _, owner := range owners {
		addDependents(owner.getFormer())
	}
	for object := range isRetained {
		isRetained[object] = object.DeletionRevision == 0 &&
			(isRetained[object] || slices.ContainsFunc(object.Parents, func(parent graph.Link) bool {
				_, isDescendant := isRetained[parent.Incarnation]
				return parent.Relation == graph.Owner && parent.DeletionRevision == 0 && !isDescendant
			}))
	}
	return isRetained
}

func (p *Planner) refusePendingDeletions(
	root *Step,
	owner *graph.Incarnation,
	isRetained, isVisited map[*graph.Incarnation]bool,
) {
	for _, object := range p.listUnremovedChildren(owner) {
		// An intact Pod is adopted, and a controlled one is rebuilt.
		isHandledPod := object.Ref.Path == kube.PathPods &&
			(object.DeletionRevision == 0 || object.GetLastVersion().GetController() != nil)
		// Rule 3 does not recreate an object whose deletion precedes this incarnation of its owner.
		if isVisited[object] || isRetained[object] || isHandledPod || p.IsCanceled(object) ||
			object.IsDeletedAt(owner.CreateRevision) {
			continue
		}
		isVisited[object] = true
		isOmitted := kube.FindEntryExclusion(object.Ref, object.GetLastVersion()) != "" ||
			p.Request.Filter.ExcludesKey(object.Key)
		if !isOmitted && (!p.Request.Prune || !p.IsNewer(object)) {
			p.RefusePendingDeletion(root, object)
		}
		p.refusePendingDeletions(root, object, isRetained, isVisited)
	}
}

// RefusePendingDeletion returns a new conflict for a live object that is being deleted with owner.
func (p *Planner) RefusePendingDeletion(owner *Step, object *graph.Incarnation) *Step {
	conflict := &Step{Key: object.Key, Ref: object.Ref, Rule: RuleCascade}
	conflict.SetFinalAction(kube.ActionConflict, "the garbage collector is about to delete it with %s; "+
		"repeat the command when it is gone, or remove its owner reference to keep it", owner.Ref)
	if object.DeletionRevision != 0 {
		conflict.RefuseTerminating()
	}
	p.SetStep(conflict)
	return conflict
}

// addAdoption plans to give object the new UID of owner. Otherwise the garbage collector would delete it even after a
// restart, which empties its cache.
func (p *Planner) addAdoption(owner *Step, object Survivor) {
	planned, version := p.steps[object.Key], object.GetLastVersion()
	isPruned := p.Request.Prune && planned != nil && planned.IsSelected && planned.Incarnation == nil &&
		kube.FindEntryExclusion(object.Ref, version) == ""
	if object.DeletionRevision != 0 || isPruned || kube.ExcludedResources[object.Ref.Path] != "" {
		return
	}
	owner.Survivors = append(owner.Survivors, object)
	switch {
	case planned != nil && planned.Action == kube.ActionConflict || p.Request.Filter.MatchesExclusion(object.Key):
	case planned != nil && planned.Adopters != nil:
		planned.Adopters = append(planned.Adopters, owner)
	case planned == nil || planned.Source == nil:
		p.SetStep(&Step{
			Key: object.Key, Ref: object.Ref, Rule: RuleUID, Source: version, ReadRevision: p.Graph.Revision,
			Adopters: []*Step{owner}, IsOptional: true,
		})
	case object.IsRetained:
		planned.DeletedOwners = append(planned.DeletedOwners, owner)
	default:
		p.RefusePendingDeletion(owner, object.Incarnation) // An adoption would not restore it.
	}
}
