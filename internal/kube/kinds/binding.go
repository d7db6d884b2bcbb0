package kinds

import (
	"context"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// updateClaimReference gives a restored volume the UID with which its claim has been recreated, and returns that UID.
func (e *Evaluation) updateClaimReference(ctx context.Context, step *plan.Step, claimRef kube.Ref) types.UID {
	oldUID := step.Source.Object.GetClaimUID()
	step.Guards[claimRef.GetKey()] = e.GetLive(ctx, claimRef.GetKey()).GetModRevision()
	uid := e.FindOwnerUID(ctx, claimRef.GetKey(), oldUID)
	if liveUID := step.Live.GetObject().GetClaimUID(); uid == "" && kube.IsSameObject(liveUID, oldUID) {
		uid = liveUID // The claim is terminating or absent.
	}
	if uid == "" || uid == oldUID {
		return oldUID
	}
	step.EditValue(func(volume *kube.Document) { volume.SetClaimUID(uid) })
	return uid
}

// RebindVolume writes the UID of a recreated claim to its volume in the same restore. With another UID there, the
// volume would stay Released and the claim would become Lost.
func (e *Evaluation) RebindVolume(ctx context.Context, step *plan.Step) {
	if step.Ref.Path != kube.PathClaims || step.Live != nil || step.Source.Object == nil {
		return
	}
	volumeRef := kube.Ref{
		Prefix: step.Ref.Prefix,
		Path:   kube.PathVolumes,
		Name:   kube.ConvertEntry[corev1.PersistentVolumeClaim](step.Source).Spec.VolumeName,
	}
	key, uid := volumeRef.GetKey(), step.Source.Object.Metadata.GetUID()
	if step.NewUID != "" {
		uid = step.NewUID
	}
	volume := e.GetResult(ctx, key)
	setUID := func(edited *kube.Document) { edited.SetClaimUID(uid) }
	switch boundUID := volume.GetObject().GetClaimUID(); {
	case volume.IsKubernetes() && volume.Object == nil && step.NewUID != "":
		step.SetAction(kube.ActionConflict, "its new UID cannot be written to %s: %v", volumeRef, volume.DecodeErr)
	case boundUID == "" || !kube.IsSameObject(boundUID, uid):
	case e.Written[key] != nil:
		e.Written[key].EditValue(setUID)
	case boundUID == uid:
	case e.request.Filter.MatchesExclusion(key):
		step.SetAction(kube.ActionConflict, "its UID must be written to %s, which is excluded; omit that exclusion",
			volumeRef)
	default:
		step.AddDetail("%s gets its UID", volumeRef)
		e.ReserveEdit(ctx, step, volume, setUID)
	}
}

// ReserveEdit adds an edit of live, which no step restores, to the restore that writes step.
func (e *Evaluation) ReserveEdit(ctx context.Context, step *plan.Step, live *kube.Entry, edit func(*kube.Document)) {
	key := string(live.Key)
	edited := &plan.Step{Key: key, Ref: e.IdentifyKey(key, live.Object), Action: kube.ActionUpdate, Source: live}
	edited.Live = live
	edited.EditValue(edit)
	e.CheckEncryption(ctx, edited)
	if edited.Action != kube.ActionUpdate {
		step.SetAction(kube.ActionConflict, "%s cannot be updated with it: %s", edited.Ref, edited.Details[0])
		return
	}
	step.Guards[key], e.Reservations[key], e.reservedEdits[key] = live.ModRevision, edited.Value, edit
}

// MoveReservedEdits adds each reserved edit to the adoption of the same key, whose write replaces the reservation.
func (e *Evaluation) MoveReservedEdits(steps []*plan.Step) {
	for _, step := range steps {
		if edit := e.reservedEdits[step.Key]; edit != nil && step.Action == kube.ActionUpdate {
			step.EditValue(edit)
		}
	}
}
