package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

const (
	// maxConcurrentRenewals bounds the renewals of one stream whose response is not sent. A client renews at most that
	// many leases per write latency, which reaches a second in an overload.
	maxConcurrentRenewals = 4096
	// While all streams together have maxUnansweredRenewals, or fill the share of pending writes at pendingRenewalBytes
	// each, a stream can have only guaranteedRenewalCount.
	pendingRenewalBytes    = 1 << 10
	maxUnansweredRenewals  = 16384
	guaranteedRenewalCount = 16

	// A renewal is idempotent, so one without an answer after fallbackDelay is also sent to another member.
	fallbackDelay = 250 * time.Millisecond
	// leaderlessRenewalTimeout is how long a member without a leader keeps a client from trying another endpoint.
	leaderlessRenewalTimeout = 500 * time.Millisecond
	renewalCheckInterval     = 25 * time.Millisecond
)

// Renewer renews leases on another server. See upstream.Renewer.
type Renewer interface {
	// RenewLease does not block. It calls callback exactly once, and that must not block.
	RenewLease(caller status.Caller, request *pb.LeaseKeepAliveRequest, callback func(*pb.LeaseKeepAliveResponse, error))
	// IsDisconnected reports that the Renewer has tried, and reaches no server that has a leader.
	IsDisconnected() bool
	// ProbeLeader makes a FallbackRenewer connect, and reports whether its server has shown that it reaches a leader.
	ProbeLeader() bool
	// ForwardHeartbeats relays a call that isRenewalHeartbeat identifies to the server of a FallbackRenewer.
	ForwardHeartbeats(client grpc.ServerStream) error
}

// renewalCall is the state of one call of LeaseKeepAlive.
type renewalCall struct {
	*service
	stream pb.Lease_LeaseKeepAliveServer
	ctx    context.Context
	guard  *accessGuard
	// maxAttemptCount is 2 if the call can use FallbackRenewer, and otherwise 1.
	maxAttemptCount int
	// isRepetition is true on a proxy whose caller is a FallbackRenewer. The attempts then have the opposite order, and
	// the second follows only a failure. Otherwise a chain would double a slow renewal at every hop.
	isRepetition bool
	// wake signals the end of an attempt.
	wake chan struct{}
	// pending holds the renewals whose response is not sent, in request order.
	pending                  []*renewal
	etcdQueue, proposalQueue renewalQueue
}

// renewal is one request of a renewalCall, and the status.Caller of its attempts.
type renewal struct {
	call      *renewalCall
	request   *pb.LeaseKeepAliveRequest
	caller    auth.Identity
	startTime time.Time
	// attemptCount belongs to the call's handler.
	attemptCount int
	// response is that of the first successful attempt.
	response atomic.Pointer[pb.LeaseKeepAliveResponse]

	mutex        sync.Mutex // Guards the fields below.
	failureCount int
	firstError   error
	// isCounted is set while the renewal is a part of unansweredRenewalCount.
	isCounted bool
}

// Err withdraws an attempt that has not been sent when another has succeeded.
func (r *renewal) Err() error {
	if r.response.Load() != nil {
		return context.Canceled
	}
	return r.call.ctx.Err()
}

func (r *renewal) Value(key any) any { return r.call.ctx.Value(key) }

func (r *renewal) finishAttempt(response *pb.LeaseKeepAliveResponse, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.response.CompareAndSwap(nil, response)
	} else {
		r.failureCount, r.firstError = r.failureCount+1, cmp.Or(r.firstError, err)
	}
	if r.isCounted {
		r.isCounted = false
		r.call.unansweredRenewalCount.Add(-1)
	}
	select {
	case r.call.wake <- struct{}{}:
	default:
	}
}

func (r *renewal) getFailures() (failureCount int, firstError error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.failureCount, r.firstError
}

// hasFallbackRenewer is false for a call that another member has forwarded.
func (s *service) hasFallbackRenewer(ctx context.Context) bool {
	return s.FallbackRenewer != nil && !rpcmeta.HasKey(ctx, rpcmeta.ForwardedKey)
}

// canRenewOnOtherMember exempts renewals from the need for a leader, which clientv3 states on every stream of them.
func (s *service) canRenewOnOtherMember(ctx context.Context, method string) bool {
	return method == pb.Lease_LeaseKeepAlive_FullMethodName && s.hasFallbackRenewer(ctx) && s.FallbackRenewer.ProbeLeader()
}

