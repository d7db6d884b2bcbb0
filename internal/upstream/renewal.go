package upstream

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// maxPendingRenewalCount bounds the renewals that a Renewer holds, also for callers that have gone.
	maxPendingRenewalCount = 1 << 15
	// renewalIdleTimeout is how long a Renewer keeps a stream without renewals.
	renewalIdleTimeout = 5 * time.Second
	// A Renewer with its own link leaves a server that has not answered a renewal within minResponseTimeout. All servers
	// may be slow, so the timeout doubles with each such change, until there has been none for responseTimeoutResetDelay.
	minResponseTimeout        = 250 * time.Millisecond
	responseTimeoutResetDelay = 10 * time.Second
	responseCheckInterval     = 25 * time.Millisecond
)

var errRenewalLate = errors.New("it has not answered a lease renewal within the response timeout")

// Renewer carries the lease renewals of all clients on one upstream stream, so that their number is not limited by the
// streams of one connection. A renewal is idempotent, so those without a response are repeated after a failure.
type Renewer struct {
	// useLink calls run with the link. standby is its owner, if the link carries nothing else.
	useLink func(run func(*FailoverClient) error) error
	standby *PeerForwarder
	// isDisconnected is cannotRenewLeases of the link, or isDisconnected of standby.
	isDisconnected func() bool
	// setClusterID must precede each use of standby's link.
	setClusterID func()
	// marksCalls adds rpcmeta.ForwardedKey to the stream.
	marksCalls bool
	wake       chan struct{}

	mutex sync.Mutex // Guards the fields below.
	// Responses arrive in the order of sent, which belongs to the current stream.
	sent, unsent []*pendingRenewal
	isRunning    bool
	// responseTimeout was last doubled at lastTimeoutTime.
	responseTimeout time.Duration
	lastTimeoutTime time.Time
}

type pendingRenewal struct {
	caller       status.Caller
	request      *pb.LeaseKeepAliveRequest
	callback     func(*pb.LeaseKeepAliveResponse, error)
	failureCount int
	// sendTime is that of the last attempt.
	sendTime   time.Time
	isFinished bool
}

// finishRenewal calls callback only the first time, since two streams can answer. It requires the mutex of the Renewer.
func (p *pendingRenewal) finishRenewal(response *pb.LeaseKeepAliveResponse, err error) {
	if !p.isFinished {
		p.isFinished = true
		p.callback(response, err)
	}
}

// NewRenewer returns a Renewer that uses the sessions of l.
func (l *FailoverClient) NewRenewer() *Renewer {
	return &Renewer{
		useLink:        func(run func(*FailoverClient) error) error { return run(l) },
		isDisconnected: l.cannotRenewLeases, wake: make(chan struct{}, 1),
	}
}

// NewFallbackRenewer returns a Renewer that selects among the endpoints of l by itself. The caller must close it.
func (l *FailoverClient) NewFallbackRenewer() *Renewer {
	renewer := newStandbyRenewer(Config{
		ListEndpoints: l.config.ListEndpoints, GetTLSConfig: l.config.GetTLSConfig, Dial: l.config.Dial, Logger: l.config.Logger,
		Login: l.config.Login, acceptsForwardedHeartbeats: true,
	})
	useStandby := renewer.useLink
	// The Renewer is not used before l has had a session.
	renewer.setClusterID = sync.OnceFunc(func() { renewer.standby.Config.ClusterID = l.GetStatus().ClusterID })
	renewer.useLink = func(run func(*FailoverClient) error) error {
		renewer.setClusterID()
		return useStandby(run)
	}
	return renewer
}

// NewMemberRenewer returns a Renewer with which a member reaches the others. The caller must close it.
func NewMemberRenewer(config Config) *Renewer {
	renewer := newStandbyRenewer(config)
	renewer.marksCalls = true
	return renewer
}

func newStandbyRenewer(config Config) *Renewer {
	config.Logger = config.Logger.With("calls", "lease renewals")
	standby := &PeerForwarder{Config: config}
	return &Renewer{
		useLink: func(run func(*FailoverClient) error) error { return standby.useLink(context.Background(), run) },
		standby: standby, isDisconnected: standby.isDisconnected, setClusterID: func() {}, wake: make(chan struct{}, 1),
	}
}

// Close ends the link of a Renewer that has its own.
func (r *Renewer) Close() { r.standby.Close() }

