package scan

import (
	"context"
	"path"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
)

// getSelection returns a superset of the scope's keys.
func (s Scope) getSelection() kube.Selection {
	if !s.ClusterScoped && !s.AllNamespaces {
		for namespace := range s.Namespaces {
			return kube.SelectNamespace(s.Prefix, namespace)
		}
	}
	return kube.Selection{Keys: client.SelectPrefix(s.Prefix)}
}

// eventAndPodPaths are in key order. Their objects are most of those that a cluster deletes.
var eventAndPodPaths = []string{kube.PathEvents, kube.PathPods}

// selectAllButPodsAndEvents ignores the scope's namespaces.
func (s Scope) selectAllButPodsAndEvents() (selections []kube.Selection) {
	remaining := client.SelectPrefix(s.Prefix)
	for _, path := range eventAndPodPaths {
		omitted := kube.SelectRef(kube.Ref{Prefix: s.Prefix, Path: path}).Keys
		selections = append(selections, kube.Selection{Keys: kube.Keys{Key: remaining.Key, RangeEnd: omitted.Key}})
		remaining.Key = omitted.RangeEnd
	}
	return append(selections, kube.Selection{Keys: remaining})
}

// selectPodsAndEvents returns a superset of those in the scope.
func (s Scope) selectPodsAndEvents() (selections []kube.Selection) {
	namespaces := s.Namespaces
	if s.AllNamespaces {
		namespaces = map[string]bool{"": true}
	}
	for namespace := range namespaces {
		for _, path := range eventAndPodPaths {
			selections = append(selections, kube.SelectRef(kube.Ref{Prefix: s.Prefix, Path: path, Namespace: namespace}))
		}
	}
	return selections
}

// containsRef does not omit ExcludedResources.
func (s Scope) containsRef(ref kube.Ref) bool {
	if ref.Namespace == "" {
		return s.ClusterScoped && ref.Path != ""
	}
	return s.Namespaces[ref.Namespace] || s.AllPods
}

func (s Scope) listLeasePrefixes() (prefixes []string) {
	if s.AllPods {
		return []string{kube.Ref{Prefix: s.Prefix, Path: kube.PathLeases}.GetKey()}
	}
	for namespace := range s.Namespaces {
		prefixes = append(prefixes, kube.Ref{Prefix: s.Prefix, Path: kube.PathLeases, Namespace: namespace}.GetKey())
	}
	return prefixes
}

// objectPageSize bounds the responses of a scan that includes Secrets and ConfigMaps, which can have 1 MiB each.
const objectPageSize = 128

// Scope selects objects of the API server with prefix.
type Scope struct {
	Prefix string
	// With AllNamespaces and without AllPods, namespaces limits only the Pods, which are most of a cluster's bytes.
	Namespaces                            map[string]bool
	AllNamespaces, AllPods, ClusterScoped bool
}

// ListKeyPrefixes returns the prefixes of the selected keys of the resources in a result of ListFirstRefs.
func (s Scope) ListKeyPrefixes(firstRefs []kube.Ref) (prefixes []string) {
	for _, first := range firstRefs {
		switch {
		case kube.ExcludedResources[first.Path] != "":
		case first.Namespace == "" && s.ClusterScoped,
			first.Namespace != "" && s.AllNamespaces && (s.AllPods || first.Path != kube.PathPods):
			prefixes = append(prefixes, first.GetResourcePrefix())
		case first.Namespace != "":
			for namespace := range s.Namespaces {
				prefixes = append(prefixes, kube.Ref{Prefix: s.Prefix, Path: first.Path, Namespace: namespace}.GetKey())
			}
		}
	}
	return prefixes
}

// scanObjects calls visit, one call at a time, for each object in scope at revision, which may be undecodable. It omits
// ExcludedResources.
func (s *Store) scanObjects(ctx context.Context, scope Scope, revision int64, visit func(*kube.Entry)) error {
	source := s.selectStore(revision)
	firstRefs, err := source.ListFirstRefs(ctx, scope.Prefix, revision)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequests)
	for _, prefix := range scope.ListKeyPrefixes(firstRefs) {
		group.Go(func() error {
			return source.scanKeys(ctx, client.SelectPrefix(prefix), objectPageSize, func(keyValue *mvccpb.KeyValue) {
				if version := s.NewEntry(ctx, keyValue); version.IsKubernetes() {
					mutex.Lock()
					defer mutex.Unlock()
					visit(version)
				}
			}, clientv3.WithRev(revision))
		})
	}
	return group.Wait()
}

// ListFirstRefs returns the first object of each resource that has keys under prefix at revision.
func (s *Store) ListFirstRefs(ctx context.Context, prefix string, revision int64) (refs []kube.Ref, err error) {
	for startKey := prefix; ; {
		found, err := s.ReadKeys(ctx, clientv3.OpGet(startKey, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)),
			clientv3.WithLimit(1), clientv3.WithKeysOnly(), clientv3.WithRev(revision)))
		if err != nil || found[0] == nil {
			return refs, err
		}
		key := string(found[0].Key)
		ref := kube.ParseKey(prefix, key)
		// Other applications' keys can have more segments. Their directory is skipped like that of a resource.
		for parent := key; ref.Path == "" && len(parent) > len(prefix); parent = path.Dir(parent) {
			ref = kube.ParseKey(prefix, parent)
		}
		startKey = key + "\x00"
		if ref.Path != "" && strings.HasPrefix(key, ref.GetResourcePrefix()) {
			refs, startKey = append(refs, ref), clientv3.GetPrefixRangeEnd(ref.GetResourcePrefix())
		}
	}
}

// ReadCurrentRevision returns the cluster's revision.
func (s *Store) ReadCurrentRevision(ctx context.Context) (int64, error) {
	ctx, cancel := s.Client.LimitContext(ctx)
	defer cancel()
	response, err := s.Client.Txn(ctx).Commit() // It is linearizable, and needs no permission for a key.
	if err != nil {
		return 0, err
	}
	return response.Header.GetRevision(), nil
}

// ListObjects returns the values of selection at revision that an API server has written, in any order. A selection of
// several keys omits the ExcludedResources.
func (s *Store) ListObjects(
	ctx context.Context,
	selection kube.Selection,
	revision int64,
) (objects []*kube.Entry, err error) {
	addObject := func(version *kube.Entry) {
		key := string(version.Key)
		isExcluded := !selection.IsSingleKey() && kube.ExcludedResources[kube.ParseKey(s.Prefix, key).Path] != ""
		if version.IsKubernetes() && selection.SelectsKey(key) && !isExcluded {
			objects = append(objects, version)
		}
	}
	keys := selection.Keys
	if selection.Namespace != "" {
		scope := Scope{
			Prefix:        keys.Key,
			Namespaces:    map[string]bool{selection.Namespace: true},
			ClusterScoped: selection.WithClusterScoped,
		}
		if err := s.scanObjects(ctx, scope, revision, addObject); err != nil || scope.ClusterScoped {
			return objects, err
		}
		keys = client.SelectKey(kube.GetNamespaceRef(keys.Key, selection.Namespace).GetKey())
	}
	visitKey := func(keyValue *mvccpb.KeyValue) { addObject(s.NewEntry(ctx, keyValue)) }
	err = s.selectStore(revision).scanKeys(ctx, keys, objectPageSize, visitKey, clientv3.WithRev(revision))
	return objects, err
}
