// Package plantedbug builds a test with a deliberate defect, to show that the test detects it.
package plantedbug

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Edit replaces the only occurrence of Original in the source file at Path.
type Edit struct{ Path, Original, Replacement string }

// WriteOverlay returns the value of the flag -overlay with which the go command applies edits.
func WriteOverlay(t *testing.T, edits ...Edit) (overlayPath string) {
	replacements := map[string]string{}
	for _, edit := range edits {
		path, err := filepath.Abs(edit.Path)
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(replacements[path], path))
		require.NoError(t, err)
		require.Equal(
			t,
			1,
			strings.Count(string(source), edit.Original),
			"occurrences of %q in %s",
			edit.Original,
			edit.Path,
		)
		replacements[path] = filepath.Join(t.TempDir(), filepath.Base(path))
		edited := strings.Replace(string(source), edit.Original, edit.Replacement, 1)
		require.NoError(t, os.WriteFile(replacements[path], []byte(edited), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	require.NoError(t, err)
	overlayPath = filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}
