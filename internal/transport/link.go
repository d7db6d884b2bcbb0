package transport

import (
	"cmp"
	"context"
	"net"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/etcd/client/pkg/v3/types"
)

// maxDirectWriteBytes bounds what Flush writes itself. Copying and encrypting more takes longer than waking the
// peers' writer goroutines, which work in parallel.
const maxDirectWriteBytes = 64 << 10

// link is an upgraded outbound connection.
type link struct {
	// Conn is socket, or a TLS connection over it.
	net.Conn
	socket    *socket
	peerURL   string
	sentBytes prometheus.Counter

	// writeMutex is held from taking the sender's queue until it is written, and guards the fields below.
	writeMutex sync.Mutex
	// spareQueue alternates with the sender's queue.
	spareQueue frameQueue
	// hasWritten reports a write since the last keepalive was due.
	hasWritten bool
}

// flushQueue writes the queue on the calling goroutine, or wakes the writer goroutine for whatever would block.
func (s *sender) flushQueue() {
	s.mutex.Lock()
	current, queuedBytes := s.link, s.queue.sizeBytes
	s.mutex.Unlock()
	if queuedBytes == 0 {
		return
	}
	isWritten := false
	if queuedBytes <= maxDirectWriteBytes && current.writeMutex.TryLock() {
		// The only errors are those of TLS, which returns them again for the next write.
		_ = s.writeQueue(current)
		isWritten = !current.socket.hasUnsentBytes()
		current.writeMutex.Unlock()
	}
	if !isWritten {
		s.transport.metrics.deferredWrites.Inc()
		notify(s.writeSignal)
	}
}

// runWriter does the writes that can block, and sends keepalives on an idle link.
func (s *sender) runWriter(ctx context.Context, current *link) error {
	roundTripSeconds := s.transport.metrics.roundTripSeconds.WithLabelValues(types.ID(s.id).String())
	timer := time.NewTimer(s.transport.getKeepaliveDelay())
	defer timer.Stop()
	// The first frame completes the handshake.
	err := s.writeBlocking(current, true)
	s.setLink(current)
	defer s.setLink(nil)
	for err == nil {
		select {
		case <-s.writeSignal:
			err = s.writeBlocking(current, false)
		case <-timer.C:
			timer.Reset(s.transport.getKeepaliveDelay())
			err = s.writeBlocking(current, true)
			current.socket.sampleRoundTrip(roundTripSeconds)
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	return err
}

func (s *sender) writeBlocking(current *link, isKeepaliveDue bool) error {
	current.writeMutex.Lock()
	defer current.writeMutex.Unlock()
	err := current.socket.setBlocking(true)
	if err == nil {
		err = s.writeQueue(current)
	}
	if err == nil && isKeepaliveDue && !current.hasWritten {
		err = current.writeFrames(appendFrame(nil, nil))
	}
	current.hasWritten = current.hasWritten && !isKeepaliveDue
	return cmp.Or(err, current.socket.setBlocking(false))
}

// writeQueue writes everything that is queued. The caller holds current.writeMutex.
func (s *sender) writeQueue(current *link) error {
	s.mutex.Lock()
	if s.link != current || s.queue.sizeBytes == 0 {
		s.mutex.Unlock()
		return nil
	}
	current.spareQueue, s.queue = s.queue, current.spareQueue
	s.mutex.Unlock()
	defer current.spareQueue.removeFrames()
	current.spareQueue.closePart()
	return current.writeFrames(current.spareQueue.parts...)
}

func (l *link) writeFrames(parts ...[]byte) (err error) {
	l.hasWritten = true
	l.socket.startBatch()
	for index := 0; index < len(parts) && err == nil; index++ {
		var byteCount int
		byteCount, err = l.Write(parts[index])
		l.sentBytes.Add(float64(byteCount))
	}
	return cmp.Or(err, l.socket.endBatch())
}
