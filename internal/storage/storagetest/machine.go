package storagetest

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

// Config describes the engine under test.
type Config struct {
	// Open should use small files and caches, so that a few hundred kilobytes exercise every code path.
	Open storage.OpenFunc
	// InjectsCrashes runs the engine on memfs, where it must survive a crash at any file operation. Otherwise it runs on
	// the real file system.
	InjectsCrashes bool
	// EncryptsValues makes nearly all values incompressible.
	EncryptsValues bool
}

// Run tests the engine against the reference engine, and under concurrent use.
func Run(t *testing.T, config Config) {
	t.Run("MatchesReference", func(t *testing.T) {
		rapid.Check(t, func(t *rapid.T) {
			m := newMachine(t, config)
			t.Repeat(m.listActions())
			m.guardAction(m.compareEverything)(t)
		})
	})
	t.Run("ConcurrentViews", func(t *testing.T) { checkConcurrentViews(t, config.Open) })
}

// modelState is everything that a checkpoint captures.
type modelState struct {
	changes       []kv.Change
	baseRevision  kv.Revision
	eraseRevision kv.Revision
	metadata      []byte
}

func (s modelState) buildModel(t *rapid.T) storage.Engine {
	model := memory.New()
	for _, change := range s.changes {
		require.NoError(t, model.BeginRevision(change.RevisionHeader))
		for index := range change.Events {
			require.NoError(t, model.Append(&change.Events[index]))
		}
	}
	require.NoError(t, model.Publish())
	return model
}

type heldView struct {
	readerPair
	release func()
}

type heldSnapshot struct {
	storage.Snapshot
	state modelState
}

// machine applies the same random actions to an engine and to the reference.
type machine struct {
	open          storage.OpenFunc
	fileSystem    vfs.FS
	disk          *memfs.FS // nil on the real file system
	root          string
	directory     string
	random        *rand.Rand
	nameCount     int
	generateValue valueGenerator

	engine, model      storage.Engine
	current, persisted modelState
	// captured is a checkpoint whose persist function has not returned. isPersisting means that it was called.
	captured     modelState
	persist      func() error
	isPersisting bool

	views     []heldView
	snapshots []heldSnapshot
}

func newMachine(t *rapid.T, config Config) *machine {
	seed := rapid.Uint64().Draw(t, "seed")
	m := &machine{open: config.Open, fileSystem: vfs.OS{}, root: "/data", random: rand.New(rand.NewPCG(seed, 0)), model: memory.New()}
	if m.generateValue = generateValue; config.EncryptsValues {
		m.generateValue = generateEncryptedValue
	}
	var err error
	if config.InjectsCrashes {
		m.disk = memfs.New(seed)
		m.fileSystem = m.disk
	} else {
		m.root, err = os.MkdirTemp("", "storagetest")
		require.NoError(t, err)
	}
	t.Cleanup(func() {
		m.releasePins()
		_ = m.closeEngine() // A scheduled crash may still fail it.
		_ = m.fileSystem.Remove(m.root)
	})
	m.directory = filepath.Join(m.root, "storage")
	m.engine, err = m.open(m.fileSystem, m.directory)
	require.NoError(t, err)
	return m
}

func (m *machine) listActions() map[string]func(*rapid.T) {
	actions := map[string]func(*rapid.T){}
	// rapid picks uniformly among names, so a weight is a number of aliases.
	addAction := func(name string, weight int, action func(*rapid.T) error) {
		for alias := range weight {
			actions[fmt.Sprint(name, alias)] = m.guardAction(action)
		}
	}
	addAction("append", 5, m.appendBatch)
	addAction("checkpoint", 3, m.takeCheckpoint)
	addAction("persist", 1, m.persistCheckpoint)
	addAction("maintain", 2, m.runMaintenance)
	addAction("erase", 1, m.checkErasure)
	addAction("holdView", 1, m.holdView)
	addAction("readViews", 2, m.readViews)
	addAction("compare", 1, m.compareEverything)
	addAction("holdSnapshot", 1, m.holdSnapshot)
	addAction("installSnapshot", 1, m.installSnapshot)
	addAction("reopen", 1, m.restartEngine)
	if m.disk != nil {
		addAction("scheduleCrash", 1, m.scheduleCrash)
		addAction("crash", 1, m.crashEngine)
	}
	return actions
}

