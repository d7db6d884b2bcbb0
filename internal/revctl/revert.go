package revctl

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	autoscalingv2 "k8s.io/api/autoscaling/v2"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

const revertHelp = `Reverse what some revisions changed, and keep all later changes.

FIRST..LAST includes both. TARGET, -n and -l narrow them. Without revisions, the command reverts the last change of one
object, or the last install, upgrade, rollback or uninstall of --helm-release.

Only the changed fields get their old values. Deleted objects are recreated, and created ones are deleted. A field that
has been changed again is a conflict, unless --keep names it.

`

// revisionRangePattern also accepts the dash of --written-in.
var revisionRangePattern = regexp.MustCompile(`^\s*(\d+)\s*(?:(?:\.\.|-)\s*(\d+)\s*)?$`)

func (a *app) newRevertCommand() *cobra.Command {
	options := restoreOptions{isRevert: true, request: kube.Request{Prune: true}}
	command := &cobra.Command{
		Use:   "revert [FIRST[..LAST]] [TARGET]",
		Short: "Undo the changes of some revisions, and keep later ones",
		Long:  revertHelp + restoreHelp,
		Example: "  revctl revert 363\n  revctl revert 363..370 -n shop --keep spec.replicas\n" +
			"  revctl revert deploy/web -n shop\n  revctl revert --helm-release web -n shop",
		Args: requireArguments(0, 3),
	}
	options.registerFlags(command)
	options.registerUpdateFlags(command)
	a.runOnHistory(command, func() bool { return true }, func(ctx context.Context, arguments []string) error {
		if joined := strings.Join(arguments, " "); revisionRangePattern.MatchString(joined) {
			arguments = []string{joined} // As in "363 .. 370".
		}
		first := strings.Join(arguments[:min(len(arguments), 1)], "")
		if match := revisionRangePattern.FindStringSubmatch(first); match != nil {
			if err := a.setRevertedRange(ctx, &options.request, match[1], match[2]); err != nil {
				return err
			}
			arguments = arguments[1:]
		} else if !strings.Contains(first, "/") && (strings.Contains(first, "..") || strings.Contains(first, ",")) {
			return fmt.Errorf("the revisions are %q, expected one number or FIRST..LAST", first)
		} else if len(arguments) == 0 && options.target.helmRelease == "" {
			return errors.New("give a revision, one object or --helm-release; \"revctl changes\" lists the revisions")
		}
		options.target.defaultsToAllKeys = true
		return a.runRestore(ctx, options, arguments)
	})
	return command
}

// registerUpdateFlags adds the flags of the commands that update live objects.
func (o *restoreOptions) registerUpdateFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.BoolVar(&o.request.OverwriteRecreated, "overwrite-recreated", false,
		"give the old content to the Kubernetes objects that were created anew under the old names")
	flags.BoolVar(&o.showSecrets, "show-secrets", false, "show the values of Secrets in the plan")
	flags.Func("keep", "leave the live value of each `FIELD`, such as spec.replicas", func(list string) error {
		for text := range strings.SplitSeq(list, ",") {
			pattern, err := kube.ParseFieldPattern(text)
			if err != nil {
				return err
			}
			o.request.KeptFields = append(o.request.KeptFields, pattern)
		}
		return nil
	})
}

// setRevertedRange accepts the bounds in either order, because revctl changes lists the newest first.
func (a *app) setRevertedRange(ctx context.Context, request *kube.Request, firstText, lastText string) error {
	first, err := a.resolveRevision(ctx, "revision", firstText)
	last := first
	if lastText != "" && err == nil {
		last, err = a.resolveRevision(ctx, "revision", lastText)
	}
	// Revision 1 is the empty store.
	request.Revision, request.LastReverted = max(min(first, last)-1, 1), max(first, last)
	return err
}

// completeRevisions sets those revisions of options that depend on the history of selected.
func (a *app) completeRevisions(ctx context.Context, selected *target, options *restoreOptions) (err error) {
	request := &options.request
	if selected.filter.Release != nil {
		err = a.alignWithHelm(ctx, selected, options)
	} else if options.isRevert && request.LastReverted == 0 {
		request.LastReverted, err = a.findLastChange(ctx, selected)
		request.Revision = request.LastReverted - 1
	}
	if err == nil && options.isRevert {
		_, err = a.resolveRevision(ctx, "the preceding revision", fmt.Sprint(request.Revision))
	}
	return err
}

