package kube

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/client"
)

// coversLaterData reports whether the restore may write dependents that were absent at Revision.
func (r *Request) coversLaterData() bool {
	return !r.Undelete && !r.Prune && !r.ObjectOnly && r.Filter.OnlyKeys == nil
}

// readLaterData gives a source to each Secret, ConfigMap and claim among steps that was absent at the restored revision,
// and was deleted with one of owners that the plan may recreate. A controller creates them after the first version of
// their owner, and would replace them with empty ones. Prune asks for the absence of such objects.
func (p *Plan) readLaterData(ctx context.Context, owners, steps []*Step) error {
	if !p.request.coversLaterData() {
		return nil
	}
	byOwner, byUsageKey := map[types.UID][]*Step{}, map[string][]*Step{}
	var liveReads []*Step
	isSplit, isReplaced := map[*Step]bool{}, map[*Step]bool{}
	for _, step := range steps {
		if step.deletionRevision != 0 && step.Ref.Path != pathPods {
			if len(step.ownerUIDs) > 0 || step.source == nil && slices.Contains(dataResources, step.Ref.Path) {
				liveReads = append(liveReads, &Step{Key: step.Key})
			}
			if step.Ref.Path == pathClaims {
				byUsageKey[getUsageKey(step.Ref)] = append(byUsageKey[getUsageKey(step.Ref)], step)
			}
			for _, object := range step.splitByOwner() {
				isSplit[object] = object != step
				for _, uid := range object.ownerUIDs {
					byOwner[getUIDPrefix(uid)] = append(byOwner[getUIDPrefix(uid)], object)
				}
			}
		}
	}
	e := p.newEvaluation()
	pending, err := p.listAbsentOwners(ctx, owners)
	if err != nil || len(pending) == 0 {
		return err
	}
	if err := p.store.readLiveVersions(ctx, liveReads); err != nil {
		return err
	}
	for _, read := range liveReads {
		e.live[read.Key] = read.live
	}
	absentOwners := slices.Clone(pending)
	replacedByOwner, ownerless, err := p.indexReplacedObjects(ctx, steps)
	if err == nil {
		err = e.readUndecodableData(ctx, pending, steps)
	}
	// rejectionCounts counts the calls of readDeletedData without a result. After the first, a replaced object may take the step.
	isVisited, rejectionCounts := map[*Step]bool{}, map[*Step]int{}
	for _, owner := range pending {
		owner.laterDataOwner, isVisited[owner] = owner, true
	}
	// isUnlinked marks the temporary steps and their descendants, which selectDependents may not reach.
	var keyUses []*keyUse
	isUnlinked := map[*Step]bool{}
	for ; len(pending) > 0 && err == nil; pending = pending[1:] {
		parent, owner := pending[0], pending[0].laterDataOwner
		sourceUID, lastUID := getUIDPrefix(parent.sourceUID), getUIDPrefix(parent.lastUID)
		if parent == owner {
			lastUID = "" // The dependents of a later object with the same name are not restored.
		}
		dependents := slices.Concat(byOwner[sourceUID], byOwner[lastUID])
		for _, replaced := range slices.Concat(replacedByOwner[sourceUID], replacedByOwner[lastUID]) {
			if !slices.Contains(dataResources, replaced.step.Ref.Path) {
				keyUses = append(keyUses, &keyUse{replacedObject: replaced, owner: owner})
			}
			if replaced.replacementRevision == 0 {
				continue
			}
			isAvailable := !isVisited[replaced.step] || rejectionCounts[replaced.step] == 1 && replaced.step.source == nil && !replaced.step.isFinal
			if isAvailable && !isReplaced[replaced.step] && !slices.Contains(dependents, replaced.step) && e.isDeletedWithOwner(ctx, replaced, owner) {
				step := replaced.step
				if step.isFinal {
					// The skipped step keeps its own ownerUIDs, which splitByOwner and selectDependents read.
					step = &Step{Key: step.Key, Ref: step.Ref, readRevision: step.readRevision, deletionRevision: replaced.deletionRevision, isFinal: true}
					isSplit[step], isReplaced[replaced.step] = true, true
				}
				step.setLastVersion(replaced.lastVersion)
				dependents, isVisited[step] = append(dependents, step), false
			}
		}
		if parent.Ref.Path == pathStatefulSets && parent.source == nil {
			var claims []*Step
			claims, err = e.listRetainedClaims(ctx, parent, owner, byUsageKey)
			dependents = append(dependents, claims...)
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
				err = e.readDeletedData(ctx, step, parent, owner)
				if step.source == nil {
					rejectionCounts[step]++
				}
			case step.lastUID != step.sourceUID || isSplit[step]:
				owner.laterOwnerUIDs = append(owner.laterOwnerUIDs, step.lastUID)
			}
			if isUnlinked[step] = isUnlinked[parent] || isSplit[step]; isUnlinked[step] && step.source != nil {
				step.ownerUIDs = append(step.ownerUIDs, owner.sourceUID)
			}
		}
		// These come last, so that they get only the data that no other dependent has taken.
		if len(pending) == 1 {
			for _, step := range e.listDisplacedDependents(ctx, keyUses) {
				isUnlinked[step], pending = true, append(pending, step)
			}
		}
	}
	if err == nil {
		err = e.readReplacedDetachedData(ctx, absentOwners, ownerless)
	}
	return cmp.Or(err, e.err)
}

