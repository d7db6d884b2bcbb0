package model

import (
	"fmt"
	"math"
	"slices"
)

const (
	unlimitedWrites = math.MaxInt32
	// maxPassCount detects controllers that never converge.
	maxPassCount = 2000
)

// controller reconciles one object at a time. A call makes the next write or few writes, so that controllers interleave.
type controller struct {
	actor Actor
	// kinds is nil for a controller of all kinds.
	kinds     []*Kind
	reconcile func(*Cluster, *incarnation)
	// usesCache makes it run for a removed object too, while that is in the operator's cache.
	usesCache bool
}

var customKinds = []*Kind{Database, Shard, Tenant}

var controllers = []controller{
	{actor: ActorCollector, reconcile: (*Cluster).collectGarbage},
	{actor: ActorContainer, kinds: []*Kind{Namespace, Definition}, reconcile: (*Cluster).deleteContent},
	{actor: ActorFinalizer, reconcile: (*Cluster).runCleanup},
	{actor: ActorOperator, kinds: customKinds, reconcile: (*Cluster).refreshCache, usesCache: true},
	{actor: ActorOperator, kinds: customKinds, reconcile: (*Cluster).reconcileChildren, usesCache: true},
	{actor: ActorController, kinds: []*Kind{Deployment}, reconcile: (*Cluster).reconcileDeployment},
	{actor: ActorController, kinds: []*Kind{ReplicaSet}, reconcile: (*Cluster).reconcileReplicaSet},
	{actor: ActorController, kinds: []*Kind{StatefulSet}, reconcile: (*Cluster).reconcileStatefulSet},
	{actor: ActorController, kinds: []*Kind{Claim}, reconcile: (*Cluster).reconcileClaim},
	{actor: ActorController, kinds: []*Kind{Volume}, reconcile: (*Cluster).reconcileVolume},
	{actor: ActorController, kinds: []*Kind{Job}, reconcile: (*Cluster).reconcileJob},
	{actor: ActorController, kinds: []*Kind{Pod}, reconcile: (*Cluster).releaseUntrackedPod},
	{actor: ActorController, kinds: []*Kind{CronJob}, reconcile: (*Cluster).reconcileCronJob},
	{actor: ActorKubelet, kinds: []*Kind{Pod}, reconcile: (*Cluster).runPod},
}

// runControllers runs the controllers, at random relative speeds, until they are idle or have made maxWriteCount writes.
func (c *Cluster) runControllers(maxWriteCount int) (isIdle bool) {
	lastRevision := c.getRevision() + int64(maxWriteCount)
	periods := make([]int, len(controllers))
	for index := range periods {
		periods[index] = pickElement(c.random, 1, 1, 2, 6)
	}
	for range maxPassCount {
		if c.getRevision() >= lastRevision {
			return false
		}
		if c.hasEagerOperator && c.random.IntN(20) == 0 && len(c.live) > 0 {
			c.deleteEagerly(pickElement(c.random, c.live...), pickPolicy(c.random))
		}
		if !c.runPass(periods, lastRevision) && !c.runPass(nil, lastRevision) {
			return c.getRevision() < lastRevision
		}
	}
	panic(fmt.Sprintf("the controllers are not idle after %d passes:\n%s", maxPassCount,
		c.formatWrites(c.getRevision()-40, c.getRevision())))
}

// runPass reconciles the objects in random order. Unless periods is nil, controller i runs with probability 1/periods[i].
func (c *Cluster) runPass(periods []int, lastRevision int64) (hasProgress bool) {
	items := filterSlice(c.incarnations, func(item *incarnation) bool { return item.isLive() || item.cachedResource != nil })
	c.random.Shuffle(len(items), func(a, b int) { items[a], items[b] = items[b], items[a] })
	for _, item := range items {
		revision, cachedResource := c.getRevision(), item.cachedResource
		for index := range controllers {
			controller := &controllers[index]
			if (controller.kinds == nil || slices.Contains(controller.kinds, item.Kind)) && c.getRevision() < lastRevision &&
				(item.isLive() || controller.usesCache) && (periods == nil || c.random.IntN(periods[index]) == 0) {
				c.actor = controller.actor
				controller.reconcile(c, item)
			}
		}
		hasProgress = hasProgress || c.getRevision() != revision || item.cachedResource != cachedResource
	}
	return hasProgress
}
