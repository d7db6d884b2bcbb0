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

// objectPageSize bounds the responses of a scan that includes Secrets and ConfigMaps, which can have 1 MiB each.
const objectPageSize = 128

// scanScope selects objects of the API server with prefix.
type scanScope struct {
	prefix string
	// With allNamespaces and without allPods, namespaces limits only the Pods, which are most of a cluster's bytes.
	namespaces                            map[string]bool
	allNamespaces, allPods, clusterScoped bool
}

// listKeyPrefixes returns the prefixes of the selected keys of the resources in a result of listFirstRefs.
func (s scanScope) listKeyPrefixes(firstRefs []Ref) (prefixes []string) {
	for _, first := range firstRefs {
		switch {
		case excludedResources[first.Path] != "":
		case first.Namespace == "" && s.clusterScoped, first.Namespace != "" && s.allNamespaces && (s.allPods || first.Path != pathPods):
			prefixes = append(prefixes, first.getResourcePrefix())
		case first.Namespace != "":
			for namespace := range s.namespaces {
				prefixes = append(prefixes, Ref{Prefix: s.prefix, Path: first.Path, Namespace: namespace}.GetKey())
			}
		}
	}
	return prefixes
}

// scanObjects calls visit, one call at a time, for each object in scope at revision, which may be undecodable. It omits
// excludedResources.
func (s *Store) scanObjects(ctx context.Context, scope scanScope, revision int64, visit func(*entry)) error {
	source := s.selectStore(revision)
	firstRefs, err := source.listFirstRefs(ctx, scope.prefix, revision)
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequests)
	for _, prefix := range scope.listKeyPrefixes(firstRefs) {
		group.Go(func() error {
			return source.scanKeys(ctx, client.SelectPrefix(prefix), func(keyValue *mvccpb.KeyValue) {
				if version := s.newEntry(ctx, keyValue); version.isKubernetes() {
					mutex.Lock()
					defer mutex.Unlock()
					visit(version)
				}
			}, clientv3.WithLimit(objectPageSize), clientv3.WithRev(revision))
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
