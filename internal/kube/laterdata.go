package kube

import (
	"cmp"
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

// readLaterData gives a source to each Secret, ConfigMap and claim among steps that was absent at the restored revision,
// and was deleted with one of owners that the plan may recreate. A controller creates them after the first version of
// their owner, and would replace them with empty ones. Prune asks for the absence of such objects.
func (p *Plan) readLaterData(ctx context.Context, owners, steps []*Step) error {
	if p.request.Undelete || p.request.Prune || p.request.ObjectOnly || p.request.Filter.OnlyKeys != nil {
		return nil
	}
	byOwner := map[types.UID][]*Step{}
	for _, step := range steps {
		if step.deletionRevision != 0 && step.Ref.Path != pathPods {
			for _, uid := range step.ownerUIDs {
				byOwner[getUIDPrefix(uid)] = append(byOwner[getUIDPrefix(uid)], step)
			}
		}
	}
	e := p.newEvaluation()
	pending, err := p.listAbsentOwners(ctx, owners)
	if err != nil || len(pending) == 0 {
		return err
	}
	replacedByOwner, err := p.indexReplacedObjects(ctx, steps)
	if err == nil {
		err = e.readUndecodableData(ctx, pending, steps)
	}
	isVisited := map[*Step]bool{}
	for _, owner := range pending {
		owner.laterDataOwner, isVisited[owner] = owner, true
	}
	for ; len(pending) > 0 && err == nil; pending = pending[1:] {
		parent, owner := pending[0], pending[0].laterDataOwner
		sourceUID, lastUID := getUIDPrefix(parent.sourceUID), getUIDPrefix(parent.lastUID)
		if parent == owner {
			lastUID = "" // The dependents of a later object with the same name are not restored.
		}
		dependents := slices.Concat(byOwner[sourceUID], byOwner[lastUID])
		for _, replaced := range slices.Concat(replacedByOwner[sourceUID], replacedByOwner[lastUID]) {
			if !isVisited[replaced.step] && !slices.Contains(dependents, replaced.step) {
				replaced.step.setLastVersion(replaced.lastVersion)
				dependents = append(dependents, replaced.step)
			}
		}
		for _, step := range dependents {
			if isVisited[step] || err != nil || e.getLive(ctx, step.Key).satisfiesReference(step.lastUID) {
				continue
			}
			step.laterDataOwner, isVisited[step], pending = owner, true, append(pending, step)
			switch {
			case step.source != nil:
				step.laterDataOwner = step
			case !step.isFinal && owner.needsLaterData(step.Ref):
				err = e.readDeletedData(ctx, step, owner)
			case step.lastUID != step.sourceUID:
				owner.laterOwnerUIDs = append(owner.laterOwnerUIDs, step.lastUID)
			}
		}
	}
	return cmp.Or(err, e.err)
}

// replacedObject is a deleted object whose key held another object at step.deletionRevision.
type replacedObject struct {
	step        *Step
	lastVersion *entry
}

// indexReplacedObjects returns the replaced objects of the steps without a source, newest first for each key, under
// getUIDPrefix of their owners.
func (p *Plan) indexReplacedObjects(ctx context.Context, steps []*Step) (map[types.UID][]replacedObject, error) {
	byOwner := map[types.UID][]replacedObject{}
	for _, step := range steps {
		if !step.hasEarlierDeletion || step.source != nil || step.isFinal || step.lastUID == "" || step.Ref.Path == pathPods {
			continue
		}
		options, isLast := client.ListOptions{MaxRevision: step.deletionRevision - 1, WithValues: true, PageSize: objectPageSize}, false
		for version, err := range p.store.GetClient(options.MaxRevision).ListVersions(ctx, client.SelectKey(step.Key), options) {
			if err != nil {
				return nil, err
			}
			if version.GetRevision() <= step.readRevision {
				break
			}
			if isLast {
				last := p.store.newVersionEntry(ctx, version)
				for _, owner := range last.listOwners() {
					byOwner[getUIDPrefix(owner.UID)] = append(byOwner[getUIDPrefix(owner.UID)], replacedObject{step, last})
				}
			}
			isLast = isDeletion(version)
		}
	}
	return byOwner, nil
}

// listAbsentOwners returns those of owners that have a decodable source and no live version.
func (p *Plan) listAbsentOwners(ctx context.Context, owners []*Step) (absent []*Step, err error) {
	owners = slices.DeleteFunc(slices.Clone(owners), func(owner *Step) bool { return owner.source.getObject() == nil })
	reads := make([]*Step, len(owners))
	for index, owner := range owners {
		reads[index] = &Step{Key: owner.Key}
	}
	err = p.store.readLiveVersions(ctx, reads)
	for index, owner := range owners {
		if reads[index].live == nil {
			absent = append(absent, owner)
		}
	}
	return absent, err
}

// needsLaterData reports whether readLaterData covers ref for the step, which may be nil. collectReplicaClaims selects
// the claims of a StatefulSet's replicas.
func (s *Step) needsLaterData(ref Ref) bool {
	return s != nil && (ref.Path == pathSecrets || ref.Path == pathConfigMaps || ref.Path == pathClaims && !slices.Contains(s.listUsageKeys(), getUsageKey(ref)))
}

// readDeletedData reads step as an undelete does, if its key is absent and its deletion began after that of owner.
func (e *evaluation) readDeletedData(ctx context.Context, step, owner *Step) error {
	if e.getLive(ctx, step.Key) != nil {
		return nil
	}
	data := *step
	data.readRevision, data.sourceUID = data.deletionRevision-1, data.lastUID
	// An owner between data and owner is not restored if it is newer than the restored revision.
	data.hasRebuiltOwner = !slices.ContainsFunc(data.ownerUIDs, func(uid types.UID) bool { return isSameObject(uid, owner.sourceUID) })
	data.requiresVolume = data.Ref.Path == pathClaims
	// isDeletedWithCronJob compares only revisions, so it applies to any owner.
	if isCollected, err := e.isDeletedWithCronJob(ctx, &data, owner); !isCollected {
		return err
	}
	revision, err := e.findLastIntactRevision(ctx, &data)
	if err == nil {
		data.readRevision = revision
		*step = data
		_, err = e.readSources(ctx, []*Step{step}, false)
	}
	return err
}

// readUndecodableData is readLaterData for the values whose owners cannot be read. It gives a source, and so a conflict, to
// each that existed when the deletion of a custom resource among absentOwners began.
func (e *evaluation) readUndecodableData(ctx context.Context, absentOwners, steps []*Step) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
		return step.deletionRevision == 0 || step.source != nil || step.isFinal || step.lastUID != "" || !slices.Contains(dataResources, step.Ref.Path)
	})
	for _, owner := range absentOwners {
		if len(steps) == 0 || !owner.Ref.isCustom() {
			continue
		}
		revision, err := e.findLastIntactRevision(ctx, owner)
		if err != nil {
			return err
		}
		candidates := slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
			mayOwn := owner.Ref.Namespace == "" || owner.Ref.Namespace == step.Ref.Namespace
			return !mayOwn || step.source != nil || step.deletionRevision <= revision || !owner.needsLaterData(step.Ref) || e.getLive(ctx, step.Key) != nil
		})
		err = e.store.readSteps(ctx, candidates, func(*Step) int64 { return revision }, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
			if version := e.store.newEntry(ctx, keyValue); version.isKubernetes() && version.object == nil {
				step.source, step.readRevision = version, revision
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// listLaterDependents returns the live objects that refer to one of owner.laterOwnerUIDs.
func (g *ownerGraph) listLaterDependents(owner *Step) (dependents []*liveDependent) {
	for _, uid := range owner.laterOwnerUIDs {
		dependents = append(dependents, g.byOwner[uid]...)
	}
	return dependents
}
