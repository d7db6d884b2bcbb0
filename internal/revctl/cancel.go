package revctl

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// maxFinalizerObjects is the number of objects that a plan's text names for each finalizer and state.
const maxFinalizerObjects = 3

// finalizerRecord names the objects on which the controller of a finalizer may have acted since their deletion.
type finalizerRecord struct {
	Name string `json:"name"`
	// Pending objects still have the finalizer, and Finished ones have lost it.
	Pending  []string `json:"pending,omitempty"`
	Finished []string `json:"finished,omitempty"`
}

// listFinalizers returns the external finalizers of the deleted objects of planned, ordered by name.
func listFinalizers(planned *apply.Plan) (records []finalizerRecord) {
	byName := map[string]finalizerRecord{}
	for _, step := range slices.Concat(planned.Steps, planned.Omissions) {
		if step.Deleted == nil || step.Deleted.Next != nil {
			continue
		}
		last := kube.ListExternalFinalizers(step.Deleted.GetLastVersion())
		names := slices.Concat(kube.ListExternalFinalizers(step.Deleted.GetIntactVersion()), last)
		for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
			record, object := byName[name], strings.TrimPrefix(step.Ref.Namespace+"/"+step.Ref.String(), "/")
			if record.Name = name; !step.Deleted.IsRemoved() && slices.Contains(last, name) {
				record.Pending = append(record.Pending, object)
			} else {
				record.Finished = append(record.Finished, object)
			}
			byName[name] = record
		}
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		records = append(records, byName[name])
	}
	return records
}

func (r *restoreReport) formatFinalizers() string {
	if len(r.Finalizers) == 0 {
		return ""
	}
	var text strings.Builder
	text.WriteString("These finalizers may have acted, and their effects outside the store remain:\n")
	addLine := func(name, state string, objects []string) {
		if len(objects) == 0 {
			return
		}
		list := strings.Join(objects[:min(len(objects), maxFinalizerObjects)], ", ")
		if len(objects) > maxFinalizerObjects {
			list += fmt.Sprintf(" and %d more", len(objects)-maxFinalizerObjects)
		}
		fmt.Fprintf(&text, "  %s\n", escapeLine(name+" "+state+" "+list))
	}
	for _, record := range r.Finalizers {
		addLine(record.Name, "is pending on", record.Pending)
		addLine(record.Name, "has finished on", record.Finished)
	}
	return text.String()
}

// suspendAndRestore applies an approved plan that cancels the deletion of a Namespace or CRD. Its controller may be
// deleting more, so the request is planned again once that has stopped.
func (a *app) suspendAndRestore(
	ctx context.Context,
	selected *target,
	options restoreOptions,
	approved *apply.Plan,
) error {
	containers := approved.ListCanceledContainers()
	a.printNote("Suspending the deletion, and waiting until its controller has stopped.")
	err := approved.SuspendDeletions(ctx)
	var planned *apply.Plan
	if err == nil {
		planned, err = a.planWithAnswers(ctx, &options.request)
	}
	if err != nil {
		a.printSuspensionNote(containers)
		return fmt.Errorf("suspend the deletion: %w", err)
	}
	options.isSuspended, planned.WaivesProof = true, approved.WaivesProof
	options.isApproved = slices.EqualFunc(listDecisions(approved), listDecisions(planned), func(a, b *plan.Step) bool {
		return a.Key == b.Key && a.Action == b.Action && a.SourceUID == b.SourceUID
	})
	if !options.isApproved {
		a.printNote("Controllers have changed the plan meanwhile.")
	}
	err = a.restoreObjects(ctx, selected, options, planned)
	for _, step := range planned.ListCanceledContainers() {
		if step.WrittenRevision != 0 {
			// A later deletion is not cascaded, so an undelete would omit its object.
			a.printNote("If an object of %[1]s is absent later: revctl restore %[1]s --revision %d",
				step.Ref, step.Deleted.BaseRevision)
			containers = slices.DeleteFunc(containers, func(other *plan.Step) bool { return other.Key == step.Key })
		}
	}
	if err != nil {
		a.printSuspensionNote(containers)
	}
	return err
}

// listDecisions returns the steps that an operator approves or must resolve.
func listDecisions(planned *apply.Plan) []*plan.Step {
	return planned.ListSteps(func(action kube.Action) bool {
		return action != kube.ActionSkip && action != kube.ActionUnchanged
	})
}

func (a *app) printSuspensionNote(containers []*plan.Step) {
	for _, step := range containers {
		a.printNote("The deletion of %[1]s may be suspended: it then neither proceeds nor is canceled. "+
			"The same command continues, and \"kubectl delete %[1]s\" resumes the deletion.", step.Ref)
	}
}

// formatDeletionCommand returns the undo of a plan that has canceled a deletion. Only the API server can begin one.
func formatDeletionCommand(applied *apply.Plan) string {
	roots := slices.DeleteFunc(applied.ListSteps(kube.Action.IsWrite),
		func(step *plan.Step) bool { return !step.IsSelected || len(step.Parents) > 0 || !step.IsReversed() })
	isRoot := map[kube.Ref]bool{}
	for _, step := range roots {
		isRoot[step.Ref] = true
	}
	type flagSet struct {
		namespace string
		isOrphan  bool
	}
	var flagSets []flagSet
	names := map[flagSet][]string{}
	for _, step := range roots {
		if slices.ContainsFunc(step.Ref.ListContainers(), func(container kube.Ref) bool { return isRoot[container] }) {
			continue
		}
		flags := flagSet{step.Ref.Namespace, step.Deleted.OrphansDependents()}
		if names[flags] == nil {
			flagSets = append(flagSets, flags)
		}
		names[flags] = append(names[flags], step.Ref.String())
	}
	commands := make([]string, len(flagSets))
	for index, flags := range flagSets {
		arguments := slices.Concat([]string{"kubectl", "delete"}, names[flags], []string{"--wait=false"})
		if flags.namespace != "" {
			arguments = append(arguments, "-n", flags.namespace)
		}
		if flags.isOrphan {
			arguments = append(arguments, "--cascade=orphan")
		}
		commands[index] = formatCommand(arguments)
	}
	return strings.Join(commands, " && ")
}
