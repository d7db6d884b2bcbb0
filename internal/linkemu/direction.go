package linkemu

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// chunkBytes is the unit in which the connections of a link alternate.
	chunkBytes = 16 << 10
	// maxChunksInTransit bounds the memory of a connection whose receiver does not read.
	maxChunksInTransit = 256
	// receiveBufferBytes bounds the part of a connection's backlog that its sender cannot see. It holds several segments
	// of segmentBytes; with loopback's segments of 64 KiB, TCP would wait for its persist timer.
	receiveBufferBytes = 32 << 10
	segmentBytes       = 8 << 10
	// retransmissionTimeout is the minimum of Linux's TCP.
	retransmissionTimeout = 200 * time.Millisecond
)

// Direction is one direction of a Link.
type Direction struct {
	config Config

	mutex     sync.Mutex    // Guards the fields below.
	idleTime  time.Time     // When all queued bytes will have been transmitted.
	unblocked chan struct{} // Nil unless the direction is blocked.
}

type chunk struct {
	content     []byte
	arrivalTime time.Time
}

func newDirection(config Config) *Direction { return &Direction{config: config} }

// Block holds back all bytes, and the closing of connections, until Link.Heal, as packet loss under TCP does.
func (d *Direction) Block() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.unblocked == nil {
		d.unblocked = make(chan struct{})
	}
}

func (d *Direction) unblock() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.unblocked != nil {
		close(d.unblocked)
		d.unblocked = nil
	}
}

func (d *Direction) waitUntilUnblocked(ctx context.Context) {
	d.mutex.Lock()
	unblocked := d.unblocked
	d.mutex.Unlock()
	if unblocked != nil {
		select {
		case <-unblocked:
		case <-ctx.Done():
		}
	}
}

// reserveTransmission returns when byteCount bytes that are sent at now fit into the queue, and when they arrive.
func (d *Direction) reserveTransmission(now time.Time, byteCount int) (admissionTime, arrivalTime time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.idleTime.Before(now) {
		d.idleTime = now
	}
	d.idleTime = d.idleTime.Add(d.getTransmissionDuration(byteCount))
	arrivalTime = d.idleTime.Add(d.config.Delay)
	if rand.Float64() < d.config.StallProbability {
		arrivalTime = arrivalTime.Add(retransmissionTimeout)
	}
	return d.idleTime.Add(-d.getTransmissionDuration(d.config.QueueBytes)), arrivalTime
}

func (d *Direction) getTransmissionDuration(byteCount int) time.Duration {
	if d.config.BitsPerSecond == 0 {
		return 0
	}
	return time.Duration(8 * float64(byteCount) / d.config.BitsPerSecond * float64(time.Second))
}

// copyBytes closes destination when source or ctx ends, or when a write fails.
func (d *Direction) copyBytes(ctx context.Context, destination, source net.Conn) {
	defer destination.Close()
	chunks := make(chan chunk, maxChunksInTransit)
	go d.readChunks(ctx, source, chunks)
	for next := range chunks {
		time.Sleep(time.Until(next.arrivalTime))
		d.waitUntilUnblocked(ctx)
		if ctx.Err() != nil {
			return
		}
		_, err := destination.Write(next.content)
		if err != nil {
			return
		}
	}
}

func (d *Direction) readChunks(ctx context.Context, source net.Conn, chunks chan<- chunk) {
	defer close(chunks)
	buffer := make([]byte, chunkBytes)
	for {
		byteCount, err := source.Read(buffer)
		admissionTime, arrivalTime := d.reserveTransmission(time.Now(), byteCount)
		select {
		case chunks <- chunk{content: bytes.Clone(buffer[:byteCount]), arrivalTime: arrivalTime}:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
		time.Sleep(time.Until(admissionTime))
	}
}

func limitReceiveBuffer(_, _ string, socket syscall.RawConn) error {
	var optionError error
	err := socket.Control(func(descriptor uintptr) {
		optionError = errors.Join(
			syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, receiveBufferBytes),
			syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_MAXSEG, segmentBytes))
	})
	return errors.Join(err, optionError)
}
