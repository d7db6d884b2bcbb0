package plan

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// ChoiceKind is a question that the history cannot answer.
type ChoiceKind string

const (
	// ChoiceName is open if two objects need one name.
	ChoiceName ChoiceKind = "name"
	// ChoiceChangedData is open if data changed after its base revision.
	ChoiceChangedData ChoiceKind = "changed-data"
	// ChoiceFinalizedData is open if data was deleted while a recreated object's third-party finalizer was pending.
	ChoiceFinalizedData ChoiceKind = "finalized-data"
	// ChoiceReplicaClaim is open if the claim of a recreated replica was deleted directly, and its volume exists.
	ChoiceReplicaClaim ChoiceKind = "replica-claim"
	// ChoiceRevokedSecret is open if a Secret was deleted directly before the Namespace that an undelete names, or
	// if the deletion of a child Secret lies between the backup and the window.
	ChoiceRevokedSecret ChoiceKind = "revoked-secret"
	// ChoicePodOutcome is open if a Pod exited with 0 while it was terminating.
	ChoicePodOutcome ChoiceKind = "pod-outcome"
	// ChoiceJobFailure is open if a Job failed only because Pods were deleted before it.
	ChoiceJobFailure ChoiceKind = "job-failure"
	// ChoiceUnreadable is open if an object that cannot be decoded may be a child.
	ChoiceUnreadable ChoiceKind = "unreadable"
)

// Choice is an open question about the key of a step. The exclusion of that key always answers it.
type Choice struct {
	Kind   ChoiceKind
	Reason string
	// Revisions are the values of Request.Includes that answer it, in ascending order.
	Revisions []int64
	// IsUnchecked is true if Request.AllowUnchecked answers it like the last of Revisions.
	IsUnchecked bool
}

// IsAboutWork reports whether Request.RepeatWork and Request.KeepOutcome answer the choice.
func (c *Choice) IsAboutWork() bool { return c.Kind == ChoicePodOutcome || c.Kind == ChoiceJobFailure }

// resolveNames gives each key to one of its candidates, and sets isDisplaced in the others and in their descendants.
func (p *Planner) resolveNames() {
	isResolved := make(map[string]bool, len(p.candidatesByKey))
	var resolveName func(key string)
	resolveName = func(key string) {
		if isResolved[key] {
			return
		}
		isResolved[key] = true
		for _, step := range p.candidatesByKey[key] {
			step.Parents = slices.DeleteFunc(step.Parents, func(parent *Step) bool {
				resolveName(parent.Key)
				return parent.isDisplaced || parent.Action == kube.ActionChoice
			})
			if !step.IsSelected && step.IsAbsent() &&
				slices.ContainsFunc(p.Graph.ListIncarnations(key), step.Deleted.IsReplacementOf) {
				step.displace(
					fmt.Sprintf("deleted in revision %d, in the same cascade as the object that it replaced",
						step.Deleted.DeletionRevision),
				)
			} else if !step.IsSelected &&
				len(step.Parents) == 0 {
				step.displace(
					fmt.Sprintf("deleted in revision %d, with an object that is not recreated",
						step.Incarnation.DeletionRevision),
				)
			}
		}
		p.assignKey(key)
	}
	for _, step := range p.candidates {
		resolveName(step.Key)
	}
}

func (s *Step) displace(reason string) { s.isDisplaced, s.omission = true, cmp.Or(s.omission, reason) }

func (p *Planner) assignKey(key string) {
	var rivals []*Step
	candidates := p.candidatesByKey[key]
	for _, step := range candidates {
		isOutranked := slices.ContainsFunc(candidates,
			func(other *Step) bool { return other.takesPrecedenceOver(step) })
		if isOutranked && step.Incarnation != nil {
			const reason = "deleted in revision %d, and another object gets its name"
			step.displace(fmt.Sprintf(reason, step.Incarnation.DeletionRevision))
		}
		current := p.steps[key]
		isUnassigned := current == nil || current.Incarnation == nil && p.Graph.FindLive(key) == nil
		if step.isWritten() {
			rivals = append(rivals, step)
		} else if isUnassigned && !step.isDisplaced {
			p.steps[key] = step
		}
	}
	// A selected object that is still terminating keeps its conflict.
	if current := p.steps[key]; len(rivals) == 0 || current != nil && current.Incarnation == nil && current.IsFinal {
		return
	}
	step := rivals[0]
	p.steps[key] = step
	holder := p.Graph.FindLive(key)
	// A holder that existed at the restored revision has its value of then, and so is a rival even without a step.
	isOlderHolder := holder != nil && p.Request.OverwriteRecreated && !step.IsSelected && !p.IsNewer(holder)
	if holder != nil && !step.Overwrites || isOlderHolder {
		p.checkHolder(rivals, holder)
	} else if len(rivals) > 1 {
		choice := &Choice{Kind: ChoiceName, Reason: fmt.Sprintf("%d deleted objects need this name", len(rivals))}
		choice.Revisions = p.listAnswerRevisions(rivals)
		for _, rival := range rivals {
			rival.isDisplaced = rival != step
		}
		step.setFinalChoice(choice)
	}
}