// findLastChange returns the last revision that revctl changes lists for one key. It ignores restores, so that a
// repeated command does not revert its own write, and the scaling by a HorizontalPodAutoscaler. It fails at a scaling
// of unknown origin beside an autoscaler: the API server records no manager for the scale subresource unless one
// owns spec.replicas.
func (a *app) findLastChange(ctx context.Context, selected *target) (int64, error) {
	if !selected.IsSingleKey() {
		return 0, fmt.Errorf("%s is a set of objects: give revisions, which \"revctl changes\" lists", selected)
	}
	if err := a.requireHistory(ctx, selected); err != nil {
		return 0, err
	}
	var scalingRevision int64
	options := client.ListOptions{WithValues: true, WithPrevious: true, PageSize: versionsPerGroup}
	for version, err := range a.getHistoryClient().ListVersions(ctx, selected.Keys, options) {
		if err != nil {
			return 0, err
		}
		record := a.describeVersion(ctx, selected, version, true)
		isScaling := slices.Equal(record.Fields, []string{"spec.replicas"})
		mayBeAutoscaling := isScaling && !kube.IsUserManager(record.Manager)
		if mayBeAutoscaling && record.Manager != "kube-controller-manager" && !version.GetPredatesWindow() {
			if mayBeAutoscaling, err = a.hasAutoscaler(ctx, selected.ref, record.Revision); err != nil {
				return 0, err
			}
		}
		switch {
		case record.isRoutine || record.isFilteredOut || record.RestoredFrom != 0 || version.GetPredatesWindow():
		case isScaling && record.Manager == "kube-controller-manager":
		case mayBeAutoscaling:
			scalingRevision = cmp.Or(scalingRevision, record.Revision)
		case scalingRevision != 0:
			return 0, fmt.Errorf("the last change of %[1]s may be an autoscaler's, so give a revision:\n"+
				"  revctl revert %[2]d %[1]s  undoes the change of spec.replicas\n"+
				"  revctl revert %[3]d %[1]s  undoes the last other change", selected, scalingRevision, record.Revision)
		default:
			a.printNote("The last change of %s is revision %d, at %s.", selected, record.Revision,
				formatCommitTime(record.Time))
			return record.Revision, nil
		}
	}
	if scalingRevision != 0 {
		return 0, fmt.Errorf("the last change of %[1]s may be an autoscaler's; \"revctl revert %[2]d %[1]s\" undoes it",
			selected, scalingRevision)
	}
	return 0, fmt.Errorf("in the history window, only restores and controllers have changed %s", selected)
}

// hasAutoscaler reports whether a HorizontalPodAutoscaler may have targeted the object of ref at revision.
func (a *app) hasAutoscaler(ctx context.Context, ref kube.Ref, revision int64) (bool, error) {
	prefix := kube.Ref{Prefix: a.store.Prefix, Path: "horizontalpodautoscalers", Namespace: ref.Namespace}.GetKey()
	store := a.store.GetClient(revision)
	ctx, cancel := store.LimitContext(ctx)
	defer cancel()
	response, err := store.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision))
	if err != nil {
		return false, fmt.Errorf("list the autoscalers at revision %d: %w", revision, err)
	}
	return slices.ContainsFunc(response.Kvs, func(keyValue *mvccpb.KeyValue) bool {
		entry := a.store.NewEntry(ctx, keyValue)
		autoscaler := kube.ConvertEntry[autoscalingv2.HorizontalPodAutoscaler](entry)
		return entry.Object == nil || autoscaler.Spec.ScaleTargetRef.Name == ref.Name
	}), nil
}

// formatEmptyRevert explains a plan without writes for the revisions of request.
func formatEmptyRevert(request kube.Request) string {
	revisions := fmt.Sprintf("revisions %d..%d", request.Revision+1, request.LastReverted)
	if request.LastReverted <= request.Revision+1 {
		revisions = fmt.Sprint("revision ", request.LastReverted)
	}
	return "Nothing to revert in " + revisions + ": each change has been undone, is not selected, or is of a status, " +
		"finalizers, owner references or an object that a controller maintains.\n"
}
