package revctl

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

const restoreHelp = `The plan is printed first, and applied after confirmation. Nothing is overwritten that changed in the meantime.
Kubernetes objects are restored by rules that keep controllers from deleting them again. A Namespace or CRD includes
its objects. Other keys are restored byte for byte, in one revision.

` + targetHelp + "\n\n" + timeHelp

type restoreOptions struct {
	target                          targetFlags
	request                         kube.Request
	isRaw, isDryRun, skipsConflicts bool
	verifyDelay                     time.Duration
}

func (o *restoreOptions) registerFlags(command *cobra.Command) {
	o.target.registerFlags(command, true)
	flags := command.Flags()
	flags.BoolVar(&o.isDryRun, "dry-run", false, "print the whole plan and write nothing")
	flags.BoolVar(&o.isRaw, "raw", false, "copy bytes without the Kubernetes rules; in a set named as in kubectl, only encrypted and undecodable values")
	flags.BoolVar(&o.skipsConflicts, "skip-conflicts", false, "restore the other objects although some cannot be restored safely")
	flags.BoolVar(&o.request.ObjectOnly, "object-only", false, "restore a Namespace or CRD without its objects")
	flags.DurationVar(&o.verifyDelay, "wait", 3*time.Second, "time after which restored objects are checked for deletion by a controller")
}

func (a *app) newRestoreCommand() *cobra.Command {
	var options restoreOptions
	var revision revisionFlags
	command := &cobra.Command{
		Use:     "restore TARGET (--revision N | --at TIME)",
		Short:   "Return keys or objects to an earlier state",
		Long:    "Return keys or objects to an earlier state, by a new write that watchers see.\n\n" + restoreHelp,
		Example: "  revctl restore deploy/web -n shop --at 10m\n  revctl restore /config/ --prefix --revision 41 --dry-run",
		Args:    requireArguments(0, 2),
	}
	options.registerFlags(command)
	revision.registerFlags(command, "restore the state as of")
	command.Flags().BoolVar(&options.request.Prune, "prune", false, "delete the Kubernetes objects that were created since")
	command.RunE = a.runConnected(func(ctx context.Context, arguments []string) (err error) {
		if options.request.Revision, err = revision.resolveRevision(ctx, a); err != nil {
			return err
		}
		if options.request.Revision == 0 {
			return errors.New("give --revision N or --at TIME; \"revctl history\" lists both, and \"revctl undelete\" needs neither")
		}
		return a.runRestore(ctx, options, arguments)
	})
	return command
}

func (a *app) newUndeleteCommand() *cobra.Command {
	options := restoreOptions{request: kube.Request{Undelete: true}}
	var since string
	command := &cobra.Command{
		Use:     "undelete TARGET",
		Short:   "Recreate deleted keys or objects",
		Long:    "Recreate deleted keys or objects from their last version. Live ones are left as they are.\n\n" + restoreHelp,
		Example: "  revctl undelete secret/db -n shop\n  revctl undelete namespace/shop\n  revctl undelete -n shop --since 5m",
		Args:    requireArguments(0, 2),
	}
	options.registerFlags(command)
	command.Flags().StringVar(&since, "since", "", "undo only the deletions after `TIME` (default: the whole history window)")
	command.RunE = a.runConnected(func(ctx context.Context, arguments []string) (err error) {
		if options.request.Revision, err = a.resolveSince(ctx, since); err != nil {
			return err
		}
		return a.runRestore(ctx, options, arguments)
	})
	return command
}

func (a *app) runRestore(ctx context.Context, options restoreOptions, arguments []string) error {
	selected, err := a.resolveTarget(ctx, options.target, arguments)
	if err != nil {
		return err
	}
	isOneObject := selected.IsSingleKey() && (!selected.ref.HasContent() || options.request.ObjectOnly)
	if options.isRaw && (selected.isRawKey || isOneObject) {
		return a.restoreBytes(ctx, selected, options)
	}
	options.request.Selection, options.request.CopyUndecodable = selected.Selection, options.isRaw
	plan, err := a.store.PlanRestore(ctx, options.request)
	switch {
	case errors.Is(err, kube.ErrNoObjects) && selected.isRawKey:
		return a.restoreBytes(ctx, selected, options)
	case errors.Is(err, kube.ErrNoObjects):
		plan = &kube.Plan{SourceRevision: options.request.Revision}
	case err != nil:
		return fmt.Errorf("plan the restore: %w", err)
	}
	return a.restoreObjects(ctx, selected, options, plan)
}

