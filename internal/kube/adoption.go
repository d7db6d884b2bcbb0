package kube

import (
	"context"
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// listAdoptions sets survivors in owners, and returns a step for each survivor that is neither excluded nor among conflicts.
// If its owner gets a new UID, the garbage collector would delete it even after a restart, which empties its cache.
func (p *Plan) listAdoptions(graph *ownerGraph, steps, owners, conflicts []*Step) (adoptions []*Step) {
	conflictsByKey, plannedByKey, byKey := indexSteps(conflicts), indexSteps(steps), map[string]*Step{}
	for _, owner := range owners {
		for _, object := range graph.listDirectDependents(owner) {
			planned := plannedByKey[object.key]
			isPruned := p.request.Prune && planned != nil && !object.isRebuilt && object.createRevision > p.request.Revision
			if owner.source == nil || object.isTerminating || isPruned {
				continue
			}
			owner.survivors = append(owner.survivors, object)
			if conflictsByKey[object.key] != nil || p.request.Filter.matchesExclusion(object.key) {
				continue
			}
			if object.isRetained && planned != nil && planned.source != nil {
				// An adoption would replace the step that restores the object.
				planned.deletedOwners = append(planned.deletedOwners, owner)
				continue
			}
			step := byKey[object.key]
			if step == nil {
				step = &Step{Key: object.key, Ref: object.ref, source: object.version, readRevision: p.startRevision}
				adoptions, byKey[object.key] = append(adoptions, step), step
			}
			step.adopters = append(step.adopters, owner)
			step.isOptional = object.ref.Path != owner.getRolloutRecordPath()
			if !step.isOptional && (owner.isHeld || object.ref.Path == pathReplicaSets) {
				step.isRolloutRecord, owner.isHeld, owner.rolloutRecords = true, true, append(owner.rolloutRecords, step)
			}
			if owner.Ref.Path == pathCronJobs && isUnfinishedJob(object.version.getObject()) {
				step.isOptional = false // A CronJob does not repeat a run.
			}
		}
	}
	return adoptions
}

func indexSteps(steps []*Step) map[string]*Step {
	byKey := make(map[string]*Step, len(steps))
	for _, step := range steps {
		byKey[step.Key] = step
	}
	return byKey
}

// refuseOwnersWithoutAdoption makes a final conflict of each evaluated owner whose new UID would make the garbage collector
// delete a survivor that the plan does not update, or whose rollout record or interrupted Job is a conflict. It then evaluates the
// other steps without these owners.
func (p *Plan) refuseOwnersWithoutAdoption(ctx context.Context, steps []*Step) error {
	byKey, isRefused := indexSteps(steps), false
	for _, owner := range steps {
		if owner.Action != ActionCreate {
			continue
		}
		if record := owner.findRefusedRecord(byKey); record != nil {
			owner.setAction(ActionConflict, "without %s, it would advance its rollout; resolve the conflict of that object first", record.Ref)
			owner.isFinal, isRefused = true, true
		}
		if owner.refuseCronJobWithoutRun(byKey) {
			owner.isFinal, isRefused = true, true
		}
		for _, object := range owner.survivors {
			if object.isRetained || !slices.ContainsFunc(object.owners, owner.replacesReference) {
				continue
			}
			const effect = "it needs a new UID, so the garbage collector would delete %s"
			if p.request.Filter.matchesExclusion(object.key) {
				owner.setAction(ActionConflict, effect+", which is excluded; omit that exclusion, or remove its owner reference", object.ref)
			} else if step := byKey[object.key]; step != nil && step.Action == ActionConflict {
				owner.setAction(ActionConflict, effect+"; resolve the conflict of that object first", object.ref)
				step.adopters, step.isFinal = nil, true
			} else {
				continue
			}
			owner.isFinal, isRefused = true, true
		}
	}
	if !isRefused {
		return nil
	}
	return p.evaluateAgain(ctx, steps)
}

// evaluateAgain evaluates steps after some of them have become final conflicts.
func (p *Plan) evaluateAgain(ctx context.Context, steps []*Step) error {
	for _, step := range steps {
		step.precedesOwner = false
	}
	return p.evaluateSteps(ctx, steps)
}

// replacesReference reports whether the step recreates the owner in reference with another UID.
func (s *Step) replacesReference(reference metav1.OwnerReference) bool {
	return s.newUID != "" && s.newUID != reference.UID && isSameObject(s.newUID, reference.UID)
}

// adoptRetainedDependent adds the new UIDs of deletedOwners to the result of evaluateWrite.
func (e *evaluation) adoptRetainedDependent(ctx context.Context, step *Step) {
	if step.deletedOwners == nil || step.live.getObject() == nil || step.source.object == nil {
		return
	}
	switch step.Action {
	case ActionUnchanged:
		e.evaluateAdoption(ctx, step, step.deletedOwners, step.live.object)
		step.isOptional = true
	case ActionUpdate:
		merged, err := step.source.object, error(nil)
		if step.value != nil {
			merged, err = Decode(step.Key, step.value)
		}
		if err != nil {
			step.setAction(ActionConflict, "%v", err)
			return
		}
		e.evaluateAdoption(ctx, step, step.deletedOwners, merged)
	}
}

// evaluateAdoption gives the references of object, and the labels of a Job's Pod, the new UIDs of adopters. object has
// the references of the step's live version.
func (e *evaluation) evaluateAdoption(ctx context.Context, step *Step, adopters []*Step, object *Object) {
	if object == nil || object.IsTerminating() {
		return
	}
	replacements, jobs := map[int]types.UID{}, map[int]*Step{}
	for index, reference := range step.live.listOwners() {
		for _, adopter := range adopters {
			written := e.written[adopter.Key]
			// The owner is written in a later batch than a rollout record, whose first evaluation has set precedesOwner.
			if step.isRolloutRecord && isSameObject(adopter.sourceUID, reference.UID) && (step.precedesOwner || written != nil && written.needsDelay()) {
				replacements[index], step.precedesOwner = "", true
				step.addDetail("without its owner reference to %s, which adopts it again", adopter.Ref)
			} else if written != nil && written.replacesReference(reference) {
				replacements[index] = written.newUID
				if step.adopters == nil {
					step.addDetail("gets the new UID of its owner %s", adopter.Ref)
				} else {
					step.addDetail("gets the new UID of %s, without which the garbage collector would delete it", adopter.Ref)
				}
				if written.source.object.isJob() {
					jobs[index] = written
				}
			}
		}
	}
	if len(replacements) == 0 {
		return
	}
	adopted := openDocument(object)
	adopted.replaceOwners(object, replacements)
	if step.Action != ActionUpdate {
		step.Fields = []string{"metadata.ownerReferences"}
	}
	for _, job := range jobs {
		step.restoreJobTracking(job, adopted)
	}
	value, err := adopted.encodeObject()
	if err != nil {
		step.setAction(ActionConflict, "%v", err)
		return
	}
	for index, job := range jobs {
		value = replaceUIDText(value, step.live.listOwners()[index].UID, job.newUID)
	}
	step.Action, step.value = ActionUpdate, value
	e.checkEncryption(ctx, step)
}
