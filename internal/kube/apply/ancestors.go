package apply

import (
	"cmp"
	"context"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// cascadeFinder finds the objects that an unfinished cascade is about to delete, once the plan has been written.
type cascadeFinder struct {
	*evaluation
	// isPending caches isDeletionPending by key.
	isPending map[string]bool
	// deletedResources caches the CRDs of one prefix each that were deleted in the window.
	deletedResources map[string][]*kube.Resource
}

// newCascadeFinder returns a finder for the state after the creations among steps and, with includesPrunes, the prunes.
func (p *Plan) newCascadeFinder(steps []*plan.Step, includesPrunes bool) cascadeFinder {
	finder := cascadeFinder{p.newEvaluation(), map[string]bool{}, map[string][]*kube.Resource{}}
	for _, step := range steps {
		if step.Action == kube.ActionCreate {
			finder.Written[step.Key], finder.live[step.Key] = step, nil
		} else if step.CancelsDeletion && step.Action.IsWrite() {
			finder.Written[step.Key], finder.isPending[step.Key] = step, false
		} else if step.Action == kube.ActionUpdate && step.Ref.Path == kube.PathStatefulSets {
			finder.Written[step.Key] = step // Its replica count decides about its claims.
		} else if step.Action == kube.ActionDelete && includesPrunes {
			finder.isPending[step.Key] = true
		}
	}
	return finder
}

// releasePrunedOwners makes the owners of recreated objects count as absent if only the plan's own prunes delete them.
// Unlike another cascade, that one does not finish while the plan is refused.
func (p *Plan) releasePrunedOwners(ctx context.Context, steps []*plan.Step) error {
	before, after, prunedOwners := p.newCascadeFinder(steps, false), p.newCascadeFinder(steps, true), map[string]bool{}
	for _, step := range steps {
		if step.Action != kube.ActionCreate {
			continue
		}
		var ownerKeys []string
		for _, owner := range step.Source.ListOwners() {
			ownerKeys = append(ownerKeys, after.FindOwnerKey(ctx, step.Ref, owner))
		}
		for _, owner := range step.OtherOwners {
			ownerKeys = append(ownerKeys, owner.Key)
		}
		for _, key := range ownerKeys {
			if after.isDeletionPending(ctx, key) && !before.isDeletionPending(ctx, key) {
				prunedOwners[key] = true
			}
		}
	}
	if err := cmp.Or(before.Err, after.Err); err != nil || len(prunedOwners) == 0 {
		return err
	}
	p.prunedOwners = prunedOwners
	return p.evaluateAgain(ctx, steps)
}

// refuseCreationsInCascade makes a conflict of each creation or overwrite under a parent that a cascade has yet to
// reach. The evaluation of a step only sees whether its own parents are terminating.
func (p *Plan) refuseCreationsInCascade(ctx context.Context, steps []*plan.Step) error {
	finder, isRefused := p.newCascadeFinder(steps, true), false
	for _, step := range steps {
		if step.Action.IsWrite() && (step.IsReversed() && finder.isCreatedInCascade(ctx, step) ||
			step.Overwrites && finder.isDeletionPending(ctx, step.Key)) {
			step.SetFinalAction(kube.ActionConflict, "its owner, claim, Namespace or CRD is about to be deleted; "+
				"repeat the command when that is gone, or undelete the ancestor that was deleted first")
			isRefused = true
		}
	}
	if finder.Err != nil || !isRefused {
		return finder.Err
	}
	return p.evaluateAgain(ctx, steps)
}

func (f cascadeFinder) isCreatedInCascade(ctx context.Context, step *plan.Step) bool {
	if step.Ref.Path == kube.PathVolumes {
		spec := kube.ConvertEntry[corev1.PersistentVolume](step.Source).Spec
		if claim := spec.ClaimRef; claim != nil &&
			spec.PersistentVolumeReclaimPolicy != corev1.PersistentVolumeReclaimRetain {
			claimRef := kube.Ref{
				Prefix:    step.Ref.Prefix,
				Path:      kube.PathClaims,
				Namespace: claim.Namespace,
				Name:      claim.Name,
			}
			if f.isDeletionPending(ctx, claimRef.GetKey()) {
				return true
			}
		}
	}
	// The step removes its references to absent and terminating owners.
	owners := slices.DeleteFunc(slices.Clone(step.Source.ListOwners()), func(owner metav1.OwnerReference) bool {
		return f.FindOwnerUID(ctx, f.FindOwnerKey(ctx, step.Ref, owner), owner.UID) == ""
	})
	return f.hasPendingParents(ctx, step.Ref, owners) || f.IsCondemnedClaim(ctx, step.Ref)
}

// hasPendingParents reports whether the deletion of a container of ref is pending, or that of all its owners.
func (f cascadeFinder) hasPendingParents(ctx context.Context, ref kube.Ref, owners []metav1.OwnerReference) bool {
	isDeletedContainer := func(container kube.Ref) bool { return f.isDeletionPending(ctx, container.GetKey()) }
	isRetainingOwner := func(owner metav1.OwnerReference) bool {
		key := f.findKnownOwnerKey(ctx, ref, owner)
		// The garbage collector resolves neither an unknown kind, nor a namespaced owner of a cluster-scoped object.
		if ownerRef := kube.ParseKey(ref.Prefix, key); ownerRef.Path == "" || f.isNamespacedOwner(ctx, ref, owner) {
			return true
		}
		if live := f.GetLive(ctx, key); live.IsTerminating() && live.GetUID() == owner.UID && f.Written[key] == nil {
			return slices.Contains(live.Object.Metadata.GetFinalizers(), metav1.FinalizerOrphanDependents)
		} else if live == nil && f.request.ThroughAPI {
			return true // The user may be unable to read it.
		}
		return f.FindOwnerUID(ctx, key, owner.UID) != "" && !f.isDeletionPending(ctx, key)
	}
	return slices.ContainsFunc(ref.ListContainers(), isDeletedContainer) ||
		len(owners) > 0 && !slices.ContainsFunc(owners, isRetainingOwner)
}

// isNamespacedOwner reports whether dependent is cluster-scoped, and owner is of a namespaced kind.
func (f cascadeFinder) isNamespacedOwner(ctx context.Context, dependent kube.Ref, owner metav1.OwnerReference) bool {
	namespaced := dependent
	namespaced.Namespace = metav1.NamespaceDefault
	return dependent.Namespace == "" &&
		f.findKnownOwnerKey(ctx, namespaced, owner) != f.findKnownOwnerKey(ctx, dependent, owner)
}

// findKnownOwnerKey extends FindOwnerKey to the CRDs that were deleted in the window. The garbage collector has cached
// their objects as absent, and so deletes the dependents without resolving the kind.
func (f cascadeFinder) findKnownOwnerKey(ctx context.Context, dependent kube.Ref, owner metav1.OwnerReference) string {
	key, prefix := f.FindOwnerKey(ctx, dependent, owner), dependent.Prefix
	if key != prefix {
		return key
	}
	if _, isCached := f.deletedResources[prefix]; !isCached && f.Err == nil {
		definitions := kube.Ref{Prefix: prefix, Path: kube.PathCRDs}
		f.deletedResources[prefix], f.Err = f.store.ListDeletedCustomResources(ctx, definitions.GetKey())
	}
	return cmp.Or(dependent.FindOwnerKey(owner, f.deletedResources[prefix]), key)
}

func (f cascadeFinder) isDeletionPending(ctx context.Context, key string) bool {
	isPending, isCached := f.isPending[key]
	if live := f.GetLive(ctx, key); !isCached && live.GetObject() != nil {
		f.isPending[key] = false // This ends the recursion if owner references form a cycle.
		ref := f.IdentifyKey(key, live.Object)
		// Unlike a recreated object, a live one does not get the UID of the holder that its absent owner overwrites.
		owners := slices.DeleteFunc(slices.Clone(live.ListOwners()), func(owner metav1.OwnerReference) bool {
			ownerKey := f.FindOwnerKey(ctx, ref, owner)
			return f.Overwritten[ownerKey] != nil && f.GetLive(ctx, ownerKey).GetUID() != owner.UID
		})
		isPending = live.IsTerminating() || len(owners) == 0 && len(live.ListOwners()) > 0 ||
			f.hasPendingParents(ctx, ref, owners) || f.IsCondemnedClaim(ctx, ref)
		f.isPending[key] = isPending
	}
	return isPending
}
