package kinds

import (
	"context"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// findStalledController returns a live workload that has lost a Pod to the deletion of namespace, or nil. Its
// controller takes the refusal of a replacement for a success, and waits at least 5 minutes for that Pod.
func findStalledController(namespace *graph.Incarnation) *graph.Incarnation {
	for _, pod := range namespace.Children {
		if pod.Relation != graph.Container || pod.Ref.Path != kube.PathPods ||
			pod.DeletionRevision <= namespace.DeletionRevision {
			continue
		}
		for _, parent := range pod.Parents {
			isCounting := slices.Contains(plan.PodOwnerResources, parent.Ref.Path) ||
				parent.Ref.Path == kube.PathDaemonSets
			if parent.Relation == graph.Owner && !parent.IsRemoved() && isCounting {
				return parent.Incarnation
			}
		}
	}
	return nil
}

// EvaluateCancellation sets the action and the value of a step with CancelsDeletion.
func (e *Evaluation) EvaluateCancellation(ctx context.Context, step *plan.Step) {
	if step.Live.GetUID() != step.SourceUID || !step.Live.IsTerminating() {
		step.SetAction(kube.ActionConflict, "its deletion has ended since planning began; repeat the command")
		return
	}
	step.Action, step.Details, step.Fields = kube.ActionUpdate, []string{"cancels its deletion"}, nil
	step.SetCanceledSource(step.Live)
	if owners := e.checkOwners(ctx, step); step.Action.IsWrite() {
		step.EditValue(func(canceled *kube.Document) { canceled.ReplaceOwners(step.Source.Object, owners) })
	}
	if !step.Action.IsWrite() {
		return
	}
	if slices.Contains(kube.TokenResources, step.Ref.Path) {
		step.AddDetail("its unexpired tokens stay valid")
	}
	// The garbage collector never resets its flag for an object that is being deleted.
	if len(step.Source.ListOwners()) > 0 {
		step.AddDetail("restart kube-controller-manager, whose garbage collector no longer deletes it with its owner")
	}
	if controller := findStalledController(step.Deleted); controller != nil {
		step.AddDetail("restart kube-controller-manager, which still awaits the Pods that were refused to %s",
			controller.Ref)
	}
	if step.Deleted.OrphansDependents() {
		step.AddDetail("the dependents that it has orphaned do not get their references back")
	}
	if e.CheckCredential(ctx, step); step.Action.IsWrite() && step.Ref.Path == kube.PathVolumes {
		e.checkReclaimPolicy(ctx, step)
	}
}
