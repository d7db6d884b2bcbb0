package model

import (
	"cmp"
	"slices"

	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/sets"
)

// Actor is who made a write.
type Actor string

// The actors. ActorController stands for the built-in controllers that have no value of their own.
const (
	ActorUser       Actor = "user"
	ActorRewind     Actor = "revctl"
	ActorCollector  Actor = "garbage collector"
	ActorContainer  Actor = "Namespace or CRD controller"
	ActorFinalizer  Actor = "finalizer"
	ActorOperator   Actor = "operator"
	ActorController Actor = "controller"
	ActorKubelet    Actor = "kubelet"
)

// cause is the origin of a cascade: a command, or a controller's own decision such as a scale-down.
type cause struct {
	// baseRevision is the last revision before its first write.
	baseRevision int64
}

// deletion is the truth about a deletion, which the store does not record.
type deletion struct {
	actor Actor
	// triggers are the deleted objects to which actor reacted. A direct deletion and a prune have none.
	triggers []*incarnation
	// finalized is the object whose finalizer made the deletion, if no parent had been deleted.
	finalized *incarnation
	// revertsRevival is true for the prune of an object that a restore had recreated after a deletion without a deleted
	// parent.
	revertsRevival bool
	// followsParent is true if the same command had deleted a parent, whose cascade would have included the object.
	followsParent bool
	// causes are those of triggers, or the deletion's own one.
	causes []*cause
	// revision is that of the first write that marked or removed the object.
	revision int64
	// owners include those whose reference the garbage collector had removed.
	containers, owners []*incarnation
}

func newCascadedDeletion(triggers ...*incarnation) deletion {
	result := deletion{triggers: triggers}
	for _, trigger := range triggers {
		result.causes = append(result.causes, trigger.deletion.causes...)
	}
	return result
}

func (d *deletion) isDirect() bool {
	return len(d.triggers) == 0 && (d.actor != ActorRewind || d.revertsRevival)
}

// getLastCause returns the cause before which the object was not yet due for deletion.
func (d *deletion) getLastCause() *cause {
	return slices.MaxFunc(d.causes, func(a, b *cause) int { return cmp.Compare(a.baseRevision, b.baseRevision) })
}

func (d *deletion) listParents() []*incarnation {
	return slices.Concat(d.containers, d.owners, d.triggers)
}

// listBaseRevisions returns the base revision of each cascade that included the object, whichever reached it first.
func (d *deletion) listBaseRevisions() (revisions []int64) {
	for _, cause := range d.causes {
		revisions = append(revisions, cause.baseRevision)
	}
	if d.finalized != nil {
		// By the rules, that deletion is a direct one, which only a choice reverses.
		revisions = append(revisions, d.revision-1)
	}
	for _, parent := range d.listParents() {
		if (!d.isDirect() || d.revertsRevival) && parent.deletion != nil && parent.deletion.revision < d.revision {
			revisions = append(revisions, parent.deletion.listBaseRevisions()...)
		}
	}
	return revisions
}

type objectVersion struct {
	revision int64
	object   Object
	// overwriter is the deleted object whose finalizer wrote this version's content, or nil.
	overwriter *incarnation
}

// incarnation is an object from the creation of its key to the removal.
type incarnation struct {
	Ref
	key      string
	uid      types.UID
	lineage  lineage
	creator  Actor
	versions []objectVersion
	// object is that of the last version. Stored objects are immutable.
	object Object
	// containerRefs caches listContainers.
	containerRefs []Ref
	// deletion is nil until the object is marked or removed, and removalRevision is zero until it is removed.
	deletion        *deletion
	removalRevision int64
	// droppedOwners are the deleted owners whose references the garbage collector has removed.
	droppedOwners []*incarnation
	// deletedChildren are the objects that had this one as a parent or trigger when they were deleted.
	deletedChildren []*incarnation
	// cachedResource is the version of a custom resource in the operator's cache, or nil.
	cachedResource *CustomResource
	// staleDeletionCount is the number of requests that the controller of a suspended container still makes.
	staleDeletionCount int
	// result is set when a Pod's container exits.
	result podResult
	// hasWaivedResult is true once --repeat-work or --keep-outcome has overridden result.
	hasWaivedResult bool
}

func (i *incarnation) getCreateRevision() int64 { return i.versions[0].revision }

func (i *incarnation) isLive() bool { return i != nil && i.removalRevision == 0 }

// isIntact reports whether the object exists and is not terminating.
func (i *incarnation) isIntact() bool { return i != nil && i.deletion == nil }

func (i *incarnation) isDeletedAt(revision int64) bool {
	return i != nil && !i.isIntact() && i.deletion.revision <= revision
}

