package kube

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
)

// listDeletedOwners returns the steps whose object has been deleted, and can have had dependents.
func listDeletedOwners(steps []*Step) []*Step {
	return slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
		return step.deletionRevision == 0 || step.sourceUID == "" || excludedResources[step.Ref.Path] != ""
	})
}

// getCascadeRevision returns the revision after which the deletion of a dependent counts as part of the step's own.
func (s *Step) getCascadeRevision() int64 { return cmp.Or(s.intactRevision, s.readRevision) }

// readLastOwners calls setLastVersion for each deleted object whose source is an earlier version than its last, on which
// the garbage collector acted.
func (p *Plan) readLastOwners(ctx context.Context, steps []*Step) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
		isSourceLast := p.request.Undelete && step.isLastVersion && p.store.backup == nil
		return step.deletionRevision == 0 || isSourceLast || excludedResources[step.Ref.Path] != ""
	})
	getLastRevision := func(step *Step) int64 { return step.deletionRevision - 1 }
	return p.store.readSteps(ctx, steps, getLastRevision, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
		last := p.store.newEntry(ctx, keyValue)
		if err == nil && last.getObject() != nil && p.store.backup != nil && step.deletionRevision > p.store.backupRevision {
			var later *entry
			later, err = p.store.findLastVersion(ctx, step.Key, 0, func(version *Object) bool {
				return isSameObject(version.metadata.GetUID(), last.object.metadata.GetUID())
			})
			last = cmp.Or(later, last)
		}
		if last.getObject() != nil {
			step.setLastVersion(last)
		}
		return step.ignoreExpiry(p.request.Undelete, err)
	})
}

