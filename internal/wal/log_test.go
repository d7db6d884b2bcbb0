package wal_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
	"github.com/voskar-cloud/revstore/internal/wal"
)

const directory = "/data/wal"

type manualClock struct {
	now       time.Time
	monotonic time.Duration
}

func (c *manualClock) ReadWall() time.Time          { return c.now }
func (c *manualClock) ReadMonotonic() time.Duration { return c.monotonic }

// fixture is a disk with small log files and a manual clock.
type fixture struct {
	t       testing.TB
	fs      *memfs.FS
	clock   *manualClock
	options wal.Options
}

func newFixture(t testing.TB, seed uint64) *fixture {
	f := &fixture{t: t, fs: memfs.New(seed), clock: &manualClock{now: time.Unix(1e9, 0)}}
	f.fs.SetClock(f.clock)
	f.options = wal.Options{Clock: f.clock, SegmentBytes: 4096, CacheBytes: 1500}
	return f
}

func (f *fixture) openLog() *wal.Log {
	log, err := wal.Open(f.fs, directory, f.options)
	require.NoError(f.t, err)
	return log
}

func (f *fixture) listPaths() (paths []string) {
	names, err := f.fs.List(directory)
	require.NoError(f.t, err)
	for _, name := range names {
		if !strings.HasPrefix(name, "incarnations-") {
			paths = append(paths, directory+"/"+name)
		}
	}
	return paths
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	content, err := vfs.ReadFile(fs, path)
	require.NoError(t, err)
	return content
}

func newEntry(index, term uint64, data []byte) *raftpb.Entry {
	return &raftpb.Entry{Index: &index, Term: &term, Type: new(raftpb.EntryType(index % 3)), Data: data}
}

func getLastIndex(log *wal.Log) uint64 {
	index, _ := log.LastIndex()
	return index
}

// appendGroups syncs groupCount groups of one entry each.
func appendGroups(t testing.TB, log *wal.Log, groupCount int, data []byte) {
	for range groupCount {
		require.NoError(t, log.Append(nil, []*raftpb.Entry{newEntry(getLastIndex(log)+1, 1, data)}))
		require.NoError(t, log.Sync())
		require.NoError(t, log.Maintain())
	}
}

// model is the expected content of a log.
type model struct {
	baseIndex, baseTerm uint64
	entries             []*raftpb.Entry
	term, commit        uint64
}

func (m model) getLastIndex() uint64 { return m.baseIndex + uint64(len(m.entries)) }

// matchesLog allows the log to have dropped entries up to maxBaseIndex.
func (m model) matchesLog(log *wal.Log, maxBaseIndex uint64) bool {
	firstIndex, _ := log.FirstIndex()
	if getLastIndex(log) != m.getLastIndex() || firstIndex <= m.baseIndex || firstIndex > max(m.baseIndex, maxBaseIndex)+1 {
		return false
	}
	dropCount, expectedBaseTerm := firstIndex-1-m.baseIndex, m.baseTerm
	if dropCount > 0 {
		expectedBaseTerm = m.entries[dropCount-1].GetTerm()
	}
	baseTerm, termErr := log.Term(firstIndex - 1)
	entries, err := log.Entries(firstIndex, m.getLastIndex()+1, math.MaxUint64)
	if err != nil || termErr != nil || baseTerm != expectedBaseTerm || len(entries) != len(m.entries[dropCount:]) {
		return false
	}
	for i, expected := range m.entries[dropCount:] {
		if actual := entries[i]; actual.GetIndex() != expected.GetIndex() || actual.GetTerm() != expected.GetTerm() ||
			actual.GetType() != expected.GetType() || !bytes.Equal(actual.GetData(), expected.GetData()) {
			return false
		}
	}
	return log.GetHardState().GetTerm() == m.term && log.GetHardState().GetCommit() == m.commit
}

// workload applies random operations to a log and to its model.
type workload struct {
	random         *rand.Rand
	current        model
	candidates     []model // the states that a crash may leave
	truncatedIndex uint64
}

