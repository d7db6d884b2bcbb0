package segment

import (
	"maps"
	"slices"

	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// maxDeadPercent is the share of dead bytes in the expired prefix above which its worst file is rewritten.
	maxDeadPercent = 20
	// Above minDeadPercent it is rewritten too, if that copies at most maxCopiedBytesPerDeadRecord. An update leaves
	// at most one dead record, so this bounds its cost where records are large, as those of encrypted values are.
	minDeadPercent              = 10
	maxCopiedBytesPerDeadRecord = 3 << 10
	// lowSpaceDeadPercent replaces maxDeadPercent on a nearly full disk, and is part of the reserve. A fixed size would
	// make the cost of reclaiming a byte grow with the store.
	lowSpaceDeadPercent = 5
	// exhaustedDeadPercent replaces it while the quota refuses puts.
	exhaustedDeadPercent = 1
	// Open replays the records after the index file. A new one is written when they exceed 1/replayKeyRatio of the
	// keys, or replayBytesRatio times the size of the index file and of a log file together.
	replayKeyRatio   = 4
	replayBytesRatio = 16
)

type jobKind int

const (
	indexJob jobKind = iota
	expiryJob
	rewriteJob
	jobKindCount
)

// schedule is what planJob knows of earlier jobs.
type schedule struct {
	// indexLeadSteps is the number of steps that pending jobs may take before the next index file: as many as the last
	// one took.
	indexLeadSteps int
	// hasExpiryShrunk reports that the last expiry job wrote no more than it replaced.
	hasExpiryShrunk bool
	shortages       [jobKindCount]shortage
	// minExpiryFileCount is twice the number of files of the last expiry job if that did not fit, and otherwise zero.
	minExpiryFileCount int
	// fileShortages is keyed by the name of a data file.
	fileShortages map[string]*fileShortages
	// blockedEraseRevision is the revision of an erasure that waits for space to rewrite a file, or zero.
	blockedEraseRevision kv.Revision
	// runningEraseRevision is the revision of the erasure that jobs work on. A higher one takes its place only when it is
	// confirmed or a job does not fit, because that makes the dictionaries erased again and so repeats all rewrites.
	runningEraseRevision kv.Revision
}

// fileShortages records the rewrites of one file that would grow it too much. They do not delay other jobs.
type fileShortages struct {
	erasure shortage
	// failedMergeDictionary is the dictionary of a successor with which the file is not merged, or nil.
	failedMergeDictionary *dictionary
}

func (s *schedule) getFileShortages(name string) *fileShortages {
	if s.fileShortages == nil {
		s.fileShortages = map[string]*fileShortages{}
	}
	if s.fileShortages[name] == nil {
		s.fileShortages[name] = new(fileShortages)
	}
	return s.fileShortages[name]
}

func (s *schedule) canMerge(older, newer *dataFileInfo) bool {
	failed := s.fileShortages[older.Name]
	return failed == nil || failed.failedMergeDictionary != newer.Dictionary.dictionary
}

// shortage records that a job did not fit the disk. Its kind waits for more space, a new erasure, or another job.
type shortage struct {
	minFreeBytes  int64
	eraseRevision kv.Revision
}

func (s *schedule) finishJob(kind jobKind, stepCount int) {
	clear(s.shortages[:])
	if kind == indexJob {
		s.indexLeadSteps = stepCount
	} else {
		s.indexLeadSteps -= stepCount
	}
}

// planJob returns the next job, or nil.
func (e *Engine) planJob(set *fileSet, space diskSpace) (jobKind, func(*job) error) {
	if space.mustAwaitRelease(e.options) {
		return 0, nil
	}
	schedule := &e.maintenance.schedule
	if schedule.runningEraseRevision <= e.persisted.ErasedRevision {
		schedule.runningEraseRevision = e.persisted.Retention.EraseRevision
	}
	kind, work := e.planDataJob(set, space)
	if work == nil {
		schedule.indexLeadSteps = 0
	}
	if e.maintenance.checkpointKeys != nil && schedule.indexLeadSteps <= 0 && e.mayFit(indexJob, space) {
		return indexJob, (*job).writeIndexFile
	}
	return kind, work
}

func (e *Engine) mayFit(kind jobKind, space diskSpace) bool {
	return e.isShortageOver(e.maintenance.schedule.shortages[kind], space)
}

func (e *Engine) isShortageOver(last shortage, space diskSpace) bool {
	return space.freeBytes >= last.minFreeBytes || e.persisted.Retention.EraseRevision > last.eraseRevision
}

