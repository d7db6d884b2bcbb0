package grpcserver

import "golang.org/x/sys/unix"

func getUnreadBytes(descriptor int) int {
	unreadBytes, _ := unix.IoctlGetUint32(descriptor, unix.SIOCINQ)
	return int(unreadBytes)
}
