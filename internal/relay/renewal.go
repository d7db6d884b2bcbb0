package relay

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/upstream"
)

const (
	// maxPendingRenewalCount bounds the renewals that a Renewer holds, also for callers that have gone.
	maxPendingRenewalCount = 1 << 15
	// Batches start at least minBatchInterval apart, and batchIntervalStep more for each of its own that is pending.
	// So the number of concurrent calls grows only with the square root of the latency.
	minBatchInterval  = time.Millisecond
	batchIntervalStep = 5 * time.Millisecond
	// The next attempt starts minHedgeDelay later for each unanswered one, but not within two round trips.
	minHedgeDelay = 250 * time.Millisecond
	maxHedgeDelay = 2 * time.Second
	// A batch times out after status.RequestTimeout, or after this many round trips if that is longer.
	timeoutRoundTripCount = 4
)

var errUnexpectedRenewal = grpcstatus.Error(codes.Unavailable,
	"revstore: the upstream server has answered a renewal for another lease or cluster, or not at all")

// Renewer renews leases on other servers. It sends each batch as a half-closed call of LeaseKeepAlive with a deadline.
//
// Only the server that has the client's stream repeats a batch, on one route after the other. Every later relay passes
// one copy on, so a chain multiplies nothing. See journal/relay.md.
type Renewer struct {
	routes       upstream.RouteSet
	getClusterID func() uint64
	// id is this server's value of rpcmeta.RenewalPathKey.
	id             string
	roundTripNanos atomic.Int64
	// term is the Raft term of the last response.
	term atomic.Uint64
	// pendingCount counts renewals, and ownBatchCount the batches of this server's own clients.
	pendingCount, ownBatchCount atomic.Int64

	mutex sync.Mutex // Guards the fields below.
	// unsent has a batch for each call of another relay, and that of all other clients under the key nil.
	unsent    map[*grpcserver.Stream][]*pendingRenewal
	isRunning bool
}

type pendingRenewal struct {
	caller     context.Context
	request    *pb.LeaseKeepAliveRequest
	callback   func(*pb.LeaseKeepAliveResponse, error)
	isFinished atomic.Bool
}

// finishRenewal calls callback only the first time, since several attempts can answer.
func (p *pendingRenewal) finishRenewal(response *pb.LeaseKeepAliveResponse, err error) {
	if !p.isFinished.Swap(true) {
		p.callback(response, err)
	}
}

// NewRenewer returns the Renewer of a proxy, which prefers the session of f. The caller must close it.
func (f *Forwarder) NewRenewer() *Renewer {
	return &Renewer{
		routes:       upstream.RouteSet{Config: f.config, Client: f.FailoverClient},
		getClusterID: func() uint64 { return f.GetStatus().ClusterID }, id: rand.Text(),
	}
}

// NewMemberRenewer returns a Renewer with which a member reaches the others. The caller must close it.
func NewMemberRenewer(config upstream.Config) *Renewer {
	return &Renewer{
		routes: upstream.RouteSet{Config: config}, getClusterID: func() uint64 { return config.ClusterID },
		id: rand.Text(),
	}
}

// Close fails the pending renewals, and all later ones.
func (r *Renewer) Close() { r.routes.Close() }

// ProbeLeader returns nil once a member has confirmed a read barrier, on the route that a renewal would take.
func (r *Renewer) ProbeLeader(ctx context.Context) error {
	probe := &pendingRenewal{
		caller: ctx, request: &pb.LeaseKeepAliveRequest{}, callback: func(*pb.LeaseKeepAliveResponse, error) {},
	}
	return cmp.Or(r.sendBatch(ctx, []*pendingRenewal{probe}, rpcmeta.RenewalProbeKey, "true"), context.Cause(ctx))
}

