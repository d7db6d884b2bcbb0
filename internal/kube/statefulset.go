package kube

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/client"
)

// checkScaledClaims refuses a StatefulSet whose controller would delete the claims of Pods outside its old ordinals.
func (e *evaluation) checkScaledClaims(ctx context.Context, step *Step) {
	const reason = "the old version removes replicas, and its whenScaled policy would delete their claims"
	e.checkCondemnedClaims(ctx, step)
	old := convertEntry[appsv1.StatefulSet](step.source).Spec
	policy := old.PersistentVolumeClaimRetentionPolicy
	if policy == nil || policy.WhenScaled != appsv1.DeletePersistentVolumeClaimRetentionPolicyType {
		return
	}
	oldStart, oldEnd := getOrdinalRange(old)
	start, end := getOrdinalRange(convertEntry[appsv1.StatefulSet](step.live).Spec)
	if step.live != nil && start < end && (start < oldStart || end > oldEnd) {
		step.setAction(ActionConflict, reason)
		return
	}
	// Pods exist outside the live ordinals during a scale-down, and after an orphan deletion.
	podPrefix := Ref{Prefix: step.Ref.Prefix, Path: pathPods, Namespace: step.Ref.Namespace, Name: step.Ref.Name + "-"}.GetKey()
	e.scanLive(ctx, podPrefix, func(pod *mvccpb.KeyValue) {
		ordinal, err := strconv.ParseUint(string(pod.Key[len(podPrefix):]), 10, 31)
		if err == nil && (int32(ordinal) < oldStart || int32(ordinal) >= oldEnd) {
			step.setAction(ActionConflict, reason)
		}
	})
}

// checkCondemnedClaims refuses to recreate a StatefulSet, or to add a replica to a live one, while the claim of an added replica is being deleted.
func (e *evaluation) checkCondemnedClaims(ctx context.Context, step *Step) {
	if step.live != nil && step.live.object == nil || e.request.ObjectOnly || !addsReplicas(step.source, step.live) {
		return
	}
	previousKeys := step.replicaClaimKeys
	step.replicaClaimKeys = nil
	for _, usageKey := range step.listUsageKeys() {
		e.scanLive(ctx, usageKey, func(keyValue *mvccpb.KeyValue) {
			key := string(keyValue.Key)
			if !isAddedOrdinal(key[len(usageKey):], step.source, step.live) || e.request.Filter.matchesExclusion(key) {
				return
			}
			step.replicaClaimKeys = append(step.replicaClaimKeys, key)
			claim := e.store.newEntry(ctx, keyValue)
			if claim.isTerminating() || slices.ContainsFunc(claim.listOwners(), func(owner metav1.OwnerReference) bool {
				return owner.Kind == "Pod" && !e.getLive(ctx, e.findOwnerKey(ctx, step.Ref, owner)).satisfiesReference(owner.UID)
			}) {
				step.setAction(ActionConflict, "%s is being deleted, and its replica would get an empty claim; set the reclaim policy of the "+
					"StatefulSet's volumes to Retain and repeat the command when the claim is gone, or exclude the claim", e.store.IdentifyKey(key, claim.object))
			}
		})
	}
	for _, key := range previousKeys {
		if !slices.Contains(step.replicaClaimKeys, key) {
			step.replicaClaimKeys = append(step.replicaClaimKeys, key) // A later evaluation must report the conflict too.
			step.setAction(ActionConflict, "%s was deleted after planning began; repeat the command", e.store.IdentifyKey(key, nil))
		}
	}
}

// addsReplicas reports whether the StatefulSet source has an ordinal that live, which may be nil, lacks.
func addsReplicas(source, live *entry) bool {
	start, end := getOrdinalRange(convertEntry[appsv1.StatefulSet](source).Spec)
	liveStart, liveEnd := getOrdinalRange(convertEntry[appsv1.StatefulSet](live).Spec)
	return start < end && (live == nil || start < liveStart || end > liveEnd)
}

// isAddedOrdinal reports whether suffix is an ordinal of the StatefulSet source, and none of live, which may be nil.
func isAddedOrdinal(suffix string, source, live *entry) bool {
	ordinal, err := strconv.ParseUint(suffix, 10, 31)
	hasOrdinal := func(version *entry) bool {
		start, end := getOrdinalRange(convertEntry[appsv1.StatefulSet](version).Spec)
		return version != nil && start <= int32(ordinal) && int32(ordinal) < end
	}
	return err == nil && hasOrdinal(source) && !hasOrdinal(live)
}