// planDataJob returns the next job on data files, or nil. Apart from an erasure, low space and a backlog of small
// files, their sequence depends only on the log, and not on when they run, so members write identical packed files.
func (e *Engine) planDataJob(set *fileSet, space diskSpace) (jobKind, func(*job) error) {
	schedule := &e.maintenance.schedule
	erasureWork := e.planErasure(set, space)
	m, expiredCount := e.getExpiryManifest(e.getErasureManifest()), set.getFirstUnexpiredPosition()
	isSpaceLow := space.isLow(e.options)
	canExpire, canRewrite := m.canExpireNow(set, expiredCount) && e.mayFit(expiryJob, space), e.mayFit(rewriteJob, space)
	// Expiry that takes no space goes first in a shortage, because rewrites would copy records that it supersedes.
	prefersExpiry := canExpire && isSpaceLow && schedule.hasExpiryShrunk
	maxMergedBytes := int64(e.options.FileBytes)
	if m.isErasing() {
		// A merge that does not fit would delay the erasure.
		maxMergedBytes = 0
	}
	start, end := schedule.planRewrite(m.Files[:expiredCount], maxMergedBytes, isSpaceLow, space)
	var rawStart, rawEnd int
	if !isSpaceLow && !m.isErasing() {
		rawStart, rawEnd = m.planRawRewrite(expiredCount, space)
	}
	var expiryWork func(*job) error
	if canExpire {
		expiryWork = m.planExpiry(set, space, !isSpaceLow && schedule.minExpiryFileCount == 0)
	}
	switch {
	case start < end && canRewrite && !prefersExpiry:
		return rewriteJob, func(j *job) error { return j.rewriteFiles(start, end) }
	case rawStart < rawEnd && canRewrite:
		return rewriteJob, func(j *job) error { return j.rewriteRawFiles(rawStart, rawEnd) }
	case expiryWork != nil:
		return expiryJob, expiryWork
	default:
		return rewriteJob, erasureWork
	}
}

// planExpiry returns the job for the first unexpired file, which can expire, or nil if that waits for its successors.
func (m *manifest) planExpiry(set *fileSet, space diskSpace, hasSpace bool) func(*job) error {
	start := set.getFirstUnexpiredPosition()
	if hasSpace && m.Files[start].IsRaw && !m.isErasing() {
		end := m.findRawExpiryEnd(set, start)
		switch {
		case !space.fitsRawJob(m.Files[start:end]):
		case m.canExpireNow(set, end-1):
			return func(j *job) error { return j.expireRawFiles(start, end) }
		default:
			return nil
		}
	}
	return func(j *job) error { return j.expireFiles(m, start) }
}

// planErasure returns the next job of an erasure whose expiry is complete, or nil. It updates blockedEraseRevision.
func (e *Engine) planErasure(set *fileSet, space diskSpace) func(*job) error {
	m, schedule := e.getErasureManifest(), &e.maintenance.schedule
	revision := m.Retention.EraseRevision
	maps.DeleteFunc(schedule.fileShortages, func(name string, _ *fileShortages) bool {
		return !slices.ContainsFunc(m.Files, func(file dataFileInfo) bool { return file.Name == name })
	})
	schedule.blockedEraseRevision = 0
	if !m.isErasing() || m.Index.BaseRevision < revision || m.canExpire(set, set.getFirstUnexpiredPosition()) {
		return nil
	}
	if !e.mayFit(rewriteJob, space) {
		schedule.blockedEraseRevision = revision
		return nil
	}
	isBlocked := func(file dataFileInfo) bool {
		failed := schedule.fileShortages[file.Name]
		return failed != nil && !e.isShortageOver(failed.erasure, space)
	}
	hasBlockedFile := slices.ContainsFunc(m.Files, isBlocked)
	if hasBlockedFile {
		schedule.blockedEraseRevision = revision
	}
	needsErasure := func(file *dataFileInfo) bool {
		// While expiry continues, each of its jobs leaves dead records.
		return !isBlocked(*file) && (file.DeadBytes > 0 && !hasBlockedFile || file.Dictionary.isErasedBy(revision))
	}
	expiredFiles := m.Files[:set.getFirstUnexpiredPosition()]
	for position := range m.Files {
		switch {
		case !needsErasure(&m.Files[position]):
		case !m.Files[position].IsRaw || !space.fitsRawJob(m.Files[position:position+1]):
			return func(j *job) error { return j.eraseFile(position) }
		case position >= len(expiredFiles):
			return func(j *job) error { return j.rewriteRawFiles(position, position+1) }
		default:
			maxInputBytes := max(int64(e.options.FileBytes), e.GetStats().DiskBytes/rawBatchDivisor)
			start, end := extendRawBatch(expiredFiles, position, maxInputBytes, space, needsErasure)
			return func(j *job) error { return j.rewriteRawFiles(start, end) }
		}
	}
	if hasBlockedFile {
		return nil
	}
	return func(j *job) error { return j.confirmErasure(revision) }
}

// getErasureManifest returns a copy of the persisted manifest with runningEraseRevision. The copy is never written.
func (e *Engine) getErasureManifest() *manifest {
	m := *e.persisted
	m.Retention.EraseRevision = e.maintenance.schedule.runningEraseRevision
	return &m
}

