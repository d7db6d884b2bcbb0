package transport

import (
	"encoding/binary"
	"fmt"
	"net"
	"time"
)

const (
	frameHeaderBytes = 4
	// readBufferBytes holds an entry of the usual maximum size.
	readBufferBytes = 512 << 10
)

// appendFrame appends a keepalive if message is empty.
func appendFrame(buffer, message []byte) []byte {
	return append(binary.LittleEndian.AppendUint32(buffer, uint32(len(message))), message...)
}

// frameDecoder splits a byte stream into messages.
type frameDecoder struct {
	buffer   []byte   // reused by all reads, except those of a larger frame
	pending  []byte   // an incomplete frame, followed by free capacity
	messages [][]byte // the reused result of decodeMessages
}

// getReadBuffer returns the space for the next read, which overwrites the previous messages.
func (d *frameDecoder) getReadBuffer() []byte {
	if d.buffer == nil {
		d.buffer = make([]byte, 0, readBufferBytes)
	}
	frameBytes := frameHeaderBytes
	if len(d.pending) >= frameHeaderBytes {
		frameBytes += int(binary.LittleEndian.Uint32(d.pending))
	}
	if frameBytes <= readBufferBytes {
		d.pending = append(d.buffer[:0], d.pending...)
	} else if cap(d.pending) < frameBytes {
		d.pending = append(make([]byte, 0, frameBytes), d.pending...)
	}
	return d.pending[len(d.pending):cap(d.pending)]
}

// decodeMessages returns the messages that byteCount more bytes in the read buffer complete. The next call
// overwrites the list.
func (d *frameDecoder) decodeMessages(byteCount int) (messages [][]byte, err error) {
	clear(d.messages)
	d.pending, messages = d.pending[:len(d.pending)+byteCount], d.messages[:0]
	for len(d.pending) >= frameHeaderBytes {
		messageBytes := binary.LittleEndian.Uint32(d.pending)
		if messageBytes > MaxMessageBytes {
			return messages, fmt.Errorf("message of %d bytes exceeds the limit of %d", messageBytes, MaxMessageBytes)
		}
		end := frameHeaderBytes + int(messageBytes)
		if end > len(d.pending) {
			break
		}
		if messageBytes > 0 {
			messages = append(messages, d.pending[frameHeaderBytes:end:end])
		}
		d.pending = d.pending[end:]
	}
	d.messages = messages
	return messages, nil
}

func readWithTimeout(connection net.Conn, buffer []byte, timeout time.Duration) (int, error) {
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return 0, err
	}
	return connection.Read(buffer)
}
