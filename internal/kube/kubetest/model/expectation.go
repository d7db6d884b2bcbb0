package model

import (
	"cmp"
	"math"
	"slices"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
)

// expectation says that a plan may or must recreate item.
type expectation struct {
	item *incarnation
	// reversed is the cause that the request reverses by recreating item.
	reversed *cause
	// intended is the version that the user expects. The plan may also write one of alternatives.
	intended     Object
	alternatives []Object
	// isRequired is false where the specification allows both results.
	isRequired bool
	// needsOwner is true if item may be recreated only together with, or under, one of its owners.
	needsOwner bool
	// needsAnswer is true if only the user can decide whether item is recreated.
	needsAnswer bool
}

// intent is what a request means, given the true causes of all deletions.
type intent struct {
	*Cluster
	request Request
	// recreated has the objects that the plan creates. Those that were optional make their children required.
	recreated    map[lineage]Object
	expectations []*expectation
	// updates has the intended version of each selected live object.
	updates map[*incarnation]Object
	// newer has the selected live objects that did not exist at the restored revision.
	newer []*incarnation
	// changedAgain has the selected live objects whose later change a revert cannot keep.
	changedAgain []*incarnation
}

func (r Request) isUndo() bool { return r.FirstWritten != 0 }

func (c *Cluster) deriveIntent(request Request, recreated map[lineage]Object) *intent {
	n := &intent{Cluster: c, request: request, recreated: recreated, updates: map[*incarnation]Object{}}
	var roots []expectation
	for _, last := range c.incarnations {
		if last == getLast(c.byRef[last.Ref]) && n.isSelected(last) {
			roots = append(roots, n.selectName(last)...)
		}
	}
	// A selected dependent is required once one of its owners exists or is required.
	for count := -1; count != len(n.expectations); {
		count = len(n.expectations)
		for _, root := range roots {
			if root.item.key != request.Key {
				owners, intendedOwners := root.item.deletion.owners, n.listOwners(root.intended)
				// The restore of a revision inside a cascade may write the value before it, which can have no owner.
				written := recreated[root.item.lineage]
				precedesOwners := !request.IsUndelete && written != nil &&
					slices.ContainsFunc(root.alternatives, func(object Object) bool {
						return len(object.GetOwnerReferences()) == 0 && GetContent(object) == GetContent(written)
					})
				root.needsOwner = len(owners) > 0 && len(intendedOwners) > 0 && !precedesOwners
				root.isRequired = root.isRequired && n.hasFutureOwner(owners) && n.hasFutureOwner(intendedOwners) &&
					(root.item.Kind.isData() || !n.prunesAll(intendedOwners))
			}
			n.addExpectation(root)
		}
	}
	// A twin repeats the answers of the other intent, and --include is a request for that object.
	for _, candidate := range request.Includes {
		ref, _ := ParseKey(candidate.Key)
		if item, _ := n.findIncluded(ref); item != nil && !item.isLive() && len(n.listExpectations(item.lineage)) == 0 {
			n.addExpectation(newExpectation(item, item.deletion.getLastCause(), false))
		}
	}
	for _, item := range c.live {
		if incarnations := c.byRef[item.Ref]; len(incarnations) > 1 && n.isSelected(item) {
			for _, earlier := range incarnations[:len(incarnations)-1] {
				n.addRemainingChildren(item, earlier)
			}
		}
	}
	for _, item := range filterKind(c.live, StatefulSet) {
		if intended := n.updates[item]; intended != nil {
			n.addReplicaClaims(item, *item.object.(*appsv1.StatefulSet).Spec.Replicas, intended,
				!hasController(item.object) && !n.isExcluded(item))
		}
	}
	return n
}

// findOriginal returns the first object with the name of item that its cascade deleted. Later ones replaced it.
func (n *intent) findOriginal(item *incarnation) *incarnation {
	for _, candidate := range n.byRef[item.Ref] {
		if candidate == item {
			break
		}
		if item.isInCascadeOf(candidate) {
			return candidate
		}
	}
	return item
}

func listBaseObjects(item *incarnation) (objects []Object) {
	for _, revision := range item.deletion.listBaseRevisions() {
		objects = append(objects, item.getIntactObject(revision))
	}
	return objects
}

// newExpectation intends the version at the base revision. For data, it intends the content that item would have
// without reversed, since an edit after the base revision must not be lost.
func newExpectation(item *incarnation, reversed *cause, isRequired bool) expectation {
	result := expectation{item: item, reversed: reversed, intended: item.getIntactObject(reversed.baseRevision), isRequired: isRequired}
	for _, version := range item.listIntactVersions() {
		isReversed := version.overwriter != nil && slices.Contains(version.overwriter.deletion.causes, reversed)
		if item.Kind.isData() && version.revision > reversed.baseRevision && !isReversed &&
			GetContent(version.object) != GetContent(result.intended) {
			result.intended = version.object
		}
	}
	result.alternatives = filterSlice(listBaseObjects(item), func(object Object) bool {
		return !item.Kind.isData() || GetContent(object) == GetContent(result.intended)
	})
	if !item.Kind.isData() && item.getCreateRevision() > reversed.baseRevision {
		// It has no value at the base revision.
		result.alternatives = append(result.alternatives, item.getIntactObject(math.MaxInt64))
	}
	return result
}

