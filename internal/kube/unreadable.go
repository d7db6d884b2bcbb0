package kube

import (
	"cmp"
	"context"
	"slices"
	"time"
)

// collectionObservationPeriod is the time for which a plan watches undecodable objects for deletions by the garbage collector.
const collectionObservationPeriod = 3 * time.Second

// unreadableObject is a live object whose owner references cannot be read.
type unreadableObject struct {
	ref                         Ref
	createRevision, modRevision int64
}

// findUnreadableDependents sets unreadableDependent and isCollectionPending in owners.
func (p *Plan) findUnreadableDependents(graph *ownerGraph, owners []*Step) {
	if p.request.AllowUnchecked || len(p.unreadableObjects) == 0 {
		return
	}
	// Both maps have an element for each namespace, and one under "" for the whole cluster.
	// oldestDeletions holds the lowest createRevision of the objects that were deleted during the observation.
	newestObjects, oldestDeletions := map[string]unreadableObject{}, map[string]int64{}
	for _, object := range p.unreadableObjects {
		for _, namespace := range []string{"", object.ref.Namespace} {
			if object.modRevision > newestObjects[namespace].modRevision {
				newestObjects[namespace] = object
			}
		}
	}
	for key, object := range p.earlierUnreadableObjects {
		if _, isLive := p.unreadableObjects[key]; !isLive {
			for _, namespace := range []string{"", object.ref.Namespace} {
				oldestDeletions[namespace] = min(cmp.Or(oldestDeletions[namespace], object.createRevision), object.createRevision)
			}
		}
	}
	for _, owner := range owners {
		// A version that precedes the owner's creation cannot contain its UID.
		newest := newestObjects[owner.Ref.Namespace]
		// As in listScopes, a Namespace or CRD counts only if it is known to have had a dependent.
		if owner.source == nil || owner.Ref.HasContent() && !owner.hadDependents || newest.modRevision <= owner.source.CreateRevision {
			continue
		}
		owner.unreadableDependent = &newest.ref
		// An object that was created after the owner's deletion is none of the dependents that the owner had.
		createRevision, hasDeletion := oldestDeletions[owner.Ref.Namespace]
		hasDeletion = hasDeletion && (owner.deletionRevision == 0 || createRevision < owner.deletionRevision)
		// Without a decodable dependent, nothing shows that the garbage collector has reached an operator's Secrets.
		owner.isCollectionPending = hasDeletion || owner.Ref.isCustom() && !owner.hadDependents ||
			slices.ContainsFunc(graph.listDirectDependents(owner), func(object *liveDependent) bool { return !object.isRetained && !object.isTerminating })
	}
}

// needsObservation reports whether the plan would recreate an object that may own a live, undecodable one.
func (p *Plan) needsObservation() bool {
	return slices.ContainsFunc(p.Steps, func(step *Step) bool {
		return step.unreadableDependent != nil && step.live == nil && (step.Action == ActionCreate || step.isCollectionPending)
	})
}

// checkUnreadableDependents refuses to recreate an owner while the garbage collector may still delete its undecodable dependents.
func (*evaluation) checkUnreadableDependents(_ context.Context, step *Step) {
	if step.Action == ActionCreate && step.isCollectionPending {
		step.refuseUnchecked("the garbage collector may still delete what it owned, and the owners of " + step.unreadableDependent.String() +
			" cannot be read; give --encryption-config")
	}
}

func waitForDuration(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
