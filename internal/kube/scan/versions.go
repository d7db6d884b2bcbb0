package scan

import (
	"context"
	"iter"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

// versionSequence yields versions, newest first. An error is the last element.
type versionSequence = iter.Seq2[*historypb.Version, error]

// ListVersions iterates over the changes to the selected keys, newest first.
func (s *Store) ListVersions(
	ctx context.Context,
	selection kube.Selection,
	options client.ListOptions,
) iter.Seq2[*historypb.Version, error] {
	listRange := func(keys client.Keys, options client.ListOptions) versionSequence {
		return filterVersions(s.Client.ListVersions(ctx, keys, options), selection.ContainsKey)
	}
	keyOptions := options
	keyOptions.WithValues, keyOptions.WithPrevious = false, false
	if selection.Namespace == "" || selection.WithClusterScoped && options == keyOptions {
		return listRange(selection.Keys, options)
	}
	// Keys are ordered by resource first, so a Namespace is no range. The server filters by substring instead, which
	// also finds resources that this build does not know. The Namespace's own key lacks the trailing slash.
	prefix, contentOptions := selection.Keys.Key, options
	contentOptions.KeyContains = "/" + selection.Namespace + "/"
	content := filterVersions(listRange(selection.Keys, contentOptions),
		func(key string) bool { return kube.ParseKey(prefix, key).Namespace != "" })
	if !selection.WithClusterScoped {
		return mergeVersions(content,
			listRange(client.SelectKey(kube.GetNamespaceRef(prefix, selection.Namespace).GetKey()), options))
	}
	// A list of keys finds the cluster-scoped resources that have changed, so that no other namespace's values are
	// loaded.
	keyOptions.PageSize = VersionPageSize
	return func(yield func(*historypb.Version, error) bool) {
		merged, isMerged := content, map[string]bool{}
		for version, err := range listRange(selection.Keys, keyOptions) {
			if err != nil {
				yield(nil, err)
				return
			}
			ref := kube.ParseKey(prefix, string(version.GetKey()))
			if ref.Namespace == "" && !isMerged[ref.Path] {
				isMerged[ref.Path] = true
				merged = mergeVersions(merged, listRange(client.SelectPrefix(ref.GetResourcePrefix()), options))
			}
		}
		merged(yield)
	}
}

func mergeVersions(first, second versionSequence) versionSequence {
	return func(yield func(*historypb.Version, error) bool) {
		getNext, stop := iter.Pull2(second)
		defer stop()
		next, nextErr, hasNext := getNext()
		yieldSecondAbove := func(revision int64) bool {
			for ; hasNext && (nextErr != nil || next.GetRevision() > revision); next, nextErr, hasNext = getNext() {
				if !yield(next, nextErr) || nextErr != nil {
					return false
				}
			}
			return true
		}
		for version, err := range first {
			if err != nil {
				yield(nil, err)
				return
			}
			if !yieldSecondAbove(version.GetRevision()) || !yield(version, nil) {
				return
			}
		}
		yieldSecondAbove(0)
	}
}

func filterVersions(versions versionSequence, matchesKey func(string) bool) versionSequence {
	return func(yield func(*historypb.Version, error) bool) {
		for version, err := range versions {
			if (err != nil || matchesKey(string(version.GetKey()))) && !yield(version, err) {
				return
			}
		}
	}
}
