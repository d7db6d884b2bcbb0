package segment_test

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/vfs/memfs"
)

const sharedValueBytes = 8 << 10

// writeSharedValues gives keyCount keys, from firstNumber on, a new value that the active dictionary holds. It returns
// that value, which does not compress without the dictionary.
func (s *testStore) writeSharedValues(firstNumber, keyCount int) []byte {
	value := append(s.generateBytes(sharedValueBytes*3/4), make([]byte, sharedValueBytes/4)...)
	require.NoError(s.t, segment.SetDictionary(s.Engine, value))
	for number := range keyCount {
		s.writeKey(formatKey(firstNumber+number), value)
	}
	return value
}

// writeSharedDeltas leaves groupCount shared values in the expired prefix, each with its own dictionary, and one
// interleaved delta of each key in the window. It returns the keys.
func (s *testStore) writeSharedDeltas(groupCount, keysPerGroup int) (keys [][]byte) {
	var values [][]byte
	for group := range groupCount {
		values = append(values, s.writeSharedValues(group*keysPerGroup, keysPerGroup))
	}
	require.NoError(s.t, segment.SetDictionary(s.Engine, []byte("unrelated value")))
	s.retainRevisions(0, false)
	require.NoError(s.t, s.finishMaintenance())
	for _, number := range s.random.Perm(groupCount * keysPerGroup) {
		keys = append(keys, formatKey(number))
		s.writeKey(formatKey(number), append([]byte("changed"), values[number/keysPerGroup]...))
	}
	segment.SealLogFile(s.Engine)
	require.NoError(s.t, s.finishMaintenance())
	return keys
}

func (s *testStore) getFreeBytes() int64 {
	freeBytes, err := s.fileSystem.GetFreeBytes(s.path)
	require.NoError(s.t, err)
	return freeBytes
}

// finishMaintenanceInReserve requires that no step leaves less than the reserve without the part for a job.
func (s *testStore) finishMaintenanceInReserve() {
	minFreeBytes := int64(math.MaxInt64)
	require.NoError(s.t, s.Checkpoint(nil)())
	for hasMore := true; hasMore; {
		require.NoError(s.t, s.Publish())
		var err error
		hasMore, err = s.Maintain()
		require.NoError(s.t, err)
		minFreeBytes = min(minFreeBytes, s.getFreeBytes())
	}
	require.Greater(s.t, minFreeBytes, int64(smallOptions.FileBytes), "minimum free bytes")
	require.Greater(s.t, s.getFreeBytes(), s.GetStats().ReserveBytes-int64(smallOptions.FileBytes), "final free bytes")
}

func (s *testStore) limitFreeBytes(disk *memfs.FS) {
	disk.SetFreeBytes(s.GetStats().ReserveBytes + 8*int64(smallOptions.FileBytes))
}

func (s *testStore) requireErased() {
	require.Equal(s.t, s.baseRevision, s.GetStats().ErasedRevision)
}

func TestSharedValuesStaySmallAfterDictionaryChange(t *testing.T) {
	t.Parallel()
	for _, erase := range []bool{false, true} {
		t.Run(fmt.Sprintf("erase=%t", erase), func(t *testing.T) {
			disk := memfs.New(1)
			s := newTestStore(t, disk, "/data")
			s.writeSharedDeltas(2, 600)
			s.limitFreeBytes(disk)
			s.retainRevisions(0, erase)
			s.finishMaintenanceInReserve()
			if erase {
				s.requireErased()
			}
			s.requireExpired()
		})
	}
}

func TestErasureOfSharedValuesFinishes(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	const groupCount, keysPerGroup = 8, 300
	s.createKeys(10)
	s.retainRevisions(0, false)
	for group := range groupCount {
		s.writeSharedValues(group*keysPerGroup, keysPerGroup)
	}
	segment.SealLogFile(s.Engine)
	require.NoError(t, s.finishMaintenance())
	s.limitFreeBytes(disk)
	// The first erasure rewrites unexpired files, and the others the expired prefix, in which merges are due.
	for _, revisionCount := range []kv.Revision{groupCount * keysPerGroup, 1, 0} {
		s.retainRevisions(revisionCount, true)
		s.finishMaintenanceInReserve()
		s.requireErased()
	}
	s.requireExpired()
}

func TestMergeDoesNotExpandSharedValues(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	s.writeSharedDeltas(16, 50)
	require.Less(t, s.sumFileBytes(".packed"), 16*50*int64(sharedValueBytes)/10)

	createCounts := countOperations(disk, memfs.OperationCreate)
	s.createKeys(1000)
	require.NoError(t, s.finishMaintenance())
	require.Zero(t, createCounts[".packed"], "repeated merges")
	require.NoError(t, s.compareContent())
}

// No dictionary holds the values of all groups, so the deltas cannot expire until their keys are deleted.
func TestDeletionFreesDiskAfterExpiryDidNotFit(t *testing.T) {
	t.Parallel()
	for _, erase := range []bool{false, true} {
		t.Run(fmt.Sprintf("erase=%t", erase), func(t *testing.T) {
			disk := memfs.New(1)
			s := newTestStore(t, disk, "/data")
			segment.DisableLargeDictionaries(s.Engine)
			keys := s.writeSharedDeltas(30, 100)
			s.limitFreeBytes(disk)
			s.retainRevisions(0, erase)
			s.finishMaintenanceInReserve()
			require.NoError(t, s.compareContent())

			s.deleteKeys(keys)
			segment.SealLogFile(s.Engine)
			s.retainRevisions(0, erase)
			require.NoError(t, s.finishMaintenance())
			if erase {
				s.requireErased()
			}
			s.requireExpired()
			require.Less(t, s.GetStats().DiskBytes, int64(smallOptions.FileBytes))
		})
	}
}

