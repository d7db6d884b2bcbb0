package grpcserver

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/klauspost/compress/gzip"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/freelist"
)

var errIncompleteRequest = status.Error(codes.Internal, "grpc: the stream ended without a complete request")

// incomingMessage is a message without its prefix.
type incomingMessage struct {
	data         []byte
	isCompressed bool
}

// streamInput is the state of a stream's requests.
type streamInput struct {
	// prefix and partial hold the message that is arriving.
	prefix      [messagePrefixBytes]byte
	prefixBytes uint8
	partial     []byte
	// received holds the messages that the handler has not taken.
	received []incomingMessage
	// unreturnedBytes is the part of the stream's window that the client has used.
	unreturnedBytes int
	// chargedBytes is the stream's part of its client's input quota. It includes takenBytes, for the last message that the
	// handler has taken, and may hold during a wait.
	chargedBytes, takenBytes int
	// releaseRequest is set while the call has a reservation.
	releaseRequest func()
}

func (c *connection) handleData(frame *http2.DataFrame) error {
	// The connection's window is returned at once, so that a stream whose handler does not read blocks no other.
	c.unreturnedBytes += int(frame.Length)
	if c.unreturnedBytes >= connectionWindowBytes/4 {
		_ = c.framer.WriteWindowUpdate(0, uint32(c.unreturnedBytes))
		c.unreturnedBytes = 0
	}
	c.server.metrics.receivedBytes.Add(float64(frame.Length))
	s := c.streams[frame.StreamID]
	switch {
	case s == nil:
		return nil
	case s.isInputEnded:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeStreamClosed}
	case s.unreturnedBytes+int(frame.Length) > streamWindowBytes:
		return http2.StreamError{StreamID: s.id, Code: http2.ErrCodeFlowControl}
	}
	s.unreturnedBytes += int(frame.Length)
	s.transferredBytes += len(frame.Data())
	s.isInputEnded = frame.StreamEnded()
	var err error
	for data := frame.Data(); len(data) > 0 && err == nil && s.expectsMessage(); {
		data, err = s.consumeData(data)
	}
	if err == nil && s.isInputEnded && (s.isIncomplete || s.prefixBytes > 0) {
		err = errIncompleteRequest
	}
	if err != nil {
		s.failCall(err)
	}
	s.returnWindow()
	if len(s.received) > 0 || s.isInputEnded {
		signalChannel(s.readable)
	}
	return nil
}

func (s *Stream) expectsMessage() bool {
	return !s.isFinished && (s.isIncomplete || s.readable != nil)
}

// returnWindow lets the client send more, unless the handler has yet to take a message.
func (s *Stream) returnWindow() {
	if s.unreturnedBytes >= streamWindowBytes/4 && len(s.received) == 0 && !s.isInputEnded && s.expectsMessage() {
		_ = s.connection.framer.WriteWindowUpdate(s.id, uint32(s.unreturnedBytes))
		s.unreturnedBytes = 0
	}
}

// consumeData takes the part of data that belongs to the arriving message.
func (s *Stream) consumeData(data []byte) (remaining []byte, err error) {
	if s.httpRequest != nil {
		return nil, s.queueBodyPart(data)
	}
	copiedBytes := copy(s.prefix[s.prefixBytes:], data)
	s.prefixBytes, data = s.prefixBytes+uint8(copiedBytes), data[copiedBytes:]
	if s.prefixBytes < messagePrefixBytes {
		return nil, nil
	}
	sizeBytes, isCompressed := int(binary.BigEndian.Uint32(s.prefix[1:])), s.prefix[0] != 0
	if copiedBytes > 0 {
		if s.prefix[0] > 1 || isCompressed && !s.receivesGzip {
			return nil, status.Errorf(codes.Internal, "grpc: compression flag %d does not match grpc-encoding", s.prefix[0])
		}
		err = s.admitMessage(sizeBytes)
		if err != nil {
			return nil, err
		}
		if s.releaseRequest != nil {
			s.partial = make([]byte, 0, sizeBytes)
		}
	}
	partBytes := min(len(data), sizeBytes-len(s.partial))
	content, remaining := data[:partBytes], data[partBytes:]
	// A small unary request within one frame needs no copy if it is handled inline.
	isBorrowed := partBytes == sizeBytes
	if !isBorrowed {
		err = s.appendPart(content, sizeBytes)
		content = s.partial
	}
	if err != nil || len(content) < sizeBytes {
		return nil, err
	}
	s.prefixBytes, s.partial = 0, nil
	message := incomingMessage{content, isCompressed}
	if s.isIncomplete {
		s.startUnaryHandler(message, isBorrowed)
		return remaining, nil
	}
	unchargedBytes := messageOverheadBytes
	if isBorrowed {
		message.data, unchargedBytes = bytes.Clone(content), unchargedBytes+sizeBytes
	}
	err = s.chargeInput(unchargedBytes)
	if err == nil {
		s.received = append(s.received, message)
	}
	return remaining, err
}