// restoreBytes uses the server's restore, which is atomic and interprets no value.
func (a *app) restoreBytes(ctx context.Context, selected *target, options restoreOptions) error {
	restore, report := a.client.Undelete, &restoreReport{}
	if !options.request.Undelete {
		restore, report.SourceRevision = a.client.Restore, options.request.Revision
	}
	planned, err := restore(ctx, selected.Keys, options.request.Revision, client.RestoreOptions{DryRun: true})
	if err != nil {
		return fmt.Errorf("plan the restore: %w", err)
	}
	for _, change := range planned.GetChanges() {
		report.Steps = append(report.Steps, newRawStepRecord(change))
	}
	if isApproved, err := a.reviewPlan(ctx, selected, options, report); !isApproved {
		return err
	}
	applied, err := restore(ctx, selected.Keys, options.request.Revision, client.RestoreOptions{GuardRevision: planned.GetRevision()})
	if err != nil {
		return fmt.Errorf("restore: %w", err)
	}
	report.Revisions = []int64{applied.GetRevision()}
	report.Undo = a.formatUndoCommand(selected, applied.GetRevision(), "--raw")
	return a.printResult(report, report.formatOutcome(report.countSteps(kube.Action.IsWrite)))
}

func newRawStepRecord(change *historypb.RestoreChange) stepRecord {
	record := stepRecord{
		Action:    kube.Action(formatOperation(change.GetOperation())),
		keyRecord: newKeyRecord(string(change.GetKey()), kube.Ref{}), SourceRevision: change.GetSourceRevision(),
	}
	if record.Action == kube.ActionDelete {
		record.Details = []string{"did not exist at the restored revision"}
	}
	if change.GetLeaseExpired() {
		record.Action, record.Details = kube.ActionSkip, []string{"its lease has ended, so it would never expire"}
	}
	return record
}

func (a *app) restoreObjects(ctx context.Context, selected *target, options restoreOptions, plan *kube.Plan) error {
	report := &restoreReport{SourceRevision: plan.SourceRevision}
	for _, step := range plan.Steps {
		report.Steps = append(report.Steps, newStepRecord(step))
	}
	if isApproved, err := a.reviewPlan(ctx, selected, options, report); !isApproved {
		return err
	}
	writtenCount := 0
	applyErr := plan.Apply(ctx, func(progress kube.Progress) {
		writtenCount, report.Revisions = progress.WrittenCount, append(report.Revisions, progress.Revision)
		if len(report.Revisions) > 1 || progress.WrittenCount < progress.TotalCount {
			a.printNote("Written: %d of %d", progress.WrittenCount, progress.TotalCount)
		}
	})
	if writtenCount > 0 {
		report.Undo = a.formatObjectUndoCommand(selected, options, plan, report.Revisions[0])
		a.printText(report.formatOutcome(writtenCount))
	}
	if applyErr != nil {
		if writtenCount > 0 || !errors.Is(applyErr, client.ErrConflict) {
			a.printNote("The restore may be incomplete. The same command plans and writes the remainder.")
		}
		return errors.Join(fmt.Errorf("restore: %w", applyErr), a.printResult(report, ""))
	}
	verifyErr := a.verifyRestore(ctx, plan, options.verifyDelay, report)
	return errors.Join(verifyErr, a.printResult(report, ""))
}

// reviewPlan prints the plan and asks for confirmation. Unless isApproved, the command is finished.
func (a *app) reviewPlan(ctx context.Context, selected *target, options restoreOptions, report *restoreReport) (isApproved bool, err error) {
	report.IsDryRun = options.isDryRun
	writeCount := report.countSteps(kube.Action.IsWrite)
	conflictCount := report.countSteps(func(action kube.Action) bool { return action == kube.ActionConflict })
	if len(report.Steps) == 0 {
		if err := a.checkEmptyPlan(ctx, selected, options); err != nil {
			return false, err
		}
	}
	a.printText(report.formatPlan())
	switch {
	case conflictCount > 0 && writeCount == 0:
		err = fmt.Errorf("%s cannot be restored safely, so nothing was changed", formatCount(conflictCount, "object"))
	case conflictCount > 0 && !options.skipsConflicts:
		err = fmt.Errorf("%s cannot be restored safely, so nothing was changed; --skip-conflicts restores the other %d",
			formatCount(conflictCount, "object"), writeCount)
	case writeCount == 0 && options.request.Undelete:
		a.printText(fmt.Sprintf("Nothing to undelete for %s.\n", selected))
	case writeCount == 0:
		a.printText(fmt.Sprintf("Nothing to restore for %s from revision %d.\n", selected, options.request.Revision))
	case options.isDryRun:
		a.printText("Dry run: nothing was changed.\n")
	default:
		err = a.requestConfirmation(ctx, "Apply "+formatCount(writeCount, "change")+"?")
		return err == nil, err
	}
	return false, errors.Join(err, a.printResult(report, ""))
}

