package vfs

import (
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// A removed file loses reclaimStepBytes per reclaimInterval. With the discard mount option, freeing all its blocks at
// once occupies the device for milliseconds, and the syncs of the Raft log queue behind that. See
// journal/background-io.md.
const (
	reclaimStepBytes = 2 << 20
	reclaimInterval  = 20 * time.Millisecond
)

// reclaimQueue lets the process truncate one file at a time.
var reclaimQueue struct {
	mutex     sync.Mutex
	fileCount atomic.Int64
}

// Close frees the blocks of a large removed file in the background, unless anything else can still read it.
func (f osFile) Close() error {
	var status unix.Stat_t
	descriptor := int(f.Fd())
	if unix.Fstat(descriptor, &status) == nil && status.Nlink == 0 && status.Size > reclaimStepBytes && isSoleHandle(descriptor) {
		if duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0); err == nil {
			reclaimQueue.fileCount.Add(1)
			go reclaimBlocks(duplicate, status.Size)
		}
	}
	return f.File.Close()
}

// isSoleHandle reports whether no other handle of any process has the file open, the condition for a write lease.
func isSoleHandle(descriptor int) bool {
	if _, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		return false
	}
	_, err := unix.FcntlInt(uintptr(descriptor), unix.F_SETLEASE, unix.F_UNLCK)
	return err == nil
}

// reclaimBlocks truncates and closes a file. A backlog shortens the pauses, so that space returns at any rate of removal.
func reclaimBlocks(descriptor int, sizeBytes int64) {
	reclaimQueue.mutex.Lock()
	defer reclaimQueue.mutex.Unlock()
	defer reclaimQueue.fileCount.Add(-1)
	for sizeBytes -= reclaimStepBytes; sizeBytes > 0 && unix.Ftruncate(descriptor, sizeBytes) == nil; sizeBytes -= reclaimStepBytes {
		time.Sleep(reclaimInterval / time.Duration(reclaimQueue.fileCount.Load()))
	}
	_ = unix.Close(descriptor) // The file has no content that an error could concern.
}
