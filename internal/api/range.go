package api

import (
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func (s *kvServer) handleRange(ctx context.Context, request *pb.RangeRequest) (any, error) {
	if err := mvcc.ValidateRange(request); err != nil {
		return nil, err
	}
	store := s.Backend.GetStore()
	result := newRangeResult(ctx, s.reads)
	defer result.releaseMemory()
	var err error
	revision := kv.Revision(request.Revision)
	if len(request.RangeEnd) > 0 && revision > 0 && revision <= store.GetRevision() {
		err = s.readLaterPage(ctx, request, result)
	} else {
		err = s.prepareRange(ctx, request)
		if err == nil {
			err = result.readRange(store, request)
		}
	}
	if err == nil {
		s.fillHeader(result.summary.Header)
	}
	switch {
	case result.pipeline.hasStarted():
		if s.isForwardable(pb.KV_Range_FullMethodName, err) {
			err = errPageInterrupted
		}
		return nil, result.pipeline.finishResponse(&result.budget, result.summary, err)
	case err != nil:
		return nil, err
	default:
		return result.budget.compressAndTransfer(result.encoder.Encode(result.summary)), nil
	}
}

// readLaterPage reads at an applied revision. That never changes, so the read index is confirmed meanwhile. The task on
// the critical path takes this goroutine, because a new one must wait for a thread.
func (s *kvServer) readLaterPage(ctx context.Context, request *pb.RangeRequest, result *rangeResult) error {
	store := s.Backend.GetStore()
	var err error
	concurrentError := make(chan error, 1)
	if s.canPipelinePage(ctx, request) {
		pipeline := newPagePipeline(grpcserver.GetStream(ctx), &result.encoder, s.reads)
		result.pipeline = pipeline
		go pipeline.sendKeys(store, request)
		go func() { concurrentError <- s.prepareRange(ctx, request) }()
		err = result.readRange(store, request)
		if len(concurrentError) == 0 {
			pipeline.sendPart(true)
		}
		err = cmp.Or(<-concurrentError, err)
	} else {
		go func() { concurrentError <- result.readRange(store, request) }()
		err = cmp.Or(s.prepareRange(ctx, request), <-concurrentError)
	}
	if err != nil {
		return err
	}
	if s.Proxy != nil {
		return refreshProxyHeader(store, request, result.summary.Header)
	}
	return refreshHeader(store, request, result.summary.Header)
}

// rangeResult is a range response that has not been passed to gRPC.
type rangeResult struct {
	budget reservation
	// encoder holds the keys, and summary the other fields.
	encoder    wire.RangeEncoder
	summary    *pb.RangeResponse
	isMeasured bool
	// pipeline, unless it is nil, takes keys from encoder during the read.
	pipeline *pagePipeline
}

func newRangeResult(ctx context.Context, limiter *readLimiter) *rangeResult {
	return &rangeResult{budget: *limiter.newReservation(ctx)}
}

// readRange fills the empty result, and waits for memory if necessary.
func (r *rangeResult) readRange(store *mvcc.Store, request *pb.RangeRequest) error {
	return r.budget.runRead(func() error { return r.readKeys(store, request) })
}

// readKeys is one attempt of readRange.
func (r *rangeResult) readKeys(store *mvcc.Store, request *pb.RangeRequest) (err error) {
	if r.budget.isLarge() && !r.isMeasured {
		// A pass that keeps nothing refuses an oversized range without allocating the whole pool first.
		sizeBytes, err := store.MeasureRange(request, r.budget.limiter.getMaxResponseBytes(), &r.budget)
		if err != nil {
			return err
		}
		r.isMeasured = true
		if !r.budget.Reserve(sizeBytes) {
			return mvcc.ErrBudgetExceeded
		}
		r.budget.usedBytes = 0
	}
	if r.pipeline != nil {
		r.summary, err = store.VisitRange(request, &r.budget, r.pipeline.addKey)
		r.pipeline.endAttempt(err)
		return err
	}
	r.summary, err = store.VisitRange(request, &r.budget, r.encoder.AddKey)
	if err != nil {
		r.encoder.Reset()
	}
	return err
}

func (r *rangeResult) releaseMemory() {
	r.encoder.Reset()
	r.budget.releaseMemory()
}

// refreshHeader makes a response at an explicit revision the one that a read would give now.
func refreshHeader(store *mvcc.Store, request *pb.RangeRequest, header *pb.ResponseHeader) error {
	header.Revision = int64(store.GetRevision())
	if kv.Revision(request.Revision) < store.GetOldestRevision() {
		return rpctypes.ErrGRPCCompacted
	}
	return nil
}

// refreshProxyHeader is refreshHeader with a point read, which returns status.ErrNotHeld while the revision of a proxy's
// store may lie within a restore.
func refreshProxyHeader(store *mvcc.Store, request *pb.RangeRequest, header *pb.ResponseHeader) error {
	response, err := store.Range(&pb.RangeRequest{Key: request.Key, Revision: request.Revision, KeysOnly: true})
	header.Revision = response.GetHeader().GetRevision()
	return err
}

func (s *kvServer) RangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer) error {
	err := mvcc.ValidateScan(request)
	if err != nil {
		return err
	}
	if s.Proxy != nil && !s.isHandledByProxy(request) {
		return s.forwardRangeStream(request, stream, nil)
	}
	ctx := stream.Context()
	err = s.prepareRange(ctx, request)
	if err != nil {
		return err
	}
	scan, summary, err := s.Backend.GetStore().StartScan(request)
	if errors.Is(err, status.ErrNotHeld) {
		return s.forwardRangeStream(request, stream, nil)
	}
	if err != nil {
		return err
	}
	s.fillHeader(summary.Header)
	for hasMore := true; hasMore; {
		budget := s.reads.newReservation(ctx)
		var encoder wire.RangeEncoder
		err := budget.runRead(func() (err error) {
			if hasMore, err = scan.VisitChunk(budget, encoder.AddKey); err != nil {
				encoder.Reset()
			}
			return err
		})
		if errors.Is(err, status.ErrNotHeld) {
			return s.forwardRangeStream(scan.BuildRemainingRequest(), stream, summary)
		}
		if err != nil {
			return err
		}
		var chunk mem.BufferSlice
		if hasMore {
			chunk = encoder.EncodeChunk(nil)
		} else {
			chunk = encoder.EncodeChunk(summary)
		}
		err = stream.SendMsg(budget.compressAndTransfer(chunk))
		if err != nil {
			return err
		}
	}
	return nil
}
