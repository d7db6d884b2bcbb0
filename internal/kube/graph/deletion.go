package graph

import (
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// Relation is the role that a parent has for its child.
type Relation int

const (
	// Container is the child's Namespace or CRD.
	Container Relation = iota
	// Owner is named by an owner reference.
	Owner
	// FormerOwner lost its reference because it had been deleted, and not because it orphaned the child.
	FormerOwner
	// ImplicitOwner owns the child by its name or its labels, without a reference.
	ImplicitOwner
	// Consumer finds the child by name, and its deletion does not extend to it.
	Consumer
)

// Link is the other end of the relation between a parent and a child.
type Link struct {
	*Incarnation
	Relation Relation
}

// IsOwner reports whether the child has or had an owner reference to the parent.
func (l Link) IsOwner() bool { return l.Relation == Owner || l.Relation == FormerOwner }

func (g *Graph) listContainers(object *Incarnation) (links []Link) {
	for _, ref := range object.Ref.ListContainers() {
		container := g.FindLastCreated(ref.GetKey(), object.GetEndRevision())
		if container != nil && !container.IsRemovedAt(object.CreateRevision) {
			links = append(links, Link{container, Container})
		}
	}
	return links
}

func (g *Graph) listOwners(object *Incarnation) (links []Link) {
	endRevision := object.GetEndRevision()
	for _, reference := range object.GetVersionAt(endRevision).ListOwners() {
		if owner := g.FindOwner(reference, endRevision); owner != nil {
			links = append(links, Link{owner, Owner})
		}
	}
	for index, next := range object.Versions[1:] {
		previous := object.Versions[index]
		if next.ModRevision > endRevision || !mayRetainOwner(previous, next) {
			continue
		}
		for _, reference := range previous.ListOwners() {
			owner := g.FindOwner(reference, next.ModRevision)
			// A controller with a stale cache can add the reference again after the orphaning has finished.
			if owner != nil && !owner.IsOwnerOf(next) && owner.IsDeletedAt(next.ModRevision) &&
				(!owner.OrphansDependents() || owner.isCollectedAt(previous.ModRevision)) {
				links = append(links, Link{owner, FormerOwner})
			}
		}
	}
	return links
}

// mayRetainOwner reports whether a write after previous, up to next, can have kept an owner reference. The garbage
// collector drops a reference only if another one remains, and adds none.
func mayRetainOwner(previous, next *kube.Entry) bool {
	return slices.ContainsFunc(next.ListOwners(), func(reference metav1.OwnerReference) bool {
		return next.Version != previous.Version+1 || slices.ContainsFunc(previous.ListOwners(),
			func(earlier metav1.OwnerReference) bool { return getReferenceID(earlier) == getReferenceID(reference) })
	})
}

// isCollectedAt reports whether the garbage collector deleted the object's dependents at revision.
func (i *Incarnation) isCollectedAt(revision int64) bool {
	return i.IsRemovedAt(revision) || i.IsDeletedAt(revision) && !hasOrphanFinalizer(i.GetVersionAt(revision))
}

// OrphansDependents reports whether the object was deleted with the propagation policy Orphan.
func (i *Incarnation) OrphansDependents() bool {
	return slices.ContainsFunc(i.Versions, hasOrphanFinalizer)
}

func hasOrphanFinalizer(version *kube.Entry) bool {
	return version.IsTerminating() &&
		slices.Contains(version.Object.Metadata.GetFinalizers(), metav1.FinalizerOrphanDependents)
}

// classifyDeletion sets IsCascaded and BaseRevision. firstPrunes holds the first revision in which each restore pruned
// a key.
func (i *Incarnation) classifyDeletion(firstPrunes map[RestoreID]int64) {
	if i.DeletionRevision == 0 || i.BaseRevision != 0 {
		return
	}
	i.BaseRevision = i.DeletionRevision - 1 // This also ends the recursion if owner references form a cycle.
	addCause := func(baseRevision int64) { i.IsCascaded, i.BaseRevision = true, min(i.BaseRevision, baseRevision) }
	if revision, isPruned := firstPrunes[i.Removal.Restore]; isPruned {
		addCause(revision - 1)
	}
	// An owner without an incarnation was removed before the window, and so has no link.
	hasOnlyDeletedOwners, ownerBaseRevisions := len(i.GetVersionAt(i.DeletionRevision).ListOwners()) > 0, []int64{}
	for _, parent := range i.Parents {
		isDeleted := parent.IsDeletedAt(i.DeletionRevision)
		if isDeleted {
			parent.classifyDeletion(firstPrunes)
		}
		switch {
		case parent.Relation == Owner:
			isResolvable := parent.Ref.Namespace == "" || i.Ref.Namespace != ""
			hasOnlyDeletedOwners = hasOnlyDeletedOwners && isResolvable && parent.isCollectedAt(i.DeletionRevision)
			ownerBaseRevisions = append(ownerBaseRevisions, parent.BaseRevision)
		case isDeleted && (parent.Relation == Container || parent.Relation == ImplicitOwner):
			addCause(parent.BaseRevision)
		}
	}
	if hasOnlyDeletedOwners && len(ownerBaseRevisions) > 0 {
		addCause(slices.Max(ownerBaseRevisions))
	} else if hasOnlyDeletedOwners {
		addCause(i.BaseRevision)
	}
	// A prune reverses the restore that recreated the object, so a direct deletion before that restore holds again.
	if i.Removal.Restore != (RestoreID{}) && i.Previous != nil {
		i.Previous.classifyDeletion(firstPrunes)
		i.IsCascaded = i.Previous.IsCascaded
	}
}

// ListCascadeChildren returns Children, and the descendants of live children that the object's own cascade deleted.
// A prune deletes data itself, and leaves the controlled owners in between to the garbage collector.
func (i *Incarnation) ListCascadeChildren() []Link {
	children, isVisited := slices.Clip(i.Children), map[*Incarnation]bool{}
	var addDescendants func(owner *Incarnation)
	addDescendants = func(owner *Incarnation) {
		for _, child := range owner.Children {
			switch {
			case child.Relation != Owner || isVisited[child.Incarnation]:
			case child.DeletionRevision == 0:
				isVisited[child.Incarnation] = true
				addDescendants(child.Incarnation)
			case owner != i && child.BaseRevision == i.BaseRevision:
				children = append(children, child)
			}
		}
	}
	addDescendants(i)
	return children
}