// IsDisconnected reports that r has tried, and reaches no server that has a leader.
func (r *Renewer) IsDisconnected() bool { return r.isDisconnected() }

// ProbeLeader starts the link of a Renewer that has its own, and reports whether it reaches a leader. It does not block.
func (r *Renewer) ProbeLeader() bool {
	r.setClusterID()
	link, _ := r.standby.acquireLink()
	if link == nil {
		return false
	}
	defer r.standby.releaseLink()
	return link.reachesLeader()
}

// ForwardHeartbeats relays a call with rpcmeta.RenewalHeartbeatKey to the server that gets the renewals of r. Each
// server adds a value to that key, which ends a cycle of proxies.
func (r *Renewer) ForwardHeartbeats(client grpc.ServerStream) error {
	hops := metadata.ValueFromIncomingContext(client.Context(), rpcmeta.RenewalHeartbeatKey)
	if len(hops) > maxHopCount {
		return status.ErrWriteNotSent
	}
	ctx := metadata.NewOutgoingContext(client.Context(), metadata.MD{rpcmeta.RenewalHeartbeatKey: append(hops, "true")})
	return r.useLink(func(link *FailoverClient) error {
		session, err := link.acquireSession(ctx)
		if err != nil {
			return err
		}
		return relayStream(r.markContext(ctx), session.connection, deltapb.Delta_Subscribe_FullMethodName, client)
	})
}

func (r *Renewer) markContext(ctx context.Context) context.Context {
	if r.marksCalls {
		return metadata.AppendToOutgoingContext(ctx, rpcmeta.ForwardedKey, "renewals")
	}
	if r.standby != nil {
		return metadata.AppendToOutgoingContext(ctx, rpcmeta.RepeatedRenewalKey, "true")
	}
	return ctx
}

// RenewLease does not block. It calls callback exactly once, and that must not block. It sends nothing once caller has
// an error.
func (r *Renewer) RenewLease(caller status.Caller, request *pb.LeaseKeepAliveRequest, callback func(*pb.LeaseKeepAliveResponse, error)) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.sent)+len(r.unsent) >= maxPendingRenewalCount {
		callback(nil, rpctypes.ErrGRPCRequestTooManyRequests)
		return
	}
	r.unsent = append(r.unsent, &pendingRenewal{caller: caller, request: request, callback: callback})
	select {
	case r.wake <- struct{}{}:
	default:
	}
	if !r.isRunning {
		r.isRunning = true
		go r.runUntilIdle()
	}
}

func (r *Renewer) runUntilIdle() {
	for isRunning := true; isRunning; {
		err := r.useLink(r.runStreams)
		r.mutex.Lock()
		if err != nil {
			for _, renewal := range r.unsent {
				renewal.finishRenewal(nil, err)
			}
			r.unsent = nil
		}
		isRunning = len(r.unsent) > 0
		r.isRunning = isRunning
		r.mutex.Unlock()
	}
}

// runStreams returns nil when no renewal is left, or the error of a wait for a session.
func (r *Renewer) runStreams(link *FailoverClient) error {
	for {
		session, err := link.acquireSession(context.Background())
		if err != nil {
			return err
		}
		err = convertError(context.Background(), r.runStream(session))
		// gRPC reveals the code of a reset only in this text.
		if grpcstatus.Code(err) == codes.Unavailable && strings.Contains(err.Error(), "REFUSED_STREAM") {
			err = status.ErrRenewalWithoutLeader
		}
		// A member whose disk is full refuses renewals, but keeps its subscriptions.
		if errors.Is(err, status.ErrWriteNotSent) || r.standby != nil && grpcstatus.Code(err) == codes.Unavailable {
			session.endSession(err)
		}
		if !r.requeueRenewals(err) {
			return nil
		}
		if err != nil {
			select {
			case <-session.Context.Done():
			case <-time.After(attemptInterval):
			}
		}
	}
}

// canChangeServer is false for the Renewer of a shared link, and for the fallback of a proxy with one endpoint.
func (r *Renewer) canChangeServer() bool {
	return r.standby != nil && (r.marksCalls || len(r.standby.Config.ListEndpoints()) > 1)
}

