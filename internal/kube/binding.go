package kube

import (
	"context"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
)

var (
	fieldClaimRef     = field{"claimRef", 4}
	fieldReferenceUID = field{"uid", 4}
)

// getClaimUID returns spec.claimRef.uid of a PersistentVolume, and "" for any other object.
func (o *Object) getClaimUID() types.UID {
	if o == nil || o.kind.GroupVersion() != corev1.SchemeGroupVersion || o.kind.Kind != "PersistentVolume" {
		return ""
	}
	if claim := convertObject[corev1.PersistentVolume](o).Spec.ClaimRef; claim != nil {
		return claim.UID
	}
	return ""
}

// setClaimUID requires a PersistentVolume that has spec.claimRef.
func (d *document) setClaimUID(uid types.UID) {
	spec := d.openMessage(d.body, fieldSpec)
	claim := d.openMessage(spec, fieldClaimRef)
	claim.setField(fieldReferenceUID, [][]byte{d.encodeString(fieldReferenceUID, string(uid))})
	d.setMessage(spec, fieldClaimRef, claim)
	d.setMessage(d.body, fieldSpec, spec)
}

// updateClaimReference gives a restored volume the UID with which its claim has been recreated, and returns that UID.
func (e *evaluation) updateClaimReference(ctx context.Context, step *Step, claimRef Ref) types.UID {
	oldUID := step.source.object.getClaimUID()
	step.guards[claimRef.GetKey()] = e.getLive(ctx, claimRef.GetKey()).getModRevision()
	uid := e.findOwnerUID(ctx, claimRef.GetKey(), oldUID)
	if liveUID := step.live.getObject().getClaimUID(); uid == "" && isSameObject(liveUID, oldUID) {
		uid = liveUID // The claim is terminating or absent.
	}
	if uid == "" || uid == oldUID {
		return oldUID
	}
	step.editValue(func(volume *document) { volume.setClaimUID(uid) })
	return uid
}

// rebindVolume writes the UID of a recreated claim to its volume in the same restore. With another UID there, the volume
// would stay Released and the claim would become Lost.
func (e *evaluation) rebindVolume(ctx context.Context, step *Step) {
	if step.Ref.Path != pathClaims || step.live != nil || step.source.object == nil {
		return
	}
	volumeRef := Ref{Prefix: step.Ref.Prefix, Path: pathVolumes, Name: convertEntry[corev1.PersistentVolumeClaim](step.source).Spec.VolumeName}
	key, uid := volumeRef.GetKey(), step.source.object.metadata.GetUID()
	if step.newUID != "" {
		uid = step.newUID
	}
	volume := e.getResult(ctx, key)
	setUID := func(edited *document) { edited.setClaimUID(uid) }
	switch boundUID := volume.getObject().getClaimUID(); {
	case volume.isKubernetes() && volume.object == nil && step.newUID != "":
		step.setAction(ActionConflict, "its new UID cannot be written to %s: %v", volumeRef, volume.decodeErr)
	case boundUID == "" || !isSameObject(boundUID, uid):
	case e.written[key] != nil:
		e.written[key].editValue(setUID)
	case boundUID == uid:
	case e.request.Filter.matchesExclusion(key):
		step.setAction(ActionConflict, "its UID must be written to %s, which is excluded; omit that exclusion", volumeRef)
	default:
		step.addDetail("%s gets its UID", volumeRef)
		e.reserveEdit(ctx, step, volume, setUID)
	}
}

// reserveEdit adds an edit of live, which no step restores, to the restore that writes step.
func (e *evaluation) reserveEdit(ctx context.Context, step *Step, live *entry, edit func(*document)) {
	key := string(live.Key)
	edited := &Step{Key: key, Ref: e.store.IdentifyKey(key, live.object), Action: ActionUpdate, source: live, live: live}
	edited.editValue(edit)
	e.checkEncryption(ctx, edited)
	if edited.Action != ActionUpdate {
		step.setAction(ActionConflict, "%s cannot be updated with it: %s", edited.Ref, edited.Details[0])
		return
	}
	step.guards[key], e.reservations[key], e.reservedEdits[key] = live.ModRevision, edited.value, edit
}

// moveReservedEdits adds each reserved edit to the adoption of the same key, whose write replaces the reservation.
func (e *evaluation) moveReservedEdits(steps []*Step) {
	for _, step := range steps {
		if edit := e.reservedEdits[step.Key]; edit != nil && step.Action == ActionUpdate {
			step.editValue(edit)
		}
	}
}
