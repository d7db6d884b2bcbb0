package segment

import (
	"slices"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

// maxSpareBufferCount allows for one buffer that a job or a view still reads.
const maxSpareBufferCount = 2

// spareBuffer is memory for a future log file. It is reused because members fill their files at the same moment: an
// allocation of this size would start a garbage collection on all of them at once, and so on every majority.
type spareBuffer struct {
	content *[]byte
	// lastSet, if not nil, is the newest set through which the previous content can be read.
	lastSet *fileSet
}

func (b spareBuffer) isUnused() bool { return b.lastSet == nil || b.lastSet.referenceCount == 0 }

// keepsSpareBuffers is false if the unwritten files alone can exceed their share of the memory budget.
func (o Options) keepsSpareBuffers() bool {
	return o.Memory.GetBytes(membudget.UnwrittenFiles) >= minUnwrittenFileCount*o.FileBytes
}

func (e *Engine) getNextBufferBytes() int {
	return e.options.getBufferBytes() << e.fileSizeShift.Load()
}

// addSpareBuffer drops the oldest buffer if there are too many. The caller holds e.mutex.
func (e *Engine) addSpareBuffer(added spareBuffer) {
	if e.options.keepsSpareBuffers() && len(*added.content) == e.getNextBufferBytes() {
		excessCount := max(0, len(e.spareBuffers)+1-maxSpareBufferCount)
		e.spareBuffers = append(slices.Delete(e.spareBuffers, 0, excessCount), added)
	}
}

// takeSpareBuffer returns an empty buffer if no spare one is unused. The caller holds e.mutex.
func (e *Engine) takeSpareBuffer() *[]byte {
	position := slices.IndexFunc(e.spareBuffers, spareBuffer.isUnused)
	if position < 0 {
		return new([]byte)
	}
	content := e.spareBuffers[position].content
	e.spareBuffers = slices.Delete(e.spareBuffers, position, position+1)
	return content
}

// prepareSpareBuffer allocates the buffer of the next log file, so that the writer does not have to, if the active
// one is half full and none can be reused.
func (e *Engine) prepareSpareBuffer(active *dataFile) {
	e.mutex.Lock()
	hasBuffer := slices.ContainsFunc(e.spareBuffers, spareBuffer.isUnused)
	e.mutex.Unlock()
	if hasBuffer || !e.options.keepsSpareBuffers() || active.getRecordBytes() < int64(e.options.FileBytes/2) {
		return
	}
	content := make([]byte, e.getNextBufferBytes())
	e.mutex.Lock()
	e.addSpareBuffer(spareBuffer{content: &content})
	e.mutex.Unlock()
}
