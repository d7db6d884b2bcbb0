package apply

import (
	"context"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/kinds"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

func (p *Plan) evaluateSteps(ctx context.Context, allSteps []*plan.Step) error {
	steps := slices.DeleteFunc(slices.Clone(allSteps), func(step *plan.Step) bool { return step.IsFinal })
	slices.SortFunc(steps, func(a, b *plan.Step) int { return a.EvaluationIndex - b.EvaluationIndex })
	e := p.newEvaluation()
	p.reservations = e.Reservations
	e.Err = p.readLiveVersions(ctx, steps)
	for _, step := range steps {
		e.live[step.Key] = step.Live
		if step.Source != nil && step.Live.GetObject() != nil && step.Live.Object.IsJob() {
			e.restoredJobs[step.Live.Object.Metadata.GetUID()] = step.Live
		}
		if step.Source == nil && step.Live != nil {
			step.Ref = p.store.IdentifyKey(step.Key, step.Live.Object)
		}
	}
	if e.Err == nil {
		e.Err = e.updateDependents(ctx, allSteps)
	}
	for index := 0; index < len(steps) && e.Err == nil; index++ {
		step := steps[index]
		step.Action, step.Details, step.Value, step.Guards = kube.ActionUnchanged, nil, nil, map[string]int64{}
		step.AllocationRevision = 0
		if step.SelectorService != nil {
			e.EvaluateSelectorCleanup(ctx, step)
			continue
		}
		if step.Source == nil {
			e.evaluateRemoval(ctx, step)
			e.CheckMerge(ctx, step)
			e.ReserveAllocations(ctx, step)
			continue
		}
		if step.Adopters != nil {
			e.EvaluateAdoption(ctx, step, step.Adopters, step.Live.GetObject())
			continue
		}
		if step.CancelsDeletion {
			e.evaluateCancellation(ctx, step)
		} else {
			e.evaluateWrite(ctx, step)
		}
		if step.Action.IsWrite() {
			e.Written[step.Key] = step
		}
		e.AdoptRetainedDependent(ctx, step)
	}
	e.MoveReservedEdits(steps)
	e.EncodeBitmaps()
	return e.Err
}

// evaluateRemoval handles a key that did not exist at the source revision.
func (e *evaluation) evaluateRemoval(ctx context.Context, step *plan.Step) {
	if step.Live == nil {
		return
	}
	switch reason := e.FindLiveExclusion(ctx, step.Ref, step.Live); {
	case reason != "":
		step.SetAction(kube.ActionSkip, "%s", reason)
		return
	case !e.request.Prune && step.Ref.HasContent():
		step.SetAction(kube.ActionSkip, "created after revision %d; \"revctl history\" shows when it existed",
			step.ReadRevision)
		return
	case e.request.Filter.Release != nil && kube.IsKeptByHelm(step.Live.Object):
		step.SetAction(kube.ActionSkip, "its helm.sh/resource-policy is keep")
		return
	case !e.request.Prune:
		step.SetAction(kube.ActionSkip, "created after revision %d; --prune deletes it", step.ReadRevision)
		return
	case step.CountingJob != nil && step.CountingJob.Action == kube.ActionCreate && step.CountingJob.Guards[step.Key] != 0:
		step.SetAction(kube.ActionSkip, "the recreated %s adopts it and counts its result", step.CountingJob.Ref)
		return
	case e.awaitsAdoption(step):
		step.SetAction(kube.ActionSkip, "its Job adopts it and counts its result")
		return
	case e.refuseUndecodable(step, step.Live):
	case kube.NeedsFinalization(step.Ref, step.Live.Object):
		step.SetAction(kube.ActionConflict, "deleting it here would bypass its finalizers; use kubectl delete")
	case e.refuseUncheckedDeletion(step):
	default:
		step.SetAction(kube.ActionDelete, "created after revision %d", step.ReadRevision)
	}
	if step.Live.Object != nil {
		e.dependents.checkDeletion(step, e.request.AllowUnchecked)
		e.checkImplicitDependents(ctx, step)
	}
}

// awaitsAdoption reports whether the live object of step is a finished Pod that a restored Job is about to count.
func (e *evaluation) awaitsAdoption(step *plan.Step) bool {
	return step.Ref.Path == kube.PathPods && kinds.IsUncountedOrphan(step.Live, e.restoredJobs)
}

// refuseUncheckedDeletion marks a conflict if the live version is an object whose finalizers and UID cannot be read.
func (e *evaluation) refuseUncheckedDeletion(step *plan.Step) (isRefused bool) {
	isRefused = step.Live.IsKubernetes() && step.Live.Object == nil && !e.request.AllowUnchecked &&
		!e.isAsRestored(step)
	if isRefused {
		step.RefuseUnchecked(
			"its deletion could bypass finalizers or extend to older objects: " + step.Live.DecodeErr.Error())
	}
	return isRefused
}

// refuseUndecodable marks a conflict if the rules cannot be checked for version. A Namespace or CRD is never copied
// unseen, because its last version is terminating.
func (e *evaluation) refuseUndecodable(step *plan.Step, version *kube.Entry) (isRefused bool) {
	if step.LabelMatch.IsUnreadable && version.IsKubernetes() && version.Object == nil {
		step.SetAction(kube.ActionConflict, "its labels cannot be read: %v; --exclude omits it", version.DecodeErr)
		return true
	}
	if !version.IsKubernetes() || version.Object != nil || e.request.CopyUndecodable && !step.Ref.HasContent() {
		return false
	}
	step.SetAction(kube.ActionConflict, "%v; --raw restores it byte for byte", version.DecodeErr)
	if step.Ref.HasContent() {
		step.SetAction(kube.ActionConflict, "%v; restore its key with --raw to a revision before its deletion began",
			version.DecodeErr)
	}
	return true
}

func (e *evaluation) evaluateWrite(ctx context.Context, step *plan.Step) {
	source, live := step.Source.Object, step.Live.GetObject()
	keepsLive := !step.ReplacesLive
	step.RestoresStatus = !keepsLive && e.ShouldRestoreStatus(ctx, step)
	step.HasLiveSelector = step.Ref.Path == kube.PathEndpoints && live != nil &&
		kinds.HasSelector(e.GetLive(ctx, step.Ref.ReplacePath(kube.PathServices).GetKey()))
	switch {
	case step.Live.IsTerminating():
		step.RefuseTerminating()
	case source != nil && live != nil && !kube.IsSameObject(source.Metadata.GetUID(), live.Metadata.GetUID()):
		action := kube.ActionConflict
		if keepsLive {
			action = kube.ActionSkip
		}
		// After that deletion, an undelete would recreate the other object.
		step.SetAction(action,
			"the name now belongs to another object (a different UID); delete that one, then use restore --revision %d",
			step.ReadRevision)
		if !e.request.OverwriteRecreated && kinds.CanOverwrite(step.Ref) {
			step.AddDetail("or restore with --overwrite-recreated")
		}
		if action == kube.ActionConflict && e.FindLiveExclusion(ctx, step.Ref, step.Live) == kube.ReasonSelector {
			step.AddDetail("first remove the selector of its Service, or restore that with --exclude %s", step.Ref)
		}
	case step.Live != nil && keepsLive:
	case step.Live.IsEquivalent(step.Source) && !step.RestoresStatus:
		e.CheckOrdinaryStatus(ctx, step)
	case e.refuseUndecodable(step, step.Source) || e.refuseUndecodable(step, step.Live):
	case live != nil && source == nil && !step.Source.IsKubernetes():
		step.SetAction(kube.ActionConflict, "the old value is not a Kubernetes object")
	default:
		if step.Action = kube.ActionCreate; step.Live != nil {
			step.Action = kube.ActionUpdate
		}
		e.checkLease(ctx, step)
		e.CheckMerge(ctx, step)
		for _, check := range []func(context.Context, *plan.Step){
			e.CheckAPICreate,
			e.CheckCredential, e.checkObject, e.CheckOverwrite, e.CheckRolloutRecord, e.CheckUnknownProgress, e.checkContainers, e.CheckAPIVersion,
			e.CheckOrdinaryStatus, e.CheckResource, e.CheckSelectorObjects, e.CheckEncryption, e.RebindVolume, e.ReserveAllocations,
		} {
			if step.Action.IsWrite() && step.Source.IsKubernetes() {
				check(ctx, step)
			}
		}
	}
}

// checkObject computes the value to write.
func (e *evaluation) checkObject(ctx context.Context, step *plan.Step) {
	source, live := step.Source.Object, step.Live.GetObject()
	var err error
	switch {
	case source == nil:
		step.AddDetail("copied byte for byte: %v", step.Source.DecodeErr)
	case step.RestoresStatus:
		step.Value, err = kube.MergeWithLive(source, live, true)
		if merged, err := kube.Decode(step.Key, step.Value); err == nil {
			step.Fields = kube.DescribeChange(live, merged).Fields
		}
	case live != nil && (step.Overwrites || step.IsSourceEdited) && step.Merged == nil:
		step.Value, err = source.Value, step.MergeErr // No revision has this value.
	case live != nil:
		step.Value, err = step.Merged, step.MergeErr
	default:
		step.Value, err = e.RecreateObject(ctx, step)
	}
	if err != nil {
		step.SetAction(kube.ActionConflict, "%v", err)
	}
	if step.CascadeOwner != nil && step.Action.IsWrite() && step.IsLatestExpired() {
		step.AddDetail("possibly deleted with %s, before the window", step.CascadeOwner.Ref)
	} else if step.CascadeOwner != nil && step.Action.IsWrite() {
		step.AddDetail("deleted with %s", step.CascadeOwner.Ref)
	}
	if step.IsSelected && step.Action == kube.ActionCreate && step.IsLatestExpired() && step.Source.Object != nil &&
		len(step.Parents) == 0 {
		step.AddDetail("its deletion has left the window, so the children that it got after revision %d are unknown",
			step.Deleted.Removal.Revision-1)
	}
	if !e.request.Undelete && step.ReadRevision < e.request.Revision && (step.IsNamed || step.Ref.HasContent()) {
		step.AddDetail("terminating at revision %d, and last intact at revision %d", e.request.Revision,
			step.ReadRevision)
	}
}

func (e *evaluation) checkContainers(ctx context.Context, step *plan.Step) {
	for _, container := range step.Ref.ListContainers() {
		switch version := e.GetResult(ctx, container.GetKey()); {
		case version == nil:
			step.SetAction(kube.ActionConflict, "%s does not exist; undelete it first", container)
		case version.IsTerminating():
			step.SetAction(kube.ActionConflict, "%s is terminating; wait until it is gone, then undelete it, "+
				"or give it to revctl undelete --cancel-deletion", container)
		default:
			step.Guards[container.GetKey()] = e.GetLive(ctx, container.GetKey()).GetModRevision()
		}
	}
}
