package kube

import (
	"bytes"
	"slices"
	"strings"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// IsUserManager reports whether the field manager is kubectl or Helm.
func IsUserManager(manager string) bool {
	return strings.HasPrefix(manager, "kubectl") || manager == "helm"
}

func isUserManager(entry metav1.ManagedFieldsEntry) bool {
	return entry.Subresource == "" && IsUserManager(entry.Manager)
}

// HasUserStatusChange reports whether a user manages a field of live's status that differs in source, or has managed one that
// live lacks. A manifest with an empty status makes its user a manager of no such field.
func HasUserStatusChange(source, live *Object) bool {
	return slices.ContainsFunc(listChangedPaths(source, live), func(changed changedPath) bool {
		path, entries := changed.FieldPath, live.Metadata.GetManagedFields()
		if changed.isRemoved { // A removal records no manager.
			entries = slices.Concat(entries, source.Metadata.GetManagedFields())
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

// ClassifyStatusManagers reports whether kubectl or Helm, and whether any other field manager, has written a part of
// the status of object.
func ClassifyStatusManagers(object *Object) (hasUser, hasController bool) {
	for _, entry := range object.Metadata.GetManagedFields() {
		if OwnsPath(entry, FieldPath{"status"}) {
			isUser := isUserManager(entry)
			hasUser, hasController = hasUser || isUser, hasController || !isUser
		}
	}
	return hasUser, hasController
}

// HasEqualStatus reports whether two versions of a custom resource have the same status.
func HasEqualStatus(a, b *Object) bool {
	first, second := OpenDocument(a), OpenDocument(b)
	return slices.EqualFunc(first.Body.GetField(first.Status), second.Body.GetField(second.Status), bytes.Equal)
}
