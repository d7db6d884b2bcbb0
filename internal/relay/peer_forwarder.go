package relay

import (
	"context"
	"net/url"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

const (
	// peerConnectTimeout bounds the wait for the first session. Later calls do not wait, because their clients may
	// have a better endpoint.
	peerConnectTimeout = 5 * upstream.AttemptInterval
	peerIdleTimeout    = 10 * time.Second
)

// PeerForwarder runs a Forwarder only while calls need it. A member uses it to reach the others while it cannot
// serve.
type PeerForwarder struct {
	// Config must have no Registerer, because it configures many links.
	Config upstream.Config

	mutex sync.Mutex
	// link is nil while it is stopped. connecting ends peerConnectTimeout after its start.
	link       *Forwarder
	connecting context.Context
	stopLink   func()
	// userCount counts the last user until peerIdleTimeout after its release.
	userCount int
	isClosed  bool
	// relay is constant once the first link has started.
	relay *watchRelay
}

// ForwardUnary is that method of Forwarder.
func (s *PeerForwarder) ForwardUnary(
	ctx context.Context, method string, request any, isIdempotent bool, maxResponseBytes int,
) (response mem.BufferSlice, err error) {
	err = s.useLink(ctx, func(link *Forwarder) (err error) {
		response, err = link.ForwardUnary(ctx, method, request, isIdempotent, maxResponseBytes)
		return err
	})
	return response, err
}

// ForwardRangeStream is that method of Forwarder.
func (s *PeerForwarder) ForwardRangeStream(
	request *pb.RangeRequest, order reads.Order, client pb.KV_RangeStreamServer,
) error {
	return s.useLink(
		client.Context(), func(link *Forwarder) error { return link.ForwardRangeStream(request, order, client) },
	)
}

// IsQueuedCallExpired is that method of Forwarder.
func (s *PeerForwarder) IsQueuedCallExpired(startTime time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.link != nil && s.link.IsQueuedCallExpired(startTime)
}

// ForwardStream is that method of Forwarder.
func (s *PeerForwarder) ForwardStream(method string, client grpc.ServerStream) error {
	return s.useLink(client.Context(), func(link *Forwarder) error {
		if isWatchMethod(method) {
			return s.forwardWatch(link, method, client)
		}
		return link.ForwardStream(method, client)
	})
}

// forwardWatch relays the stream to the server of the current session, and ends it with that session.
func (s *PeerForwarder) forwardWatch(link *Forwarder, method string, client grpc.ServerStream) error {
	ctx, cancel := context.WithCancelCause(rpcmeta.RequestEndAtHalfClose(link.newOutgoingContext(client.Context())))
	defer cancel(nil)
	session, err := link.AcquireSession(ctx)
	if err != nil {
		return err
	}
	defer context.AfterFunc(
		session.Context, func() { time.AfterFunc(watchDrainTimeout, func() { cancel(upstream.ErrSessionEnded) }) },
	)()
	return s.relay.relayWatch(ctx, []url.URL{session.Endpoint}, method, newHalfClosingStream(client, session))
}

// useLink returns status.ErrWriteNotSent if no session is open, or if another member has already forwarded the call.
func (s *PeerForwarder) useLink(ctx context.Context, forward func(*Forwarder) error) error {
	if rpcmeta.HasKey(ctx, rpcmeta.ForwardedKey) {
		return status.ErrWriteNotSent
	}
	link, connecting := s.acquireLink()
	if link == nil {
		return status.ErrWriteNotSent
	}
	defer s.releaseLink()

	_, err := link.WaitForSession(connecting)
	if err != nil {
		return status.ErrWriteNotSent
	}
	return forward(link)
}

// acquireLink returns nil after Close. Otherwise the caller must call releaseLink.
func (s *PeerForwarder) acquireLink() (link *Forwarder, connecting context.Context) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return nil, nil
	}
	if s.link == nil {
		s.startLink()
	}
	s.userCount++
	return s.link, s.connecting
}

// startLink requires s.mutex.
func (s *PeerForwarder) startLink() {
	ctx, cancel := context.WithCancel(context.Background())
	connecting, cancelConnecting := context.WithTimeout(ctx, peerConnectTimeout)
	s.link, s.connecting = NewForwarder(s.Config), connecting
	s.link.marksCalls = true
	if s.relay == nil {
		s.relay = newWatchRelay(upstream.StreamWindowBytes, s.Config.DialEndpoint)
	}
	s.stopLink = func() {
		cancelConnecting()
		cancel()
		s.link = nil
		s.relay.transport.CloseIdleConnections()
	}
	go func(link *Forwarder) {
		// Peers of another cluster are no reason to give up: the member decides what to do about them.
		for ctx.Err() == nil {
			_ = link.Run(ctx)
			time.Sleep(upstream.AttemptInterval)
		}
	}(s.link)
}

func (s *PeerForwarder) releaseLink() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.userCount > 1 {
		s.userCount--
		return
	}
	time.AfterFunc(peerIdleTimeout, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.userCount--
		if s.userCount == 0 {
			s.stopLink()
		}
	})
}

// Close ends the link and its calls, and refuses later calls.
func (s *PeerForwarder) Close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	if s.link != nil {
		s.stopLink()
	}
}
