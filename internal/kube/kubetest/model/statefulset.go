package model

import (
	"fmt"
	"slices"
	"strings"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

const (
	claimTemplateName = "data"
	maxReplicaCount   = 2
)

func getReplicaClaimRef(statefulSet Ref, ordinal int32) Ref {
	return Ref{Claim, statefulSet.Namespace, fmt.Sprint(claimTemplateName, "-", statefulSet.Name, "-", ordinal)}
}

// isReplicaClaim reports whether ref is a claim of the StatefulSet setName.
func isReplicaClaim(ref Ref, setName string) bool {
	return ref.Kind == Claim && strings.HasPrefix(ref.Name, claimTemplateName+"-"+setName)
}

// reconcileStatefulSet implements the policy Parallel and the strategy OnDelete.
func (c *Cluster) reconcileStatefulSet(item *incarnation) {
	if !item.isIntact() {
		return
	}
	set, revision := item.object.(*appsv1.StatefulSet), c.getRevision()
	records, image := c.claimDependents(item, ControllerRevision, set.Spec.Selector), getImage(&set.Spec.Template)
	recordName := set.Name + "-" + image
	if c.canCreate(Ref{ControllerRevision, set.Namespace, recordName}) {
		c.createObject(ControllerRevision, &appsv1.ControllerRevision{
			ObjectMeta: newDependentMetadata(item, image, set.Spec.Template.Labels), Revision: int64(len(records) + 1),
		})
	}
	pods := c.claimDependents(item, Pod, set.Spec.Selector)
	for ordinal := int32(0); ordinal < maxReplicaCount && c.getRevision() == revision; ordinal++ {
		pod := c.findLive(Ref{Pod, set.Namespace, fmt.Sprint(set.Name, "-", ordinal)})
		if pod == nil && ordinal < *set.Spec.Replicas {
			c.createReplica(item, ordinal)
		} else if slices.Contains(pods, pod) {
			c.reconcileReplica(item, pod, ordinal)
		}
	}
	podCount := int32(len(pods))
	if c.getRevision() == revision && (set.Status.Replicas != podCount || set.Status.ObservedGeneration != set.Generation) {
		updateObject(c, item, func(set *appsv1.StatefulSet) {
			set.Status = appsv1.StatefulSetStatus{
				ObservedGeneration: set.Generation, Replicas: podCount, CurrentRevision: recordName, UpdateRevision: recordName,
			}
		})
	}
}

// createReplicaClaim returns the claim of the ordinal, and creates it if it is absent.
func (c *Cluster) createReplicaClaim(item *incarnation, ordinal int32) *incarnation {
	set, ref := item.object.(*appsv1.StatefulSet), getReplicaClaimRef(item.Ref, ordinal)
	c.createObject(Claim, &corev1.PersistentVolumeClaim{
		ObjectMeta: metav1.ObjectMeta{Namespace: ref.Namespace, Name: ref.Name, Labels: set.Spec.Selector.MatchLabels},
		Spec:       set.Spec.VolumeClaimTemplates[0].Spec,
	})
	return c.findLive(ref)
}

func (c *Cluster) createReplica(item *incarnation, ordinal int32) {
	template, claim := item.object.(*appsv1.StatefulSet).Spec.Template, c.createReplicaClaim(item, ordinal)
	if !claim.isIntact() || slices.ContainsFunc(c.listOwners(claim.object), func(owner *incarnation) bool {
		return owner.Kind == Pod
	}) {
		return
	}
	template.Spec.Volumes = []corev1.Volume{{Name: claimTemplateName, VolumeSource: corev1.VolumeSource{
		PersistentVolumeClaim: &corev1.PersistentVolumeClaimVolumeSource{ClaimName: claim.Name},
	}}}
	manifest := &corev1.Pod{ObjectMeta: newDependentMetadata(item, ordinal, template.Labels), Spec: template.Spec}
	if pod := c.createObject(Pod, manifest); pod != nil {
		c.reconcileReplica(item, pod, ordinal)
	}
}

func (c *Cluster) reconcileReplica(item, pod *incarnation, ordinal int32) {
	set := item.object.(*appsv1.StatefulSet)
	policy, isScaledDown := set.Spec.PersistentVolumeClaimRetentionPolicy, ordinal >= *set.Spec.Replicas
	if !isScaledDown && pod.object.(*corev1.Pod).Status.Phase == corev1.PodPending {
		c.createReplicaClaim(item, ordinal)
	}
	var claimOwner *incarnation
	if isScaledDown && policy.WhenScaled == appsv1.DeletePersistentVolumeClaimRetentionPolicyType {
		claimOwner = pod
	} else if policy.WhenDeleted == appsv1.DeletePersistentVolumeClaimRetentionPolicyType {
		claimOwner = item
	}
	if claim := c.findLive(getReplicaClaimRef(item.Ref, ordinal)); claim != nil {
		c.setClaimOwner(claim, item, pod, claimOwner)
	}
	if pod.isIntact() && (isScaledDown || !isPodActive(pod)) {
		c.deleteObsolete(pod)
	}
}

// setClaimOwner follows isClaimOwnerUpToDate in Kubernetes' pkg/controller/statefulset. expected is set, pod or nil.
func (c *Cluster) setClaimOwner(claim, set, pod, expected *incarnation) {
	var current []*incarnation
	for _, owner := range c.listOwners(claim.object) {
		switch {
		case owner == set || owner == pod:
			current = append(current, owner)
		case owner.Ref == set.Ref || owner.Ref == pod.Ref:
			return
		case metav1.IsControlledBy(claim.object, owner.object):
			expected = nil
		}
	}
	if len(current) > 1 || getLast(current) != expected || expected != nil && !hasController(claim.object) {
		updateObject(c, claim, func(object Object) {
			removeOwner(object, set.uid)
			removeOwner(object, pod.uid)
			if expected != nil {
				addOwner(object, expected, true)
			}
		})
	}
}

// condemnsOrphans reports whether the StatefulSet intended would delete the claim of a live Pod outside its ordinals.
func (c *Cluster) condemnsOrphans(ref Ref, intended Object) bool {
	spec := intended.(*appsv1.StatefulSet).Spec
	for ordinal := *spec.Replicas; ordinal < maxReplicaCount; ordinal++ {
		if c.findLive(Ref{Pod, ref.Namespace, fmt.Sprint(ref.Name, "-", ordinal)}) != nil {
			return deletesScaledClaims(spec)
		}
	}
	return false
}

// losesClaims reports whether an update of a StatefulSet from live to intended makes its controller delete claims.
func losesClaims(live, intended Object) bool {
	spec := intended.(*appsv1.StatefulSet).Spec
	return *spec.Replicas < *live.(*appsv1.StatefulSet).Spec.Replicas && deletesScaledClaims(spec)
}

func deletesScaledClaims(spec appsv1.StatefulSetSpec) bool {
	return spec.PersistentVolumeClaimRetentionPolicy.WhenScaled == appsv1.DeletePersistentVolumeClaimRetentionPolicyType
}
