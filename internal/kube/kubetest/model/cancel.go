package model

import (
	"cmp"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// maxStaleDeletionCount limits the deletions of a controller's pass that is in flight when its container is suspended.
const maxStaleDeletionCount = 3

// isSuspended reports whether item is a terminating Namespace or CRD that has lost its deletionTimestamp.
func isSuspended(item *incarnation) bool {
	return !item.isIntact() && item.object.GetDeletionTimestamp() == nil
}

func isMarked(object Object) bool {
	return object.GetDeletionTimestamp() != nil || object.GetDeletionGracePeriodSeconds() != nil
}

// isCancelable reports whether the request can keep the terminating object item.
func (n *intent) isCancelable(item *incarnation) bool {
	return n.request.CancelsDeletion && item.isLive() && !item.isIntact() && item.Kind != Pod && item.Kind != Job
}

// skipCanceledDeletions returns the last revision up to revision at which no Namespace or CRD had a deletion that has
// been canceled since. The oracle forgets those deletions, and so cannot judge a restore into one.
func (c *Cluster) skipCanceledDeletions(revision int64) int64 {
	for slices.ContainsFunc(filterKind(c.incarnations, Namespace, Definition), func(item *incarnation) bool {
		return item.existsAt(revision) && !item.isDeletedAt(revision) && isMarked(item.getObjectAt(revision))
	}) {
		revision--
	}
	return revision
}

// applySuspensions checks and makes the writes that stop the controllers of terminating containers.
func (r *Run) applySuspensions(request Request, plan Plan) {
	n := r.cluster.deriveIntent(request, nil)
	n.actor, n.now = ActorRewind, n.now.Add(writeDuration)
	for _, write := range plan.Suspensions {
		decoded, err := decodeWrite(write)
		item := n.findLive(decoded.Ref)
		if err != nil || !n.isCancelable(item) || !item.Kind.isContainer() ||
			decoded.object.GetDeletionTimestamp() != nil || !isMarked(decoded.object) {
			r.reportViolation(IntendedValues, "wrong suspension", "%s: %v", write.Key, err)
			return
		}
		n.putObject(decoded.Ref, decoded.object, decoded.value)
		n.history[len(n.history)-1].RestoredFrom = plan.SourceRevision
		item.staleDeletionCount = n.random.IntN(maxStaleDeletionCount + 1)
	}
}

// checkCancellation checks a write that removes the deletion marks of item.
func (j *judgment) checkCancellation(item *incarnation, object Object) {
	isExpected := slices.ContainsFunc(j.listExpectations(item.lineage),
		func(e *expectation) bool { return !e.needsAnswer })
	included, _ := j.findIncluded(item.Ref)
	expectedFinalizers := item.getIntactObject(item.deletion.revision).GetFinalizers()
	namespace, isNamespace := object.(*corev1.Namespace)
	switch {
	case !j.isCancelable(item) || !isExpected && included != item || j.isDeclined(item):
		kind := "cancellation of another cascade's deletion"
		if item.deletion.isDirect() {
			kind = "cancellation of a direct deletion"
		}
		j.reportViolation(NoRevival, kind, "%s", item)
	case item.Kind.isContainer() && !isSuspended(item):
		j.reportViolation(Survival, "cancellation without a suspension", "%s", item)
	case GetContent(object) != GetContent(item.object):
		j.reportViolation(IntendedValues, "cancellation changes the content", "%s", item)
	case !slices.Equal(object.GetFinalizers(), expectedFinalizers):
		j.reportViolation(IntendedValues, "wrong finalizers", "%s has %v", item, object.GetFinalizers())
	case isNamespace && (namespace.Status.Phase != corev1.NamespaceActive || len(namespace.Spec.Finalizers) == 0):
		j.reportViolation(IntendedValues, "Namespace is not active", "%s", item)
	}
	j.canceled = append(j.canceled, item)
}

// checkCanceledReferences requires that a kept object still has each owner that exists after the plan.
func (j *judgment) checkCanceledReferences() {
	for _, item := range j.canceled {
		for _, oldOwner := range j.listOwners(item.versions[len(item.versions)-2].object) {
			if owner := getLast(j.byLineage[oldOwner.lineage]); j.isStable(owner) &&
				findOwnerReference(item.object, owner.uid) == nil {
				j.reportViolation(IntendedValues, "lost owner reference", "%s lacks %s", item, owner)
			}
		}
	}
}

// forgetCascades makes the deletions that canceled had caused count as if these objects had never been deleted.
func (c *Cluster) forgetCascades(canceled []*incarnation) {
	isChanged := map[*incarnation]bool{}
	for _, item := range canceled {
		isChanged[item] = true
	}
	deleted := filterSlice(c.incarnations, func(item *incarnation) bool { return !item.isIntact() })
	slices.SortFunc(deleted,
		func(a, b *incarnation) int { return cmp.Compare(a.deletion.revision, b.deletion.revision) })
	for _, item := range deleted {
		truth := item.deletion
		if !slices.ContainsFunc(truth.triggers, func(trigger *incarnation) bool { return isChanged[trigger] }) {
			continue
		}
		isDeleted := func(parent *incarnation) bool { return parent.isDeletedAt(truth.revision) }
		triggers := filterSlice(truth.containers, isDeleted)
		owners := c.listOwners(item.getIntactObject(truth.revision))
		if len(owners) > 0 && len(filterSlice(owners, isDeleted)) == len(owners) &&
			!slices.ContainsFunc(owners, func(owner *incarnation) bool {
				return owner.existsAt(truth.revision) &&
					hasFinalizer(owner.getObjectAt(truth.revision), metav1.FinalizerOrphanDependents)
			}) {
			triggers = append(triggers, filterSlice(truth.owners, isDeleted)...)
		}
		if truth.finalized != nil && isDeleted(truth.finalized) {
			triggers = []*incarnation{truth.finalized}
		} else {
			truth.finalized = nil
		}
		truth.triggers, truth.causes, isChanged[item] = triggers, newCascadedDeletion(triggers...).causes, true
		if len(triggers) == 0 {
			truth.causes = []*cause{{baseRevision: truth.revision - 1}}
		}
	}
	for _, item := range c.incarnations {
		item.deletedChildren = slices.DeleteFunc(item.deletedChildren, (*incarnation).isIntact)
		if truth := item.deletion; truth != nil {
			// The references that the garbage collector has dropped are gone as if a user had removed them.
			truth.owners = slices.DeleteFunc(truth.owners, func(owner *incarnation) bool {
				return slices.Contains(canceled, owner) &&
					findOwnerReference(item.getIntactObject(truth.revision), owner.uid) == nil
			})
		}
		for index, version := range item.versions {
			if slices.Contains(canceled, version.overwriter) {
				item.versions[index].overwriter = nil
			}
		}
	}
}
