package grpcserver

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A receiver can leave maxDelayedSegments unacknowledged for maxAcknowledgementDelay.
const (
	maxDelayedSegments      = 2
	maxAcknowledgementDelay = 50 * time.Millisecond
)

// sampleSocket returns the zero value for a socket that is closed or does not use TCP.
func sampleSocket(socket syscall.RawConn) (sample socketSample) {
	_ = socket.Control(func(descriptor uintptr) {
		info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		if err != nil {
			return
		}
		roundTrip, minRoundTrip := time.Duration(info.Rtt)*time.Microsecond, time.Duration(min(info.Min_rtt, info.Rtt))*time.Microsecond
		sample = socketSample{
			writtenBytes: info.Bytes_sent - info.Bytes_retrans + uint64(info.Notsent_bytes), acknowledgedBytes: info.Bytes_acked,
			roundTrip: roundTrip, minRoundTrip: minRoundTrip,
			hasBacklog: info.Notsent_bytes > 0 || info.Unacked > maxDelayedSegments || roundTrip > minRoundTrip+maxAcknowledgementDelay,
		}
	})
	return sample
}
