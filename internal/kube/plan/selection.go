package plan

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// SelectSteps applies rules 1 and 2, and adds the objects that the request includes. The result is ordered by key
// within each of these two groups.
func SelectSteps(g *graph.Graph, request kube.Request) (steps []*Step) {
	for _, key := range slices.Sorted(maps.Keys(g.SelectedKeys)) {
		if _, isIncluded := request.Includes[key]; isIncluded {
			continue
		}
		step := &Step{
			Key:        key,
			IsSelected: true,
			IsNamed:    request.Selection.IsSingleKey() && key == request.Selection.Keys.Key,
		}
		selectObject := step.selectAtRevision
		if request.Undelete {
			selectObject = step.selectLastDeleted
		} else if request.LastReverted != 0 {
			selectObject = step.selectReverted
		}
		if !selectObject(g, request) {
			continue
		}
		if request.Filter.HasSelector() {
			step.LabelMatch.AddVersion(&request.Filter, request.Selection,
				cmp.Or(step.Source, step.Incarnation.GetLastVersion()))
			step.LabelMatch.AddVersion(&request.Filter, request.Selection, g.FindLive(key).GetLastVersion())
			// For a named Namespace or CRD, the selector applies to its content.
			if !step.LabelMatch.MayMatch() && (!step.IsNamed || !step.Ref.HasContent()) {
				continue
			}
			step.ReplacesLive = step.ReplacesLive && step.LabelMatch.MayMatch()
		}
		steps = append(steps, step)
	}
	mergeSources(g, request, steps)
	for _, key := range slices.Sorted(maps.Keys(request.Includes)) {
		steps = append(steps, newIncludedStep(g, request, key))
	}
	return omitRecreatedChildren(g, steps)
}

// selectLastDeleted applies rule 1.
func (s *Step) selectLastDeleted(g *graph.Graph, request kube.Request) (isSelected bool) {
	s.Rule = RuleUndelete
	live, maxRevision := g.FindLive(s.Key), cmp.Or(g.BackupRevision, g.Revision)
	isCanceled := request.CancelDeletion && live != nil && live.DeletionRevision >= request.Revision &&
		isCancelable(g, live)
	if live != nil && !s.IsNamed && !isCanceled && s.refuseUnfinishedDeletion(live, request) {
		return true
	}
	objects := g.ListIncarnations(s.Key)
	if live.HasCanceledDeletion() {
		objects = nil // That was the last deletion of the name.
	}
	for _, object := range slices.Backward(objects) {
		if !isCanceled &&
			(!object.IsRemoved() || object.Removal.Revision < request.Revision || object.CreateRevision > maxRevision) {
			continue
		}
		if index := slices.IndexFunc(objects, object.IsReplacementOf); index >= 0 {
			object = objects[index]
		}
		// A backup selects all content of a named Namespace or CRD. If that is deleted, only its cascade is reversed.
		precedesTarget := request.Selection.IsSingleKey() && !s.IsNamed &&
			slices.ContainsFunc(object.Parents, func(parent graph.Link) bool {
				return parent.Key == request.Selection.Keys.Key && parent.DeletionRevision > object.DeletionRevision
			})
		if precedesTarget && request.Revision == 0 || !s.IsNamed && precedesRequest(object, request) {
			return false
		}
		// Controllers record a cascade in the objects that remain.
		revision := object.BaseRevision
		if object.UID == "" {
			revision = object.DeletionRevision - 1
		}
		s.setSourceOrCancel(g, &request, object, min(revision, maxRevision))
		// If a restore has recreated the object, it may have been interrupted before the children.
		s.Deleted = cmp.Or(s.Deleted, object)
		// A revocation has the same history as a "kubectl delete -f" that reaches the Secret before its Namespace.
		if precedesTarget && object.Ref.Path == kube.PathSecrets && !object.IsCascaded {
			s.Choice = &Choice{
				Kind: ChoiceRevokedSecret, Revisions: []int64{s.ReadRevision},
				Reason: fmt.Sprintf("it was deleted in revision %d, before its Namespace, possibly to revoke it",
					object.DeletionRevision),
			}
		}
		return true
	}
	if s.IsNamed && live != nil {
		s.SetSource(live, g.Revision)
	}
	return s.IsNamed
}

// precedesRequest reports whether the deletion of object began before the period of an undelete, or its cascade before
// the revisions of a revert. Only its end, if anything, is then among the requested changes.
func precedesRequest(object *graph.Incarnation, request kube.Request) bool {
	if request.Undelete {
		return object.IsDeletedAt(request.Revision - 1)
	}
	return request.LastReverted != 0 && object.DeletionRevision != 0 && object.BaseRevision < request.Revision &&
		object.Removal.Restore == graph.RestoreID{}
}

