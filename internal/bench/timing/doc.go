// Package timing wakes a goroutine on time, which an open-loop generator needs because every late
// start counts as latency. It needs no privileges, and falls back to the Go runtime outside Linux.
// Its functions affect only the calling goroutine.
package timing
