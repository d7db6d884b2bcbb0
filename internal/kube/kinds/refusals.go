package kinds

import (
	"cmp"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// RefuseIncompleteOwners keeps --skip-conflicts and exclusions from writing an evaluated step without an object that it
// needs, by making it a final conflict. If it has done so, the other steps must be evaluated again.
func RefuseIncompleteOwners(steps []*plan.Step, filter *kube.Filter) (isRefused bool) {
	byKey, refusedClaims := plan.IndexSteps(steps), map[string][]*plan.Step{}
	for _, step := range steps {
		if step.Action == kube.ActionConflict && step.Ref.Path == kube.PathClaims &&
			(step.Live == nil || step.Live.IsTerminating()) {
			refusedClaims[trimOrdinal(step.Key)] = append(refusedClaims[trimOrdinal(step.Key)], step)
		}
	}
	for _, owner := range steps {
		if owner.Action != kube.ActionCreate && owner.Action != kube.ActionUpdate {
			continue
		}
		if owner.Action == kube.ActionCreate {
			refuseWorkloadWithoutRecord(owner)
			refuseCronJobWithoutRun(owner, byKey)
			refuseOwnerWithoutAdoption(owner, byKey, filter)
		}
		refuseStatefulSetWithoutClaim(owner, refusedClaims)
		if owner.Action == kube.ActionConflict {
			owner.IsFinal, isRefused = true, true
		}
	}
	return isRefused
}

// OmitUnneededOwners leaves an intermediate owner to its controller if --skip-conflicts omits all dependents for which it
// would be recreated. If it has done so, the other steps must be evaluated again.
func OmitUnneededOwners(steps []*plan.Step) (isOmitted bool) {
	byKey := plan.IndexSteps(steps)
	mayBeWritten := func(dependent *plan.Step) bool {
		step := cmp.Or(byKey[dependent.Key], dependent)
		isOmittedOwner := step.IsFinal && step.Action == kube.ActionSkip && len(step.RecreatedDependents) > 0
		return step.Action != kube.ActionConflict && !isOmittedOwner
	}
	for _, owner := range steps {
		if owner.Action != kube.ActionCreate || len(owner.RecreatedDependents) == 0 ||
			slices.ContainsFunc(owner.RecreatedDependents, mayBeWritten) {
			continue
		}
		for _, dependent := range owner.RecreatedDependents {
			dependent.IsFinal = true // Without its owner, another evaluation would replace the conflict with a skip.
		}
		owner.SetFinalAction(kube.ActionSkip, "left to its controller, because its dependent %s is not written",
			owner.RecreatedDependents[0].Ref)
		isOmitted = true
	}
	return isOmitted
}

// refuseOwnerWithoutAdoption marks a conflict if the new UID of owner would make the garbage collector delete a
// survivor.
func refuseOwnerWithoutAdoption(owner *plan.Step, byKey map[string]*plan.Step, filter *kube.Filter) {
	const effect = "it needs a new UID, so the garbage collector would delete %s"
	for _, object := range owner.Survivors {
		if object.IsRetained || !slices.ContainsFunc(object.GetLastVersion().ListOwners(), owner.ReplacesReference) {
			continue
		}
		if filter.MatchesExclusion(object.Key) {
			owner.SetAction(kube.ActionConflict,
				effect+", which is excluded; omit that exclusion, or remove its owner reference", object.Ref)
		} else if step := byKey[object.Key]; step != nil && step.Action == kube.ActionConflict {
			owner.SetAction(kube.ActionConflict, effect+"; resolve the conflict of that object first", object.Ref)
			step.Adopters, step.IsFinal = nil, true
		}
	}
}

func refuseWorkloadWithoutRecord(workload *plan.Step) {
	for _, record := range workload.RolloutRecords {
		if record.Action == kube.ActionConflict && workload.IsHeld {
			workload.SetAction(kube.ActionConflict,
				"without %s, it would advance its rollout; resolve the conflict of that object first", record.Ref)
			record.IsFinal = true
		}
	}
}

// refuseCronJobWithoutRun marks a conflict if cronJob is recreated without one of its unfinished Jobs, because it does
// not repeat a run.
func refuseCronJobWithoutRun(cronJob *plan.Step, byKey map[string]*plan.Step) {
	if cronJob.Ref.Path != kube.PathCronJobs {
		return
	}
	for _, job := range cronJob.InterruptedJobs {
		if job.Action == kube.ActionConflict {
			cronJob.SetAction(kube.ActionConflict,
				"it would not repeat the run of %s; resolve that conflict, or exclude the Job", job.Ref)
			job.IsFinal = true
		}
	}
	for _, object := range cronJob.Survivors {
		if job := byKey[object.Key]; job != nil && job.Adopters != nil && !job.IsOptional &&
			(job.Live == nil || job.Live.IsTerminating()) {
			cronJob.SetAction(kube.ActionConflict, "%s was deleted while the plan was made; repeat the command",
				job.Ref)
		}
	}
}

// refuseStatefulSetWithoutClaim marks a conflict if the controller would replace one of refusedClaims, whose keys are
// results of trimOrdinal, with an empty claim.
func refuseStatefulSetWithoutClaim(set *plan.Step, refusedClaims map[string][]*plan.Step) {
	if set.Ref.Path != kube.PathStatefulSets {
		return
	}
	for _, prefix := range listClaimPrefixes(set.Ref, set.Source) {
		for _, claim := range refusedClaims[prefix.GetKey()] {
			if set.Live == nil || isAddedOrdinal(claim.Ref.Name[len(prefix.Name):], set.Source, set.Live) {
				set.SetAction(kube.ActionConflict,
					"it would replace %s with an empty claim; resolve that conflict, or exclude the claim", claim.Ref)
				claim.IsFinal = true
			}
		}
	}
}