func TestExpiryContinuesWhileErasureDoesNotFit(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	segment.DisableLargeDictionaries(s.Engine)
	s.createKeys(10)
	// This dictionary is larger than any that the erasure can train.
	const valueCount = 30
	values := s.generateBytes(valueCount * sharedValueBytes)
	require.NoError(t, segment.SetDictionary(s.Engine, values))
	for number := range 600 {
		s.writeKey(formatKey(number), values[number%valueCount*sharedValueBytes:][:sharedValueBytes])
	}
	segment.SealLogFile(s.Engine)
	s.retainRevisions(0, false)
	require.NoError(t, s.finishMaintenance())
	s.limitFreeBytes(disk)
	s.retainRevisions(0, true)
	s.finishMaintenanceInReserve()
	eraseRevision := s.baseRevision

	for range 20 {
		for range 100 {
			s.writeKey([]byte("overwritten"), s.generateBytes(1<<10))
		}
		s.retainRevisions(0, false)
		s.finishMaintenanceInReserve()
	}
	require.Less(t, s.GetStats().ErasedRevision, eraseRevision)

	disk.SetFreeBytes(-1)
	require.NoError(t, s.finishMaintenance())
	require.Equal(t, eraseRevision, s.GetStats().ErasedRevision)
	s.requireExpired()
}

func TestExpiryOfManySharedValuesFitsReserve(t *testing.T) {
	t.Parallel()
	// The dictionary of 60 groups gets a sparse index. Expanding the values would take 18 MiB.
	for groupCount, addedFreeBytes := range map[int]int64{30: 0, 60: 3 << 20} {
		for _, erase := range []bool{false, true} {
			t.Run(fmt.Sprintf("groupCount=%d,erase=%t", groupCount, erase), func(t *testing.T) {
				t.Parallel()
				disk := memfs.New(1)
				s := newTestStore(t, disk, "/data")
				s.writeSharedDeltas(groupCount, 3000/groupCount)
				s.limitFreeBytes(disk)
				disk.SetFreeBytes(s.getFreeBytes() + addedFreeBytes)
				s.retainRevisions(0, erase)
				s.finishMaintenanceInReserve()
				if erase {
					s.requireErased()
				}
				s.requireExpired()

				// The next erasure must replace the dictionaries that the first job has trained.
				s.createKeys(1)
				s.retainRevisions(0, true)
				s.finishMaintenanceInReserve()
				s.requireErased()
				require.NoError(t, s.compareContent())
			})
		}
	}
}

func TestErasureNeedsNoSpaceForCopyOfSharedValues(t *testing.T) {
	t.Parallel()
	disk := memfs.New(1)
	s := newTestStore(t, disk, "/data")
	s.writeSharedDeltas(120, 25)
	s.limitFreeBytes(disk)
	s.retainRevisions(0, true)
	s.finishMaintenanceInReserve()
	require.Less(t, s.GetStats().ErasedRevision, s.baseRevision)
	t.Skip("expected failure: an erasure waits if the free space beyond the reserve cannot hold each shared value once")
}

// Trained dictionaries sample shared values, and must not keep one that an erasure discards.
func TestErasureRemovesSharedValuesUnderRandomShortages(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{0, 1, 2, 15} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { t.Parallel(); runRandomShortages(t, seed) })
	}
}

func runRandomShortages(t *testing.T, seed uint64) {
	disk := memfs.New(seed)
	s := newTestStore(t, disk, "/data")
	s.random = rand.New(rand.NewPCG(seed, 0))
	const groupCount, keysPerGroup = 8, 40
	var values [groupCount][]byte
	var discardedValues [][]byte
	for range 30 {
		group := s.random.IntN(groupCount)
		switch action := s.random.IntN(4); {
		case values[group] == nil:
			values[group] = s.writeSharedValues(group*keysPerGroup, keysPerGroup)
		case action == 0:
			for number := range keysPerGroup {
				s.writeKey(formatKey(group*keysPerGroup+number), nil)
			}
			discardedValues, values[group] = append(discardedValues, values[group]), nil
		default:
			for _, number := range s.random.Perm(groupCount * keysPerGroup) {
				if value := values[number/keysPerGroup]; value != nil {
					s.writeKey(formatKey(number), append(s.generateBytes(4), value...))
				}
			}
		}
		require.NoError(t, s.Checkpoint(nil)())
		disk.SetFreeBytes(s.GetStats().ReserveBytes + s.random.Int64N(1<<s.random.IntN(22)))
		revisionCount, erase := kv.Revision(s.random.IntN(3)*s.random.IntN(300)), s.random.IntN(3) == 0
		s.retainRevisions(revisionCount, erase)
		require.NoError(t, s.finishMaintenance())
		disk.SetFreeBytes(-1)
		if !erase || revisionCount > 0 {
			continue
		}
		require.NoError(t, s.finishMaintenance())
		s.requireErased()
		for _, path := range disk.ListFiles() {
			content, err := vfs.ReadFile(disk, path)
			require.NoError(t, err)
			for _, value := range discardedValues {
				require.False(t, bytes.Contains(content, value[100:132]), "%s holds a discarded value", path)
			}
		}
	}
	require.NoError(t, s.reopenEngine())
	require.NoError(t, s.compareContent())
}
