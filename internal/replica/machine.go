package replica

import (
	"errors"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/voskar-cloud/revstore/internal/consensus"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/snapshot"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/watch"
)

const (
	// hashSampleInterval is measured in the log's elapsed time, so that all members sample at the same entries.
	hashSampleInterval = time.Second
	maxHashSampleCount = 8
	// stagingRetention is the time for which the files of an interrupted transfer are kept for its resumption.
	stagingRetention = time.Minute
)

// hashSample is the state hash just before the entry at Index.
type hashSample struct {
	Index uint64 `json:"index"`
	Hash  uint64 `json:"hash"`
}

// machine implements consensus.StateMachine with a store and its engine.
type machine struct {
	config    Config
	directory directory
	store     *mvcc.Store
	hasLeader func() bool
	// listFollowerIDs returns the other members that run, except for the leader.
	listFollowerIDs func() []uint64
	// isStateDropped reports that the last run has ended with dropState.
	isStateDropped bool
	// lastElapsed is the elapsed time of the last batch, or negative if none was applied since the state was loaded.
	lastElapsed time.Duration
	// isCold is the result of engine.IsCold after the last Apply.
	isCold atomic.Bool

	// mutex guards the samples, and engine against InstallSnapshot and close. engine is nil after close.
	mutex       sync.Mutex
	engine      storage.Engine
	hashSamples []hashSample
	// currentSample follows the last applied entry, so that idle members have a sample in common.
	currentSample hashSample

	// stagingMutex guards the staging directory and stagingExpiry, which is zero while the directory is absent.
	stagingMutex  sync.Mutex
	stagingExpiry time.Duration
	fetchStall    snapshot.StallMeter
	fetchLimiter  *rate.Limiter
	// fetchedMetadata belongs to the checkpoint that FetchSnapshot is transferring, and is otherwise nil.
	fetchedMetadata atomic.Pointer[[]byte]
	// shortageExpiry is the monotonic time until which hasSnapshotShortage is true.
	shortageExpiry atomic.Int64
}

// openMachine also returns the consensus state of the engine's checkpoint.
func openMachine(config Config, dataDirectory directory, hub *watch.Hub) (*machine, []byte, error) {
	m := &machine{config: config, directory: dataDirectory, stagingExpiry: config.Clock.ReadMonotonic() + stagingRetention}
	m.fetchLimiter = snapshot.NewRateLimiter()
	if err := snapshot.Recover(m.directory.fileSystem, m.directory.getStagingPath(), m.directory.getEnginePath()); err != nil {
		return nil, nil, err
	}
	var err error
	if m.isStateDropped, err = m.directory.removeDroppedDirectory(); err != nil {
		return nil, nil, err
	}
	metadata, err := m.openEngine()
	if err == nil {
		m.store, err = mvcc.Open(m.engine, metadata.StoreState, hub)
	}
	if err != nil {
		return nil, nil, errors.Join(err, m.close())
	}
	m.store.SetMemoryBudget(config.Memory)
	hub.SetSource(m.store)
	return m, metadata.ConsensusState, nil
}

