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
	fallbackDelay        = 250 * time.Millisecond
	renewalCheckInterval = 25 * time.Millisecond
)

// Renewer renews leases on another server. See relay.Renewer.
type Renewer interface {
	// RenewLease does not block. It calls callback exactly once, and that must not block.
	RenewLease(
		caller context.Context, request *pb.LeaseKeepAliveRequest, callback func(*pb.LeaseKeepAliveResponse, error),
	)
	// ProbeLeader returns nil once a member has confirmed a read barrier.
	ProbeLeader(ctx context.Context) error
}

// renewalCall is the state of one call of LeaseKeepAlive.
type renewalCall struct {
	*service
	stream pb.Lease_LeaseKeepAliveServer
	ctx    context.Context
	guard  *accessGuard
	// maxAttemptCount is 2 on a member that can use its Renewer, and otherwise 1.
	maxAttemptCount int
	// isRelayed is true for a batch of a Renewer, which repeats it and redirects its own clients.
	isRelayed bool
	// wake signals the end of an attempt.
	wake chan struct{}
	// pending holds the renewals whose response is not sent, in request order.
	pending                               []*renewal
	denialQueue, etcdQueue, proposalQueue renewalQueue
}

// renewal is one request of a renewalCall, and the context of its attempts.
type renewal struct {
	context.Context
	call    *renewalCall
	request *pb.LeaseKeepAliveRequest
	// chain has the credentials of a renewal of a shared stream.
	chain     []auth.Credentials
	caller    auth.Identity
	startTime time.Time
	startTerm uint64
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
	return r.Context.Err()
}

func (r *renewal) finishAttempt(response *pb.LeaseKeepAliveResponse, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil {
		r.failureCount, r.firstError = r.failureCount+1, cmp.Or(r.firstError, err)
	} else if r.response.CompareAndSwap(nil, response) && response.TTL > 0 && r.startTerm == r.call.Backend.GetStatus().Term {
		// An election is no part of a round trip, and commits what a deposed leader had sent before its links failed.
		r.call.leaderProbe.recordRoundTrip(time.Since(r.startTime))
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

// LeaseKeepAlive renews concurrently and responds in request order.
func (s *leaseServer) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) error {
	return s.serveRenewals(stream)
}

func (s *service) serveRenewals(stream pb.Lease_LeaseKeepAliveServer) error {
	if rpcmeta.HasKey(stream.Context(), rpcmeta.RenewalProbeKey) {
		if err := s.confirmLeader(stream.Context()); err != nil {
			return err
		}
		return stream.Send(&pb.LeaseKeepAliveResponse{Header: s.fillHeader(&pb.ResponseHeader{})})
	}
	call := &renewalCall{service: s, stream: stream, ctx: stream.Context(), maxAttemptCount: 1, wake: make(chan struct{}, 1)}
	call.guard = s.newAccessGuard(call.ctx, pb.Lease_LeaseKeepAlive_FullMethodName)
	if !call.isShared() {
		// The denial answers the first renewal, as in etcd. Before that, clientv3 would report only io.EOF.
		if err := call.guard.confirmKeys(nil); call.canDenyRenewals() && !auth.IsDenial(err) && err != nil {
			return err
		}
	}
	if s.Proxy == nil && s.canRelayRenewals(call.ctx) {
		call.maxAttemptCount++
	}
	call.isRelayed = rpcmeta.HasKey(call.ctx, rpcmeta.RenewalPathKey)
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
	started := &renewal{
		Context: c.ctx, call: c, request: request, startTime: time.Now(), startTerm: c.Backend.GetStatus().Term,
		attemptCount: 1, isCounted: true,
	}
	c.pending = append(c.pending, started)
	c.unansweredRenewalCount.Add(1)
	started.chain = c.replaceCallerFields(request)
	if granted := c.identifyRenewal(started.chain); granted.err != nil && c.isShared() && c.canDenyRenewals() {
		c.denialQueue.addRenewal(started, c.confirmDenials)
	} else {
		c.routeRenewal(started, granted)
	}
	c.startFallbackIfDue(started)
}

// confirmDenials is confirmDenial for the renewals of a shared stream, whose callers are not known at its start.
func (c *renewalCall) confirmDenials(renewals []*renewal) {
	barrierErr := c.waitForAccessBarrier(c.ctx, accessBarrierTimeout)
	for _, r := range renewals {
		if granted := c.identifyRenewal(r.chain); granted.err != nil && barrierErr != nil {
			r.finishAttempt(nil, errUnconfirmedDenial)
		} else {
			c.routeRenewal(r, granted)
		}
	}
}

// routeRenewal starts the first attempt of started, or denies it.
func (c *renewalCall) routeRenewal(started *renewal, granted grant) {
	started.caller = granted.caller
	switch {
	case granted.err != nil && (c.canDenyRenewals() || c.hasExpiredToken(granted)):
		started.finishAttempt(newDeniedRenewal(started.request, granted.err), nil)
	case c.Proxy != nil:
		c.Renewer.RenewLease(started, started.request, started.finishAttempt)
	case !c.Backend.GetStatus().IsServing:
		started.finishAttempt(nil, errNotServing)
	case c.Backend.GetStore().IsMigrating():
		c.etcdQueue.addRenewal(started, c.forwardRenewalBatch)
	default:
		c.proposalQueue.addRenewal(started, c.proposeRenewals)
	}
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
			r.finishAttempt(response, err)
		})
	}
	c.Member.FlushProposals()
}

func (c *renewalCall) startFallbackIfDue(r *renewal) {
	if r.attemptCount == c.maxAttemptCount || r.response.Load() != nil {
		return
	}
	if failureCount, _ := r.getFailures(); failureCount > 0 || time.Since(r.startTime) >= fallbackDelay {
		r.attemptCount++
		c.Renewer.RenewLease(r, r.request, r.finishAttempt)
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

// shouldRedirectClient reports whether the pending renewals need another endpoint.
func (c *renewalCall) shouldRedirectClient() bool {
	member := c.Backend.GetStatus()
	switch {
	case c.isRelayed, time.Since(c.pending[0].startTime) < fallbackDelay:
		return false
	case !rpcmeta.RequiresLeader(c.ctx) && rpcmeta.HasKey(c.ctx, rpcmeta.GatewayClientKey):
		return false // As in etcd, a JSON client's renewal waits for a leader.
	case c.Proxy == nil && member.LeaderID != 0 && (member.LeaderID == member.MemberID || c.maxAttemptCount == 1):
		return false
	}
	c.leaderProbe.startProbe(c.confirmLeader)
	return c.leaderProbe.isOverdue() && c.pending[0].response.Load() == nil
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
