package segment_test

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// testStore writes the same seeded events to an engine and to the reference engine.
type testStore struct {
	storage.Engine
	t            *testing.T
	fileSystem   vfs.FS
	path         string
	options      segment.Options
	reference    storage.Engine
	random       *rand.Rand
	baseRevision kv.Revision
}

func newTestStore(t *testing.T, fileSystem vfs.FS, path string) *testStore {
	s := &testStore{t: t, fileSystem: fileSystem, path: path, reference: memory.New(), random: rand.New(rand.NewPCG(1, 2))}
	s.useOptions(smallOptions)
	t.Cleanup(func() { _ = s.Close() })
	return s
}

func (s *testStore) useOptions(options segment.Options) {
	s.options = options
	require.NoError(s.t, s.reopenEngine())
}

func (s *testStore) reopenEngine() error {
	if s.Engine != nil {
		_ = s.Close() // It can fail on a disk that the test has damaged.
	}
	engine, err := s.options.Open(s.fileSystem, s.path)
	if err == nil {
		s.Engine = engine
	}
	return err
}

func formatKey(number int) []byte { return fmt.Appendf(nil, "/registry/pods/default/web-%04d", number) }

// writeEvents publishes eventCount revisions that each create, slightly change or delete one of keyCount keys.
func (s *testStore) writeEvents(eventCount, keyCount int) {
	for range eventCount {
		key := formatKey(s.random.IntN(keyCount))
		previous, err := s.reference.Get(key, s.GetRevision(), true)
		require.NoError(s.t, err)
		var value []byte
		if !previous.Exists() {
			value = fmt.Appendf(nil, "%16x %s %x", 0, bytes.Repeat([]byte("managedFields,"), 30), s.random.Perm(80))
		} else if s.random.IntN(20) > 0 {
			value = fmt.Appendf(nil, "%16x%s", s.random.Uint64(), previous.Value[16:])
		}
		s.writeKey(key, value)
	}
}

// writeKey publishes a revision that puts value, or deletes key if value is nil.
func (s *testStore) writeKey(key, value []byte) {
	revision := s.GetRevision() + 1
	previous, err := s.reference.Get(key, revision-1, true)
	require.NoError(s.t, err)
	event := kv.Event{Previous: previous, Current: kv.KeyValue{Key: key, Value: value, ModRevision: revision}}
	if value != nil {
		event.Current.CreateRevision, event.Current.Version = cmp.Or(previous.CreateRevision, revision), previous.Version+1
	}
	for _, engine := range []storage.Engine{s.Engine, s.reference} {
		require.NoError(s.t, engine.BeginRevision(kv.RevisionHeader{Revision: revision, CommitUnixNanos: int64(revision)}))
		require.NoError(s.t, engine.Append(&event))
		require.NoError(s.t, engine.Publish())
	}
}

func (s *testStore) retainRevisions(revisionCount kv.Revision, erase bool) {
	s.baseRevision = max(s.baseRevision, s.GetRevision()-revisionCount)
	s.SetBaseRevision(s.baseRevision, erase)
	require.NoError(s.t, s.Publish())
}

// finishMaintenance persists a checkpoint and runs Maintain until it has no more work.
func (s *testStore) finishMaintenance() error {
	err := s.Checkpoint([]byte("metadata"))()
	for hasMore := true; hasMore && err == nil; {
		require.NoError(s.t, s.Publish()) // The writer holds replaced files until then.
		hasMore, err = s.Maintain()
	}
	return err
}

func (s *testStore) listSnapshotFiles() []storage.SnapshotFile {
	snapshot, err := s.AcquireSnapshot()
	require.NoError(s.t, err)
	defer snapshot.Release()
	return snapshot.ListFiles()
}

func formatEvents(reader storage.Reader, query storage.EventQuery) (lines []string, err error) {
	err = reader.ScanEvents(query, func(header *kv.RevisionHeader, event *kv.Event) bool {
		lines = append(lines, fmt.Sprint(*header)+formatVersion(&event.Current)+formatVersion(&event.Previous))
		return true
	})
	return lines, err
}

func formatVersion(version *kv.KeyValue) string {
	return fmt.Sprintf("%s=%s %d %d %d;", version.Key, version.Value, version.CreateRevision, version.ModRevision, version.Version)
}

// compareContent returns the engine's error. If there is none, it requires the content of the reference.
func (s *testStore) compareContent() error {
	formatContent := func(reader storage.Reader) ([]string, error) {
		baseRevision := max(s.baseRevision, kv.InitialRevision)
		lines, err := formatEvents(reader, storage.EventQuery{MinRevision: baseRevision + 1, MaxRevision: s.reference.GetRevision(), WithPrevious: true})
		if err != nil {
			return nil, err
		}
		err = reader.ScanKeys(storage.KeyQuery{Revision: baseRevision, WithValues: true}, func(version *kv.KeyValue) bool {
			lines = append(lines, formatVersion(version))
			return true
		})
		return lines, err
	}
	expected, err := formatContent(s.reference)
	require.NoError(s.t, err)
	actual, err := formatContent(s.Engine)
	if err == nil {
		require.Equal(s.t, expected, actual)
	}
	return err
}
