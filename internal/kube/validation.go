package kube

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	corev1 "k8s.io/api/core/v1"
)

// checkResource stands in for the API server's validation, where its absence does lasting harm.
func (e *evaluation) checkResource(ctx context.Context, step *Step) {
	if reason := findIrreversibleChange(step.source, step.live); reason != "" {
		step.setAction(ActionConflict, "%s", reason)
		return
	}
	switch step.Ref.Path {
	case pathServices:
		e.checkAddresses(ctx, step)
	case pathEndpoints:
		serviceRef := step.Ref
		serviceRef.Path = pathServices
		if service := convertEntry[corev1.Service](e.getResult(ctx, serviceRef.GetKey())); len(service.Spec.Selector) > 0 {
			step.setAction(ActionSkip, reasonSelector)
		}
	case pathClaims:
		e.checkVolume(ctx, step)
	case pathVolumes:
		e.checkReclaimPolicy(ctx, step)
	case pathStatefulSets:
		e.checkScaledClaims(ctx, step)
	case pathCRDs:
		versions := convertEntry[definition](step.source).Spec.Versions
		for _, stored := range convertEntry[definition](step.live).Status.StoredVersions {
			if !slices.Contains(versions, definitionVersion{Name: stored}) {
				step.setAction(ActionConflict, "objects are stored as version %s, which the old definition lacks", stored)
			}
		}
	}
}

// checkStoredVersion refuses a custom resource that the API server could not decode, which fails every list of its type.
func (e *evaluation) checkStoredVersion(ctx context.Context, step *Step, definitionRef Ref) {
	key := definitionRef.GetKey()
	versions := e.getDefinition(e.getResult(ctx, key)).Spec.Versions
	if step.source.object == nil || len(versions) == 0 {
		return
	}
	version := step.source.object.kind.Version
	// A live definition keeps its status.
	storedVersions := e.getDefinition(cmp.Or(e.getLive(ctx, key), e.getResult(ctx, key))).Status.StoredVersions
	if !slices.Contains(versions, definitionVersion{Name: version}) {
		step.setAction(ActionConflict, "it is stored as version %s, which %s lacks; add that version first", version, definitionRef)
	} else if !slices.Contains(storedVersions, version) {
		step.addDetail("stored as version %s, which status.storedVersions of its CRD omits: migrate it before removing that version", version)
	}
}

func (e *evaluation) getDefinition(version *entry) *definition {
	if e.definitions[version] == nil {
		e.definitions[version] = convertEntry[definition](version)
	}
	return e.definitions[version]
}

// checkVolume warns of a claim that cannot get its volume back.
func (e *evaluation) checkVolume(ctx context.Context, step *Step) {
	claim := convertEntry[corev1.PersistentVolumeClaim](step.source)
	if claim.Spec.VolumeName == "" {
		return
	}
	volumeRef := Ref{Prefix: step.Ref.Prefix, Path: pathVolumes, Name: claim.Spec.VolumeName}
	volume := e.getResult(ctx, volumeRef.GetKey())
	if volume == nil {
		step.addDetail("%s no longer exists, so the claim will be Lost", volumeRef)
	} else if user := convertEntry[corev1.PersistentVolume](volume).Spec.ClaimRef; user != nil && user.UID != "" && user.UID != claim.UID {
		step.addDetail("%s now belongs to the claim %s/%s, so this one will be Lost", volumeRef, user.Namespace, user.Name)
	}
}

// checkReclaimPolicy refuses a volume that would be destroyed, because its claim is gone or its old phase is Released.
func (e *evaluation) checkReclaimPolicy(ctx context.Context, step *Step) {
	volume := convertEntry[corev1.PersistentVolume](step.source)
	spec := volume.Spec
	if spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimRetain || spec.ClaimRef == nil || spec.ClaimRef.UID == "" {
		return
	}
	claimRef := Ref{Prefix: step.Ref.Prefix, Path: pathClaims, Namespace: spec.ClaimRef.Namespace, Name: spec.ClaimRef.Name}
	claim := e.getLive(ctx, claimRef.GetKey())
	step.guards[claimRef.GetKey()] = claim.getModRevision()
	if !claim.satisfiesReference(spec.ClaimRef.UID) {
		step.setAction(ActionConflict, "without its claim, the reclaim policy %s would destroy its data; restore %s in namespace %s first",
			spec.PersistentVolumeReclaimPolicy, claimRef, claimRef.Namespace)
	} else if step.live == nil && volume.Status.Phase == corev1.VolumeReleased {
		// An external provisioner acts on the phase, without looking for the claim.
		step.setAction(ActionConflict, "this version is Released, so the reclaim policy %s would destroy its data; restore a revision at which it was Bound",
			spec.PersistentVolumeReclaimPolicy)
	}
}

// findIrreversibleChange returns the reason why source must not replace live, or "".
func findIrreversibleChange(source, live *entry) string {
	if source.getObject() == nil || live.getObject() == nil {
		return ""
	}
	switch current := live.object.typed.(type) {
	case *corev1.Pod:
		return describeLostBinding(convertEntry[corev1.Pod](source).Spec.NodeName, current.Spec.NodeName)
	case *corev1.Node:
		// A Node without its Pod CIDR would be assigned another one, and its own could go to a second Node.
		old := convertEntry[corev1.Node](source).Spec
		return cmp.Or(describeLostBinding(old.PodCIDR, current.Spec.PodCIDR), describeLostBinding(old.ProviderID, current.Spec.ProviderID))
	case *corev1.PersistentVolumeClaim:
		old := convertEntry[corev1.PersistentVolumeClaim](source).Spec
		return cmp.Or(describeLostBinding(old.VolumeName, current.Spec.VolumeName),
			describeLostCapacity(old.Resources.Requests, current.Spec.Resources.Requests))
	case *corev1.PersistentVolume:
		return findIrreversibleVolumeChange(convertEntry[corev1.PersistentVolume](source), current)
	}
	return ""
}

func findIrreversibleVolumeChange(old, current *corev1.PersistentVolume) string {
	policy := old.Spec.PersistentVolumeReclaimPolicy
	isRetained := current.Spec.PersistentVolumeReclaimPolicy == corev1.PersistentVolumeReclaimRetain
	if current.Status.Phase == corev1.VolumeReleased && isRetained && policy != corev1.PersistentVolumeReclaimRetain {
		return fmt.Sprintf("it is Released, so the old reclaim policy %s would destroy its data", policy)
	}
	if oldClaim, claim := old.Spec.ClaimRef, current.Spec.ClaimRef; oldClaim != nil && claim != nil &&
		oldClaim.UID != "" && claim.UID != "" && oldClaim.UID != claim.UID {
		return fmt.Sprintf("it has since been bound to %s (a different UID), which the old version would undo", getClaimName(current))
	}
	// A volume that lost its binding could be given, with its data, to another claim.
	return cmp.Or(describeLostBinding(getClaimName(old), getClaimName(current)), describeLostCapacity(old.Spec.Capacity, current.Spec.Capacity))
}

func getClaimName(volume *corev1.PersistentVolume) string {
	if claim := volume.Spec.ClaimRef; claim != nil {
		return claim.Namespace + "/" + claim.Name
	}
	return ""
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
