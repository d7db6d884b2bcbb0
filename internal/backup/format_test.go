package backup_test

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

var manifest = backup.Manifest{
	FormatVersion: backup.RescueFormat, CreateTime: time.Unix(1_800_000_000, 0).UTC(), ClusterID: 1 << 63, MemberName: "a", StoreState: []byte{1, 2},
	LastTerm: 2, LastIndex: 9, LogEntryCount: 2,
}

func appendChecksum(archive []byte) []byte {
	checksum := sha256.Sum256(archive)
	return slices.Concat(archive, checksum[:])
}

func buildArchive(t testing.TB) []byte {
	engine := memory.New()
	require.NoError(t, engine.Checkpoint([]byte("metadata"))())
	snapshot, err := engine.AcquireSnapshot()
	require.NoError(t, err)
	var archive bytes.Buffer
	readLog := func(visitChunk func([]byte) error) error {
		return errors.Join(visitChunk([]byte("first")), visitChunk([]byte("second")))
	}
	require.NoError(t, backup.Write(&archive, manifest, readLog, snapshot))
	return archive.Bytes()
}

func writeFile(t *testing.T, directory string, content []byte) string {
	path := filepath.Join(directory, "backup")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return path
}

func TestExtractRecreatesEngine(t *testing.T) {
	content, directory := appendChecksum(buildArchive(t)), filepath.Join(t.TempDir(), "engine")
	description, err := backup.Extract(t.Context(), vfs.OS{}, backup.File{Path: writeFile(t, t.TempDir(), content)}, directory)
	require.NoError(t, err)
	require.Equal(t, backup.Description{Manifest: manifest, SizeBytes: int64(len(content)), Checksum: content[len(content)-sha256.Size:]}, description)
	engine, err := memory.Open(vfs.OS{}, directory)
	require.NoError(t, err)
	require.Equal(t, []byte("metadata"), engine.GetMetadata())
}

func TestLogReaderReturnsChunksOfExtractedFile(t *testing.T) {
	content := appendChecksum(buildArchive(t))
	path := writeFile(t, t.TempDir(), content)
	var chunks []string
	collectChunk := func(chunk []byte) error { chunks = append(chunks, string(chunk)); return nil }
	require.NoError(t, backup.NewLogReader(t.Context(), backup.File{Path: path}, content[len(content)-sha256.Size:])(collectChunk))
	require.Equal(t, []string{"first", "second"}, chunks)
	require.ErrorContains(t, backup.NewLogReader(t.Context(), backup.File{Path: path}, make([]byte, sha256.Size))(collectChunk), "replaced")
}

func TestMostRecentCopyHasHighestTermThenIndex(t *testing.T) {
	index, err := backup.FindMostRecent([]backup.Manifest{
		{LastTerm: 2, LastIndex: 90}, {LastTerm: 3, LastIndex: 10}, {LastTerm: 3, LastIndex: 11}, {LastTerm: 2, LastIndex: 99},
	})
	require.NoError(t, err)
	require.Equal(t, 2, index)
}

func TestVerifyRefusesChangedAndTruncatedFiles(t *testing.T) {
	content, directory := appendChecksum(buildArchive(t)), t.TempDir()
	// The stride includes every size that looks as if it ended in a checksum.
	for offset := 0; offset < len(content); offset += 16 {
		_, err := backup.Verify(t.Context(), backup.File{Path: writeFile(t, directory, content[:offset])})
		require.ErrorIs(t, err, backup.ErrDamaged, "size %d", offset)

		expectedError := backup.ErrDamaged
		if offset < len("revstore-backup.json") {
			expectedError = backup.ErrNotBackup
		}
		changed := bytes.Clone(content)
		changed[offset]++
		_, err = backup.Verify(t.Context(), backup.File{Path: writeFile(t, directory, changed)})
		require.ErrorIs(t, err, expectedError, "offset %d", offset)
	}
	_, err := backup.Verify(t.Context(), backup.File{Path: writeFile(t, directory, append(content, make([]byte, 512)...))})
	require.ErrorIs(t, err, backup.ErrDamaged)
}

