package mirror_test

import (
	"io/fs"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// inspectableFS keeps the name of an empty file, so that a test can read an unlinked file until its engine removes it.
type inspectableFS struct{ vfs.FS }

func (f inspectableFS) Open(path string) (vfs.File, error) {
	if !segment.IsManifest(path) {
		return nil, fs.ErrNotExist
	}
	return f.FS.Open(path)
}

func (f inspectableFS) Remove(path string) error {
	content, err := vfs.ReadFile(f.FS, path)
	if err == nil && len(content) == 0 {
		return nil
	}
	return f.FS.Remove(path)
}

func TestDisconnectedCacheDropsItsCopies(t *testing.T) {
	f := newFixture(t, 1<<30)
	f.writeRandomValues(50)
	secret := []byte(f.reference.versions[formatKey(0)].value[100:150])
	f.selectRanges(allKeys)
	f.requireLoads(1)
	isSecretOnDiskAfter := func(duration time.Duration) bool {
		f.clock.now += duration
		require.NoError(t, f.finishMaintenance())
		return f.hasBytesOnDisk(secret)
	}
	f.EndSubscription()
	require.True(t, isSecretOnDiskAfter(59*time.Second))
	f.resubscribe(false)
	require.NoError(t, f.exchangeMessages())
	require.True(t, isSecretOnDiskAfter(time.Minute))

	f.EndSubscription()
	require.True(t, isSecretOnDiskAfter(30*time.Second))
	f.resubscribe(false)
	f.EndSubscription()
	require.False(t, isSecretOnDiskAfter(30*time.Second), "a subscription without a response is no connection")
	f.resubscribe(false)
	f.requireLoads(1)
}
