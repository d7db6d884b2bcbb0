package objectstore

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyObjectForOwnerChangesOwner(t *testing.T) {
	const userID = 65534
	store := Directory(t.TempDir())
	require.NoError(t, os.Mkdir(store.getPath("manifests"), 0o700))
	if os.Chown(store.getPath("manifests"), userID, userID) != nil {
		t.Skip("it needs root")
	}
	require.NoError(t, store.CreateObject(t.Context(), "data/1", testContent))
	require.NoError(t, CreateObjectForOwner(t.Context(), store, "purges/0/1", testContent, "manifests"))
	for key, expectedID := range map[string]int{
		"purges": userID, "purges/0": userID, "purges/0/1": userID, "data": os.Geteuid(), "data/1": os.Geteuid(),
	} {
		info, err := os.Stat(store.getPath(key))
		require.NoError(t, err)
		require.EqualValues(t, expectedID, info.Sys().(*syscall.Stat_t).Uid, key)
	}
}