func (i *incarnation) existsAt(revision int64) bool {
	return i.getCreateRevision() <= revision && (i.isLive() || revision < i.removalRevision)
}

// findFinalizedRevision returns the last deletion by a finalizer on which the cascade of i depends, or zero.
func (i *incarnation) findFinalizedRevision() (revision int64) {
	if i.deletion.finalized != nil {
		return i.deletion.revision
	}
	for _, trigger := range i.deletion.triggers {
		revision = max(revision, trigger.findFinalizedRevision())
	}
	return revision
}

// hasTriggerAt reports whether an object whose deletion caused that of i still existed at revision.
func (i *incarnation) hasTriggerAt(revision int64) bool {
	return slices.ContainsFunc(i.deletion.triggers, func(trigger *incarnation) bool {
		return trigger.existsAt(revision) || trigger.hasTriggerAt(revision)
	})
}

// listRootRevisions returns the revision of each request or prune with which the object's cascade began.
func (i *incarnation) listRootRevisions() (revisions []int64) {
	d := i.deletion
	if d.actor == ActorRewind {
		revisions = []int64{d.causes[0].baseRevision + 1}
	} else if len(d.triggers) == 0 {
		return []int64{d.revision}
	}
	triggers := filterSlice(slices.Concat(d.triggers, d.containers), func(parent *incarnation) bool {
		return parent.isDeletedAt(d.revision)
	})
	if !slices.ContainsFunc(d.owners, func(owner *incarnation) bool { return !owner.isDeletedAt(d.revision) }) {
		// The garbage collector would have deleted it if its Namespace or CRD had not.
		triggers = slices.Concat(triggers, d.owners)
	}
	for _, trigger := range triggers {
		// A controller with a stale cache can add a dropped reference again.
		isReferenced := findOwnerReference(i.getIntactObject(d.revision), trigger.uid) != nil
		if isReferenced || !slices.Contains(i.droppedOwners, trigger) {
			revisions = append(revisions, trigger.listRootRevisions()...)
		}
	}
	return revisions
}

// isInCascadeOf reports whether one request caused both deletions, other than through a finalizer of an object that is
// no ancestor of i.
func (i *incarnation) isInCascadeOf(other *incarnation) bool {
	revisions := other.listRootRevisions()
	return (other.deletion.finalized == nil || i.wasOwnedBy(other.deletion.finalized) || i.wasOwnedBy(other)) &&
		(i.deletion.finalized == nil || i.wasOwnedBy(i.deletion.finalized)) &&
		slices.ContainsFunc(i.listRootRevisions(), func(root int64) bool {
			return slices.Contains(revisions, root)
		})
}

// hasSameRoots reports whether both deletions have exactly the same requests as their origins.
// A finalizer's later deletion counts as another origin, since the history shows it as a direct one.
func (i *incarnation) hasSameRoots(other *incarnation) bool {
	return i.findFinalizedRevision() <= other.findFinalizedRevision() &&
		sets.New(i.listRootRevisions()...).Equal(sets.New(other.listRootRevisions()...))
}

// wasOwnedBy reports whether ancestor was a direct or indirect owner of the object at the deletions in between.
func (i *incarnation) wasOwnedBy(ancestor *incarnation) bool {
	pending := []*incarnation{i}
	for index := 0; index < len(pending); index++ {
		if truth := pending[index].deletion; truth != nil {
			pending = append(pending,
				filterSlice(truth.owners, func(owner *incarnation) bool { return !slices.Contains(pending, owner) })...)
		}
	}
	return slices.Contains(pending[1:], ancestor)
}

// listIntactVersions returns the versions that are not terminating.
func (i *incarnation) listIntactVersions() []objectVersion {
	return filterSlice(i.versions, func(version objectVersion) bool { return !isMarked(version.object) })
}

// getObjectAt returns the version at revision, at which the object must exist.
func (i *incarnation) getObjectAt(revision int64) Object {
	earlier := filterSlice(i.versions, func(version objectVersion) bool { return version.revision <= revision })
	return earlier[len(earlier)-1].object
}

// getIntactObject returns the element of listIntactVersions that is closest to the state at revision.
func (i *incarnation) getIntactObject(revision int64) Object {
	for _, version := range slices.Backward(i.listIntactVersions()) {
		if version.revision <= revision {
			return version.object
		}
	}
	return i.versions[0].object
}

func filterSlice[T any](elements []T, matches func(T) bool) (matching []T) {
	for _, element := range elements {
		if matches(element) {
			matching = append(matching, element)
		}
	}
	return matching
}

func getLast(incarnations []*incarnation) *incarnation {
	if len(incarnations) == 0 {
		return nil
	}
	return incarnations[len(incarnations)-1]
}