func (w *workload) runOperation(log *wal.Log) (err error) {
	isSynced := false
	switch choice := w.random.IntN(40); {
	case choice < 18:
		return w.appendEntries(log)
	case choice < 24:
		return log.Maintain()
	case choice < 34:
		w.candidates = append(w.candidates, w.current)
		isSynced, err = true, log.Sync()
	case choice < 38:
		w.candidates = append(w.candidates, w.current)
		w.truncatedIndex = max(w.truncatedIndex, w.current.getLastIndex()-w.random.Uint64N(uint64(min(8, len(w.current.entries)))+1))
		err = log.TruncatePrefix(w.truncatedIndex)
	case choice < 39:
		w.candidates = append(w.candidates, w.current)
		isSynced, err = true, log.Rotate()
	default:
		w.candidates = append(w.candidates, w.current)
		w.current.baseIndex = max(w.current.baseIndex, w.truncatedIndex) + w.random.Uint64N(20)
		w.current.baseTerm, w.current.entries = w.current.term, nil
		w.candidates = append(w.candidates, w.current)
		isSynced, err = true, log.Reset(w.current.baseIndex, w.current.baseTerm)
	}
	if isSynced && err == nil {
		w.candidates = []model{w.current}
	}
	return err
}

func (w *workload) appendEntries(log *wal.Log) error {
	m := &w.current
	if lowest := max(m.baseIndex, w.truncatedIndex); w.random.IntN(4) == 0 && lowest < m.getLastIndex() {
		keptCount := lowest - m.baseIndex + w.random.Uint64N(m.getLastIndex()-lowest)
		m.entries, m.term = m.entries[:keptCount:keptCount], m.term+1
	}
	entryCount := 1 + w.random.IntN(3)
	for range entryCount {
		m.entries = append(m.entries, newEntry(m.getLastIndex()+1, m.term, bytes.Repeat([]byte{byte(w.random.Int())}, w.random.IntN(3)*350)))
	}
	m.commit++
	return log.Append(&raftpb.HardState{Term: new(m.term), Commit: new(m.commit)}, m.entries[len(m.entries)-entryCount:])
}

// runUntilCrash opens the log, checks what it recovered, and runs operations until the scheduled crash.
func (w *workload) runUntilCrash(f *fixture) {
	log, err := wal.Open(f.fs, directory, f.options)
	if f.fs.HasCrashed() {
		return
	}
	require.NoError(f.t, err)
	for i := 0; ; i++ {
		require.Less(f.t, i, len(w.candidates), "the recovered log matches no state since the last sync")
		if w.current = w.candidates[i]; w.current.matchesLog(log, w.truncatedIndex) {
			break
		}
	}
	w.current.entries = append([]*raftpb.Entry(nil), w.current.entries...)
	w.candidates, w.truncatedIndex = []model{w.current}, min(w.truncatedIndex, w.current.getLastIndex())
	for err = w.runOperation(log); !f.fs.HasCrashed(); err = w.runOperation(log) {
		require.NoError(f.t, err)
		require.True(f.t, w.current.matchesLog(log, w.truncatedIndex))
	}
}

func TestCrashAtEveryFileOperation(t *testing.T) {
	for seed := range uint64(8) {
		for mutationCount := range 150 {
			f := newFixture(t, seed*1000+uint64(mutationCount))
			w := &workload{random: rand.New(rand.NewPCG(seed, 0)), candidates: []model{{}}}
			crashRandom := rand.New(rand.NewPCG(seed, uint64(mutationCount)))
			// The later crashes hit recovery itself, and the last one comes too late to prevent its check.
			for _, count := range []int{mutationCount, crashRandom.IntN(10), crashRandom.IntN(40), 30} {
				f.fs.CrashAfter(count)
				w.runUntilCrash(f)
				if crashRandom.IntN(3) == 0 {
					f.fs.SimulateProcessKill()
				} else {
					f.fs.SimulatePowerLoss()
				}
			}
		}
	}
}