// checkEmptyPlan fails if the plan is empty only because the target is mistyped, or was absent at the revision too.
func (a *app) checkEmptyPlan(ctx context.Context, selected *target, options restoreOptions) error {
	if !selected.IsSingleKey() || options.request.Prune {
		return a.requireHistory(ctx, selected)
	}
	live, _, err := a.readKey(ctx, selected.Keys.Key, 0)
	if err != nil || live != nil {
		return err
	}
	if options.request.Undelete {
		return a.explainAbsence(ctx, selected, "and was not deleted since --since")
	}
	return a.explainAbsence(ctx, selected, fmt.Sprintf("now or at revision %d", options.request.Revision))
}

// verifyRestore reports what controllers did to the restored objects, because a direct write bypasses admission.
func (a *app) verifyRestore(ctx context.Context, plan *kube.Plan, delay time.Duration, report *restoreReport) error {
	if delay <= 0 || report.countSteps(func(action kube.Action) bool { return action == kube.ActionCreate || action == kube.ActionUpdate }) == 0 {
		return nil
	}
	a.printNote("Checking in %s whether controllers keep the restored objects.", delay)
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(delay):
	}
	findings, err := plan.Verify(ctx)
	if err != nil {
		return fmt.Errorf("check the restored objects: %w", err)
	}
	for _, finding := range findings {
		record := newKeyRecord(finding.Step.Key, finding.Step.Ref)
		name := formatCommand(listObjectArguments(finding.Step.Ref))
		if finding.IsDeleted {
			report.DeletedAgain = append(report.DeletedAgain, record)
			a.printText(fmt.Sprintf("Deleted again: %s\n", name))
		} else {
			report.ModifiedAgain = append(report.ModifiedAgain, record)
			a.printText(fmt.Sprintf("Modified again: %s by %q: %s\n", name, finding.Change.Manager, formatDetails(nil, finding.Change.Fields)))
		}
	}
	if len(report.DeletedAgain) > 0 {
		return fmt.Errorf("%s did not survive; \"revctl history\" shows when", formatCount(len(report.DeletedAgain), "restored object"))
	}
	a.printText("No restored object was deleted again.\n")
	return nil
}

// formatUndoCommand returns the command that restores the target to its state before firstRevision.
func (a *app) formatUndoCommand(selected *target, firstRevision int64, extraFlags ...string) string {
	arguments := []string{"revctl"}
	a.connectionFlags.VisitAll(func(flag *pflag.Flag) {
		if flag.Name == "endpoints" && flag.Changed {
			arguments = append(arguments, "--endpoints="+strings.Join(a.connection.listEndpoints(), ","))
		} else if flag.Changed {
			arguments = append(arguments, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	return formatCommand(slices.Concat(arguments, []string{"restore"}, selected.arguments, []string{"--revision", fmt.Sprint(firstRevision - 1)}, extraFlags))
}

func (a *app) formatObjectUndoCommand(selected *target, options restoreOptions, plan *kube.Plan, firstRevision int64) string {
	var extraFlags []string
	created := plan.ListSteps(func(action kube.Action) bool { return action == kube.ActionCreate })
	for _, step := range created {
		if step.Key == selected.Keys.Key && step.NeedsFinalization() {
			return formatCommand(append([]string{"kubectl", "delete"}, listObjectArguments(step.Ref)...))
		}
		extraFlags = []string{"--prune"}
	}
	if options.request.ObjectOnly {
		extraFlags = append(extraFlags, "--object-only")
	}
	if options.isRaw {
		extraFlags = append(extraFlags, "--raw")
	}
	return a.formatUndoCommand(selected, firstRevision, extraFlags...)
}
