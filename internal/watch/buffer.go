package watch

import (
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/freelist"
)

const (
	// The sizes of reads from storage double from a quarter of a turn, 32 KiB by default, to 2 MiB. A large read is
	// decoded by more cores. The smallest is always granted, so streams that stop reading slow the others down but
	// never block them.
	readsPerTurn  = 4
	readSizeCount = 7
	// budgetShare is the inverse of the part of the remaining budget that one read may take.
	budgetShare = 16
)

// bufferPool recycles the buffers of reads from storage, and counts those that gRPC has not yet written.
type bufferPool struct {
	// usedBytes is the capacity of the shared buffers, except those of the smallest reads.
	usedBytes    atomic.Int64
	budgetBytes  int
	minReadBytes int
	// unused holds the buffers for reads of minReadBytes << index.
	unused [readSizeCount]freelist.List[sharedBuffer]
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
	return &bufferPool{budgetBytes: config.ReplayBytes, minReadBytes: max(1, config.TurnBytes/readsPerTurn)}
}

// getSizeIndex returns the index of the largest read size that is at most sizeBytes, or zero.
func (p *bufferPool) getSizeIndex(sizeBytes int) int {
	return min(bits.Len(uint(max(sizeBytes/p.minReadBytes, 1))), readSizeCount) - 1
}

// getReadBytes returns the largest read size within maxBytes and the budget, or else the smallest.
func (p *bufferPool) getReadBytes(maxBytes int) int {
	return p.minReadBytes << p.getSizeIndex(min(maxBytes, (p.budgetBytes-int(p.usedBytes.Load()))/budgetShare))
}

// getCapacity leaves room for the revision that crosses the limit of a read.
func (p *bufferPool) getCapacity(sizeIndex int) int {
	return p.minReadBytes<<sizeIndex + p.minReadBytes/2
}

func (p *bufferPool) acquireBuffer(readBytes int) *sharedBuffer {
	sizeIndex := p.getSizeIndex(readBytes)
	buffer := p.unused[sizeIndex].TakeItem()
	if buffer.data == nil {
		buffer.data = make([]byte, 0, p.getCapacity(sizeIndex))
	}
	return buffer
}

func (p *bufferPool) recycleBuffer(buffer *sharedBuffer) {
	sizeIndex := p.getSizeIndex(cap(buffer.data))
	if cap(buffer.data) == p.getCapacity(sizeIndex) && !buffer.isAbandoned.Load() {
		buffer.data = buffer.data[:0]
		p.unused[sizeIndex].AddItem(buffer)
	}
}

// shareBuffer takes a filled buffer and returns one that exactly borrowerCount streams must borrow.
func (p *bufferPool) shareBuffer(buffer *sharedBuffer, borrowerCount int) *sharedBuffer {
	// gRPC would not report that it has freed a buffer below its threshold.
	isSmall := len(buffer.data) <= p.getCapacity(0) || mem.IsBelowBufferPoolingThreshold(len(buffer.data))
	if isSmall || len(buffer.data) < cap(buffer.data)/2 {
		defer p.recycleBuffer(buffer)
		buffer = &sharedBuffer{data: slices.Clone(buffer.data)}
	}
	if !isSmall {
		buffer.pool = p
		buffer.referenceCount.Store(int32(borrowerCount))
		p.usedBytes.Add(int64(cap(buffer.data)))
	}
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
	mutex sync.Mutex
	// buffers is nil once the stream is closed.
	buffers map[*[]byte]*sharedBuffer
}

// borrowBuffer takes one of the references to buffer and returns its content, or nil if the stream is closed.
func (l *bufferLoans) borrowBuffer(buffer *sharedBuffer) mem.BufferSlice {
	switch {
	case len(buffer.data) == 0:
		return nil
	case buffer.pool == nil:
		return mem.BufferSlice{mem.SliceBuffer(buffer.data)}
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.buffers == nil {
		buffer.releaseReference()
		return nil
	}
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
	l.buffers = nil
}
