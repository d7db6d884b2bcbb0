package model

import (
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

func isOrphaning(item *incarnation) bool {
	return item.isLive() && hasFinalizer(item.object, metav1.FinalizerOrphanDependents)
}

func isDeletingDependents(item *incarnation) bool {
	return item.isLive() && hasFinalizer(item.object, metav1.FinalizerDeleteDependents)
}

// collectGarbage follows attemptToDeleteItem and attemptToOrphan in Kubernetes' pkg/controller/garbagecollector.
func (c *Cluster) collectGarbage(item *incarnation) {
	switch {
	case item.isIntact():
		c.collectDependent(item)
	case isOrphaning(item):
		if dependent := getLast(c.listDependents(item)); dependent != nil {
			updateObject(c, dependent, func(object Object) { removeOwner(object, item.uid) })
		} else {
			c.removeFinalizer(item, metav1.FinalizerOrphanDependents)
		}
	case isDeletingDependents(item):
		if !slices.ContainsFunc(c.listDependents(item), func(dependent *incarnation) bool {
			return findOwnerReference(dependent.object, item.uid).BlockOwnerDeletion != nil
		}) {
			c.removeFinalizer(item, metav1.FinalizerDeleteDependents)
		}
	}
}

func (c *Cluster) collectDependent(item *incarnation) {
	owners := c.listOwners(item.object)
	deletedOwners := filterSlice(owners, func(owner *incarnation) bool {
		return !owner.isLive() || isDeletingDependents(owner)
	})
	switch {
	case len(deletedOwners) == 0:
	case len(deletedOwners) < len(owners):
		item.droppedOwners = append(item.droppedOwners, deletedOwners...)
		updateObject(c, item, func(object Object) {
			for _, owner := range deletedOwners {
				removeOwner(object, owner.uid)
			}
		})
	default:
		policy := metav1.DeletePropagationBackground
		if slices.ContainsFunc(owners, isDeletingDependents) && len(c.listDependents(item)) > 0 {
			policy = metav1.DeletePropagationForeground
		}
		c.deleteObject(item, policy, newCascadedDeletion(append(owners, item.droppedOwners...)...))
	}
	for _, owner := range deletedOwners {
		if !owner.isLive() {
			c.absentOwners[owner.uid] = true
		}
	}
}

// listDeletableContent returns the content of a terminating Namespace or CRD. A Namespace loses its Pods first.
func (c *Cluster) listDeletableContent(container *incarnation) []*incarnation {
	content := filterSlice(c.live, func(item *incarnation) bool { return slices.Contains(item.containerRefs, container.Ref) })
	if pods := filterKind(content, Pod); len(pods) > 0 {
		return pods
	}
	return content
}

// deleteContent is the namespace controller and the API server's CRD finalizer.
func (c *Cluster) deleteContent(container *incarnation) {
	if container.isIntact() || isSuspended(container) && container.staleDeletionCount == 0 ||
		c.hasTimedPass && container.Kind == Namespace {
		return
	}
	container.staleDeletionCount = max(container.staleDeletionCount-1, 0)
	content := c.listDeletableContent(container)
	pending := filterSlice(content, func(item *incarnation) bool {
		return item.isIntact() || container.Kind == Namespace && (isOrphaning(item) || isDeletingDependents(item))
	})
	switch {
	case len(pending) > 0:
		c.deleteObject(pickElement(c.random, pending...), metav1.DeletePropagationBackground, newCascadedDeletion(container))
	case len(content) > 0:
	case container.Kind == Definition && isSuspended(container): // Its update has an outdated resourceVersion.
	case container.Kind == Definition:
		c.removeFinalizer(container, definitionFinalizer)
	case len(container.object.(*corev1.Namespace).Spec.Finalizers) > 0:
		updateObject(c, container, func(namespace *corev1.Namespace) { namespace.Spec.Finalizers = nil })
	}
}

// listDeletedParents returns the parents whose deletion includes item: its terminating Namespace and CRD, and its
// owners if all are deleted and none orphans it.
func (c *Cluster) listDeletedParents(item *incarnation) []*incarnation {
	parents := slices.DeleteFunc(c.listLiveContainers(item), (*incarnation).isIntact)
	owners := c.listOwners(item.object)
	if len(owners) == 0 || slices.ContainsFunc(owners, (*incarnation).isIntact) || slices.ContainsFunc(owners, isOrphaning) {
		return parents
	}
	return slices.Concat(parents, owners, item.droppedOwners)
}

// deleteObsolete is a controller's deletion of an object that it no longer needs. Under a deleted parent, that is a part
// of the cascade, as when the TTL deletes a Job that the deletion of its Namespace has failed.
func (c *Cluster) deleteObsolete(item *incarnation) {
	truth := c.newDirectDeletion()
	if parents := c.listDeletedParents(item); len(parents) > 0 {
		truth = newCascadedDeletion(parents...)
	}
	c.deleteObject(item, metav1.DeletePropagationBackground, truth)
}

// listAncestors returns item and its transitive owners and containers.
func (c *Cluster) listAncestors(item *incarnation) []*incarnation {
	ancestors := []*incarnation{item}
	for index := 0; index < len(ancestors); index++ {
		for _, parent := range append(c.listOwners(ancestors[index].object), c.listLiveContainers(ancestors[index])...) {
			if !slices.Contains(ancestors, parent) {
				ancestors = append(ancestors, parent)
			}
		}
	}
	return ancestors
}

// isOwnAncestor also counts the claims of a StatefulSet as its dependents.
func (c *Cluster) isOwnAncestor(item *incarnation) bool {
	return slices.ContainsFunc(c.listOwners(item.object), func(owner *incarnation) bool {
		return slices.ContainsFunc(c.listAncestors(owner), func(ancestor *incarnation) bool {
			return ancestor == item || item.Kind == StatefulSet && isReplicaClaim(ancestor.Ref, item.Name)
		})
	})
}

// isStable reports whether item exists, and neither it nor an ancestor is deleted.
func (c *Cluster) isStable(item *incarnation) bool {
	return item.isIntact() &&
		!slices.ContainsFunc(c.listAncestors(item), func(ancestor *incarnation) bool { return !ancestor.isIntact() })
}

func filterKind(items []*incarnation, kinds ...*Kind) []*incarnation {
	return filterSlice(items, func(item *incarnation) bool { return slices.Contains(kinds, item.Kind) })
}