// collectReplicaClaims returns the steps for the deleted claims of the replicas that steps add, if they were not deleted
// with their StatefulSet: by a scale-down that a restore reverts, or before the deletion that an undelete reverts.
// It also applies adaptReplicaClaim to those claims of the added replicas that are among steps.
func (p *Plan) collectReplicaClaims(ctx context.Context, steps []*Step) (claims []*Step, err error) {
	if p.request.ObjectOnly {
		return nil, nil
	}
	e, stepsByKey := p.newEvaluation(), indexSteps(steps)
	var replicaClaims []*Step
	setsByClaimKey := map[string]*Step{}
	for _, set := range steps {
		if set.Ref.Path != pathStatefulSets || set.source.getObject() == nil {
			continue
		}
		live, minRevision := e.getLive(ctx, set.Key), set.readRevision+1
		if p.request.Undelete {
			minRevision = set.source.CreateRevision
		}
		if p.request.Undelete && live != nil || !addsReplicas(set.source, live) {
			continue
		}
		for _, usageKey := range set.listUsageKeys() {
			// The scan precedes the list of deletions, so that checkCondemnedClaims detects each deletion that the list lacks.
			e.scanLive(ctx, usageKey, func(claim *mvccpb.KeyValue) {
				if key := string(claim.Key); isAddedOrdinal(key[len(usageKey):], set.source, live) && !p.request.Filter.matchesExclusion(key) {
					set.replicaClaimKeys = append(set.replicaClaimKeys, key)
				}
			})
			found, err := p.listChangedKeys(ctx, Selection{Keys: client.SelectPrefix(usageKey)}, true, minRevision, func(key string) bool {
				return !isAddedOrdinal(key[len(usageKey):], set.source, live) || !p.request.Undelete && stepsByKey[key] == nil && e.getLive(ctx, key) != nil
			})
			if err != nil {
				return nil, err
			}
			for _, claim := range found {
				setsByClaimKey[claim.Key] = set
				if selected := stepsByKey[claim.Key]; selected != nil {
					// The selected claims of a deleted StatefulSet are recreated, so that their volumes can be restored afterwards.
					selected.requiresVolume = selected.requiresVolume || live != nil
					replicaClaims = append(replicaClaims, selected)
					continue
				}
				stepsByKey[claim.Key], claim.requiresVolume = claim, true
				if !p.request.Undelete {
					claim.readRevision, claim.isModified = set.readRevision, true
				}
				claims, replicaClaims = append(claims, claim), append(replicaClaims, claim)
			}
		}
	}
	_, err = p.readSources(ctx, claims, p.request.Undelete)
	if err == nil {
		err = p.readLastOwners(ctx, claims)
	}
	for index := 0; index < len(replicaClaims) && err == nil; index++ {
		err = e.adaptReplicaClaim(ctx, replicaClaims[index], setsByClaimKey[replicaClaims[index].Key], stepsByKey)
	}
	return slices.DeleteFunc(claims, func(claim *Step) bool { return claim.source == nil && !claim.isFinal }), cmp.Or(e.err, err)
}

// adaptReplicaClaim skips a deleted claim that has been replaced, and selects the source of one that is absent.
func (e *evaluation) adaptReplicaClaim(ctx context.Context, claim, set *Step, stepsByKey map[string]*Step) error {
	if live := e.getLive(ctx, claim.Key); live != nil {
		isReplaced := claim.sourceUID != "" && live.object != nil && !isSameObject(claim.sourceUID, live.object.metadata.GetUID())
		keepsLive := e.request.Undelete || claim.cascadeOwner != nil
		// evaluateWrite ignores a step with isFinal, and would advise deleting the live claim for one that was not selected.
		if isReplaced && keepsLive && !live.isTerminating() && (claim.isFinal || e.request.Undelete && claim.requiresVolume) {
			claim.setAction(ActionSkip, "the name now belongs to another object (a different UID), which the StatefulSet will use; "+
				"revctl history lists the deleted one")
			claim.isFinal = true
		}
		return nil
	}
	if !e.request.Undelete && !claim.isFinal && (claim.source == nil || isUnboundClaim(claim.source)) {
		if err := e.readBoundSource(ctx, claim, set); err != nil {
			return err
		}
	}
	if volume := stepsByKey[getVolumeRef(claim.Ref, claim.source).GetKey()]; volume != nil && volume.source != nil {
		claim.requiresVolume = false // A volume with the reclaim policy Delete can only be restored after its claim.
	}
	return nil
}

func isUnboundClaim(version *entry) bool {
	return version.getObject() != nil && convertEntry[corev1.PersistentVolumeClaim](version).Spec.VolumeName == ""
}

// getVolumeRef returns the volume to which version of claim is bound. Its Name is empty if there is none.
func getVolumeRef(claim Ref, version *entry) Ref {
	return Ref{Prefix: claim.Prefix, Path: pathVolumes, Name: convertEntry[corev1.PersistentVolumeClaim](version).Spec.VolumeName}
}