// listAnswerRevisions returns the revisions of the rivals that can get their name while its holder, if any, exists.
func (p *Planner) listAnswerRevisions(rivals []*Step) (revisions []int64) {
	for _, rival := range rivals {
		if p.isNameTaken(rival) && !rival.Overwrites {
			continue
		}
		if revisions = append(revisions, rival.ReadRevision); p.isChangedData(rival) {
			revisions = append(revisions, rival.Incarnation.DeletionRevision-1)
		}
	}
	slices.Sort(revisions)
	return revisions
}

// takesPrecedenceOver reports whether the step is included, or is the original of other.
func (s *Step) takesPrecedenceOver(other *Step) bool {
	if s == other || s.isIncluded || other.ReplacesLive || !s.IsAbsent() || !other.IsAbsent() {
		return s != other && s.isIncluded
	}
	return s.isWritten() && other.Deleted.IsReplacementOf(s.Deleted)
}

const reasonNameTaken = "the name now belongs to another object (a different UID)"

// checkHolder opens a choice if a child among rivals needs the name of the live object holder. The evaluation handles a
// selected object, and a holder that is terminating.
func (p *Planner) checkHolder(rivals []*Step, holder *graph.Incarnation) {
	index := slices.IndexFunc(rivals,
		func(step *Step) bool { return len(step.Parents) > 0 && step.IsAbsent() && !step.ReplacesLive })
	canceledIndex := slices.IndexFunc(rivals, func(step *Step) bool { return step.CancelsDeletion })
	if index < 0 || holder.DeletionRevision != 0 && canceledIndex < 0 || holder.UID == "" ||
		rivals[index].Deleted.UID == "" {
		return
	}
	if child := rivals[index]; !p.Request.SkipConflicts {
		p.steps[child.Key] = child
		format := "%s; delete that one first to get the one that was deleted in revision %d"
		if child.Overwrites {
			format = "%s, which can get its own content or that of the one that was deleted in revision %d"
		}
		child.setFinalChoice(&Choice{
			Kind: ChoiceName, Revisions: p.listAnswerRevisions(rivals),
			Reason: fmt.Sprintf(format, reasonNameTaken, child.Deleted.DeletionRevision),
		})
	} else {
		child.displace(reasonNameTaken)
		if canceledIndex >= 0 {
			p.steps[child.Key] = rivals[canceledIndex]
		}
	}
}

