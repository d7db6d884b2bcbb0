package rpc

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

const (
	messagePrefixBytes = 5
	frameHeaderBytes   = 9
	maxFrameBytes      = 16 << 10
	initialWindowBytes = 65535
	connWindowBytes    = 1 << 30
	keepaliveInterval  = 10 * time.Second // etcd's servers reject pings more frequent than 5 s.
)

// ErrNotSent reports that no connection could take a call, so the server never saw it.
var ErrNotSent = status.Error(codes.Unavailable, "no connection is ready")

// Options configure a connection.
type Options struct {
	TLS           *tls.Config   // nil selects plaintext.
	Timeout       time.Duration // Of a unary call; default 15 s.
	WindowBytes   int           // Receive window of a stream; default 4 MiB.
	Poller        *Poller       // Optional. Callbacks must then not block.
	Batcher       *Batcher      // Optional.
	AcceptsGzip   bool
	ReceivedBytes *atomic.Int64 // Optional counter of the bytes that are read from the socket.
}

// Conn is one HTTP/2 connection to a gRPC server.
type Conn struct {
	endpoint  string
	options   Options
	socket    *socket
	transport net.Conn      // The socket, or TLS on top of it.
	input     *bufio.Reader // Of transport. It holds at least one frame.
	framer    *http2.Framer
	hasInput  atomic.Bool   // A frame arrived since the last keepalive check.
	closed    chan struct{} // Closed when the reader goroutine has failed all calls.
	draining  chan struct{} // Closed when the connection takes no new call.

	mutex            sync.Mutex // Guards the fields below and the write side of framer.
	output           bytes.Buffer
	flushedOutput    bytes.Buffer // Owned by the goroutine that has set isFlushing.
	isFlushing       bool
	headers          headerEncoder
	streams          map[uint32]*Stream
	blockedStreams   []*Stream // Streams with unsent bytes, oldest first.
	nextStreamID     uint32
	maxStreamCount   uint32
	sendWindow       int
	streamSendWindow int
	isDraining       bool
}

// Consumer processes a unary response while it arrives. data holds the received bytes that it has not consumed yet.
type Consumer func(data []byte) (consumedBytes int)

// Stream is one call.
type Stream struct {
	conn          *Conn
	id            uint32
	deadline      time.Time            // Unary calls only.
	handleMessage func(message []byte) // nil for a unary call.
	consume       Consumer             // Optional, for a unary call.
	handleEnd     func(response []byte, err error)

	sendWindow int    // Guarded by conn.mutex.
	unsent     []byte // Guarded by conn.mutex.

	input               []byte // Owned by the reader goroutine.
	unacknowledgedBytes int    // Owned by the reader goroutine.
}

// Close closes the connection. Open calls end with an Unavailable error.
func (c *Conn) Close() { _ = c.socket.Close() }

// GetEndpoint returns the endpoint that was dialed.
func (c *Conn) GetEndpoint() string { return c.endpoint }

// StartCall sends a unary request. Unless it returns an error, handleEnd is called exactly once. consume may be nil.
func (c *Conn) StartCall(method string, request Message, consume Consumer, handleEnd func(response []byte, err error)) error {
	return c.startStream(&Stream{deadline: time.Now().Add(c.options.Timeout), consume: consume, handleEnd: handleEnd}, method, request)
}

// OpenStream starts a bidirectional call that requires a leader, and sends its first request.
// Unless it returns an error, handleEnd is called exactly once, after the last handleMessage.
func (c *Conn) OpenStream(method string, request Message, handleMessage func([]byte), handleEnd func(error)) (*Stream, error) {
	stream := &Stream{handleMessage: handleMessage, handleEnd: func(_ []byte, err error) { handleEnd(err) }}
	return stream, c.startStream(stream, method, request)
}

// Send sends a further request. It does nothing if the stream has ended.
func (s *Stream) Send(request Message) {
	c := s.conn
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.streams[s.id] == s {
		c.sendMessage(s, request)
	}
}

// Cancel ends the stream. Messages that the reader has already received may follow its handleEnd.
func (s *Stream) Cancel() {
	s.conn.failStreams(status.Error(codes.Canceled, "stream canceled"), func(other *Stream) bool { return other == s })
}

