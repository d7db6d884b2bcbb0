package kinds

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"go.etcd.io/etcd/api/v3/mvccpb"
	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/graph"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// listClaimPrefixes returns, for each claim template of a version of the StatefulSet set, its claims without their
// ordinal.
func listClaimPrefixes(set kube.Ref, version *kube.Entry) (prefixes []kube.Ref) {
	for _, template := range kube.ConvertEntry[appsv1.StatefulSet](version).Spec.VolumeClaimTemplates {
		prefix := set.ReplacePath(kube.PathClaims)
		prefix.Name = template.Name + "-" + set.Name + "-"
		prefixes = append(prefixes, prefix)
	}
	return prefixes
}

func listAddedClaimPrefixes(set kube.Ref, source, live *kube.Entry) []kube.Ref {
	if !addsReplicas(source, live) {
		return nil
	}
	return listClaimPrefixes(set, source)
}

func trimOrdinal(claimName string) string { return strings.TrimRight(claimName, "0123456789") }

// listClaimConsumers returns the StatefulSets that existed together with claim, and have a template for its name.
func listClaimConsumers(g *graph.Graph, claim *graph.Incarnation) (links []graph.Link) {
	for _, setRef := range listPossibleConsumers(claim.Ref) {
		for _, set := range g.ListIncarnations(setRef.GetKey()) {
			if !set.IsRemovedAt(claim.CreateRevision) && !claim.IsRemovedAt(set.CreateRevision) &&
				hasClaimTemplate(setRef, set.GetLastVersion(), claim.Ref) {
				links = append(links, graph.Link{Incarnation: set, Relation: graph.Consumer})
			}
		}
	}
	return links
}

// listPossibleConsumers returns the StatefulSets whose names fit that of claim. The names of a template and of its
// StatefulSet can both contain hyphens.
func listPossibleConsumers(claim kube.Ref) (sets []kube.Ref) {
	set := claim.ReplacePath(kube.PathStatefulSets)
	for set.Name = strings.TrimSuffix(trimOrdinal(claim.Name), "-"); strings.Contains(set.Name, "-"); {
		_, set.Name, _ = strings.Cut(set.Name, "-")
		sets = append(sets, set)
	}
	return sets
}

func hasClaimTemplate(set kube.Ref, version *kube.Entry, claim kube.Ref) bool {
	claim.Name = trimOrdinal(claim.Name)
	return slices.Contains(listClaimPrefixes(set, version), claim)
}

func deletesScaledClaims(spec appsv1.StatefulSetSpec) bool {
	policy := spec.PersistentVolumeClaimRetentionPolicy
	return policy != nil && policy.WhenScaled == appsv1.DeletePersistentVolumeClaimRetentionPolicyType
}

// IsCondemnedClaim reports whether ref is a claim that a whenScaled policy deletes, because an intact Pod with its ordinal
// is still to be scaled down after the Written steps.
func (e *Evaluation) IsCondemnedClaim(ctx context.Context, ref kube.Ref) bool {
	ordinal := ref.Name[len(trimOrdinal(ref.Name)):]
	if ref.Path != kube.PathClaims || ordinal == "" {
		return false
	}
	return slices.ContainsFunc(listPossibleConsumers(ref), func(setRef kube.Ref) bool {
		set, podRef := e.GetResult(ctx, setRef.GetKey()), setRef.ReplacePath(kube.PathPods)
		if set.IsTerminating() || !deletesScaledClaims(kube.ConvertEntry[appsv1.StatefulSet](set).Spec) ||
			isAddedOrdinal(ordinal, set, nil) || !hasClaimTemplate(setRef, set, ref) {
			return false
		}
		podRef.Name += "-" + ordinal
		pod := e.GetLive(ctx, podRef.GetKey())
		controller := pod.GetController()
		return controller != nil && !pod.IsTerminating() && kube.IsSameObject(controller.UID, set.GetUID())
	})
}

