package snapshot_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	mebibyte         = 1 << 20
	stagingDirectory = "/data/staging"
	liveDirectory    = "/data/live"
)

var (
	expectedMetadata = []byte("metadata")
	errReadLimit     = errors.New("injected read failure")
)

type fileSet map[string][]byte

func generateContent(seed byte, sizeBytes int) []byte {
	content := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(content)
	return content
}

// fakeProvider is a provider and its snapshot. Files whose name starts with "mutable" have no digest.
type fakeProvider struct {
	files fileSet
	// maxReadBytes makes reads fail once that many bytes were read, unless it is zero.
	maxReadBytes int64
	readBytes    atomic.Int64
	pinCount     atomic.Int64
}

func (p *fakeProvider) AcquireSnapshot(context.Context, uint64) (storage.Snapshot, error) {
	p.pinCount.Add(1)
	return p, nil
}

func (p *fakeProvider) Release() { p.pinCount.Add(-1) }

func (*fakeProvider) DisableRepair() {}

func (p *fakeProvider) GetMetadata() []byte { return expectedMetadata }

func (p *fakeProvider) ListFiles() (files []storage.SnapshotFile) {
	for _, name := range slices.Sorted(maps.Keys(p.files)) {
		file := storage.SnapshotFile{Name: name, SizeBytes: int64(len(p.files[name]))}
		if !strings.HasPrefix(name, "mutable") {
			file.Digest = computeDigest(p.files[name])
		}
		files = append(files, file)
	}
	return files
}

func (p *fakeProvider) GetReader(name string) (io.ReaderAt, error) {
	return countingReader{bytes.NewReader(p.files[name]), p}, nil
}

type countingReader struct {
	io.ReaderAt
	provider *fakeProvider
}

func (r countingReader) ReadAt(buffer []byte, offset int64) (int, error) {
	if limit := r.provider.maxReadBytes; limit != 0 && r.provider.readBytes.Load() >= limit {
		return 0, errReadLimit
	}
	r.provider.readBytes.Add(int64(len(buffer)))
	return r.ReaderAt.ReadAt(buffer, offset)
}

func computeDigest(content []byte) string { return fmt.Sprintf("%x", sha256.Sum256(content)) }

func (files fileSet) computeDigests() map[string]string {
	digests := map[string]string{}
	for name, content := range files {
		digests[name] = computeDigest(content)
	}
	return digests
}

func writeLiveFiles(t *testing.T, disk vfs.FS, files fileSet) {
	require.NoError(t, disk.MakeDirectory(liveDirectory))
	for _, name := range slices.Sorted(maps.Keys(files)) {
		require.NoError(t, vfs.WriteFile(disk, filepath.Join(liveDirectory, name), files[name]))
	}
	require.NoError(t, disk.SyncDirectory(liveDirectory))
}

func readLiveDigests(t *testing.T, disk vfs.FS) map[string]string {
	names, err := disk.List(liveDirectory)
	require.NoError(t, err)
	files := fileSet{}
	for _, name := range names {
		files[name], err = vfs.ReadFile(disk, filepath.Join(liveDirectory, name))
		require.NoError(t, err)
	}
	return files.computeDigests()
}

// installSnapshot fetches and activates a snapshot.
func installSnapshot(t *testing.T, disk vfs.FS, source snapshot.Source, local storage.Snapshot) error {
	metadata, err := snapshot.Fetch(t.Context(), snapshot.FetchRequest{
		FS: disk, Source: source, StagingDirectory: stagingDirectory, LiveDirectory: liveDirectory, Local: local,
	})
	if err != nil {
		return err
	}
	require.Equal(t, expectedMetadata, metadata)
	return snapshot.Activate(disk, stagingDirectory, liveDirectory)
}
