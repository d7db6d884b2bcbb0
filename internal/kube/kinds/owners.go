package kinds

import (
	"cmp"
	"context"
	"slices"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// FindOwnerUID returns the UID that the object with key and oldUID has after the earlier steps, or "" if it is absent.
func (e *Evaluation) FindOwnerUID(ctx context.Context, key string, oldUID types.UID) types.UID {
	owner := cmp.Or(e.GetLive(ctx, key), e.GetResult(ctx, key))
	if written := e.Written[key]; written != nil && written.CancelsDeletion {
		owner = written.Source
	}
	switch {
	case owner == nil || owner.IsTerminating() || e.Pruned[key]:
		return ""
	case owner.Object == nil:
		return oldUID
	case e.Overwritten[key] != nil && kube.IsSameObject(e.Overwritten[key].SourceUID, oldUID):
	case !kube.IsSameObject(owner.Object.Metadata.GetUID(), oldUID):
		return ""
	case e.GetLive(ctx, key) == nil && e.Written[key].NewUID != "":
		return e.Written[key].NewUID
	}
	return owner.Object.Metadata.GetUID()
}

// isCachedAsAbsent reports whether the garbage collector has deleted dependents of the owner in reference, which has
// been recreated with its old UID. written is the owner's step, or nil.
func isCachedAsAbsent(step *plan.Step, reference metav1.OwnerReference, written *plan.Step) bool {
	deleted := step.Deleted
	wasCollected := deleted.IsCascaded || deleted.Removal.Restore != graph.RestoreID{}
	return wasCollected && (written != nil && written.HadDependents && !written.Deleted.OrphansDependents() ||
		slices.ContainsFunc(deleted.Parents, func(parent graph.Link) bool {
			return parent.UID == reference.UID && parent.IsDeletedAt(deleted.DeletionRevision) && parent.IsRemoved()
		}))
}

// checkOwners applies rule 5 to the owner references of a recreated object, and skips one that the garbage collector
// would delete. The result maps the index of a reference to the owner's new UID or, if the reference must be removed,
// to "".
func (e *Evaluation) checkOwners(ctx context.Context, step *plan.Step) map[int]types.UID {
	references, replacements := step.Source.ListOwners(), map[int]types.UID{}
	var absentOwners []string
	mayLoseOwners := step.MayLoseOwners || step.IsNamed
	for index, reference := range references {
		ownerKey := e.FindOwnerKey(ctx, step.Ref, reference)
		ownerName := strings.ToLower(reference.Kind) + "/" + reference.Name
		uid, liveOwner := e.FindOwnerUID(ctx, ownerKey, reference.UID), e.GetLive(ctx, ownerKey)
		switch {
		case uid == "":
			absentOwners = append(absentOwners, ownerName)
			mayLoseOwners = mayLoseOwners ||
				step.Ref.IsData() && e.Pruned[ownerKey] && kube.IsSameObject(liveOwner.GetUID(), reference.UID)
		case step.IsRolloutRecord && liveOwner == nil && e.Written[ownerKey].IsHeld:
			step.PrecedesOwner = true
		case uid != reference.UID:
			replacements[index] = uid
			continue
		case !isCachedAsAbsent(step, reference, e.Written[ownerKey]):
			continue
		}
		replacements[index] = ""
		if step.PrecedesOwner {
			step.AddDetail("without its owner reference to %s, which adopts it again", ownerName)
		} else {
			step.AddDetail("without its owner reference to %s, which was deleted", ownerName)
		}
	}
	exists := func(owner *graph.Incarnation) bool { return e.FindOwnerUID(ctx, owner.Key, owner.UID) != "" }
	isOwnerless := len(references)+len(step.OtherOwners) > 0 && len(absentOwners) == len(references) &&
		!slices.ContainsFunc(step.OtherOwners, exists)
	for _, owner := range step.OtherOwners {
		absentOwners = append(absentOwners, owner.Ref.String())
	}
	if isOwnerless && !step.PrecedesOwner && !mayLoseOwners {
		step.SetAction(kube.ActionSkip,
			"the garbage collector would delete it; restore its owner %s first, or name it as the target",
			strings.Join(absentOwners, " or "))
	}
	return replacements
}