// RenewLease does not block. It calls callback exactly once, and that must not block. It sends nothing once caller has
// an error.
func (r *Renewer) RenewLease(
	caller context.Context, request *pb.LeaseKeepAliveRequest, callback func(*pb.LeaseKeepAliveResponse, error),
) {
	if r.pendingCount.Add(1) > maxPendingRenewalCount {
		r.pendingCount.Add(-1)
		callback(nil, rpctypes.ErrGRPCRequestTooManyRequests)
		return
	}
	var relayedCall *grpcserver.Stream
	if rpcmeta.HasKey(caller, rpcmeta.RenewalPathKey) {
		relayedCall = grpcserver.GetStream(caller)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.unsent == nil {
		r.unsent = map[*grpcserver.Stream][]*pendingRenewal{}
	}
	added := &pendingRenewal{caller: caller, request: request, callback: callback}
	r.unsent[relayedCall] = append(r.unsent[relayedCall], added)
	if !r.isRunning {
		r.isRunning = true
		go func() {
			for r.startBatches() {
				time.Sleep(minBatchInterval + time.Duration(r.ownBatchCount.Load())*batchIntervalStep)
			}
		}()
	}
}

// startBatches clears r.isRunning if it has found none.
func (r *Renewer) startBatches() (isRunning bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for relayedCall, batch := range r.unsent {
		go r.runBatch(relayedCall, batch)
	}
	r.unsent, r.isRunning = nil, len(r.unsent) > 0
	return r.isRunning
}

func (r *Renewer) runBatch(relayedCall *grpcserver.Stream, batch []*pendingRenewal) {
	defer r.pendingCount.Add(-int64(len(batch)))
	var err error
	if relayedCall != nil {
		err = r.sendBatch(relayedCall.Context(), batch)
	} else {
		timeout := max(status.RequestTimeout, timeoutRoundTripCount*time.Duration(r.roundTripNanos.Load()))
		ctx, cancel := context.WithTimeoutCause(context.Background(), timeout, rpctypes.ErrGRPCTimeout)
		defer cancel()
		r.ownBatchCount.Add(1)
		defer r.ownBatchCount.Add(-1)
		err = r.sendBatch(ctx, batch)
	}
	for _, renewal := range batch {
		renewal.finishRenewal(nil, cmp.Or(err, context.Canceled))
	}
}

// sendBatch returns nil once each renewal has a response or no caller. It adds metadataPairs to each call.
func (r *Renewer) sendBatch(ctx context.Context, batch []*pendingRenewal, metadataPairs ...string) error {
	path := metadata.ValueFromIncomingContext(ctx, rpcmeta.RenewalPathKey)
	if slices.Contains(path, r.id) {
		return status.ErrWriteNotSent
	}
	pairs := metadata.Pairs(metadataPairs...)
	pairs.Set(rpcmeta.RenewalPathKey, append(path, r.id)...)
	if r.routes.Client == nil {
		pairs.Set(rpcmeta.ForwardedKey, "renewals")
	}
	ctx, cancel := context.WithCancel(metadata.NewOutgoingContext(ctx, pairs))
	defer cancel()
	results, hedge := make(chan error), time.NewTimer(0)
	for runningCount, failureCount := 0, 0; ; {
		select {
		case <-hedge.C:
			unanswered := slices.DeleteFunc(slices.Clone(batch), func(renewal *pendingRenewal) bool {
				return renewal.isFinished.Load() || renewal.caller.Err() != nil
			})
			if len(unanswered) == 0 {
				return nil
			}
			if runningCount > 0 {
				// Responses keep their order, so the first renewal may be the only one that waits, as for a large command.
				unanswered = append(unanswered[1:], unanswered[0])
			}
			batch = unanswered
			go func() {
				select {
				case results <- r.runAttempt(ctx, unanswered):
				case <-ctx.Done():
				}
			}()
			if runningCount++; len(path) == 0 {
				hedge.Reset(r.getHedgeDelay(runningCount))
			}
		case err := <-results:
			runningCount, failureCount = runningCount-1, failureCount+1
			if err == nil || len(path) > 0 || runningCount == 0 && failureCount >= getMaxFailureCount(err) {
				return cmp.Or(context.Cause(ctx), err)
			}
			hedge.Reset(min(time.Duration(failureCount-1)*upstream.AttemptInterval, r.getHedgeDelay(runningCount)))
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
}

// getMaxFailureCount gives a batch that a server has refused, as for an overload, only one more attempt.
func getMaxFailureCount(lastError error) int {
	if grpcstatus.Code(lastError) == codes.Unavailable {
		return upstream.MaxCallAttempts
	}
	return 2
}

func (r *Renewer) getHedgeDelay(unansweredCount int) time.Duration {
	delay := max(time.Duration(unansweredCount)*minHedgeDelay, minHedgeDelay, 2*time.Duration(r.roundTripNanos.Load()))
	return min(delay, maxHedgeDelay)
}

// runAttempt sends batch to at most one server. It skips the routes that cannot connect.
func (r *Renewer) runAttempt(ctx context.Context, batch []*pendingRenewal) error {
	for range upstream.MaxCallAttempts {
		lateDelay, startTerm := r.getHedgeDelay(0)/2, r.term.Load()
		route, startTime := r.routes.SelectRoute(lateDelay), time.Now()
		if route == nil {
			break
		}
		stream, connectErr := pb.NewLeaseClient(route.Connection).LeaseKeepAlive(ctx)
		err := connectErr
		if err == nil {
			err = r.exchangeRenewals(stream, batch)
		}
		if err == nil {
			roundTrip := time.Since(startTime)
			if roundTrip > lateDelay && startTerm != 0 && startTerm != r.term.Load() {
				// A deposed leader that can no longer send answers after an election too. Its route stays suspect, and until the
				// next answer, attempts are repeated without a wait for the earlier round trip.
				r.roundTripNanos.Store(0)
				return nil
			}
			r.roundTripNanos.Store(int64(roundTrip))
		}
		if !errors.Is(ctx.Err(), context.Canceled) {
			r.routes.RecordResult(route, cmp.Or(ctx.Err(), err))
		}
		if connectErr == nil || ctx.Err() != nil {
			return upstream.ConvertError(ctx, err)
		}
	}
	return status.ErrWriteNotSent
}

func (r *Renewer) exchangeRenewals(stream pb.Lease_LeaseKeepAliveClient, batch []*pendingRenewal) error {
	go func() {
		for _, renewal := range batch {
			_ = stream.Send(renewal.request) // The receive reports the cause of a failure.
		}
		_ = stream.CloseSend() // It never fails.
	}()
	for remaining := batch; ; remaining = remaining[1:] {
		response, err := stream.Recv()
		isEnd, clusterID := errors.Is(err, io.EOF), r.getClusterID()
		switch {
		case isEnd && len(remaining) == 0:
			return nil
		case err != nil && !isEnd:
			return err
		case isEnd, len(remaining) == 0, response.ID != remaining[0].request.ID,
			clusterID != 0 && response.GetHeader().GetClusterId() != clusterID:
			return errUnexpectedRenewal
		}
		r.term.Store(response.GetHeader().GetRaftTerm())
		remaining[0].finishRenewal(response, nil)
	}
}
