package upstream

import (
	"context"
	"net"
	"net/url"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	"github.com/voskar-cloud/revstore/api/deltapb"
)

// fakeProxy sends the heartbeats of a proxy that has a leader, and completes each barrier after barrierDelay.
type fakeProxy struct {
	deltapb.UnimplementedDeltaServer
	barrierDelay   time.Duration
	isIntermediate bool
}

func (p *fakeProxy) Subscribe(stream deltapb.Delta_SubscribeServer) error {
	state := &deltapb.ServerState{ClusterId: 1, LeaderId: 1, HopCount: 1}
	for completedID := uint64(0); ; {
		var requestedID uint64
		received := make(chan error, 1)
		go func() {
			request, err := stream.Recv()
			requestedID = request.GetBarrierId()
			select {
			case <-time.After(p.barrierDelay):
			case <-stream.Context().Done():
			}
			received <- err
		}()
		for len(received) == 0 {
			err := stream.Send(&deltapb.SubscribeResponse{State: state, BarrierId: completedID, IsIntermediate: p.isIntermediate})
			if err != nil {
				return err
			}
			time.Sleep(deltapb.HeartbeatInterval)
		}
		if err := <-received; err != nil {
			return err
		}
		completedID = requestedID
	}
}

// newLinkToFakeProxy requires a synctest bubble. The link's only endpoint is proxy.
func newLinkToFakeProxy(t *testing.T, proxy *fakeProxy) *FailoverClient {
	listener, server := bufconn.Listen(1<<20), grpc.NewServer(grpc.WaitForHandlers(true))
	deltapb.RegisterDeltaServer(server, proxy)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		server.Stop()
		time.Sleep(time.Minute) // The remaining goroutines of the link wait for timers.
	})
	return NewFailoverClient(Config{
		ListEndpoints: func() []url.URL { return []url.URL{{Host: "candidate"}} },
		Dial:          func(ctx context.Context, _ url.URL) (net.Conn, error) { return listener.DialContext(ctx) },
		FailbackDelay: DefaultFailbackDelay,
	})
}

// newFakeSession returns an open session whose server has a leader, and has confirmed no barrier.
func newFakeSession(t *testing.T, hopCount uint32) *Session {
	session := &Session{Endpoint: url.URL{Host: "previous"}}
	session.Context, session.endSession = context.WithCancelCause(t.Context())
	session.state.Store(&deltapb.ServerState{ClusterId: 1, LeaderId: 1, HopCount: hopCount})
	return session
}

func TestLaggingProxyReplacesStalledSessionOnceThatEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		link := newLinkToFakeProxy(t, &fakeProxy{barrierDelay: time.Hour, isIntermediate: true})
		previous := newFakeSession(t, 1)
		previous.liveness.isStalled.Store(true)
		_, err := link.selectSession(t.Context(), previous)
		require.ErrorIs(t, err, errNoBarrier)

		startTime := time.Now()
		time.AfterFunc(silenceTimeout/4, func() { previous.endSession(errServerSlow) })
		selected, err := link.selectSession(t.Context(), previous)
		require.NoError(t, err)
		require.Equal(t, silenceTimeout/4, time.Since(startTime))
		time.Sleep(time.Minute)
		require.True(t, selected.hasLeader())
	})
}

func TestLinkDoesNotReturnToLaggingProxy(t *testing.T) {
	for name, testCase := range map[string]struct {
		proxy            *fakeProxy
		isReturnExpected bool
	}{
		"no lag":                 {&fakeProxy{}, true},
		"lag below stallTimeout": {&fakeProxy{barrierDelay: stallTimeout / 2, isIntermediate: true}, false},
		"no is_intermediate":     {&fakeProxy{barrierDelay: 2 * stallTimeout}, false},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				link := newLinkToFakeProxy(t, testCase.proxy)
				ctx, cancel := context.WithTimeout(t.Context(), 30*DefaultFailbackDelay)
				defer cancel()
				preferred := link.waitForPreferredSession(t.Context(), ctx.Done(), newFakeSession(t, 1))
				require.Equal(t, testCase.isReturnExpected, preferred != nil)
			})
		})
	}
}
