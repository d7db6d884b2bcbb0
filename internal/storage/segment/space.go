package segment

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment/index"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

const (
	// Beside its key, a tombstone takes up to tombstoneOverheadBytes, and an entry of the index file indexOverheadBytes.
	tombstoneOverheadBytes = 56
	indexOverheadBytes     = 24
	// The lease of a key takes up to indexedLeaseBytes in the index file.
	indexedLeaseBytes = 16
	// A job leaves this fraction of Options.FileBytes free, for the log and for other users of the disk.
	minFreeDivisor = 16
	// Of the Options.FileBytes that the reserve holds for a job's expansions, this fraction can stay in use after it.
	jobGrowthDivisor = 4
	// Space is low if fewer than lowSpaceFileCount log files fit before the disk can count as full.
	lowSpaceFileCount = 4
)

// errJobDoesNotFit ends a job before it fills the disk. The owner's file system would wait for space instead of
// failing, and only the removal of the job's outputs could provide it.
var errJobDoesNotFit = errors.New("maintenance job exceeds the free space")

// errJobGrowsTooMuch ends a job whose records, encoded again, would take the reserve.
var errJobGrowsTooMuch = fmt.Errorf("%w without the reserve", errJobDoesNotFit)

// keyUsage accounts for the files that keys will cause without any further put.
type keyUsage struct {
	// tombstoneBytes bounds the size of the tombstones of all live keys.
	tombstoneBytes int64
	// createdBytes bounds the size of the index entries of all creations after the index file that Open found.
	createdBytes int64
}

func (u *keyUsage) addRecord(added *record.Record, keyBytes int) {
	switch added.Kind {
	case record.Create:
		u.tombstoneBytes += int64(keyBytes + tombstoneOverheadBytes)
		u.createdBytes += getMaxEntryBytes(keyBytes, added.Lease != 0)
	case record.Delete:
		u.tombstoneBytes -= int64(keyBytes + tombstoneOverheadBytes)
	case record.Update, record.EmptyRevision:
	}
}

// getMaxEntryBytes bounds the size of a key in the index file.
func getMaxEntryBytes(keyBytes int, hasLease bool) int64 {
	if hasLease {
		return int64(keyBytes + indexOverheadBytes + indexedLeaseBytes)
	}
	return int64(keyBytes + indexOverheadBytes)
}

// loadedKeys describes the keys that Open has loaded.
type loadedKeys struct {
	usage keyUsage
	// indexedCount is the number of those that were not created or deleted after the index file.
	indexedCount int64
}

func (k *loadedKeys) addKey(keyBytes int, head index.Head, indexRevision kv.Revision) {
	if head.IsLive {
		k.usage.tombstoneBytes += int64(keyBytes + tombstoneOverheadBytes)
	}
	if head.MembershipRevision > indexRevision {
		k.usage.createdBytes += getMaxEntryBytes(keyBytes, head.HasLease)
	} else {
		k.indexedCount++
	}
}

// GetStats implements storage.Engine.
func (e *Engine) GetStats() storage.Stats {
	e.mutex.Lock()
	files, keys, usage, persisted := e.files, e.publishedKeys, e.publishedUsage, e.persisted
	unindexedBytes, fileBytes := usage.createdBytes-e.indexedCreatedBytes, int64(e.options.FileBytes)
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
	replacedBytes := persisted.getSizeBytes() + persisted.Index.SizeBytes
	for _, dictionary := range persisted.listDictionaries() {
		replacedBytes += int64(len(dictionary.encoded))
	}
	// A job copies a file and expands some of its deltas, whose bases then remain as dead records.
	jobBytes := min(dataBytes, largestBytes+fileBytes) + max(0, dataBytes*lowSpaceDeadPercent/100-deadBytes)
	return storage.Stats{
		PauseCount: e.maintenance.pacer.pauseCount.Load(), CheckpointBytes: persisted.getSizeBytes(),
		DiskBytes: dataBytes + replacedBytes, ObsoleteBytes: e.obsoleteBytes.Load(),
		// A new key takes space in the next index file, and in the one that replaces it.
		ReserveBytes: unwrittenBytes + usage.tombstoneBytes + replacedBytes + 2*unindexedBytes + jobBytes,
		LiveKeyCount: keys.GetLiveCount(), IndexBytes: keys.GetMemoryBytes(), ErasedRevision: persisted.ErasedRevision,
	}
}

// SetQuota implements storage.Engine.
func (e *Engine) SetQuota(quotaBytes int64) { e.quotaBytes.Store(quotaBytes) }

// SetOutOfSpace implements storage.Engine.
func (e *Engine) SetOutOfSpace(isOutOfSpace bool) { e.isOutOfSpace.Store(isOutOfSpace) }

// diskSpace is the state of the disk when a job is planned.
type diskSpace struct {
	freeBytes int64
	// spareBytes is what can be written before the disk can count as full. It can be negative.
	spareBytes int64
	// obsoleteBytes becomes free when views and snapshots are released.
	obsoleteBytes int64
	// quotaSpareBytes is what can be written before the quota is reached. It can be negative.
	quotaSpareBytes int64
	// isQuotaExhausted reports that puts are refused, and that the quota may be the reason.
	isQuotaExhausted bool
}

// getMaxQuotaDeadBytes returns the dead bytes that the quota allows in expired files of expiredBytes. They take at most
// half of the remaining space, as long as the cost of that is bounded. No put adds to them while puts are refused.
func (s diskSpace) getMaxQuotaDeadBytes(expiredBytes int64) int64 {
	if s.isQuotaExhausted {
		return expiredBytes * exhaustedDeadPercent / 100
	}
	return max(s.quotaSpareBytes, expiredBytes*lowSpaceDeadPercent/100)
}

