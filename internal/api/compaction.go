package api

import (
	"cmp"
	"context"
	"errors"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// checkVisible returns the compacted error if Compact has hidden revision from the call. Zero or less is the current one.
func (s *service) checkVisible(ctx context.Context, revision int64) error {
	if revision > 0 && kv.Revision(revision) < s.Backend.GetStore().GetOldestVisibleRevision() &&
		!rpcmeta.ReadsHistory(ctx) {
		return rpctypes.ErrGRPCCompacted
	}
	return nil
}

// hidesSecrets reports whether the call must not read Kubernetes Secrets at revision. kube-apiserver lets its users
// choose the revision of a list or a watch, and relies on Compact to end their access to deleted Secrets.
func (s *service) hidesSecrets(ctx context.Context, revision int64) bool {
	return revision > 0 && kv.Revision(revision) < s.Backend.GetStore().GetCompactRevision() &&
		!rpcmeta.ReadsHistory(ctx)
}

// checkRangeVisible is checkVisible, and also refuses a request for hidden Secrets. Only the keys of its result show
// whether another range has any.
func (s *service) checkRangeVisible(ctx context.Context, request *pb.RangeRequest) error {
	if s.hidesSecrets(ctx, request.Revision) && kv.ParseRange(request.Key, request.RangeEnd).SelectsSecrets() {
		return rpctypes.ErrGRPCCompacted
	}
	return s.checkVisible(ctx, request.Revision)
}

// prepareRange is prepareRead, followed by checkRangeVisible. On a proxy it can return status.ErrNotHeld.
func (s *service) prepareRange(ctx context.Context, request *pb.RangeRequest) error {
	if s.Proxy != nil {
		var stop func()
		ctx, stop = s.cancelOnBacklog(ctx, request)
		defer stop()
	}
	return cmp.Or(s.prepareRead(ctx, request.Serializable), s.checkRangeVisible(ctx, request))
}

// secretDetector finds hidden Secrets among the keys of a read.
type secretDetector struct {
	isEnabled bool
	// err is the compacted error once the read has visited one.
	err error
}

func (d *secretDetector) wrapVisitor(visit func(*kv.KeyValue)) func(*kv.KeyValue) {
	if !d.isEnabled {
		return visit
	}
	return func(version *kv.KeyValue) {
		if kv.IsSecretKey(version.Key) {
			d.err = rpctypes.ErrGRPCCompacted
		}
		visit(version)
	}
}

// checkBranchVisible checks the ranges that a read-only transaction has executed.
func (s *service) checkBranchVisible(ctx context.Context, request *pb.TxnRequest, response *pb.TxnResponse) (err error) {
	branch := request.Failure
	if response.GetSucceeded() {
		branch = request.Success
	}
	isSecret := func(version *mvccpb.KeyValue) bool { return kv.IsSecretKey(version.Key) }
	for index, result := range response.GetResponses() {
		executed := branch[index].GetRequestRange()
		if s.hidesSecrets(ctx, executed.Revision) && slices.ContainsFunc(result.GetResponseRange().Kvs, isSecret) {
			return rpctypes.ErrGRPCCompacted
		}
		err = cmp.Or(err, s.checkRangeVisible(ctx, executed))
	}
	return err
}

// listPastRanges returns the ranges with an explicit revision, of all branches.
func listPastRanges(request *pb.TxnRequest) (ranges []*pb.RangeRequest) {
	for _, branch := range [][]*pb.RequestOp{request.Success, request.Failure} {
		for _, op := range branch {
			if nested := op.GetRequestTxn(); nested != nil {
				ranges = append(ranges, listPastRanges(nested)...)
			} else if op.GetRequestRange().GetRevision() > 0 {
				ranges = append(ranges, op.GetRequestRange())
			}
		}
	}
	return ranges
}

// invalidateHiddenRanges prepares a transaction for the log. A range with hidden Secrets gets a revision that is always
// compacted, so the transaction fails if it selects that branch. The state machine thus knows nothing of Secrets.
func (s *service) invalidateHiddenRanges(ctx context.Context, request *pb.TxnRequest) (err error) {
	const compactedRevision = -1
	ranges := listPastRanges(request)
	if len(ranges) > 0 {
		err = s.prepareRead(ctx, false)
	}
	for _, past := range ranges {
		if err != nil || !s.hidesSecrets(ctx, past.Revision) {
			continue
		}
		if err = s.scanForSecrets(ctx, past); errors.Is(err, rpctypes.ErrGRPCCompacted) {
			past.Revision, err = compactedRevision, nil
		}
	}
	return err
}

// scanForSecrets returns the compacted error if the range of request has a Secret.
func (s *service) scanForSecrets(ctx context.Context, request *pb.RangeRequest) error {
	if err := s.checkRangeVisible(ctx, request); err != nil {
		return err
	}
	scan, _, err := s.Backend.GetStore().StartScan(&pb.RangeRequest{
		Key: request.Key, RangeEnd: request.RangeEnd, Revision: request.Revision, KeysOnly: true,
	})
	secrets := secretDetector{isEnabled: true}
	for hasMore := true; hasMore && err == nil; {
		budget := s.newReservation(ctx)
		err = budget.RunRead(func() (err error) {
			hasMore, err = scan.VisitChunk(budget, secrets.wrapVisitor(func(*kv.KeyValue) {}))
			return cmp.Or(secrets.err, err)
		})
		budget.ReleaseMemory()
	}
	return err
}
