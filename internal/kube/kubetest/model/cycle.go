package model

import (
	"math/rand/v2"
	"slices"
)

// ListCycleRequests lets live objects of run own each other in a cycle, and deletes one of them. It returns the history
// and requests that cover the cycle, or no requests if the objects are too few. No property judges their plans.
func (r *Run) ListCycleRequests(seed uint64) (history []Version, requests []Request) {
	c := r.cluster
	c.random, c.actor = rand.New(rand.NewPCG(seed, 0)), ActorUser
	members := filterSlice(filterKind(c.live, Secret, ConfigMap, Claim, Database, Shard, Deployment, StatefulSet, Job),
		func(item *incarnation) bool { return item.Namespace == MainNamespace && c.isStable(item) })
	if len(members) == 0 {
		return nil, nil
	}
	c.random.Shuffle(len(members), func(a, b int) { members[a], members[b] = members[b], members[a] })
	members = members[:1+c.random.IntN(min(len(members), 3))]
	acyclicRevision := c.getRevision()
	for index, item := range members {
		updateObject(c, item, func(object Object) { addOwner(object, members[(index+1)%len(members)], false) })
	}
	cyclicRevision := c.getRevision()
	c.deleteObject(members[0], pickPolicy(c.random), c.newDirectDeletion())
	// The model's garbage collector does not break the cycle of a foreground deletion, so the writes are limited.
	c.runControllers(pickElement(c.random, 0, 3, 200))
	for _, revision := range []int64{0, acyclicRevision / 2, acyclicRevision, cyclicRevision} {
		for _, request := range []Request{{Key: members[0].key}, {Namespace: MainNamespace}} {
			request.Revision, request.IsUndelete = revision, revision == 0
			request.Prune, request.CancelsDeletion = !request.IsUndelete, request.IsUndelete
			if request.IsUndelete && request.Key == "" {
				request.Revision = acyclicRevision
			}
			requests = append(requests, request)
		}
	}
	return slices.Clone(c.history), requests
}
