package segment_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

func readSnapshotFiles(t *testing.T, snapshot storage.Snapshot) (contents [][]byte) {
	for _, file := range snapshot.ListFiles() {
		reader, err := snapshot.GetReader(file.Name)
		require.NoError(t, err)
		content, err := io.ReadAll(io.NewSectionReader(reader, 0, file.SizeBytes))
		require.NoError(t, err)
		contents = append(contents, content)
	}
	return contents
}

func TestSnapshotRetainsOnlyItsOwnFiles(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, vfs.OS{}, t.TempDir())
	overwriteKey := func() {
		for range 200 {
			s.writeKey(formatKey(0), s.generateBytes(4<<10))
		}
		s.retainRevisions(0, false)
		require.NoError(t, s.finishMaintenance())
	}
	overwriteKey()
	var snapshots [2]storage.Snapshot
	for index := range snapshots {
		var err error
		snapshots[index], err = s.AcquireSnapshot()
		require.NoError(t, err)
	}
	expectedContents := readSnapshotFiles(t, snapshots[0])
	overwriteKey()
	retainedBytes := s.GetStats().ObsoleteBytes
	require.Positive(t, retainedBytes)
	for range 5 {
		overwriteKey()
	}
	require.Less(t, s.GetStats().ObsoleteBytes, retainedBytes+200*4<<10, "the files of five later rounds")

	snapshots[0].Release()
	require.Equal(t, expectedContents, readSnapshotFiles(t, snapshots[1]))
	snapshots[1].Release()
	require.Zero(t, s.GetStats().ObsoleteBytes)
}
