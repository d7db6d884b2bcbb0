package rpc

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// maxReadsPerPoll keeps a busy socket from monopolizing a Poller. With one read, a stream of all
// changes falls behind as soon as a poll of the other sockets takes 2 ms.
const maxReadsPerPoll = 16

// socket is a TCP connection that can leave the Go runtime's network poller, which would otherwise
// wake a thread for every arrival even if a Poller reads the socket.
//
// Write never blocks, because a paused server must not block the goroutine that schedules requests
// for all servers. The callers' in-flight limit bounds the backlog.
type socket struct {
	net.Conn      // Closed once a Poller reads the socket.
	descriptor    int
	receivedBytes *atomic.Int64

	// waitReadable is set by a Poller. It precedes a read, so that none is wasted on EAGAIN, unless
	// the last fullReadCount reads have filled their buffer. Both are owned by the reader.
	waitReadable  func()
	fullReadCount int

	mutex      sync.Mutex
	backlog    []byte
	isDraining bool // A drainBacklog goroutine owns the write side.
	isClosed   bool
	drainer    sync.WaitGroup
}

// ReserveDescriptors grows the process's table of file descriptors to count, if its limit allows that. Linux otherwise
// grows it within socket(2), where every dialing goroutine holds a processor for tens of milliseconds.
func ReserveDescriptors(count int) {
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, count-1)
	if err == nil {
		_ = unix.Close(descriptor) // The table does not shrink.
	}
}

// newSocket takes over conn. The reader must call release.
func newSocket(conn *net.TCPConn, receivedBytes *atomic.Int64) (*socket, error) {
	s := &socket{Conn: conn, receivedBytes: receivedBytes}
	raw, err := conn.SyscallConn()
	if err == nil {
		controlError := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
		err = errors.Join(controlError, err)
	}
	if err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return s, nil
}

// leaveRuntimePoller makes Read wait in waitReadable.
func (s *socket) leaveRuntimePoller(waitReadable func()) {
	s.waitReadable = waitReadable
	_ = s.Conn.Close() // s.descriptor keeps the connection open.
}

func isRetryable(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }

func (s *socket) Read(buffer []byte) (int, error) {
	byteCount, err := s.readBytes(buffer)
	s.receivedBytes.Add(int64(byteCount))
	return byteCount, err
}

func (s *socket) readBytes(buffer []byte) (int, error) {
	// A goroutine that waits in poll(2) holds its processor until the runtime retakes it. Dozens of
	// them delay the senders by tens of milliseconds.
	if s.waitReadable == nil {
		return s.Conn.Read(buffer)
	}
	for {
		if s.fullReadCount%maxReadsPerPoll == 0 {
			s.waitReadable()
		}
		byteCount, err := unix.Read(s.descriptor, buffer)
		if s.fullReadCount++; byteCount < len(buffer) {
			s.fullReadCount = 0
		}
		switch {
		case byteCount > 0:
			return byteCount, nil
		case err == nil:
			return 0, io.EOF
		case !isRetryable(err):
			return 0, os.NewSyscallError("read", err)
		}
	}
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return 0, net.ErrClosed
	}
	writtenBytes := 0
	if !s.isDraining {
		// Any failure recurs in drainBacklog, which closes the socket.
		if writtenBytes, _ = unix.Write(s.descriptor, data); writtenBytes == len(data) {
			return len(data), nil
		}
		s.isDraining = true
		s.drainer.Go(s.drainBacklog)
	}
	s.backlog = append(s.backlog, data[max(writtenBytes, 0):]...)
	return len(data), nil
}

func (s *socket) drainBacklog() {
	for isDraining := true; isDraining; {
		_, _ = unix.Poll([]unix.PollFd{{Fd: int32(s.descriptor), Events: unix.POLLOUT}}, -1) // The loop retries.
		s.mutex.Lock()
		writtenBytes, err := unix.Write(s.descriptor, s.backlog)
		if s.backlog = s.backlog[max(writtenBytes, 0):]; len(s.backlog) == 0 {
			s.backlog, s.isDraining, isDraining = nil, false, false
		}
		s.mutex.Unlock()
		if err != nil && !isRetryable(err) {
			_ = s.Close() // The reader reports the failure.
			return
		}
	}
}

// Close wakes the reader and the drainer. The descriptor stays allocated until release, so that
// neither can touch another connection that reuses its number.
func (s *socket) Close() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isClosed {
		s.isClosed = true
		_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR) // Fails if the peer has reset the connection.
	}
	return nil
}

func (s *socket) release() {
	_ = s.Close()
	s.drainer.Wait()
	_ = s.Conn.Close()
	_ = unix.Close(s.descriptor)
}