// guardAction accepts an error only after an injected crash, and recovers from that crash.
func (m *machine) guardAction(action func(*rapid.T) error) func(*rapid.T) {
	return func(t *rapid.T) {
		err := action(t)
		for m.disk != nil && m.disk.HasCrashed() {
			err = m.crashEngine(t)
		}
		require.NoError(t, err)
	}
}

func (m *machine) generateName(prefix string) string {
	m.nameCount++
	return fmt.Sprint(prefix, m.nameCount)
}

// appendBatch appends and publishes revisions in one of four shapes: a few keys, a range deletion and a few keys,
// one hot key, or many keys at once.
func (m *machine) appendBatch(t *rapid.T) error {
	keys := rapid.SliceOfNDistinct(newKeyGenerator(), 0, 6, func(key []byte) string { return string(key) }).Draw(t, "keys")
	revisionCount, deletePercent := rapid.IntRange(1, 4).Draw(t, "revisionCount"), 25
	viewBefore := readerPair{expected: m.model.AcquireView(), baseRevision: m.current.baseRevision}
	switch rapid.IntRange(0, 7).Draw(t, "shape") {
	case 5:
		if err := m.deleteWhileScanning(t); err != nil {
			return err
		}
	case 6:
		keys, revisionCount, deletePercent = keys[:min(1, len(keys))], 10*revisionCount, 2
	case 7:
		keys, revisionCount, deletePercent = nil, 1, m.random.IntN(101)
		for _, number := range m.random.Perm(numberedKeyCount)[:m.random.IntN(numberedKeyCount/2)] {
			keys = append(keys, formatNumberedKey(number))
		}
	}
	predictedValues := m.prefetchKeys(t, keys[:m.random.IntN(len(keys)+1)])
	for range revisionCount {
		if err := m.appendRevision(t, keys, predictedValues, deletePercent); err != nil {
			return err
		}
	}
	view := m.engine.AcquireView()
	defer view.Release()
	viewBefore.actual = view
	if err := viewBefore.compareRandomReads(t); err != nil {
		return err
	}
	if rapid.Bool().Draw(t, "advanceBase") {
		m.advanceBase(t, m.random.IntN(4) == 0)
	}
	return errors.Join(m.engine.Publish(), m.model.Publish())
}

// prefetchKeys announces keys, and returns the values that it predicted for them.
func (m *machine) prefetchKeys(t *rapid.T, keys [][]byte) (predictedValues [][]byte) {
	query := storage.PrefetchQuery{Keys: keys, WithValues: m.random.IntN(4) > 0}
	if query.WithValues && m.random.IntN(4) > 0 {
		for _, key := range keys {
			current, err := m.model.Get(key, m.model.GetRevision(), true)
			require.NoError(t, err)
			predictedValues = append(predictedValues, m.generateValue(m.random, current.Value))
		}
		query.PredictPut = func(index int, _ *kv.KeyValue) (value, valueDelta []byte) { return predictedValues[index], nil }
	}
	m.engine.Prefetch(query)
	return predictedValues
}

// deleteWhileScanning appends a revision that deletes most keys of a range from the writer's own scan.
func (m *machine) deleteWhileScanning(t *rapid.T) error {
	query := storage.KeyQuery{Keys: drawRange(t), Revision: m.engine.GetRevision(), WithValues: m.random.IntN(2) == 0}
	expectedCount, err := m.model.Count(query.Keys, query.Revision)
	require.NoError(t, err)
	change, appendErr := m.beginRevision(t)
	if appendErr != nil {
		return appendErr
	}
	var visitedCount int64
	err = m.engine.ScanKeys(query, func(version *kv.KeyValue) bool {
		visitedCount++
		previous, err := m.model.Get(version.Key, query.Revision, true)
		require.NoError(t, err)
		require.Equal(t, formatRequestedFields(previous, query.WithValues), formatRequestedFields(*version, query.WithValues))
		if m.random.IntN(10) > 0 {
			event := buildDeleteEvent(change.Revision, previous)
			change.Events = append(change.Events, event)
			appendErr = errors.Join(m.model.Append(&event), m.engine.Append(&event))
		}
		return appendErr == nil
	})
	if err := errors.Join(err, appendErr); err != nil {
		return err
	}
	require.Equal(t, expectedCount, visitedCount)
	m.current.changes = append(slices.Clip(m.current.changes), change)
	return nil
}