// refuseUnfinishedDeletion marks a conflict if an undelete would recreate live once it is gone.
func (s *Step) refuseUnfinishedDeletion(live *graph.Incarnation, request kube.Request) (isRefused bool) {
	version := live.GetLastVersion()
	s.Ref = live.Ref
	switch controller := version.GetController(); {
	case !version.IsKubernetes() || kube.FindEntryExclusion(live.Ref, version) != "":
	case version.IsTerminating():
		// The data of a Pod counts only if the plan recreates that Pod, which addLiveDependents decides.
		if live.DeletionRevision >= request.Revision && (controller == nil || controller.Kind != "Pod") {
			s.RefuseTerminating()
		}
	case version.Object == nil && version.Version > 1 && live.Ref.Path == kube.PathClaims && !request.AllowUnchecked:
		// Any other object can still be undeleted when its deletion has finished, but a claim can lose its volume.
		s.RefuseUnchecked("it has been updated and may be terminating: " + version.DecodeErr.Error())
	}
	s.IsFinal = s.Action == kube.ActionConflict
	return s.IsFinal
}

// selectAtRevision applies rule 2. The step of a key that was absent has no source.
func (s *Step) selectAtRevision(g *graph.Graph, request kube.Request) (isSelected bool) {
	s.Rule, s.ReplacesLive, s.ReadRevision = RuleRestore, true, request.Revision
	if objects := g.ListIncarnations(s.Key); len(objects) > 0 && !s.IsNamed {
		for _, container := range objects[0].Ref.ListContainers() {
			s.ReadRevision = min(s.ReadRevision, g.GetIntactRevision(container.GetKey(), request.Revision))
		}
	}
	// An object whose deletion preceded that of its Namespace or CRD is absent once that deletion has finished.
	object := g.FindLastCreated(s.Key, s.ReadRevision)
	if object != nil && (!object.IsDeletedAt(s.ReadRevision) || !object.IsRemovedAt(request.Revision)) {
		s.SetSource(object, s.ReadRevision)
		// A repetition covers the children that the revision alone does not select: the content of a Namespace or CRD,
		// and those of an object that was terminating.
		if last := object.GetLast(); s.Deleted == nil && last != object &&
			(s.Ref.HasContent() || last.Previous.IsDeletedAt(request.Revision)) {
			s.Deleted = last.Previous
		}
	}
	return s.IsNamed || g.SelectedKeys[s.Key] > s.ReadRevision
}

// omitRecreatedChildren removes each step without a source whose live object is not newer, because rule 3 recreates it
// for the object of another step. The scan reads the cascades of only those objects.
func omitRecreatedChildren(g *graph.Graph, steps []*Step) []*Step {
	isRestored := map[*graph.Incarnation]bool{}
	for _, step := range steps {
		if step.Incarnation != nil && step.Incarnation.IsRemoved() {
			isRestored[step.Incarnation] = true
		}
	}
	return slices.DeleteFunc(steps, func(step *Step) bool {
		live := g.FindLive(step.Key)
		if live == nil || step.Incarnation != nil || step.IsFinal || !step.RestoresRevision() {
			return false
		}
		for earlier := live.Previous; earlier != nil; earlier = earlier.Previous {
			if earlier.CreateRevision <= step.ReadRevision && earlier.IsCascadeRunningAt(step.ReadRevision, isRestored) {
				return true
			}
		}
		return false
	})
}

func newIncludedStep(g *graph.Graph, request kube.Request, key string) *Step {
	revision := request.Includes[key]
	step := &Step{
		Key:           key,
		Rule:          RuleChoice,
		IsSelected:    true,
		ReplacesLive:  true,
		MayLoseOwners: true,
		isIncluded:    true,
	}
	object := g.FindAt(key, revision)
	if object == nil {
		step.SetFinalAction(kube.ActionConflict, "it did not exist at revision %d, which --include names", revision)
		return step
	}
	step.setSourceOrCancel(g, &request, object, revision)
	// An undelete leaves live objects as they are, also if the command is repeated.
	step.ReplacesLive = !request.Undelete || step.IsAbsent()
	// As in rule 1, the repetition covers the children, and so gives them the same base revision.
	if request.Undelete && step.Deleted == nil && !object.GetLast().HasCanceledDeletion() {
		step.Deleted = object.GetLast().Previous
	}
	return step
}