// addReplicaClaims handles the claims of the replicas that set adds. The controller would replace an absent one with an
// empty one.
func addReplicaClaims(p *plan.Planner, set *plan.Step) {
	live := p.Graph.FindLive(set.Key).GetLastVersion()
	if p.Request.ObjectOnly || !set.IsReversed() && (!set.ReplacesLive || live == nil) {
		return
	}
	if set.CancelsDeletion {
		live = nil // The controller creates no replica for a terminating StatefulSet, so each can be an added one.
	}
	for _, prefix := range listAddedClaimPrefixes(set.Ref, set.Source, live) {
		claims := slices.CompactFunc(slices.Clone(p.Graph.ListByPrefix(prefix.GetKey())),
			func(a, b *graph.Incarnation) bool { return a.Key == b.Key })
		for _, claim := range claims {
			if isAddedOrdinal(claim.Key[len(prefix.GetKey()):], set.Source, live) &&
				!p.Request.Filter.MatchesExclusion(claim.Key) {
				addReplicaClaim(p, set, claim.Key)
			}
		}
	}
}

func addReplicaClaim(p *plan.Planner, set *plan.Step, key string) {
	const replacedReason = "the name now belongs to another object (a different UID), which the StatefulSet will use; " +
		"revctl history lists the deleted one"
	holder, claim := p.Graph.FindLive(key), findReplicaClaim(p, set, key)
	if slices.ContainsFunc(p.ListCandidates(key), func(step *plan.Step) bool { return step.CancelsDeletion }) {
		for _, step := range p.ListCandidates(key) {
			step.Consumers = append(step.Consumers, set)
		}
		return
	}
	if p.Request.CancelDeletion && holder != nil && holder.DeletionRevision != 0 && len(p.ListCandidates(key)) == 0 {
		step := p.AddCandidate(set, holder, holder.DeletionRevision-1)
		step.Consumers, step.Choice = append(step.Consumers, set), newReplicaClaimChoice(set, step)
		return
	}
	if holder != nil {
		set.ReplicaClaimKeys = append(set.ReplicaClaimKeys, key)
	}
	isSelected := false
	for _, step := range p.ListCandidates(key) {
		// The selected claims of a deleted StatefulSet are recreated, so that their volumes can be restored afterwards.
		step.RequiresVolume, isSelected = step.RequiresVolume || !set.IsReversed(), true
		if step.Consumers = append(step.Consumers, set); holder != nil && step.IsFinal && !step.ReplacesLive {
			step.Omit(replacedReason)
		}
		if !step.RestoresRevision() || !isUnboundClaim(step.Source) {
			return
		}
	}
	if claim == nil || holder != nil && (isSelected || holder.DeletionRevision != 0) {
		return
	}
	revision := claim.BaseRevision
	version := claim.GetVersionAt(set.ReadRevision)
	if set.RestoresRevision() && version != nil &&
		!isUnboundClaim(version) {
		revision = min(revision, set.ReadRevision)
	}
	step := p.AddCandidate(set, claim, revision)
	step.RequiresVolume, step.Consumers = true, append(step.Consumers, set)
	switch {
	case holder != nil:
		step.Omit(replacedReason)
	case claim.IsCascaded || isSelected:
	case isUnboundClaim(step.Source):
		step.Omit("deleted in revision %d without a volume, so its StatefulSet creates an empty claim",
			claim.DeletionRevision)
	default:
		step.Choice = newReplicaClaimChoice(set, step)
	}
}

func newReplicaClaimChoice(set, claim *plan.Step) *plan.Choice {
	return &plan.Choice{
		Kind:      plan.ChoiceReplicaClaim,
		Revisions: []int64{claim.ReadRevision},
		Reason: fmt.Sprintf(
			"it was deleted in revision %d, and not with %s, whose replica otherwise gets an empty claim",
			claim.Incarnation.DeletionRevision, set.Ref),
	}
}

