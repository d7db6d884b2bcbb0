package transport

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/unix"
)

// sampleRoundTrip passes the kernel's estimate to seconds, unless s is closed.
func (s *socket) sampleRoundTrip(seconds prometheus.Observer) {
	_ = s.raw.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err == nil {
			seconds.Observe((time.Duration(info.Rtt) * time.Microsecond).Seconds())
		}
	})
}
