package revctl

import (
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"

	yamltree "go.yaml.in/yaml/v3"
	"sigs.k8s.io/yaml"
)

// mergeKey, unless it is quoted, makes a YAML parser merge its value into the enclosing map.
const mergeKey = "<<"

// needsEscape reports whether a terminal would interpret or hide character in an encoded document.
func needsEscape(character rune) bool { return character != '\n' && !strconv.IsGraphic(character) }

// escapeDocument replaces each character that needs an escape. All of them must be inside double-quoted strings.
func escapeDocument(document string, formatEscape func(rune) string) string {
	var escaped strings.Builder
	for _, character := range document {
		if needsEscape(character) {
			escaped.WriteString(formatEscape(character))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

func formatJSONEscape(character rune) string {
	if high, low := utf16.EncodeRune(character); utf16.IsSurrogate(high) {
		return fmt.Sprintf(`\u%04x\u%04x`, high, low)
	}
	return fmt.Sprintf(`\u%04x`, character)
}

// formatYAMLEscape differs from formatJSONEscape because YAML has no surrogate pairs.
func formatYAMLEscape(character rune) string {
	if utf16.RuneLen(character) > 1 {
		return fmt.Sprintf(`\U%08x`, character)
	}
	return formatJSONEscape(character)
}

// marshalJSON returns indented JSON in which non-ASCII control characters are not yet escaped.
func marshalJSON(value any, linePrefix string) (string, error) {
	var encoded strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent(linePrefix, "  ")
	err := encoder.Encode(value)
	return strings.TrimSuffix(encoded.String(), "\n"), err
}

func encodeJSON(value any, linePrefix string) (string, error) {
	encoded, err := marshalJSON(value, linePrefix)
	return escapeDocument(encoded, formatJSONEscape), err
}

// encodeYAML uses kubectl's conversion from JSON.
func encodeYAML(value any) (string, error) {
	encoded, err := marshalJSON(value, "")
	if err != nil {
		return "", err
	}
	// The conversion parses the JSON as YAML, which rejects unescaped control characters.
	converted, err := yaml.JSONToYAML([]byte(escapeDocument(encoded, formatYAMLEscape)))
	if err != nil || !strings.ContainsFunc(string(converted), needsEscape) && !strings.Contains(string(converted), mergeKey) {
		return string(converted), err
	}

	// The emitter considers bidirectional and zero-width characters printable, and only double-quoted strings can
	// hold their escapes. It also leaves mergeKey unquoted.
	var document yamltree.Node
	if err := yamltree.Unmarshal(converted, &document); err != nil {
		return "", err
	}
	quoteEscapedStrings(&document)
	var quoted strings.Builder
	encoder := yamltree.NewEncoder(&quoted)
	encoder.SetIndent(2)
	encoder.CompactSeqIndent()
	err = encoder.Encode(&document)
	return escapeDocument(quoted.String(), formatYAMLEscape), err
}

func quoteEscapedStrings(node *yamltree.Node) {
	if strings.ContainsFunc(node.Value, needsEscape) || node.Value == mergeKey {
		node.Style, node.Tag = yamltree.DoubleQuotedStyle, "!!str"
	}
	for _, child := range node.Content {
		quoteEscapedStrings(child)
	}
}
