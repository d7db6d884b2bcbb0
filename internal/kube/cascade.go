package kube

import (
	"cmp"
	"context"
	"slices"

	"k8s.io/apimachinery/pkg/types"
)

// collectCascade returns the steps for the objects outside the selection that the garbage collector deleted because
// they belonged, directly or through others, to a deleted object of selected.
func (p *Plan) collectCascade(ctx context.Context, selected []*Step) ([]*Step, error) {
	owners := slices.DeleteFunc(slices.Clone(selected), func(step *Step) bool {
		return step.deletionRevision == 0 || step.sourceUID == "" || excludedResources[step.Ref.Path] != ""
	})
	if len(owners) == 0 || p.request.ObjectOnly {
		return nil, nil
	}
	scope := selectOwnerScope(owners)
	if scope == p.request.Selection && len(p.request.Filter.Labels) == 0 {
		return nil, nil
	}
	isSelected := make(map[string]bool, len(selected))
	for _, step := range selected {
		isSelected[step.Key] = true
	}
	slices.SortStableFunc(owners, func(a, b *Step) int { return cmp.Compare(a.readRevision, b.readRevision) })
	candidates, err := p.listChangedKeys(ctx, scope, true, owners[0].readRevision+1, func(key string) bool {
		// Most deletions are those of Events and Pods, and a Pod that has an owner is left to that owner.
		path := parseKey(owners[0].Ref.Prefix, key).Path
		return isSelected[key] || path == pathPods || excludedResources[path] != ""
	})
	if err != nil {
		return nil, err
	}
	if !p.request.Undelete {
		for _, candidate := range candidates {
			candidate.readRevision, candidate.isModified = min(candidate.readRevision, p.request.Revision), true
		}
	}
	_, err = p.readSources(ctx, candidates, p.request.Undelete)
	if err != nil {
		return nil, err
	}
	return append(selectDependents(owners, candidates), listUndecodableDependents(owners, candidates)...), nil
}

// selectDependents returns the candidates that belonged to one of owners, and outlived the start of its deletion.
func selectDependents(owners, candidates []*Step) []*Step {
	byOwner := map[types.UID][]*Step{}
	for _, candidate := range candidates {
		for _, uid := range candidate.ownerUIDs {
			byOwner[uid] = append(byOwner[uid], candidate)
		}
	}
	found := slices.Clone(owners)
	for index := 0; index < len(found); index++ {
		root := cmp.Or(found[index].cascadeOwner, found[index])
		for _, candidate := range byOwner[found[index].sourceUID] {
			if candidate.cascadeOwner == nil && candidate.deletionRevision > root.readRevision {
				candidate.cascadeOwner = root
				found = append(found, candidate)
			}
		}
	}
	return found[len(owners):]
}

// listUndecodableDependents returns a skipped step for each candidate that may have belonged to one of owners.
func listUndecodableDependents(owners, candidates []*Step) (skipped []*Step) {
	for _, candidate := range candidates {
		if !candidate.source.isKubernetes() || candidate.source.object != nil {
			continue
		}
		index := slices.IndexFunc(owners, func(owner *Step) bool {
			return (owner.Ref.Namespace == "" || owner.Ref.Namespace == candidate.Ref.Namespace) && candidate.deletionRevision > owner.readRevision
		})
		if index >= 0 {
			candidate.setAction(ActionSkip, "may have been deleted with %s, but its owners cannot be read; give --encryption-config, or undelete it with --raw", owners[index].Ref)
			candidate.isFinal = true
			skipped = append(skipped, candidate)
		}
	}
	return skipped
}
