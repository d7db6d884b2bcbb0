package memfs

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
)

// file implements vfs.File.
type file struct {
	handle   handle
	node     *inode
	name     string
	isClosed bool
}

func (f *FS) newFile(node *inode, name string) *file {
	return &file{handle: handle{disk: f, processID: f.processID}, node: node, name: name}
}

func (f *file) runOperation(operation Operation, execute func() error) error {
	return f.handle.runOperation(operation, f.name, func() error {
		if f.isClosed {
			return fs.ErrClosed
		}
		return execute()
	})
}

func (f *file) ReadAt(buffer []byte, offset int64) (byteCount int, err error) {
	err = f.runOperation(OperationRead, func() error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		byteCount = copy(buffer, f.node.data[min(offset, int64(len(f.node.data))):])
		return nil
	})
	if err == nil && byteCount < len(buffer) {
		err = io.EOF
	}
	return byteCount, err
}

func (f *file) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = f.runOperation(OperationWrite, func() error {
		if offset < 0 {
			return fs.ErrInvalid
		}
		disk, sizeBytes := f.handle.disk, int64(len(f.node.data))
		byteCount = len(data)
		if disk.capacityBytes != defaultCapacityBytes && offset+int64(len(data)) > sizeBytes {
			byteCount = int(min(int64(len(data)), max(0, sizeBytes+disk.computeFreeBytes()-offset)))
		}
		if byteCount > 0 {
			disk.changeContent(f.node, contentChange{offset: offset, data: append([]byte(nil), data[:byteCount]...)})
		}
		if byteCount < len(data) {
			return syscall.ENOSPC
		}
		return nil
	})
	return byteCount, err
}

func (f *file) Allocate(sizeBytes int64) error {
	_, err := f.WriteAt(make([]byte, sizeBytes), 0)
	return err
}

func (f *file) Truncate(sizeBytes int64) error {
	return f.runOperation(OperationTruncate, func() error {
		if sizeBytes < 0 {
			return fs.ErrInvalid
		}
		f.handle.disk.changeContent(f.node, contentChange{offset: sizeBytes, isTruncation: true})
		return nil
	})
}

func (f *file) GetSize() (sizeBytes int64, err error) {
	err = f.runOperation(OperationStat, func() error {
		sizeBytes = int64(len(f.node.data))
		return nil
	})
	return sizeBytes, err
}

func (f *file) Sync() error { return f.runDeviceWrite(OperationSync, f.node.syncContent) }

func (f *file) WriteBack() error { return f.runDeviceWrite(OperationWriteBack, func() {}) }

// runDeviceWrite loses a random part of the unsynced content if the operation fails.
func (f *file) runDeviceWrite(operation Operation, execute func()) error {
	err := f.runOperation(operation, func() error {
		execute()
		return nil
	})
	if err == nil {
		return nil
	}
	disk := f.handle.disk
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if !f.isClosed && f.handle.isAlive() {
		disk.tearContent(f.node)
	}
	return err
}

// Close succeeds after a crash too, so that cleanup code needs no special case.
func (f *file) Close() error {
	f.handle.disk.mutex.Lock()
	defer f.handle.disk.mutex.Unlock()
	if f.isClosed {
		return &fs.PathError{Op: "close", Path: f.name, Err: fs.ErrClosed}
	}
	f.isClosed = true
	return nil
}

// Map is unsupported, so that every read passes through the injected faults.
func (*file) Map(int64) ([]byte, func() error, error) { return nil, nil, errors.ErrUnsupported }
