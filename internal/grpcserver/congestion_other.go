//go:build !linux

package grpcserver

import "syscall"

// sampleSocket reports no backlog, so responses are compressed only on Linux.
func sampleSocket(syscall.RawConn) socketSample { return socketSample{} }
