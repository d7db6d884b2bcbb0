package plan

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// addDescendants applies rule 3 to roots. An object with several recreated parents gets the earliest base revision.
func (p *Planner) addDescendants(roots []*Step) {
	roots = slices.DeleteFunc(slices.Clone(roots), func(root *Step) bool { return root.Deleted == nil })
	slices.SortStableFunc(roots,
		func(a, b *Step) int { return cmp.Compare(a.Deleted.BaseRevision, b.Deleted.BaseRevision) })
	for _, root := range roots {
		// The content of a Namespace or CRD can be restored into one that was created anew.
		if !p.isNameTaken(root) || root.Overwrites || root.Ref.HasContent() {
			p.addChildren(root, root.Deleted.BaseRevision)
		}
	}
}

func (p *Planner) addChildren(parent *Step, baseRevision int64) {
	if parent.hasChildrenAdded || parent.Deleted == nil {
		return
	}
	parent.hasChildrenAdded = true
	for _, child := range parent.Deleted.ListCascadeChildren() {
		if !p.isReversibleChild(parent.Deleted, child.Incarnation, baseRevision) {
			p.recordInheritedBase(child, baseRevision)
			continue
		}
		if next := parent.Deleted.Next; next != nil && child.DeletionRevision > next.CreateRevision {
			continue
		}
		revision := min(baseRevision, cmp.Or(p.inheritedBases[child.Incarnation], baseRevision))
		if child.Relation == graph.Consumer {
			revision = child.BaseRevision // Its deletion can belong to a later cascade.
		} else if (!parent.IsAbsent() || p.isNameTaken(parent)) && child.Relation == graph.Container {
			revision = min(revision, findRecreatedOwnersBase(child.Incarnation))
		}
		step, sourceRevision := p.byObject[child.GetFirst()], findSourceRevision(child, revision)
		switch {
		case step == nil && (p.Request.OmitsDependents() || !p.coversChild(parent, child)):
			continue
		case step == nil:
			step = p.AddCandidate(parent, child.Incarnation, sourceRevision)
			step.isOutsideRequest = p.Request.Filter.ExcludesKey(child.Key) && !p.isCollectedByUndonePrune(step) ||
				p.Request.Prune && p.IsNewer(child.Incarnation)
			step.hasBaseValue = true
		case step.Rule == RuleUndelete && step.ReadRevision >= revision && !step.hasBaseValue:
			step.setSourceOrCancel(p.Graph, &p.Request, child.Incarnation, sourceRevision)
			step.hasBaseValue = true
			fallthrough
		default:
			step.Parents = append(step.Parents, parent)
		}
		p.addChildren(step, revision)
	}
}

// recordInheritedBase passes baseRevision through child to its descendants, if a restore has recreated child. Those that
// are still absent then get the same values in a repeated command as in the first one.
func (p *Planner) recordInheritedBase(child graph.Link, baseRevision int64) {
	if child.Relation == graph.Consumer || !child.IsCascaded || child.DeletionRevision <= baseRevision ||
		p.inheritedBases[child.Incarnation] != 0 {
		return
	}
	if p.inheritedBases[child.Incarnation] = baseRevision; child.Next == nil {
		return
	}
	for _, descendant := range child.Children {
		if descendant.DeletionRevision < child.Next.CreateRevision {
			p.recordInheritedBase(descendant, baseRevision)
		}
	}
}

// isCollectedByUndonePrune reports whether the request undoes the prune of an ancestor of the step's object, and no
// controller rebuilds that object. The garbage collector can precede a prune that is not written with its owner's.
func (p *Planner) isCollectedByUndonePrune(step *Step) bool {
	root := step.CascadeOwner
	return root.Deleted != nil && root.Deleted.DeletionRevision == p.Request.Filter.RestoreRevisions[root.Key] &&
		!kube.IsRebuilt(step.Ref, step.Incarnation.GetLastVersion())
}

// findSourceRevision returns baseRevision, unless child was created after it and its last value would be wrong.
func findSourceRevision(child graph.Link, baseRevision int64) int64 {
	if baseRevision >= child.CreateRevision {
		return baseRevision
	} else if child.Relation == graph.FormerOwner {
		return child.CreateRevision // Its last value has only its other owners.
	}
	// It can have a value before the later deletion of its Namespace or CRD.
	for _, parent := range child.Parents {
		if parent.Relation == graph.Container && !child.Ref.IsData() && parent.IsDeletedAt(child.DeletionRevision) &&
			parent.BaseRevision >= child.CreateRevision {
			return parent.BaseRevision
		}
	}
	return baseRevision
}