func (c *Conn) startStream(stream *Stream, method string, request Message) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isDraining || uint32(len(c.streams)) >= c.maxStreamCount {
		return ErrNotSent
	}
	stream.conn, stream.id, stream.sendWindow = c, c.nextStreamID, c.streamSendWindow
	c.streams[stream.id] = stream
	if c.nextStreamID += 2; c.nextStreamID >= math.MaxInt32 {
		c.startDraining()
	}
	block := c.headers.encodeHeaders(method, !stream.isUnary())
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream.id, BlockFragment: block, EndHeaders: true})
	c.sendMessage(stream, request)
	return nil
}

func (s *Stream) isUnary() bool { return s.handleMessage == nil }

// sendMessage queues what flow control holds back. The caller holds c.mutex.
func (c *Conn) sendMessage(stream *Stream, message Message) {
	if len(stream.unsent) == 0 {
		message = c.writeData(stream, message)
		if len(message) > 0 {
			c.blockedStreams = append(c.blockedStreams, stream)
		}
	}
	stream.unsent = append(stream.unsent, message...)
	if !c.options.Batcher.tryDeferFlush(c) {
		c.flushFrames()
	}
}

// writeData frames as much of data as the send windows allow and returns the rest.
func (c *Conn) writeData(stream *Stream, data []byte) []byte {
	for {
		byteCount := min(len(data), maxFrameBytes, c.sendWindow, stream.sendWindow)
		if byteCount <= 0 {
			return data
		}
		_ = c.framer.WriteData(stream.id, stream.isUnary() && byteCount == len(data), data[:byteCount])
		c.sendWindow -= byteCount
		stream.sendWindow -= byteCount
		data = data[byteCount:]
	}
}

// flushFrames writes the buffered frames with one system call, or leaves them to a goroutine that is writing. The
// caller holds c.mutex, which is released during the call.
func (c *Conn) flushFrames() {
	for !c.isFlushing && c.output.Len() > 0 {
		c.isFlushing, c.output, c.flushedOutput = true, c.flushedOutput, c.output
		c.mutex.Unlock()
		if _, err := c.flushedOutput.WriteTo(c.transport); err != nil {
			c.flushedOutput.Reset()
			c.Close()
		}
		c.mutex.Lock()
		c.isFlushing = false
	}
}

// startDraining refuses new calls. The caller holds c.mutex.
func (c *Conn) startDraining() {
	if !c.isDraining {
		c.isDraining = true
		close(c.draining)
	}
}

// removeStream reports whether it removed the stream, in which case the caller must call handleEnd.
// The caller holds c.mutex.
func (c *Conn) removeStream(stream *Stream) bool {
	isOpen := c.streams[stream.id] == stream
	delete(c.streams, stream.id)
	stream.unsent = nil
	if c.isDraining && len(c.streams) == 0 {
		c.Close()
	}
	return isOpen
}

// failStreams cancels the calls that match and ends them with err.
func (c *Conn) failStreams(err error, matches func(*Stream) bool) {
	var failedStreams []*Stream
	c.mutex.Lock()
	for _, stream := range c.streams {
		if matches(stream) {
			_ = c.framer.WriteRSTStream(stream.id, http2.ErrCodeCancel)
			c.removeStream(stream)
			failedStreams = append(failedStreams, stream)
		}
	}
	c.flushFrames()
	c.mutex.Unlock()
	for _, stream := range failedStreams {
		stream.handleEnd(nil, err)
	}
}

// enforceTimeouts fails overdue calls, and closes a connection whose peer ignores a ping. One
// ticker per connection is cheaper than one timer per call.
func (c *Conn) enforceTimeouts() {
	ticker := time.NewTicker(min(time.Second, c.options.Timeout/4))
	defer ticker.Stop()
	timeoutError := status.Errorf(codes.DeadlineExceeded, "no response within %s", c.options.Timeout)
	idleSince, isPingSent := time.Now(), false
	for {
		select {
		case <-c.closed:
			return
		case now := <-ticker.C:
			c.mutex.Lock()
			switch idleTime := now.Sub(idleSince); {
			case c.hasInput.Swap(false) || len(c.streams) == 0 && !isPingSent:
				idleSince, isPingSent = now, false
			case idleTime > 3*keepaliveInterval:
				c.Close()
			case idleTime > keepaliveInterval && !isPingSent:
				isPingSent = true
				_ = c.framer.WritePing(false, [8]byte{})
			}
			c.mutex.Unlock()
			c.failStreams(timeoutError, func(s *Stream) bool { return s.isUnary() && now.After(s.deadline) })
		}
	}
}