// isRenewalHeartbeat identifies the call with which a proxy tests whether this server can renew leases. A server that
// would forward the renewals forwards that call too.
func (s *service) isRenewalHeartbeat(ctx context.Context) bool {
	return (s.Proxy == nil || s.Backend.GetStatus().IsServing) && s.hasFallbackRenewer(ctx) &&
		rpcmeta.HasKey(ctx, rpcmeta.RenewalHeartbeatKey)
}

// shouldRefuseRenewals reports that a new stream would be redirected. gRPC repeats a refused call on its next endpoint
// unless the client has already used the stream. After an error, clientv3 waits 500 ms and can select this server again.
func (s *service) shouldRefuseRenewals() bool {
	if s.FallbackRenewer == nil || !s.FallbackRenewer.IsDisconnected() {
		return false
	}
	if s.Proxy != nil {
		return s.Renewer.IsDisconnected()
	}
	return s.Backend.GetStatus().LeaderID != 0 && s.leaderProbe.isOverdue()
}

// LeaseKeepAlive renews concurrently and responds in request order.
func (s *leaseServer) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	return s.serveRenewals(stream)
}

func (s *service) serveRenewals(stream pb.Lease_LeaseKeepAliveServer) error {
	call := &renewalCall{service: s, stream: stream, ctx: stream.Context(), maxAttemptCount: 1, wake: make(chan struct{}, 1)}
	call.guard = s.newAccessGuard(call.ctx, pb.Lease_LeaseKeepAlive_FullMethodName)
	if !call.isShared() {
		// The denial answers the first renewal, as in etcd. Before that, clientv3 would report only io.EOF.
		_ = call.guard.confirmKeys(nil)
	}
	if s.hasFallbackRenewer(call.ctx) {
		call.maxAttemptCount++
		call.isRepetition = s.Proxy != nil && rpcmeta.HasKey(call.ctx, rpcmeta.RepeatedRenewalKey)
	}
	requests, receiveError := make(chan *pb.LeaseKeepAliveRequest), make(chan error, 1)
	go func() { receiveError <- call.receiveRequests(requests) }()

	var check <-chan time.Time
	var endErr, err error
	for err == nil && (endErr == nil || len(call.pending) > 0) {
		nextRequests := requests
		if !call.hasCapacity() {
			nextRequests = nil
		}
		if check == nil && len(call.pending) > 0 {
			check = time.After(renewalCheckInterval)
		}
		select {
		case request := <-nextRequests:
			call.startRenewal(request)
		case <-call.wake:
			err = call.sendResponses()
		case <-check:
			check, err = nil, call.checkLateRenewals()
		case endErr = <-receiveError:
		case <-call.ctx.Done():
			err = call.ctx.Err()
		}
	}
	if err == nil && errors.Is(endErr, io.EOF) {
		return nil
	}
	return cmp.Or(err, endErr)
}

// receiveRequests returns io.EOF after the client's half-close.
func (c *renewalCall) receiveRequests(requests chan<- *pb.LeaseKeepAliveRequest) error {
	for {
		request, err := c.stream.Recv()
		if err != nil {
			return err
		}
		select {
		case requests <- request:
		case <-c.ctx.Done():
			return c.ctx.Err()
		}
	}
}

func (c *renewalCall) hasCapacity() bool {
	maxTotalCount := min(maxUnansweredRenewals, c.Memory.GetBytes(membudget.PendingWrites)/pendingRenewalBytes)
	return len(c.pending) < guaranteedRenewalCount ||
		len(c.pending) < maxConcurrentRenewals && int(c.unansweredRenewalCount.Load()) < maxTotalCount
}

func (c *renewalCall) startRenewal(request *pb.LeaseKeepAliveRequest) {
	started := &renewal{call: c, request: request, startTime: time.Now(), attemptCount: 1, isCounted: true}
	c.pending = append(c.pending, started)
	c.unansweredRenewalCount.Add(1)
	granted := c.identifyRenewal(request)
	started.caller = granted.caller
	switch {
	case granted.err != nil && c.canDenyRenewals():
		started.finishAttempt(newDeniedRenewal(request, granted.err), nil)
	case c.isRepetition:
		c.FallbackRenewer.RenewLease(started, request, started.finishAttempt)
	case c.Proxy != nil:
		c.Renewer.RenewLease(started, request, started.finishAttempt)
	case !c.Backend.GetStatus().IsServing:
		started.finishAttempt(nil, errNotServing)
	case c.Backend.GetStore().IsMigrating():
		c.etcdQueue.addRenewal(started, c.forwardRenewalBatch)
	default:
		c.proposalQueue.addRenewal(started, c.proposeRenewals)
	}
	c.startFallbackIfDue(started)
}

