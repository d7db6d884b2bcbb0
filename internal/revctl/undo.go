package revctl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// formatUndoCommand returns the command that restores the target to its state before the writes of report.
func (a *app) formatUndoCommand(selected *target, options restoreOptions, report *restoreReport, skipsConflicts bool) string {
	command := []string{"revctl"}
	a.connectionFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name == "endpoints" && flag.Changed {
			command = append(command, "--endpoints="+strings.Join(a.connection.listEndpoints(), ","))
		} else if flag.Changed {
			command = append(command, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	arguments := slices.Concat(selected.arguments, []string{"--revision", fmt.Sprint(report.Revisions[0] - 1)})
	if report.countSteps(isCreation) > 0 {
		arguments = append(arguments, "--prune")
	}
	if skipsConflicts {
		arguments = append(arguments, "--skip-conflicts")
	}
	if options.usesBatches {
		arguments = append(arguments, "--in-batches")
	}
	if options.request.ObjectOnly {
		arguments = append(arguments, "--object-only")
	}
	arguments = append(arguments, listRiskArguments(options.request)...)
	// A restore of plain keys does not imply --raw: the target may include Kubernetes objects by the time of the undo.
	if options.isRaw {
		arguments = append(arguments, "--raw")
	}
	if key := arguments[0]; selected.isRawKey && strings.HasPrefix(key, "-") {
		arguments = append(arguments[1:], "--", key)
	}
	return formatCommand(slices.Concat(command, []string{"restore"}, arguments))
}

// formatObjectUndoCommand is formatUndoCommand for a plan that may have created objects that only the API server can delete.
func (a *app) formatObjectUndoCommand(selected *target, options restoreOptions, report *restoreReport, plan *kube.Plan) string {
	finalized := slices.DeleteFunc(plan.ListSteps(isCreation), func(step *kube.Step) bool { return !step.NeedsFinalization() })
	for _, step := range finalized {
		if step.Key == selected.Keys.Key || step.Ref == kube.GetNamespaceRef(a.store.Prefix, selected.Namespace) {
			return formatCommand(append([]string{"kubectl", "delete"}, listObjectArguments(step.Ref)...))
		}
	}
	return a.formatUndoCommand(selected, options, report, len(finalized) > 0)
}

func isCreation(action kube.Action) bool { return action == kube.ActionCreate }