// requeueRenewals follows a stream that has ended with err, which is nil if it was idle or late.
func (r *Renewer) requeueRenewals(err error) (hasRenewals bool) {
	canChangeServer := r.canChangeServer()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.sent, r.unsent = nil, slices.DeleteFunc(append(r.sent, r.unsent...), func(renewal *pendingRenewal) bool {
		if err == nil {
			return false
		}
		renewal.failureCount++
		hasFailed := renewal.failureCount == maxCallAttempts || grpcstatus.Code(err) != codes.Unavailable ||
			!canChangeServer && errors.Is(err, status.ErrRenewalWithoutLeader)
		if hasFailed {
			renewal.finishRenewal(nil, err)
		}
		return hasFailed
	})
	return len(r.unsent) > 0
}

// runStream returns nil after renewalIdleTimeout without renewals, or once it has ended session with errRenewalLate.
// Only in the latter case does the stream outlast session, so that its responses still count during the drain.
func (r *Renewer) runStream(session *Session) error {
	ctx, cancel := context.WithCancel(context.Background())
	stopCancellation := context.AfterFunc(session.Context, cancel)
	// lateRenewals replaces r.sent for this stream once it is late. r.mutex guards its assignment.
	var lateRenewals []*pendingRenewal
	defer func() {
		if stopCancellation() {
			cancel()
		}
	}()
	stream, err := pb.NewLeaseClient(session.connection).LeaseKeepAlive(r.markContext(ctx))
	if err != nil {
		return err
	}
	receiveError := make(chan error, 1)
	go func() {
		receiveError <- r.receiveResponses(stream, &lateRenewals)
		cancel()
	}()
	canChangeServer := r.canChangeServer()
	for isIdle := false; ; {
		renewals, pendingCount := r.takeUnsentRenewals()
		if isIdle && pendingCount == 0 {
			cancel()
			<-receiveError //nolint:errcheck // It is the cancellation.
			return nil
		}
		for _, renewal := range renewals {
			_ = stream.Send(renewal.request) // The receive reports the cause of a failure.
		}
		var responseCheck <-chan time.Time
		if pendingCount > 0 && canChangeServer {
			if session.hasLeader() && r.detachLateRenewals(&lateRenewals) {
				stopCancellation()
				session.endSession(errRenewalLate)
				return nil
			}
			responseCheck = time.After(responseCheckInterval)
		}
		select {
		case err = <-receiveError:
			return err
		case <-responseCheck:
		case <-r.wake:
			isIdle = false
		case <-time.After(renewalIdleTimeout):
			isIdle = true
		}
	}
}

// detachLateRenewals copies r.sent to lateRenewals if the oldest has exceeded the response timeout.
func (r *Renewer) detachLateRenewals(lateRenewals *[]*pendingRenewal) (isLate bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.sent) == 0 {
		return false
	}
	if r.sent[0].sendTime.Sub(r.lastTimeoutTime) >= responseTimeoutResetDelay {
		r.responseTimeout = minResponseTimeout
	}
	if time.Since(r.sent[0].sendTime) < r.responseTimeout {
		return false
	}
	r.responseTimeout, r.lastTimeoutTime = 2*r.responseTimeout, time.Now()
	*lateRenewals = slices.Clone(r.sent)
	return true
}

// takeUnsentRenewals moves renewals to r.sent, whose length is then pendingCount.
func (r *Renewer) takeUnsentRenewals() (renewals []*pendingRenewal, pendingCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.unsent, renewals = nil, slices.DeleteFunc(r.unsent, func(renewal *pendingRenewal) bool {
		err := renewal.caller.Err()
		if err != nil {
			renewal.finishRenewal(nil, err)
		}
		renewal.sendTime = time.Now()
		return renewal.isFinished
	})
	r.sent = append(r.sent, renewals...)
	return renewals, len(r.sent)
}

func (r *Renewer) receiveResponses(stream pb.Lease_LeaseKeepAliveClient, lateRenewals *[]*pendingRenewal) error {
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return errSessionEnded
		}
		if err == nil {
			err = r.deliverResponse(response, lateRenewals)
		}
		if err != nil {
			return err
		}
	}
}

func (r *Renewer) deliverResponse(response *pb.LeaseKeepAliveResponse, lateRenewals *[]*pendingRenewal) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	queue := &r.sent
	if *lateRenewals != nil {
		queue = lateRenewals
	}
	sent := *queue
	if len(sent) == 0 || sent[0].request.ID != response.ID {
		return grpcstatus.Errorf(codes.Unavailable, "revstore: the upstream server has answered a renewal of lease %x out of order", response.ID)
	}
	sent[0].finishRenewal(response, nil)
	sent[0], *queue = nil, sent[1:]
	return nil
}