func TestReadBoundsAndLimits(t *testing.T) {
	log := newFixture(t, 1).openLog()
	require.NoError(t, log.Reset(10, 1))
	appendGroups(t, log, 40, make([]byte, 275)) // records of 300 bytes

	_, err := log.Entries(10, 12, math.MaxUint64)
	require.Equal(t, raft.ErrCompacted, err)
	_, err = log.Entries(11, 52, math.MaxUint64)
	require.Equal(t, raft.ErrUnavailable, err)
	_, err = log.Term(9)
	require.Equal(t, raft.ErrCompacted, err)
	_, err = log.Term(51)
	require.Equal(t, raft.ErrUnavailable, err)
	for lowIndex := uint64(11); lowIndex < 48; lowIndex++ {
		for maxBytes, expectedCount := range map[uint64]int{0: 1, 899: 2, 900: 3} {
			entries, err := log.Entries(lowIndex, 51, maxBytes)
			require.NoError(t, err)
			require.Len(t, entries, expectedCount)
			require.Equal(t, lowIndex+uint64(expectedCount)-1, entries[expectedCount-1].GetIndex())
		}
	}
	for maxBytes, expectedIndex := range map[int64]uint64{0: 50, 599: 49, 600: 48, 1 << 30: 10} {
		require.Equal(t, expectedIndex, log.GetRetentionIndex(maxBytes))
	}
	require.ErrorContains(t, log.Append(nil, []*raftpb.Entry{newEntry(52, 1, nil)}), "expected 11 to 51")
}

func TestFailedSyncIsPermanentAndRepairedByOpen(t *testing.T) {
	for seed := range uint64(20) {
		f := newFixture(t, seed)
		log := f.openLog()
		require.NoError(t, log.Append(nil, []*raftpb.Entry{newEntry(1, 1, make([]byte, 2000))}))
		f.fs.SetHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationSync {
				return syscall.EIO
			}
			return nil
		})
		require.ErrorIs(t, log.Sync(), syscall.EIO)
		f.fs.SetHook(nil)
		require.ErrorIs(t, log.Sync(), syscall.EIO)
		require.ErrorIs(t, log.Append(nil, nil), syscall.EIO)

		f.fs.SimulateProcessKill()
		require.EqualValues(t, 1, getLastIndex(f.openLog()))
		f.fs.SimulatePowerLoss()
		require.EqualValues(t, 1, getLastIndex(f.openLog()))
	}
}

func TestFullDiskSurfacesFromMaintain(t *testing.T) {
	f := newFixture(t, 1)
	log := f.openLog()
	f.fs.SetFreeBytes(100)
	require.ErrorIs(t, log.Maintain(), syscall.ENOSPC)
	require.ErrorIs(t, log.Rotate(), syscall.ENOSPC)
	require.NoError(t, log.Append(nil, []*raftpb.Entry{newEntry(1, 1, make([]byte, 2000))}))
	require.NoError(t, log.Sync())
	f.fs.SetFreeBytes(-1)
	appendGroups(t, log, 10, make([]byte, 1000))
}

func TestFilesAreRecycledAndPurgedDataIsErased(t *testing.T) {
	secret := bytes.Repeat([]byte("secret"), 50)
	for warmupCount := range 12 {
		f := newFixture(t, 1)
		log := f.openLog()
		createCount := 0
		f.fs.SetHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.OperationCreate {
				createCount++
			}
			return nil
		})
		for range 20 {
			appendGroups(t, log, 10+warmupCount, secret)
			require.NoError(t, log.TruncatePrefix(getLastIndex(log)))
		}
		require.LessOrEqual(t, createCount, 4)
		require.Less(t, log.GetDiskBytes(), 7*f.options.SegmentBytes)

		require.NoError(t, log.Rotate())
		require.NoError(t, log.TruncatePrefix(getLastIndex(log)))
		require.NoError(t, log.Maintain())
		f.fs.SimulatePowerLoss()
		for _, path := range f.listPaths() {
			require.NotContains(t, string(readFile(t, f.fs, path)), "secret")
		}
	}
}

