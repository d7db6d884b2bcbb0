package rpc

import (
	"slices"
	"sync"
)

// Batcher lets the requests of a connection share a system call, as those of a busy grpc-go client do. The zero value
// is ready, and a nil Batcher defers nothing.
type Batcher struct {
	mutex     sync.Mutex
	openCount int
	conns     []*Conn // With deferred requests.
}

// OpenBatch defers the requests of all goroutines until the next call of CloseBatch, which must follow soon.
func (b *Batcher) OpenBatch() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.openCount++
}

// CloseBatch writes the deferred requests.
func (b *Batcher) CloseBatch() {
	b.mutex.Lock()
	conns := b.conns
	b.conns = nil
	b.openCount--
	b.mutex.Unlock()
	for _, c := range conns {
		c.mutex.Lock()
		c.flushFrames()
		c.mutex.Unlock()
	}
}

func (b *Batcher) tryDeferFlush(c *Conn) (isDeferred bool) {
	if b == nil {
		return false
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.openCount > 0 && !slices.Contains(b.conns, c) {
		b.conns = append(b.conns, c)
	}
	return b.openCount > 0
}
