package revctl

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
	"sigs.k8s.io/yaml"
)

func TestEncodedDocumentsAreEscapedAndLossless(t *testing.T) {
	fragments := rapid.SampledFrom([]string{
		"a", "yes", "1", "é", "😀", " ", "\n", "\t", "\r", `\`, `"`, "'", ": ", "- ", "#",
		"\x00", "\x1b", "\x7f", "\u0085", "\u009b", "\u00a0", "\u200b", "\u2028", "\u202e", "\ufeff", "\uffff", "\U000e0041",
	})
	texts := rapid.Map(rapid.SliceOfN(fragments, 0, 5), func(parts []string) string { return strings.Join(parts, "") })
	rapid.Check(t, func(t *rapid.T) {
		expected := rapid.MapOfN(texts, rapid.SliceOfN(texts, 1, 2), 1, 3).Draw(t, "document")
		jsonText, err := encodeJSON(expected, "")
		require.NoError(t, err)
		yamlText, err := encodeYAML(expected)
		require.NoError(t, err)
		require.Equal(t, jsonText+yamlText, escapeText(jsonText+yamlText, "\n"))

		var fromJSON, fromYAML map[string][]string
		require.NoError(t, json.Unmarshal([]byte(jsonText), &fromJSON))
		require.NoError(t, yaml.Unmarshal([]byte(yamlText), &fromYAML))
		require.Equal(t, expected, fromJSON)
		require.Equal(t, expected, fromYAML, yamlText)
	})
}

func TestYAMLQuotesMergeKey(t *testing.T) {
	expected := map[string]string{"<<": "<<"}
	text, err := encodeYAML(expected)
	require.NoError(t, err)
	var decoded map[string]string
	require.NoError(t, yaml.Unmarshal([]byte(text), &decoded))
	require.Equal(t, expected, decoded)
}
