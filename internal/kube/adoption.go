package kube

import (
	"context"

	"k8s.io/apimachinery/pkg/types"
)

// listAdoptions returns a step for each live dependent of one of owners, except the keys of conflicts. If that owner gets
// a new UID, the garbage collector would delete the dependent even after a restart, which empties its cache.
func (p *Plan) listAdoptions(graph *ownerGraph, owners, conflicts []*Step) (adoptions []*Step) {
	isConflict, byKey := map[string]bool{}, map[string]*Step{}
	for _, conflict := range conflicts {
		isConflict[conflict.Key] = true
	}
	for _, owner := range owners {
		for _, object := range graph.listDirectDependents(owner) {
			isPruned := p.request.Prune && !object.isRebuilt && object.createRevision > p.request.Revision
			if owner.source == nil || object.isTerminating || isConflict[object.key] || isPruned || p.request.Filter.ExcludesKey(object.key) {
				continue
			}
			step := byKey[object.key]
			if step == nil {
				step = &Step{Key: object.key, Ref: object.ref, source: object.version, readRevision: p.startRevision}
				adoptions, byKey[object.key] = append(adoptions, step), step
			}
			step.adopters = append(step.adopters, owner)
			step.isOptional = object.ref.Path != owner.getRolloutRecordPath()
		}
	}
	return adoptions
}

// evaluateAdoption gives the live version's references, and the labels of a Job's Pod, the new UIDs of the step's adopters.
func (e *evaluation) evaluateAdoption(ctx context.Context, step *Step) {
	live := step.live.getObject()
	if live == nil || live.IsTerminating() {
		return
	}
	replacements, jobs := map[int]types.UID{}, map[int]*Step{}
	for index, reference := range step.live.listOwners() {
		for _, adopter := range step.adopters {
			written := e.written[adopter.Key]
			if written != nil && written.newUID != "" && written.newUID != reference.UID && isSameObject(written.newUID, reference.UID) {
				replacements[index] = written.newUID
				step.addDetail("gets the new UID of %s, without which the garbage collector would delete it", adopter.Ref)
				if written.source.object.isJob() {
					jobs[index] = written
				}
			}
		}
	}
	if len(replacements) == 0 {
		return
	}
	adopted := openDocument(live)
	adopted.replaceOwners(live, replacements)
	value, err := adopted.encodeObject()
	if err != nil {
		step.setAction(ActionConflict, "%v", err)
		return
	}
	for index, job := range jobs {
		value = replaceUIDText(value, step.live.listOwners()[index].UID, job.newUID)
	}
	step.Action, step.value, step.Fields = ActionUpdate, value, []string{"metadata.ownerReferences"}
	e.checkEncryption(ctx, step)
}
