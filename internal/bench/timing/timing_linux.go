package timing

import (
	"runtime"
	"time"

	"golang.org/x/sys/unix"
)

// Sleep may return early. An idle Go runtime rounds time.Sleep up to epoll's granularity of 1 ms;
// nanosleep overshoots only by the kernel's timer slack.
func Sleep(duration time.Duration) {
	if request := unix.NsecToTimespec(int64(duration)); duration > 0 {
		_ = unix.Nanosleep(&request, nil)
	}
}

// ReduceWakeupDelay shortens the calling goroutine's timer slack (by default 50 µs) and time slice until it
// calls restore. The short slice lets it preempt a busy thread when it wakes, without a larger share
// of the processor; kernels before 6.12 ignore it.
func ReduceWakeupDelay() (restore func()) {
	const minTimeSlice, minTimerSlack = 100 * time.Microsecond, time.Microsecond
	attributes, err := unix.SchedGetAttr(0, 0)
	if err != nil {
		return func() {}
	}
	configureThread := func(timeSlice, timerSlack time.Duration) {
		attributes.Runtime = uint64(timeSlice)
		// After a failure the generator's lag is higher, and it is reported either way.
		_ = unix.SchedSetAttr(0, attributes, 0)
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(timerSlack), 0, 0, 0)
	}
	runtime.LockOSThread()
	configureThread(minTimeSlice, minTimerSlack)
	return func() {
		configureThread(0, 0) // The defaults, which a server started from this thread must inherit.
		runtime.UnlockOSThread()
	}
}
