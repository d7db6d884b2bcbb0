package model

import (
	"cmp"
	"slices"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

const (
	claimFinalizer    = "kubernetes.io/pvc-protection"
	volumeFinalizer   = "kubernetes.io/pv-protection"
	deletingClassName = "delete"
)

// NewVolume returns the volume that a provisioner creates for claim.
func NewVolume(claim *corev1.PersistentVolumeClaim) *corev1.PersistentVolume {
	name, policy := getVolumeRef(claim).Name, corev1.PersistentVolumeReclaimRetain
	if *claim.Spec.StorageClassName == deletingClassName {
		policy = corev1.PersistentVolumeReclaimDelete
	}
	return &corev1.PersistentVolume{
		ObjectMeta: metav1.ObjectMeta{Name: name, Annotations: map[string]string{"pv.kubernetes.io/provisioned-by": customGroup}},
		Spec: corev1.PersistentVolumeSpec{
			Capacity: claim.Spec.Resources.Requests, AccessModes: claim.Spec.AccessModes,
			StorageClassName: *claim.Spec.StorageClassName, PersistentVolumeReclaimPolicy: policy,
			ClaimRef: &corev1.ObjectReference{
				APIVersion: Claim.APIVersion, Kind: Claim.Name, Namespace: claim.Namespace, Name: claim.Name, UID: claim.UID,
			},
			PersistentVolumeSource: corev1.PersistentVolumeSource{
				CSI: &corev1.CSIPersistentVolumeSource{Driver: customGroup, VolumeHandle: name},
			},
		},
	}
}

// getVolumeRef returns the volume to which claim is bound, or the one that the provisioner creates for it.
func getVolumeRef(claim *corev1.PersistentVolumeClaim) Ref {
	return Ref{Kind: Volume, Name: cmp.Or(claim.Spec.VolumeName, "pvc-"+string(claim.UID))}
}

func isBound(claim Object) bool { return claim.(*corev1.PersistentVolumeClaim).Spec.VolumeName != "" }

func (c *Cluster) findVolume(claim Object) *incarnation {
	return c.findLive(getVolumeRef(claim.(*corev1.PersistentVolumeClaim)))
}

// reconcileClaim is the claim protection controller, the provisioner, and the binder's syncClaim.
func (c *Cluster) reconcileClaim(item *incarnation) {
	claim, volume, phase := item.object.(*corev1.PersistentVolumeClaim), c.findVolume(item.object), corev1.ClaimLost
	if volume != nil && volume.object.(*corev1.PersistentVolume).Spec.ClaimRef.UID == item.uid {
		phase = corev1.ClaimBound
	}
	switch {
	case !item.isIntact():
		if hasFinalizer(claim, claimFinalizer) && !c.isClaimInUse(item) {
			c.removeFinalizer(item, claimFinalizer)
		}
	case claim.Spec.VolumeName == "" && volume == nil:
		c.createObject(Volume, NewVolume(claim))
	case claim.Spec.VolumeName == "":
		updateObject(c, item, func(claim *corev1.PersistentVolumeClaim) {
			metav1.SetMetaDataAnnotation(&claim.ObjectMeta, "pv.kubernetes.io/bind-completed", "yes")
			claim.Spec.VolumeName, claim.Status.Phase = volume.Name, phase
		})
	case claim.Status.Phase != phase:
		updateObject(c, item, func(claim *corev1.PersistentVolumeClaim) { claim.Status.Phase = phase })
	}
}

func (c *Cluster) isClaimInUse(claim *incarnation) bool {
	return slices.ContainsFunc(c.live, func(item *incarnation) bool {
		pod, isPod := item.object.(*corev1.Pod)
		return isPod && pod.Namespace == claim.Namespace && pod.Spec.NodeName != "" && len(pod.Spec.Volumes) > 0 &&
			pod.Spec.Volumes[0].PersistentVolumeClaim.ClaimName == claim.Name
	})
}

// reconcileVolume is the volume protection controller, the binder's syncVolume, and the provisioner's deletion.
func (c *Cluster) reconcileVolume(item *incarnation) {
	volume, phase := item.object.(*corev1.PersistentVolume), corev1.VolumeReleased
	if c.byUID[volume.Spec.ClaimRef.UID].isLive() {
		phase = corev1.VolumeBound
	}
	switch {
	case volume.Status.Phase != phase:
		updateObject(c, item, func(volume *corev1.PersistentVolume) { volume.Status.Phase = phase })
	case phase == corev1.VolumeBound:
	case !item.isIntact():
		if hasFinalizer(volume, volumeFinalizer) {
			c.removeFinalizer(item, volumeFinalizer)
		}
	case volume.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimDelete:
		c.deleteObsolete(item)
	}
}
