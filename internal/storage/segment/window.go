package segment

import (
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
)

// MeasureWindow returns the size of the log above the base revision, to within the distance of two marks.
func (e *Engine) MeasureWindow() (sizeBytes int64) {
	set, baseRevision := e.acquireFiles(), kv.Revision(e.sharedBaseRevision.Load())
	defer e.releaseFiles(set)
	start := set.findLastMark(func(candidate mark) bool { return candidate.revision <= baseRevision })
	return int64(set.getActiveFile().getEnd() - start)
}

// FindBaseRevision returns a base revision that expires the files which end more than windowBytes before the end of the
// log. It can be below the current one.
func (e *Engine) FindBaseRevision(windowBytes int64) kv.Revision {
	set := e.acquireFiles()
	defer e.releaseFiles(set)
	end := set.getActiveFile().getEnd()
	position := set.findFile(end - min(end, record.Address(windowBytes)))
	if position <= 0 {
		return 0
	}
	return set.files[position-1].lastHeader.Revision
}

// GetPauseCount returns storage.Stats.PauseCount.
func (e *Engine) GetPauseCount() int64 { return e.maintenance.pacer.pauseCount.Load() }
