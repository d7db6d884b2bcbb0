package transport

import "encoding/binary"

const (
	// A payload of minReferencedBytes is queued without a copy.
	minReferencedBytes = 4 << 10
	// A buffer of minFullBufferBytes is continued in a new one. Growing it would copy a burst several times, while the
	// caller holds the mutex of consensus.
	minFullBufferBytes = 128 << 10
	// maxIdleBufferBytes bounds a buffer that stays allocated after a burst.
	maxIdleBufferBytes = 4 << 20
)

// frameQueue holds encoded frames: parts, followed by buffer[openOffset:].
type frameQueue struct {
	parts      [][]byte
	buffer     []byte
	openOffset int
	sizeBytes  int
}

// addFrame adds a frame of messageBytes, which consists of a copy of prefix, and payloads.
func (q *frameQueue) addFrame(messageBytes int, prefix []byte, payloads [][]byte) {
	if len(q.buffer) >= minFullBufferBytes && len(q.buffer)+len(prefix) > cap(q.buffer) {
		q.closePart()
		q.buffer, q.openOffset = nil, 0
	}
	q.sizeBytes += frameHeaderBytes + messageBytes
	q.buffer = append(binary.LittleEndian.AppendUint32(q.buffer, uint32(messageBytes)), prefix...)
	for _, payload := range payloads {
		if len(payload) < minReferencedBytes {
			q.buffer = append(q.buffer, payload...)
		} else {
			q.closePart()
			q.parts = append(q.parts, payload)
		}
	}
}

// closePart makes parts cover all frames.
func (q *frameQueue) closePart() {
	if q.openOffset < len(q.buffer) {
		q.parts, q.openOffset = append(q.parts, q.buffer[q.openOffset:]), len(q.buffer)
	}
}

// removeFrames empties the queue, and keeps its memory for reuse.
func (q *frameQueue) removeFrames() {
	if cap(q.buffer) > maxIdleBufferBytes {
		q.buffer = nil
	}
	clear(q.parts)
	*q = frameQueue{parts: q.parts[:0], buffer: q.buffer[:0]}
}