// findReplicaClaim returns the deleted claim with key that held the data of a replica of set, or nil. That is the last
// one or, in a restore, the first bound one since the revision: claims are bound after the version that adds their
// replicas.
func findReplicaClaim(p *plan.Planner, set *plan.Step, key string) (found *graph.Incarnation) {
	for _, claim := range p.Graph.ListIncarnations(key) {
		isUsed := slices.ContainsFunc(claim.Parents,
			func(parent graph.Link) bool { return parent.GetFirst() == set.Incarnation.GetFirst() })
		switch {
		case !isUsed || !claim.IsRemoved() || claim.Next != nil:
		case !set.RestoresRevision():
			found = claim
		case !claim.IsRemovedAt(set.ReadRevision) && (found == nil || isUnboundClaim(found.GetLastVersion())):
			found = claim
		}
	}
	return found
}

// classifyClaim sets RequiresVolume for a claim that the request does not ask for, or that a live replica would use.
// A claim that was bound during its cascade keeps that binding.
func classifyClaim(p *plan.Planner, claim *plan.Step) {
	if claim.HasBaseValue(p.Request) && isUnboundClaim(claim.Source) && !isUnboundClaim(claim.GetIntactSource()) {
		claim.SetSource(claim.Incarnation, claim.Incarnation.DeletionRevision-1)
	}
	// A volume with the reclaim policy Delete can only be restored after its claim.
	isVolumePlanned := len(p.ListCandidates(getVolumeRef(claim.Ref, claim.Source).GetKey())) > 0
	hasLiveReplica := claim.IsAbsent() && !claim.IsNamed &&
		slices.ContainsFunc(claim.Deleted.Parents, func(set graph.Link) bool {
			ordinal := claim.Ref.Name[len(trimOrdinal(claim.Ref.Name)):]
			live := p.Graph.FindLive(set.Key) // A StatefulSet finds its claims by name, so it can be another object.
			return set.Relation == graph.Consumer && live != nil && live.DeletionRevision == 0 &&
				isAddedOrdinal(ordinal, getPlannedVersion(p, live), nil)
		})
	claim.RequiresVolume = !isVolumePlanned &&
		(claim.RequiresVolume || hasLiveReplica || !claim.IsSelected && p.IsNewer(claim.Incarnation))
}

// getPlannedVersion returns the version that the plan gives to the live StatefulSet set, or else its last one.
func getPlannedVersion(p *plan.Planner, set *graph.Incarnation) *kube.Entry {
	for _, step := range p.ListCandidates(set.Key) {
		if (step.Overwrites || step.ReplacesLive && step.Incarnation.GetLast() == set) && step.Source.GetObject() != nil &&
			step.Source.GetController() == nil {
			return step.Source
		}
	}
	return set.GetLastVersion()
}

// completeStatefulSet is holdRollout, and also refuses the claims of a recreated StatefulSet that are still
// terminating.
func completeStatefulSet(p *plan.Planner, set *plan.Step) {
	if holdRollout(p, set); !set.IsAbsent() || p.Request.OmitsDependents() {
		return
	}
	for _, claim := range set.Deleted.Children {
		if claim.Relation == graph.Consumer && claim.DeletionRevision != 0 && !claim.IsRemoved() &&
			!p.Request.Filter.ExcludesKey(claim.Key) && !p.IsCanceled(claim.Incarnation) {
			p.RefusePendingDeletion(set, claim.Incarnation)
		}
	}
}

