package segment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/storage"
)

func FuzzDecodeRecordTable(f *testing.F) {
	f.Add([]byte{0, 20, 20, 0x80, 1})
	f.Add(make([]byte, 4*anchorInterval))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		table, err := decodeRecordTable(1, encoded)
		if err != nil {
			require.ErrorIs(t, err, storage.ErrCorrupt)
			return
		}
		repeated, err := decodeRecordTable(1, table.encoded)
		require.NoError(t, err)
		require.Equal(t, table.end, repeated.end)
		table.scanEntries(1, func(entry tableEntry) bool {
			require.Less(t, entry.position, table.recordCount)
			return true
		})
	})
}