// getExpiryManifest returns source or, if its erasure waits for space, a copy without that erasure, by which expiry
// continues. The copy is never written.
func (e *Engine) getExpiryManifest(source *manifest) *manifest {
	if !source.isErasing() || e.maintenance.schedule.blockedEraseRevision != source.Retention.EraseRevision {
		return source
	}
	m := *source
	m.ErasedRevision = m.Retention.EraseRevision
	return &m
}

func (m *manifest) isErasing() bool { return m.ErasedRevision < m.Retention.EraseRevision }

// getExpiryRevision returns the revision up to which events expire. During an erasure it stands still, because
// further expiry would keep producing dead records for the erasure to remove.
func (m *manifest) getExpiryRevision() kv.Revision {
	if m.isErasing() {
		return m.Retention.EraseRevision
	}
	return m.Retention.BaseRevision
}

// canExpire reports whether the file at position is sealed and wholly expired or, during an erasure, partly.
func (m *manifest) canExpire(set *fileSet, position int) bool {
	if position >= len(m.Files) {
		return false
	}
	if m.isErasing() {
		return set.files[position].getMarks()[0].revision <= m.getExpiryRevision()
	}
	return set.files[position].lastHeader.Revision <= m.getExpiryRevision()
}

// canExpireNow reports whether the file at position can expire and Open does not replay it.
func (m *manifest) canExpireNow(set *fileSet, position int) bool {
	return m.canExpire(set, position) && m.Files[position].End <= m.Index.Log.End
}

// isIndexFileDue reports whether the index should be written at the persisted checkpoint.
func (e *Engine) isIndexFileDue(set *fileSet) bool {
	m := e.getExpiryManifest(e.persisted)
	if m.isErasing() && m.Index.BaseRevision < m.Retention.EraseRevision {
		return true
	}
	// A file cannot expire while Open would need to replay it.
	if position := max(set.findFile(m.Index.Log.End), set.getFirstUnexpiredPosition()); m.canExpire(set, position) {
		return true
	}
	replayCount, replayBytes := m.Log.RecordCount-m.Index.Log.RecordCount, int64(m.Log.End-m.Index.Log.End)
	liveCount, indexedCount := e.maintenance.checkpointKeys.GetLiveCount(), e.maintenance.indexedKeyCount
	// Without writes, nothing else would replace a file that consists mostly of expired tombstones.
	hasExpiredTombstones := m.Index.BaseRevision < m.Index.Log.Header.Revision && m.Index.Log.Header.Revision <= m.Retention.BaseRevision
	return hasExpiredTombstones && indexedCount > 2*(liveCount+replayCount) ||
		replayCount > max(e.options.MinReplayCount, max(liveCount, indexedCount)/replayKeyRatio) ||
		replayBytes > replayBytesRatio*(m.Index.SizeBytes+int64(e.options.FileBytes))
}

// planRewrite returns the interval of files, which belong to the expired prefix, to rewrite as one. It is empty if
// no rewrite is due. Unless space is low, it leaves the dead records of raw files to planRawRewrite.
func (s *schedule) planRewrite(files []dataFileInfo, maxMergedBytes int64, isSpaceLow bool, space diskSpace) (start, end int) {
	var totalBytes, deadBytes int64
	worst := -1
	for position := range files {
		file := &files[position]
		if file.IsRaw && !isSpaceLow {
			continue
		}
		totalBytes, deadBytes = totalBytes+file.RecordBytes, deadBytes+file.DeadBytes
		if worst < 0 || file.getDeadShare() > files[worst].getDeadShare() {
			worst = position
		}
	}
	exceedsPercent := func(percent int64) bool { return deadBytes*100 > totalBytes*percent }
	if exceedsPercent(maxDeadPercent) || exceedsPercent(minDeadPercent) && files[worst].isCheapToRewrite() ||
		exceedsPercent(lowSpaceDeadPercent) && isSpaceLow || deadBytes > space.getMaxQuotaDeadBytes(totalBytes) {
		return worst, worst + 1
	}
	// Merging only files of similar size, or a small one into its successor, keeps the number of times that a
	// record is copied logarithmic.
	for position := 1; position < len(files); position++ {
		older, newer := &files[position-1], &files[position]
		olderBytes, newerBytes := older.getLiveBytes(), newer.getLiveBytes()
		if (older.IsRaw || newer.IsRaw) && older.RecordBytes+newer.RecordBytes >= maxMergedBytes/rawMergeDivisor {
			continue
		}
		if olderBytes <= 2*newerBytes && olderBytes+newerBytes < maxMergedBytes && s.canMerge(older, newer) {
			return position - 1, position + 1
		}
	}
	return 0, 0
}

func (f *dataFileInfo) isCheapToRewrite() bool {
	return f.getLiveBytes() <= int64(countSetBits(f.DeadRecords))*maxCopiedBytesPerDeadRecord
}

func (f *dataFileInfo) getDeadShare() float64 { return float64(f.DeadBytes) / float64(f.RecordBytes) }

func (f *dataFileInfo) getLiveBytes() int64 { return f.RecordBytes - f.DeadBytes }
