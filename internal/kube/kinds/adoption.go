package kinds

import (
	"context"

	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// AdoptRetainedDependent adds the new UIDs of DeletedOwners to the result of evaluateWrite.
func (e *Evaluation) AdoptRetainedDependent(ctx context.Context, step *plan.Step) {
	if step.DeletedOwners == nil || step.Live.GetObject() == nil || step.Source.Object == nil {
		return
	}
	switch step.Action {
	case kube.ActionUnchanged:
		e.EvaluateAdoption(ctx, step, step.DeletedOwners, step.Live.Object)
		step.IsOptional = true
	case kube.ActionUpdate:
		merged, err := step.Source.Object, error(nil)
		if step.Value != nil {
			merged, err = kube.Decode(step.Key, step.Value)
		}
		if err != nil {
			step.SetAction(kube.ActionConflict, "%v", err)
			return
		}
		e.EvaluateAdoption(ctx, step, step.DeletedOwners, merged)
	}
}

// EvaluateAdoption gives the references of object, and the labels of a Job's Pod, the new UIDs of adopters. object has
// the references of the step's live version.
func (e *Evaluation) EvaluateAdoption(
	ctx context.Context,
	step *plan.Step,
	adopters []*plan.Step,
	object *kube.Object,
) {
	if object == nil || object.IsTerminating() {
		return
	}
	replacements, jobs := map[int]types.UID{}, map[int]*plan.Step{}
	for index, reference := range step.Live.ListOwners() {
		for _, adopter := range adopters {
			written := e.Written[adopter.Key]
			// The owner is written in a later batch than a rollout record, whose first evaluation has set
			// PrecedesOwner.
			if step.IsRolloutRecord && kube.IsSameObject(adopter.SourceUID, reference.UID) &&
				(step.PrecedesOwner || written != nil && written.NeedsDelay()) {
				replacements[index], step.PrecedesOwner = "", true
				step.AddDetail("without its owner reference to %s, which adopts it again", adopter.Ref)
			} else if written != nil &&
				written.ReplacesReference(reference) {
				replacements[index] = written.NewUID
				if step.Adopters == nil {
					step.AddDetail("gets the new UID of its owner %s", adopter.Ref)
				} else {
					step.AddDetail("gets the new UID of %s, without which the garbage collector would delete it",
						adopter.Ref)
				}
				if written.Source.Object.IsJob() {
					jobs[index] = written
				}
			}
		}
	}
	if len(replacements) == 0 {
		return
	}
	adopted := kube.OpenDocument(object)
	adopted.ReplaceOwners(object, replacements)
	if step.Action != kube.ActionUpdate {
		step.Fields = []string{"metadata.ownerReferences"}
	}
	for _, job := range jobs {
		restoreJobTracking(step, job, adopted)
	}
	value, err := adopted.EncodeObject()
	if err != nil {
		step.SetAction(kube.ActionConflict, "%v", err)
		return
	}
	for index, job := range jobs {
		value = kube.ReplaceUIDText(value, step.Live.ListOwners()[index].UID, job.NewUID)
	}
	step.Action, step.Value = kube.ActionUpdate, value
	e.CheckEncryption(ctx, step)
}
