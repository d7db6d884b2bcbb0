package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/apply"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

const restoreHelp = `The plan is printed first, and applied after confirmation. Nothing is overwritten that changed in the meantime.
Kubernetes objects are restored by rules that keep controllers from deleting them again. A Namespace or CRD includes
its objects. What the history cannot decide is asked on a terminal, and otherwise refused with the flags that answer it.
Other keys are restored byte for byte. All changes are written or none, each in its own revision.

` + targetHelp + "\n\n" + timeHelp

type restoreOptions struct {
	// isSuspended is true for the plan that follows SuspendDeletions, and isApproved if it equals the one before.
	isSuspended, isApproved bool

	target                             targetFlags
	request                            kube.Request
	includes                           []string
	isRaw, isDryRun, skipsConflicts    bool
	usesBatches, isRevert, showSecrets bool
	reason                             string
	verifyDelay                        time.Duration
}

func (o *restoreOptions) registerFlags(command *cobra.Command) {
	o.target.registerFlags(command, true)
	o.target.registerFilterFlags(command)
	flags := command.Flags()
	flags.BoolVar(&o.isDryRun, "dry-run", false, "print the whole plan and write nothing")
	flags.BoolVar(&o.isRaw, "raw", false, "copy bytes without the Kubernetes rules; in a set named as in kubectl, only encrypted and undecodable values")
	flags.BoolVar(&o.skipsConflicts, "skip-conflicts", false, "restore the other objects although some cannot be restored safely")
	flags.BoolVar(&o.usesBatches, "in-batches", false, "write Kubernetes objects in several atomic batches, if they are too many or too frequently updated for one")
	flags.BoolVar(&o.request.ObjectOnly, "object-only", false, "omit the objects of a Namespace or CRD, and those that the garbage collector deleted with the target")
	flags.StringArrayVar(&o.includes, "include", nil, "write the object and the value that a name had at a revision: `[NAMESPACE/]TYPE/NAME@REVISION`")
	flags.StringVar(&o.reason, "reason", "", "record `TEXT` in the members' audit lines of the restore")
	registerRiskFlags(flags, &o.request)
	command.MarkFlagsMutuallyExclusive("repeat-work", "keep-outcome")
	flags.DurationVar(&o.verifyDelay, "wait", 3*time.Second, "time after which restored objects are checked for deletion by a controller")
}

func (a *app) newRestoreCommand() *cobra.Command {
	var options restoreOptions
	var revision revisionFlags
	command := &cobra.Command{
		Use:        "restore TARGET (--revision N | --at TIME)",
		SuggestFor: []string{"rollback", "rewind", "undo"},
		Short:      "Return keys or objects to an earlier state",
		Long:       "Return keys or objects to an earlier state, by a new write that watchers see.\n\n" + restoreHelp,
		Example:    "  revctl restore deploy/web -n shop --at 10m\n  revctl restore /config/ --prefix --revision 41 --dry-run",
		Args:       requireArguments(0, 2),
	}
	options.registerFlags(command)
	revision.registerFlags(command, "restore the state as of")
	command.Flags().BoolVar(&options.request.Prune, "prune", false, "delete the Kubernetes objects that were created since")
	options.registerUpdateFlags(command)
	command.Flags().StringVar(&options.target.writtenRevisions, "written-in", "", "only the keys that were written in the revisions `FIRST-LAST`")
	a.runOnHistory(command, func() bool { return true }, func(ctx context.Context, arguments []string) (err error) {
		if options.request.Revision, err = revision.resolveRevision(ctx, a); err != nil {
			return err
		}
		if options.request.Revision == 0 && a.backup != nil {
			options.request.Revision = a.backup.getRevision()
		} else if options.request.Revision == 0 {
			return errors.New("give --revision N or --at TIME; \"revctl history\" lists both, and \"revctl undelete\" needs neither")
		}
		err = a.reportEnclosingRestore(ctx, options.request.Revision)
		if err != nil {
			return err
		}
		return a.runRestore(ctx, options, arguments)
	})
	return command
}

