package segment_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// filterOptions gives each file enough blocks for a sparse selection.
var filterOptions = segment.Options{FileBytes: 512 << 10, StepBytes: 256 << 10, MinReplayCount: 10_000}

// generatePath returns a text of up to maxPartCount components and slashes. Most components are rare.
func (s *testStore) generatePath(maxPartCount int) (path []byte) {
	for range 1 + s.random.IntN(maxPartCount) {
		path = fmt.Append(path, []string{"/", "/", "/", "", ".", "0", "\xff"}[s.random.IntN(7)])
		if s.random.IntN(8) > 0 {
			path = fmt.Append(path, s.random.IntN(1<<s.random.IntN(8)))
		}
	}
	return append(path, []string{"/", "x"}[s.random.IntN(2)]...)
}

func (s *testStore) generateFilteredQuery() storage.EventQuery {
	revisionCount := int64(s.GetRevision() - s.baseRevision)
	query := storage.EventQuery{
		MinRevision: s.baseRevision + 1 + kv.Revision(s.random.Int64N(revisionCount/2)),
		MaxRevision: s.GetRevision() - kv.Revision(s.random.Int64N(revisionCount/2)),
		Descending:  s.random.IntN(3) == 0, ReadAheadBytes: s.random.IntN(2) << 20,
	}
	path := s.generatePath(2)
	switch s.random.IntN(4) {
	case 0:
		query.KeyContains = path
	case 1:
		query.Keys = kv.Range{Start: path, End: append(path[:len(path)-1:len(path)-1], path[len(path)-1]+1)}
	case 2:
		query.Keys = kv.Range{Start: slices.Concat(path, []byte("1")), End: slices.Concat(path, s.generatePath(2))}
	default:
		query.Keys, query.KeyContains = kv.Range{Start: path, End: s.generatePath(2)}, s.generatePath(2)
	}
	return query
}

func TestKeyFiltersOmitNoEvent(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, vfs.OS{}, t.TempDir())
	s.useOptions(filterOptions)
	s.baseRevision = kv.InitialRevision
	matchCount := 0
	for round := range 4 {
		for range 4000 {
			s.writeKey(s.generatePath(4), append(s.generateBytes(s.random.IntN(500)), make([]byte, 200)...))
		}
		// An erasure replaces log files by packed ones, which have filters too, and another dictionary of keys.
		s.retainRevisions(7000, round == 2)
		require.NoError(t, s.finishMaintenance())
		if round%2 == 1 {
			require.NoError(t, s.reopenEngine())
		}
		for range 150 {
			query := s.generateFilteredQuery()
			expected, err := formatEvents(s.reference, query)
			require.NoError(t, err)
			actual, err := formatEvents(s.Engine, query)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "%+v", query)
			matchCount += min(len(expected), 1)
		}
	}
	require.Greater(t, matchCount, 200)
}

// writeQuietNamespace returns queries of a namespace with many keys, behind many events of other namespaces.
func (s *testStore) writeQuietNamespace() []storage.EventQuery {
	s.useOptions(filterOptions)
	for number := range 300 {
		s.writeKey(fmt.Appendf(nil, "/registry/pods/shop/%d", number), []byte("value"))
	}
	for number := range 20_000 {
		s.writeKey(fmt.Appendf(nil, "/registry/pods/team-%d/web", number%1000), s.generateBytes(100))
	}
	segment.SealLogFile(s.Engine)
	require.NoError(s.t, s.finishMaintenance())
	keys := kv.Range{Start: []byte("/registry/pods/shop/"), End: []byte("/registry/pods/shop0")}
	maxRevision := s.GetRevision()
	return []storage.EventQuery{
		{MinRevision: 2, MaxRevision: maxRevision, Keys: keys, Descending: true},
		{MinRevision: 2, MaxRevision: maxRevision, Keys: keys, ReadAheadBytes: 1 << 20},
		{MinRevision: 2, MaxRevision: maxRevision, KeyContains: []byte("/shop/")},
	}
}

func TestHistoryOfQuietNamespaceSkipsUnrelatedRecordsAfterRestart(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	for _, query := range s.writeQuietNamespace() {
		require.NoError(t, s.reopenEngine())
		readCounts := countOperations(disk, memfs.OperationRead)
		events, err := formatEvents(s.Engine, query)
		require.NoError(t, err)
		require.Len(t, events, 300)
		require.Less(t, readCounts[".segment"], 4000, "%+v", query)
	}
}

func TestDamagedKeyFilterIsReported(t *testing.T) {
	t.Parallel()
	s := newTestStore(t, vfs.OS{}, t.TempDir())
	queries := s.writeQuietNamespace()
	path := filepath.Join(s.path, "0000000000000001.segment")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	// The footer takes less than 1 KiB.
	clear(content[filterOptions.FileBytes+1024:])
	require.NoError(t, s.Close())
	require.NoError(t, os.WriteFile(path, content, 0o600))
	require.NoError(t, s.reopenEngine())
	for _, query := range queries {
		_, err := formatEvents(s.Engine, query)
		require.ErrorIs(t, err, storage.ErrCorrupt)
	}
}

func TestHistoryOfPrefixWithoutSlashSkipsUnrelatedRecords(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	query := s.writeQuietNamespace()[0]
	query.Keys = kv.Range{Start: []byte("/registry/pods/shop"), End: []byte("/registry/pods/shoq")}
	require.NoError(t, s.reopenEngine())
	readCounts := countOperations(disk, memfs.OperationRead)
	events, err := formatEvents(s.Engine, query)
	require.NoError(t, err)
	require.Len(t, events, 300)
	require.Greater(t, readCounts[".segment"], 4000,
		"the expected failure did not occur: remove the skip, and the known issue")
	t.Skip("expected failure: the key filter has only path components that end with a slash")
}