// hasFutureOwner reports whether owners is empty, or one of them exists after a right plan.
func (n *intent) hasFutureOwner(owners []*incarnation) bool {
	return len(owners) == 0 || slices.ContainsFunc(owners, func(owner *incarnation) bool {
		return getLast(n.byLineage[owner.lineage]).isIntact() || n.recreated[owner.lineage] != nil ||
			slices.ContainsFunc(n.listExpectations(owner.lineage), func(e *expectation) bool {
				return n.requiresChildren(e) && !n.isFinishedWork(e)
			})
	})
}

// prunesAll reports whether owners is not empty, and the request prunes each of them.
func (n *intent) prunesAll(owners []*incarnation) bool {
	return n.request.Prune && len(owners) > 0 && !slices.ContainsFunc(owners, func(owner *incarnation) bool {
		last := getLast(n.byLineage[owner.lineage])
		return !slices.Contains(n.newer, last) || n.isExcluded(last)
	})
}

func (n *intent) listExpectations(identity lineage) []*expectation {
	return filterSlice(n.expectations, func(e *expectation) bool { return e.item.lineage == identity })
}

// findIncluded returns the object that --include names for ref and its version, or nil.
func (n *intent) findIncluded(ref Ref) (*incarnation, Object) {
	for _, candidate := range n.request.Includes {
		if item := n.findAt(ref, candidate.Revision); item != nil && item.key == candidate.Key {
			return item, item.getIntactObject(candidate.Revision)
		}
	}
	return nil, nil
}

// isDeclined reports whether --exclude, --include of another object, or --prune omits item.
func (n *intent) isDeclined(item *incarnation) bool {
	if included, _ := n.findIncluded(item.Ref); included != nil {
		return included.lineage != item.lineage || n.isExcluded(item)
	}
	// A prune leaves the Jobs of a live CronJob to it, and so does not omit those of a recreated one.
	isScheduledRun := slices.ContainsFunc(filterKind(n.listOwners(item.getIntactObject(math.MaxInt64)), CronJob),
		func(cronJob *incarnation) bool {
			return item.Kind == Job && !n.isDeclined(cronJob)
		})
	// A replica's claim is created after the version that adds the replica.
	isRestoredReplica := slices.ContainsFunc(filterKind(n.incarnations, StatefulSet), func(set *incarnation) bool {
		return isReplicaClaim(item.Ref, set.Name) && set.existsAt(n.request.Revision)
	})
	return n.isExcluded(item) ||
		n.request.Prune && !isScheduledRun && !isRestoredReplica &&
			n.byLineage[item.lineage][0].getCreateRevision() > n.request.Revision
}

// addExpectation adds e, and the objects that were deleted with its item.
func (n *intent) addExpectation(e expectation) {
	item, incarnations := e.item, n.byLineage[e.item.lineage]
	for _, later := range incarnations[slices.Index(incarnations, item)+1:] {
		// An earlier restore has reversed this deletion. What happened to the object since then takes precedence.
		if later.isLive() || later.deletion.isDirect() {
			return
		}
		e.isRequired = false
		e.alternatives = slices.Concat(e.alternatives, listBaseObjects(later))
	}
	if included, object := n.findIncluded(item.Ref); included != nil && included.lineage == item.lineage {
		e.intended, e.alternatives, e.needsAnswer, e.needsOwner = object, nil, false, false
	}
	// An undo is obliged only to reverse the deletions of the restore that it names.
	isUndone := !n.request.isUndo() || slices.Contains(item.deletion.listBaseRevisions(), n.request.Revision)
	e.isRequired = e.isRequired && isUndone && !n.isDeclined(item) && (!n.request.Prune || !n.isNewer(item))
	if slices.ContainsFunc(n.expectations, func(old *expectation) bool {
		return old.item == item && old.reversed == e.reversed && old.intended == e.intended &&
			old.isRequired == e.isRequired && old.needsOwner == e.needsOwner && old.needsAnswer == e.needsAnswer
	}) {
		return
	}
	n.expectations = append(n.expectations, &e)
	n.addChildren(item, e.reversed, n.requiresChildren(&e))
	for index := slices.Index(incarnations, item); index > 0; index-- {
		earlier := incarnations[index-1]
		if incarnations[index].deletion.actor == ActorRewind || !n.request.IsUndelete && earlier.removalRevision > n.request.Revision {
			n.addChildren(earlier, earlier.deletion.getLastCause(), false)
		}
	}
	if item.Kind == CronJob && n.request.RepeatWork {
		n.addExpiredRun(item)
	}
	if item.Kind == StatefulSet || item.Kind == Deployment {
		n.addFormerRecords(&e)
	}
	if item.Kind == StatefulSet {
		isRequired := n.recreated[item.lineage] != nil || n.requiresChildren(&e) && !n.isLeftToController(&e)
		n.addScaledClaims(&e)
		intended, liveCount := cmp.Or(n.recreated[item.lineage], e.intended), int32(0)
		if holder := n.findHolder(item); holder != nil {
			n.addReplicaClaims(item, 0, intended, false)
			liveCount = *holder.object.(*appsv1.StatefulSet).Spec.Replicas
		}
		n.addReplicaClaims(item, liveCount, intended, isRequired)
	}
}