// checkScaledClaims refuses a StatefulSet whose controller would delete the claims of Pods outside its old ordinals.
func (e *Evaluation) checkScaledClaims(ctx context.Context, step *plan.Step) {
	const reason = "the old version removes replicas, and its whenScaled policy would delete their claims"
	e.checkCondemnedClaims(ctx, step)
	old := kube.ConvertEntry[appsv1.StatefulSet](step.Source).Spec
	if !deletesScaledClaims(old) {
		return
	}
	oldStart, oldEnd := getOrdinalRange(old)
	start, end := getOrdinalRange(kube.ConvertEntry[appsv1.StatefulSet](step.Live).Spec)
	if step.Live != nil && start < end && (start < oldStart || end > oldEnd) {
		step.SetAction(kube.ActionConflict, reason)
		return
	}
	// Pods exist outside the live ordinals during a scale-down, and after an orphan deletion.
	podPrefix := kube.Ref{
		Prefix:    step.Ref.Prefix,
		Path:      kube.PathPods,
		Namespace: step.Ref.Namespace,
		Name:      step.Ref.Name + "-",
	}.GetKey()
	e.ScanLive(ctx, podPrefix, func(pod *mvccpb.KeyValue) {
		ordinal, err := strconv.ParseUint(string(pod.Key[len(podPrefix):]), 10, 31)
		if err == nil && (int32(ordinal) < oldStart || int32(ordinal) >= oldEnd) {
			step.SetAction(kube.ActionConflict, reason)
		}
	})
}

// RefuseCondemnedPods makes a final conflict of each recreated Pod that a StatefulSet would adopt and scale down, if its
// whenScaled policy would then delete a claim. If it has done so, the other steps must be evaluated again.
func (e *Evaluation) RefuseCondemnedPods(ctx context.Context, steps []*plan.Step) (isRefused bool) {
	byKey := plan.IndexSteps(steps)
	getResult := func(key string) *kube.Entry {
		if step := byKey[key]; step != nil && step.Action.IsWrite() {
			return step.Source
		}
		return e.GetLive(ctx, key)
	}
	for _, pod := range steps {
		if pod.Ref.Path != kube.PathPods || pod.Action != kube.ActionCreate || pod.Source.GetObject() == nil {
			continue
		}
		setRef := pod.Ref.ReplacePath(kube.PathStatefulSets)
		prefix := trimOrdinal(pod.Ref.Name)
		suffix := pod.Ref.Name[len(prefix):]
		if setRef.Name = strings.TrimSuffix(prefix, "-"); suffix == "" || setRef.Name == prefix {
			continue
		}
		set := getResult(setRef.GetKey())
		spec := kube.ConvertEntry[appsv1.StatefulSet](set).Spec
		selector, err := metav1.LabelSelectorAsSelector(spec.Selector)
		if !deletesScaledClaims(spec) || isAddedOrdinal(suffix, set, nil) ||
			err != nil || !selector.Matches(labels.Set(pod.Source.Object.Metadata.GetLabels())) {
			continue
		}
		for _, claim := range listClaimPrefixes(setRef, set) {
			if claim.Name += suffix; getResult(claim.GetKey()) != nil {
				pod.SetFinalAction(kube.ActionConflict,
					"%s would scale it down, and its whenScaled policy would delete %s; exclude the Pod", setRef, claim)
				isRefused = true
			}
		}
	}
	return isRefused
}

// checkCondemnedClaims refuses to recreate a StatefulSet, or to add a replica to a live one, while the claim of an
// added replica is being deleted.
func (e *Evaluation) checkCondemnedClaims(ctx context.Context, step *plan.Step) {
	if step.Live != nil && step.Live.Object == nil || e.request.ObjectOnly || !addsReplicas(step.Source, step.Live) {
		return
	}
	previousKeys := step.ReplicaClaimKeys
	step.ReplicaClaimKeys = nil
	for _, prefix := range listClaimPrefixes(step.Ref, step.Source) {
		e.ScanLive(ctx, prefix.GetKey(), func(keyValue *mvccpb.KeyValue) {
			key := string(keyValue.Key)
			if !isAddedOrdinal(key[len(prefix.GetKey()):], step.Source, step.Live) ||
				e.request.Filter.MatchesExclusion(key) || e.Canceled[key] {
				return
			}
			step.ReplicaClaimKeys = append(step.ReplicaClaimKeys, key)
			claim := e.NewEntry(ctx, keyValue)
			if claim.IsTerminating() || slices.ContainsFunc(claim.ListOwners(), func(owner metav1.OwnerReference) bool {
				return owner.Kind == "Pod" &&
					!e.GetLive(ctx, e.FindOwnerKey(ctx, step.Ref, owner)).SatisfiesReference(owner.UID)
			}) {
				step.SetAction(
					kube.ActionConflict,
					"%s is being deleted, and its replica would get an empty claim; set the reclaim policy of the "+
						"StatefulSet's volumes to Retain and repeat the command when the claim is gone, or exclude the claim",
					e.IdentifyKey(key, claim.Object),
				)
			}
		})
	}
	for _, key := range previousKeys {
		if !slices.Contains(step.ReplicaClaimKeys, key) {
			// A later evaluation must report the conflict too.
			step.ReplicaClaimKeys = append(step.ReplicaClaimKeys, key)
			step.SetAction(kube.ActionConflict, "%s was deleted after planning began; repeat the command",
				e.IdentifyKey(key, nil))
		}
	}
}

