package api

import (
	"cmp"
	"context"
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func (s *kvServer) handleRange(ctx context.Context, request *pb.RangeRequest) (any, error) {
	if err := mvcc.ValidateRange(request); err != nil {
		return nil, err
	}
	store := s.Backend.GetStore()
	result := &rangeResult{budget: *s.newReservation(ctx), maxBytes: s.limiter.GetMaxResponseBytes()}
	defer result.releaseMemory()
	var err error
	hidesSecrets := s.hidesSecrets(ctx, request.Revision)
	result.secrets.isEnabled = hidesSecrets
	if revision := kv.Revision(request.Revision); len(request.RangeEnd) > 0 && revision > 0 && revision <= store.GetRevision() {
		// An applied revision never changes, so a later page of a list is read while the read index is confirmed. The
		// confirmation takes longer, so it is the read that waits for a new goroutine to be scheduled.
		readError := make(chan error, 1)
		go func() { readError <- result.readRange(store, request) }()
		if err = cmp.Or(s.prepareRange(ctx, request), <-readError); err == nil && s.Proxy != nil {
			err = refreshProxyHeader(store, request, result.summary.Header)
		} else if err == nil {
			err = refreshHeader(store, request, result.summary.Header)
		}
	} else if err = s.prepareRange(ctx, request); err == nil {
		err = result.readRange(store, request)
	}
	if err != nil {
		return nil, err
	}
	if !hidesSecrets && s.hidesSecrets(ctx, request.Revision) {
		result.releaseMemory()
		return s.handleRange(ctx, request) // A Compact was applied during the read.
	}
	s.fillHeader(result.summary.Header)
	s.recordProxyRevision(result.summary.Header)
	if isRevisionProbe(request, result.summary) {
		s.readNotices.recordRead(s.Backend, kv.Revision(result.summary.Header.Revision))
	}
	return result.budget.CompressAndTransfer(result.encoder.Encode(result.summary)), nil
}

// rangeResult is a range response that has not been passed to gRPC.
type rangeResult struct {
	budget   limit.Reservation
	maxBytes int
	// encoder holds the keys, and summary the other fields.
	encoder    wire.RangeEncoder
	summary    *pb.RangeResponse
	isMeasured bool
	secrets    secretDetector
}

// readRange fills the empty result, and waits for memory if necessary.
func (r *rangeResult) readRange(store *mvcc.Store, request *pb.RangeRequest) error {
	return r.budget.RunRead(func() error { return r.readKeys(store, request) })
}

// readKeys is one attempt of readRange.
func (r *rangeResult) readKeys(store *mvcc.Store, request *pb.RangeRequest) (err error) {
	if r.budget.IsLarge() && !r.isMeasured {
		// A pass that keeps nothing refuses an oversized range without allocating the whole pool first.
		sizeBytes, err := store.MeasureRange(request, r.maxBytes, &r.budget)
		if err != nil {
			return err
		}
		r.isMeasured = true
		if !r.budget.Reserve(sizeBytes) {
			return mvcc.ErrBudgetExceeded
		}
		r.budget.ResetUsage()
	}
	r.summary, err = store.VisitRange(request, &r.budget, r.secrets.wrapVisitor(r.encoder.AddKey))
	if err = cmp.Or(r.secrets.err, err); err != nil {
		r.encoder.Reset()
	}
	return err
}

func (r *rangeResult) releaseMemory() {
	r.encoder.Reset()
	r.budget.ReleaseMemory()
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
	if s.Proxy != nil && !s.canHandleRequest(request) {
		return s.forwardRangeStream(request, stream, nil)
	}
	ctx := stream.Context()
	err = s.prepareRange(ctx, request)
	if errors.Is(err, status.ErrNotHeld) {
		return s.forwardRangeStream(request, stream, nil)
	}
	if s.isForwardable(ctx, pb.KV_RangeStream_FullMethodName, err) {
		return keepRefusal(err, s.forwardRangeStream(request, stream, nil))
	}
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
	s.recordProxyRevision(summary.Header)
	secrets := secretDetector{isEnabled: s.hidesSecrets(ctx, request.Revision)}
	readAhead := rangeReadAhead{service: s.service, scan: scan, stream: stream, hidesSecrets: secrets.isEnabled}
	// Until its first chunk, a read of the current revision can select a later one.
	for hasMore, canRestart := true, request.Revision <= 0; hasMore; canRestart = false {
		budget := s.newReservation(ctx)
		var encoder wire.RangeEncoder
		err := budget.RunRead(func() (err error) {
			hasMore, err = scan.VisitChunk(budget, secrets.wrapVisitor(encoder.AddKey))
			if err = cmp.Or(secrets.err, err); err != nil {
				encoder.Reset()
			}
			return err
		})
		switch {
		case canRestart && errors.Is(err, rpctypes.ErrGRPCCompacted):
			return s.RangeStream(request, stream)
		case canRestart && errors.Is(err, status.ErrNotHeld):
			return s.forwardRangeStream(request, stream, nil)
		case errors.Is(err, status.ErrNotHeld):
			if !secrets.isEnabled {
				stream = continuedRangeStream{stream}
			}
			return s.forwardRangeStream(scan.BuildRemainingRequest(), stream, summary)
		case err != nil:
			return err
		}
		var chunk mem.BufferSlice
		if hasMore {
			chunk = encoder.EncodeChunk(nil)
		} else {
			chunk = encoder.EncodeChunk(summary)
		}
		err = stream.SendMsg(budget.CompressAndTransfer(chunk))
		if err == nil && hasMore {
			err = readAhead.sendChunks()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// continuedRangeStream exempts the rest of a range from a Compact that has hidden its revision since the first keys.
type continuedRangeStream struct{ pb.KV_RangeStreamServer }

func (s continuedRangeStream) Context() context.Context {
	return rpcmeta.MarkHistoryRead(s.KV_RangeStreamServer.Context())
}