// admitMessage checks the size of a message, and reserves the memory of a large unary one.
func (s *Stream) admitMessage(sizeBytes int) (err error) {
	config := &s.connection.server.config
	if sizeBytes > config.MaxReceiveBytes {
		return status.Errorf(codes.ResourceExhausted, "grpc: received message larger than max (%d vs. %d)", sizeBytes, config.MaxReceiveBytes)
	}
	if sizeBytes > smallMessageBytes && s.method.handleUnary != nil {
		s.releaseReservation() // The decompressed request replaces the compressed one.
		s.releaseRequest, err = config.ReserveRequest(s, sizeBytes)
	}
	return err
}

func (s *Stream) releaseReservation() {
	if s.releaseRequest != nil {
		s.releaseRequest()
		s.releaseRequest = nil
	}
}

// appendPart adds to a message of messageBytes. It charges the capacity that it allocates, which is messageBytes in the end.
func (s *Stream) appendPart(part []byte, messageBytes int) error {
	if requiredBytes := len(s.partial) + len(part); requiredBytes > cap(s.partial) {
		capacity := min(partialGrowthFactor*requiredBytes, messageBytes)
		if err := s.chargeInput(capacity - cap(s.partial)); err != nil {
			return err
		}
		s.partial = append(make([]byte, 0, capacity), s.partial...)
	}
	s.partial = append(s.partial, part...)
	return nil
}

func (s *Stream) chargeInput(sizeBytes int) error {
	if !s.client.input.tryAcquire(sizeBytes) {
		return s.connection.server.config.OverloadError
	}
	s.chargedBytes += sizeBytes
	return nil
}

// RecvMsg implements grpc.ServerStream. A message that cannot be decoded ends the call.
func (s *Stream) RecvMsg(request any) error {
	message, err := s.takeMessage()
	if err != nil {
		return err
	}
	err = s.decodeMessage(message, request)
	if err != nil {
		s.connection.mutex.Lock()
		defer s.connection.flushAndUnlock()
		s.failCall(err)
	}
	return err
}

// decodeMessage does not need the mutex.
func (s *Stream) decodeMessage(message incomingMessage, request any) (err error) {
	if message.isCompressed {
		message.data, err = s.decompressMessage(message.data)
	}
	if err != nil {
		return err
	}
	err = s.connection.server.config.Codec.Unmarshal(mem.BufferSlice{mem.SliceBuffer(message.data)}, request)
	if err != nil {
		return status.Errorf(codes.Internal, "grpc: error unmarshalling request: %v", err)
	}
	return nil
}

// takeMessage takes the mutex, and waits for a message.
func (s *Stream) takeMessage() (message incomingMessage, err error) {
	c := s.connection
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !s.isFinished { // Otherwise releaseResources returns the charge.
		s.client.input.addAmount(-s.takenBytes)
		s.chargedBytes, s.takenBytes = s.chargedBytes-s.takenBytes, 0
	}
	err = s.waitUntil(s.readable, func() bool { return len(s.received) > 0 || s.isInputEnded })
	if err != nil {
		return message, err
	}
	if len(s.received) == 0 {
		return message, io.EOF
	}
	message, s.received = removeFirst(s.received)
	if s.readable != nil {
		s.takenBytes = len(message.data) + messageOverheadBytes
		s.returnWindow()
		c.flushOutput()
	}
	return message, nil
}

var gzipReaders freelist.List[gzip.Reader]

// decompressMessage takes the mutex. It admits the size that ends a gzip member before it allocates that much.
func (s *Stream) decompressMessage(compressed []byte) ([]byte, error) {
	const sizeFieldBytes = 4
	reader := gzipReaders.TakeItem()
	defer gzipReaders.AddItem(reader)
	input := bytes.NewReader(compressed)
	defer input.Reset(nil)
	err := reader.Reset(input)
	if err != nil {
		return nil, status.Errorf(codes.Internal, "grpc: invalid gzip header: %v", err)
	}
	sizeBytes := int(binary.LittleEndian.Uint32(compressed[len(compressed)-sizeFieldBytes:]))
	s.connection.mutex.Lock()
	err = s.admitMessage(sizeBytes)
	s.connection.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	data := make([]byte, sizeBytes)
	readBytes, _ := io.ReadFull(reader, data) // The next read repeats an error.
	excessBytes, err := io.ReadFull(reader, make([]byte, 1))
	if readBytes+excessBytes != sizeBytes || !errors.Is(err, io.EOF) {
		return nil, status.Error(codes.Internal, "grpc: the request is not a single valid gzip member")
	}
	return data, nil
}
