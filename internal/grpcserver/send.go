package grpcserver

import (
	"encoding/binary"
	"math"
	"runtime"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
)

// Compressed is an encoded message in gzip format. It may be sent once EnableGzip has returned true.
type Compressed mem.BufferSlice

// FirstPart is the start of an encoded message of MessageBytes. Sending it is StartMessage, for a handler whose stream is
// wrapped.
type FirstPart struct {
	MessageBytes int
	Buffers      mem.BufferSlice
}

// EnableGzip announces that the responses may be Compressed. It returns false if the client does not accept that, or if
// the response headers were sent without the announcement.
func (s *Stream) EnableGzip() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if !s.hasSentHeaders {
		s.sendsGzip = s.acceptsGzip || s.receivesGzip
	}
	if s.sendsGzip && s.connection.socket.raw != nil {
		s.connection.congestion.isMonitored = true
	}
	return s.sendsGzip
}

// SendMsg implements grpc.ServerStream. Like the other methods that send, it frees the buffers of the encoded message in
// their order, as they are copied or when the stream closes.
func (s *Stream) SendMsg(response any) error {
	message, err := s.encodeMessage(response)
	if err != nil {
		return err
	}
	return s.sendWhenWritable(message)
}

// StartMessage sends the first part of a message of sizeBytes. The caller must pass the remainder to ContinueMessage
// before it sends another message, or end the call.
func (s *Stream) StartMessage(sizeBytes int, part mem.BufferSlice) error {
	message, err := newMessage(sizeBytes, part)
	if err != nil {
		return err
	}
	return s.sendWhenWritable(message)
}

// ContinueMessage sends another part of the message of StartMessage.
func (s *Stream) ContinueMessage(part mem.BufferSlice) error {
	return s.sendWhenWritable(outgoingMessage{prefixOffset: messagePrefixBytes, buffers: part, remainingBytes: part.Len()})
}

// IsWritable reports whether WaitUntilWritable would return without waiting.
func (s *Stream) IsWritable() bool {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.hasQueueCapacity() && s.HasMemory()
}

// WaitUntilWritable lets a handler build its next message only when that can be queued.
func (s *Stream) WaitUntilWritable() error {
	s.WaitForMemory()
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.waitUntil(s.writable, s.hasQueueCapacity)
}

func (s *Stream) hasQueueCapacity() bool { return s.unsentBytes < maxUnsentBytes }

// QueueMessage is SendMsg as a part of batch. It never waits, so the caller must bound the queue with IsWritable.
func (s *Stream) QueueMessage(batch *Batch, response any) error {
	message, err := s.encodeMessage(response)
	if err != nil {
		return err
	}
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	defer batch.addConnection(s.connection)
	return s.addMessage(message)
}

// Respond ends a call with err, or else with response, which may be nil. It never waits for the client. If batch is
// nil, it writes to the socket itself.
func (s *Stream) Respond(batch *Batch, response any, err error) {
	s.sendResponse(batch, response, err, false)
}

// sendResponse is Respond. A caller that serves no other call sets isOwnWriter, and so writes long output itself.
func (s *Stream) sendResponse(batch *Batch, response any, err error, isOwnWriter bool) {
	var message outgoingMessage
	if err == nil && response != nil {
		message, err = s.encodeMessage(response)
	}
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = s.addMessage(message) // It fails only if the call has ended.
	s.finishCall(err)
	s.hasHandler = false
	s.releaseResources()
	if s.readable == nil {
		c.unaryHandlerCount--
	}
	switch {
	case batch != nil:
		batch.addConnection(c)
	case c.unaryHandlerCount > 0 && !c.isWriting:
		// Handlers often become runnable together. Those that run during the yield share this write.
		c.isWriting = true
		c.mutex.Unlock()
		runtime.Gosched()
		c.mutex.Lock()
		c.writeOutput(isOwnWriter)
	case !c.isWriting:
		c.isWriting = true
		c.writeOutput(isOwnWriter)
	}
}

// sendWhenWritable takes the mutex.
func (s *Stream) sendWhenWritable(message outgoingMessage) error {
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	if s.hasQueueCapacity() {
		return s.addMessage(message)
	}
	s.chargeUnread(&message)
	err := s.waitUntil(s.writable, s.hasQueueCapacity)
	s.releaseUnread(&message)
	if err != nil {
		message.buffers.Free()
		return err
	}
	return s.addMessage(message)
}

// encodeMessage does not need the mutex.
func (s *Stream) encodeMessage(response any) (outgoingMessage, error) {
	part, isPart := response.(FirstPart)
	if isPart {
		return newMessage(part.MessageBytes, part.Buffers)
	}
	compressed, isCompressed := response.(Compressed)
	if isCompressed {
		message, err := newMessage(mem.BufferSlice(compressed).Len(), mem.BufferSlice(compressed))
		message.prefix[0] = 1
		return message, err
	}
	buffers, err := s.connection.server.config.Codec.Marshal(response)
	if err != nil {
		return outgoingMessage{}, status.Errorf(codes.Internal, "grpc: error while marshaling: %v", err)
	}
	return newMessage(buffers.Len(), buffers)
}

// newMessage returns a message of sizeBytes that starts with buffers.
func newMessage(sizeBytes int, buffers mem.BufferSlice) (message outgoingMessage, err error) {
	if sizeBytes > math.MaxInt32 {
		buffers.Free()
		return message, status.Errorf(codes.ResourceExhausted, "response has %d bytes, the limit is %d", sizeBytes, math.MaxInt32)
	}
	message.buffers, message.remainingBytes = buffers, messagePrefixBytes+buffers.Len()
	binary.BigEndian.PutUint32(message.prefix[1:], uint32(sizeBytes))
	return message, nil
}
