package api

import (
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clock"
)

// breakerDuration is short against the queue of writes that an overloaded member still has to apply.
const breakerDuration = 50 * time.Millisecond

// overloadBreaker refuses writes for a moment after the Backend has refused one for overload. The Backend sees a write
// only after it was decoded and encoded, so its refusals alone can take all the CPU. See journal/overload.md.
type overloadBreaker struct {
	// endNanos is the monotonic time until which writes are refused.
	endNanos atomic.Int64
}

func (b *overloadBreaker) recordOverload() {
	b.endNanos.Store(int64(clock.System{}.ReadMonotonic() + breakerDuration))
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
