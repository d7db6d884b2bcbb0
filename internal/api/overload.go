package api

import (
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clock"
)

const (
	// breakerDuration is short against the queue of writes that an overloaded member still has to apply.
	breakerDuration = 50 * time.Millisecond
	// maxBreakerDuration limits the effect of a suspension during which the whole process was paused.
	maxBreakerDuration = 500 * time.Millisecond
	// A suspension shorter than minSuspension shows that the member has CPU to spare.
	minSuspension = 5 * time.Millisecond
	// overloadDuration is how long a member counts as overloaded after the Backend has refused a write.
	overloadDuration = 5 * time.Second
)

// overloadBreaker refuses writes for a moment after the Backend has refused one for overload. The Backend sees a write
// only after it was decoded and encoded, so its refusals alone can take all the CPU. See journal/overload.md.
type overloadBreaker struct {
	// endNanos is the monotonic time until which writes are refused, and overloadEndNanos that of the overload.
	endNanos, overloadEndNanos atomic.Int64
}

func (b *overloadBreaker) recordOverload() {
	now := clock.System{}.ReadMonotonic()
	b.refuseUntil(now + breakerDuration)
	b.overloadEndNanos.Store(int64(now + overloadDuration))
}

// recordSuspension gives the readers of an overloaded member as much time to refuse writes as they were suspended.
// The queue has moved into the sockets meanwhile, where the Backend cannot see it.
func (b *overloadBreaker) recordSuspension(duration time.Duration) {
	if now := (clock.System{}).ReadMonotonic(); duration >= minSuspension && now < time.Duration(b.overloadEndNanos.Load()) {
		b.refuseUntil(now + min(duration, maxBreakerDuration))
	}
}

func (b *overloadBreaker) refuseUntil(end time.Duration) {
	b.endNanos.Store(max(b.endNanos.Load(), int64(end)))
}

func (b *overloadBreaker) refusesMethod(method string) bool {
	return isWriteMethod(method) && clock.System{}.ReadMonotonic() < time.Duration(b.endNanos.Load())
}

// isWriteMethod reports whether method is a KV call that can write.
func isWriteMethod(method string) bool {
	switch method {
	case pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName, pb.KV_Compact_FullMethodName:
		return true
	default:
		return false
	}
}