func TestVerifyDoesNotReportDeviceAsDamaged(t *testing.T) {
	_, err := backup.Verify(t.Context(), backup.File{Path: os.DevNull})
	require.ErrorContains(t, err, "not a regular file")
}

func TestVerifyRefusesUnknownContent(t *testing.T) {
	for _, test := range []struct{ manifest, entryName, expectedError string }{
		{`{"format_version":3,"cluster_id":[]}`, "storage/a", "format version is 3"},
		{`{"format_version":1}`, "log/1", "unexpected entry"},
		{`{"format_version":1}`, "storage/../a", "unexpected entry"},
		{`{"format_version":1}`, "storage/a/b", "unexpected entry"},
		{`{"format_version":1}`, "a", "unexpected entry"},
	} {
		var archive bytes.Buffer
		writer := tar.NewWriter(&archive)
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: "revstore-backup.json", Size: int64(len(test.manifest))}))
		_, err := writer.Write([]byte(test.manifest))
		require.NoError(t, err)
		require.NoError(t, writer.WriteHeader(&tar.Header{Name: test.entryName}))
		require.NoError(t, writer.Close())
		_, err = backup.Verify(t.Context(), backup.File{Path: writeFile(t, t.TempDir(), appendChecksum(archive.Bytes()))})
		require.ErrorContains(t, err, test.expectedError, test.entryName)
	}
}

// FuzzVerify reaches the entries behind a valid checksum.
func FuzzVerify(f *testing.F) {
	f.Add(buildArchive(f))
	f.Fuzz(func(t *testing.T, archive []byte) {
		if description, err := backup.Verify(t.Context(), backup.File{Path: writeFile(t, t.TempDir(), appendChecksum(archive))}); err == nil {
			require.Contains(t, []int{1, 2}, description.FormatVersion)
		}
	})
}

// The leader of term 3 replaced entry 11 of term 2 on one member. A lost leader of term 4 may have committed either.
func TestDivergingCopiesAreNotRanked(t *testing.T) {
	later := backup.Manifest{MemberName: "later", LastTerm: 3, LastIndex: 12, LogEntryCount: 4, EarlierTermEnds: map[uint64]uint64{2: 10}}
	for name, test := range map[string]struct {
		other          backup.Manifest
		expectedMember string
	}{
		"conflicting entry":          {backup.Manifest{LastTerm: 2, LastIndex: 11, LogEntryCount: 3}, ""},
		"longer conflicting log":     {backup.Manifest{LastTerm: 2, LastIndex: 20, LogEntryCount: 12}, ""},
		"prefix":                     {backup.Manifest{LastTerm: 2, LastIndex: 10, LogEntryCount: 2}, "later"},
		"term before the checkpoint": {backup.Manifest{LastTerm: 1, LastIndex: 20, LogEntryCount: 18}, "later"},
		"applied conflicting entry":  {backup.Manifest{MemberName: "other", LastTerm: 2, LastIndex: 12}, "other"},
	} {
		for _, manifests := range [][]backup.Manifest{{later, test.other}, {test.other, later}} {
			index, err := backup.FindMostRecent(manifests)
			if test.expectedMember == "" {
				require.ErrorContains(t, err, "diverge", name)
				continue
			}
			require.NoError(t, err, name)
			require.Equal(t, test.expectedMember, manifests[index].MemberName, name)
		}
	}
}

// The source of "snapshot save" fails if a write of the copy fails, and a full disk can accept the next write.
func TestTransientReadErrorIsNotReportedAsDamage(t *testing.T) {
	content := appendChecksum(buildArchive(t))
	source := io.MultiReader(bytes.NewReader(content[:1024]), bytes.NewReader(content[1536:]))
	_, err := backup.VerifyStream(iotest.TimeoutReader(source))
	require.ErrorIs(t, err, iotest.ErrTimeout)
}
