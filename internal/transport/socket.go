package transport

import (
	"net"
	"sync"
	"syscall"

	"github.com/voskar-cloud/revstore/internal/rawsocket"
)

// batchBytes bounds the writes that share a system call. On loopback, a system call for each TLS record costs more than
// the encryption.
const batchBytes = 112 << 10

// socket is an outbound TCP connection whose Write does not block unless setBlocking allows it. It lies below TLS,
// which cannot continue after a partial write.
type socket struct {
	*net.TCPConn
	raw    syscall.RawConn
	writer *rawsocket.Writer

	mutex      sync.Mutex // guards the fields below; TLS also writes while it reads
	isBlocking bool
	// unsent holds the bytes that Write has accepted and the kernel has not.
	unsent []byte
	// batch collects the writes while isBatching is set.
	batch      []byte
	isBatching bool
}

func newSocket(connection *net.TCPConn) (*socket, error) {
	raw, err := connection.SyscallConn()
	return &socket{TCPConn: connection, raw: raw, writer: rawsocket.NewWriter(raw), isBlocking: true}, err
}

// Write implements net.Conn. If it must not block, it leaves any error to the next call of setBlocking.
func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.batch)+len(data) > batchBytes {
		if err := s.writeBatch(); err != nil {
			return 0, err
		}
	}
	if !s.isBatching || len(data) > batchBytes {
		return s.writeData(data)
	}
	s.batch = append(s.batch, data...)
	return len(data), nil
}

// startBatch lets the writes until endBatch share their system calls.
func (s *socket) startBatch() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBatching = true
}

func (s *socket) endBatch() error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isBatching = false
	return s.writeBatch()
}

func (s *socket) writeBatch() (err error) {
	if len(s.batch) > 0 {
		_, err = s.writeData(s.batch)
	}
	s.batch = s.batch[:0]
	return err
}

func (s *socket) writeData(data []byte) (int, error) {
	if s.isBlocking {
		return s.TCPConn.Write(data)
	}
	unwritten := data
	if len(s.unsent) == 0 {
		unwritten = s.writer.TryWrite(data)
	}
	s.unsent = append(s.unsent, unwritten...)
	return len(data), nil
}

func (s *socket) hasUnsentBytes() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.unsent) > 0
}

// setBlocking selects whether Write may block. It first writes the unsent bytes, and can block for that.
func (s *socket) setBlocking(isBlocking bool) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) > 0 {
		_, err = s.TCPConn.Write(s.unsent)
	}
	s.isBlocking, s.unsent = isBlocking, nil
	return err
}
