package kinds

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// maxRetainedFields is the number of retained fields that a step names.
const maxRetainedFields = 3

// CheckMerge refuses a write that would discard a change which the request retains.
func (*Evaluation) CheckMerge(_ context.Context, step *plan.Step) {
	if step.MergedLive == nil || !step.Action.IsWrite() {
		return
	}
	reasons := []string{step.MergeRefusal}
	for _, conflict := range step.MergeConflicts {
		switch {
		case conflict.Path[0] == "status" && !step.RestoresStatus:
		case conflict.HoldsKeptField:
			reasons = append(reasons, fmt.Sprintf("%s can only be kept as a whole", conflict.Path))
		default:
			reasons = append(reasons, fmt.Sprintf("%s has been changed again", conflict.Path))
		}
	}
	switch reasons = slices.DeleteFunc(reasons, func(reason string) bool { return reason == "" }); {
	case !IsUnchangedSince(step, step.Live, step.MergedLive):
		step.SetAction(kube.ActionConflict, "it was modified while the plan was made; repeat the command")
	case step.MergeRefusal != "":
		step.SetAction(kube.ActionConflict, "%s", step.MergeRefusal)
	case len(reasons) > 0:
		step.SetAction(kube.ActionConflict, "%s; --keep FIELD leaves a live value", strings.Join(reasons, "; "))
	case step.IsSourceEdited:
		checkMergedObject(step)
	}
}

// checkMergedObject refuses the known ways in which the parts of two valid versions form an invalid one.
func checkMergedObject(step *plan.Step) {
	// The API server has accepted the live version, which may have fields that the linked libraries do not know.
	accepted := listInconsistencies(step.Ref, step.MergedLive)
	reasons := slices.DeleteFunc(listInconsistencies(step.Ref, step.Source),
		func(reason string) bool { return slices.Contains(accepted, reason) })
	if len(reasons) > 0 {
		step.SetAction(kube.ActionConflict, "with the retained fields, %s; change it through the API", reasons[0])
	} else if fields := step.RetainedFields; len(fields) > maxRetainedFields {
		step.AddDetail("keeps %s and %d more unchanged", strings.Join(fields[:maxRetainedFields], ", "),
			len(fields)-maxRetainedFields)
	} else if len(fields) > 0 {
		step.AddDetail("keeps %s unchanged", strings.Join(fields, ", "))
	}
}

// CheckKeptFields fails if a pattern names no field, although steps would update or delete an object, because a mistyped field
// would protect nothing.
func CheckKeptFields(patterns []kube.FieldPattern, steps []*plan.Step) error {
	isUpdate := func(step *plan.Step) bool {
		return step.Action == kube.ActionUpdate || step.Action == kube.ActionDelete || len(step.MergeConflicts) > 0
	}
	for _, pattern := range patterns {
		isMatched := func(step *plan.Step) bool { return slices.Contains(step.MatchedPatterns, pattern) }
		if slices.ContainsFunc(steps, isUpdate) && !slices.ContainsFunc(steps, isMatched) {
			return fmt.Errorf("--keep %q is a field of none of the changed objects; without --keep, --dry-run lists "+
				"the fields that change", pattern)
		}
	}
	return nil
}
