//go:build !linux

package timing

import "time"

// Sleep is time.Sleep on this system.
func Sleep(duration time.Duration) { time.Sleep(duration) }

// ReduceWakeupDelay does nothing on this system.
func ReduceWakeupDelay() (restore func()) { return func() {} }
