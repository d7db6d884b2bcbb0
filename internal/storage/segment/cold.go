package segment

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/voskar-cloud/revstore/internal/storage/segment/record"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// A store is cold while its reads miss the page cache. Each read then checks its pages first, so that the missing ones
// of several records are requested together, and are awaited in a system call. See journal/cold-reads.md.

const (
	// A check takes as long as several reads of cached records, so a warm store checks one in warmCheckInterval.
	warmCheckInterval = 128
	// A store is warm after warmHitCount checks without a miss.
	warmHitCount = 16 << 10
	// The size of a frame is in its header, so its first request has firstRequestBytes.
	firstRequestBytes = 4 << 10
)

// pageCacheMonitor decides whether a store is cold. The zero value is warm. It is safe for concurrent use.
type pageCacheMonitor struct {
	remainingHitCount atomic.Int32
}

func (m *pageCacheMonitor) isCold() bool { return m.remainingHitCount.Load() > 0 }

func (m *pageCacheMonitor) recordCheck(isMiss bool) {
	if isMiss {
		m.remainingHitCount.Store(warmHitCount)
	} else if m.isCold() {
		m.remainingHitCount.Add(-1)
	}
}

// IsCold implements storage.Engine.
func (e *Engine) IsCold() bool { return e.directory.pageCache.isCold() }

// getMappingToCheck returns the mapping of the file if its next read should check the page cache, and otherwise nil.
func (f *storedFile) getMappingToCheck() []byte {
	mapping := f.mapping.Load()
	if mapping == nil || !f.pageCache.isCold() && rand.Uint32N(warmCheckInterval) != 0 {
		return nil
	}
	return *mapping
}

// requestFrame starts reading the uncached part of the frame at offset. It returns the end of that request, or zero.
func (f *storedFile) requestFrame(offset int64) (requestedEnd int64) {
	mapping := f.getMappingToCheck()
	if offset >= int64(len(mapping)) {
		return 0
	}
	end := offset + firstRequestBytes
	uncachedOffset := vfs.FindUncachedOffset(mapping, offset, end)
	if uncachedOffset >= offset+record.MaxFrameHeaderBytes {
		_, frameBytes := record.MeasureFrame(mapping[offset:])
		if end = offset + int64(frameBytes); frameBytes > firstRequestBytes {
			uncachedOffset = vfs.FindUncachedOffset(mapping, uncachedOffset, end)
		}
	}
	if f.pageCache.recordCheck(uncachedOffset < end); uncachedOffset >= end {
		return 0
	}
	vfs.StartReadAhead(mapping, uncachedOffset, end)
	return end
}

// continueFrame waits for requestedEnd, a result of requestFrame, and then calls that for the rest of the frame.
func (f *storedFile) continueFrame(offset, requestedEnd int64) (nextRequestedEnd int64) {
	if requestedEnd == 0 {
		return 0
	}
	vfs.WaitForPages(*f.mapping.Load(), offset, requestedEnd)
	return f.requestFrame(offset)
}

// waitForFrame waits for requestedEnd, a result of requestFrame, and for the rest of the frame.
func (f *storedFile) waitForFrame(offset, requestedEnd int64) {
	if requestedEnd = f.continueFrame(offset, requestedEnd); requestedEnd != 0 {
		vfs.WaitForPages(*f.mapping.Load(), offset, requestedEnd)
	}
}

// waitForRange loads the uncached part of [start, end).
func (f *storedFile) waitForRange(start, end int64) {
	mapping := f.getMappingToCheck()
	if mapping == nil {
		return
	}
	start = vfs.FindUncachedOffset(mapping, start, end)
	if f.pageCache.recordCheck(start < end); start < end {
		vfs.StartReadAhead(mapping, start, end)
		vfs.WaitForPages(mapping, start, end)
	}
}
