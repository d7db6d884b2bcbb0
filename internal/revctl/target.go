package revctl

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/scan"
)

const targetHelp = `TARGET is a key, such as /registry/configmaps/shop/settings, or a Kubernetes object as kubectl names it:
"deployment/web -n shop" or "deploy web -n shop". A type alone selects all its objects, and -n alone a whole namespace.`

const (
	// The search for an object in other namespaces only improves an error message, so it is brief.
	namespaceSearchTimeout = 2 * time.Second
	maxSuggestedNamespaces = 5
)

var errNotFound = errors.New("not found, now or in the history window")

// targetFlags modify the TARGET arguments.
type targetFlags struct {
	namespace string
	isPrefix  bool
	// The remaining flags narrow the target.
	selectors, exclusions         []string
	writtenRevisions, helmRelease string
	// defaultsToAllKeys permits an absent TARGET.
	defaultsToAllKeys bool
}

func (f *targetFlags) registerFlags(command *cobra.Command, allowsPrefix bool) {
	command.Flags().StringVarP(&f.namespace, "namespace", "n", "", "Kubernetes namespace (default: \"default\" for one object, all for a type)")
	if allowsPrefix {
		command.Flags().BoolVar(&f.isPrefix, "prefix", false, "select every key that starts with TARGET")
	}
	command.ValidArgsFunction = func(_ *cobra.Command, arguments []string, _ string) ([]string, cobra.ShellCompDirective) {
		if len(arguments) > 0 {
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return kube.ListTypeNames(), cobra.ShellCompDirectiveNoFileComp
	}
}

// target is what a command acts on.
type target struct {
	kube.Selection
	filter kube.Filter
	// isRawKey is true if the operator gave a key or prefix. Otherwise ref is set, unless only -n was given.
	isRawKey bool
	ref      kube.Ref
	// arguments select the target again on a command line, and scopeArguments select it without the filter.
	arguments, scopeArguments []string
	// helmWrites and helmOperations are those of filter.Release in the window.
	helmWrites     []kube.HelmWrite
	helmOperations []kube.HelmOperation
}

func (t *target) String() string { return formatCommand(t.arguments) }

func (a *app) resolveScope(ctx context.Context, flags targetFlags, arguments []string) (*target, error) {
	namespace := strings.ToLower(strings.TrimSpace(flags.namespace))
	switch {
	case strings.Contains(namespace, "/"):
		return nil, fmt.Errorf("--namespace is %q, expected a name without a slash", namespace)
	case len(arguments) == 0 && (namespace == "" || flags.isPrefix):
		return nil, fmt.Errorf("name a key, an object or a namespace\n%s", targetHelp)
	case len(arguments) == 0:
		return &target{Selection: kube.SelectNamespace(a.store.Prefix, namespace), arguments: []string{"-n", namespace}}, nil
	case flags.isPrefix || strings.HasPrefix(arguments[0], "/"):
		if len(arguments) > 1 || namespace != "" {
			return nil, fmt.Errorf("%q is a key or key prefix, which takes neither a second argument nor --namespace", arguments[0])
		}
		return newKeyTarget(arguments[0], flags.isPrefix), nil
	case arguments[0] == "":
		return nil, errors.New("the key is empty")
	}
	// A word such as "service/web" is a key if that key has a history, and if it is no Kubernetes type.
	mayBeKey := len(arguments) == 1 && namespace == ""
	keyTarget := newKeyTarget(arguments[0], false)
	if mayBeKey {
		hasHistory, err := a.store.HasHistory(ctx, keyTarget.Selection)
		if hasHistory || err != nil && !errors.Is(err, rpctypes.ErrPermissionDenied) {
			return keyTarget, err
		}
	}
	typeName, objectName, hasName := strings.Cut(strings.TrimSpace(strings.Join(arguments, "/")), "/")
	selection, ref, err := a.store.Resolve(ctx, scan.Name{Type: strings.TrimSpace(typeName), Object: strings.TrimSpace(objectName), Namespace: namespace})
	if err == nil && hasName && (ref.Name == "" || strings.Contains(ref.Name, "/")) {
		err = fmt.Errorf("%w in %q: expected TYPE/NAME or TYPE NAME", scan.ErrUnknownType, strings.Join(arguments, " "))
	}
	if mayBeKey && errors.Is(err, scan.ErrUnknownType) {
		return keyTarget, nil
	}
	return &target{Selection: selection, ref: ref, arguments: listObjectArguments(ref)}, err
}

func newKeyTarget(key string, isPrefix bool) *target {
	resolved := &target{Selection: kube.Selection{Keys: client.SelectKey(key)}, isRawKey: true, arguments: []string{key}}
	if isPrefix {
		resolved.Keys, resolved.arguments = client.SelectPrefix(key), []string{key, "--prefix"}
	}
	return resolved
}

func listObjectArguments(ref kube.Ref) []string {
	arguments := []string{strings.TrimSuffix(ref.String(), "/")}
	if ref.Namespace != "" {
		arguments = append(arguments, "-n", ref.Namespace)
	}
	return arguments
}

func (a *app) resolveSingleTarget(ctx context.Context, flags targetFlags, arguments []string) (*target, error) {
	resolved, err := a.resolveTarget(ctx, flags, arguments)
	if err == nil && !resolved.IsSingleKey() {
		return nil, fmt.Errorf("%s is a set of objects: name one of them. \"revctl history %s\" lists them", resolved, resolved)
	}
	return resolved, err
}

// checkEtcdPrefix fails if the target is under --etcd-prefix, and no key under that prefix exists or has existed in the window.
func (a *app) checkEtcdPrefix(ctx context.Context, selected *target) error {
	if !strings.HasPrefix(selected.Keys.Key, a.store.Prefix) || a.gateway != nil {
		return nil
	}
	hasKeys, err := a.store.HasHistory(ctx, newKeyTarget(a.store.Prefix, true).Selection)
	if hasKeys || errors.Is(err, rpctypes.ErrPermissionDenied) {
		return nil
	} else if err != nil {
		return err
	}
	return fmt.Errorf("no key starts with %q; check that --endpoints and --etcd-prefix match those of kube-apiserver", a.store.Prefix)
}

// requireHistory fails if the target neither exists nor has existed in the window, and suggests the likely mistake.
func (a *app) requireHistory(ctx context.Context, selected *target) error {
	if selected.Namespace != "" {
		// One key answers this, whereas searching the content would scan the whole store.
		ref := kube.GetNamespaceRef(a.store.Prefix, selected.Namespace)
		selected = &target{Selection: kube.Selection{Keys: client.SelectKey(ref.GetKey())}, ref: ref, arguments: listObjectArguments(ref)}
	}
	if hasHistory, err := a.store.HasHistory(ctx, selected.Selection); hasHistory || err != nil {
		return err
	}
	if err := a.checkEtcdPrefix(ctx, selected); err != nil {
		return fmt.Errorf("%s: not found: %w", selected, err)
	}
	ctx, cancel := context.WithTimeout(ctx, namespaceSearchTimeout)
	defer cancel()
	var hint string
	switch {
	case !selected.IsSingleKey():
	case selected.isRawKey:
		prefix := newKeyTarget(selected.Keys.Key, true)
		if hasKeys, _ := a.store.HasHistory(ctx, prefix.Selection); hasKeys {
			hint = fmt.Sprintf("\nOther keys start with it: \"revctl history %s\" lists them.", prefix)
		}
	case selected.ref.Namespace != "":
		if namespaces, _ := a.store.ListNamespaces(ctx, selected.ref, maxSuggestedNamespaces); len(namespaces) > 0 {
			hint = "\nDid you mean -n " + strings.Join(namespaces, " or -n ") + "?"
		}
	}
	return fmt.Errorf("%s: %w%s", selected, errNotFound, hint)
}
