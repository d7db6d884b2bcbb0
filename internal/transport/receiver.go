package transport

import (
	"context"
	"errors"
	"net"
	"net/http"
	"os"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"
)

// minPartialInterval keeps the TLS records of a large message from each causing a call of the Handler.
const minPartialInterval = time.Millisecond

// receiver is an inbound connection.
type receiver struct {
	handshake Handshake
	cancel    context.CancelFunc
	done      chan struct{} // closed after the last call to the Handler
}

// ServeHTTP accepts a peer's connection and reads it until it ends.
func (t *Transport) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	handshake, status, err := t.checkHandshake(request.Header)
	if err != nil {
		t.refusalLog.Do(func() { t.config.Logger.Warn("refused peer connection", "address", request.RemoteAddr, "error", err) })
		http.Error(writer, err.Error(), status)
		return
	}
	connection, _, err := http.NewResponseController(writer).Hijack()
	if err != nil {
		http.Error(writer, "the peer protocol needs HTTP/1.1: "+err.Error(), http.StatusHTTPVersionNotSupported)
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	// A dialer that has given up sends no first frame, so it cannot replace the peer's current connection.
	if _, err := connection.Write([]byte(acceptResponse)); err != nil {
		return
	}
	var decoder frameDecoder
	byteCount, err := readWithTimeout(connection, decoder.getReadBuffer(), connectTimeout)
	current := &receiver{handshake: handshake, cancel: cancel, done: make(chan struct{})}
	if err != nil || !t.addReceiver(current) {
		return
	}
	defer t.removeReceiver(current)
	t.goroutines.Go(func() { t.writeKeepalives(ctx, connection) })
	t.deliverMessages(ctx, connection, handshake.SenderID, &decoder, byteCount)
}

// deliverMessages starts with the byteCount bytes that are already in the decoder's read buffer.
func (t *Transport) deliverMessages(ctx context.Context, connection net.Conn, from uint64, decoder *frameDecoder, byteCount int) {
	receivedBytes := t.metrics.receivedBytes.WithLabelValues(types.ID(from).String())
	var callTime time.Time
	for readErr := error(nil); ctx.Err() == nil; {
		receivedBytes.Add(float64(byteCount))
		messages, err := decoder.decodeMessages(byteCount)
		if len(messages) > 0 {
			callTime = time.Now()
			t.config.Handler.Receive(from, messages)
		} else if byteCount > 0 && len(decoder.pending) > frameHeaderBytes && time.Since(callTime) >= minPartialInterval {
			callTime = time.Now()
			t.config.Handler.HandlePartialMessage(from)
		}
		switch {
		case err != nil:
			t.config.Logger.Warn("closing peer connection", "address", connection.RemoteAddr(), "error", err)
			return
		case errors.Is(readErr, os.ErrDeadlineExceeded):
			return
		case readErr != nil:
			t.config.Handler.HandleDisconnect(from)
			return
		}
		byteCount, readErr = readWithTimeout(connection, decoder.getReadBuffer(), t.config.IdleTimeout)
	}
}

// addReceiver ends the peer's previous connection, which keeps its messages in order. It returns false after Close,
// and if SetPeers has invalidated the handshake.
func (t *Transport) addReceiver(current *receiver) bool {
	id := current.handshake.SenderID
	t.mutex.Lock()
	if t.ctx.Err() != nil || t.checkTentativeID(current.handshake) != nil {
		t.mutex.Unlock()
		return false
	}
	t.goroutines.Add(1)
	previous := t.receivers[id]
	t.receivers[id] = current
	t.reconcileSender(id)
	notify(t.senders[id].retrySignal)
	t.mutex.Unlock()
	if previous != nil {
		previous.cancel()
		<-previous.done
	}
	return true
}

func (t *Transport) hasReceiver(id uint64) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.receivers[id] != nil
}

func (t *Transport) removeReceiver(current *receiver) {
	defer t.goroutines.Done()
	defer close(current.done)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if id := current.handshake.SenderID; t.receivers[id] == current {
		delete(t.receivers, id)
		t.reconcileSender(id)
	}
}

// writeKeepalives has its own goroutine, so that a Handler that blocks does not look like a partition.
func (t *Transport) writeKeepalives(ctx context.Context, connection net.Conn) {
	timer := time.NewTimer(t.getKeepaliveDelay())
	defer timer.Stop()
	for keepalive := appendFrame(nil, nil); ; {
		if _, err := connection.Write(keepalive); err != nil {
			return
		}
		select {
		case <-timer.C:
			timer.Reset(t.getKeepaliveDelay())
		case <-ctx.Done():
			return
		}
	}
}
