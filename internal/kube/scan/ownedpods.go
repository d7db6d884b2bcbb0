package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// readOwnedPods reads the removed Pods among changes that lie outside scope, in each namespace in which a Namespace or
// CRD among roots owned one, directly or through other objects. It reports whether there is such a namespace.
func (s *scanner) readOwnedPods(ctx context.Context, scope Scope, roots []*graph.Incarnation, changes []change) bool {
	containers := slices.DeleteFunc(slices.Clone(roots), func(root *graph.Incarnation) bool { return !root.Ref.HasContent() })
	if len(containers) == 0 || s.err != nil {
		return false
	}
	removals := slices.DeleteFunc(slices.Clone(changes), func(change change) bool {
		if !change.isRemoval() {
			return true
		}
		ref := kube.ParseKey(scope.Prefix, change.Key)
		return ref.Path != kube.PathPods || scope.containsRef(ref)
	})
	positions := listPodPositions(containers, removals)
	getOwnerUIDs := sync.OnceValue(func() map[types.UID]bool { return s.indexDescendantUIDs(containers) })
	isOwner := func(owner metav1.OwnerReference) bool { return getOwnerUIDs()[owner.UID] }
	var mutex sync.Mutex
	namespaces := map[string]bool{}
	// Nearly all of these Pods are unrelated, so they are not kept, and do not count toward maxPlanKeys.
	s.err = s.store.ReadPositions(ctx, positions,
		func(ctx context.Context, index int, keyValue *mvccpb.KeyValue, err error) error {
			if errors.Is(err, rpctypes.ErrCompacted) {
				return nil
			}
			if slices.ContainsFunc(s.store.NewEntry(ctx, keyValue).ListOwners(), isOwner) {
				mutex.Lock()
				defer mutex.Unlock()
				namespaces[kube.ParseKey(scope.Prefix, positions[index].Key).Namespace] = true
			}
			return err
		})
	s.readRemovedVersions(ctx, removals, func(key string) bool { return namespaces[kube.ParseKey(scope.Prefix, key).Namespace] })
	return len(namespaces) > 0
}

// listPodPositions returns, for each of removals that follows the deletion of one of containers, the last revision at
// which both can have existed. The read of a Pod that was created later returns no value.
func listPodPositions(containers []*graph.Incarnation, removals []change) (positions []Position) {
	for _, removal := range removals {
		position := Position{Key: removal.Key}
		for _, container := range containers {
			if container.IsDeletedAt(removal.Revision) {
				endRevision := min(cmp.Or(container.Removal.Revision, removal.Revision), removal.Revision)
				position.Revision = max(position.Revision, endRevision-1)
			}
		}
		if position.Revision != 0 {
			positions = append(positions, position)
		}
	}
	return positions
}

// indexDescendantUIDs returns the UIDs of roots, which can be of an earlier graph, and of their known descendants.
func (s *scanner) indexDescendantUIDs(roots []*graph.Incarnation) map[types.UID]bool {
	var current []*graph.Incarnation
	for _, root := range roots {
		current = append(current, s.getGraph().FindLastCreated(root.Key, root.CreateRevision))
	}
	uids := map[types.UID]bool{}
	for _, object := range listDescendants(current) {
		uids[object.UID] = true
	}
	return uids
}
