package kinds

import (
	"cmp"
	"fmt"
	"reflect"

	corev1 "k8s.io/api/core/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
)

// persistentResources stand for storage or addresses that outlast the object, so their irreversible changes do too.
var persistentResources = []string{kube.PathClaims, kube.PathVolumes, kube.PathNodes, kube.PathServiceCIDRs}

// findIrreversibleChange returns the reason why source must not replace live, a later version of it, or "".
func findIrreversibleChange(path string, source, live *kube.Entry) string {
	if source.GetObject() == nil || live.GetObject() == nil {
		return ""
	}
	switch path {
	case kube.PathPods:
		old, current := kube.ConvertEntry[corev1.Pod](source).Spec, kube.ConvertEntry[corev1.Pod](live)
		if len(old.EphemeralContainers) < len(current.Spec.EphemeralContainers) {
			return "an ephemeral container has been added since, and cannot be removed"
		}
		return describeLostBinding(old.NodeName, current.Spec.NodeName)
	case kube.PathConfigMaps:
		old, current := kube.ConvertEntry[corev1.ConfigMap](source), kube.ConvertEntry[corev1.ConfigMap](live)
		return describeImmutableChange(current.Immutable, []any{old.Immutable, old.Data, old.BinaryData},
			[]any{current.Immutable, current.Data, current.BinaryData})
	case kube.PathSecrets:
		old, current := kube.ConvertEntry[corev1.Secret](source), kube.ConvertEntry[corev1.Secret](live)
		return describeImmutableChange(current.Immutable, []any{old.Immutable, old.Data},
			[]any{current.Immutable, current.Data})
	case kube.PathServiceCIDRs:
		if len(listServiceRanges(source)) < len(listServiceRanges(live)) {
			return "a CIDR has been added since, in which Services may have cluster IPs"
		}
	case kube.PathNodes:
		// A Node without its Pod CIDR would be assigned another one, and its own could go to a second Node.
		old, current := kube.ConvertEntry[corev1.Node](source).Spec, kube.ConvertEntry[corev1.Node](live)
		return cmp.Or(describeLostBinding(old.PodCIDR, current.Spec.PodCIDR),
			describeLostBinding(old.ProviderID, current.Spec.ProviderID))
	case kube.PathClaims:
		old := kube.ConvertEntry[corev1.PersistentVolumeClaim](source).Spec
		current := kube.ConvertEntry[corev1.PersistentVolumeClaim](live)
		return cmp.Or(describeLostBinding(old.VolumeName, current.Spec.VolumeName),
			describeLostCapacity(old.Resources.Requests, current.Spec.Resources.Requests))
	case kube.PathVolumes:
		return findIrreversibleVolumeChange(kube.ConvertEntry[corev1.PersistentVolume](source),
			kube.ConvertEntry[corev1.PersistentVolume](live))
	}
	return ""
}

func findIrreversibleVolumeChange(old, current *corev1.PersistentVolume) string {
	policy := old.Spec.PersistentVolumeReclaimPolicy
	isRetained := current.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimRetain
	if current.Status.Phase == corev1.VolumeReleased && isRetained && policy != corev1.PersistentVolumeReclaimRetain {
		return fmt.Sprintf("it is Released, so the old reclaim policy %s would destroy its data", policy)
	}
	oldClaim, claim := old.Spec.ClaimRef, current.Spec.ClaimRef
	// A reservation has no UID yet.
	if oldClaim != nil && claim != nil && claim.UID != "" && !kube.IsSameObject(oldClaim.UID, claim.UID) {
		return fmt.Sprintf("it has since been bound to %s (a different UID), which the old version would undo",
			getClaimName(current))
	}
	// A volume that lost its binding could be given, with its data, to another claim.
	return cmp.Or(describeLostBinding(getClaimName(old), getClaimName(current)),
		describeLostCapacity(old.Spec.Capacity, current.Spec.Capacity))
}

func getClaimName(volume *corev1.PersistentVolume) string {
	claim := volume.Spec.ClaimRef
	if claim != nil {
		return claim.Namespace + "/" + claim.Name
	}
	return ""
}

func describeImmutableChange(isImmutable *bool, oldFields, currentFields []any) string {
	if isImmutable == nil || !*isImmutable || reflect.DeepEqual(oldFields, currentFields) {
		return ""
	}
	return "it has since been made immutable, so kubelets no longer watch it; delete it first, and restart its Pods after the restore"
}

func describeLostBinding(old, current string) string {
	if current == "" || current == old {
		return ""
	}
	return fmt.Sprintf("it has since been bound to %s, which the old version would undo", current)
}

func describeLostCapacity(old, current corev1.ResourceList) string {
	if old.Storage().Cmp(*current.Storage()) >= 0 {
		return ""
	}
	return fmt.Sprintf("it has since been expanded to %s, and a volume cannot shrink", current.Storage())
}
