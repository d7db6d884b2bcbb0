//go:build !race

package rawsocket

import (
	"syscall"
	"unsafe"
)

// maxRawWriteBytes are copied in the time after which the runtime would give the processor to another goroutine.
const maxRawWriteBytes = 64 << 10

func readDescriptor(descriptor int, buffer []byte) (int, error) {
	return transferBytes(syscall.SYS_READ, descriptor, buffer)
}

func writeDescriptor(descriptor int, data []byte) (int, error) {
	if len(data) > maxRawWriteBytes {
		return syscall.Write(descriptor, data)
	}
	return transferBytes(syscall.SYS_WRITE, descriptor, data)
}

// transferBytes does not announce its call, which cannot block, to the runtime. In a process that was idle, that would
// wake the runtime's monitor thread, which then polls every 20 microseconds. See journal/proxy-cost.md.
func transferBytes(trap uintptr, descriptor int, buffer []byte) (int, error) {
	byteCount, _, errno := syscall.RawSyscall(trap, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(buffer))), uintptr(len(buffer)))
	if errno != 0 {
		return -1, errno
	}
	return int(byteCount), nil
}
