package segment

import (
	"math/bits"

	"github.com/voskar-cloud/revstore/internal/kv"
)

const (
	// maxDeadPercent is the share of dead bytes in the expired prefix above which its worst file is rewritten.
	maxDeadPercent = 20
	// Above minDeadPercent it is rewritten too, if that copies at most maxCopiedBytesPerDeadRecord. An update leaves
	// at most one dead record, so this bounds its cost where records are large, as those of encrypted values are.
	minDeadPercent              = 10
	maxCopiedBytesPerDeadRecord = 3 << 10
	// Open replays the records after the index file. A new one is written when they exceed 1/replayKeyRatio of the
	// live keys, or replayBytesRatio times the size of the index file and of a log file together.
	replayKeyRatio   = 4
	replayBytesRatio = 16
)

// planJob returns the next job, or nil. Apart from the index file and an erasure, the sequence of jobs depends only on
// the log, and not on when they run, so members write identical packed files.
func (e *Engine) planJob(set *fileSet) func(*job) error {
	m := e.persisted
	if e.maintenance.checkpointKeys != nil {
		return (*job).writeIndexFile
	}
	expiredCount := set.getFirstUnexpiredPosition()
	if start, end := planRewrite(m.Files[:expiredCount], int64(e.options.FileBytes)); start < end {
		return func(j *job) error { return j.rewriteFiles(start, end) }
	}
	isErasing := m.isErasing()
	if m.canExpireNow(set, expiredCount) {
		return func(j *job) error { return j.expireFiles(expiredCount) }
	}
	if !isErasing || m.Index.BaseRevision < m.Retention.EraseRevision || m.canExpire(set, expiredCount) {
		return nil
	}
	for position, file := range m.Files {
		if file.DeadBytes > 0 || file.Dictionary.isErasedBy(m.Retention.EraseRevision) {
			return func(j *job) error { return j.rewriteFiles(position, position+1) }
		}
	}
	return func(j *job) error { return j.confirmErasure(m.Retention.EraseRevision) }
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
	m := e.persisted
	if m.isErasing() && m.Index.BaseRevision < m.Retention.EraseRevision {
		return true
	}
	// A file cannot expire while Open would need to replay it.
	if position := max(set.findFile(m.Index.Log.End), set.getFirstUnexpiredPosition()); m.canExpire(set, position) {
		return true
	}
	replayCount, replayBytes := m.Log.RecordCount-m.Index.Log.RecordCount, int64(m.Log.End-m.Index.Log.End)
	return replayCount > max(e.options.MinReplayCount, e.maintenance.checkpointKeys.GetLiveCount()/replayKeyRatio) ||
		replayBytes > replayBytesRatio*(m.Index.SizeBytes+int64(e.options.FileBytes))
}

// planRewrite returns the interval of files, which belong to the expired prefix, to rewrite as one. It is empty if
// no rewrite is due.
func planRewrite(files []dataFileInfo, maxMergedBytes int64) (start, end int) {
	var totalBytes, deadBytes int64
	worst := 0
	for position := range files {
		file := &files[position]
		totalBytes, deadBytes = totalBytes+file.RecordBytes, deadBytes+file.DeadBytes
		if file.getDeadShare() > files[worst].getDeadShare() {
			worst = position
		}
	}
	if deadBytes*100 > totalBytes*maxDeadPercent || (deadBytes*100 > totalBytes*minDeadPercent && files[worst].isCheapToRewrite()) {
		return worst, worst + 1
	}
	// Merging only files of similar size, or a small one into its successor, keeps the number of times that a
	// record is copied logarithmic.
	for position := 1; position < len(files); position++ {
		olderBytes, newerBytes := files[position-1].getLiveBytes(), files[position].getLiveBytes()
		if olderBytes <= 2*newerBytes && olderBytes+newerBytes < maxMergedBytes {
			return position - 1, position + 1
		}
	}
	return 0, 0
}

func (f *dataFileInfo) isCheapToRewrite() bool {
	var deadCount int64
	for _, bitmapByte := range f.DeadRecords {
		deadCount += int64(bits.OnesCount8(bitmapByte))
	}
	return f.getLiveBytes() <= deadCount*maxCopiedBytesPerDeadRecord
}

func (f *dataFileInfo) getDeadShare() float64 { return float64(f.DeadBytes) / float64(f.RecordBytes) }

func (f *dataFileInfo) getLiveBytes() int64 { return f.RecordBytes - f.DeadBytes }
