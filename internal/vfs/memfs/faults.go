package memfs

import (
	"errors"
	"fmt"
	"io/fs"
)

// ErrCrashed is the error of every operation of a process that has crashed.
var ErrCrashed = errors.New("simulated crash")

// Operation is a kind of file system call.
type Operation string

// The operations that a Hook sees.
const (
	OperationCreate        Operation = "create"
	OperationOpen          Operation = "open"
	OperationRemove        Operation = "remove"
	OperationRename        Operation = "rename"
	OperationLink          Operation = "link"
	OperationMakeDirectory Operation = "mkdir"
	OperationList          Operation = "list"
	OperationSyncDirectory Operation = "sync directory"
	OperationStat          Operation = "stat"
	OperationRead          Operation = "read"
	OperationWrite         Operation = "write"
	OperationTruncate      Operation = "truncate"
	OperationSync          Operation = "sync"
	OperationWriteBack     Operation = "write back"
)

// isMutation reports whether the operation can change the visible or the durable state.
func (o Operation) isMutation() bool {
	return o != OperationOpen && o != OperationList && o != OperationStat && o != OperationRead
}

// Hook runs before each operation, without any lock held. If it returns an error, the operation fails with it.
type Hook func(operation Operation, path string) error

// SetHook replaces the hook. Nil removes it.
func (f *FS) SetHook(hook Hook) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.hook = hook
}

// SetFreeBytes sets the capacity to the space in use plus freeBytes. A write beyond it is partial and fails with
// syscall.ENOSPC. A negative value removes the limit.
func (f *FS) SetFreeBytes(freeBytes int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.capacityBytes = defaultCapacityBytes
	if freeBytes >= 0 {
		f.capacityBytes = f.computeUsedBytes() + freeBytes
	}
}

// CrashAfter lets mutationCount more mutations succeed. The next one, and every operation after it, fails with
// ErrCrashed until SimulatePowerLoss or SimulateProcessKill.
func (f *FS) CrashAfter(mutationCount int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.crashOperation = f.operationCount + mutationCount + 1
}

// CancelCrash cancels a crash that CrashAfter scheduled and that has not happened.
func (f *FS) CancelCrash() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.crashOperation = 0
}

// HasCrashed reports whether the crash that CrashAfter scheduled has happened.
func (f *FS) HasCrashed() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.hasCrashed
}

// SimulateProcessKill invalidates open files and process handles, and cancels CrashAfter. Unsynced state stays
// visible and unsynced.
func (f *FS) SimulateProcessKill() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endProcess()
}

// SimulatePowerLoss is SimulateProcessKill, the loss of a random part of the unsynced state, and a reboot.
func (f *FS) SimulatePowerLoss() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.endProcess()
	f.dropUnsyncedState()
	f.mountNumber++
}

func (f *FS) endProcess() {
	f.processID++
	f.crashOperation, f.hasCrashed = 0, false
}

// CorruptByte inverts a random bit of the byte at offset, as a failing medium would: the change time stays.
func (f *FS) CorruptByte(path string, offset int64) error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	node, err := f.findFile(path)
	if err != nil {
		return &fs.PathError{Op: "corrupt", Path: path, Err: err}
	}
	if offset < 0 || offset >= int64(len(node.data)) {
		return fmt.Errorf("corrupt %s: offset %d is outside its %d bytes", path, offset, len(node.data))
	}
	mask := byte(1) << f.random.IntN(8)
	node.data[offset] ^= mask
	if offset < int64(len(node.durableData)) {
		node.durableData[offset] ^= mask
	}
	return nil
}

// isAlive requires the disk's mutex.
func (h handle) isAlive() bool {
	return !h.disk.hasCrashed && (h.processID == 0 || h.processID == h.disk.processID)
}

// runOperation injects the configured faults, and otherwise calls execute with the disk's mutex held.
func (h handle) runOperation(operation Operation, path string, execute func() error) (err error) {
	disk := h.disk
	disk.mutex.Lock()
	defer disk.mutex.Unlock()
	if h.isAlive() && operation.isMutation() {
		disk.operationCount++
		disk.hasCrashed = disk.operationCount == disk.crashOperation
	}
	if disk.hook != nil && h.isAlive() {
		err = disk.callHook(operation, path)
	}
	if err == nil && !h.isAlive() {
		err = ErrCrashed
	}
	if err == nil {
		err = execute()
	}
	if err != nil {
		return &fs.PathError{Op: string(operation), Path: path, Err: err}
	}
	return nil
}

// callHook releases the mutex, so that a hook can block or call the file system.
func (f *FS) callHook(operation Operation, path string) error {
	hook := f.hook
	f.mutex.Unlock()
	defer f.mutex.Lock()
	return hook(operation, path)
}
