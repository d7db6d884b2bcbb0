package kube

import (
	"context"
	"slices"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// hasOrdinaryStatusChange reports whether the source and the live version of a custom resource differ in a status that is
// an ordinary field, because the CRD has no status subresource.
func (e *evaluation) hasOrdinaryStatusChange(ctx context.Context, step *Step) bool {
	source, live := step.source.object, step.live.getObject()
	if source == nil || live == nil || !step.Ref.isCustom() || hasEqualStatus(source, live) {
		return false
	}
	defined := e.getDefinition(e.getLive(ctx, Ref{Prefix: step.Ref.Prefix, Path: pathCRDs, Name: step.Ref.GetTypeName()}.GetKey()))
	for _, version := range defined.Spec.Versions {
		if version.Name == live.kind.Version {
			return version.Subresources.Status == nil && defined.Spec.Subresources.Status == nil
		}
	}
	return false
}

func isUserManager(entry metav1.ManagedFieldsEntry) bool {
	return entry.Subresource == "" && (strings.HasPrefix(entry.Manager, "kubectl") || entry.Manager == "helm")
}

// hasUserStatusChange reports whether a user manages a field of live's status that differs in source, or has managed one that
// live lacks. A manifest with an empty status makes its user a manager of no such field.
func hasUserStatusChange(source, live *Object) bool {
	return slices.ContainsFunc(listChangedPaths(source, live), func(changed changedPath) bool {
		path, entries := changed.fieldPath, live.metadata.GetManagedFields()
		if changed.isRemoved { // A removal records no manager.
			entries = slices.Concat(entries, source.metadata.GetManagedFields())
		}
		// An empty field set can be an atomic value or an empty map. It is the latter if another manager has a field in it.
		userDepth, controllerDepth := 0, 0
		for _, entry := range entries {
			if depth := getOwnedDepth(entry, path); isUserManager(entry) {
				userDepth = max(userDepth, depth)
			} else {
				controllerDepth = max(controllerDepth, depth)
			}
		}
		return path[0] == "status" && userDepth >= max(controllerDepth, min(len(path), 2))
	})
}

// classifyStatusManagers reports whether kubectl or Helm, and whether any other field manager, has written a part of
// the status of object.
func classifyStatusManagers(object *Object) (hasUser, hasController bool) {
	for _, entry := range object.metadata.GetManagedFields() {
		if ownsPath(entry, fieldPath{"status"}) {
			isUser := isUserManager(entry)
			hasUser, hasController = hasUser || isUser, hasController || !isUser
		}
	}
	return hasUser, hasController
}

// shouldRestoreStatus reports whether the status is restored like any other field. Controllers record finished work
// there, so that needs RepeatWork unless only users have written it.
func (e *evaluation) shouldRestoreStatus(ctx context.Context, step *Step) bool {
	if !e.hasOrdinaryStatusChange(ctx, step) {
		return false
	}
	sourceHasUser, sourceHasController := classifyStatusManagers(step.source.object)
	liveHasUser, liveHasController := classifyStatusManagers(step.live.object)
	return e.request.RepeatWork || (sourceHasUser || liveHasUser) && !sourceHasController && !liveHasController
}

// isUnchangedSince reports whether version differs from earlier, another version of the step's key, in nothing that the step restores.
func (s *Step) isUnchangedSince(version, earlier *entry) bool {
	return version.isEquivalent(earlier) && (!s.restoresStatus || version.getObject() == nil || hasEqualStatus(version.object, earlier.object))
}

// checkOrdinaryStatus reports an ordinary status that the step keeps, and refuses to keep a user's part of it.
func (e *evaluation) checkOrdinaryStatus(ctx context.Context, step *Step) {
	if step.restoresStatus || !e.hasOrdinaryStatusChange(ctx, step) {
		return
	}
	const reason = "its status differs and is kept, although its CRD has no status subresource; --repeat-work restores that too"
	switch hasUser, hasController := classifyStatusManagers(step.live.object); {
	case hasUser && !hasController || hasUserStatusChange(step.source.object, step.live.object):
		step.setAction(ActionConflict, "both a user and a controller have written its status, for which its CRD has no subresource; "+
			"--repeat-work restores the whole status")
	case step.Action == ActionUnchanged:
		step.setAction(ActionSkip, reason)
	default:
		step.addDetail(reason)
	}
}
