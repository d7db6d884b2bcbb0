package api

import (
	"cmp"
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/status"
)

// checkVisible returns the compacted error if Compact has hidden revision from the call. Zero or less is the current one.
func (s *service) checkVisible(ctx context.Context, revision int64) error {
	if revision > 0 && kv.Revision(revision) < s.Backend.GetStore().GetOldestVisibleRevision() && !status.ReadsHistory(ctx) {
		return rpctypes.ErrGRPCCompacted
	}
	return nil
}

// prepareRange is prepareRead, followed by checkVisible. On a proxy it can return status.ErrNotHeld.
func (s *service) prepareRange(ctx context.Context, request *pb.RangeRequest) error {
	if s.Proxy != nil {
		var stop func()
		ctx, stop = s.cancelOnBacklog(ctx)
		defer stop()
	}
	return cmp.Or(s.prepareRead(ctx, request.Serializable), s.checkVisible(ctx, request.Revision))
}

// checkBranchVisible is checkVisible for the ranges that a read-only transaction has executed.
func (s *service) checkBranchVisible(ctx context.Context, request *pb.TxnRequest, hasSucceeded bool) (err error) {
	branch := request.Failure
	if hasSucceeded {
		branch = request.Success
	}
	for _, op := range branch {
		err = cmp.Or(err, s.checkVisible(ctx, op.GetRequestRange().GetRevision()))
	}
	return err
}
