package grpcserver

import (
	"container/list"
	"encoding/binary"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
)

// outgoingMessage is the part of a message that is not yet in frames.
type outgoingMessage struct {
	prefix  [messagePrefixBytes]byte
	buffers mem.BufferSlice
	// The offsets are those of the next byte in prefix and in the first of buffers.
	prefixOffset, bufferOffset int
	remainingBytes             int
	// unreadBytes is the charge of chargeUnread.
	unreadBytes int
}

// moveBytes appends the next sizeBytes to output, and frees the buffers that this completes.
func (m *outgoingMessage) moveBytes(output []byte, sizeBytes int) []byte {
	m.remainingBytes -= sizeBytes
	endLength := len(output) + sizeBytes
	prefixEnd := min(messagePrefixBytes, m.prefixOffset+sizeBytes)
	output, m.prefixOffset = append(output, m.prefix[m.prefixOffset:prefixEnd]...), prefixEnd
	for len(m.buffers) > 0 {
		data := m.buffers[0].ReadOnlyData()[m.bufferOffset:]
		partBytes := min(len(data), endLength-len(output))
		output = append(output, data[:partBytes]...)
		if partBytes < len(data) {
			m.bufferOffset += partBytes
			break
		}
		m.buffers[0].Free()
		m.buffers, m.bufferOffset = m.buffers[1:], 0
	}
	return output
}

// streamOutput is the state of a stream's responses.
type streamOutput struct {
	unsent      []outgoingMessage
	unsentBytes int
	// windowOffset is the stream's send window less the connection's initialStreamWindow, which the client can change.
	windowOffset int
	// queueElement is set while the stream is in the connection's sendQueue.
	queueElement              *list.Element
	hasSentHeaders, sendsGzip bool
	header, trailer           metadata.MD
	result                    error
}

func (s *Stream) getSendWindow() int { return s.connection.initialStreamWindow + s.windowOffset }

// addMessage moves as much of message into the connection's output as is allowed now, and queues the remainder.
func (s *Stream) addMessage(message outgoingMessage) error {
	c := s.connection
	if s.isFinished {
		message.buffers.Free()
		return errStreamEnded
	}
	if message.remainingBytes == 0 {
		message.buffers.Free()
		return nil
	}
	s.appendResponseHeaders()
	for len(s.unsent) == 0 && c.sendQueue.Len() == 0 && c.output.getSize() < writeBytes && s.appendDataFrame(&message) > 0 {
		if message.remainingBytes == 0 {
			return nil
		}
	}
	s.chargeUnread(&message)
	s.unsent = append(s.unsent, message)
	s.addUnsentBytes(message.remainingBytes)
	s.scheduleOutput()
	return nil
}

func (s *Stream) addUnsentBytes(sizeBytes int) {
	s.client.queued.addAmount(min(s.unsentBytes+sizeBytes, smallMessageBytes) - min(s.unsentBytes, smallMessageBytes))
	s.unsentBytes += sizeBytes
	s.connection.backlogBytes += sizeBytes
}

// appendDataFrame returns the size of the part of message that flow control has allowed.
func (s *Stream) appendDataFrame(message *outgoingMessage) int {
	c := s.connection
	sizeBytes := min(message.remainingBytes, maxFrameBytes, c.sendWindow, s.getSendWindow())
	if sizeBytes <= 0 {
		return 0
	}
	// The framer would copy the content twice.
	output := c.output.getBuffer()
	output.data = binary.BigEndian.AppendUint32(output.data, uint32(sizeBytes)<<8|uint32(http2.FrameData))
	output.data = binary.BigEndian.AppendUint32(append(output.data, 0), s.id)
	output.data = message.moveBytes(output.data, sizeBytes)
	c.sendWindow -= sizeBytes
	s.windowOffset -= sizeBytes
	s.transferredBytes += sizeBytes
	c.pings.hasResponded, c.hasSentSinceSweep = true, true
	return sizeBytes
}

// scheduleOutput runs after a change to the open stream's queue, window or status.
func (s *Stream) scheduleOutput() {
	c := s.connection
	if len(s.unsent) == 0 {
		if s.isFinished {
			s.appendTrailers()
			s.closeStream()
		}
		return
	}
	if min(s.getSendWindow(), c.sendWindow) <= 0 {
		c.pings.wasWindowExhausted = true
	}
	if s.getSendWindow() > 0 && s.queueElement == nil {
		s.queueElement = c.sendQueue.PushBack(s)
	}
}

// appendQueuedMessages fills the output with one frame of each waiting stream in turn.
func (c *connection) appendQueuedMessages(isOwnWriter bool) {
	limitBytes := writeBytes
	if isOwnWriter && c.output.buffer == nil && c.getSendableMessageBytes() > writeBytes {
		c.output.buffer, limitBytes = newBulkBuffer(), bulkWriteBytes
	}
	for c.sendQueue.Len() > 0 && c.sendWindow > 0 && c.output.getSize() < limitBytes {
		s := c.sendQueue.Front().Value.(*Stream)
		s.addUnsentBytes(-s.appendDataFrame(&s.unsent[0]))
		if s.unsent[0].remainingBytes == 0 {
			s.releaseUnread(&s.unsent[0])
			_, s.unsent = removeFirst(s.unsent)
		}
		if s.hasQueueCapacity() {
			signalChannel(s.writable)
		}
		c.sendQueue.MoveToBack(s.queueElement)
		if len(s.unsent) == 0 || s.getSendWindow() <= 0 {
			s.leaveSendQueue()
		}
		s.scheduleOutput()
	}
}

// getSendableMessageBytes returns how much of the next queued message flow control allows.
func (c *connection) getSendableMessageBytes() int {
	if c.sendQueue.Len() == 0 {
		return 0
	}
	s := c.sendQueue.Front().Value.(*Stream)
	return min(s.unsent[0].remainingBytes, c.sendWindow, s.getSendWindow())
}

func (s *Stream) leaveSendQueue() {
	if s.queueElement != nil {
		s.connection.sendQueue.Remove(s.queueElement)
		s.queueElement = nil
	}
}

func (s *Stream) discardOutput() {
	for _, message := range s.unsent {
		s.releaseUnread(&message)
		message.buffers.Free()
	}
	s.unsent = nil
	s.addUnsentBytes(-s.unsentBytes)
	s.leaveSendQueue()
}
