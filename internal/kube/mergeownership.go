package kube

import (
	"fmt"
	"reflect"
	"slices"
	"strings"

	"sigs.k8s.io/structured-merge-diff/v6/fieldpath"
	"sigs.k8s.io/structured-merge-diff/v6/value"
)

// formatSchemaPath returns path without its list elements.
func formatSchemaPath(path FieldPath) string {
	return slices.DeleteFunc(slices.Clone(path), isElementLabel).String()
}

func isElementLabel(label string) bool { return strings.HasPrefix(label, "[") }

// collectMergeKeys returns the merge keys of the lists in ownerships. The API server has taken them from the schema, so
// they also cover custom resources and lists with several keys.
func collectMergeKeys(ownerships []fieldOwnership) map[string][]string {
	mergeKeys := map[string][]string{}
	for _, ownership := range ownerships {
		for member := range ownership.fields.All() {
			var path FieldPath
			for _, element := range member {
				if element.FieldName != nil {
					path = append(path, *element.FieldName)
				} else if element.Key != nil {
					names := mergeKeys[path.String()]
					for _, field := range *element.Key {
						if !slices.Contains(names, field.Name) {
							names = append(names, field.Name)
						}
					}
					mergeKeys[path.String()] = names
				}
			}
		}
	}
	return mergeKeys
}

// revertManagedFields sets the live managedFields without the changes from old to base, except for the fields that have
// retained their live value. old, live and merged are the contents of these versions.
func (d *Document) revertManagedFields(ownerships [sideCount][]fieldOwnership, old, live, merged any) {
	selectReverted := func(fields *fieldpath.Set) *fieldpath.Set {
		reverted := fieldpath.NewSet()
		for member := range fields.All() {
			result := findMember(merged, member)
			if reflect.DeepEqual(result, findMember(old, member)) ||
				!reflect.DeepEqual(result, findMember(live, member)) {
				reverted.Insert(member.Copy())
			}
		}
		return reverted
	}
	var results []fieldOwnership
	for _, ownership := range slices.Concat(ownerships[sideLive], ownerships[sideOld]) {
		if slices.ContainsFunc(results, ownership.isSameManager) {
			continue
		}
		var fields [sideCount]*fieldpath.Set
		for side := range fields {
			fields[side] = fieldpath.NewSet()
			if index := slices.IndexFunc(ownerships[side], ownership.isSameManager); index >= 0 {
				fields[side] = ownerships[side][index].fields
			}
		}
		ownership.fields = fields[sideLive].Difference(selectReverted(fields[sideBase].Difference(fields[sideOld]))).
			Union(selectReverted(fields[sideOld].Difference(fields[sideBase])))
		results = append(results, ownership)
	}
	d.setManagedFields(results)
}

// findMember returns the value of content at member, or nil.
func findMember(content any, member fieldpath.Path) any {
	for _, element := range member {
		fields, _ := content.(map[string]any)
		list, _ := content.([]any)
		content = nil
		if element.FieldName != nil {
			content = fields[*element.FieldName]
		}
		for _, candidate := range list {
			if matchesElement(candidate, element) {
				content = candidate
			}
		}
	}
	return content
}

func matchesElement(candidate any, element fieldpath.PathElement) bool {
	if element.Key == nil {
		return element.Value != nil && value.Equals(*element.Value, value.NewValueInterface(candidate))
	}
	fields, _ := candidate.(map[string]any)
	return !slices.ContainsFunc(*element.Key, func(key value.Field) bool {
		return fmt.Sprint(fields[key.Name]) != fmt.Sprint(key.Value.Unstructured())
	})
}