// collectCascade returns the steps for the objects outside the selection that the garbage collector deleted because
// they belonged, directly or through others, to a deleted object of selected.
func (p *Plan) collectCascade(ctx context.Context, selected []*Step) ([]*Step, error) {
	owners := listDeletedOwners(selected)
	if len(owners) == 0 || p.request.omitsDependents() {
		return nil, nil
	}
	scope := selectOwnerScope(owners)
	// An undelete's start revision can lie inside the deletion of a Namespace.
	isPartial := slices.ContainsFunc(owners, func(owner *Step) bool { return owner.intactRevision != 0 && owner.intactRevision < p.request.Revision })
	if scope == p.request.Selection && !isPartial && len(p.request.Filter.Labels) == 0 && p.request.Filter.OnlyKeys == nil {
		return nil, nil
	}
	isSelected := make(map[string]bool, len(selected))
	for _, step := range selected {
		isSelected[step.Key] = true
	}
	slices.SortStableFunc(owners, func(a, b *Step) int { return cmp.Compare(a.getCascadeRevision(), b.getCascadeRevision()) })
	// OnlyKeys lacks the rollout records and interrupted Jobs, which the garbage collector deleted.
	unrestricted := *p
	unrestricted.request.Filter.OnlyKeys = nil
	candidates, err := unrestricted.listChangedKeys(ctx, scope, true, owners[0].getCascadeRevision()+1, func(key string) bool {
		// Most deletions are those of Events and Pods, and a Pod that has an owner is left to that owner.
		path := parseKey(owners[0].Ref.Prefix, key).Path
		return isSelected[key] || path == pathPods || excludedResources[path] != "" ||
			p.request.Filter.ExcludesKey(key) && path != pathReplicaSets && path != pathControllerRevisions && path != pathJobs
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
	if err == nil {
		err = p.readOwnedRecords(ctx, owners, candidates)
	}
	if err == nil {
		err = p.readLastOwners(ctx, candidates)
	}
	if err == nil {
		err = p.readLaterJobs(ctx, owners, candidates)
	}
	if err == nil {
		err = p.readDetachedOwners(ctx, candidates)
	}
	if err == nil {
		err = p.readLaterData(ctx, owners, slices.Concat(selected, candidates))
	}
	if err != nil {
		return nil, err
	}
	// Outside OnlyKeys, only includeInterruptedJobs may give a source to a Job.
	candidates = slices.DeleteFunc(candidates, func(step *Step) bool {
		return step.Ref.Path == pathJobs && step.Action != ActionSkip && p.request.Filter.ExcludesKey(step.Key)
	})
	dependents := selectDependents(owners, candidates)
	err = p.readIntactSources(ctx, dependents)
	if err == nil {
		err = p.readLastOwners(ctx, slices.DeleteFunc(slices.Clone(dependents), func(step *Step) bool { return step.intactRevision == 0 }))
	}
	return append(dependents, listUndecodableDependents(owners, candidates)...), err
}

// selectDependents returns the candidates that belonged to one of owners, outlived the start of its deletion, and existed
// at their readRevision.
func selectDependents(owners, candidates []*Step) []*Step {
	byOwner, byUsageKey := map[types.UID][]*Step{}, map[string][]*Step{}
	for _, candidate := range candidates {
		for _, uid := range candidate.ownerUIDs {
			byOwner[getUIDPrefix(uid)] = append(byOwner[getUIDPrefix(uid)], candidate)
		}
		usageKey := getUsageKey(candidate.Ref)
		byUsageKey[usageKey] = append(byUsageKey[usageKey], candidate)
	}
	found := slices.Clone(owners)
	for index := 0; index < len(found); index++ {
		owner := found[index]
		root := cmp.Or(owner.cascadeOwner, owner)
		dependents := slices.Concat(byOwner[getUIDPrefix(owner.sourceUID)], byOwner[getUIDPrefix(owner.lastUID)])
		for _, usageKey := range owner.listUsageKeys() {
			dependents = append(dependents, byUsageKey[usageKey]...)
		}
		for _, candidate := range dependents {
			if candidate.cascadeOwner == nil && candidate.deletionRevision > root.getCascadeRevision() {
				candidate.cascadeOwner = root
				found = append(found, candidate)
			}
		}
	}
	return slices.DeleteFunc(found[len(owners):], func(step *Step) bool { return step.source == nil && !step.isFinal })
}

// listUsageKeys returns the results of getUsageKey for the objects that belong to the step's source by their names: the
// Endpoints that the API server deletes with a Service, and the claims that a StatefulSet would replace with empty ones.
func (s *Step) listUsageKeys() (usageKeys []string) {
	used := s.Ref
	switch {
	case s.source.getObject() == nil:
	case s.Ref.Path == pathServices && len(convertEntry[corev1.Service](s.source).Spec.Selector) == 0:
		used.Path = pathEndpoints
		usageKeys = append(usageKeys, used.GetKey())
	case s.Ref.Path == pathStatefulSets:
		for _, template := range convertEntry[appsv1.StatefulSet](s.source).Spec.VolumeClaimTemplates {
			used.Path, used.Name = pathClaims, template.Name+"-"+s.Ref.Name+"-"
			usageKeys = append(usageKeys, used.GetKey())
		}
	}
	return usageKeys
}

// getUsageKey returns the key of Endpoints, the key of a claim without its ordinal, and "" for any other object.
func getUsageKey(ref Ref) string {
	switch ref.Path {
	case pathEndpoints:
		return ref.GetKey()
	case pathClaims:
		return strings.TrimRight(ref.GetKey(), "0123456789")
	}
	return ""
}

// listUndecodableDependents returns a step for each other candidate that may have belonged to one of owners. It is a
// conflict if that owner is a custom resource, whose controller may replace the candidate before it can be undeleted.
func listUndecodableDependents(owners, candidates []*Step) (omitted []*Step) {
	for _, candidate := range candidates {
		if !candidate.source.isKubernetes() || candidate.source.object != nil || candidate.cascadeOwner != nil {
			continue
		}
		mayOwn := func(owner *Step) bool {
			return (owner.Ref.Namespace == "" || owner.Ref.Namespace == candidate.Ref.Namespace) && candidate.deletionRevision > owner.getCascadeRevision()
		}
		action := ActionConflict
		index := slices.IndexFunc(owners, func(owner *Step) bool { return mayOwn(owner) && owner.Ref.isCustom() })
		if index < 0 {
			action, index = ActionSkip, slices.IndexFunc(owners, mayOwn)
		}
		if index >= 0 {
			candidate.setAction(action, "may have been deleted with %s, but its owners cannot be read; give --encryption-config, or undelete it with --raw", owners[index].Ref)
			candidate.isFinal = true
			omitted = append(omitted, candidate)
		}
	}
	return omitted
}
