package revctl

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// formatUndoCommand returns the command that reverts exactly the writes of report. selected is the target of a restore of
// bytes, with which --raw copies bytes again, and otherwise has no arguments.
func (a *app) formatUndoCommand(selected *target, options restoreOptions, report *restoreReport, skipsConflicts bool) string {
	command := []string{"revctl"}
	if a.gateway != nil {
		command = strings.Fields(pluginName)
	}
	a.connectionFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name == "endpoints" && flag.Changed {
			command = append(command, "--endpoints="+strings.Join(a.connection.listEndpoints(), ","))
		} else if flag.Changed && flag.Name != "password" { // completeLogin has removed it from --user.
			command = append(command, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	arguments := slices.Concat(selected.arguments, []string{"--written-in", formatRevisionRanges(report.Revisions), "--revision", fmt.Sprint(report.Revisions[0] - 1)})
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

// formatObjectUndoCommand is formatUndoCommand for a plan. The undo leaves the objects that only the API server can delete,
// because kubectl delete would take their later content and dependents too.
func (a *app) formatObjectUndoCommand(selected *target, options restoreOptions, report *restoreReport, applied *apply.Plan) string {
	if len(applied.ListCancellations()) > 0 {
		return formatDeletionCommand(applied)
	}
	scope, writes := &target{}, applied.ListSteps(kube.Action.IsWrite)
	isRestricted := a.gateway != nil || a.connection.lastDenial.Load() != nil
	switch {
	// The user may be unable to list other keys than that of the target.
	case options.request.CopyAll || isRestricted && len(writes) == 1 && writes[0].IsNamed:
		scope = &target{isRawKey: selected.isRawKey, arguments: selected.scopeArguments}
	case a.gateway != nil:
		scope.arguments = []string{"-n", a.namespace}
	}
	return a.formatUndoCommand(scope, options, report, slices.ContainsFunc(applied.ListSteps(isCreation), (*plan.Step).NeedsFinalization))
}

func isCreation(action kube.Action) bool { return action == kube.ActionCreate }

// reportEnclosingRestore names the revision before a restore that had written only some of its keys at revision. The
// history of one key suggests such a revision as the one that undoes the restore.
func (a *app) reportEnclosingRestore(ctx context.Context, revision int64) error {
	window, err := a.getWindow(ctx)
	if err != nil || revision >= window.Revision {
		return err
	}
	var first *historypb.Version
	// The first listing has only two revisions, and is usually the last.
	for _, minRevision := range []int64{revision, max(revision-historypb.MaxRestoreKeys, 1)} {
		first = nil
		for version, err := range a.getHistoryClient().ListVersions(ctx, client.SelectPrefix(""), client.ListOptions{MinRevision: minRevision, MaxRevision: revision + 1}) {
			if errors.Is(err, rpctypes.ErrCompacted) || status.Code(err) == codes.FailedPrecondition {
				return nil // The restore of a backup has skipped the next revision, or the list would cross a gap of the archive.
			}
			if errors.Is(err, rpctypes.ErrPermissionDenied) {
				return nil // The note needs the history of all keys, and the restore does not.
			}
			if err != nil {
				return err
			}
			if version.GetRestoredFrom() == 0 || first != nil && !isSameRestore(first, version) {
				break
			}
			first = version
		}
		if first == nil || first.GetRevision() > revision {
			return nil
		}
	}
	a.printNote("Revision %d is in the middle of an earlier restore. The state before that restore is revision %d.", revision, first.GetRevision()-1)
	return nil
}

func isSameRestore(a, b *historypb.Version) bool {
	return a.GetRestoredFrom() == b.GetRestoredFrom() && a.GetCommitUnixNanos() == b.GetCommitUnixNanos()
}
