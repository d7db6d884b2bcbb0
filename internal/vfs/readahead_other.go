//go:build !linux

package vfs

// FindUncachedOffset returns end, because it knows only the page cache of Linux.
func FindUncachedOffset(_ []byte, _, end int64) int64 { return end }

// WaitForPages leaves the wait to a page fault.
func WaitForPages([]byte, int64, int64) {}
