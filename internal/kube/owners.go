package kube

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"strings"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/types"
)

// checkOwners finds the owner references that would make the garbage collector delete a recreated object: it remembers
// the UID of a deleted owner as absent, even after that owner is restored. The result maps the index of each to the
// owner's new UID or, if the reference must be removed, to "".
func (e *evaluation) checkOwners(ctx context.Context, step *Step) map[int]types.UID {
	references := step.source.object.metadata.GetOwnerReferences()
	replacements := map[int]types.UID{}
	var absentOwners []string
	for index, reference := range references {
		ownerKey := e.findOwnerKey(ctx, step.Ref, reference)
		ownerName := strings.ToLower(reference.Kind) + "/" + reference.Name
		uid, liveOwner := e.findOwnerUID(ctx, ownerKey, reference.UID), e.getLive(ctx, ownerKey)
		switch {
		case uid == "":
			absentOwners = append(absentOwners, ownerName)
		case liveOwner == nil && !e.written[ownerKey].keepsDataAttached() && (step.isRolloutRecord || slices.Contains(dataResources, step.Ref.Path)):
			step.precedesOwner = true
		case uid != reference.UID:
			replacements[index] = uid
			continue
		case liveOwner != nil && liveOwner.CreateRevision <= step.readRevision:
			continue
		}
		replacements[index] = ""
		step.addDetail("without its owner reference to %s, which was deleted", ownerName)
	}
	if len(references) > 0 && len(absentOwners) == len(references) && !step.precedesOwner && !e.isDataOfRebuiltOwner(ctx, step) {
		step.setAction(ActionSkip, "the garbage collector would delete it; restore its owner %s first", strings.Join(absentOwners, " or "))
	}
	return replacements
}

// keepsDataAttached reports whether the data that the step's object owns is written after it, with a reference. The
// controller of any other owner could replace that data between two batches.
func (s *Step) keepsDataAttached() bool { return slices.Contains(tokenResources, s.Ref.Path) }

// findOwnerUID returns the UID that the object with key and oldUID has after the earlier steps, or "" if it is absent.
func (e *evaluation) findOwnerUID(ctx context.Context, key string, oldUID types.UID) types.UID {
	owner := cmp.Or(e.getLive(ctx, key), e.getResult(ctx, key))
	switch {
	case owner == nil || owner.isTerminating():
		return ""
	case owner.object == nil:
		return oldUID
	case !isSameObject(owner.object.metadata.GetUID(), oldUID):
		return ""
	case e.written[key] != nil && e.written[key].newUID != "":
		return e.written[key].newUID
	}
	return owner.object.metadata.GetUID()
}

// replaceOwners applies a result of checkOwners to the document of object.
func (d *document) replaceOwners(object *Object, replacements map[int]types.UID) {
	references, values := object.metadata.GetOwnerReferences(), d.metadata.getField(fieldOwnerReferences)
	for index, uid := range replacements {
		reference := references[index]
		reference.UID, values[index] = uid, nil
		if uid != "" {
			values[index] = d.encodeValue(fieldOwnerReferences, &reference)
		}
	}
	d.metadata.setField(fieldOwnerReferences, slices.DeleteFunc(values, func(value []byte) bool { return value == nil }))
}

// isDataOfRebuiltOwner reports whether the step holds data, and has an owner that can never be restored, because its
// controller replaces it with a new UID. A Pod counts only for a named step: its replacement would not start while the
// claim of its ephemeral volume exists without a reference to it.
func (e *evaluation) isDataOfRebuiltOwner(ctx context.Context, step *Step) bool {
	if !step.hasRebuiltOwner && slices.Contains(dataResources, step.Ref.Path) {
		step.hasRebuiltOwner = slices.ContainsFunc(step.source.object.metadata.GetOwnerReferences(), func(reference metav1.OwnerReference) bool {
			if reference.Kind == "Pod" && !step.isNamed {
				return false
			}
			key := e.findOwnerKey(ctx, step.Ref, reference)
			owner, err := e.store.findLastVersion(ctx, key, step.readRevision, func(version *Object) bool {
				return version.metadata.GetUID() == reference.UID
			})
			// The oldest deletions leave the window while the plan is made, which must not fail an undelete.
			if !e.request.Undelete || !errors.Is(err, rpctypes.ErrCompacted) {
				e.err = cmp.Or(e.err, err)
			}
			return owner != nil && findExclusion(e.store.IdentifyKey(key, owner.object), owner.object) != ""
		})
	}
	return step.hasRebuiltOwner
}

func (e *evaluation) findOwnerKey(ctx context.Context, dependent Ref, reference metav1.OwnerReference) string {
	kind := schema.FromAPIVersionAndKind(reference.APIVersion, reference.Kind).GroupKind()
	resource := findResourceByKind(kind)
	if resource == nil {
		resources := e.listCustomResources(ctx, dependent.Prefix)
		index := slices.IndexFunc(resources, func(resource *Resource) bool { return resource.GroupKind == kind })
		if index < 0 {
			return dependent.Prefix // No object has this key.
		}
		resource = resources[index]
	}
	owner := Ref{Prefix: dependent.Prefix, Path: resource.Path, Name: reference.Name}
	if resource.Namespaced {
		owner.Namespace = dependent.Namespace
	}
	return owner.GetKey()
}

// listCustomResources includes the definitions that the plan restores.
func (e *evaluation) listCustomResources(ctx context.Context, prefix string) []*Resource {
	resources, isCached := e.customResources[prefix]
	if isCached || e.err != nil {
		return resources
	}
	resources, e.err = e.store.listCustomResources(ctx, Ref{Prefix: prefix, Path: pathCRDs}.GetKey())
	for _, step := range e.written {
		if step.Ref.Path == pathCRDs {
			resources = appendCustomResource(resources, step.source.object)
		}
	}
	e.customResources[prefix] = resources
	return resources
}