// requiresChildren reports whether the plan must recreate what was deleted with the item of e.
func (n *intent) requiresChildren(e *expectation) bool {
	return n.recreated[e.item.lineage] != nil && e.item == getLast(n.byLineage[e.item.lineage]) ||
		e.isRequired && (n.findLive(e.item.Ref) == nil || n.isCancelable(e.item) || n.findHolder(e.item) != nil) &&
			e.item.Kind != Pod && !n.hasLostStorage(e)
}

func (n *intent) addChildren(parent *incarnation, reversed *cause, isRequired bool) {
	firstBaseRevision := min(reversed.baseRevision, slices.Min(parent.deletion.listBaseRevisions()))
	for _, child := range parent.deletedChildren {
		truth := child.deletion
		switch original := n.findOriginal(child); {
		case truth.revertsRevival:
		case parent.Kind.isContainer() && n.isSelected(parent) && !n.request.matchesSelector(child.Ref):
		case original.lineage != child.lineage:
			isRestored := original != getLast(n.byLineage[original.lineage])
			if (isRestored || !child.hasSameRoots(original)) && !truth.isDirect() {
				// The original no longer competes for the name, or another cascade includes only one of the two.
				n.addExpectation(newExpectation(child, reversed, false))
			}
			n.addChildren(child, reversed, false)
		case slices.Contains(truth.causes, reversed):
			isTransient := child.creator != ActorUser && child.getCreateRevision() > reversed.baseRevision
			hasOwner := slices.Contains(truth.owners, parent) && !slices.Contains(child.droppedOwners, parent) ||
				n.hasFutureOwner(truth.owners) &&
					n.hasFutureOwner(n.listOwners(child.getIntactObject(reversed.baseRevision)))
			isReversed := !truth.isDirect() &&
				(truth.finalized == nil || n.hasFutureOwner([]*incarnation{truth.finalized}))
			// The child's own finalizer can have deleted an ancestor.
			isReversed = isReversed && parent.findFinalizedRevision() <= truth.revision
			n.addExpectation(newExpectation(child, reversed, isRequired && isReversed && !isTransient && hasOwner))
		case !truth.isDirect() && truth.revision > firstBaseRevision:
			// Rule 3 also covers a child that a concurrent cascade reached first.
			e := newExpectation(child, reversed, false)
			e.needsOwner = len(truth.owners) > 0 && len(e.intended.GetOwnerReferences()) > 0
			n.addExpectation(e)
		}
	}
}

// isLeftToController is rule 4, without the exception for the owners of recreated objects.
func (n *intent) isLeftToController(e *expectation) bool {
	source := n.findSource(e.item.Ref)
	hadController := !n.request.IsUndelete && source != nil && hasController(source.getIntactObject(n.request.Revision))
	// The plan may also recreate the controller whose reference the garbage collector had removed.
	hadController = hadController ||
		slices.ContainsFunc(n.listExpectations(e.item.lineage), func(other *expectation) bool {
			return hasController(other.intended) || slices.ContainsFunc(other.alternatives, hasController)
		})
	return !e.item.Kind.isData() && !n.isInterruptedRun(e) &&
		(hadController || hasController(e.intended) || hasController(e.item.getIntactObject(math.MaxInt64)))
}

// hasLostStorage reports whether e is for a claim or volume whose data no restore can recover.
func (n *intent) hasLostStorage(e *expectation) bool {
	if volume, isVolume := e.intended.(*corev1.PersistentVolume); isVolume {
		return volume.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimDelete
	}
	claim := e.item.getIntactObject(math.MaxInt64)
	return e.item.Kind == Claim && isBound(claim) && !n.findVolume(claim).isIntact()
}

// mustRecreate reports whether a plan that omits the item of e is wrong.
func (n *intent) mustRecreate(e *expectation) bool {
	if n.isCancelable(e.item) {
		return e.isRequired && (e.item.Kind != Volume || !n.hasLostStorage(e))
	}
	return e.isRequired && !n.isLeftToController(e) && !n.hasLostStorage(e) && !n.isFinishedWork(e)
}
