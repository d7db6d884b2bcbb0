package upstream

import (
	"context"
	"net/url"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// standbyConnectTimeout bounds the wait for the first session. Later calls do not wait, because their clients may
	// have a better endpoint.
	standbyConnectTimeout = 5 * attemptInterval
	standbyIdleTimeout    = 10 * time.Second
)

// PeerForwarder runs a FailoverClient only while calls need it. A member uses it to reach the others while it cannot
// serve.
type PeerForwarder struct {
	// Config must have no Registerer, because it configures many links.
	Config Config

	mutex sync.Mutex
	// link is nil while it is stopped. connecting ends standbyConnectTimeout after its start.
	link       *FailoverClient
	connecting context.Context
	stopLink   func()
	// userCount counts the last user until standbyIdleTimeout after its release.
	userCount int
	isClosed  bool
	// relay is constant once the first link has started.
	relay *watchRelay
}

// ForwardUnary is that method of FailoverClient.
func (s *PeerForwarder) ForwardUnary(
	ctx context.Context, method string, request any, isIdempotent bool, maxResponseBytes int,
) (response mem.BufferSlice, err error) {
	err = s.useLink(ctx, func(link *FailoverClient) (err error) {
		response, err = link.ForwardUnary(ctx, method, request, isIdempotent, maxResponseBytes)
		return err
	})
	return response, err
}

// ForwardRangeStream is that method of FailoverClient.
func (s *PeerForwarder) ForwardRangeStream(
	request *pb.RangeRequest, order status.ReadOrder, client pb.KV_RangeStreamServer,
) error {
	return s.useLink(
		client.Context(), func(link *FailoverClient) error { return link.ForwardRangeStream(request, order, client) },
	)
}

// IsQueuedCallExpired is that method of FailoverClient.
func (s *PeerForwarder) IsQueuedCallExpired(startTime time.Time) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.link != nil && s.link.IsQueuedCallExpired(startTime)
}

// ForwardStream is that method of FailoverClient.
func (s *PeerForwarder) ForwardStream(method string, client grpc.ServerStream) error {
	return s.useLink(client.Context(), func(link *FailoverClient) error {
		if isWatchMethod(method) {
			return s.forwardWatch(link, method, client)
		}
		return link.ForwardStream(method, client)
	})
}

// forwardWatch relays the stream to the server of the current session, and ends it with that session.
func (s *PeerForwarder) forwardWatch(link *FailoverClient, method string, client grpc.ServerStream) error {
	ctx, cancel := context.WithCancelCause(rpcmeta.RequestEndAtHalfClose(link.newOutgoingContext(client.Context())))
	defer cancel(nil)
	session, err := link.acquireSession(ctx)
	if err != nil {
		return err
	}
	defer context.AfterFunc(
		session.Context, func() { time.AfterFunc(watchDrainTimeout, func() { cancel(errSessionEnded) }) },
	)()
	return s.relay.relayWatch(ctx, []url.URL{session.endpoint}, method, newHalfClosingStream(client, session))
}

// useLink returns status.ErrWriteNotSent if no session is open, or if another member has already forwarded the call.
func (s *PeerForwarder) useLink(ctx context.Context, forward func(*FailoverClient) error) error {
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
func (s *PeerForwarder) acquireLink() (link *FailoverClient, connecting context.Context) {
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

// isDisconnected is false while the link is stopped, and for standbyConnectTimeout after its start.
func (s *PeerForwarder) isDisconnected() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.link != nil && s.connecting.Err() != nil && s.link.cannotRenewLeases()
}

// startLink requires s.mutex.
func (s *PeerForwarder) startLink() {
	ctx, cancel := context.WithCancel(context.Background())
	connecting, cancelConnecting := context.WithTimeout(ctx, standbyConnectTimeout)
	s.link, s.connecting = NewFailoverClient(s.Config), connecting
	s.link.marksCalls = true
	if s.relay == nil {
		s.relay = newWatchRelay(streamWindowBytes, s.Config.dialEndpoint)
	}
	s.stopLink = func() {
		cancelConnecting()
		cancel()
		s.link = nil
		s.relay.transport.CloseIdleConnections()
	}
	go func(link *FailoverClient) {
		// Peers of another cluster are no reason to give up: the member decides what to do about them.
		for ctx.Err() == nil {
			_ = link.Run(ctx)
			time.Sleep(attemptInterval)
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
	time.AfterFunc(standbyIdleTimeout, func() {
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
