package grpcserver

import (
	"bytes"
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	memberstatus "github.com/voskar-cloud/revstore/internal/status"
)

var (
	errStreamEnded      = status.FromContextError(context.Canceled).Err()
	errDeadlineExceeded = status.FromContextError(context.DeadlineExceeded).Err()
)

// Stream is one call. It implements grpc.ServerStream. One goroutine at a time may send, and one may receive. Both fail
// once the call has ended.
type Stream struct {
	// These fields are constant once the call has a handler. Either method or httpRequest is set then.
	connection                *connection
	client                    *client
	method                    *method
	httpRequest               *http.Request
	metadata                  []hpack.HeaderField
	deadline                  time.Time
	id                        uint32
	receivesGzip, acceptsGzip bool
	// readable and writable wake the handler of a stream. They are nil for a unary call.
	readable, writable chan struct{}
	// isCancelled is a copy of isFinished for Err.
	isCancelled atomic.Bool
	// admittedEpoch is the result of ShedConfig.GetEpoch under which the call was not refused, or zero.
	admittedEpoch atomic.Uint64

	// The connection's mutex guards the fields below.

	// isIncomplete is set while a unary call waits for its request, and hasHandler from then until Respond.
	isIncomplete, hasHandler bool
	isInputEnded             bool
	// handlerQuota counts the call while it has a goroutine.
	handlerQuota *quota
	// watcherBytes is the sum of the charges of ChargeWatchers.
	watcherBytes int
	// isFinished is set once the call accepts no more messages, and isClosed once it will send no more frames.
	isFinished, isClosed bool
	transferredBytes     int
	// ctx is created at its first use.
	ctx    context.Context
	cancel context.CancelFunc
	streamInput
	streamOutput
	unreadState
}

type streamKey = memberstatus.MovableCallKey

// GetStream returns the call to which ctx belongs.
func GetStream(ctx context.Context) *Stream { return ctx.Value(streamKey{}).(*Stream) }

// FindStream is GetStream, but returns nil if ctx belongs to no call.
func FindStream(ctx context.Context) *Stream {
	stream, _ := ctx.Value(streamKey{}).(*Stream)
	return stream
}

// Context implements grpc.ServerStream. The result has the call's deadline, metadata and peer.
func (s *Stream) Context() context.Context {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.getContext()
}

func (s *Stream) getContext() context.Context {
	if s.ctx != nil {
		return s.ctx
	}
	ctx := context.WithValue(metadata.NewIncomingContext(s.client.ctx, decodeMetadata(s.metadata)), streamKey{}, s)
	if s.deadline.IsZero() {
		s.ctx, s.cancel = context.WithCancel(ctx)
	} else {
		s.ctx, s.cancel = context.WithDeadline(ctx, s.deadline)
	}
	if s.isFinished {
		s.cancel()
	}
	return s.ctx
}

// Err is that method of Context, which an InlineHandler thus need not create. It takes no lock.
func (s *Stream) Err() error {
	switch {
	case s.isExpired():
		return context.DeadlineExceeded
	case s.isCancelled.Load():
		return context.Canceled
	default:
		return nil
	}
}

func (s *Stream) isExpired() bool { return !s.deadline.IsZero() && time.Until(s.deadline) <= 0 }

// HasMetadata reports whether the call has metadata with key. Unlike Context, it allocates nothing.
func (s *Stream) HasMetadata(key string) bool {
	return slices.ContainsFunc(s.metadata, func(field hpack.HeaderField) bool { return field.Name == key })
}

// ListMetadata returns the values of key, which must be in lower case. It takes no lock.
func (s *Stream) ListMetadata(key string) (values []string) {
	for _, field := range s.metadata {
		if field.Name == key {
			values = append(values, field.Value)
		}
	}
	return values
}

// GetTLSState returns nil if the call's connection is plaintext.
func (s *Stream) GetTLSState() *tls.ConnectionState {
	if s.connection.socket.encrypter == nil {
		return nil
	}
	return new(s.connection.socket.encrypter.ConnectionState())
}

// GetProgress returns the message bytes that the call has received and sent, and whether a message waits for the client.
func (s *Stream) GetProgress() (transferredBytes int, isWaiting bool) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.transferredBytes, s.prefixBytes > 0 || len(s.unsent) > 0
}

