package timing

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Sleep may return early. An idle Go runtime rounds time.Sleep up to epoll's granularity of 1 ms;
// nanosleep overshoots only by the kernel's timer slack of 50 µs.
func Sleep(duration time.Duration) {
	if request := unix.NsecToTimespec(int64(duration)); duration > 0 {
		_ = unix.Nanosleep(&request, nil)
	}
}

// ShortenTimeSlice lets the calling goroutine preempt a busy thread when it wakes, without a larger
// share of the processor, until it calls restore. Kernels before 6.12 ignore the request.
func ShortenTimeSlice() (restore func()) {
	const minTimeSlice = 100 * time.Microsecond
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return func() {}
	}
	setTimeSlice := func(slice time.Duration) {
		attributes.Runtime = uint64(slice)
		_ = unix.SchedSetAttr(0, attributes, 0) // The generator's lag is reported either way.
	}
	runtime.LockOSThread()
	setTimeSlice(minTimeSlice)
	return func() {
		setTimeSlice(0) // The default, which a server started from this thread must inherit.
		runtime.UnlockOSThread()
	}
}
