//go:build !linux

package timing

import "time"

// Sleep is time.Sleep on this system.
func Sleep(duration time.Duration) { time.Sleep(duration) }

// ShortenTimeSlice does nothing on this system.
func ShortenTimeSlice() (restore func()) { return func() {} }
