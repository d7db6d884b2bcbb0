package upstream

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	memberstatus "github.com/voskar-cloud/revstore/internal/status"
)

const (
	// silenceTimeout is the time without a received byte after which a server counts as failed.
	silenceTimeout = 4 * deltapb.HeartbeatInterval
	// drainTimeout lets the calls of an ended session finish, if its server still runs.
	drainTimeout = 2 * time.Second
	// maxHopCount bounds a chain of proxies.
	maxHopCount = 8

	// StreamWindowBytes and ConnectionWindowBytes turn off gRPC's bandwidth estimation, which sends a ping for most
	// responses.
	StreamWindowBytes = 1 << 20
	// ConnectionWindowBytes covers all streams.
	ConnectionWindowBytes = 8 << 20
)

var (
	errSecondConnection = errors.New("a session has only one connection")
	errCycle            = errors.New("the server is downstream of this proxy; check the endpoints for a cycle")
	errNoDeltaService   = errors.New("the server has no Delta service; it is etcd, or a revstore that needs an upgrade")
)

// Session is the use of one server.
type Session struct {
	deltapb.DeltaClient
	History historypb.HistoryClient
	// Context ends with the session.
	Context    context.Context
	Endpoint   url.URL
	Connection *grpc.ClientConn

	isLeaf     bool
	linkID     string
	endSession context.CancelCauseFunc
	state      atomic.Pointer[deltapb.ServerState]
	txns       txnStream
	liveness   livenessState
	// callCount is the number of forwarded calls in progress.
	callCount atomic.Int64
	// isIntermediate is that flag of the last heartbeat.
	isIntermediate atomic.Bool
	// slowTime is when the server last reported that it is slow, or nil.
	slowTime atomic.Pointer[time.Time]
	// hasSubscribed is set by OpenSubscription.
	hasSubscribed atomic.Bool
	// isServerStopping reports that a graceful stop has ended the heartbeats.
	isServerStopping atomic.Bool
}

// openSession returns once the server has reported its state. The session ends at the latest with ctx.
func (l *FailoverClient) openSession(ctx context.Context, endpoint url.URL) (*Session, error) {
	session := &Session{Endpoint: endpoint, isLeaf: l.config.IsLeaf, linkID: l.id}
	session.txns.maxUnsentBytes = max(minUnsentBytes, l.config.MaxUnsentBytes)
	session.liveness.barrierCompleted, session.liveness.firstBarrierCompleted = make(chan struct{}, 1), make(chan struct{})
	connection, err := l.config.newConnection(endpoint, l.tokens, grpc.WithContextDialer(l.newSingleDialer(session)))
	if err != nil {
		return nil, err
	}
	session.Connection, session.DeltaClient = connection, deltapb.NewDeltaClient(connection)
	session.History = historypb.NewHistoryClient(connection)
	session.Context, session.endSession = context.WithCancelCause(ctx)
	context.AfterFunc(session.Context, func() { session.drainConnection(ctx) })
	// The heartbeats continue during the drain, which silence would end. They also cover a slow login.
	heartbeats, err := session.Subscribe(ctx, omitLogin{})
	if err == nil {
		go session.requestBarriers(heartbeats)
		err = session.receiveHeartbeat(heartbeats)
		// The trailer is complete only after an error of the stream.
		if status.Code(err) == codes.Unavailable {
			err = cmp.Or(l.awaited.recordRefusal(heartbeats.Trailer(), l.id), err)
		}
	}
	if status.Code(err) == codes.Unimplemented {
		err = errNoDeltaService
	}
	if err != nil {
		session.endSession(err)
		return nil, err
	}
	go func() {
		var err error
		for err == nil {
			err = session.receiveHeartbeat(heartbeats)
		}
		session.isServerStopping.Store(errors.Is(err, rpctypes.ErrGRPCStopped))
		session.endSession(err)
	}()
	if _, err = l.tokens.getToken(session.Context, connection); err != nil {
		session.endSession(err)
		return nil, err
	}
	return session, nil
}

// drainConnection closes the connection after drainTimeout or, if its server has not failed, after its last call.
func (s *Session) drainConnection(ctx context.Context) {
	// A server that has refused a write still completes its other calls.
	cause := context.Cause(s.Context)
	hasFailed := !errors.Is(cause, errServerReplaced) && !errors.Is(cause, memberstatus.ErrWriteNotSent)
	for isDrained := false; !isDrained; {
		select {
		case <-time.After(drainTimeout):
			isDrained = hasFailed || s.callCount.Load() == 0
		case <-ctx.Done():
			isDrained = true
		}
	}
	_ = s.Connection.Close() // It fails only if it is closed already.
}

// discard ends a session that was never used. s may be nil.
func (s *Session) discard() {
	if s != nil {
		s.endSession(nil)
	}
}

func (s *Session) receiveHeartbeat(heartbeats deltapb.Delta_SubscribeClient) error {
	response, err := heartbeats.Recv()
	switch state := response.GetState(); {
	case bytes.Contains(state.GetProxyPath(), []byte(s.linkID)):
		return errCycle
	case state.GetHopCount() >= maxHopCount && !s.isLeaf:
		return fmt.Errorf("the server is %d proxies away from a member; check the endpoints for a cycle", state.HopCount)
	case state != nil:
		s.state.Store(state)
	}
	if s.isSlow() {
		s.slowTime.Store(new(time.Now()))
	}
	s.isIntermediate.Store(response.GetIsIntermediate())
	s.recordBarrier(response.GetBarrierId())
	return err
}

func (s *Session) isOpen() bool { return s != nil && s.Context.Err() == nil }

func (s *Session) hasLeader() bool { return s.isOpen() && s.state.Load().GetLeaderId() != 0 }

func (s *Session) isProxy() bool { return s.state.Load().GetHopCount() > 0 }

// newSingleDialer keeps gRPC from reconnecting, perhaps to a server of another cluster, while a session drains.
func (l *FailoverClient) newSingleDialer(session *Session) func(context.Context, string) (net.Conn, error) {
	var hasDialed atomic.Bool
	return func(ctx context.Context, _ string) (net.Conn, error) {
		if hasDialed.Swap(true) {
			return nil, errSecondConnection
		}
		return l.dialServer(ctx, session)
	}
}

func (l *FailoverClient) dialServer(ctx context.Context, session *Session) (net.Conn, error) {
	connection, err := l.config.dialWithoutLinger(ctx, session.Endpoint, silenceTimeout)
	if err != nil {
		return nil, err
	}
	return newMonitoredConnection(connection, func(byteCount int) {
		l.receivedBytes.Add(float64(byteCount))
		session.recordReceive()
		l.recordLeaderTime(session)
	}, &session.isServerStopping), nil
}