func (m *machine) openEngine() (Metadata, error) {
	engine, err := m.config.OpenEngine(m.directory.fileSystem, m.directory.getEnginePath())
	if err != nil {
		return Metadata{}, err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The samples of a state that a snapshot replaces can be those of given-up entries.
	m.engine, m.lastElapsed, m.hashSamples, m.currentSample = engine, -1, nil, hashSample{}
	return decodeMetadata(engine.GetMetadata())
}

func (m *machine) closeEngine() error {
	m.mutex.Lock()
	engine := m.engine
	m.engine = nil
	m.mutex.Unlock()
	if engine == nil {
		return nil
	}
	return engine.Close()
}

func (m *machine) close() error {
	if m.store != nil {
		m.store.Close()
	}
	return m.closeEngine()
}

// dropState removes the engine's files, so that the member reopens as an empty one.
func (m *machine) dropState() error {
	if err := m.closeEngine(); err != nil {
		return err
	}
	// After a crash, a partly removed directory would count as damaged. openMachine removes the renamed one.
	fileSystem, droppedPath := m.directory.fileSystem, m.directory.getDroppedPath()
	if err := fileSystem.Rename(m.directory.getEnginePath(), droppedPath); err != nil {
		return err
	}
	return fileSystem.SyncDirectory(filepath.Dir(droppedPath))
}

func (m *machine) Apply(batches []consensus.Batch) ([]any, error) {
	var values []any
	run := make([]mvcc.Batch, 0, len(batches))
	applyRun := func() error {
		results, err := m.store.Apply(run)
		for index := range results {
			for position := 0; run[index].NeedsResults && position < len(results[index]); position++ {
				values = append(values, &results[index][position])
			}
		}
		run = run[:0]
		return err
	}
	for position, batch := range batches {
		// While the elapsed time is paused, currentSample alone is outdated before a delayed report arrives.
		isPaused := batch.Elapsed == m.lastElapsed && len(batch.Commands) == 0 && (position == 0 || batches[position-1].Index != batch.Index)
		if isPaused || m.lastElapsed >= 0 && batch.Elapsed/hashSampleInterval != m.lastElapsed/hashSampleInterval {
			if err := applyRun(); err != nil {
				return nil, err
			}
			m.addHashSample(hashSample{Index: batch.Index, Hash: m.store.GetHash()})
		}
		m.lastElapsed = batch.Elapsed
		prepared, _ := batch.Prepared.(*mvcc.PreparedCommands)
		run = append(run, mvcc.Batch{
			Index:        batch.Index,
			UnixNanos:    batch.UnixNanos,
			Elapsed:      batch.Elapsed,
			Commands:     batch.Commands,
			NeedsResults: batch.IsLocal,
			FollowsLoss:  batch.FollowsLoss,
			Prepared:     prepared,

			IsProvisional: batch.IsProvisional,
		})
	}
	err := applyRun()
	m.isCold.Store(m.engine.IsCold())
	if err == nil && len(batches) > 0 {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.currentSample = hashSample{Index: batches[len(batches)-1].Index + 1, Hash: m.store.GetHash()}
	}
	return values, err
}

func (m *machine) PrepareCommands(commands [][]byte, maxBytes int) any {
	return m.store.PrepareCommands(commands, maxBytes)
}

var _ consensus.ColdStateReporter = (*machine)(nil)

func (m *machine) IsStateCold() bool { return m.isCold.Load() }

func (*machine) IsUrgentCommand(command []byte) bool { return mvcc.IsUrgentCommand(command) }

func (m *machine) GetRevision() int64 { return int64(m.store.GetRevision()) }

func (*machine) EncodeJumpNotice(revision int64) []byte {
	return mvcc.EncodeCommitNotice(kv.Revision(revision))
}

func (m *machine) addHashSample(sample hashSample) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.hashSamples = append(m.hashSamples[max(0, len(m.hashSamples)+1-maxHashSampleCount):], sample)
}

// listHashSamples returns at most one sample for each index, because receivers count the samples as votes.
func (m *machine) listHashSamples() []hashSample {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	samples := slices.Clone(m.hashSamples)
	if m.currentSample.Index != 0 && !slices.ContainsFunc(samples, func(sample hashSample) bool { return sample.Index == m.currentSample.Index }) {
		samples = append(samples, m.currentSample)
	}
	return samples
}

func (m *machine) Checkpoint(state []byte) func() error {
	persist, appendStoreState := m.engine.CaptureCheckpoint(), m.store.CaptureState()
	// The store's state is the last field of the encoding.
	return func() error { return persist(appendStoreState(Metadata{ConsensusState: state}.Encode())) }
}

func (m *machine) Maintain() (bool, error) {
	if err := m.removeExpiredStaging(); err != nil {
		return false, err
	}
	hasMore, err := m.engine.Maintain()
	if isDamage(err) && !m.hasLeader() {
		return false, nil // No repair is possible, and this may be the last copy. A later call fails again.
	}
	return hasMore, err
}

func (m *machine) removeExpiredStaging() error {
	if !m.stagingMutex.TryLock() {
		return nil
	}
	defer m.stagingMutex.Unlock()
	if m.stagingExpiry == 0 || m.config.Clock.ReadMonotonic() < m.stagingExpiry {
		return nil
	}
	m.stagingExpiry = 0
	return m.directory.fileSystem.Remove(m.directory.getStagingPath())
}

func (m *machine) getStats() storage.Stats {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.engine == nil {
		return storage.Stats{}
	}
	return m.engine.GetStats()
}

func (m *machine) acquireSnapshot() (storage.Snapshot, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.engine == nil {
		return nil, errors.New("acquire snapshot: the storage engine is closed")
	}
	return m.engine.AcquireSnapshot()
}

func (m *machine) InstallSnapshot(isProvisional bool) error {
	if err := m.closeEngine(); err != nil {
		return err
	}
	if err := snapshot.Activate(m.directory.fileSystem, m.directory.getStagingPath(), m.directory.getEnginePath()); err != nil {
		return err
	}
	metadata, err := m.openEngine()
	if err != nil {
		return err
	}
	if isProvisional {
		return m.store.ResetProvisionally(m.engine, metadata.StoreState)
	}
	return m.store.Reset(m.engine, metadata.StoreState)
}
