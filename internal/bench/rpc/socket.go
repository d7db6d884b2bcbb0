package rpc

import (
	"net"
	"sync"
	"syscall"
)

// socket is a TCP connection whose Write never blocks. A paused server would otherwise block the
// goroutine that schedules requests for all servers. The callers' in-flight limit bounds backlog.
type socket struct {
	net.Conn
	raw syscall.RawConn

	mutex      sync.Mutex
	backlog    []byte
	isDraining bool // A drainBacklog goroutine owns the write side.
}

func (s *socket) Write(data []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	writtenBytes := 0
	if !s.isDraining {
		// Any failure recurs in drainBacklog, which closes the connection.
		_ = s.raw.Write(func(descriptor uintptr) bool {
			byteCount, _ := syscall.Write(int(descriptor), data)
			writtenBytes = max(byteCount, 0)
			return true
		})
		if writtenBytes == len(data) {
			return len(data), nil
		}
		s.isDraining = true
		go s.drainBacklog()
	}
	s.backlog = append(s.backlog, data[writtenBytes:]...)
	return len(data), nil
}

func (s *socket) drainBacklog() {
	for {
		s.mutex.Lock()
		data := s.backlog
		s.backlog, s.isDraining = nil, len(data) > 0
		s.mutex.Unlock()
		if len(data) == 0 {
			return
		}
		if _, err := s.Conn.Write(data); err != nil {
			_ = s.Close() // The reader goroutine reports the failure.
		}
	}
}
