//go:build !linux

package localcluster

import "syscall"

func newProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func waitUntilSuspended(int) error { return nil }
