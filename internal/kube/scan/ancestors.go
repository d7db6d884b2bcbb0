package scan

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
)

// parentUse is the key of a parent, and the UID by which a child refers to it. uid is empty for a Namespace or CRD.
type parentUse struct {
	key string
	uid types.UID
}

// definitionList identifies the live or the deleted CRDs under an --etcd-prefix.
type definitionList struct {
	prefix    string
	isDeleted bool
}

// readAncestors reads the parents of objects, and those of each deleted parent, which determine the class and the base
// revision of a deletion.
func (s *scanner) readAncestors(ctx context.Context, objects []*graph.Incarnation) {
	versions := make([]*kube.Entry, len(objects))
	for index, object := range objects {
		versions[index] = object.GetVersionAt(object.GetEndRevision())
	}
	s.readParents(ctx, versions)
}

func (s *scanner) readParents(ctx context.Context, children []*kube.Entry) {
	isVisited := map[ownerID]bool{}
	for len(children) > 0 && s.err == nil {
		// firstUses holds the oldest version of a child for each parent.
		firstUses := map[parentUse]int64{}
		addUse := func(use parentUse, child *kube.Entry) {
			if revision, exists := firstUses[use]; use.key != "" && (!exists || child.ModRevision < revision) {
				firstUses[use] = child.ModRevision
			}
		}
		var deletedParents []*kube.Entry
		for _, child := range children {
			ref := s.refs[string(child.Key)]
			for _, container := range ref.ListContainers() {
				addUse(parentUse{key: container.GetKey()}, child)
			}
			for _, reference := range child.ListOwners() {
				id := ownerID{reference.Kind, reference.UID}
				if owner := s.removedOwners[id]; owner == nil && !isVisited[id] {
					addUse(parentUse{s.findOwnerKey(ctx, ref, reference), reference.UID}, child)
				} else if !isVisited[id] {
					deletedParents = append(deletedParents, owner)
				}
				isVisited[id] = true
			}
		}
		children = append(deletedParents, s.readDeletedParents(ctx, firstUses)...)
		s.readDeletionMarks(ctx, children) // The cascade of a Pod that owns something begins with its mark.
	}
}

// readDeletedParents reads the live version of each parent, and the deletions of its key unless that version is the
// intact parent. It returns the last versions of the deleted objects.
func (s *scanner) readDeletedParents(ctx context.Context, firstUses map[parentUse]int64) (deleted []*kube.Entry) {
	var reads []read
	for use := range firstUses {
		reads = append(reads, s.getLiveVersion(use.key))
	}
	s.readVersions(ctx, reads)
	var keys []string
	for use, revision := range firstUses {
		live := s.results[s.getLiveVersion(use.key).Position]
		isIntact := live != nil && !live.IsTerminating() && live.CreateRevision <= revision &&
			(use.uid == "" || live.SatisfiesReference(use.uid))
		if isIntact || s.listedParents[use.key] || s.err != nil {
			continue
		}
		keys, s.listedParents[use.key] = append(keys, use.key), true
		if live.IsTerminating() {
			deleted = append(deleted, live)
		}
	}
	deletions := make([][]change, len(keys))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequests)
	for index, key := range keys {
		group.Go(func() (err error) {
			selection, options := kube.Selection{Keys: client.SelectKey(key)}, client.ListOptions{DeletionsOnly: true}
			deletions[index], err = s.store.collectChanges(groupContext, selection, options, s.history.Revision)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		s.err = err
	}
	return append(
		deleted,
		s.readRemovedVersions(ctx, slices.Concat(deletions...), func(string) bool { return true })...)
}

// findOwnerKey returns "" if no CRD in the window defines the kind of reference.
func (s *scanner) findOwnerKey(ctx context.Context, dependent kube.Ref, reference metav1.OwnerReference) string {
	key := dependent.FindOwnerKey(reference, nil)
	for _, list := range []definitionList{{dependent.Prefix, false}, {dependent.Prefix, true}} {
		if key != "" || s.err != nil {
			break
		}
		if _, isCached := s.resources[list]; !isCached {
			listResources := s.store.ListCustomResources
			if list.isDeleted {
				listResources = s.store.ListDeletedCustomResources
			}
			s.resources[list], s.err = listResources(ctx, kube.Ref{Prefix: list.prefix, Path: kube.PathCRDs}.GetKey())
		}
		key = dependent.FindOwnerKey(reference, s.resources[list])
	}
	return key
}