func TestConcurrentReadersAndMaintenance(t *testing.T) {
	log, err := wal.Open(memfs.New(1), directory, wal.Options{SegmentBytes: 4096, CacheBytes: 500})
	require.NoError(t, err)
	formatData := func(index uint64) []byte { return fmt.Appendf(nil, "%200d", index) }
	readEntries := func() error {
		firstIndex, _ := log.FirstIndex()
		entries, err := log.Entries(firstIndex, getLastIndex(log)+1, math.MaxUint64)
		for i, entry := range entries {
			if !bytes.Equal(entry.GetData(), formatData(firstIndex+uint64(i))) {
				return fmt.Errorf("entry %d has data %q", entry.GetIndex(), entry.GetData())
			}
		}
		if err == raft.ErrCompacted { //nolint:errorlint // raft compares it the same way
			return nil
		}
		return err
	}
	var group sync.WaitGroup
	done := make(chan struct{})
	for _, step := range []func() error{log.Maintain, readEntries, readEntries} {
		group.Go(func() {
			for {
				select {
				case <-done:
					return
				default:
					if err := step(); err != nil {
						t.Error(err)
						return
					}
				}
			}
		})
	}
	for index := uint64(1); index <= 2000; index++ {
		require.NoError(t, log.Append(nil, []*raftpb.Entry{newEntry(index, 1, formatData(index))}))
		require.NoError(t, log.Sync())
		require.NoError(t, log.TruncatePrefix(log.GetRetentionIndex(8000)))
		if index%500 == 0 {
			require.NoError(t, log.Rotate())
		}
	}
	close(done)
	group.Wait()
	require.NoError(t, log.Close())
}

// writeTruncatedLog leaves the maximum number of recyclable files.
func writeTruncatedLog(t *testing.T, log *wal.Log) {
	const entryCount = 40
	for index := range uint64(entryCount) {
		require.NoError(t, log.Append(nil, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index + 1), Data: make([]byte, 1800)}}))
		require.NoError(t, log.Sync())
		require.NoError(t, log.Maintain())
	}
	require.NoError(t, log.TruncatePrefix(entryCount))
	require.NoError(t, log.Maintain())
}

func TestFullDiskReleasesRecyclableFiles(t *testing.T) {
	f := newFixture(t, 1)
	log := f.openLog()
	writeTruncatedLog(t, log)
	require.Len(t, f.listPaths(), 6)
	f.fs.SetFreeBytes(0)
	require.NoError(t, log.Maintain())
	require.Len(t, f.listPaths(), 2, "the active file and its successor")
}

// exhaustedFS creates files on a disk that another program fills at that moment.
type exhaustedFS struct{ *memfs.FS }

func (f exhaustedFS) Create(path string) (vfs.File, error) {
	f.SetFreeBytes(0)
	return f.FS.Create(path)
}

func TestPreallocationFailsWithoutWaitingForSpace(t *testing.T) {
	f := newFixture(t, 1)
	require.NoError(t, f.openLog().Close())
	f.options.PreallocationFS = exhaustedFS{f.fs}
	require.ErrorIs(t, f.openLog().Maintain(), syscall.ENOSPC)
	require.Len(t, f.listPaths(), 1)
}

func TestTruncationNeedsNoSpaceAfterPreallocatedFiles(t *testing.T) {
	f := newFixture(t, 1)
	log := f.openLog()
	require.NoError(t, log.Maintain())
	// The first entry seals a file, and the second extends the spare one.
	for index := range uint64(2) {
		require.NoError(t, log.Append(nil, []*raftpb.Entry{{Term: new(uint64(1)), Index: new(index + 1), Data: make([]byte, f.options.SegmentBytes)}}))
		require.NoError(t, log.Sync())
	}
	f.fs.SetFreeBytes(0)
	require.NoError(t, log.TruncatePrefix(1))
}

func TestAppendThatWaitsForSpaceTruncatesLog(t *testing.T) {
	f := newFixture(t, 1)
	var log *wal.Log
	f.options.RetryWhileFull = func(operation func() error) error {
		for range 100 {
			require.ErrorIs(t, operation(), syscall.ENOSPC)
		}
		log.AllowTruncation(getLastIndex(log) - 1)
		return operation()
	}
	log = f.openLog()
	data := make([]byte, f.options.SegmentBytes)
	for range 5 {
		require.NoError(t, log.Maintain())
		appendGroups(t, log, 1, data)
	}
	require.NoError(t, log.Append(nil, []*raftpb.Entry{newEntry(6, 1, data)}))
	f.fs.SetFreeBytes(0)
	require.NoError(t, log.Append(nil, []*raftpb.Entry{newEntry(7, 1, data)}))
	require.NoError(t, log.Close())

	f.fs.SetFreeBytes(-1)
	log = f.openLog()
	entries, err := log.Entries(6, 8, 1<<20)
	require.NoError(t, err)
	require.Len(t, entries, 2)
}