// readBoundSource sets the source to the last intact version of the first bound claim of set that was deleted after
// claim.readRevision, if any. Claims are created and bound after the version of the StatefulSet that adds their replicas.
func (p *Plan) readBoundSource(ctx context.Context, claim, set *Step) error {
	var candidates []*Step
	options := client.ListOptions{MinRevision: claim.readRevision + 1, DeletionsOnly: true}
	for version, err := range p.store.listChanges(ctx, Selection{Keys: client.SelectKey(claim.Key)}, options) {
		if err != nil {
			return err
		}
		if isDeletion(version) {
			candidates = append(candidates, &Step{
				Key: claim.Key, readRevision: version.GetRevision() - 1, deletionRevision: claim.deletionRevision, cascadeOwner: claim.cascadeOwner,
				labelMatch: claim.labelMatch, isLastVersion: true, isModified: true, requiresVolume: true,
				hasRebuiltOwner: true, // A scale-down makes the replica's Pod the owner.
			})
		}
	}
	slices.SortFunc(candidates, func(a, b *Step) int { return cmp.Compare(a.readRevision, b.readRevision) })
	if _, err := p.readSources(ctx, candidates, false); err != nil {
		return err
	}
	candidates = slices.DeleteFunc(candidates, func(step *Step) bool { return step.source == nil || isUnboundClaim(step.source) })
	for _, candidate := range candidates {
		// A claim that was created and deleted while set was absent belongs to a later StatefulSet with the same name.
		for _, revision := range []int64{max(candidate.source.CreateRevision, set.readRevision), candidate.readRevision} {
			found, err := p.store.selectStore(revision).readKeys(ctx, clientv3.OpGet(set.Key, clientv3.WithRev(revision)))
			if err != nil {
				return err
			}
			if version := p.store.newEntry(ctx, found[0]); version != nil && (version.object == nil || isSameObject(version.object.metadata.GetUID(), set.sourceUID)) {
				*claim = *candidate
				return nil
			}
		}
	}
	if len(candidates) > 0 && claim.source == nil {
		claim.setAction(ActionSkip, "created after the deletion of %s, which gets an empty claim; a later revision restores it with its own StatefulSet", set.Ref)
		claim.isFinal = true
	}
	return nil
}

// skipClaimWithoutVolume skips a claim with requiresVolume that would become Lost, so that its Pod would never start.
func (e *evaluation) skipClaimWithoutVolume(ctx context.Context, step *Step) (isSkipped bool) {
	if !step.requiresVolume || step.live != nil {
		return false
	}
	volumeRef := getVolumeRef(step.Ref, step.getLatest())
	if volumeRef.Name == "" {
		return false
	}
	if volume := e.getLive(ctx, volumeRef.GetKey()); volume == nil {
		step.setAction(ActionSkip, "%s has been deleted, so its StatefulSet creates an empty claim", volumeRef)
	} else if volume.isTerminating() {
		step.setAction(ActionSkip, "%s is being deleted, so its StatefulSet creates an empty claim", volumeRef)
	}
	return !step.Action.IsWrite()
}

// refuseWorkloadsWithoutClaims keeps --skip-conflicts from recreating or scaling up a StatefulSet without a claim that is a conflict,
// because its controller would create an empty one.
func refuseWorkloadsWithoutClaims(steps []*Step) {
	refusedClaims := map[string][]*Step{}
	for _, step := range steps {
		if step.Action == ActionConflict && step.Ref.Path == pathClaims && (step.live == nil || step.live.isTerminating()) {
			refusedClaims[getUsageKey(step.Ref)] = append(refusedClaims[getUsageKey(step.Ref)], step)
		}
	}
	for _, step := range steps {
		if step.Action != ActionCreate && step.Action != ActionUpdate || len(refusedClaims) == 0 {
			continue
		}
		for _, usageKey := range step.listUsageKeys() {
			for _, claim := range refusedClaims[usageKey] {
				if step.live == nil || isAddedOrdinal(claim.Key[len(usageKey):], step.source, step.live) {
					step.setAction(ActionConflict, "it would replace %s with an empty claim; resolve that conflict, or exclude the claim", claim.Ref)
				}
			}
		}
	}
	for _, step := range steps {
		if step.adopters != nil && !slices.ContainsFunc(step.adopters, func(owner *Step) bool { return owner.Action.IsWrite() }) {
			step.Action = ActionUnchanged
		}
	}
}

// getOrdinalRange returns the ordinals of a StatefulSet's replicas. end is exclusive.
func getOrdinalRange(spec appsv1.StatefulSetSpec) (start, end int32) {
	if spec.Ordinals != nil {
		start = spec.Ordinals.Start
	}
	return start, start + *cmp.Or(spec.Replicas, new(int32(1)))
}