// findRecreatedOwnersBase returns the earliest base revision of the owners of object that were deleted before it and
// that a restore has recreated, or else its DeletionRevision. A repeated command must read object at the same revision
// as the first one, to which these owners were recreated parents.
func findRecreatedOwnersBase(object *graph.Incarnation) int64 {
	revision := object.DeletionRevision
	for _, parent := range object.Parents {
		if parent.IsOwner() && parent.Next != nil && parent.IsDeletedAt(object.DeletionRevision) &&
			parent.Next.CreateRevision > object.DeletionRevision {
			revision = min(revision, parent.BaseRevision)
		}
	}
	return revision
}

// coversChild reports whether the request extends from parent to child. A selection of several keys covers only the
// content that it selects, and a label selector applies to content.
func (p *Planner) coversChild(parent *Step, child graph.Link) bool {
	filter, selection := &p.Request.Filter, p.Request.Selection
	if filter.MatchesExclusion(child.Key) {
		return false
	}
	if child.Relation != graph.Container {
		return kube.ExcludedResources[child.Ref.Path] == ""
	}
	// A release that deletes its Namespace or CRD also deletes the content that others have created.
	if !parent.IsSelected || parent.isIncluded || filter.Release != nil {
		return true
	}
	if !parent.IsNamed && !selection.SelectsKey(child.Key) {
		return false
	}
	if !filter.HasSelector() {
		return true
	}
	var match kube.LabelMatch
	match.AddVersion(filter, selection, cmp.Or(child.GetVersionAt(child.BaseRevision), child.GetLastVersion()))
	return match.MayMatch() && kube.ExcludedResources[child.Ref.Path] == ""
}

// AddCandidate returns a step that writes the value that object had at revision, because parent needs it. It changes
// the source of the step that the object has already, if any.
func (p *Planner) AddCandidate(parent *Step, object *graph.Incarnation, revision int64) *Step {
	step := p.byObject[object.GetFirst()]
	if step == nil {
		step = &Step{
			Key:          object.Key,
			Rule:         RuleCascade,
			Incarnation:  object,
			CascadeOwner: cmp.Or(parent.CascadeOwner, parent),
		}
		step.LabelMatch.IsUnreadable = p.Request.Filter.HasSelector() && parent.Ref.HasContent() && object.UID == ""
		p.addCandidate(step)
	}
	step.Parents, step.isOutsideRequest, step.hasBaseValue = append(step.Parents, parent), false, false
	if !step.isIncluded {
		step.setSourceOrCancel(p.Graph, &p.Request, object, revision)
	}
	p.markOverwrite(step)
	return step
}

// classify applies the first half of rule 4 as far as the object alone determines it.
func (s *Step) classify() {
	if s.Incarnation == nil || s.omission != "" || s.CancelsDeletion || s.IsNamed && !s.IsAbsent() && !s.ReplacesLive {
		return
	}
	version := cmp.Or(s.Source, s.Incarnation.GetLastVersion())
	// No controller rebuilds an object that has lost its reference since.
	if live := s.Incarnation.GetLast(); s.IsNamed && !live.IsRemoved() && kube.IsRebuilt(s.Ref, version) {
		version = live.GetLastVersion()
	}
	// Rule 1 selects an object that had outlived its controller, whichever version rule 3 then gives it.
	if s.Rule == RuleUndelete && s.IsAbsent() && kube.IsRebuilt(s.Ref, version) {
		version = cmp.Or(s.Latest, version)
	}
	if reason := kube.FindEntryExclusion(s.Ref, version); reason != "" {
		s.omission, s.isRebuilt = reason, kube.IsRebuilt(s.Ref, version)
	} else if s.isOutsideRequest {
		s.omission = fmt.Sprintf("deleted in revision %d, and omitted by --prune or --written-in",
			s.Deleted.DeletionRevision)
	}
}

// linkOwners sets the Owners of each candidate that IsReversed.
func (p *Planner) linkOwners() {
	for _, step := range p.candidates {
		if !step.IsReversed() {
			continue
		}
		for _, parent := range step.Deleted.Parents {
			if owner := p.byObject[parent.GetFirst()]; parent.IsOwner() && owner != nil && owner.Deleted != nil {
				step.Owners = append(step.Owners, owner)
			}
		}
	}
}

