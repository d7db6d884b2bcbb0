package grpcserver

import (
	"maps"
	"slices"
	"sync/atomic"
)

// inputCounters estimate the size of a connection's calls.
type inputCounters struct{ readBytes, callCount atomic.Int64 }

func (s *Socket) readNetwork(buffer []byte) (int, error) {
	readBytes, err := s.Conn.Read(buffer)
	s.input.readBytes.Add(int64(readBytes))
	return readBytes, err
}

// EstimateUnreadCalls returns about how many calls wait in the kernel's buffers of all connections. It makes a system call
// for each connection that has had several calls.
func (s *Server) EstimateUnreadCalls() (totalCount int) {
	s.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, c := range connections {
		totalCount += c.socket.estimateUnreadCalls()
	}
	return totalCount
}

func (s *Socket) estimateUnreadCalls() int {
	callCount, unreadBytes := s.input.callCount.Load(), 0
	if s.raw == nil || callCount <= 1 {
		return 0
	}
	// A closed socket has no unread calls.
	_ = s.raw.Control(func(descriptor uintptr) { unreadBytes = getUnreadBytes(int(descriptor)) })
	return int(float64(unreadBytes) * float64(callCount) / float64(max(1, s.input.readBytes.Load())))
}
