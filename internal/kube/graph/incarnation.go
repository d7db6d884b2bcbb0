package graph

import (
	"cmp"
	"math"
	"slices"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// Incarnation is one object, from the creation of its key to the removal.
type Incarnation struct {
	Key string
	Ref kube.Ref
	// UID is empty if no version can be decoded.
	UID types.UID
	// Versions are the scanned ones, oldest first. There is at least one.
	Versions       []*kube.Entry
	CreateRevision int64
	// DeletionRevision is the first write that marked or removed the object, or zero.
	DeletionRevision int64
	Removal          Removal
	// IsCascaded is true if the object's Namespace, its CRD or all its owners had been deleted by DeletionRevision, or
	// if a restore pruned it and Previous was not deleted directly. BaseRevision precedes the deletion that began the
	// cascade, or else DeletionRevision.
	IsCascaded   bool
	BaseRevision int64
	// Parents are those at DeletionRevision or, without one, the present ones.
	Parents, Children []Link
	// Next is the incarnation as which a restore has recreated the object. Previous is the inverse.
	Previous, Next *Incarnation

	id objectID
}

func (i *Incarnation) sortVersions() {
	slices.SortFunc(i.Versions, func(a, b *kube.Entry) int { return cmp.Compare(a.ModRevision, b.ModRevision) })
	i.Versions = slices.CompactFunc(i.Versions, func(a, b *kube.Entry) bool { return a.ModRevision == b.ModRevision })
	for _, version := range i.Versions {
		if version.Object != nil {
			i.UID = version.Object.Metadata.GetUID()
			i.id = objectID{version.Object.Kind.Kind, kube.GetUIDPrefix(i.UID)}
		}
	}
	i.DeletionRevision = i.Removal.Revision
	for index := len(i.Versions) - 1; index >= 0 && i.Versions[index].IsTerminating(); index-- {
		i.DeletionRevision = i.Versions[index].ModRevision
	}
}

// IsRemoved reports whether the deletion has finished.
func (i *Incarnation) IsRemoved() bool { return i.Removal.Revision != 0 }

// IsRemovedAt reports whether the deletion had finished at revision.
func (i *Incarnation) IsRemovedAt(revision int64) bool {
	return i.IsRemoved() && i.Removal.Revision <= revision
}

// IsDeletedAt reports whether the deletion had begun at revision.
func (i *Incarnation) IsDeletedAt(revision int64) bool {
	return i.DeletionRevision != 0 && i.DeletionRevision <= revision
}

// GetEndRevision returns DeletionRevision, or the highest integer if there is none.
func (i *Incarnation) GetEndRevision() int64 { return cmp.Or(i.DeletionRevision, math.MaxInt64) }

// GetBaseValueRevision returns BaseRevision, or CreateRevision if the object was created during its cascade.
func (i *Incarnation) GetBaseValueRevision() int64 { return max(i.BaseRevision, i.CreateRevision) }

// GetLastVersion returns the last scanned version, or nil for a nil receiver.
func (i *Incarnation) GetLastVersion() *kube.Entry { return i.GetVersionAt(math.MaxInt64) }

// GetVersionAt returns the last scanned version up to revision, or nil. The receiver may be nil.
func (i *Incarnation) GetVersionAt(revision int64) *kube.Entry {
	if i == nil {
		return nil
	}
	for _, version := range slices.Backward(i.Versions) {
		if version.ModRevision <= revision {
			return version
		}
	}
	return nil
}

// GetIntactVersion returns the last version before DeletionRevision, or nil if that is unknown.
func (i *Incarnation) GetIntactVersion() *kube.Entry { return i.GetVersionAt(i.GetEndRevision() - 1) }

// SkipCanceledDeletion returns revision or, if the object was then terminating and has been intact since, the last
// known revision before that deletion. For every other rule, a canceled deletion has never begun. The receiver may be
// nil.
func (i *Incarnation) SkipCanceledDeletion(revision int64) int64 {
	for i.GetVersionAt(revision).IsTerminating() && !i.IsDeletedAt(revision) &&
		i.GetVersionAt(revision) != i.Versions[0] {
		revision = i.GetVersionAt(revision).ModRevision - 1
	}
	return revision
}

// HasCanceledDeletion reports whether the object is intact, and has been terminating. The receiver may be nil.
func (i *Incarnation) HasCanceledDeletion() bool {
	return i != nil && i.DeletionRevision == 0 && slices.ContainsFunc(i.Versions, (*kube.Entry).IsTerminating)
}

// GetFirst follows Previous to its end.
func (i *Incarnation) GetFirst() *Incarnation {
	for i.Previous != nil {
		i = i.Previous
	}
	return i
}

// GetLast follows Next to its end.
func (i *Incarnation) GetLast() *Incarnation {
	for i.Next != nil {
		i = i.Next
	}
	return i
}

// IsDenotedBy reports whether reference names the object under this UID, or under one that a restore has replaced or
// assigned.
func (i *Incarnation) IsDenotedBy(reference metav1.OwnerReference) bool {
	return getReferenceID(reference) == i.id
}

// IsOwnerOf reports whether version has a reference for which IsDenotedBy.
func (i *Incarnation) IsOwnerOf(version *kube.Entry) bool {
	return slices.ContainsFunc(version.ListOwners(), i.IsDenotedBy)
}

// IsDeletedAfter reports whether the deletion of a parent with relation had begun by DeletionRevision.
func (i *Incarnation) IsDeletedAfter(relation Relation) bool {
	return slices.ContainsFunc(i.Parents, func(parent Link) bool {
		return parent.Relation == relation && parent.IsDeletedAt(i.DeletionRevision)
	})
}

// IsCascadeRunningAt reports whether the deletion is cascaded from one of roots whose cascade was unfinished at
// revision.
func (i *Incarnation) IsCascadeRunningAt(revision int64, roots map[*Incarnation]bool) bool {
	return i.IsCascaded && slices.ContainsFunc(i.Parents, func(parent Link) bool {
		return parent.IsOwner() && parent.DeletionRevision < i.DeletionRevision && parent.IsDeletedAt(revision) &&
			(roots[parent.Incarnation] && (!parent.IsRemovedAt(revision) || parent.hasTerminatingContainerAt(revision)) ||
				parent.IsCascadeRunningAt(revision, roots))
	})
}

// hasTerminatingContainerAt reports whether the Namespace or CRD that deleted the object was terminating at revision.
func (i *Incarnation) hasTerminatingContainerAt(revision int64) bool {
	return slices.ContainsFunc(i.Parents, func(parent Link) bool {
		return parent.Relation == Container && parent.IsDeletedAt(i.DeletionRevision) && !parent.IsRemovedAt(revision)
	})
}

// IsReplacementOf reports whether one cascade deleted first original, which has the same key, and then the object.
// A controller with a stale cache replaces what the garbage collector deletes.
func (i *Incarnation) IsReplacementOf(original *Incarnation) bool {
	// The base revision of an object with several owners is that of the last, but each one's cascade includes it.
	isInCascade := original.BaseRevision == i.BaseRevision || original.IsCascaded &&
		slices.ContainsFunc(original.Parents, func(parent Link) bool {
			return parent.Relation == Owner && parent.BaseRevision == i.BaseRevision &&
				parent.IsDeletedAt(original.DeletionRevision) && original.GetFirst() != i.GetFirst()
		})
	return i.IsCascaded && isInCascade && original.findCascadeEntry() < i.findCascadeEntry()
}

// findCascadeEntry returns the revision in which the object's cascade first deleted it. That cascade can also delete
// the object's recreation, but an incarnation that another request deleted does not make it the cascade's original.
func (i *Incarnation) findCascadeEntry() int64 {
	revision := i.DeletionRevision
	for earlier := i.Previous; earlier != nil; earlier = earlier.Previous {
		if earlier.BaseRevision == i.BaseRevision {
			revision = earlier.DeletionRevision
		}
	}
	return revision
}