func (e *Engine) measureSpace() (diskSpace, error) {
	freeBytes, err := e.directory.getFreeBytes()
	stats, quotaBytes := e.GetStats(), cmp.Or(e.quotaBytes.Load(), math.MaxInt64)
	return diskSpace{
		freeBytes: freeBytes, spareBytes: freeBytes - stats.ReserveBytes - e.options.MarginBytes,
		obsoleteBytes:   stats.ObsoleteBytes,
		quotaSpareBytes: quotaBytes - stats.DiskBytes,

		isQuotaExhausted: e.isOutOfSpace.Load() && stats.DiskBytes > quotaBytes-quotaBytes/storage.HysteresisDivisor,
	}, err
}

// mustAwaitRelease reports whether the next job waits for the space of earlier inputs, because successive jobs would
// otherwise make the disk count as full, or take the reserve of deletions.
func (s diskSpace) mustAwaitRelease(options Options) bool {
	return s.isLow(options) && s.obsoleteBytes > lowSpaceFileCount*int64(options.FileBytes) ||
		s.getUnreservedBytes(options) < 0 && s.obsoleteBytes > 0
}

func (s diskSpace) isLow(options Options) bool {
	return s.spareBytes < lowSpaceFileCount*int64(options.FileBytes)
}

// getMaxGrowthBytes returns the size by which the outputs of a job may exceed its first input file.
func (s diskSpace) getMaxGrowthBytes(options Options) int64 {
	return max(s.spareBytes/2, min(int64(options.FileBytes)/2, s.freeBytes/4))
}

// getUnreservedBytes returns the free space beyond the reserve. It can be negative.
func (s diskSpace) getUnreservedBytes(options Options) int64 {
	return s.spareBytes + options.MarginBytes
}

// getMaxOutputBytes returns the free space beyond the reserve, plus the part of the reserve that is meant for a job.
func (s diskSpace) getMaxOutputBytes(m *manifest, options Options) int64 {
	var largestBytes int64
	for position := range m.Files {
		largestBytes = max(largestBytes, m.Files[position].SizeBytes)
	}
	return max(0, s.getUnreservedBytes(options)) + largestBytes + int64(options.FileBytes)
}

func sumLiveBytes(files []dataFileInfo) (liveBytes int64) {
	for position := range files {
		liveBytes += files[position].getLiveBytes()
	}
	return liveBytes
}

// checkGrowth returns errJobGrowsTooMuch if the live records of updated exceed those of the persisted manifest by more
// than toleratedBytes, and would leave too little of the reserve for the next job. It also checks the space for the
// dictionaries that the commit writes.
func (j *job) checkGrowth(updated *manifest, toleratedBytes int64) error {
	options := j.engine.options
	growthBytes := sumLiveBytes(updated.Files) - sumLiveBytes(j.engine.persisted.Files)
	var dictionaryBytes, addedLargeBytes int64
	persistedNames := j.engine.persisted.getFileNames()
	for _, dictionary := range updated.listDictionaries() {
		if !persistedNames[dictionary.name] {
			dictionaryBytes += int64(len(dictionary.encoded))
			if dictionary.isLarge(options) {
				addedLargeBytes += int64(len(dictionary.encoded))
			}
		}
	}
	// The reserve covers the replacement of the dictionaries by an erasure. A large one replaces only another large one,
	// because a single live record keeps each of its sources.
	if j.engine.persisted.isErasing() {
		for _, dictionary := range j.engine.persisted.listDictionaries() {
			if dictionary.isLarge(options) && dictionary.isErasedBy(j.eraseRevision) {
				addedLargeBytes -= int64(len(dictionary.encoded))
			}
		}
		growthBytes += max(0, addedLargeBytes)
	} else {
		growthBytes += dictionaryBytes
	}
	if growthBytes > max(toleratedBytes, j.space.getUnreservedBytes(options)+int64(options.FileBytes/jobGrowthDivisor)) {
		return errJobGrowsTooMuch
	}
	return j.checkSpace(dictionaryBytes)
}

// describeGrowthShortage returns the shortage of a job that has failed with errJobGrowsTooMuch.
func (j *job) describeGrowthShortage() shortage {
	minFreeBytes := j.space.freeBytes + j.space.freeBytes/4 + int64(j.engine.options.FileBytes/minFreeDivisor)
	return shortage{minFreeBytes: minFreeBytes, eraseRevision: j.eraseRevision}
}

// checkSpace returns errJobDoesNotFit unless the pending bytes are within the job's limit and, with dictionaryBytes,
// leave room for the manifest and the log.
func (j *job) checkSpace(dictionaryBytes int64) error {
	e := j.engine
	var writtenBytes int64
	for _, output := range j.outputs {
		writtenBytes += output.sizeBytes.Load()
	}
	if j.kind != indexJob && writtenBytes+int64(len(j.pending)) > j.maxOutputBytes {
		return errJobGrowsTooMuch
	}
	freeBytes, err := e.directory.getFreeBytes()
	requiredBytes := dictionaryBytes + e.persisted.getSizeBytes() +
		int64(len(j.pending)+e.options.FileBytes/minFreeDivisor)
	if err != nil || freeBytes >= requiredBytes {
		return err
	}
	requiredBytes += writtenBytes
	// If other writers took most of the space, a job that is planned for the remainder may fit.
	if requiredBytes > j.space.freeBytes/2 {
		e.maintenance.schedule.shortages[j.kind] = shortage{minFreeBytes: requiredBytes, eraseRevision: j.eraseRevision}
	}
	return errJobDoesNotFit
}
