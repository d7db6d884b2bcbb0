//go:build !linux || race

package rawsocket

import "syscall"

// These also tell the race detector that a read follows the write of its bytes.
var readDescriptor, writeDescriptor = syscall.Read, syscall.Write
