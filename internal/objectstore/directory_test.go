package objectstore

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectOfRootGetsOwnerOfDirectory(t *testing.T) {
	const userID = 65534
	store := Directory(t.TempDir())
	if os.Chown(string(store), userID, userID) != nil {
		t.Skip("it needs root")
	}
	require.NoError(t, store.CreateObject(t.Context(), "purges/0/1", testContent))
	for _, key := range []string{"purges", "purges/0", "purges/0/1"} {
		info, err := os.Stat(store.getPath(key))
		require.NoError(t, err)
		require.EqualValues(t, userID, info.Sys().(*syscall.Stat_t).Uid, key)
	}
}
