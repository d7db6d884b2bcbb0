package archive

import (
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/objectstore"
)

func TestPartOfUnencryptedBaseIsNeverDecrypted(t *testing.T) {
	const content = "age-encryption.org/v1\nthe start of a stored value"
	part := File{Key: newDataKey(1), SizeBytes: int64(len(content)), Checksum: computeChecksum([]byte(content))}
	store := objectstore.Directory(t.TempDir())
	require.NoError(t, store.CreateObject(t.Context(), part.Key, []byte(content)))
	point := &Point{archive: Archive{Store: store}, base: &Base{Parts: []File{part}}}
	reader, err := point.OpenBackup(t.Context())
	require.NoError(t, err)
	actual, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, content, string(actual))
}

// The uploads share a link and end together, and the backup is not read until then.
func TestPartsOfSlowLinkEndBeforeMemberAbortsBackup(t *testing.T) {
	for _, bytesPerSecond := range []int{64 << 10, 800_000, 20 << 20, 1 << 30} {
		sizeBytes := minPartBytes
		for range 10 {
			duration := time.Duration(partConcurrency*sizeBytes) * time.Second / time.Duration(bytesPerSecond)
			require.Less(t, duration, time.Minute, "at %d bytes/s", bytesPerSecond)
			sizeBytes = int(choosePartBytes(sizeBytes, duration))
		}
		require.Equal(t, bytesPerSecond == 1<<30, sizeBytes == partBytes)
	}
}
