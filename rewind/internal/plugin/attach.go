package plugin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/voskar-cloud/revstore/internal/kube"
	"github.com/voskar-cloud/revstore/internal/kube/plan"
)

// attachment is the update that gives an object the metadata that its write could not have.
type attachment struct {
	step *plan.Step
	// owners are created after the object. Data precedes its owner, whose controller would otherwise replace it, and
	// the garbage collector would delete it for a reference to an absent owner.
	owners []metav1.OwnerReference
	// applied, if not nil, has the managedFields that the object gets.
	applied *kube.Object
	// isOnlyWrite is true if an earlier command has created the object.
	isOnlyWrite bool
}

// findAppliedObject returns the planned object of step if server-side apply manages it, or nil. The API server gives
// each written field to fieldManager, with which the next apply would conflict.
func findAppliedObject(step *plan.Step) *kube.Object {
	if step.Action == kube.ActionDelete || step.Adopters != nil {
		return nil
	}
	planned, err := decodePlannedObject(step)
	isApplied := func(entry metav1.ManagedFieldsEntry) bool {
		return entry.Operation == metav1.ManagedFieldsOperationApply && entry.Subresource == ""
	}
	if err != nil || !slices.ContainsFunc(planned.Metadata.GetManagedFields(), isApplied) {
		return nil
	}
	return planned
}

// planLostOwners makes an update of each step whose data an interrupted command has created, but has not attached. It
// returns the references to those of their owners that exist after steps.
func planLostOwners(steps []*plan.Step) map[*plan.Step][]metav1.OwnerReference {
	uids, lostOwners := uidTable{}, map[*plan.Step][]metav1.OwnerReference{}
	for _, step := range steps {
		if step.Action == kube.ActionCreate {
			uids[kube.GetUIDPrefix(step.SourceUID)] = step.NewUID
		} else if step.Overwrites && step.Action == kube.ActionUnchanged {
			uids[kube.GetUIDPrefix(step.SourceUID)] = step.Live.GetUID()
		}
	}
	for _, step := range steps {
		if !step.Overwrites || step.Action != kube.ActionUnchanged || !step.Ref.IsData() || step.Live.Version > 1 {
			continue
		}
		var owners []metav1.OwnerReference
		for _, owner := range step.Source.ListOwners() {
			if owner.UID = uids[kube.GetUIDPrefix(owner.UID)]; owner.UID != "" {
				owners = append(owners, owner)
			}
		}
		for _, owner := range kube.ListMissingOwners(owners, step.Live) {
			step.Action, lostOwners[step] = kube.ActionUpdate, append(lostOwners[step], owner)
			step.AddDetail("gets its owner reference to %s/%s", strings.ToLower(owner.Kind), owner.Name)
		}
	}
	return lostOwners
}

// attachDependents writes the attachments whose owners have all been created.
func (w *planWriter) attachDependents(ctx context.Context) error {
	isPending := func(owner metav1.OwnerReference) bool { return w.uids.resolveUID(owner.UID) == "" }
	var remaining []attachment
	for _, pending := range w.attachments {
		if slices.ContainsFunc(pending.owners, isPending) {
			remaining = append(remaining, pending)
			continue
		}
		// For the step of a creation, changeObject accepts each version of the object.
		step := pending.step
		created := &plan.Step{Key: step.Key, Ref: step.Ref, Action: kube.ActionCreate}
		if created.WrittenRevision = step.WrittenRevision; step.Live != nil {
			created.WrittenRevision = step.Live.CreateRevision
		}
		revision, _, err := w.changeObject(ctx, created, false,
			func(live *kube.Entry) (apiRequest, error) { return pending.buildRequest(live, w.uids) })
		switch {
		case err != nil && len(pending.owners) > 0:
			return fmt.Errorf("add the owner references of %s: %w", step.Ref, err)
		case err != nil:
			_, _ = fmt.Fprintf(w.Warnings, "Warning: the next server-side apply of %q needs --force-conflicts: %q\n",
				step.Ref, err)
		case revision != 0:
			w.recordRevision(revision, !pending.isOnlyWrite)
		}
	}
	w.attachments = remaining
	return nil
}

func (a attachment) buildRequest(live *kube.Entry, uids uidTable) (apiRequest, error) {
	document, owners := kube.OpenDocument(live.Object), slices.Clone(a.owners)
	for index := range owners {
		owners[index].UID = uids.resolveUID(owners[index].UID)
	}
	document.AddOwners(kube.ListMissingOwners(owners, live))
	if a.applied != nil {
		merged, err := mergeWithLive(a.step.Key, a.applied, live.Object, false)
		if err != nil {
			return apiRequest{}, err
		}
		document.Metadata.SetField(fieldManagedFields, kube.OpenDocument(merged).Metadata.GetField(fieldManagedFields))
	}
	return buildUpdate(a.step.Ref, live.Object, document, live.ModRevision)
}
