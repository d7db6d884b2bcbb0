package segment_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func TestErasureFinishesWhileLaterErasuresArrive(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	secretKey, secret := []byte("secret"), s.generateBytes(32)
	isSecretOnDisk := func() bool {
		return slices.ContainsFunc(disk.ListFiles(), func(path string) bool {
			content, err := vfs.ReadFile(disk, path)
			require.NoError(t, err)
			return bytes.Contains(content, secret)
		})
	}
	s.writeEvents(2000, 1000)
	s.writeKey(secretKey, secret)
	s.retainRevisions(0, true)
	require.NoError(t, s.finishMaintenance())
	require.True(t, isSecretOnDisk())
	s.writeKey(secretKey, nil)
	deleteRevision := s.GetRevision()

	// Each round has enough steps for a few jobs, and too few to rewrite all files.
	const maxRoundCount, stepsPerRound = 300, 20
	for roundCount := 0; s.GetStats().ErasedRevision < deleteRevision; roundCount++ {
		require.Less(t, roundCount, maxRoundCount, "no erasure at or after revision %d finishes", deleteRevision)
		s.writeEvents(1, 1000)
		s.retainRevisions(0, true)
		require.NoError(t, s.Checkpoint([]byte("metadata"))())
		for range stepsPerRound {
			_, err := s.Maintain()
			require.NoError(t, err)
		}
	}
	require.Less(t, s.GetStats().ErasedRevision, s.baseRevision)
	require.False(t, isSecretOnDisk())

	// The deferred erasure needs no further checkpoint.
	for hasMore := true; hasMore; {
		require.NoError(t, s.Publish())
		var err error
		hasMore, err = s.Maintain()
		require.NoError(t, err)
	}
	s.requireErased()
	require.NoError(t, s.compareContent())
}
