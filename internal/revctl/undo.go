package revctl

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// formatUndoCommand returns the command that restores the target to its state before firstRevision.
func (a *app) formatUndoCommand(selected *target, firstRevision int64, extraFlags ...string) string {
	command := []string{"revctl"}
	a.connectionFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name == "endpoints" && flag.Changed {
			command = append(command, "--endpoints="+strings.Join(a.connection.listEndpoints(), ","))
		} else if flag.Changed {
			command = append(command, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	arguments := slices.Concat(selected.arguments, []string{"--revision", fmt.Sprint(firstRevision - 1)}, extraFlags)
	if key := arguments[0]; selected.isRawKey && strings.HasPrefix(key, "-") {
		arguments = append(arguments[1:], "--", key)
	}
	return formatCommand(slices.Concat(command, []string{"restore"}, arguments))
}

// formatBytesUndoCommand adds --raw only if the operator gave it: the target may include Kubernetes objects by then.
func (a *app) formatBytesUndoCommand(selected *target, options restoreOptions, report *restoreReport) string {
	var extraFlags []string
	if options.isRaw {
		extraFlags = []string{"--raw"}
	} else if report.countSteps(func(action kube.Action) bool { return action == kube.ActionCreate }) > 0 {
		extraFlags = []string{"--prune"}
	}
	return a.formatUndoCommand(selected, report.Revisions[0], extraFlags...)
}

func (a *app) formatObjectUndoCommand(selected *target, options restoreOptions, plan *kube.Plan, firstRevision int64) string {
	var extraFlags []string
	created := plan.ListSteps(func(action kube.Action) bool { return action == kube.ActionCreate })
	if len(created) > 0 {
		extraFlags = append(extraFlags, "--prune")
	}
	// Only the API server can delete these objects.
	finalized := slices.DeleteFunc(created, func(step *kube.Step) bool { return !step.NeedsFinalization() })
	for _, step := range finalized {
		if step.Key == selected.Keys.Key || step.Ref == kube.GetNamespaceRef(a.store.Prefix, selected.Namespace) {
			return formatCommand(append([]string{"kubectl", "delete"}, listObjectArguments(step.Ref)...))
		}
	}
	if len(finalized) > 0 {
		extraFlags = append(extraFlags, "--skip-conflicts")
	}
	if options.request.ObjectOnly {
		extraFlags = append(extraFlags, "--object-only")
	}
	if options.isRaw {
		extraFlags = append(extraFlags, "--raw")
	}
	return a.formatUndoCommand(selected, firstRevision, extraFlags...)
}
