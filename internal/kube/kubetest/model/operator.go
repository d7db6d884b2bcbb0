package model

import (
	"cmp"
	"fmt"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

const (
	// MainNamespace has most objects, including the children of a Tenant.
	MainNamespace      = "shop"
	overwrittenContent = "overwritten"
)

// NewChild returns the object of childKind that the operator creates for owner. Each call must get another content.
func NewChild(owner *CustomResource, childKind *Kind, content string) Object {
	options := owner.Spec
	options.Content, options.Children, options.ShardChildren, options.Cleanup = content, options.ShardChildren, nil, ""
	child := NewObject(getChildRef(owner, childKind), options)
	child.SetOwnerReferences([]metav1.OwnerReference{NewOwnerReference(FindKind(owner.Kind), owner, true)})
	return child
}

func getChildRef(owner *CustomResource, childKind *Kind) Ref {
	return Ref{childKind, cmp.Or(owner.Namespace, MainNamespace), owner.Name}
}

func (c *Cluster) refreshCache(item *incarnation) {
	item.cachedResource = nil
	if item.isLive() {
		item.cachedResource = item.object.(*CustomResource)
	}
}

// reconcileChildren reads the owner from the cache, so it can replace the children of one that is deleted already.
func (c *Cluster) reconcileChildren(item *incarnation) {
	owner := item.cachedResource
	if owner == nil || owner.DeletionTimestamp != nil {
		return
	}
	for _, kindName := range owner.Spec.Children {
		ref := getChildRef(owner, FindKind(kindName))
		if c.canCreate(ref) {
			c.createObject(ref.Kind, NewChild(owner, ref.Kind, fmt.Sprint("generated-", c.getRevision()+1)))
		} else if child := c.findLive(ref); owner.Spec.AdoptsChildren && child.isIntact() && !hasController(child.object) {
			c.addOwnerUnlessCyclic(child, item, true)
		}
	}
}

// runCleanup is the controller of CleanupFinalizer.
func (c *Cluster) runCleanup(item *incarnation) {
	if item.isIntact() || !hasFinalizer(item.object, CleanupFinalizer) || isOrphaning(item) {
		return
	}
	cleanup := CleanupNothing
	if resource, isCustom := item.object.(*CustomResource); isCustom {
		cleanup = resource.Spec.Cleanup
	}
	target := getLast(filterSlice(c.live, func(target *incarnation) bool {
		return target.isIntact() && c.needsCleanup(cleanup, item, target)
	}))
	switch {
	case target == nil && cleanup == CleanupStuck:
	case target == nil:
		c.removeFinalizer(item, CleanupFinalizer)
	case cleanup == CleanupOverwrite:
		updateObject(c, target, func(object Object) { SetContent(object, overwrittenContent) })
		target.versions[len(target.versions)-1].overwriter = item
	default:
		// Under a deleted parent, the finalizer only anticipates that parent's cascade.
		truth := newCascadedDeletion(c.listDeletedParents(target)...)
		if len(truth.triggers) == 0 {
			truth = newCascadedDeletion(item)
			truth.finalized = item
		}
		c.deleteObject(target, metav1.DeletePropagationBackground, truth)
	}
}

func (c *Cluster) needsCleanup(cleanup Cleanup, owner, target *incarnation) bool {
	isDependent := findOwnerReference(target.object, owner.uid) != nil
	hasData := target.Kind == Secret || target.Kind == ConfigMap
	switch cleanup {
	case CleanupDependents, CleanupStuck:
		return isDependent && len(c.listDeletedParents(target)) > 0
	case CleanupNamedData:
		return hasData && target.Namespace == owner.Namespace && target.Name == owner.Name &&
			target.getCreateRevision() < owner.deletion.revision
	case CleanupOverwrite:
		return hasData && isDependent && GetContent(target.object) != overwrittenContent
	}
	return false
}

// deleteEagerly is a third-party controller that reacts to the deletion of a parent of item before Kubernetes does.
func (c *Cluster) deleteEagerly(item *incarnation, policy metav1.DeletionPropagation) {
	if parents := c.listDeletedParents(item); item.isIntact() && len(parents) > 0 {
		c.actor = ActorOperator
		c.deleteObject(item, policy, newCascadedDeletion(parents...))
	}
}
