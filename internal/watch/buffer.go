package watch

import (
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"
)

// replayTurnFactor is the size of a read from storage in turns, while the budget lasts. Without budget a read is a
// turn divided by it, so streams that stop reading slow the others down but never block them.
const replayTurnFactor = 4

// bufferPool recycles the buffers of reads from storage, and counts those that gRPC has not yet written.
type bufferPool struct {
	// usedBytes is the capacity of the shared buffers. Each running read can exceed budgetBytes once.
	usedBytes      atomic.Int64
	budgetBytes    int64
	largeReadBytes int
	smallReadBytes int
	unused         sync.Pool
}

// sharedBuffer holds encoded events for one or more streams.
type sharedBuffer struct {
	data []byte
	// pool is nil if the buffer is too small to count, and is left to the garbage collector.
	pool           *bufferPool
	referenceCount atomic.Int32
	// isAbandoned prevents recycling, because gRPC may still read the buffer for a stream that was closed.
	isAbandoned atomic.Bool
}

func newBufferPool(config Config) *bufferPool {
	return &bufferPool{
		budgetBytes:    int64(config.ReplayBytes),
		largeReadBytes: config.TurnBytes * replayTurnFactor,
		smallReadBytes: max(1, config.TurnBytes/replayTurnFactor),
	}
}

func (p *bufferPool) getReadBytes() int {
	if p.usedBytes.Load() < p.budgetBytes {
		return p.largeReadBytes
	}
	return p.smallReadBytes
}

// getCapacity leaves room for the revision that crosses the limit of a read.
func (p *bufferPool) getCapacity() int { return p.largeReadBytes + p.smallReadBytes }

func (p *bufferPool) acquireBuffer() *sharedBuffer {
	if buffer, isReused := p.unused.Get().(*sharedBuffer); isReused {
		return buffer
	}
	return &sharedBuffer{data: make([]byte, 0, p.getCapacity()), pool: p}
}

func (p *bufferPool) recycleBuffer(buffer *sharedBuffer) {
	if cap(buffer.data) == p.getCapacity() && !buffer.isAbandoned.Load() {
		buffer.data = buffer.data[:0]
		p.unused.Put(buffer)
	}
}

// shareBuffer takes a filled buffer and returns one that exactly borrowerCount streams must borrow.
func (p *bufferPool) shareBuffer(buffer *sharedBuffer, borrowerCount int) *sharedBuffer {
	if len(buffer.data) < 2*p.smallReadBytes || mem.IsBelowBufferPoolingThreshold(cap(buffer.data)) {
		defer p.recycleBuffer(buffer)
		return &sharedBuffer{data: slices.Clone(buffer.data)}
	}
	buffer.referenceCount.Store(int32(borrowerCount))
	p.usedBytes.Add(int64(cap(buffer.data)))
	return buffer
}

func (b *sharedBuffer) releaseReference() {
	if b.referenceCount.Add(-1) == 0 {
		b.pool.usedBytes.Add(-int64(cap(b.data)))
		b.pool.recycleBuffer(b)
	}
}

// bufferLoans holds the references of one stream until gRPC has written the buffers. The stream must list them
// itself, because gRPC does not free the queued buffers of a broken connection. It implements mem.BufferPool.
type bufferLoans struct {
	mutex   sync.Mutex
	buffers map[*[]byte]*sharedBuffer
}

// borrowBuffer takes one of the references to buffer and returns its content.
func (l *bufferLoans) borrowBuffer(buffer *sharedBuffer) mem.BufferSlice {
	switch {
	case len(buffer.data) == 0:
		return nil
	case buffer.pool == nil:
		return mem.BufferSlice{mem.SliceBuffer(buffer.data)}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	data := new(buffer.data)
	l.buffers[data] = buffer
	return mem.BufferSlice{mem.NewBuffer(data, l)}
}

// Get completes mem.BufferPool. gRPC calls only Put on the pool of an existing buffer.
func (l *bufferLoans) Get(length int) *[]byte { return new(make([]byte, length)) }

// Put runs when gRPC has freed borrowed data.
func (l *bufferLoans) Put(data *[]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if buffer := l.buffers[data]; buffer != nil {
		delete(l.buffers, data)
		buffer.releaseReference()
	}
}

func (l *bufferLoans) abandonBuffers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, buffer := range l.buffers {
		buffer.isAbandoned.Store(true)
		buffer.releaseReference()
	}
	clear(l.buffers)
}
