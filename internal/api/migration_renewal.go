package api

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/status"
)

// etcd serves a stream serially, and its follower needs a round trip to the leader for each renewal. So a batch is split over
// up to maxEtcdCallCount concurrent calls, of which all but the last have at least minRenewalsPerCall.
const (
	maxEtcdCallCount   = 64
	minRenewalsPerCall = 4
)

// stalledRenewalPollInterval is how long a call to a fenced etcd may lack progress before each query of its next lease.
const stalledRenewalPollInterval = 50 * time.Millisecond

// leaseQuerier is the part of upstream.Etcd that identifies a renewal which the fence blocks.
type leaseQuerier interface {
	QueryLease(ctx context.Context, leaseID int64) (*pb.LeaseTimeToLiveResponse, error)
}

// forwardRenewalBatch returns once an attempt of each of renewals is finished or detached. One barrier covers all, because it
// follows their arrival.
func (c *renewalCall) forwardRenewalBatch(renewals []*renewal) {
	ctx, cancel := context.WithTimeout(c.ctx, c.RequestTimeout)
	defer cancel()
	err := c.confirmMigration(ctx)
	if ctx.Err() != nil {
		err = status.ErrWriteNotSent
	}
	renewals = slices.DeleteFunc(renewals, func(r *renewal) bool {
		refusal := cmp.Or(r.Err(), err)
		if refusal != nil {
			r.finishAttempt(nil, refusal)
		}
		return refusal != nil
	})
	// A fenced etcd cannot revoke an expired lease, and so never answers its renewal. That would delay all later responses.
	etcdCtx, cancelCalls := context.WithCancelCause(c.ctx)
	go func() {
		c.waitForCutover(etcdCtx)
		cancelCalls(errCutOver)
	}()
	var chunks, calls sync.WaitGroup
	for chunk := range slices.Chunk(renewals, max(minRenewalsPerCall, (len(renewals)+maxEtcdCallCount-1)/maxEtcdCallCount)) {
		chunks.Go(func() {
			for len(chunk) > 0 {
				sent, remainder := chunk, make(chan []*renewal, 1)
				calls.Go(func() { c.sendRenewalsToEtcd(etcdCtx, sent, remainder) })
				chunk = <-remainder
			}
		})
	}
	chunks.Wait()
	go func() {
		calls.Wait()
		cancelCalls(nil)
	}()
}

// sendRenewalsToEtcd closes remainder when it returns. If the fence may block one of renewals, it detaches that one: the
// call continues for it alone, and remainder receives the later ones at once.
func (c *renewalCall) sendRenewalsToEtcd(ctx context.Context, renewals []*renewal, remainder chan<- []*renewal) {
	defer close(remainder)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	batch := &renewalBatchStream{ServerStream: c.stream, ctx: ctx, service: c.service, unsent: renewals, unanswered: renewals}
	go func() {
		defer cancel()
		batch.failUnanswered(cmp.Or(c.Etcd.ForwardStream(pb.Lease_LeaseKeepAlive_FullMethodName, batch), io.ErrUnexpectedEOF))
	}()
	querier, canQuery := c.Etcd.(leaseQuerier)
	for next, isDetached := renewals[0], false; next != nil; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(stalledRenewalPollInterval):
		}
		previous := next
		if next = batch.getFirstUnanswered(); next != previous || !canQuery || !c.isFencing() {
			continue
		}
		lease, err := querier.QueryLease(ctx, next.request.ID)
		if err != nil || lease.TTL > 0 {
			continue
		}
		// A lease with TTL 0 can be live, so only etcd's response or a negative TTL ends its renewal.
		later, isUnanswered := batch.detachRenewal(next)
		if isUnanswered && !isDetached {
			isDetached = true
			remainder <- later
		}
		if isUnanswered && lease.TTL < 0 {
			encoded, _ := proto.Marshal(&pb.LeaseKeepAliveResponse{Header: lease.Header, ID: next.request.ID}) // It cannot fail.
			_ = batch.SendMsg(mem.BufferSlice{mem.SliceBuffer(encoded)})                                       // After a failure, the call reports its own result.
		}
	}
}

// renewalBatchStream presents a batch as the stream of a client that half-closes after its last request.
type renewalBatchStream struct {
	grpc.ServerStream
	ctx     context.Context
	service *service
	unsent  []*renewal

	mutex      sync.Mutex // Guards unanswered.
	unanswered []*renewal
}

// getFirstUnanswered returns nil if no renewal is left.
func (s *renewalBatchStream) getFirstUnanswered() *renewal {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unanswered) == 0 {
		return nil
	}
	return s.unanswered[0]
}

// detachRenewal removes and returns the renewals after first, unless first has been answered.
func (s *renewalBatchStream) detachRenewal(first *renewal) (later []*renewal, isUnanswered bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unanswered) == 0 || s.unanswered[0] != first {
		return nil, false
	}
	s.unanswered, later = s.unanswered[:1], s.unanswered[1:]
	return later, true
}

func (s *renewalBatchStream) failUnanswered(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, r := range s.unanswered {
		r.finishAttempt(nil, err)
	}
	s.unanswered = nil
}

func (s *renewalBatchStream) Context() context.Context { return s.ctx }

func (s *renewalBatchStream) RecvMsg(message any) error {
	if len(s.unsent) == 0 {
		return io.EOF
	}
	message.(*pb.LeaseKeepAliveRequest).ID, s.unsent = s.unsent[0].request.ID, s.unsent[1:]
	return nil
}

func (s *renewalBatchStream) SendMsg(message any) error {
	encoded, response := message.(mem.BufferSlice), &pb.LeaseKeepAliveResponse{}
	defer encoded.Free()
	err := cmp.Or(
		s.service.checkEtcdResponse(s.Context(), pb.Lease_LeaseKeepAlive_FullMethodName, nil, encoded), proto.Unmarshal(encoded.Materialize(), response))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unanswered) == 0 {
		return io.EOF // The response belongs to a renewal that detachRenewal has removed, or repeats the detached one's.
	}
	if err == nil {
		s.unanswered[0].finishAttempt(response, nil)
		s.unanswered = s.unanswered[1:]
	}
	return err
}
