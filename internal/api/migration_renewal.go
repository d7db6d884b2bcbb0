package api

import (
	"cmp"
	"context"
	"io"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/status"
)

// etcd serves a stream serially, and its follower needs a round trip to the leader for each renewal. So a batch is split over
// up to maxEtcdCallCount concurrent calls, of which all but the last have at least minRenewalsPerCall.
const (
	maxEtcdCallCount   = 64
	minRenewalsPerCall = 4
)

// forwardRenewalBatch finishes an attempt of each of renewals. One barrier covers all, because it follows their arrival.
func (c *renewalCall) forwardRenewalBatch(renewals []*renewal) {
	ctx, cancel := context.WithTimeout(c.ctx, c.RequestTimeout)
	defer cancel()
	err := c.confirmMigration(ctx)
	if ctx.Err() != nil {
		err = status.ErrWriteNotSent
	}
	renewals = slices.DeleteFunc(renewals, func(r *renewal) bool {
		refusal := cmp.Or(r.Err(), err)
		if refusal == nil {
			refusal = c.authorizeOnEtcd(ctx, newGrant(c.Backend.GetStore().GetAccess(), r.caller, nil), r.request)
		}
		if auth.IsDenial(refusal) {
			r.finishAttempt(newDeniedRenewal(r.request, refusal), nil)
		} else if refusal != nil {
			r.finishAttempt(nil, refusal)
		}
		return refusal != nil
	})
	// A fenced etcd cannot revoke an expired lease, and so never answers its renewal. That would delay all later responses.
	etcdCtx, cancelCalls := context.WithCancelCause(c.ctx)
	defer cancelCalls(nil)
	go func() {
		c.waitForCutover(etcdCtx)
		cancelCalls(errCutOver)
	}()
	var calls sync.WaitGroup
	for chunk := range slices.Chunk(renewals, max(minRenewalsPerCall, (len(renewals)+maxEtcdCallCount-1)/maxEtcdCallCount)) {
		calls.Go(func() { c.sendRenewalsToEtcd(etcdCtx, chunk) })
	}
	calls.Wait()
}

func (c *renewalCall) sendRenewalsToEtcd(ctx context.Context, renewals []*renewal) {
	batch := &renewalBatchStream{ServerStream: c.stream, ctx: ctx, service: c.service, unsent: renewals, unanswered: renewals}
	err := c.Etcd.ForwardStream(pb.Lease_LeaseKeepAlive_FullMethodName, batch)
	for _, r := range batch.unanswered {
		r.finishAttempt(nil, cmp.Or(err, io.ErrUnexpectedEOF))
	}
}

// renewalBatchStream presents a batch as the stream of a client that half-closes after its last request.
type renewalBatchStream struct {
	grpc.ServerStream
	ctx                context.Context
	service            *service
	unsent, unanswered []*renewal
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
	if err == nil {
		s.unanswered[0].finishAttempt(response, nil)
		s.unanswered = s.unanswered[1:]
	}
	return err
}
