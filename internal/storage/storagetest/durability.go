package storagetest

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

const (
	maxEraseRounds      = 5
	maxMaintenanceSteps = 100_000
)

// takeCheckpoint sometimes leaves the persist function to a later action, so that writes happen in between.
func (m *machine) takeCheckpoint(t *rapid.T) error {
	if err := m.captureCheckpoint(t); err != nil || m.random.IntN(2) == 0 {
		return err
	}
	return m.persistCheckpoint(t)
}

func (m *machine) captureCheckpoint(t *rapid.T) error {
	if err := m.persistCheckpoint(t); err != nil {
		return err
	}
	// Unlike a cluster, this alternates between the formats, so that each is loaded and written after the other.
	m.engine.SetClusterVersion([]clusterversion.Version{clusterversion.Previous, clusterversion.Max}[m.random.IntN(2)])
	m.captured = m.current
	m.captured.metadata = []byte(m.generateName("checkpoint"))
	m.persist = m.engine.Checkpoint(m.captured.metadata)
	return nil
}

func (m *machine) persistCheckpoint(*rapid.T) error {
	if m.persist == nil {
		return nil
	}
	m.isPersisting = true
	if err := m.persist(); err != nil {
		return err
	}
	m.persisted, m.persist, m.isPersisting = m.captured, nil, false
	return nil
}

func (m *machine) closeEngine() error {
	engine := m.engine
	if m.engine, m.persist = nil, nil; engine == nil {
		return nil
	}
	return engine.Close()
}

// openEngine expects the last persisted checkpoint, or the one that a crash interrupted. From then on it expects that
// same checkpoint: the caller may already have discarded the log before it.
func (m *machine) openEngine(t *rapid.T) error {
	engine, err := m.open(m.fileSystem, m.directory)
	if err != nil {
		return err
	}
	if m.isPersisting && bytes.Equal(engine.GetMetadata(), m.captured.metadata) {
		m.persisted = m.captured
	}
	m.engine, m.model, m.current, m.isPersisting = engine, m.persisted.buildModel(t), m.persisted, false
	require.Equal(t, m.persisted.metadata, engine.GetMetadata())
	return m.compareEverything(t)
}

func (m *machine) restartEngine(t *rapid.T) error {
	if err := m.closeEngine(); err != nil {
		return err
	}
	return m.openEngine(t)
}

func (m *machine) scheduleCrash(t *rapid.T) error {
	m.disk.CrashAfter(rapid.IntRange(0, 30).Draw(t, "mutationCount"))
	return nil
}

func (m *machine) crashEngine(t *rapid.T) error {
	m.disk.CrashAfter(0)
	m.releasePins()
	_ = m.closeEngine() // The disk refuses every write.
	if rapid.Bool().Draw(t, "isProcessKill") {
		m.disk.SimulateProcessKill()
	} else {
		m.disk.SimulatePowerLoss()
	}
	if m.random.IntN(4) == 0 {
		m.disk.CrashAfter(m.random.IntN(10))
	}
	return m.openEngine(t)
}

func (m *machine) holdSnapshot(t *rapid.T) error {
	if m.persisted.metadata == nil {
		t.Skip("no checkpoint is persisted")
	}
	snapshot, err := m.engine.AcquireSnapshot()
	if err != nil {
		return err
	}
	m.snapshots = append(m.snapshots, heldSnapshot{snapshot, m.persisted})
	require.Equal(t, m.persisted.metadata, snapshot.GetMetadata())
	return nil
}

// installSnapshot continues on a copy of the oldest held snapshot and removes the previous directory. Views and the
// other snapshots stay held.
func (m *machine) installSnapshot(t *rapid.T) error {
	if len(m.snapshots) == 0 {
		if err := m.holdSnapshot(t); err != nil {
			return err
		}
	}
	held, previousDirectory := m.snapshots[0], m.directory
	directory := filepath.Join(m.root, m.generateName("storage"))
	if err := errors.Join(m.copySnapshot(t, held, directory), m.closeEngine()); err != nil {
		return err
	}
	held.Release()
	m.snapshots, m.directory, m.persisted = m.snapshots[1:], directory, held.state
	if err := m.fileSystem.Remove(previousDirectory); err != nil {
		return err
	}
	return m.openEngine(t)
}

func (m *machine) copySnapshot(t *rapid.T, snapshot storage.Snapshot, directory string) error {
	if err := m.fileSystem.MakeDirectory(directory); err != nil {
		return err
	}
	for _, entry := range snapshot.ListFiles() {
		require.Regexp(t, `^[\w-][\w.-]*$`, entry.Name)
		reader, err := snapshot.GetReader(entry.Name)
		if err != nil {
			return err
		}
		file, err := m.fileSystem.Create(filepath.Join(directory, entry.Name))
		if err != nil {
			return err
		}
		_, err = io.CopyN(io.NewOffsetWriter(file, 0), io.NewSectionReader(reader, 0, entry.SizeBytes), entry.SizeBytes)
		if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	return m.fileSystem.SyncDirectory(directory)
}

// checkErasure completes a pending or new erasure, and searches the files for the values that it discarded.
func (m *machine) checkErasure(t *rapid.T) error {
	m.releasePins()
	if rapid.Bool().Draw(t, "isNewErasure") {
		m.advanceBase(t, true)
	}
	if err := m.engine.Publish(); err != nil {
		return err
	}
	for round := 0; m.engine.GetStats().ErasedRevision < m.current.eraseRevision; round++ {
		require.Less(t, round, maxEraseRounds, "erasure at revision %d does not finish", m.current.eraseRevision)
		err := m.captureCheckpoint(t)
		if err == nil {
			err = m.persistCheckpoint(t)
		}
		for stepCount, hasMore := 0, true; hasMore && err == nil; stepCount++ {
			require.Less(t, stepCount, maxMaintenanceSteps, "Maintain always reports more work")
			require.NoError(t, m.engine.Publish()) // The writer holds replaced files until then.
			hasMore, err = m.engine.Maintain()
		}
		if err != nil {
			return err
		}
	}
	return m.checkTokensAreAbsent(t, m.current.listErasedTokens())
}

func (s modelState) listErasedTokens() map[[tokenBytes]byte]kv.Revision {
	tokens, currentVersions := map[[tokenBytes]byte]kv.Revision{}, map[string]kv.KeyValue{}
	for _, change := range s.changes {
		if change.Revision > s.eraseRevision {
			break
		}
		for _, event := range change.Events {
			if previous := currentVersions[string(event.Current.Key)]; len(previous.Value) >= tokenBytes {
				tokens[[tokenBytes]byte(previous.Value)] = previous.ModRevision
			}
			currentVersions[string(event.Current.Key)] = event.Current
		}
	}
	return tokens
}

func (m *machine) checkTokensAreAbsent(t *rapid.T, tokens map[[tokenBytes]byte]kv.Revision) error {
	names, err := m.fileSystem.List(m.directory)
	if err != nil || len(tokens) == 0 {
		return err
	}
	for _, name := range names {
		content, err := vfs.ReadFile(m.fileSystem, filepath.Join(m.directory, name))
		if err != nil {
			return err
		}
		for ; len(content) >= tokenBytes; content = content[1:] {
			if revision, found := tokens[[tokenBytes]byte(content)]; found {
				t.Fatalf("file %s holds a value of revision %d after erasure at revision %d", name, revision, m.current.eraseRevision)
			}
		}
	}
	return nil
}