// splitByOwner returns the step or, if it skips an object whose key was later used under other owners, a temporary step for each object.
func (s *Step) splitByOwner() []*Step {
	hasDisjointOwners := s.sourceOwnerCount > 0 && len(s.ownerUIDs) == s.sourceOwnerCount+s.lastOwnerCount
	if s.source != nil || !s.isFinal || !hasDisjointOwners || isSameObject(s.sourceUID, s.lastUID) {
		return []*Step{s}
	}
	first, last := *s, *s
	first.lastUID, first.ownerUIDs = s.sourceUID, s.ownerUIDs[:s.sourceOwnerCount]
	last.sourceUID, last.ownerUIDs = "", s.ownerUIDs[s.sourceOwnerCount:]
	return []*Step{&first, &last}
}

// keyUse is a descendant of owner that is not data, and whose key has held several objects.
type keyUse struct {
	replacedObject
	owner    *Step
	isListed bool
}

// listDisplacedDependents returns a temporary step for each of uses that its step does not describe, because a descendant of another
// owner had the same key. Only the newest object counts for each key and owner, and it is returned once.
func (e *evaluation) listDisplacedDependents(ctx context.Context, uses []*keyUse) (displaced []*Step) {
	uses = slices.DeleteFunc(slices.Clone(uses), func(use *keyUse) bool {
		return use.replacementRevision != 0 && !e.isDeletedWithOwner(ctx, use.replacedObject, use.owner)
	})
	usesByStep := map[*Step][]*keyUse{}
	for _, use := range uses {
		usesByStep[use.step] = append(usesByStep[use.step], use)
	}
	for _, use := range uses {
		uid := use.lastVersion.object.metadata.GetUID()
		isShared := slices.ContainsFunc(usesByStep[use.step], func(other *keyUse) bool {
			return other.owner != use.owner && other.lastVersion.object.metadata.GetUID() != uid
		})
		hasNewerUse := slices.ContainsFunc(usesByStep[use.step], func(other *keyUse) bool {
			return other.owner == use.owner && other.deletionRevision > use.deletionRevision
		})
		isDescribed := use.step.laterDataOwner == use.owner && use.step.lastUID == uid
		if use.isListed || !isShared || hasNewerUse || isDescribed || e.getLive(ctx, use.step.Key).satisfiesReference(uid) {
			continue
		}
		step := &Step{Key: use.step.Key, Ref: use.step.Ref, readRevision: use.step.readRevision, deletionRevision: use.deletionRevision, laterDataOwner: use.owner}
		step.setLastVersion(use.lastVersion)
		use.isListed, use.owner.laterOwnerUIDs = true, append(use.owner.laterOwnerUIDs, uid)
		displaced = append(displaced, step)
	}
	return displaced
}

// replacedObject is one of several deleted objects that step.Key has held.
type replacedObject struct {
	step             *Step
	lastVersion      *entry
	deletionRevision int64
	// replacementRevision created the next object with that key. It is zero for the last one.
	replacementRevision int64
	isDeletedByRestore  bool
}

// isDeletedWithOwner reports whether the deletion of replaced began after that of owner or of the Namespace of owner.
// An object that is not data may have been deleted earlier, because its data can outlive it, unless its key was also reused earlier.
func (e *evaluation) isDeletedWithOwner(ctx context.Context, replaced replacedObject, owner *Step) bool {
	start, err := e.findDeletionStart(ctx, owner)
	if err == nil && !slices.Contains(dataResources, replaced.step.Ref.Path) {
		return replaced.replacementRevision > start.revision
	}
	revision := replaced.deletionRevision - 1
	if err == nil && revision >= start.revision && replaced.lastVersion.isTerminating() {
		revision, err = e.findLastIntactRevision(ctx, &Step{Key: replaced.step.Key, sourceUID: replaced.lastVersion.object.metadata.GetUID(), readRevision: revision})
	}
	e.err = cmp.Or(e.err, err)
	return revision >= start.revision
}

