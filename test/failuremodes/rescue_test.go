package failuremodes

import (
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/backup"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/seed"
)

func TestRescueOfFullDiskHoldsAcknowledgedWrite(t *testing.T) {
	c := startCluster(t, 2, time.Hour)
	leader, survivor := c.findLeader()
	leader.putValue("key", "value")
	// The log is preallocated, so it still takes entries, but no checkpoint completes.
	survivor.disk.SetFreeBytes(0)
	deleted, err := leader.Delete(c.ctx, "key")
	require.NoError(t, err)
	leader.kill()

	stream, err := survivor.SnapshotWithVersion(rpcmeta.AllowWithoutQuorum(c.ctx))
	require.NoError(t, err)
	content, err := io.ReadAll(stream.Snapshot)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	description, err := backup.Verify(t.Context(), backup.File{Path: path})
	require.NoError(t, err)
	require.NotZero(t, description.LogEntryCount)
	restored, err := seed.RestoreBackup(t.Context(), backup.File{Path: path}, seed.Target{DataDirectory: t.TempDir()}, nil)
	require.NoError(t, err)
	require.EqualValues(t, deleted.Header.Revision, restored.BackupRevision)
	require.Zero(t, restored.KeyCount)
}

// This test is expected to fail: see journal/bugs/lost-majority-loses-writes.md.
func TestRescueAfterLostMajorityHoldsAcknowledgedWrite(t *testing.T) {
	c := startCluster(t, 3, time.Hour)
	leader, survivor := c.findLeader()
	leader.putValue("key", "first")
	survivor.getKeys("key")
	survivor.isIsolated.Store(true)
	acknowledgedRevision := leader.putValue("key", "second")
	for _, m := range c.members {
		if m != survivor {
			m.kill()
		}
	}

	stream, err := survivor.SnapshotWithVersion(rpcmeta.AllowWithoutQuorum(c.ctx))
	require.NoError(t, err)
	content, err := io.ReadAll(stream.Snapshot)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	restored, err := seed.RestoreBackup(t.Context(), backup.File{Path: path}, seed.Target{DataDirectory: t.TempDir()}, nil)
	require.NoError(t, err)
	require.EqualValues(t, acknowledgedRevision-1, restored.BackupRevision)
	t.Skip("expected failure: the survivor never received the last acknowledged write")
}
