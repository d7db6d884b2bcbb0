package plan

import (
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// isCancelable reports whether object is live, and --cancel-deletion keeps it. An original takes precedence over its
// replacement, whose deletion must therefore finish.
func isCancelable(g *graph.Graph, object *graph.Incarnation) bool {
	return !object.IsRemoved() && kube.IsCancelable(object.Ref, object.GetLastVersion()) &&
		!slices.ContainsFunc(g.ListIncarnations(object.Key), object.IsReplacementOf)
}

// setSourceOrCancel is SetSource, unless request cancels the deletion of object. The step then writes the live content.
func (s *Step) setSourceOrCancel(g *graph.Graph, request *kube.Request, object *graph.Incarnation, revision int64) {
	live := object.GetLast()
	if !request.CancelDeletion || !isCancelable(g, live) {
		s.SetSource(object, revision)
		return
	}
	s.Ref, s.Incarnation, s.Deleted, s.SourceUID, s.CancelsDeletion = live.Ref, live, live, live.UID, true
	if s.ReadRevision = live.DeletionRevision - 1; live.GetIntactVersion() == nil {
		s.ReadRevision = g.Revision
	}
	s.SetCanceledSource(live.GetLastVersion())
}

// SetCanceledSource makes the source of a step with CancelsDeletion a copy of live without its deletion marks.
func (s *Step) SetCanceledSource(live *kube.Entry) {
	if source, err := kube.CancelDeletion(s.Ref, live, s.Deleted.GetIntactVersion()); err != nil {
		s.SetFinalAction(kube.ActionConflict, "%v", err)
	} else {
		s.Source = source
	}
}

// IsReversed reports whether the step recreates its object, or cancels its deletion.
func (s *Step) IsReversed() bool { return s.IsAbsent() || s.CancelsDeletion }

// IsCanceled reports whether the plan cancels the deletion of object. Only Adapter.Complete may call it.
func (p *Planner) IsCanceled(object *graph.Incarnation) bool {
	step := p.steps[object.Key]
	return step != nil && step.CancelsDeletion
}

// isReversibleChild reports whether rule 3 covers child, whose parent has baseRevision.
func (p *Planner) isReversibleChild(parent, child *graph.Incarnation, baseRevision int64) bool {
	isTerminating := p.Request.CancelDeletion && child.DeletionRevision != 0 && !child.IsRemoved()
	// The order of two deletions that began before the window is unknown, so they count as one cascade.
	if isTerminating && child.GetIntactVersion() == nil && parent.GetIntactVersion() == nil {
		return true
	}
	// An object that a restore has recreated since depends on the deletion of that later incarnation.
	return child.IsCascaded && child.DeletionRevision > baseRevision && child.Next == nil &&
		(child.IsRemoved() || isTerminating)
}

// refuseUnknownCascades makes a conflict of each cancellation whose cascade the history does not show: it began before
// the window, or has content that may be terminating and cannot be decoded.
func (p *Planner) refuseUnknownCascades() {
	if p.Request.AllowUnchecked || p.Request.ObjectOnly {
		return
	}
	for _, step := range p.listSteps() {
		if !step.CancelsDeletion || step.IsFinal {
			continue
		}
		hasUnreadableContent := slices.ContainsFunc(step.Deleted.Children, func(child graph.Link) bool {
			version := child.GetLastVersion()
			return child.Relation == graph.Container && !child.IsRemoved() && version.Object == nil &&
				version.ModRevision > step.Deleted.DeletionRevision && !p.Request.Filter.MatchesExclusion(child.Key)
		})
		switch {
		case hasUnreadableContent:
			step.RefuseUnchecked("without --encryption-config, its terminating objects cannot be recognized")
		case step.IsSelected && step.Deleted.GetIntactVersion() == nil:
			step.RefuseUnchecked("its deletion began before the history window, so what it deleted then needs " +
				"--from-backup or --archive, and is otherwise omitted")
		default:
			continue
		}
		step.IsFinal = true
	}
}

// refuseRunningCollections makes a conflict of each cancellation whose dependents the garbage collector has yet to
// delete or orphan. Its requests in flight would succeed after the cancellation, and no longer count as cascaded.
func (p *Planner) refuseRunningCollections() {
	for _, step := range p.listSteps() {
		if !step.CancelsDeletion || step.IsFinal {
			continue
		}
		finalizers := step.Deleted.GetLastVersion().Object.Metadata.GetFinalizers()
		isOrphaning := slices.Contains(finalizers, metav1.FinalizerOrphanDependents)
		if !isOrphaning && !slices.Contains(finalizers, metav1.FinalizerDeleteDependents) {
			continue
		}
		for _, dependent := range p.Graph.ListLiveDependents(step.Deleted) {
			// The garbage collector cannot resolve the namespaced owner of a cluster-scoped object.
			if (isOrphaning || dependent.DeletionRevision == 0) && (step.Ref.Namespace == "" || dependent.Ref.Namespace != "") {
				step.SetFinalAction(kube.ActionConflict, "the garbage collector has yet to process its dependent %s; "+
					"repeat the command when it has, or remove that owner reference", dependent.Ref)
				break
			}
		}
	}
}
