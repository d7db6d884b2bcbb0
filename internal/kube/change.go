package kube

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
)

// Change describes one write of an object. It holds field names, never values.
type Change struct {
	// Fields are the paths that differ, such as spec.template.spec.containers[web].image. Status fields come last.
	Fields []string
	// Manager is the field manager that made the write, or empty if the object does not record it.
	Manager string
}

// DescribeChange compares two consecutive versions. previous is nil for a creation.
func DescribeChange(previous, current *Object) Change {
	if previous == nil {
		return Change{Manager: findNewestManager(current.Metadata.GetManagedFields())}
	}
	paths := listChangedPaths(previous, current)
	change := Change{Manager: findManager(previous, current, paths)}
	for _, path := range paths {
		change.Fields = append(change.Fields, path.String())
	}
	return change
}

// IsRoutine reports whether a write is the control plane's own bookkeeping: a change to an object that a restore
// leaves to its controller, or one that touches only what controllers maintain. previous or current may be nil.
func IsRoutine(ref Ref, previous, current *Object) bool {
	if previous != nil && current != nil && previous.computeFingerprint() == current.computeFingerprint() &&
		(!ref.IsCustom() || !HasUserStatusChange(previous, current)) {
		return true
	}
	if current == nil {
		current = previous
	}
	return findExclusion(ref, current) != ""
}

// FieldPath holds map keys, and list elements in brackets.
type FieldPath []string

func (p FieldPath) String() string { return strings.ReplaceAll(strings.Join(p, "."), ".[", "[") }

// changedPath is a field that differs between two versions. isRemoved is also true for a list that has become shorter.
type changedPath struct {
	FieldPath
	previous, current any
	isRemoved         bool
}

func listChangedPaths(previous, current *Object) []changedPath {
	var contents [2]map[string]any
	for index, object := range []*Object{previous, current} {
		if object.convertTo(&contents[index]) != nil {
			return nil
		}
		for _, ignored := range []string{"managedFields", "generation"} {
			unstructured.RemoveNestedField(contents[index], "metadata", ignored)
		}
		for _, ignored := range append([]string{corev1.LastAppliedConfigAnnotation}, counterAnnotations...) {
			unstructured.RemoveNestedField(contents[index], "metadata", "annotations", ignored)
		}
	}
	paths := appendChangedPaths(nil, nil, contents[0], contents[1])
	getRank := func(path changedPath) int { return slices.Index([]string{"metadata", "status"}, path.FieldPath[0]) }
	slices.SortStableFunc(paths, func(a, b changedPath) int { return getRank(a) - getRank(b) })
	return paths
}

func appendChangedPaths(paths []changedPath, path FieldPath, previous, current any) []changedPath {
	if reflect.DeepEqual(previous, current) {
		return paths
	}
	previousChildren, previousHasChildren := listChildren(previous)
	currentChildren, currentHasChildren := listChildren(current)
	// A list element that was added or removed is one change, not one for each of its fields.
	isElement := len(path) > 0 && isElementLabel(path[len(path)-1])
	if !previousHasChildren || !currentHasChildren || isElement && (previous == nil || current == nil) {
		previousList, _ := previous.([]any)
		currentList, _ := current.([]any)
		isRemoved := current == nil || len(currentList) < len(previousList)
		return append(paths, changedPath{slices.Clone(path), previous, current, isRemoved})
	}
	names := slices.AppendSeq(slices.Collect(maps.Keys(previousChildren)), maps.Keys(currentChildren))
	slices.Sort(names)
	initialCount := len(paths)
	for _, name := range slices.Compact(names) {
		paths = appendChangedPaths(paths, append(path, name), previousChildren[name], currentChildren[name])
	}
	if list, isList := current.([]any); isList && len(paths) == initialCount {
		// Only the order of the elements differs.
		previousList, _ := previous.([]any)
		previous, current = listElementLabels(previousList), listElementLabels(list)
		return append(paths, changedPath{slices.Clone(path), previous, current, false})
	}
	return paths
}

// listChildren returns the fields of a map, or the elements of a list of maps under their names or indexes.
func listChildren(value any) (children map[string]any, hasChildren bool) {
	list, isList := value.([]any)
	if !isList {
		children, hasChildren = value.(map[string]any)
		return children, hasChildren || value == nil
	}
	labels := listElementLabels(list)
	children = make(map[string]any, len(list))
	for index, label := range labels {
		children[label] = list[index]
	}
	return children, len(labels) == len(list)
}

// listElementLabels returns the segment of a FieldPath for each element of a list of maps, and nil for any other list.
func listElementLabels(list []any) (labels []string) {
	isUsed := make(map[string]bool, len(list))
	for index, element := range list {
		fields, isMap := element.(map[string]any)
		if !isMap {
			return nil
		}
		label := fmt.Sprintf("[%d]", index)
		for _, name := range []string{"type", "name"} {
			if text, isText := fields[name].(string); isText && !isUsed["["+text+"]"] {
				label = "[" + text + "]"
			}
		}
		labels, isUsed[label] = append(labels, label), true
	}
	return labels
}

// findManager prefers the managers whose entry the write added or stamped. Stamps have a resolution of one second, so
// it falls back to the managers that own the first field that was set. A removal gives its writer no field.
func findManager(previous, current *Object, paths []changedPath) string {
	setIndex := slices.IndexFunc(paths, func(path changedPath) bool { return !path.isRemoved })
	// The versions need not be consecutive, so a controller may also have updated the status.
	isStatusChange := len(paths) == 0 || paths[0].FieldPath[0] == "status"
	var stamped, owners []metav1.ManagedFieldsEntry
	earlierEntries := previous.Metadata.GetManagedFields()
	for _, entry := range current.Metadata.GetManagedFields() {
		index := slices.IndexFunc(earlierEntries, func(earlier metav1.ManagedFieldsEntry) bool {
			return earlier.Manager == entry.Manager && earlier.Operation == entry.Operation &&
				earlier.Subresource == entry.Subresource && earlier.Time.Equal(entry.Time)
		})
		switch {
		case entry.Subresource == "status" && !isStatusChange && !OwnsPath(entry, paths[0].FieldPath):
		case index < 0:
			stamped = append(stamped, entry)
		case setIndex >= 0 && OwnsPath(entry, paths[setIndex].FieldPath):
			owners = append(owners, entry)
		}
	}
	if len(stamped) > 0 {
		return findNewestManager(stamped)
	}
	return findNewestManager(owners)
}

// OwnsPath follows path through the entry's field set, as far as the first list.
func OwnsPath(entry metav1.ManagedFieldsEntry, path FieldPath) bool {
	return getOwnedDepth(entry, path) > 0
}

// getOwnedDepth returns the number of names of path that OwnsPath follows, or zero if entry does not own path.
func getOwnedDepth(entry metav1.ManagedFieldsEntry, path FieldPath) (depth int) {
	var fieldSet map[string]any
	if entry.FieldsV1 == nil || json.Unmarshal(entry.FieldsV1.GetRawBytes(), &fieldSet) != nil {
		return 0
	}
	for _, name := range path {
		if isElementLabel(name) {
			break
		}
		if fieldSet = getNestedMap(fieldSet, "f:"+name); fieldSet == nil {
			return 0
		}
		if depth++; len(fieldSet) == 0 {
			break
		}
	}
	return depth
}

func findNewestManager(entries []metav1.ManagedFieldsEntry) string {
	var newest metav1.ManagedFieldsEntry
	for _, entry := range entries {
		if newest.Time == nil || newest.Time.Before(entry.Time) {
			newest = entry
		}
	}
	return newest.Manager
}
