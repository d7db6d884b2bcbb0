package rpc

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// Poller reads many connections on a few goroutines. Each reader runs as a coroutine, which costs a
// stack switch per arrival instead of a thread wake-up through the Go scheduler.
type Poller struct {
	loops     []pollLoop
	nextIndex atomic.Uint64
}

type pollLoop struct {
	descriptor int

	mutex     sync.Mutex
	readers   map[int32]func() (struct{}, bool) // By socket descriptor.
	isStopped bool
}

// NewPoller starts loopCount goroutines. They end after ctx does and their connections have closed.
func NewPoller(ctx context.Context, loopCount int) (*Poller, error) {
	p := &Poller{loops: make([]pollLoop, loopCount)}
	for index := range p.loops {
		descriptor, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
		if err != nil {
			return nil, fmt.Errorf("create poller: %w", err)
		}
		loop := &p.loops[index]
		loop.descriptor, loop.readers = descriptor, map[int32]func() (struct{}, bool){}
		go loop.pollSockets(ctx)
	}
	return p, nil
}

// tryStartReader runs read, which blocks only in socket.Read, until it returns, and releases the socket.
func (p *Poller) tryStartReader(socket *socket, read func()) bool {
	loop := &p.loops[p.nextIndex.Add(1)%uint64(len(p.loops))]
	loop.mutex.Lock()
	defer loop.mutex.Unlock()
	// EPOLLOUT causes a first run at once, for input that the handshake has already buffered.
	event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT, Fd: int32(socket.descriptor)}
	if loop.isStopped || unix.EpollCtl(loop.descriptor, unix.EPOLL_CTL_ADD, socket.descriptor, event) != nil {
		return false
	}
	loop.readers[event.Fd], _ = iter.Pull(func(yield func(struct{}) bool) {
		event.Events = unix.EPOLLIN
		_ = unix.EpollCtl(loop.descriptor, unix.EPOLL_CTL_MOD, socket.descriptor, event) // Both descriptors are open.
		socket.leaveRuntimePoller(func() { yield(struct{}{}) })
		read()
		_ = unix.EpollCtl(loop.descriptor, unix.EPOLL_CTL_DEL, socket.descriptor, nil)
		loop.mutex.Lock()
		delete(loop.readers, event.Fd)
		loop.mutex.Unlock()
		socket.release()
	})
	return true
}

func (l *pollLoop) pollSockets(ctx context.Context) {
	const stopCheckMillis = 200
	defer unix.Close(l.descriptor)
	events := make([]unix.EpollEvent, 256)
	for isStopped := false; !isStopped; {
		eventCount, _ := unix.EpollWait(l.descriptor, events, stopCheckMillis) // Fails only with EINTR.
		for _, event := range events[:max(eventCount, 0)] {
			l.mutex.Lock()
			resume := l.readers[event.Fd]
			l.mutex.Unlock()
			resume()
		}
		l.mutex.Lock()
		isStopped = ctx.Err() != nil && len(l.readers) == 0
		l.isStopped = isStopped
		l.mutex.Unlock()
	}
}
