package api

import (
	"io"
	"sync"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// gatewayBody is the body of an HTTP request of the gateway. It charges the largest request in it while that is read,
// because the JSON decoder keeps its buffer.
type gatewayBody struct {
	io.ReadCloser
	call      *gatewayCall
	service   *service
	readBytes atomic.Int64
	isReading atomic.Bool

	mutex sync.Mutex // Guards the fields below.
	// requestBytes were read since the last request of a stream.
	requestBytes int
	memory       *delivery
	isReleased   bool
	refusal      error
}

func (b *gatewayBody) Read(buffer []byte) (int, error) {
	b.isReading.Store(true)
	byteCount, err := b.ReadCloser.Read(buffer[:min(len(buffer), progressStepBytes)])
	b.isReading.Store(false)
	b.readBytes.Add(int64(byteCount))
	if !b.chargeBytes(byteCount) {
		return 0, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return byteCount, err
}

// chargeBytes does not wait, since bodies that hold a part of the pool would wait for each other.
func (b *gatewayBody) chargeBytes(byteCount int) (isAllowed bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestBytes += byteCount
	if b.isReleased || b.requestBytes <= mvcc.UnaccountedBytes {
		return !b.isReleased
	}
	if b.memory == nil {
		b.memory = b.service.stalls.startDelivery(b.call, &allocation{})
	}
	pool := b.service.requestMemory
	if !b.memory.tryGrow(pool, min(gatewayCopyCount*b.requestBytes, pool.maxMessageBytes)) {
		pool.refusalCount.Add(1)
		b.memory.Free()
		b.isReleased, b.refusal = true, rpctypes.ErrGRPCRequestTooManyRequests
	}
	return !b.isReleased
}

func (b *gatewayBody) startNextRequest() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.requestBytes = 0
}

// getRefusal returns nil unless a read has failed for lack of memory.
func (b *gatewayBody) getRefusal() error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.refusal
}

// releaseMemory makes further reads fail.
func (b *gatewayBody) releaseMemory() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReleased = true
	if b.memory != nil {
		b.memory.Free()
	}
}
