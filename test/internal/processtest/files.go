package processtest

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// CopyDirectory copies the content of source over that of target as an operator would, preserving timestamps.
// Existing files keep their inodes.
func CopyDirectory(t *testing.T, source, target string) {
	output, err := exec.Command("cp", "-Rp", source+"/.", target).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// ReadFiles returns the content of every file below directory, by path.
func ReadFiles(t *testing.T, directory string) map[string][]byte {
	contents := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			contents[path], err = os.ReadFile(path)
		}
		return err
	}))
	return contents
}

// ReadRepositoryFile returns the content of path, which is relative to the repository root.
func ReadRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile(filepath.Join(clustertest.GetRepositoryRoot(), path))
	require.NoError(t, err)
	return string(content)
}

// NewRandomText returns incompressible bytes, which every format therefore stores literally.
func NewRandomText(sizeBytes int) string {
	data := make([]byte, sizeBytes)
	_, _ = rand.Read(data)
	return string(data)
}

// FindSecrets returns the names of the secrets of which a part is in some file below directory, by path.
func FindSecrets(t *testing.T, directory string, secrets map[string]string) map[string][]string {
	const partBytes = 16
	namesByPath := map[string][]string{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		var content []byte
		if err == nil && !entry.IsDir() {
			content, err = os.ReadFile(path)
		}
		for name, secret := range secrets {
			if slices.ContainsFunc(slices.Collect(slices.Chunk([]byte(secret), partBytes)), func(part []byte) bool { return bytes.Contains(content, part) }) {
				namesByPath[path] = append(namesByPath[path], name)
			}
		}
		if os.IsNotExist(err) { // The running member has removed it.
			return nil
		}
		return err
	}))
	return namesByPath
}