// indexReplacedObjects returns the replaced objects of the steps without a source, newest first for each key, under
// getUIDPrefix of their owners. ownerless holds those without owners that were replaced, and never recreated afterwards.
func (p *Plan) indexReplacedObjects(ctx context.Context, steps []*Step) (byOwner map[types.UID][]replacedObject, ownerless []replacedObject, err error) {
	byOwner = map[types.UID][]replacedObject{}
	for _, step := range steps {
		// splitByOwner covers the first and the last object of a skipped step.
		isSkipped := step.isFinal && (step.deletionCount <= 2 || slices.Contains(dataResources, step.Ref.Path))
		if !step.hasEarlierDeletion || step.source != nil || isSkipped || step.lastUID == "" || step.Ref.Path == pathPods {
			continue
		}
		options, isLast := client.ListOptions{MaxRevision: step.deletionRevision - 1, WithValues: true, PageSize: objectPageSize}, true
		nextRevision, replacementRevision := step.deletionRevision, int64(0)
		isDeletedByRestore, laterUIDs := false, map[types.UID]bool{}
		for version, err := range p.store.GetClient(options.MaxRevision).ListVersions(ctx, client.SelectKey(step.Key), options) {
			if err != nil {
				return nil, nil, err
			}
			if version.GetRevision() <= step.readRevision {
				break
			}
			if isLast {
				last := p.store.newVersionEntry(ctx, version)
				replaced := replacedObject{step, last, nextRevision, replacementRevision, isDeletedByRestore}
				for _, owner := range last.listOwners() {
					byOwner[getUIDPrefix(owner.UID)] = append(byOwner[getUIDPrefix(owner.UID)], replaced)
				}
				if last.object != nil {
					uid := getUIDPrefix(last.object.metadata.GetUID())
					if replacementRevision != 0 && len(last.listOwners()) == 0 && !laterUIDs[uid] {
						ownerless = append(ownerless, replaced)
					}
					laterUIDs[uid] = true
				}
			}
			isDeletedByRestore = version.GetRestoredFrom() != 0
			isLast, nextRevision, replacementRevision = isDeletion(version), version.GetRevision(), nextRevision
		}
	}
	return byOwner, ownerless, nil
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

// deletionStart holds the last revision before the deletion of an object began or, with isNamespace, that of its Namespace.
type deletionStart struct {
	revision    int64
	isNamespace bool
}

// findDeletionStart considers the Namespace of owner, because that deletes its types in random order.
func (e *evaluation) findDeletionStart(ctx context.Context, owner *Step) (deletionStart, error) {
	if start, isCached := e.deletionStarts[owner]; isCached {
		return start, nil
	}
	revision, err := e.findLastIntactRevision(ctx, owner)
	last := &Step{readRevision: revision}
	if err == nil && owner.Ref.Namespace != "" {
		err = e.setIntactRevisions(ctx, GetNamespaceRef(owner.Ref.Prefix, owner.Ref.Namespace).GetKey(), []*Step{last})
	}
	if err == nil {
		e.deletionStarts[owner] = deletionStart{last.getCascadeRevision(), last.intactRevision != 0}
	}
	return e.deletionStarts[owner], err
}

// readRetainedVersion returns the version of key at revision, or nil if key was absent or revision has left the window.
func (s *Store) readRetainedVersion(ctx context.Context, key string, revision int64) (*entry, error) {
	found, err := s.selectStore(revision).readKeys(ctx, clientv3.OpGet(key, clientv3.WithRev(revision)))
	if errors.Is(err, rpctypes.ErrCompacted) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return s.newEntry(ctx, found[0]), nil
}

// readVersionOrLast returns the version of step.Key at revision or, if that has left the window, the one before step.deletionRevision.
func (s *Store) readVersionOrLast(ctx context.Context, step *Step, revision int64) (*entry, error) {
	found, err := s.selectStore(revision).readKeys(ctx, clientv3.OpGet(step.Key, clientv3.WithRev(revision)))
	if errors.Is(err, rpctypes.ErrCompacted) {
		return s.readRetainedVersion(ctx, step.Key, step.deletionRevision-1)
	} else if err != nil {
		return nil, err
	}
	return s.newEntry(ctx, found[0]), nil
}

// listRetainedClaims returns the claims without a source that set, a descendant of owner, had at findDeletionStart of owner, and that were
// deleted with their Namespace. With the default retention policy they have no owner reference, so no other deletion extends to them.
func (e *evaluation) listRetainedClaims(ctx context.Context, set, owner *Step, byUsageKey map[string][]*Step) (claims []*Step, err error) {
	start, err := e.findDeletionStart(ctx, owner)
	if err != nil {
		return nil, err
	}
	intact := &Step{Ref: set.Ref}
	intact.source, err = e.store.readVersionOrLast(ctx, set, start.revision)
	for _, usageKey := range intact.listUsageKeys() {
		for _, claim := range byUsageKey[usageKey] {
			if claim.source != nil || claim.isFinal {
				continue
			}
			version, err := e.store.readVersionOrLast(ctx, claim, start.revision)
			claimStart := start
			if !start.isNamespace && version.getObject() != nil {
				claimStart, err = e.findDeletionStart(ctx, &Step{
					Key: claim.Key, Ref: claim.Ref, sourceUID: version.object.metadata.GetUID(), readRevision: claim.deletionRevision - 1,
				})
			}
			if err != nil {
				return nil, err
			}
			if version.getObject() != nil && claimStart.isNamespace {
				claim.setLastVersion(version)
				// selectDependents follows ownerUIDs to a claim outside the selection.
				claim.ownerUIDs, claims = append(claim.ownerUIDs, intact.source.object.metadata.GetUID()), append(claims, claim)
			}
		}
	}
	return claims, err
}

// readOriginalData replaces a source that was created after the deletion of its direct owner, parent, began, by the object of parent
// that the key held until then. A controller with a stale cache replaces the data that the garbage collector deletes.
func (p *Plan) readOriginalData(ctx context.Context, step, parent *Step) error {
	isParent := func(owner metav1.OwnerReference) bool {
		return isSameObject(owner.UID, cmp.Or(parent.sourceUID, parent.lastUID))
	}
	index := slices.IndexFunc(step.source.listOwners(), isParent)
	if index < 0 || !step.hasEarlierDeletion {
		return nil
	}
	revision, err := p.findLastIntactRevision(ctx, &Step{Key: parent.Key, sourceUID: step.source.listOwners()[index].UID, readRevision: step.readRevision})
	if err != nil || step.source.CreateRevision <= revision {
		return err
	}
	version, err := p.store.readRetainedVersion(ctx, step.Key, revision)
	if version.isTerminating() || !slices.ContainsFunc(version.listOwners(), isParent) {
		return err
	}
	step.source, step.sourceUID, step.readRevision = nil, version.object.metadata.GetUID(), revision
	step.isLastVersion, step.isModified = false, true
	return p.setSource(ctx, step, version)
}

// readUndeletedOriginals applies readOriginalData and readOriginalDescendant to the data of an undelete whose direct owner is among steps.
func (p *Plan) readUndeletedOriginals(ctx context.Context, steps []*Step) error {
	if !p.request.Undelete {
		return nil
	}
	ownersByUID := map[types.UID]*Step{}
	for _, owner := range listDeletedOwners(steps) {
		ownersByUID[getUIDPrefix(owner.sourceUID)] = owner
	}
	for _, step := range steps {
		for _, reference := range step.source.listOwners() {
			if parent := ownersByUID[getUIDPrefix(reference.UID)]; parent != nil && slices.Contains(dataResources, step.Ref.Path) {
				if err := p.readOriginalData(ctx, step, parent); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// collectDataAfterBackup returns the results of readLaterData for the objects that were created after the backup and deleted inside
// the cluster's window. listChanges omits them, because it compares the backup with the live state.
func (p *Plan) collectDataAfterBackup(ctx context.Context, steps []*Step) ([]*Step, error) {
	// An undelete from a backup also reads the owners at a revision that precedes such data.
	restore := *p
	restore.request.Undelete = false
	// The scope of a Namespace or CRD would be the whole cluster. Their content is among the owners.
	owners := slices.DeleteFunc(listDeletedOwners(steps), func(owner *Step) bool { return owner.Ref.HasContent() })
	if p.store.backup == nil || len(owners) == 0 || !restore.request.coversLaterData() {
		return nil, nil
	}
	stepsByKey := indexSteps(steps)
	// The first revision after the backup can at most have created such an object.
	candidates, err := p.listChangedKeys(ctx, selectOwnerScope(owners), true, p.store.backupRevision+2, func(key string) bool {
		path := parseKey(owners[0].Ref.Prefix, key).Path
		// A controller may have replaced a skipped object after the backup, and the replacement may own data.
		isRebuilt := stepsByKey[key] != nil && stepsByKey[key].Action == ActionSkip && !slices.Contains(dataResources, path)
		return stepsByKey[key] != nil && !isRebuilt || path == pathPods || excludedResources[path] != ""
	})
	if err == nil {
		err = p.store.readSteps(ctx, candidates, (*Step).getReadRevision, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
			last := p.store.newEntry(ctx, keyValue)
			step.Ref, step.readRevision, step.isModified = p.store.IdentifyKey(step.Key, last.getObject()), p.store.backupRevision, true
			if last.getObject() != nil {
				step.setLastVersion(last)
			}
			return step.ignoreExpiry(true, err)
		})
	}
	candidates = slices.DeleteFunc(candidates, func(step *Step) bool {
		return stepsByKey[step.Key] != nil && isSameObject(stepsByKey[step.Key].lastUID, step.lastUID)
	})
	if err == nil {
		err = p.readDetachedOwners(ctx, candidates)
	}
	if err == nil {
		err = restore.readLaterData(ctx, owners, slices.Concat(steps, candidates))
	}
	dependents := selectDependents(owners, candidates)
	for _, step := range listUndecodableDependents(owners, candidates) {
		step.setAction(ActionConflict, "it is newer than the backup and may have been deleted with a custom resource, but its owners cannot be read; "+
			"give --encryption-config, exclude it, or use undelete with --raw and without --from-backup")
		dependents = append(dependents, step)
	}
	return dependents, err
}

// readDeletedData reads step, a dependent of parent, as an undelete does, if its key is absent and its deletion began after that
// of owner or of the Namespace of owner.
func (e *evaluation) readDeletedData(ctx context.Context, step, parent, owner *Step) error {
	if e.getLive(ctx, step.Key) != nil {
		return nil
	}
	data := *step
	data.readRevision, data.sourceUID = data.deletionRevision-1, data.lastUID
	// An owner between data and owner is not restored if it is newer than the restored revision.
	data.hasRebuiltOwner = !slices.ContainsFunc(data.ownerUIDs, func(uid types.UID) bool { return isSameObject(uid, owner.sourceUID) })
	data.requiresVolume = data.Ref.Path == pathClaims
	start, err := e.findDeletionStart(ctx, owner)
	if err != nil {
		return err
	}
	revision, err := e.findLastIntactRevision(ctx, &data)
	if err != nil || revision < start.revision {
		return err
	}
	data.readRevision = revision
	*step = data
	if _, err := e.readSources(ctx, []*Step{step}, false); err != nil {
		return err
	}
	return e.readOriginalData(ctx, step, parent)
}

// readUndecodableData is readLaterData for the values whose owners cannot be read. Each that existed when the deletion of a
// custom resource among absentOwners began is a conflict, also with CopyUndecodable, because it may be unrelated.
func (e *evaluation) readUndecodableData(ctx context.Context, absentOwners, steps []*Step) error {
	steps = slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
		return step.deletionRevision == 0 || step.source != nil || step.isFinal || step.lastUID != "" ||
			!slices.Contains(dataResources, step.Ref.Path) || findExclusion(step.Ref, nil) != ""
	})
	for _, owner := range absentOwners {
		if len(steps) == 0 || !owner.Ref.isCustom() {
			continue
		}
		start, err := e.findDeletionStart(ctx, owner)
		if err != nil {
			return err
		}
		revision := max(start.revision, owner.readRevision)
		candidates := slices.DeleteFunc(slices.Clone(steps), func(step *Step) bool {
			mayOwn := owner.Ref.Namespace == "" || owner.Ref.Namespace == step.Ref.Namespace
			return !mayOwn || step.source != nil || step.deletionRevision <= revision || !owner.needsLaterData(step.Ref) || e.getLive(ctx, step.Key) != nil
		})
		err = e.store.readSteps(ctx, candidates, func(*Step) int64 { return revision }, func(ctx context.Context, step *Step, keyValue *mvccpb.KeyValue, err error) error {
			version, revision := e.store.newEntry(ctx, keyValue), revision
			if e.store.backup != nil && errors.Is(err, rpctypes.ErrCompacted) {
				revision = step.deletionRevision - 1
				version, err = e.store.readRetainedVersion(ctx, step.Key, revision)
			}
			if version.isKubernetes() && version.object == nil {
				step.source, step.readRevision = version, revision
				step.setAction(ActionConflict, "may have been deleted with %s, but its owners cannot be read; "+
					"give --encryption-config, exclude it, or restore revision %d with --raw", owner.Ref, revision)
				step.isFinal = true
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
