package kube

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
)

// defaultLeaderLeaseDuration is the time that a kube-controller-manager without leader election gets to delete a barrier.
const defaultLeaderLeaseDuration = 15 * time.Second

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
	// The maps have an element for each namespace, and one under "" for the whole cluster.
	// oldestDeletions holds the lowest createRevision of the objects that were deleted during the observation.
	newestObjects, newestStorage, oldestDeletions := map[string]unreadableObject{}, map[string]unreadableObject{}, map[string]int64{}
	for _, object := range p.unreadableObjects {
		for _, namespace := range []string{"", object.ref.Namespace} {
			if object.modRevision > newestObjects[namespace].modRevision {
				newestObjects[namespace] = object
			}
			if isStorage := object.ref.Path == pathClaims || object.ref.Path == pathVolumes; isStorage && object.modRevision > newestStorage[namespace].modRevision {
				newestStorage[namespace] = object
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
		// A claim or volume may be terminating already, and no later undelete brings its data back. No controller gives one to a Deployment.
		if storage := newestStorage[owner.Ref.Namespace]; storage.modRevision > owner.source.CreateRevision && owner.Ref.Path != pathDeployments {
			owner.unreadableDependent, owner.isCollectionPending = &storage.ref, true
		}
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

// confirmCollection waits until the garbage collector has processed the deletions of the owners among steps. It fails if
// the collector does not run, or if an undecodable object that one of them may have owned has changed since the plan.
func (p *Plan) confirmCollection(ctx context.Context, steps []*Step) error {
	candidates := p.listPossibleDependents(steps)
	if len(candidates) == 0 {
		return nil
	}
	// Leases are never restored, and a running API server always has one, which shows whether revctl can write that type.
	barrier, e := Ref{Prefix: candidates[0].Ref.Prefix, Path: pathLeases, Namespace: metav1.NamespaceSystem}, p.newEvaluation()
	isProcessed := !p.store.newEntry(ctx, e.readFirstValue(ctx, barrier.getResourcePrefix())).isEncrypted()
	// A collector that has just started finds the first barrier in its initial list, which is not in the order of writing.
	for count := 0; count < 2 && isProcessed && e.err == nil; count++ {
		isProcessed, e.err = p.waitForInformer(ctx, barrier, defaultLeaderLeaseDuration)
	}
	if e.err != nil && !errors.Is(e.err, errBarrierTimeout) {
		return e.err
	}
	if !isProcessed {
		return fmt.Errorf("%w: the garbage collector has not confirmed that it has processed the deletion, and the owners of %s cannot be read; "+
			"give --encryption-config, or wait until kube-controller-manager runs and has caught up; --allow-unchecked accepts the risk that it deletes such objects",
			client.ErrConflict, candidates[0].Ref)
	}
	// Other workers of the collector may still hold objects that preceded the barrier in its queue.
	if err := waitForDuration(ctx, collectionObservationPeriod); err != nil {
		return err
	}
	if err := p.store.readLiveVersions(ctx, candidates); err != nil {
		return err
	}
	for _, candidate := range candidates {
		// The deletion of an object with a finalizer is an update.
		if candidate.live == nil || candidate.live.ModRevision > p.startRevision {
			return fmt.Errorf("%w: %s was deleted or updated after the plan was made, possibly by the garbage collector; --encryption-config shows its owners",
				client.ErrConflict, candidate.Ref)
		}
	}
	return nil
}

// listPossibleDependents returns a step for each undecodable object that an owner which steps recreate may have owned.
func (p *Plan) listPossibleDependents(steps []*Step) (candidates []*Step) {
	ownersByNamespace, replacements := map[string][]*Step{}, map[string]*entry{}
	for _, step := range steps {
		replacements[step.Key] = step.source
		if step.Action == ActionCreate && step.unreadableDependent != nil {
			ownersByNamespace[step.Ref.Namespace] = append(ownersByNamespace[step.Ref.Namespace], step)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(p.unreadableObjects)) {
		object := p.unreadableObjects[key]
		if replacement, isWritten := replacements[key]; isWritten {
			object.modRevision = replacement.getModRevision() // The collector acts on the version that the plan writes.
		}
		mayOwn := func(owner *Step) bool {
			// An operator with a stale cache can create a dependent after the deletion of its custom resource.
			return object.modRevision > owner.source.CreateRevision &&
				(owner.deletionRevision == 0 || object.createRevision < owner.deletionRevision || owner.Ref.isCustom())
		}
		if slices.ContainsFunc(ownersByNamespace[""], mayOwn) || slices.ContainsFunc(ownersByNamespace[object.ref.Namespace], mayOwn) {
			candidates = append(candidates, &Step{Key: key, Ref: object.ref})
		}
	}
	return candidates
}

func waitForDuration(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
