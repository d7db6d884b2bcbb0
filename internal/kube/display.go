package kube

import (
	"encoding/base64"
	"reflect"
	"strings"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

const (
	maskText = "***"
	// minEmbeddedSecretLength keeps a value such as "1" or "true" from masking every annotation that contains it.
	minEmbeddedSecretLength = 6
)

// DisplayOptions selects the fields that GetContent omits by default.
type DisplayOptions struct {
	ShowManagedFields bool
	ShowSecrets       bool
	// OtherVersions are displayed with the object, as in a diff, so copies of their secret values are masked in it too.
	OtherVersions []*Object
}

// GetContent returns the object as a tree of JSON values. If baseline is not nil, a masked value that differs from
// the baseline's is marked, so that a diff of the two shows the change but not the secret.
func (o *Object) GetContent(options DisplayOptions, baseline *Object) (map[string]any, error) {
	var content, baselineContent map[string]any
	if err := o.convertTo(&content); err != nil {
		return nil, err
	}
	if !options.ShowManagedFields {
		unstructured.RemoveNestedField(content, "metadata", "managedFields")
	}
	if options.ShowSecrets || o.kind.GroupKind() != (schema.GroupKind{Kind: "Secret"}) {
		return content, nil
	}
	if baseline != nil {
		if err := baseline.convertTo(&baselineContent); err != nil {
			return nil, err
		}
	}
	// Tools copy the manifest, or single values, into annotations: kubectl's last-applied-configuration is one.
	markers := appendSecretValues([]string{`"data"`, `"stringData"`, "data:", "stringData:"}, content)
	for _, other := range options.OtherVersions {
		var otherContent map[string]any
		if err := other.convertTo(&otherContent); err != nil {
			return nil, err
		}
		markers = appendSecretValues(markers, otherContent)
	}
	maskSecret(content, baselineContent, markers)
	return content, nil
}

// appendSecretValues appends the forms in which an annotation can contain the values of a Secret.
func appendSecretValues(markers []string, content map[string]any) []string {
	for _, value := range getNestedMap(content, "data") {
		encoded, _ := value.(string)
		decoded, _ := base64.StdEncoding.DecodeString(encoded)
		// A value from a file ends with a newline, which a copy lacks.
		for _, text := range []string{string(decoded), strings.TrimSpace(string(decoded))} {
			if len(text) >= minEmbeddedSecretLength {
				markers = append(markers, encoded, text)
			}
		}
	}
	return markers
}

// maskSecret masks the data, and the annotations that contain one of markers.
func maskSecret(content, baseline map[string]any, markers []string) {
	containsSecret := func(value any) bool {
		text, _ := value.(string)
		for _, marker := range markers {
			if strings.Contains(text, marker) {
				return true
			}
		}
		return false
	}
	for _, path := range [][]string{{"data"}, {"stringData"}, {"metadata", "annotations"}} {
		values, baselineValues := getNestedMap(content, path...), getNestedMap(baseline, path...)
		for name, value := range values {
			if path[0] == "metadata" && !containsSecret(value) {
				continue
			}
			values[name] = maskText
			if baselineValue, exists := baselineValues[name]; exists && !reflect.DeepEqual(value, baselineValue) {
				values[name] = maskText + " (changed)"
			}
		}
	}
}

func getNestedMap(content map[string]any, path ...string) map[string]any {
	for _, name := range path {
		content, _ = content[name].(map[string]any)
	}
	return content
}