// GetBacklogBytes returns the output of the call's connection that waits for flow control or for room in the socket.
func (s *Stream) GetBacklogBytes() int {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	return s.connection.backlogBytes
}

func (s *Stream) startStreamHandler() {
	s.hasHandler, s.readable, s.writable = true, make(chan struct{}, 1), make(chan struct{}, 1)
	s.connection.server.runner.startCall(s)
}

// startUnaryHandler may release the mutex. If isBorrowed is set, the next frame overwrites request.
func (s *Stream) startUnaryHandler(request incomingMessage, isBorrowed bool) {
	if s.isExpired() {
		s.failCall(errDeadlineExceeded)
		return
	}
	if s.shedCall(request.data) {
		s.failCall(s.connection.server.config.Shed.Error)
		return
	}
	s.endIncompleteState()
	s.hasHandler = true
	s.connection.unaryHandlerCount++
	if s.method.handleInline != nil && !request.isCompressed && s.releaseRequest == nil && s.tryInlineHandler(request.data) {
		return
	}
	handlers := &s.client.unaryCalls
	if s.method.isWaiting {
		handlers = &s.client.waitingCalls
	}
	if !s.tryCountHandler(handlers) {
		s.connection.unaryHandlerCount--
		s.failCall(s.connection.server.config.OverloadError)
		s.hasHandler = false
		s.releaseResources()
		return
	}
	if isBorrowed {
		request.data = bytes.Clone(request.data)
	}
	s.received = append(s.received, request)
	s.connection.server.runner.startCall(s)
}

func (s *Stream) tryCountHandler(handlers *quota) bool {
	if handlers.tryAcquire(1) {
		s.handlerQuota = handlers
	}
	return s.handlerQuota != nil
}

func (s *Stream) endIncompleteState() {
	if s.isIncomplete {
		s.isIncomplete = false
		s.client.incompleteCalls.addAmount(-1)
	}
}

// waitUntil releases the mutex while it waits for signal. It fails if the call ends first.
func (s *Stream) waitUntil(signal <-chan struct{}, isReady func() bool) error {
	for !s.isFinished && !isReady() {
		ctx := s.getContext()
		if ctx.Err() != nil {
			return status.FromContextError(ctx.Err()).Err()
		}
		s.connection.mutex.Unlock()
		select {
		case <-signal:
		case <-ctx.Done():
		}
		s.connection.mutex.Lock()
	}
	if s.isFinished {
		return errStreamEnded
	}
	return nil
}

// failCall ends the call because of its input.
func (s *Stream) failCall(err error) {
	if s.readable == nil && !s.isFinished && s.method != nil {
		s.recordEarlyFailure(err)
		s.connection.server.config.RecordRefusal(s.method.info.FullMethod, err)
	}
	s.finishCall(err)
}

// finishCall makes err the status that follows the unsent messages, unless the call has one.
func (s *Stream) finishCall(err error) {
	if !s.isFinished {
		s.result = s.convertOverload(err)
		s.stopMessages()
		s.scheduleOutput()
	}
}

func (s *Stream) stopMessages() {
	s.isFinished, s.prefixBytes, s.partial, s.received = true, 0, nil, nil
	s.isCancelled.Store(true)
	s.endIncompleteState()
	if s.cancel != nil {
		s.cancel()
	}
}

// closeStream removes the open stream from its connection, without sending anything.
func (s *Stream) closeStream() {
	s.isClosed = true
	s.stopMessages()
	s.discardOutput()
	delete(s.connection.streams, s.id)
	s.releaseResources()
}

// releaseResources runs when the stream closes, and when its handler ends.
func (s *Stream) releaseResources() {
	if s.hasHandler {
		return
	}
	s.releaseReservation()
	s.replacePageCharge(0)
	s.client.watchers.addAmount(-s.watcherBytes)
	s.watcherBytes = 0
	if s.handlerQuota != nil {
		s.handlerQuota.addAmount(-1)
		s.handlerQuota = nil
	}
	if s.isClosed {
		s.client.input.addAmount(-s.chargedBytes)
		s.connection.releaseClient(s.client)
	}
}

func signalChannel(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// removeFirst keeps the capacity of a queue that becomes empty.
func removeFirst[Element any](queue []Element) (first Element, remaining []Element) {
	first = queue[0]
	clear(queue[:1])
	if len(queue) == 1 {
		return first, queue[:0]
	}
	return first, queue[1:]
}