func (a *app) newUndeleteCommand() *cobra.Command {
	options := restoreOptions{request: kube.Request{Undelete: true}}
	var since string
	command := &cobra.Command{
		Use:   "undelete TARGET",
		Short: "Recreate deleted keys or objects",
		Long: "Recreate deleted keys or objects from their last version. Live ones are left as they are.\n\n" +
			restoreHelp,
		Example: "  revctl undelete secret/db -n shop\n  revctl undelete namespace/shop\n" +
			"  revctl undelete -n shop --since 5m\n  revctl undelete namespace/shop --cancel-deletion",
		Args: requireArguments(0, 2),
	}
	options.registerFlags(command)
	command.Flags().BoolVar(&options.request.CancelDeletion, "cancel-deletion", false,
		"also keep the Kubernetes objects that are still terminating, by removing the marks of their deletion")
	command.MarkFlagsMutuallyExclusive("cancel-deletion", "raw")
	command.Flags().StringVar(&since, "since", "", "undo only the deletions from `TIME` on (default: the whole history window)")
	a.runOnHistory(command, func() bool { return true }, func(ctx context.Context, arguments []string) (err error) {
		if options.request.Revision, err = a.resolveSince(ctx, since); err != nil {
			return err
		}
		return a.runRestore(ctx, options, arguments)
	})
	return command
}

func (a *app) runRestore(ctx context.Context, options restoreOptions, arguments []string) error {
	if len(options.reason) > rpcmeta.MaxReasonBytes {
		return fmt.Errorf("--reason has %d bytes, expected at most %d", len(options.reason), rpcmeta.MaxReasonBytes)
	} else if options.reason != "" {
		ctx = rpcmeta.AddReason(ctx, options.reason)
	}
	selected, err := a.resolveTarget(ctx, options.target, arguments)
	if err == nil {
		err = a.completeRevisions(ctx, selected, &options)
	}
	if err != nil {
		return err
	}
	if selected.ref.Path != "" && selected.ref.Name == "" {
		typeName := selected.ref.GetTypeName()
		if options.target.namespace != "" && selected.ref.Namespace == "" {
			return fmt.Errorf("%s is cluster-scoped, so --namespace %s would not limit the restore; name one object, or omit --namespace to select all",
				typeName, options.target.namespace)
		}
		if selected.ref.HasContent() && !options.request.ObjectOnly {
			a.printNote("The plan omits the objects in each %[1]s. The target %[1]s/NAME includes them.", typeName)
		}
	}
	// An object that is written after the plan found none must not be restored as bytes.
	window, err := a.client.GetRetention(ctx)
	if err != nil {
		return fmt.Errorf("plan the restore: %w", err)
	}
	options.request.Selection, options.request.Filter, options.request.CopyUndecodable = selected.Selection, selected.filter, options.isRaw
	options.request.SkipConflicts, options.request.ThroughAPI = options.skipsConflicts, a.gateway != nil
	options.request.Includes, err = a.resolveIncludes(ctx, selected, options.includes, options.target.namespace)
	if err == nil {
		err = a.checkSelectedPeriod(ctx, selected, options.request)
	}
	if err != nil {
		return err
	}
	isOneObject := selected.IsSingleKey() && (!selected.ref.HasContent() || options.request.ObjectOnly)
	if options.isRaw && (selected.isRawKey || isOneObject) && !a.store.ReadsBeforeWindow() &&
		!selected.filter.HasTerms() &&
		len(options.includes)+len(options.request.KeptFields) == 0 && !options.isRevert {
		return a.restoreRaw(ctx, selected, options, window.Revision)
	}
	plan, err := a.planWithAnswers(ctx, &options.request)
	if err == nil {
		a.explainHelmSteps(selected, options, plan)
	}
	if err == nil && selected.filter.Release != nil {
		err = a.checkHelmRecords(ctx, selected, options, plan)
	}
	switch {
	case errors.Is(err, apply.ErrNoObjects) && selected.isRawKey:
		return a.restoreBytes(ctx, selected, options, window.Revision)
	case errors.Is(err, apply.ErrNoObjects):
		plan = &apply.Plan{SourceRevision: options.request.Revision}
	case err != nil:
		return fmt.Errorf("plan the restore: %w", err)
	case a.gateway != nil:
		if err := a.checkGatewayPlan(ctx, plan); err != nil {
			return err
		}
	}
	return a.restoreObjects(ctx, selected, options, plan)
}

