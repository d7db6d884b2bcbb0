package kube

import (
	"cmp"
	"context"
	"slices"
	"strconv"

	"go.etcd.io/etcd/api/v3/mvccpb"
	appsv1 "k8s.io/api/apps/v1"
)

// checkScaledClaims refuses a StatefulSet whose controller would delete the claims of Pods outside its old ordinals.
func (e *evaluation) checkScaledClaims(ctx context.Context, step *Step) {
	const reason = "the old version removes replicas, and its whenScaled policy would delete their claims"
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

// refuseWorkloadsWithoutClaims keeps --skip-conflicts from recreating a StatefulSet without a claim that is a conflict,
// because its controller would create an empty one.
func refuseWorkloadsWithoutClaims(steps []*Step) {
	refusedClaims := map[string]*Step{}
	for _, step := range steps {
		if step.Action == ActionConflict && step.Ref.Path == pathClaims && (step.live == nil || step.live.isTerminating()) {
			refusedClaims[getUsageKey(step.Ref)] = step
		}
	}
	for _, step := range steps {
		if step.Action != ActionCreate || len(refusedClaims) == 0 {
			continue
		}
		for _, usageKey := range step.listUsageKeys() {
			if claim := refusedClaims[usageKey]; claim != nil {
				step.setAction(ActionConflict, "it would replace %s with an empty claim; resolve that conflict, or exclude the claim", claim.Ref)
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
