package kube

import (
	"encoding/base64"
	"encoding/json"
	"net/url"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime/schema"
)

const (
	maskText = "***"
	// minEmbeddedSecretLength keeps a value such as "1" or "true" from masking every annotation that contains it.
	minEmbeddedSecretLength = 6
	// maxEscapeDepth bounds the levels of strings inside strings that are searched. A deeper annotation is masked.
	maxEscapeDepth = 8
)

// escapePattern matches a run of the escape sequences of JSON, or of URLs.
var escapePattern = regexp.MustCompile(`(?:\\["\\/bfnrt]|\\u[[:xdigit:]]{4})+|(?:%[[:xdigit:]]{2})+`)

// DisplayOptions selects the fields that GetContent omits by default.
type DisplayOptions struct {
	ShowManagedFields bool
	ShowSecrets       bool
	// OtherVersions are versions of the same Secret. Copies of their values are masked too.
	OtherVersions []*Object
}

// IsSecret reports whether the object is a core Secret.
func (o *Object) IsSecret() bool { return o.Kind.GroupKind() == schema.GroupKind{Kind: "Secret"} }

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
	if options.ShowSecrets || !o.IsSecret() {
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
	slices.Sort(markers)
	maskSecret(content, baselineContent, slices.Compact(markers))
	return content, nil
}

// appendSecretValues appends the forms in which an annotation can contain the values of a Secret.
func appendSecretValues(markers []string, content map[string]any) []string {
	for _, value := range getNestedMap(content, "data") {
		encoded, _ := value.(string)
		decoded, _ := base64.StdEncoding.DecodeString(encoded)
		// A value from a file ends with a newline, which a copy lacks. A copy can also indent or join its lines.
		texts := []string{string(decoded), strings.TrimSpace(string(decoded))}
		for line := range strings.Lines(string(decoded)) {
			texts = append(texts, strings.TrimSpace(line))
		}
		for _, text := range texts {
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
		for range maxEscapeDepth {
			if slices.ContainsFunc(markers, func(marker string) bool { return strings.Contains(text, marker) }) {
				return true
			}
			unescaped := escapePattern.ReplaceAllStringFunc(text, decodeEscapes)
			if unescaped == text {
				return false
			}
			text = unescaped
		}
		return true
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

// decodeEscapes returns the text that a match of escapePattern stands for.
func decodeEscapes(escapes string) string {
	text := escapes
	if escapes[0] == '%' {
		text, _ = url.PathUnescape(escapes) // The pattern matches only valid escapes.
	} else {
		_ = json.Unmarshal([]byte(`"`+escapes+`"`), &text) // Likewise.
	}
	return text
}

func getNestedMap(content map[string]any, path ...string) map[string]any {
	for _, name := range path {
		content, _ = content[name].(map[string]any)
	}
	return content
}
