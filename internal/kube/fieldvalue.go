package kube

import (
	"slices"
	"strings"
)

// FieldValues holds a field of two versions as JSON values, of which an absent one is nil.
type FieldValues struct {
	Path     FieldPath
	Old, New any
}

// ListFieldValues returns the fields of DescribeChange with their values. Without showSecrets, it masks the data and
// all annotations of a Secret, because tools copy the former into the latter. A ConfigMap that is a Helm
// record contains the Secrets of its release, and is masked too.
func ListFieldValues(previous, current *Object, showSecrets bool) (fields []FieldValues) {
	maskedPaths := []FieldPath{{"data"}, {"stringData"}, {fieldMetadata.Name, fieldAnnotations.Name}}
	isMasked := !showSecrets && (current.IsSecret() || strings.HasPrefix(current.Metadata.GetName(), helmRecordPrefix))
	for _, changed := range listChangedPaths(previous, current) {
		field := FieldValues{changed.FieldPath, changed.previous, changed.current}
		if isMasked && slices.ContainsFunc(maskedPaths, field.Path.HasPrefix) {
			for _, value := range []*any{&field.Old, &field.New} {
				if *value != nil {
					*value = maskText
				}
			}
		}
		fields = append(fields, field)
	}
	return fields
}