// addFinalizedData adds a candidate with a choice for the data that a finalizer of another candidate can have deleted.
func (p *Planner) addFinalizedData() {
	if p.Request.OmitsDependents() {
		return
	}
	isSuspect := func(object *graph.Incarnation) bool {
		isCollected := object.IsCascaded && len(object.GetVersionAt(object.DeletionRevision).ListOwners()) > 0
		// Kubernetes itself deletes a volume that its claim has released.
		isCollected = isCollected || object.Ref.Path == kube.PathVolumes &&
			kube.ConvertEntry[corev1.PersistentVolume](object.GetIntactVersion()).Status.Phase == corev1.VolumeReleased
		return object.Ref.IsData() && object.UID != "" && object.DeletionRevision != 0 && object.Next == nil &&
			!isCollected &&
			object.Removal.Restore == graph.RestoreID{}
	}
	dataByNamespace := p.indexPermittedObjects(isSuspect)
	for _, step := range p.candidates {
		if !step.IsReversed() || !step.hasChildrenAdded || step.isOutsideRequest {
			continue
		}
		data := dataByNamespace[step.Ref.Namespace]
		start, _ := slices.BinarySearchFunc(data, step.Deleted.DeletionRevision, compareEndRevision)
		end, _ := slices.BinarySearchFunc(data, findFinalizationEnd(step.Deleted)+1, compareEndRevision)
		for _, object := range data[start:max(start, end)] {
			// An earlier cascade would have deleted the object without that finalizer.
			if object.BaseRevision >= step.Deleted.BaseRevision {
				p.addFinalizedObject(step, object, step.Deleted.Ref.String())
			}
		}
		// The finalizer of an ancestor that stays absent matters only for the object's children and predecessors.
		suspects := slices.Clone(p.Graph.ListIncarnations(step.Key))
		for _, child := range step.Deleted.Children {
			suspects = append(suspects, child.Incarnation)
		}
		for _, object := range suspects {
			if !isSuspect(object) || object.DeletionRevision <= step.Deleted.BaseRevision || !p.isPermitted(object) {
				continue
			}
			ancestor := findFinalizingAncestor(step.Deleted, object.DeletionRevision, maxOwnerDepth)
			if ancestor != nil {
				p.addFinalizedObject(step, object, ancestor.Ref.String())
			}
		}
		p.addFinalizedOriginal(step)
	}
}

// addFinalizedOriginal adds the data that had the step's name at its base revision, if that seems to have been deleted
// separately during the cascade. A finalizer of any present or former ancestor can have caused that deletion, and the
// step's object is then a replacement.
func (p *Planner) addFinalizedOriginal(step *Step) {
	original := p.Graph.FindAt(step.Key, step.Deleted.BaseRevision)
	if !step.Ref.IsData() || original == nil || original.GetLast() == step.Deleted || original.UID == "" ||
		original.Next != nil || original.BaseRevision <= step.Deleted.BaseRevision ||
		original.Removal.Restore != (graph.RestoreID{}) || !p.isPermitted(original) {
		return
	}
	p.addFinalizedObject(step, original, "an ancestor of its replacement")
}

func (p *Planner) addFinalizedObject(step *Step, object *graph.Incarnation, finalizedName string) {
	if planned := p.byObject[object.GetFirst()]; planned != nil {
		planned.mayBeFinalized = true
		// With a parent, a selected object whose name is taken is a choice.
		if len(planned.Parents) == 0 && planned != step && p.isNameTaken(planned) {
			planned.Parents = []*Step{step}
		}
		return
	}
	added := p.AddCandidate(step, object, object.DeletionRevision-1)
	added.mayBeFinalized, added.Choice = true, &Choice{
		Kind: ChoiceFinalizedData, Revisions: []int64{object.DeletionRevision - 1},
		Reason: fmt.Sprintf("it was deleted in revision %d, possibly by a finalizer of %s",
			object.DeletionRevision, finalizedName),
	}
}

// findFinalizingAncestor returns an owner of object, at most maxDepth levels up, that had a pending third-party
// finalizer at revision, or nil.
func findFinalizingAncestor(object *graph.Incarnation, revision int64, maxDepth int) *graph.Incarnation {
	for _, parent := range object.Parents {
		if parent.Relation != graph.Owner || maxDepth == 0 {
			continue
		}
		if isFinalizingAt(parent.Incarnation, revision) {
			return parent.Incarnation
		}
		if ancestor := findFinalizingAncestor(parent.Incarnation, revision, maxDepth-1); ancestor != nil {
			return ancestor
		}
	}
	return nil
}

// isFinalizingAt reports whether object was terminating with a third-party finalizer at revision.
func isFinalizingAt(object *graph.Incarnation, revision int64) bool {
	return object.IsDeletedAt(revision) && revision <= findFinalizationEnd(object)
}

func compareEndRevision(object *graph.Incarnation, revision int64) int {
	return cmp.Compare(object.GetEndRevision(), revision)
}

// isPermitted reports whether the request permits a candidate for object.
func (p *Planner) isPermitted(object *graph.Incarnation) bool {
	return kube.FindEntryExclusion(object.Ref, object.GetLastVersion()) == "" &&
		!p.Request.Filter.ExcludesKey(object.Key) && (!p.Request.Prune || !p.IsNewer(object))
}

