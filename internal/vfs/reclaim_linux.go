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
	// maxReclaimCount bounds the descriptors of removed files. The blocks of further files are freed at once.
	maxReclaimCount = 64
)

// reclaimQueue lets the process truncate one file at a time.
var reclaimQueue struct {
	mutex     sync.Mutex
	fileCount atomic.Int64
}

// reclaimSlots has an element for each descriptor of a removed file.
var reclaimSlots = make(chan struct{}, maxReclaimCount)

type inodeID struct{ device, number uint64 }

// mappedFile is a file with mappings, which outlive its handles. A write lease cannot replace this record, because
// on a stacked file system such as overlayfs, a mapping holds only the underlying file.
type mappedFile struct {
	mappingCount int
	// reclaim is set once the file is removed.
	reclaim func()
}

var mappedFiles = struct {
	mutex   sync.Mutex
	byInode map[inodeID]mappedFile
}{byInode: map[inodeID]mappedFile{}}

// trackMapping defers the reclamation of the file until release is called.
func (f osFile) trackMapping() (release func(), err error) {
	var status unix.Stat_t
	err = unix.Fstat(int(f.Fd()), &status)
	if err != nil {
		return nil, err
	}
	inode := inodeID{status.Dev, status.Ino}
	updateMappedFile(inode, func(file *mappedFile) { file.mappingCount++ })
	return func() { updateMappedFile(inode, func(file *mappedFile) { file.mappingCount-- }) }, nil
}

// updateMappedFile applies edit, and reclaims a removed file that has no mappings afterwards.
func updateMappedFile(inode inodeID, edit func(*mappedFile)) {
	mappedFiles.mutex.Lock()
	file := mappedFiles.byInode[inode]
	edit(&file)
	if file.mappingCount > 0 {
		mappedFiles.byInode[inode] = file
	} else {
		delete(mappedFiles.byInode, inode)
	}
	mappedFiles.mutex.Unlock()
	if file.mappingCount == 0 && file.reclaim != nil {
		file.reclaim()
	}
}

// Close frees the blocks of a large removed file in the background, once nothing else can read it.
func (f osFile) Close() error {
	var status unix.Stat_t
	if unix.Fstat(int(f.Fd()), &status) == nil && status.Nlink == 0 && status.Size > reclaimStepBytes {
		updateMappedFile(inodeID{status.Dev, status.Ino}, func(file *mappedFile) {
			if file.reclaim == nil {
				file.reclaim = prepareReclaim(f.Fd(), status.Size)
			}
		})
	}
	return f.File.Close()
}

// prepareReclaim keeps a removed file open, and returns the function that frees it. It returns nil if no descriptor is
// available.
func prepareReclaim(descriptor uintptr, sizeBytes int64) (reclaim func()) {
	select {
	case reclaimSlots <- struct{}{}:
	default:
		return nil
	}
	duplicate, err := unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		<-reclaimSlots
		return nil
	}
	return func() {
		if !isSoleHandle(duplicate) {
			closeRemovedFile(duplicate)
			return
		}
		reclaimQueue.fileCount.Add(1)
		go reclaimBlocks(duplicate, sizeBytes)
	}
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
	closeRemovedFile(descriptor)
}

func closeRemovedFile(descriptor int) {
	_ = unix.Close(descriptor) // The file has no content that an error could concern.
	<-reclaimSlots
}
