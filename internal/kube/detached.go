package kube

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

// readDetachedOwners extends ownerUIDs for the data among steps that an earlier restore recreated without its owner references,
// and that a restore, such as the undo, or its Namespace has deleted since. Any other deletion of such data was a direct request.
func (p *Plan) readDetachedOwners(ctx context.Context, steps []*Step) error {
	steps, err := p.selectIndirectDeletions(ctx, steps)
	if err != nil {
		return err
	}
	versions, revisions := make([]*entry, len(steps)), make([]int64, len(steps))
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(concurrentRequests)
	for index, step := range steps {
		group.Go(func() (err error) {
			versions[index], revisions[index], err = p.store.findAttachedVersion(groupContext, step)
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	e := p.newEvaluation()
	for index, step := range steps {
		e.addAncestorUIDs(ctx, step, versions[index], revisions[index])
	}
	return e.err
}

// readReplacedDetachedData applies readDetachedOwners and readDeletedData to ownerless, a result of indexReplacedObjects.
// It changes only the steps to which no other object of their key has given a source.
func (e *evaluation) readReplacedDetachedData(ctx context.Context, absentOwners []*Step, ownerless []replacedObject) error {
	ownerless = slices.DeleteFunc(ownerless, func(replaced replacedObject) bool { return replaced.step.source != nil || replaced.step.isFinal })
	candidates := make([]*Step, len(ownerless))
	for index, replaced := range ownerless {
		data := *replaced.step
		data.deletionRevision, data.isDeletedByRestore, data.ownerUIDs = replaced.deletionRevision, replaced.isDeletedByRestore, nil
		data.setLastVersion(replaced.lastVersion)
		candidates[index] = &data
	}
	if err := e.readDetachedOwners(ctx, candidates); err != nil {
		return err
	}
	ownersByUID := map[types.UID]*Step{}
	for _, owner := range absentOwners {
		ownersByUID[getUIDPrefix(owner.sourceUID)] = owner
	}
	for index, data := range candidates {
		step := ownerless[index].step
		for _, uid := range data.ownerUIDs {
			owner := ownersByUID[getUIDPrefix(uid)]
			if step.source != nil || !owner.needsLaterData(step.Ref) {
				continue
			}
			if err := e.readDeletedData(ctx, data, owner, owner); err != nil {
				return err
			}
			if data.source != nil {
				data.deletionRevision, data.isDeletedByRestore, data.laterDataOwner = step.deletionRevision, step.isDeletedByRestore, owner
				*step = *data
			}
		}
	}
	return nil
}

// selectIndirectDeletions returns the ownerless data among steps that was deleted by a restore, or while its Namespace was terminating.
func (p *Plan) selectIndirectDeletions(ctx context.Context, steps []*Step) ([]*Step, error) {
	redeletedKeys, err := p.store.listRedeletedKeys(ctx, steps)
	if err != nil {
		return nil, err
	}
	reads, readsByNamespace := map[*Step]*Step{}, map[string][]*Step{}
	for _, step := range steps {
		// listChanges does not know the revision of a deletion that it derives from a backup.
		hasDeletionRevision := step.deletionRevision != 0 && step.deletionRevision != p.store.backupRevision+1
		if !hasDeletionRevision || step.lastUID == "" || len(step.ownerUIDs) > 0 || step.isFinal || !slices.Contains(dataResources, step.Ref.Path) {
			continue
		}
		if step.deletionRevision > p.store.backupRevision && !redeletedKeys[step.Key] {
			continue
		}
		reads[step] = &Step{readRevision: step.deletionRevision - 1}
		if step.Ref.Namespace != "" {
			key := GetNamespaceRef(step.Ref.Prefix, step.Ref.Namespace).GetKey()
			readsByNamespace[key] = append(readsByNamespace[key], reads[step])
		}
	}
	for key, content := range readsByNamespace {
		if err := p.setIntactRevisions(ctx, key, content); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
		return reads[step] == nil || !step.isDeletedByRestore && reads[step].intactRevision == 0
	}), nil
}

// findAttachedVersion returns the last version with owner references of the object that was deleted at step.deletionRevision, and
// the last revision at which that was live. It returns nil unless the next version of that object was a creation by a restore.
func (s *Store) findAttachedVersion(ctx context.Context, step *Step) (*entry, int64, error) {
	revision, isRecreated := step.deletionRevision-1, false
	options := client.ListOptions{MaxRevision: revision, WithValues: true, PageSize: searchPageSize}
	for version, err := range s.GetClient(revision).ListVersions(ctx, client.SelectKey(step.Key), options) {
		if errors.Is(err, rpctypes.ErrCompacted) {
			break
		} else if err != nil {
			return nil, 0, err
		}
		if found := s.newVersionEntry(ctx, version); found.object != nil && isSameObject(found.object.metadata.GetUID(), step.lastUID) {
			hasOwners := len(found.listOwners()) > 0
			if hasOwners && isRecreated {
				return found, revision, nil
			}
			isRecreated = found.CreateRevision == found.ModRevision
			if hasOwners || isRecreated && version.GetRestoredFrom() == 0 {
				break
			}
		}
		revision = version.GetRevision() - 1
	}
	return nil, 0, nil
}

// addAncestorUIDs adds the owners of version, which may be nil, and their ancestors up to maxRevision to step.ownerUIDs. The earlier
// restore did not recreate an owner in between that has a controller. The data of a Pod is left to that Pod.
func (e *evaluation) addAncestorUIDs(ctx context.Context, step *Step, version *entry, maxRevision int64) {
	for _, reference := range version.listOwners() {
		if reference.Kind == "Pod" || slices.Contains(step.ownerUIDs, reference.UID) || e.err != nil {
			continue
		}
		key := e.findOwnerKey(ctx, step.Ref, reference)
		// Data that remained until its Namespace's deletion is omitted only if it had been deleted directly.
		if (step.isDeletedByRestore || string(version.Key) == step.Key) && e.wasOwnerIntact(ctx, step.Ref, key, reference.UID, maxRevision) {
			continue
		}
		step.ownerUIDs = append(step.ownerUIDs, reference.UID)
		owner, err := e.store.findLastVersion(ctx, key, maxRevision, func(object *Object) bool {
			return object.metadata.GetUID() == reference.UID
		})
		if !errors.Is(err, rpctypes.ErrCompacted) {
			e.err = cmp.Or(e.err, err)
		}
		uidCount := len(step.ownerUIDs)
		e.addAncestorUIDs(ctx, step, owner, maxRevision)
		// An owner that is never restored would link step to the intact ancestors that were just omitted.
		if owner != nil && len(step.ownerUIDs) == uidCount && findExclusion(e.store.IdentifyKey(key, owner.object), owner.object) != "" {
			step.ownerUIDs = step.ownerUIDs[:uidCount-1]
		}
	}
}

// wasOwnerIntact reports whether, at revision, the deletion of neither the owner with key and uid nor the Namespace of data had begun.
func (e *evaluation) wasOwnerIntact(ctx context.Context, data Ref, key string, uid types.UID, revision int64) bool {
	owner, err := e.store.readRetainedVersion(ctx, key, revision)
	isIntact := owner.getObject() != nil && owner.object.metadata.GetUID() == uid && !owner.isTerminating()
	if isIntact && data.Namespace != "" {
		var namespace *entry
		namespace, err = e.store.readRetainedVersion(ctx, GetNamespaceRef(data.Prefix, data.Namespace).GetKey(), revision)
		isIntact = !namespace.isTerminating()
	}
	e.err = cmp.Or(e.err, err)
	return isIntact
}

// listRedeletedKeys returns a superset of the keys of the data among steps that have several deletions in the cluster's window.
func (s *Store) listRedeletedKeys(ctx context.Context, steps []*Step) (map[string]bool, error) {
	prefixes, redeletedKeys := map[string]string{}, map[string]bool{}
	for _, step := range steps {
		if step.deletionRevision != 0 && len(step.ownerUIDs) == 0 && slices.Contains(dataResources, step.Ref.Path) {
			prefix := cmp.Or(prefixes[step.Ref.Path], step.Key)
			for !strings.HasPrefix(step.Key, prefix) {
				prefix = prefix[:len(prefix)-1]
			}
			prefixes[step.Ref.Path] = prefix
		}
	}
	for _, prefix := range prefixes {
		for version, err := range s.client.ListVersions(ctx, client.SelectPrefix(prefix), client.ListOptions{DeletionsOnly: true, PageSize: versionPageSize}) {
			if errors.Is(err, rpctypes.ErrCompacted) {
				break
			} else if err != nil {
				return nil, err
			}
			_, isListed := redeletedKeys[string(version.GetKey())]
			redeletedKeys[string(version.GetKey())] = isListed
		}
	}
	return redeletedKeys, nil
}
