// Package clock abstracts the time source, so that a simulation can supply its own.
package clock

import (
	"syscall"
	"time"
)

// Clock reads the two clocks of a machine. Implementations are safe for concurrent use.
type Clock interface {
	// ReadWall returns the wall clock, which can be wrong and can jump in either direction.
	ReadWall() time.Time
	// ReadMonotonic returns the time since an arbitrary origin that is fixed for the life of the process.
	ReadMonotonic() time.Duration
}

// System is the operating system's clock.
type System struct{}

var processStart = time.Now()

// ReadWall implements Clock.
func (System) ReadWall() time.Time { return time.Now() }

// ReadMonotonic implements Clock.
func (System) ReadMonotonic() time.Duration { return time.Since(processStart) }

// ReadCPUTime returns the processor time that this process has used.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
