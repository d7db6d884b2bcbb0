package grpcserver

import (
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/membudget"
)

// A call is aborted after it has not advanced in maxStalledSweepCount sweeps, or in proportionally fewer the further the
// unread messages exceed their share. See journal/resource-limits.md.
const maxStalledSweepCount = 12

// While the unread messages fill their share maxUnreadShareCount times, a connection with more than
// exemptUnreadBytes of them gets no new ones. Handlers would otherwise build them faster than the sweeps free them.
const (
	maxUnreadShareCount = 3
	exemptUnreadBytes   = 1 << 20
	memoryPollInterval  = 20 * time.Millisecond
)

// With this code, clientv3 resumes its watchers and repeats its reads.
var errUnread = status.Error(codes.Unavailable, "grpc: the client has stopped reading this call, and the server needs its memory")

// ReservedEnd is the last buffer of a message whose sender accounts for its memory.
type ReservedEnd interface {
	mem.Buffer
	MarkReservedEnd()
}

// unreadState is what a stream holds for a client that may have stopped reading.
type unreadState struct {
	// unreadBytes covers the messages without a ReservedEnd that are queued, or that a handler waits to queue.
	unreadBytes int
	// sweptBytes is the stream's progress at the last sweep.
	sweptBytes, stalledSweepCount int
	isReserved                    bool
	// pageBytes is the charge of SetPageBytes. It changes only under the mutex.
	pageBytes atomic.Int64
}

// MarkReserved declares that the handler accounts for the memory of all messages of the call.
func (s *Stream) MarkReserved() {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.isReserved = true
}

// chargeUnread counts message until releaseUnread.
func (s *Stream) chargeUnread(message *outgoingMessage) {
	if s.isReserved || len(message.buffers) == 0 {
		return
	}
	_, isReserved := message.buffers[len(message.buffers)-1].(ReservedEnd)
	if isReserved {
		return
	}
	message.unreadBytes = message.buffers.Len()
	s.unreadBytes += message.unreadBytes
	s.client.unreadBytes.Add(int64(message.unreadBytes))
	server := s.connection.server
	server.unreadBytes.Add(int64(message.unreadBytes))
	server.scheduleSweepIfDue()
}

func (s *Stream) releaseUnread(message *outgoingMessage) {
	s.unreadBytes -= message.unreadBytes
	s.client.unreadBytes.Add(-int64(message.unreadBytes))
	s.connection.server.unreadBytes.Add(-int64(message.unreadBytes))
	message.unreadBytes = 0
}

// SetPageBytes counts sizeBytes as unread, for a message that the handler has read from storage and will queue. The
// charge lasts until the next call or the end of the handler.
func (s *Stream) SetPageBytes(sizeBytes int) {
	if s.pageBytes.Load() == int64(sizeBytes) {
		return
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.hasHandler {
		s.replacePageCharge(sizeBytes)
	}
}

func (s *Stream) replacePageCharge(sizeBytes int) {
	addedBytes := int64(sizeBytes) - s.pageBytes.Swap(int64(sizeBytes))
	if addedBytes != 0 {
		s.client.unreadBytes.Add(addedBytes)
		s.connection.server.unreadBytes.Add(addedBytes)
		s.connection.server.scheduleSweepIfDue()
	}
}

// HasMemory reports whether WaitForMemory would return without waiting. It does not need the mutex. A call with a page
// never waits, because only sending the page frees its memory.
func (s *Stream) HasMemory() bool {
	return s.isCancelled.Load() || s.pageBytes.Load() > 0 ||
		s.client.unreadBytes.Load() <= exemptUnreadBytes || s.connection.server.countUnreadShares() < maxUnreadShareCount
}

// WaitForMemory returns when the handler may build another message, or its call has ended.
func (s *Stream) WaitForMemory() {
	for !s.HasMemory() && s.Context().Err() == nil {
		s.connection.server.metrics.memoryWaitSeconds.Add(memoryPollInterval.Seconds())
		time.Sleep(memoryPollInterval)
	}
}

// countUnreadShares returns how many times the unread messages fill their share.
func (s *Server) countUnreadShares() int {
	return int(s.unreadBytes.Load()) / s.config.Memory.GetBytes(membudget.UnreadMessages)
}

func (s *Server) scheduleSweepIfDue() {
	if s.countUnreadShares() > 0 && s.isSweepScheduled.CompareAndSwap(false, true) {
		time.AfterFunc(s.config.StallTimeout/maxStalledSweepCount, s.sweepConnections)
	}
}

func (s *Server) sweepConnections() {
	s.mutex.Lock()
	connections := slices.Collect(maps.Keys(s.connections))
	s.mutex.Unlock()
	for _, open := range connections {
		open.abortStalledCalls()
	}
	s.isSweepScheduled.Store(false)
	s.scheduleSweepIfDue()
}

// abortStalledCalls takes the mutex. It skips a call that only waits for its turn on a slow connection.
func (c *connection) abortStalledCalls() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	for _, s := range c.streams {
		s.stalledSweepCount++
		if s.unreadBytes == 0 || s.transferredBytes != s.sweptBytes || c.hasSentSinceSweep && s.getSendWindow() > 0 {
			s.sweptBytes, s.stalledSweepCount = s.transferredBytes, 0
		}
		if s.stalledSweepCount*c.server.countUnreadShares() >= maxStalledSweepCount {
			c.server.metrics.unreadCalls.Inc()
			s.abortUnreadCall()
		}
	}
	c.hasSentSinceSweep = false
}

func (s *Stream) abortUnreadCall() {
	s.discardOutput()
	s.result = errUnread
	s.stopMessages()
	s.scheduleOutput()
}