// addsReplicas reports whether the StatefulSet source has an ordinal that live, which may be nil, lacks.
func addsReplicas(source, live *kube.Entry) bool {
	start, end := getOrdinalRange(kube.ConvertEntry[appsv1.StatefulSet](source).Spec)
	liveStart, liveEnd := getOrdinalRange(kube.ConvertEntry[appsv1.StatefulSet](live).Spec)
	return start < end && (live == nil || start < liveStart || end > liveEnd)
}

// isAddedOrdinal reports whether suffix is an ordinal of the StatefulSet source, and none of live, which may be nil.
func isAddedOrdinal(suffix string, source, live *kube.Entry) bool {
	ordinal, err := strconv.ParseUint(suffix, 10, 31)
	hasOrdinal := func(version *kube.Entry) bool {
		start, end := getOrdinalRange(kube.ConvertEntry[appsv1.StatefulSet](version).Spec)
		return version != nil && start <= int32(ordinal) && int32(ordinal) < end
	}
	return err == nil && hasOrdinal(source) && !hasOrdinal(live)
}

func isUnboundClaim(version *kube.Entry) bool {
	return version.GetObject() != nil && kube.ConvertEntry[corev1.PersistentVolumeClaim](version).Spec.VolumeName == ""
}

// getVolumeRef returns the volume to which version of claim is bound. Its Name is empty if there is none.
func getVolumeRef(claim kube.Ref, version *kube.Entry) kube.Ref {
	return kube.Ref{
		Prefix: claim.Prefix,
		Path:   kube.PathVolumes,
		Name:   kube.ConvertEntry[corev1.PersistentVolumeClaim](version).Spec.VolumeName,
	}
}

// skipClaimWithoutVolume skips a claim with RequiresVolume that would become Lost, so that its Pod would never start.
func (e *Evaluation) skipClaimWithoutVolume(ctx context.Context, step *plan.Step) (isSkipped bool) {
	if !step.RequiresVolume || step.Live != nil {
		return false
	}
	volumeRef := getVolumeRef(step.Ref, step.GetLatest())
	if volumeRef.Name == "" {
		return false
	}
	if volume := e.GetLive(ctx, volumeRef.GetKey()); volume == nil {
		step.SetAction(kube.ActionSkip, "%s has been deleted, so its StatefulSet creates an empty claim", volumeRef)
	} else if volume.IsTerminating() {
		step.SetAction(kube.ActionSkip, "%s is being deleted, so its StatefulSet creates an empty claim", volumeRef)
	}
	return !step.Action.IsWrite()
}

// getOrdinalRange returns the ordinals of a StatefulSet's replicas. end is exclusive.
func getOrdinalRange(spec appsv1.StatefulSetSpec) (start, end int32) {
	if spec.Ordinals != nil {
		start = spec.Ordinals.Start
	}
	return start, start + *cmp.Or(spec.Replicas, new(int32(1)))
}
