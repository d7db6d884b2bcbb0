package load

import (
	"syscall"
	"time"
)

// sleepPrecisely may return early. An idle Go runtime rounds time.Sleep up to epoll's granularity of
// 1 ms, which would count as latency; nanosleep overshoots by the kernel's timer slack of 50 µs.
func sleepPrecisely(duration time.Duration) {
	request := syscall.NsecToTimespec(int64(duration))
	_ = syscall.Nanosleep(&request, nil)
}
