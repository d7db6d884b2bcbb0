// Package memfs is an in-memory vfs.FS that injects faults reproducibly from a seed.
//
// It keeps what a reader sees apart from what is durable. After a power loss, each unsynced write survives in any
// subset of its 512-byte sectors, independently of the other writes. Each unsynced creation, link, rename or removal
// survives whole or not at all, and only together with the earlier changes to the same names. As on Linux, a failed
// Sync leaves its writes readable, and no later Sync makes them durable.
//
// All methods are safe for concurrent use. Equal seeds and equal sequences of calls give equal results.
package memfs
