package linkemu

import (
	"bytes"
	"io"
	"sync/atomic"
	"time"
)

// Writer passes bytes through one direction of a link whose Config can change. Without limits it writes directly.
type Writer struct {
	destination io.WriteCloser
	getConfig   func() Config
	direction   Direction
	chunks      chan chunk
	// transitCount is the number of chunks that are not written yet.
	transitCount atomic.Int64
}

// NewWriter returns a Writer for one goroutine, which must Close it. getConfig is called for each write.
func NewWriter(destination io.WriteCloser, getConfig func() Config) *Writer {
	w := &Writer{destination: destination, getConfig: getConfig, chunks: make(chan chunk, 16*maxChunksInTransit)}
	go w.deliverChunks()
	return w
}

// Write blocks while the queue is full. The error of a delayed write closes the destination instead.
func (w *Writer) Write(content []byte) (int, error) {
	w.direction.config = w.getConfig()
	if w.direction.config == (Config{}) && w.transitCount.Load() == 0 {
		return w.destination.Write(content)
	}
	admissionTime, arrivalTime := w.direction.reserveTransmission(time.Now(), len(content))
	w.transitCount.Add(1)
	w.chunks <- chunk{content: bytes.Clone(content), arrivalTime: arrivalTime}
	time.Sleep(time.Until(admissionTime))
	return len(content), nil
}

func (w *Writer) deliverChunks() {
	defer w.destination.Close()
	for next := range w.chunks {
		time.Sleep(time.Until(next.arrivalTime))
		if _, err := w.destination.Write(next.content); err != nil {
			_ = w.destination.Close() // Its reader reports the failure.
		}
		w.transitCount.Add(-1)
	}
}

// Close closes the destination after the last chunk has arrived.
func (w *Writer) Close() error {
	close(w.chunks)
	return nil
}
