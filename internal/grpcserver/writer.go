package grpcserver

import (
	"slices"
	"sync"

	"github.com/voskar-cloud/revstore/internal/freelist"
)

// maxInlineWriteCount bounds the work that one connection can take from a goroutine that serves others too.
const maxInlineWriteCount = 4

type outputBuffer struct{ data []byte }

// outputBuffers have room for the frame that crosses writeBytes, and for the overhead of TLS.
var outputBuffers = sync.Pool{New: func() any { return &outputBuffer{make([]byte, 0, writeBytes+2*maxFrameBytes)} }}

func newOutputBuffer() *outputBuffer { return outputBuffers.Get().(*outputBuffer) }

var bulkBuffers freelist.List[outputBuffer]

// newBulkBuffer is newOutputBuffer for bulkWriteBytes.
func newBulkBuffer() *outputBuffer {
	buffer := bulkBuffers.TakeItem()
	buffer.data = slices.Grow(buffer.data, bulkWriteBytes+2*maxFrameBytes)
	return buffer
}

func (b *outputBuffer) isBulk() bool { return cap(b.data) > bulkWriteBytes }

func (b *outputBuffer) recycleBuffer() {
	b.data = b.data[:0]
	if b.isBulk() {
		bulkBuffers.AddItem(b)
	} else {
		outputBuffers.Put(b)
	}
}

// outputQueue has a buffer only while it is not empty.
type outputQueue struct{ buffer *outputBuffer }

func (q *outputQueue) getSize() int {
	if q.buffer == nil {
		return 0
	}
	return len(q.buffer.data)
}

func (q *outputQueue) getBuffer() *outputBuffer {
	if q.buffer == nil {
		q.buffer = newOutputBuffer()
	}
	return q.buffer
}

func (q *outputQueue) Write(frame []byte) (int, error) {
	buffer := q.getBuffer()
	buffer.data = append(buffer.data, frame...)
	return len(frame), nil
}

// Batch combines the output of several calls into one write for each connection. The zero value is empty. It is not
// safe for concurrent use.
type Batch struct{ connections []*connection }

func (b *Batch) addConnection(c *connection) {
	if c.output.getSize() >= writeBytes {
		c.flushOutput()
	} else if !slices.Contains(b.connections, c) {
		b.connections = append(b.connections, c)
	}
}

// Flush writes the output and empties the batch. It never waits for a client.
func (b *Batch) Flush() {
	for _, c := range b.connections {
		c.mutex.Lock()
		c.flushAndUnlock()
	}
	clear(b.connections)
	b.connections = b.connections[:0]
}

func (c *connection) flushAndUnlock() {
	c.flushOutput()
	c.mutex.Unlock()
}

// flushOutput makes sure that the output will be written. It may release the mutex, but never waits for the client.
func (c *connection) flushOutput() {
	if !c.isWriting {
		c.isWriting = true
		c.writeOutput(false)
	}
}

// writeOutput is called by the goroutine that has set isWriting. Unless that is the connection's own writer, it starts
// one when the socket is full or the output is long. It releases the mutex during each write.
func (c *connection) writeOutput(isOwnWriter bool) {
	for writeCount := 0; c.state < stateDrained; writeCount++ {
		c.appendQueuedMessages(isOwnWriter)
		c.acknowledgePingIfDue()
		if c.output.getSize() == 0 {
			c.endIfDrained()
			break
		}
		if writeCount == maxInlineWriteCount && !isOwnWriter {
			go c.runWriter(nil, nil)
			return
		}
		buffer, unwritten := c.tryWriteOutput()
		c.startProbeIfDue(len(buffer.data))
		if len(unwritten) > 0 {
			c.server.metrics.blockedWrites.Inc()
			c.backlogBytes += len(unwritten)
			go c.runWriter(buffer, unwritten)
			return
		}
		buffer.recycleBuffer()
	}
	c.isWriting = false
}

// tryWriteOutput takes the output, and returns the part of buffer that the socket has not accepted.
func (c *connection) tryWriteOutput() (buffer *outputBuffer, unwritten []byte) {
	buffer, c.output.buffer = c.output.buffer, nil
	c.outputTaken.Signal()
	c.mutex.Unlock()
	defer c.mutex.Lock()
	c.server.metrics.writes.Inc()
	c.server.metrics.sentBytes.Add(float64(len(buffer.data)))
	buffer, err := c.socket.encryptOutput(buffer)
	if err != nil {
		c.closeConnection()
		return buffer, nil
	}
	return buffer, c.socket.writer.TryWrite(buffer.data)
}

// runWriter takes over isWriting. It waits until the socket has accepted unwritten, a part of buffer, and then takes the
// mutex.
func (c *connection) runWriter(buffer *outputBuffer, unwritten []byte) {
	if buffer != nil {
		_, err := c.socket.Conn.Write(unwritten)
		buffer.recycleBuffer()
		if err != nil {
			c.closeConnection()
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.backlogBytes -= len(unwritten)
	c.writeOutput(true)
}