// includeIntermediateOwners sets RecreatedDependents in the objects that rule 4 would otherwise leave to their
// controller. A Pod is none of them: it would run beside its replacement.
func (p *Planner) includeIntermediateOwners() {
	for _, step := range p.candidates {
		step.RecreatedDependents = nil
	}
	pending := slices.DeleteFunc(slices.Clone(p.candidates), func(step *Step) bool {
		return !step.isWritten() || p.isNameTaken(step)
	})
	for ; len(pending) > 0; pending = pending[1:] {
		for _, owner := range pending[0].Owners {
			isReplaced := len(owner.Parents) == 0 && p.Graph.FindLive(owner.Key) != nil && !owner.Overwrites
			// An undo also needs the owners that a prune left to the garbage collector. Data survives without them.
			isOmitted := owner.isOutsideRequest && (pending[0].Ref.IsData() || p.IsNewer(owner.Deleted))
			if owner.isRebuilt && owner.omission != "" && !owner.isDisplaced && !isOmitted &&
				owner.Ref.Path != kube.PathPods && !isReplaced && pending[0].refersSinceSource(owner.Deleted) {
				if !owner.isWritten() {
					pending = append(pending, owner)
				}
				owner.RecreatedDependents = append(owner.RecreatedDependents, pending[0])
			}
		}
	}
}

// refersSinceSource reports whether the source of a step that IsReversed, or a later version, refers to owner. The
// source of finalized data is its last version, which would still refer to each former owner without that cascade.
func (s *Step) refersSinceSource(owner *graph.Incarnation) bool {
	if s.mayBeFinalized && slices.Contains(s.Deleted.Parents, graph.Link{Incarnation: owner, Relation: graph.FormerOwner}) {
		return true
	}
	return owner.IsOwnerOf(s.Source) || slices.ContainsFunc(s.Deleted.Versions, func(version *kube.Entry) bool {
		return version.ModRevision > s.GetSourceRevision() && owner.IsOwnerOf(version)
	})
}

// isWritten reports whether the rules so far write the step's object.
func (s *Step) isWritten() bool {
	return s.Incarnation != nil && !s.isDisplaced && (s.omission == "" || len(s.RecreatedDependents) > 0)
}

// completeStep turns the classification of step into its action, and applies rule 5.
func (p *Planner) completeStep(step *Step) {
	if len(step.RecreatedDependents) > 0 {
		step.Require()
	}
	if step.omission != "" {
		step.Rule, step.Source, step.Choice = RuleController, nil, nil
		if step.SetFinalAction(kube.ActionSkip, "%s", step.omission); step.Ref.IsData() && step.isDisplaced {
			step.Rule = RuleOmission
		}
		// A prune of the newer object would free the name, and so change the plan for the older one's children.
		isKeySelected := slices.ContainsFunc(p.candidatesByKey[step.Key], func(other *Step) bool { return other.IsSelected })
		if holder := p.Graph.FindLive(step.Key); p.Request.Prune && isKeySelected && p.isNameTaken(step) &&
			kube.FindEntryExclusion(step.Ref, holder.GetLastVersion()) == "" {
			step.SetFinalAction(kube.ActionConflict, "%s; delete that one first, or exclude it", reasonNameTaken)
		}
	}
	if step.IsFinal || step.Source.GetObject() == nil {
		return
	}
	if p.isChangedData(step) {
		step.Choice = &Choice{
			Kind: ChoiceChangedData, Revisions: []int64{step.ReadRevision, step.Incarnation.DeletionRevision - 1},
			Reason: fmt.Sprintf("it was changed in revision %d, after its cascade had begun",
				step.Incarnation.GetIntactVersion().ModRevision),
		}
	}
	if step.Choice == nil && p.isPossiblyRevoked(step) {
		step.Choice = &Choice{
			Kind: ChoiceRevokedSecret, Revisions: []int64{step.ReadRevision}, IsUnchecked: true,
			Reason: "its deletion has left the window, and may have revoked it before its parent was deleted",
		}
	}
	if step.Overwrites {
		p.convertOverwrite(step)
	}
	if step.Overwrites && !step.IsFinal || step.isIncluded && !step.IsAbsent() {
		step.keepLiveFields(p.Request, p.Graph.FindLive(step.Key).GetLastVersion())
	}
	step.MayLoseOwners = step.MayLoseOwners || step.IsReversed() && step.survivesSourceOwners() ||
		slices.ContainsFunc(step.Consumers, func(consumer *Step) bool { return !consumer.isDisplaced })
	if step.IsReversed() {
		step.OtherOwners = p.listOtherOwners(step)
	}
	if !step.IsAbsent() {
		return
	}
	step.HadDependents = step.Deleted.UID != step.SourceUID || p.mayHaveHadDependents(step.Deleted)
	p.assignUID(step)
	for _, reference := range step.Source.ListOwners() {
		for _, owner := range p.Graph.ListRemovedOwners(reference) {
			if p.isCachedAsAbsent(owner) {
				step.CachedOwnerUIDs = append(step.CachedOwnerUIDs, owner.UID)
			}
		}
	}
}