func (m *machine) beginRevision(t *rapid.T) (kv.Change, error) {
	header, err := m.model.GetHeader(m.model.GetRevision())
	require.NoError(t, err)
	header.Revision++
	header.CommitUnixNanos += m.random.Int64N(3) * 1e15
	if header.RestoredFrom = 0; m.random.IntN(20) == 0 {
		header.RestoredFrom = header.Revision - 1
		header.Revision += kv.Revision(m.random.Int64N(1 << m.random.IntN(53)))
	}
	return kv.Change{RevisionHeader: header}, errors.Join(m.engine.BeginRevision(header), m.model.BeginRevision(header))
}

// appendRevision appends an event for each key. It consumes most of predictedValues.
func (m *machine) appendRevision(t *rapid.T, keys, predictedValues [][]byte, deletePercent int) error {
	change, err := m.beginRevision(t)
	if err != nil {
		return err
	}
	header, writers := change.RevisionHeader, readerPair{m.engine, m.model, m.current.baseRevision}
	for index, key := range keys {
		previous, err := m.model.Get(key, header.Revision, true)
		require.NoError(t, err)
		event := m.generateValue.generateEvent(m.random, key, header.Revision, previous, deletePercent)
		if index < len(predictedValues) && predictedValues[index] != nil && !event.IsDelete() && m.random.IntN(4) > 0 {
			event.Current.Value, predictedValues[index] = predictedValues[index], nil
		}
		change.Events = append(change.Events, event)
		if m.random.IntN(2) == 0 {
			err = writers.compareReads(t, newGetRead(key, header.Revision, true))
		}
		if err := errors.Join(err, m.model.Append(&event), m.engine.Append(&event)); err != nil {
			return err
		}
		if m.random.IntN(2*len(keys)) == 0 {
			if err := writers.compareRandomReads(t); err != nil {
				return err
			}
		}
	}
	m.current.changes = append(slices.Clip(m.current.changes), change)
	return nil
}

func (m *machine) advanceBase(t *rapid.T, erase bool) {
	m.current.baseRevision = drawRevision(t, m.current.baseRevision, m.model.GetRevision())
	if erase {
		m.current.eraseRevision = m.current.baseRevision
	}
	m.engine.SetBaseRevision(m.current.baseRevision, erase)
}

func (m *machine) runMaintenance(t *rapid.T) (err error) {
	hasMore := true
	for stepCount := rapid.IntRange(1, 50).Draw(t, "stepCount"); stepCount > 0 && hasMore && err == nil; stepCount-- {
		hasMore, err = m.engine.Maintain()
	}
	return err
}

func (m *machine) holdView(*rapid.T) error {
	if len(m.views) == 3 {
		m.views[0].release()
		m.views = m.views[1:]
	}
	view := m.engine.AcquireView()
	m.views = append(m.views, heldView{readerPair{view, m.model.AcquireView(), m.current.baseRevision}, view.Release})
	return nil
}

func (m *machine) readViews(t *rapid.T) error {
	view := m.engine.AcquireView()
	defer view.Release()
	err := readerPair{view, m.model, m.current.baseRevision}.compareRandomReads(t)
	for _, held := range m.views {
		err = errors.Join(err, held.compareRandomReads(t))
	}
	return err
}

func (m *machine) compareEverything(t *rapid.T) error {
	err := compareEngines(t, m.engine, m.model, m.current.baseRevision)
	for _, held := range m.views {
		err = errors.Join(err, held.compareContent(t))
	}
	return err
}

func (m *machine) releasePins() {
	for _, held := range m.views {
		held.release()
	}
	for _, held := range m.snapshots {
		held.Release()
	}
	m.views, m.snapshots = nil, nil
}
