package segment_test

import (
	"cmp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

func (s *testStore) putLeasedKey(key []byte, lease kv.LeaseID) {
	revision := s.GetRevision() + 1
	previous, err := s.Get(key, revision-1, true)
	require.NoError(s.t, err)
	current := kv.KeyValue{
		Key: key, Value: s.generateBytes(100), Lease: lease,
		CreateRevision: cmp.Or(previous.CreateRevision, revision), ModRevision: revision, Version: previous.Version + 1,
	}
	require.NoError(s.t, s.BeginRevision(kv.RevisionHeader{Revision: revision}))
	require.NoError(s.t, s.Append(&kv.Event{Previous: previous, Current: current}))
	require.NoError(s.t, s.Publish())
}

// Each round changes a third of the keys and writes an index file, then changes a few more and starts again.
func TestStartReadsOnlyRecordsOfRecentlyLeasedKeys(t *testing.T) {
	t.Parallel()
	const keyCount, recentCount = 3000, 20
	disk, expected := memfs.New(1), map[string]kv.LeaseID{}
	s := newTestStore(t, disk, "/data")
	putKeys := func(count int) {
		for _, number := range s.random.Perm(keyCount)[:count] {
			key, lease := formatKey(number), kv.LeaseID(s.random.Int64N(10)-2)
			s.putLeasedKey(key, lease)
			if expected[string(key)] = lease; lease == 0 {
				delete(expected, string(key))
			}
		}
		require.NoError(t, s.finishMaintenance())
	}
	putKeys(keyCount)
	for range 3 {
		s.SetClusterVersion(clusterversion.Max)
		putKeys(keyCount / 3)
		putKeys(recentCount)
		require.NoError(t, s.reopenEngine())
		readCounts, actual := countOperations(disk, memfs.OperationRead), map[string]kv.LeaseID{}
		require.NoError(t, s.ScanLeasedKeys(func(key []byte, lease kv.LeaseID) { actual[string(key)] = lease }))
		require.Equal(t, expected, actual)
		require.LessOrEqual(t, readCounts[".segment"]+readCounts[".packed"], recentCount)
	}
}
