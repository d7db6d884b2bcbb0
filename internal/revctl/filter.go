package revctl

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"k8s.io/apimachinery/pkg/labels"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

func (f *targetFlags) registerFilterFlags(command *cobra.Command) {
	command.Flags().StringArrayVarP(&f.selectors, "selector", "l", nil,
		"only the objects that match the label `SELECTOR` before or after their change; with -n alone and a positive term, also cluster-scoped ones")
	command.Flags().StringVar(&f.helmRelease, "helm-release", "",
		"only the objects and records of the Helm release `NAME`")
	command.Flags().StringArrayVar(&f.exclusions, "exclude", nil, "omit each `TYPE[/NAME]`, NAMESPACE/TYPE/NAME, /KEY or /PREFIX/")
}

// resolveTarget returns the keys that the TARGET arguments and their flags select.
func (a *app) resolveTarget(ctx context.Context, flags targetFlags, arguments []string) (selected *target, err error) {
	switch hasScope := len(arguments) > 0 || flags.namespace != "" || flags.isPrefix; {
	case flags.helmRelease != "":
		if selected, err = a.resolveHelmRelease(ctx, flags, arguments); err != nil {
			return nil, err
		}
	case !hasScope && (flags.writtenRevisions != "" || flags.defaultsToAllKeys && len(flags.selectors) == 0):
		selected = &target{Selection: kube.Selection{Keys: client.SelectPrefix("")}}
	case !hasScope && len(flags.selectors) > 0:
		selected = &target{Selection: kube.Selection{Keys: client.SelectPrefix(a.store.Prefix)}}
	default:
		selected, err = a.resolveScope(ctx, flags, arguments)
		if err == nil && a.gateway != nil {
			err = a.checkGatewayTarget(ctx, selected)
		}
		if err != nil {
			return nil, err
		}
	}
	selected.scopeArguments = slices.Clone(selected.arguments)
	for _, selector := range flags.selectors {
		requirements, err := labels.ParseToRequirements(selector)
		if err != nil {
			return nil, fmt.Errorf("--selector %q: %w", selector, err)
		}
		selected.filter.Labels = append(selected.filter.Labels, requirements...)
		selected.arguments = append(selected.arguments, "-l", selector)
		// Negative terms alone would match nearly every Node and ClusterRoleBinding.
		selected.WithClusterScoped = selected.Namespace != "" && selected.filter.HasPositiveLabelTerm()
	}
	for _, list := range flags.exclusions {
		for exclusion := range strings.SplitSeq(list, ",") {
			err = a.addExclusion(ctx, &selected.filter, strings.TrimSpace(exclusion))
			if err != nil {
				return nil, fmt.Errorf("--exclude %q: %w", exclusion, err)
			}
		}
	}
	if flags.writtenRevisions != "" {
		selected.arguments = append(selected.arguments, "--written-in", flags.writtenRevisions)
		err = a.addWrittenKeys(ctx, &selected.filter, client.SelectPrefix(""), flags.writtenRevisions)
	}
	if errors.Is(err, rpctypes.ErrPermissionDenied) { // A tenant's restore has written only to its target or API server.
		ownKeys := client.SelectPrefix(a.store.Prefix)
		if selected.isRawKey || selected.IsSingleKey() && !selected.ref.HasContent() {
			ownKeys = selected.Keys
		} else if selected.Keys == client.SelectPrefix("") {
			selected.Keys = ownKeys
		}
		err = a.addWrittenKeys(ctx, &selected.filter, ownKeys, flags.writtenRevisions)
	}
	// The plugin's list of all keys omits an object that the user may get, but not list.
	if err == nil && a.gateway != nil && flags.writtenRevisions != "" && selected.IsSingleKey() &&
		!selected.filter.OnlyKeys[selected.Keys.Key] {
		err = a.addWrittenKeys(ctx, &selected.filter, selected.Keys, flags.writtenRevisions)
	}
	return selected, err
}

// addExclusion fails unless text names something that has existed, because a mistyped name would protect nothing.
func (a *app) addExclusion(ctx context.Context, filter *kube.Filter, text string) error {
	if text == "" {
		return errors.New("the list has an empty item; remove the extra comma")
	}
	keys := newKeyTarget(text, strings.HasSuffix(text, "/"))
	isKey, err := a.store.HasHistory(ctx, keys.Selection)
	if isKey || err != nil {
		filter.ExcludedKeys = append(filter.ExcludedKeys, text)
		return err
	}
	if strings.HasPrefix(text, "/") {
		return errNotFound
	}
	var name scan.Name
	if strings.Count(text, "/") > 1 {
		name.Namespace, text, _ = strings.Cut(text, "/")
	}
	name.Namespace = strings.ToLower(name.Namespace)
	name.Type, name.Object, _ = strings.Cut(text, "/")
	selection, ref, err := a.store.Resolve(ctx, name)
	isFound := true
	switch {
	case err != nil:
	case ref.Namespace != "" && name.Namespace == "":
		var namespaces []string
		namespaces, err = a.store.ListNamespaces(ctx, ref, 1)
		ref.Namespace, isFound = "", len(namespaces) > 0
	default:
		isFound, err = a.store.HasHistory(ctx, selection)
	}
	if err == nil && !isFound {
		return errNotFound
	}
	filter.ExcludedRefs = append(filter.ExcludedRefs, ref)
	return err
}

// addWrittenKeys limits filter to those of keys that were written in revisions, a list of FIRST-LAST ranges.
func (a *app) addWrittenKeys(ctx context.Context, filter *kube.Filter, keys client.Keys, revisions string) error {
	filter.OnlyKeys, filter.RestoreRevisions = map[string]bool{}, map[string]int64{}
	for revisionRange := range strings.SplitSeq(revisions, ",") {
		firstText, lastText, isRange := strings.Cut(revisionRange, "-")
		first, err := a.resolveRevision(ctx, "--written-in", firstText)
		last := first
		if isRange && err == nil {
			last, err = a.resolveRevision(ctx, "--written-in", lastText)
		}
		if err != nil {
			return err
		}
		options := client.ListOptions{MinRevision: min(first, last), MaxRevision: max(first, last)}
		for version, err := range a.getHistoryClient().ListVersions(ctx, keys, options) {
			if err != nil {
				return err
			}
			key := string(version.GetKey())
			filter.OnlyKeys[key] = true
			if version.GetRestoredFrom() != 0 || a.gateway != nil { // The plugin's writes are ordinary ones.
				filter.RestoreRevisions[key] = max(filter.RestoreRevisions[key], version.GetRevision())
			}
		}
	}
	return nil
}

// formatRevisionRanges returns the argument of --written-in for ascending revisions.
func formatRevisionRanges(revisions []int64) (text string) {
	for index, revision := range revisions {
		if index == 0 || revisions[index-1] != revision-1 {
			text += "," + strconv.FormatInt(revision, 10)
		} else if index == len(revisions)-1 || revisions[index+1] != revision+1 {
			text += "-" + strconv.FormatInt(revision, 10)
		}
	}
	return strings.TrimPrefix(text, ",")
}
