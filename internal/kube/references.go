package kube

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
)

// readMissingReferences completes lastReferences for the owners that would keep their UID. The scans of inspectCollector
// show only the state before the plan's first deletion and the live one, and omit excludedResources.
func (p *Plan) readMissingReferences(ctx context.Context, graph *ownerGraph, owners []*Step) error {
	owners = slices.DeleteFunc(slices.Clone(owners), func(owner *Step) bool { return owner.source == nil || graph.hadDependents(owner) })
	minRevision := p.startRevision + 1
	for _, owner := range owners {
		minRevision = min(minRevision, owner.deletionRevision)
		if owner.lastUID != owner.sourceUID {
			minRevision = min(minRevision, owner.readRevision+1) // deletionRevision is that of another object.
		}
	}
	// With a backup, listChanges omits the objects that were created and deleted after it, so the cluster is read too.
	stores := []*Store{p.store}
	if p.store.backup != nil {
		cluster := *p.store
		cluster.backup, cluster.backupRevision = nil, 0
		stores = append(stores, &cluster)
	}
	for _, scope := range graph.listScopes(owners) {
		for _, store := range stores {
			if err := graph.readReplacedReferences(ctx, store, scope, indexSteps(owners), minRevision); err != nil {
				return err
			}
		}
		for _, prefix := range scope.listLeasePrefixes() {
			err := p.store.scanPrefix(ctx, prefix, func(lease *mvccpb.KeyValue) {
				graph.addReferences(p.store.newEntry(ctx, lease), p.startRevision)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// readReplacedReferences adds the references of the versions in scope that were deleted at or after minRevision, or that
// were current at a deletion of a key in ownersByKey and have been updated since.
func (g *ownerGraph) readReplacedReferences(ctx context.Context, store *Store, scope scanScope, ownersByKey map[string]*Step, minRevision int64) error {
	var reads []*Step
	var mutex sync.Mutex
	// flushReads executes reads if it has at least minCount elements, which bounds its memory.
	flushReads := func(minCount int) error {
		if len(reads) < minCount {
			return nil
		}
		defer func() { reads = nil }()
		return store.readSteps(ctx, reads, (*Step).getReadRevision, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
			if errors.Is(err, rpctypes.ErrCompacted) {
				return nil
			}
			version := store.newEntry(ctx, keyValue)
			mutex.Lock()
			defer mutex.Unlock()
			g.addReferences(version, step.readRevision)
			return err
		})
	}
	// The list is newest first, so ownerDeletion and nextUpdates hold the lowest revisions that follow the current version.
	ownerDeletion, nextUpdates := int64(math.MaxInt64), map[string]int64{}
	for version, err := range store.listChanges(ctx, scope.getSelection(), client.ListOptions{MinRevision: minRevision, PageSize: versionPageSize}) {
		if err == nil {
			err = flushReads(listPageSize)
		}
		if err != nil {
			return err
		}
		key, revision := string(version.GetKey()), version.GetRevision()
		if ref := parseKey(scope.prefix, key); ref.Path == pathEvents || !scope.containsRef(ref) {
			continue // The garbage collector ignores Events.
		}
		if nextUpdates[key] >= ownerDeletion {
			reads = append(reads, &Step{Key: key, readRevision: nextUpdates[key] - 1})
		}
		delete(nextUpdates, key)
		if version.GetOperation() == historypb.Operation_OPERATION_UPDATE {
			nextUpdates[key] = revision
		} else if isDeletion(version) {
			reads = append(reads, &Step{Key: key, readRevision: revision - 1})
			if ownersByKey[key] != nil {
				ownerDeletion = revision
			}
		}
	}
	for key, revision := range nextUpdates {
		reads = append(reads, &Step{Key: key, readRevision: revision - 1})
		if err := flushReads(listPageSize); err != nil {
			return err
		}
	}
	return flushReads(1)
}

// mayHaveExpiredDependents reports whether the step's object has a controller that can have created dependents after the
// backup, and the history that would show them has expired.
func (s *Step) mayHaveExpiredDependents() bool {
	return s.isLatestExpired && (s.Ref.isCustom() || slices.Contains([]string{pathDeployments, pathStatefulSets, pathDaemonSets, pathCronJobs}, s.Ref.Path))
}

func (g *ownerGraph) addReferences(version *entry, revision int64) {
	for _, reference := range version.listOwners() {
		g.addReference(reference.UID, revision)
	}
}

// getSelection returns a superset of the scope's keys.
func (s scanScope) getSelection() Selection {
	if !s.clusterScoped && !s.allNamespaces {
		for namespace := range s.namespaces {
			return SelectNamespace(s.prefix, namespace)
		}
	}
	return Selection{Keys: client.SelectPrefix(s.prefix)}
}

// containsRef does not omit excludedResources.
func (s scanScope) containsRef(ref Ref) bool {
	if ref.Namespace == "" {
		return s.clusterScoped && ref.Path != ""
	}
	return s.namespaces[ref.Namespace] || s.allPods
}

func (s scanScope) listLeasePrefixes() (prefixes []string) {
	if s.allPods {
		return []string{Ref{Prefix: s.prefix, Path: pathLeases}.GetKey()}
	}
	for namespace := range s.namespaces {
		prefixes = append(prefixes, Ref{Prefix: s.prefix, Path: pathLeases, Namespace: namespace}.GetKey())
	}
	return prefixes
}
