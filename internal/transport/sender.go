package transport

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

const (
	// The retry delay can grow, because a peer that returns dials this member, which ends the delay.
	minRetryDelay     = 10 * time.Millisecond
	maxRetryDelay     = 200 * time.Millisecond
	refusalRetryDelay = time.Second
	// failureLogDelay keeps the normal start or restart of a peer from causing warnings.
	failureLogDelay  = 3 * time.Second
	failureLogPeriod = time.Minute
)

// sender keeps a connection to one peer and writes its queue to it.
type sender struct {
	transport   *Transport
	id          uint64
	logger      *slog.Logger
	cancel      context.CancelFunc
	writeSignal chan struct{}
	retrySignal chan struct{}

	mutex sync.Mutex // guards the fields below
	queue frameQueue
	link  *link // nil without a connection
}

func (t *Transport) startSender(id uint64) *sender {
	ctx, cancel := context.WithCancel(t.ctx)
	s := &sender{
		transport: t, id: id, logger: t.config.Logger.With("peer", types.ID(id).String()), cancel: cancel,
		writeSignal: make(chan struct{}, 1), retrySignal: make(chan struct{}, 1),
	}
	t.goroutines.Go(func() { s.keepConnected(ctx) })
	return s
}

func (s *sender) enqueueMessage(messageBytes int, prefix []byte, payloads [][]byte) bool {
	s.mutex.Lock()
	queuedBytes := s.queue.sizeBytes
	isAccepted := s.link != nil && (queuedBytes == 0 || queuedBytes+messageBytes <= s.transport.config.QueueBytes)
	if isAccepted {
		s.queue.addFrame(messageBytes, prefix, payloads)
	}
	s.mutex.Unlock()
	if !isAccepted {
		s.transport.metrics.droppedSends.WithLabelValues(types.ID(s.id).String()).Inc()
	}
	return isAccepted
}

func (s *sender) setLink(current *link) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.link, s.queue = current, frameQueue{}
	activeValue := 0.0
	if current != nil {
		activeValue = 1
	}
	s.transport.metrics.activePeers.WithLabelValues(types.ID(s.id).String()).Set(activeValue)
}

func (s *sender) resetConnection() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if current := s.link; current != nil {
		// Both fail only if the connection is closed already.
		_ = current.socket.SetLinger(0)
		go current.socket.Close() // Close waits for a write in progress.
	}
}

func (s *sender) keepConnected(ctx context.Context) {
	var lastLogTime time.Time
	var wasRefused bool
	disconnectTime := time.Now()
	// A removed peer must not look like an unreachable one.
	defer s.transport.metrics.activePeers.DeleteLabelValues(types.ID(s.id).String())
	s.setLink(nil)
	for attempt, delay := 0, minRetryDelay; ; attempt++ {
		wasConnected, err := s.runConnection(ctx, attempt)
		if ctx.Err() != nil {
			return
		}
		isRefused := errors.Is(err, errRefused)
		if wasConnected {
			s.logger.Info("disconnected from peer", "cause", err)
			disconnectTime, lastLogTime = time.Now(), time.Time{}
		} else if time.Since(disconnectTime) > failureLogDelay && (isRefused != wasRefused || time.Since(lastLogTime) > failureLogPeriod) {
			s.logger.Warn("no connection to peer", "error", err)
			lastLogTime, wasRefused = time.Now(), isRefused
		}
		delay = s.getRetryDelay(delay, wasConnected, err)
		select {
		case <-time.After(delay):
		case <-s.retrySignal:
		case <-ctx.Done():
		}
	}
}

// getRetryDelay returns the delay after an attempt that followed lastDelay and ended with err.
func (s *sender) getRetryDelay(lastDelay time.Duration, wasConnected bool, err error) time.Duration {
	switch {
	// A starting peer dials shortly before it accepts connections, and will not dial again to end a longer delay.
	case wasConnected, errors.Is(err, errStarting) && s.transport.hasReceiver(s.id):
		return minRetryDelay
	case errors.Is(err, errRefused):
		return min(2*lastDelay, refusalRetryDelay)
	default:
		return min(2*lastDelay, maxRetryDelay)
	}
}

// runConnection dials the URL that attempt selects, and writes to it until the connection fails.
func (s *sender) runConnection(ctx context.Context, attempt int) (wasConnected bool, err error) {
	urls := s.transport.GetPeerURLs(s.id)
	if len(urls) == 0 {
		return false, errors.New("the peer has no URL")
	}
	peerURL := urls[attempt%len(urls)]
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	connection, err := s.transport.connectPeer(ctx, s.id, peerURL)
	if err != nil {
		return false, err
	}
	s.logger.Info("connected to peer", "url", peerURL)
	s.transport.goroutines.Go(func() { cancel(s.readKeepalives(connection)) })
	cancel(s.runWriter(ctx, connection))
	return true, context.Cause(ctx)
}

// readKeepalives detects a silent partition, after which TCP's exponential backoff would delay recovery.
func (s *sender) readKeepalives(connection net.Conn) error {
	for buffer := make([]byte, 64); ; {
		if _, err := readWithTimeout(connection, buffer, s.transport.config.IdleTimeout); err != nil {
			return err
		}
	}
}
