package model

import (
	"fmt"
	"slices"

	appsv1 "k8s.io/api/apps/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
)

// claimDependents returns the objects of kind that owner controls, after adopting those that match selector and have
// no controller.
func (c *Cluster) claimDependents(owner *incarnation, kind *Kind, selector *metav1.LabelSelector) []*incarnation {
	return filterSlice(c.live, func(item *incarnation) bool {
		if item.Kind != kind || item.Namespace != owner.Namespace {
			return false
		}
		isControlled := metav1.IsControlledBy(item.object, owner.object)
		if !owner.isIntact() || !isControlled && (hasController(item.object) || !item.isIntact()) {
			return isControlled
		}
		isSelected := labels.ValidatedSetSelector(selector.MatchLabels).Matches(labels.Set(item.object.GetLabels()))
		if isControlled && !isSelected {
			updateObject(c, item, func(object Object) {
				removeOwner(object, owner.uid)
				removeFinalizers(object, trackingFinalizer)
			})
		} else if isSelected && !isControlled {
			updateObject(c, item, func(object Object) {
				addOwner(object, owner, true)
				if owner.Kind == Job && !hasFinalizer(object, trackingFinalizer) {
					object.SetFinalizers(append(object.GetFinalizers(), trackingFinalizer))
				}
			})
		}
		return isSelected
	})
}

func newDependentMetadata(owner *incarnation, nameSuffix any, labelSet labels.Set) metav1.ObjectMeta {
	return metav1.ObjectMeta{
		Namespace: owner.Namespace, Name: fmt.Sprint(owner.Name, "-", nameSuffix), Labels: labelSet,
		OwnerReferences: []metav1.OwnerReference{NewOwnerReference(owner.Kind, owner.object, true)},
	}
}

func (c *Cluster) newGeneratedPod(owner *incarnation, template *corev1.PodTemplateSpec) *corev1.Pod {
	// The name is independent of other owners' Pods, so that Minimize can remove the commands that concern those.
	c.podCounts[owner.Name]++
	metadata := newDependentMetadata(owner, fmt.Sprint("p", c.podCounts[owner.Name]), template.Labels)
	metadata.GenerateName = owner.Name + "-"
	return &corev1.Pod{ObjectMeta: metadata, Spec: template.Spec}
}

// reconcileDeployment implements the strategy Recreate. The image serves as the hash of the template.
func (c *Cluster) reconcileDeployment(item *incarnation) {
	if !item.isIntact() {
		return
	}
	deployment := item.object.(*appsv1.Deployment)
	image, replicaSets := getImage(&deployment.Spec.Template), c.claimDependents(item, ReplicaSet, deployment.Spec.Selector)
	status := appsv1.DeploymentStatus{ObservedGeneration: deployment.Generation}
	var current *incarnation
	var active []*incarnation
	for _, candidate := range replicaSets {
		replicaSet := candidate.object.(*appsv1.ReplicaSet)
		status.Replicas += replicaSet.Status.Replicas
		if getImage(&replicaSet.Spec.Template) == image {
			current, status.UpdatedReplicas = candidate, replicaSet.Status.Replicas
		}
		if *replicaSet.Spec.Replicas > 0 {
			active = append(active, candidate)
		}
	}
	if deployment.Spec.Paused && len(active) > 0 {
		current = getLast(active)
	} else if deployment.Spec.Paused && current == nil {
		current = getLast(replicaSets)
	}
	outdated := getLast(slices.DeleteFunc(active, func(candidate *incarnation) bool { return candidate == current }))
	switch old := deployment.Status; {
	case old.ObservedGeneration != status.ObservedGeneration || old.Replicas != status.Replicas ||
		old.UpdatedReplicas != status.UpdatedReplicas:
		updateObject(c, item, func(deployment *appsv1.Deployment) { deployment.Status = status })
	case outdated != nil:
		c.scaleReplicaSet(outdated, 0)
	case !deployment.Spec.Paused && status.Replicas > status.UpdatedReplicas:
	case current != nil:
		c.scaleReplicaSet(current, *deployment.Spec.Replicas)
	case !deployment.Spec.Paused:
		template := deployment.Spec.Template
		template.Labels = labels.Merge(template.Labels, labels.Set{appsv1.DefaultDeploymentUniqueLabelKey: image})
		c.createObject(ReplicaSet, &appsv1.ReplicaSet{
			ObjectMeta: newDependentMetadata(item, image, template.Labels),
			Spec: appsv1.ReplicaSetSpec{
				Replicas: deployment.Spec.Replicas, Selector: &metav1.LabelSelector{MatchLabels: template.Labels},
				Template: template,
			},
		})
	}
}

func (c *Cluster) scaleReplicaSet(item *incarnation, replicaCount int32) {
	if *item.object.(*appsv1.ReplicaSet).Spec.Replicas != replicaCount {
		updateObject(c, item, func(replicaSet *appsv1.ReplicaSet) {
			replicaSet.Spec.Replicas = &replicaCount
			replicaSet.Generation++
		})
	}
}

func (c *Cluster) reconcileReplicaSet(item *incarnation) {
	replicaSet := item.object.(*appsv1.ReplicaSet)
	pods := filterSlice(c.claimDependents(item, Pod, replicaSet.Spec.Selector), isPodActive)
	switch podCount := int32(len(pods)); {
	case item.isIntact() && podCount > *replicaSet.Spec.Replicas:
		c.deleteObsolete(getLast(pods))
	case item.isIntact() && podCount < *replicaSet.Spec.Replicas && c.hasIntactContainers(item.Ref):
		c.createObject(Pod, c.newGeneratedPod(item, &replicaSet.Spec.Template))
	case podCount != replicaSet.Status.Replicas:
		updateObject(c, item, func(replicaSet *appsv1.ReplicaSet) {
			replicaSet.Status = appsv1.ReplicaSetStatus{Replicas: podCount, ObservedGeneration: replicaSet.Generation}
		})
	}
}
