package kube

import (
	"context"
	"path"
	"strings"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/voskar-cloud/revstore/client"
)

// scanScope selects objects of the API server with prefix.
type scanScope struct {
	prefix string
	// namespace is ignored with allNamespaces. If both are zero, no namespaced object is selected.
	namespace                    string
	allNamespaces, clusterScoped bool
}

// scanObjects calls visit, one call at a time, for each decodable object in scope at revision. It omits
// excludedResources and, with allNamespaces, Pods, which are most of a cluster's bytes.
func (s *Store) scanObjects(ctx context.Context, scope scanScope, revision int64, visit func(*entry)) error {
	source := s.selectStore(revision)
	firstRefs, err := source.listFirstRefs(ctx, scope.prefix, revision)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequests)
	for _, first := range firstRefs {
		selected := Ref{Prefix: scope.prefix, Path: first.Path}
		isSelected := scope.clusterScoped
		if first.Namespace != "" && scope.allNamespaces {
			isSelected = first.Path != pathPods
		} else if first.Namespace != "" {
			selected.Namespace, isSelected = scope.namespace, scope.namespace != ""
		}
		if !isSelected || excludedResources[first.Path] != "" {
			continue
		}
		group.Go(func() error {
			return source.scanKeys(ctx, client.SelectPrefix(selected.GetKey()), func(keyValue *mvccpb.KeyValue) {
				if version := s.newEntry(ctx, keyValue); version.object != nil {
					mutex.Lock()
					defer mutex.Unlock()
					visit(version)
				}
			}, clientv3.WithLimit(listPageSize), clientv3.WithRev(revision))
		})
	}
	return group.Wait()
}

// listFirstRefs returns the first object of each resource that has keys under prefix at revision.
func (s *Store) listFirstRefs(ctx context.Context, prefix string, revision int64) (refs []Ref, err error) {
	for startKey := prefix; ; {
		found, err := s.readKeys(ctx, clientv3.OpGet(startKey, clientv3.WithRange(clientv3.GetPrefixRangeEnd(prefix)),
			clientv3.WithLimit(1), clientv3.WithKeysOnly(), clientv3.WithRev(revision)))
		if err != nil || found[0] == nil {
			return refs, err
		}
		key := string(found[0].Key)
		ref := parseKey(prefix, key)
		// Other applications' keys can have more segments. Their directory is skipped like that of a resource.
		for parent := key; ref.Path == "" && len(parent) > len(prefix); parent = path.Dir(parent) {
			ref = parseKey(prefix, parent)
		}
		startKey = key + "\x00"
		if ref.Path != "" && strings.HasPrefix(key, ref.getResourcePrefix()) {
			refs, startKey = append(refs, ref), clientv3.GetPrefixRangeEnd(ref.getResourcePrefix())
		}
	}
}

// readCurrentRevision returns the cluster's revision.
func (s *Store) readCurrentRevision(ctx context.Context) (int64, error) {
	ctx, cancel := s.client.LimitContext(ctx)
	defer cancel()
	response, err := s.client.Get(ctx, s.Prefix)
	if err != nil {
		return 0, err
	}
	return response.Header.GetRevision(), nil
}
