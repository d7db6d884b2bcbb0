package api

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
)

// handoverTimeout bounds the wait for a client that does not read.
const handoverTimeout = time.Second

var errForwardingEnded = grpcstatus.Error(codes.Unavailable, "revstore: member no longer forwards this stream")

// watchHandover lets a watch handler send its last responses before the member ends the stream.
type watchHandover struct {
	grpc.ServerStream
	isRegistered         atomic.Bool
	requested, completed chan struct{}
}

type handoverKey struct{}

func newWatchHandover(stream grpc.ServerStream) *watchHandover {
	return &watchHandover{ServerStream: stream, requested: make(chan struct{}), completed: make(chan struct{})}
}

// Context implements grpc.ServerStream.
func (h *watchHandover) Context() context.Context {
	return context.WithValue(h.ServerStream.Context(), handoverKey{}, h)
}

// GetHandoverChannel tells relay.PeerForwarder when to request the last responses of a forwarded stream.
func (h *watchHandover) GetHandoverChannel() <-chan struct{} { return h.requested }

// registerHandover returns the handover of a call of Watch or WatchBatches. The handler must close completed.
func registerHandover(ctx context.Context) *watchHandover {
	handover := ctx.Value(handoverKey{}).(*watchHandover)
	handover.isRegistered.Store(true)
	return handover
}

// requestHandover returns once the handler has returned, or after handoverTimeout.
func (h *watchHandover) requestHandover() {
	close(h.requested)
	if h.isRegistered.Load() {
		select {
		case <-h.completed:
		case <-time.After(handoverTimeout):
		}
	}
}