// proposeRenewals blocks while consensus waits for its disk.
func (c *renewalCall) proposeRenewals(renewals []*renewal) {
	for _, r := range renewals {
		command := mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: r.request.ID})
		command = c.Backend.GetStore().AddHeader(command, r.caller)
		c.Member.QueueProposal(r, command, func(result mvcc.Result, err error) {
			unpacked, err := unpackResult(result, err)
			response, _ := unpacked.(*pb.LeaseKeepAliveResponse)
			if auth.IsDenial(err) {
				response, err = newDeniedRenewal(r.request, err), nil
			}
			if err == nil {
				c.leaderProbe.recordRoundTrip(time.Since(r.startTime))
			}
			r.finishAttempt(response, err)
		})
	}
	c.Member.FlushProposals()
}

func (c *renewalCall) startFallbackIfDue(r *renewal) {
	if r.attemptCount == c.maxAttemptCount || r.response.Load() != nil {
		return
	}
	failureCount, _ := r.getFailures()
	renewer, isDue := c.FallbackRenewer, time.Since(r.startTime) >= fallbackDelay
	if c.isRepetition {
		renewer, isDue = c.Renewer, isDue && c.FallbackRenewer.IsDisconnected()
	}
	if failureCount > 0 || isDue {
		r.attemptCount++
		renewer.RenewLease(r, r.request, r.finishAttempt)
	}
}

// checkLateRenewals returns the error that ends the call, if any.
func (c *renewalCall) checkLateRenewals() error {
	for _, r := range c.pending {
		c.startFallbackIfDue(r)
	}
	err := c.sendResponses()
	if err == nil && len(c.pending) > 0 && c.shouldRedirectClient() {
		return status.ErrRenewalWithoutLeader
	}
	return err
}

// shouldRedirectClient reports whether the pending renewals need another endpoint. A proxy whose Renewers have already
// tried the members needs no timeout. Its client may select this endpoint again, and has time for few attempts.
func (c *renewalCall) shouldRedirectClient() bool {
	if !rpcmeta.RequiresLeader(c.ctx) && rpcmeta.HasKey(c.ctx, rpcmeta.GatewayClientKey) {
		return false // As in etcd, a JSON client's renewal waits for a leader.
	}
	oldest := c.pending[0]
	isLate := time.Since(oldest.startTime) >= leaderlessRenewalTimeout
	if c.Proxy == nil {
		return c.isLeaderUnreachable(time.Since(oldest.startTime)) && oldest.response.Load() == nil
	}
	_, firstError := oldest.getFailures()
	return isLate && errors.Is(firstError, status.ErrRenewalWithoutLeader) && (c.maxAttemptCount == 1 || !c.FallbackRenewer.ProbeLeader()) ||
		c.Renewer.IsDisconnected() && (c.maxAttemptCount == 1 || c.FallbackRenewer.IsDisconnected())
}

// isLeaderUnreachable reports that neither this member nor its fallback reaches a leader for a renewal of that age.
func (c *renewalCall) isLeaderUnreachable(age time.Duration) bool {
	member, hasFallback := c.Backend.GetStatus(), c.maxAttemptCount > 1
	if member.LeaderID == 0 {
		return age >= leaderlessRenewalTimeout && (!hasFallback || !c.FallbackRenewer.ProbeLeader())
	}
	if age < fallbackDelay || member.LeaderID == member.MemberID || !hasFallback || c.FallbackRenewer.ProbeLeader() {
		return false
	}
	c.leaderProbe.startBarrier(c.Backend.WaitForReadIndex)
	return c.leaderProbe.isOverdue()
}

// sendResponses stops at the first renewal without a response, and fails if that has no attempt left.
func (c *renewalCall) sendResponses() error {
	for len(c.pending) > 0 {
		response := c.pending[0].response.Load()
		if response == nil {
			failureCount, err := c.pending[0].getFailures()
			if failureCount < c.maxAttemptCount {
				return nil
			}
			return err
		}
		c.pending[0], c.pending = nil, c.pending[1:]
		denial := decodeRenewalDenial(response)
		if denial != nil && (!c.isShared() || errors.Is(denial, auth.ErrUntrustedProxy)) {
			return denial
		}
		c.fillHeader(response.Header)
		err := c.stream.Send(response)
		if err != nil {
			return err
		}
	}
	return nil
}
