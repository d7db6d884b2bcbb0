package kinds

import (
	"cmp"
	"context"
	"slices"
	"strings"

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

// checkOwners applies rule 5 to the owner references of a recreated object, and skips one that the garbage collector
// would delete. The result maps the index of a reference to the owner's new UID or, if the reference must be removed,
// to "".
func (e *Evaluation) checkOwners(ctx context.Context, step *plan.Step) map[int]types.UID {
	references, replacements := step.Source.ListOwners(), map[int]types.UID{}
	var absentOwners []string
	mayLoseOwners := step.MayLoseOwners || step.IsNamed
	addAbsentOwner := func(name, key string, uid types.UID) {
		absentOwners = append(absentOwners, name)
		mayLoseOwners = mayLoseOwners ||
			step.Ref.IsData() && e.Pruned[key] && kube.IsSameObject(e.GetLive(ctx, key).GetUID(), uid)
	}
	for index, reference := range references {
		ownerKey := e.FindOwnerKey(ctx, step.Ref, reference)
		ownerName := strings.ToLower(reference.Kind) + "/" + reference.Name
		uid, liveOwner := e.FindOwnerUID(ctx, ownerKey, reference.UID), e.GetLive(ctx, ownerKey)
		switch {
		case uid == "":
			addAbsentOwner(ownerName, ownerKey, reference.UID)
		case step.IsRolloutRecord && liveOwner == nil && e.Written[ownerKey].IsHeld:
			step.PrecedesOwner = true
		case slices.Contains(step.CachedOwnerUIDs, uid):
		case uid != reference.UID:
			replacements[index] = uid
			continue
		default:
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
		addAbsentOwner(owner.Ref.String(), owner.Key, owner.UID)
	}
	if isOwnerless && !step.PrecedesOwner && !mayLoseOwners {
		step.SetAction(kube.ActionSkip,
			"the garbage collector would delete it; restore its owner %s first, or name it as the target",
			strings.Join(absentOwners, " or "))
	}
	return replacements
}