// restoreBytes uses the server's restore, which is atomic and interprets no value. It writes no key that changed after
// guardRevision or, if that is zero, after its own plan.
func (a *app) restoreBytes(ctx context.Context, selected *target, options restoreOptions, guardRevision int64) error {
	restore, report := a.client.Undelete, &restoreReport{}
	if !options.request.Undelete {
		restore, report.SourceRevision = a.client.Restore, options.request.Revision
	}
	planned, err := restore(ctx, selected.Keys, options.request.Revision, client.RestoreOptions{DryRun: true})
	if err != nil {
		return fmt.Errorf("plan the restore: %w", err)
	}
	report.setRawSteps(planned)
	if isApproved, err := a.reviewPlan(ctx, selected, options, report); !isApproved {
		return err
	}
	guard := client.RestoreOptions{GuardRevision: cmp.Or(guardRevision, planned.GetRevision())}
	var applied *historypb.RestoreResponse
	if options.request.Undelete {
		var undelete *plainUndelete
		if undelete, err = a.prepareUndelete(ctx, selected.Keys, options.request.Revision, guard.GuardRevision, planned); err != nil {
			return fmt.Errorf("nothing was changed: %w", err)
		}
		applied, err = a.applyUndelete(ctx, undelete)
	} else {
		applied, err = restore(ctx, selected.Keys, options.request.Revision, guard)
	}
	if err != nil {
		a.printRetryNote(options, 0, err)
		return fmt.Errorf("restore: %w", err)
	}
	// The server omits a planned key whose lease has ended since, or that already has its old value.
	a.reportEndedLeases(report, applied)
	report.setRawSteps(applied)
	writtenCount := report.countSteps(kube.Action.IsWrite)
	if writtenCount == 0 {
		return a.printResult(report, "Nothing was changed, because no planned write applies any more.\n")
	}
	report.addRevisions(applied)
	report.Undo = a.formatUndoCommand(selected, options, report, false)
	return a.printResult(report, report.formatOutcome(writtenCount))
}

// reportEndedLeases names the planned writes that response has skipped, and changes their steps in report.
func (a *app) reportEndedLeases(report *restoreReport, response *historypb.RestoreResponse) {
	skippedSteps := map[string]stepRecord{}
	for _, change := range response.GetChanges() {
		if change.LeaseExpired {
			skipped := newRawStepRecord(change)
			skippedSteps[skipped.Key+string(skipped.KeyBase64)] = skipped
		}
	}
	for index, step := range report.Steps {
		key := step.Key + string(step.KeyBase64)
		if skipped, isSkipped := skippedSteps[key]; isSkipped && step.Action.IsWrite() {
			report.Steps[index] = skipped
			a.printNote("Skipped %q: its lease has ended since the plan.", key)
		}
	}
}

// checkPlannedKeys fails if actual omits a planned key of an undelete that is still absent. The server selects the keys
// anew for each request, among the deletions that are in the window then.
func (a *app) checkPlannedKeys(ctx context.Context, planned, actual *historypb.RestoreResponse) error {
	isListed := map[string]bool{}
	for _, change := range actual.GetChanges() {
		isListed[string(change.Key)] = true
	}
	for _, change := range planned.GetChanges() {
		if change.LeaseExpired || isListed[string(change.Key)] {
			continue
		}
		getCtx, cancel := a.client.LimitContext(ctx)
		current, err := a.client.Get(getCtx, string(change.Key), clientv3.WithCountOnly())
		cancel()
		if err != nil {
			return fmt.Errorf("read planned key %q: %w", change.Key, err)
		}
		if current.Count == 0 {
			return newExpiredDeletionError(change.Key)
		}
	}
	return nil
}

// printRetryNote tells how to continue after err, unless it is certain that nothing was written.
func (a *app) printRetryNote(options restoreOptions, writtenCount int, err error) {
	switch {
	case errors.Is(err, apply.ErrNeedsBatches):
		a.printNote("With --in-batches, the same command writes the plan in several batches, and can be repeated if it is interrupted.")
	case writtenCount == 0 && (errors.Is(err, client.ErrConflict) || errors.Is(err, rpctypes.ErrCompacted) || status.Code(err) == codes.FailedPrecondition):
	case options.isSuspended:
	case options.isRevert:
		a.printNote("The revert may be incomplete. The same command plans and writes the remainder.")
	case options.request.Undelete:
		a.printNote("The undelete may be incomplete. The same command plans and writes the remainder.")
	default:
		// An age in --at would select a later revision.
		a.printNote("The restore may be incomplete. The same command with --revision %d plans and writes the remainder.", options.request.Revision)
	}
}