// indexPermittedObjects returns the matching objects for which isPermitted, in the order of their deletions.
// Each is under its namespace and under "".
func (p *Planner) indexPermittedObjects(matches func(*graph.Incarnation) bool) map[string][]*graph.Incarnation {
	byNamespace := map[string][]*graph.Incarnation{}
	for _, object := range p.Graph.Incarnations {
		if !matches(object) || !p.isPermitted(object) {
			continue
		}
		for _, namespace := range slices.Compact([]string{"", object.Ref.Namespace}) {
			byNamespace[namespace] = append(byNamespace[namespace], object)
		}
	}
	for _, objects := range byNamespace {
		slices.SortStableFunc(objects,
			func(a, b *graph.Incarnation) int { return compareEndRevision(a, b.GetEndRevision()) })
	}
	return byNamespace
}

// findFinalizationEnd returns the revision in which the terminating object lost its last third-party finalizer, or
// zero if it had none. If it still has one, the result exceeds all revisions.
func findFinalizationEnd(object *graph.Incarnation) int64 {
	endRevision := cmp.Or(object.Removal.Revision, math.MaxInt64-1)
	for _, version := range slices.Backward(object.Versions) {
		if !version.IsTerminating() {
			break
		}
		if version.Object.HasThirdPartyFinalizer() {
			return endRevision
		}
		endRevision = version.ModRevision
	}
	return 0
}

// addUnreadableChildren opens a choice for each undecodable object that may refer to a recreated one. The garbage
// collector has deleted such a dependent, or is about to.
func (p *Planner) addUnreadableChildren() {
	byNamespace := map[string][]*graph.Incarnation{}
	for _, object := range p.Graph.Incarnations {
		if version := object.GetLastVersion(); version.IsKubernetes() && version.Object == nil &&
			kube.FindEntryExclusion(object.Ref, version) == "" {
			for _, namespace := range slices.Compact([]string{"", object.Ref.Namespace}) {
				byNamespace[namespace] = append(byNamespace[namespace], object)
			}
		}
	}
	for _, owner := range p.listSteps() {
		if owner.IsFinal || !owner.IsReversed() || owner.Source.GetObject() == nil || p.isNameTaken(owner) ||
			owner.Ref.HasContent() && !owner.HadDependents {
			continue
		}
		for _, object := range byNamespace[owner.Ref.Namespace] {
			// A version that precedes the owner's creation cannot contain its UID.
			if object.IsRemovedAt(owner.Deleted.BaseRevision) ||
				object.GetLastVersion().ModRevision < owner.Deleted.CreateRevision {
				continue
			}
			if !owner.HadDependents && !owner.CancelsDeletion {
				owner.HadDependents = true
				p.assignUID(owner)
			}
			p.addUnreadableChild(owner, object)
		}
	}
}

func (p *Planner) addUnreadableChild(owner *Step, object *graph.Incarnation) {
	planned := p.steps[object.Key]
	// Few Secrets belong to a ServiceAccount, so a plan names another owner if there is one.
	if planned != nil && owner.NewUID != "" &&
		(planned.PossibleOwner == nil || planned.PossibleOwner.Ref.Path == kube.PathServiceAccounts) {
		planned.PossibleOwner = owner
	}
	if planned != nil && (planned.Incarnation != nil || planned.IsFinal) ||
		p.Request.Filter.MatchesExclusion(object.Key) ||
		p.Request.Prune && p.IsNewer(object) {
		return
	}
	step := &Step{Key: object.Key, Ref: object.Ref, Rule: RuleOmission}
	reason := fmt.Sprintf("the garbage collector may still delete it with %s, but its owners cannot be read", owner.Ref)
	if object.IsRemoved() {
		if p.Request.OmitsDependents() || p.Request.Filter.ExcludesKey(object.Key) {
			return
		}
		reason = fmt.Sprintf("it may have been deleted with %s in revision %d, but its owners cannot be read",
			owner.Ref, object.DeletionRevision)
	}
	if !p.Request.AllowUnchecked {
		step.setFinalChoice(&Choice{Kind: ChoiceUnreadable, Reason: reason})
		p.SetStep(step)
	} else if object.IsRemoved() {
		step.Deleted = object
		step.SetFinalAction(kube.ActionSkip, "%s; undelete it with --raw", reason)
		p.SetStep(step)
	}
}