// mayHaveHadDependents is false only if a complete history shows that the removed object owned nothing. Otherwise the
// garbage collector may have cached its UID as absent.
func (p *Planner) mayHaveHadDependents(object *graph.Incarnation) bool {
	return object.Removal.IsExpired || slices.Contains(PodOwnerResources, object.Ref.Path) || p.Graph.HadDependents(object)
}

// isCachedAsAbsent reports whether no dependent may refer to the UID of the removed object owner. The scan omits
// versions of the dependents of one that a restore has recreated, so only a collected dependent is evidence for that.
func (p *Planner) isCachedAsAbsent(owner *graph.Incarnation) bool {
	isCached, isKnown := p.cachedOwners[owner]
	if !isKnown {
		isCollected := func(child graph.Link) bool {
			return child.Relation == graph.Owner && child.IsCascaded && owner.IsDeletedAt(child.DeletionRevision)
		}
		isCached = slices.ContainsFunc(owner.Children, isCollected) || !owner.OrphansDependents() &&
			(slices.Contains(PodOwnerResources, owner.Ref.Path) || owner.Next == nil && p.mayHaveHadDependents(owner))
		p.cachedOwners[owner] = isCached
	}
	return isCached
}

// listOtherOwners returns the OtherOwners of a step that IsReversed.
func (p *Planner) listOtherOwners(s *Step) (owners []*graph.Incarnation) {
	// Rule 4 reads the owners at the deletion, unless a revision or a recreated parent asks for an ownerless source.
	needsOwner := len(s.Source.ListOwners()) > 0 || s.Rule == RuleUndelete && len(s.Parents) == 0 && s.IsAbsent()
	for _, parent := range s.Deleted.Parents {
		// As in rule 3, a former owner that a restore has recreated without that reference replaces no absent owner of
		// the source.
		if len(s.Source.ListOwners()) > 0 && parent.Relation == graph.FormerOwner && parent.Next != nil &&
			parent.Next.CreateRevision < s.Deleted.DeletionRevision {
			continue
		}
		// The holder that an absent owner overwrites stands for it only toward the children that were deleted with it.
		if owner := p.byObject[parent.GetFirst()]; p.Request.OverwriteRecreated && owner != nil && owner.Overwrites &&
			!slices.Contains(s.Parents, owner) {
			continue
		}
		// The source of a cancellation is the live version, which can have lost any of these references.
		if needsOwner && parent.IsOwner() && !parent.IsOwnerOf(s.Source) &&
			(s.CancelsDeletion || s.refersSinceSource(parent.Incarnation)) {
			owners = append(owners, parent.Incarnation)
		}
	}
	return owners
}

// survivesSourceOwners reports whether the step's object is needed even if all owners in its source stay absent: it had
// lost them, or the plan omits one on purpose.
func (s *Step) survivesSourceOwners() bool {
	isOmittedOnPurpose := func(owner *Step) bool {
		return owner.ReleasesDependents || owner.isOutsideRequest && s.Ref.IsData()
	}
	return len(s.Deleted.GetVersionAt(s.Deleted.DeletionRevision).ListOwners()) == 0 ||
		slices.ContainsFunc(s.Owners, isOmittedOnPurpose)
}

// isChangedData reports whether the step would discard a write to its data after the base revision.
func (p *Planner) isChangedData(step *Step) bool {
	return step.Incarnation != nil && step.HasBaseValue(p.Request) && step.Ref.IsData() &&
		!step.Source.IsEquivalent(step.GetIntactSource())
}

// isPossiblyRevoked reports whether the step recreates a Secret only as the child of another object, although the
// order of their deletions is unknown.
func (p *Planner) isPossiblyRevoked(step *Step) bool {
	isRequested := step.IsSelected && (step.IsNamed || step.isIncluded || !p.Request.Undelete || !p.Request.Selection.IsSingleKey())
	return step.Ref.Path == kube.PathSecrets && step.IsAbsent() && step.IsLatestExpired() && !isRequested &&
		!p.Request.AllowUnchecked
}

// PodOwnerResources own Pods, some of which a scan omits.
var PodOwnerResources = []string{kube.PathJobs, kube.PathReplicaSets, "controllers"}

func (p *Planner) assignUID(step *Step) {
	hasTokens := slices.Contains(kube.TokenResources, step.Ref.Path)
	if p.Request.ThroughAPI || hasTokens && !p.Request.ReviveCredentials ||
		!hasTokens && step.HadDependents {
		step.NewUID = kube.RenewUID(step.SourceUID, p.Graph.Revision)
	}
}