func (a *app) restoreObjects(ctx context.Context, selected *target, options restoreOptions, plan *apply.Plan) error {
	report := &restoreReport{SourceRevision: plan.SourceRevision}
	for _, step := range plan.Steps {
		report.Steps = append(report.Steps, newStepRecord(step))
		if isChoice(step.Action) {
			report.Choices = append(report.Choices, newChoiceRecord(step, a.store.Prefix))
		}
	}
	a.addValues(report, plan.Steps, options)
	for _, step := range plan.Omissions {
		report.Omissions = append(report.Omissions, newStepRecord(step))
	}
	if options.request.CancelDeletion {
		report.Finalizers = listFinalizers(plan)
	}
	if !options.isApproved {
		if isApproved, err := a.reviewPlan(ctx, selected, options, report); !isApproved {
			return err
		}
	}
	if !options.isSuspended && len(plan.ListCanceledContainers()) > 0 {
		return a.suspendAndRestore(ctx, selected, options, plan)
	}
	writtenCount, applyPlan := 0, plan.Apply
	if options.usesBatches {
		applyPlan = plan.ApplyInBatches
	} else if a.gateway != nil {
		applyPlan = func(ctx context.Context, reportProgress func(apply.Progress)) error {
			return a.gateway.ApplyPlan(ctx, plan, reportProgress)
		}
	}
	applyErr := applyPlan(ctx, func(progress apply.Progress) {
		a.reportEndedLeases(report, progress.Response)
		if progress.WrittenCount > writtenCount || progress.IsAttachment {
			report.addRevisions(progress.Response)
		}
		writtenCount = progress.WrittenCount
		if options.usesBatches && !progress.IsAttachment {
			a.printNote("Written: %d of %d", progress.WrittenCount, progress.TotalCount)
		}
	})
	if writtenCount > 0 {
		report.Undo = a.formatObjectUndoCommand(selected, options, report, plan)
		a.printText(report.formatOutcome(writtenCount))
	}
	if applyErr != nil {
		a.printRetryNote(options, writtenCount, applyErr)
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
	// A plan from an archive can list an absent key as unchanged.
	unchangedCount := report.countSteps(func(action kube.Action) bool { return action == kube.ActionUnchanged })
	if len(report.Steps) == 0 || options.request.Undelete && selected.IsSingleKey() && unchangedCount == len(report.Steps) {
		if err := a.checkEmptyPlan(ctx, selected, options); err != nil {
			return false, err
		}
	}
	a.printText(report.formatPlan())
	switch {
	case len(report.Choices) > 0:
		cause := "the plan has " + formatCount(len(report.Choices), "open choice")
		if conflictCount > 0 {
			cause = formatCount(conflictCount, "object") + " cannot be restored safely, and " + cause
		}
		err = fmt.Errorf("%s, so nothing was changed; repeat the command with one answer for each choice", cause)
	case conflictCount > 0 && (writeCount == 0 || selected.filter.Release != nil):
		err = fmt.Errorf("%s cannot be restored safely, so nothing was changed", formatCount(conflictCount, "object"))
	case conflictCount > 0 && !options.skipsConflicts:
		err = fmt.Errorf("%s cannot be restored safely, so nothing was changed; --skip-conflicts restores the other %d",
			formatCount(conflictCount, "object"), writeCount)
	case writeCount == 0 && options.request.Undelete:
		a.printText(fmt.Sprintf("Nothing to undelete for %s.\n", selected))
		if selected.ref.HasContent() && selected.IsSingleKey() && options.request.Revision == 0 {
			a.printNote("With --since TIME, the command also recreates those of its objects that were deleted separately.")
		}
	case writeCount == 0 && options.isRevert:
		a.printText(formatEmptyRevert(options.request))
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
		return a.explainAbsence(ctx, selected, "and has no version to undelete inside the history window and --since")
	}
	return a.explainAbsence(ctx, selected, fmt.Sprintf("now or at revision %d", options.request.Revision))
}

// verifyRestore reports what controllers did to the restored objects, because a direct write bypasses admission.
func (a *app) verifyRestore(ctx context.Context, plan *apply.Plan, delay time.Duration, report *restoreReport) error {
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
	selectorErr := a.verifySelectorRemoval(ctx, plan)
	if len(report.DeletedAgain) > 0 {
		return errors.Join(fmt.Errorf("%s did not survive; \"revctl history\" shows when", formatCount(len(report.DeletedAgain), "restored object")), selectorErr)
	}
	a.printText("No restored object was deleted again.\n")
	return selectorErr
}

// verifySelectorRemoval fails if ListStaleSelectorObjects has results, and prints the command that corrects each.
func (a *app) verifySelectorRemoval(ctx context.Context, plan *apply.Plan) error {
	stale, err := plan.ListStaleSelectorObjects(ctx)
	if err != nil {
		return fmt.Errorf("check the Services that lost their selector: %w", err)
	} else if len(stale) == 0 {
		return nil
	}
	for _, object := range stale {
		name := formatCommand(listObjectArguments(object.Ref))
		if object.RestoredRevision == 0 {
			a.printNote("Created for a removed selector. To delete it: kubectl delete %s", name)
		} else {
			a.printNote("Updated for a removed selector. To revert it: revctl restore %s --revision %d", name, object.RestoredRevision)
		}
	}
	return fmt.Errorf("the restore was applied, but a controller then wrote %s for a removed selector; the printed commands remove the selected Pods", formatCount(len(stale), "object"))
}
