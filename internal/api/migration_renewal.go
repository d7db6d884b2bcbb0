package api

import (
	"cmp"
	"context"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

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
			refusal = c.authorizeOnEtcd(ctx, newGrant(c.getAccess(), r.caller, nil), r.request)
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

// sendRenewalsToEtcd needs no checkEtcdResponse, because every lease starts again at the cutover.
func (c *renewalCall) sendRenewalsToEtcd(ctx context.Context, unanswered []*renewal) {
	var leaseIDs []int64
	for _, r := range unanswered {
		leaseIDs = append(leaseIDs, r.request.ID)
	}
	err := c.Etcd.RenewLeases(ctx, leaseIDs, func(response *pb.LeaseKeepAliveResponse) error {
		err := c.checkEtcdCluster(response.Header)
		if err == nil {
			unanswered[0].finishAttempt(response, nil)
			unanswered = unanswered[1:]
		}
		return err
	})
	for _, r := range unanswered {
		r.finishAttempt(nil, err)
	}
}
