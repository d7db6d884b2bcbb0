package segment

import (
	"errors"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// Beside its key, a tombstone takes up to tombstoneOverheadBytes, and an entry of the index file indexOverheadBytes.
	tombstoneOverheadBytes = 56
	indexOverheadBytes     = 20
	// A job leaves this fraction of Options.FileBytes free, for the log and for other users of the disk.
	minFreeDivisor = 16
)

// errJobDoesNotFit ends a job before it fills the disk. The owner's file system would wait for space instead of
// failing, and only the removal of the job's outputs could provide it.
var errJobDoesNotFit = errors.New("maintenance job exceeds the free space")

// keyUsage accounts for the files that keys will cause without any further put.
type keyUsage struct {
	// tombstoneBytes bounds the size of the tombstones of all live keys.
	tombstoneBytes int64
	// createdBytes bounds the size of the index entries of all creations after the index file that Open found.
	createdBytes int64
}

func (u *keyUsage) addRecord(kind record.Kind, keyBytes int) {
	switch kind {
	case record.Create:
		u.tombstoneBytes += int64(keyBytes + tombstoneOverheadBytes)
		u.createdBytes += int64(keyBytes + indexOverheadBytes)
	case record.Delete:
		u.tombstoneBytes -= int64(keyBytes + tombstoneOverheadBytes)
	case record.Update, record.EmptyRevision:
	}
}

// measureKeys returns the usage of the index at the checkpoint of m, and the number of its keys that the index file has.
func measureKeys(keys index.Snapshot, m *manifest) (usage keyUsage, indexedCount int64) {
	keys.Scan(kv.Range{}, 0, func(key []byte, head index.Head) bool {
		if head.IsLive {
			usage.tombstoneBytes += int64(len(key) + tombstoneOverheadBytes)
		}
		if head.MembershipRevision > m.Index.Log.Header.Revision {
			usage.createdBytes += int64(len(key) + indexOverheadBytes)
		} else {
			indexedCount++
		}
		return true
	})
	return usage, indexedCount
}

// GetStats implements storage.Engine.
func (e *Engine) GetStats() storage.Stats {
	e.mutex.Lock()
	files, keys, usage, persisted := e.files, e.publishedKeys, e.publishedUsage, e.persisted
	unindexedBytes := usage.createdBytes - e.indexedCreatedBytes
	e.mutex.Unlock()
	var dataBytes, unwrittenBytes, largestBytes, deadBytes int64
	for _, file := range files.files {
		writtenBytes := file.sizeBytes.Load()
		sizeBytes := max(writtenBytes, file.getRecordBytes())
		dataBytes, unwrittenBytes, largestBytes = dataBytes+sizeBytes, unwrittenBytes+sizeBytes-writtenBytes, max(largestBytes, sizeBytes)
	}
	for position := range persisted.Files {
		deadBytes += persisted.Files[position].DeadBytes
	}
	// Each of these files is replaced by writing its successor first.
	replacedBytes := int64(len(persisted.encoded)) + persisted.Index.SizeBytes
	for _, dictionary := range persisted.listDictionaries() {
		replacedBytes += int64(len(dictionary.encoded))
	}
	// A job copies a file and expands some of its deltas, whose bases then remain as dead records.
	jobBytes := largestBytes + min(dataBytes, int64(e.options.FileBytes)) + max(0, dataBytes*lowSpaceDeadPercent/100-deadBytes)
	return storage.Stats{
		DiskBytes: dataBytes + replacedBytes,
		// A new key takes space in the next index file, and in the one that replaces it.
		ReserveBytes: unwrittenBytes + usage.tombstoneBytes + replacedBytes + 2*unindexedBytes + jobBytes,
		LiveKeyCount: keys.GetLiveCount(), ErasedRevision: persisted.ErasedRevision,
	}
}

// diskSpace is the state of the disk when a job is planned.
type diskSpace struct {
	freeBytes int64
	// spareBytes is what can be written before the disk counts as full. It can be negative.
	spareBytes int64
	// obsoleteBytes becomes free when views and snapshots are released.
	obsoleteBytes int64
}

func (e *Engine) measureSpace() (diskSpace, error) {
	freeBytes, err := e.directory.getFreeBytes()
	spareBytes := freeBytes - e.GetStats().ReserveBytes - e.options.MarginBytes
	return diskSpace{freeBytes: freeBytes, spareBytes: spareBytes, obsoleteBytes: e.obsoleteBytes.Load()}, err
}

// mustAwaitRelease reports whether the next job waits for the space of earlier inputs, because it would otherwise take
// the reserve of deletions, or make the disk count as full.
func (s diskSpace) mustAwaitRelease(options Options) bool {
	isAlmostFull := s.spareBytes < 2*int64(options.FileBytes) && s.spareBytes+s.obsoleteBytes >= 0
	return s.obsoleteBytes > 0 && (isAlmostFull || s.spareBytes+options.MarginBytes < 0)
}

func (s diskSpace) isLow(options Options) bool { return s.spareBytes < 4*int64(options.FileBytes) }

// getMaxGrowthBytes returns the size by which the outputs of a job may exceed its first input file.
func (s diskSpace) getMaxGrowthBytes(options Options) int64 {
	return max(s.spareBytes/2, min(int64(options.FileBytes)/2, s.freeBytes/4))
}

// checkSpace returns errJobDoesNotFit unless the pending bytes leave room for the manifest and the log.
func (j *job) checkSpace() error {
	e := j.engine
	freeBytes, err := e.directory.getFreeBytes()
	requiredBytes := int64(len(j.pending) + len(e.persisted.encoded) + e.options.FileBytes/minFreeDivisor)
	if err != nil || freeBytes >= requiredBytes {
		return err
	}
	for _, output := range j.outputs {
		requiredBytes += output.sizeBytes.Load()
	}
	// If other writers took most of the space, a job that is planned for the remainder may fit.
	if requiredBytes > j.space.freeBytes/2 {
		e.maintenance.schedule.shortages[j.kind] = shortage{minFreeBytes: requiredBytes, eraseRevision: j.eraseRevision}
	}
	return errJobDoesNotFit
}
