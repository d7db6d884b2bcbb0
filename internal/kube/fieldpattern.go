package kube

import (
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
)

// FieldPattern names fields as FieldPath.String does. A list element can also be its index, or [*] for all. A map key
// can contain dots, so a pattern has no segments apart from an object.
type FieldPattern string

// ParseFieldPattern also accepts the forms of JSONPath, such as {.metadata.labels.example\.com/tier}.
func ParseFieldPattern(text string) (FieldPattern, error) {
	pattern := strings.NewReplacer(`\.`, ".", "[name=", "[").Replace(strings.Trim(text, " \t{}$"))
	pattern = strings.TrimPrefix(pattern, ".")
	if pattern == "" || strings.Count(pattern, "[") != strings.Count(pattern, "]") {
		return "", fmt.Errorf("%q is no field, expected a path such as spec.replicas or spec.ports[http].port", text)
	}
	return FieldPattern(pattern), nil
}

// HasPrefix reports whether the path is prefix or a part of it.
func (p FieldPath) HasPrefix(prefix FieldPath) bool {
	return len(p) >= len(prefix) && slices.Equal(p[:len(prefix)], prefix)
}

// MatchPatterns returns the fields of patterns that differ between old and live, and the patterns that name a field of
// either.
func MatchPatterns(patterns []FieldPattern, old, live *Object) (paths []FieldPath, matched []FieldPattern) {
	var oldContent, liveContent any
	if len(patterns) == 0 || old.convertTo(&oldContent) != nil || live.convertTo(&liveContent) != nil {
		return nil, nil
	}
	for _, pattern := range patterns {
		visitMatches(nil, "."+string(pattern), oldContent, liveContent, func(path FieldPath, isEqual bool) {
			if matched = append(matched, pattern); !isEqual {
				paths = append(paths, slices.Clone(path))
			}
		})
	}
	return paths, matched
}

// visitMatches calls visit for each field below path that matches rest, the remainder of a pattern.
func visitMatches(path FieldPath, rest string, old, live any, visit func(path FieldPath, isEqual bool)) {
	if rest == "" {
		visit(path, reflect.DeepEqual(old, live))
		return
	}
	oldChildren, _ := listChildren(old)
	liveChildren, _ := listChildren(live)
	liveElements, _ := live.([]any)
	liveLabels := listElementLabels(liveElements)
	labels := slices.AppendSeq(slices.Collect(maps.Keys(oldChildren)), maps.Keys(liveChildren))
	slices.Sort(labels)
	for _, label := range slices.Compact(labels) {
		spellings := []string{"." + label, "[" + label + "]", "['" + label + "']", `["` + label + `"]`}
		if isElementLabel(label) {
			spellings = []string{label, fmt.Sprintf("[%d]", slices.Index(liveLabels, label))}
			if oldChildren[label] != nil && liveChildren[label] != nil {
				spellings = append(spellings, "[*]")
			}
		}
		for _, spelling := range slices.Compact(spellings) {
			if remainder, hasPrefix := strings.CutPrefix(rest, spelling); hasPrefix {
				visitMatches(append(path, label), remainder, oldChildren[label], liveChildren[label], visit)
			}
		}
	}
}
