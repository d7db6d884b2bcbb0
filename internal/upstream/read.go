package upstream

import (
	"cmp"
	"context"
	"errors"
	"io"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

// ReadEvents calls that method of the Delta service.
func (l *FailoverClient) ReadEvents(
	ctx context.Context, request *deltapb.ReadEventsRequest,
) (response *deltapb.ReadEventsResponse, err error) {
	err = l.runCall(ctx, true, func(session *Session) (err error) {
		response, err = session.ReadEvents(ctx, request)
		return err
	})
	return response, err
}

// ScanRange calls RangeStream, passes the keys of each chunk to visit, and returns the other fields of the response. If
// the server fails, it continues on another at the same revision.
func (l *FailoverClient) ScanRange(
	ctx context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error,
) (*pb.RangeResponse, error) {
	return l.scanRangeInOrder(ctx, request, status.ReadOrder{RecordRevision: func(int64) {}}, visit)
}

// scanRangeInOrder is ScanRange with the constraints of order.
func (l *FailoverClient) scanRangeInOrder(
	ctx context.Context, request *pb.RangeRequest, order status.ReadOrder, visit func([]*mvccpb.KeyValue) error,
) (*pb.RangeResponse, error) {
	if request.Revision > 0 {
		return l.countAndScan(ctx, request, order, visit)
	}
	// The caller has named no revision, so a compaction between the two calls must not fail its read.
	ctx = rpcmeta.AllowHistory(ctx)
	for attemptCount, hasVisited := 1, false; ; attemptCount++ {
		summary, err := l.countAndScan(ctx, request, order, func(versions []*mvccpb.KeyValue) error {
			hasVisited = true
			return visit(versions)
		})
		if hasVisited || !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return summary, err
		}
		if attemptCount == maxCallAttempts {
			// The revision follows the keys, too late for a comparison with order.MinRevision.
			summary, err = l.scanCurrentRange(ctx, copyAsLinearizableRead(request), visit)
			order.RecordRevision(summary.GetHeader().GetRevision())
			return summary, err
		}
	}
}

func copyAsLinearizableRead(request *pb.RangeRequest) *pb.RangeRequest {
	copied := proto.CloneOf(request)
	copied.Serializable = false
	return copied
}

// scanCurrentRange is ScanRange in one call, whose server selects the revision. It cannot continue on another server.
func (l *FailoverClient) scanCurrentRange(
	ctx context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error,
) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var summary *pb.RangeResponse
	var scanError error
	err := l.runCall(ctx, true, func(session *Session) error {
		stream, err := pb.NewKVClient(session.connection).RangeStream(ctx, request)
		for err == nil && summary.GetHeader() == nil {
			var chunk *pb.RangeStreamResponse
			chunk, err = stream.Recv()
			if err == nil {
				summary = chunk.RangeResponse
				err = visit(summary.Kvs)
				summary.Kvs = nil
			}
		}
		if summary == nil {
			return err
		}
		scanError = convertError(ctx, err) // Another attempt would repeat keys.
		return nil
	})
	return summary, cmp.Or(err, scanError)
}

func (l *FailoverClient) countAndScan(
	ctx context.Context, request *pb.RangeRequest, order status.ReadOrder, visit func([]*mvccpb.KeyValue) error,
) (*pb.RangeResponse, error) {
	// A stream names its revision only at its end, which is too late for a resumption.
	countRequest := &pb.RangeRequest{
		Key: request.Key, RangeEnd: request.RangeEnd, Revision: request.Revision, Serializable: request.Serializable, CountOnly: true,
	}
	var summary *pb.RangeResponse
	err := l.runUnaryCall(ctx, countRequest, true, func(ctx context.Context, session *Session) (err error) {
		summary, err = pb.NewKVClient(session.connection).Range(ctx, countRequest)
		return err
	})
	isServerBehind := err == nil && summary.Header.Revision < order.MinRevision ||
		errors.Is(err, rpctypes.ErrGRPCFutureRev) && request.Revision <= order.MinRevision
	if request.Serializable && isServerBehind {
		return l.countAndScan(ctx, copyAsLinearizableRead(request), order, visit)
	}
	if err != nil {
		return nil, err
	}
	order.RecordRevision(summary.Header.Revision)
	summary.More = !request.CountOnly && request.Limit > 0 && request.Limit < summary.Count
	remaining := proto.CloneOf(request)
	remaining.Revision = cmp.Or(max(request.Revision, 0), summary.Header.Revision)
	err = l.scanRemainingKeys(ctx, remaining, visit)
	if remaining.Serializable && errors.Is(err, rpctypes.ErrGRPCFutureRev) {
		// This link, or that of an upstream proxy, has moved to a member that has not applied the revision yet.
		remaining.Serializable = false
		err = l.scanRemainingKeys(ctx, remaining, visit)
	}
	return summary, err
}

// scanRemainingKeys is runCall for scanRange. Consecutive attempts of a linearizable read share the timeout of
// runUnaryCall until one receives keys. That attempt has passed its barrier, and needs no quorum to finish.
func (l *FailoverClient) scanRemainingKeys(
	ctx context.Context, remaining *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	isTimerRunning, stopTimer := false, func() {}
	defer func() { stopTimer() }()
	return l.runCall(ctx, true, func(session *Session) error {
		if !isTimerRunning && !remaining.Serializable {
			isTimerRunning, stopTimer = true, l.startReadTimer(cancel)
		}
		return convertReadTimeout(ctx, session.scanRange(ctx, remaining, func(versions []*mvccpb.KeyValue) error {
			stopTimer()
			isTimerRunning = false
			return visit(versions)
		}))
	})
}

// scanRange removes the visited keys from remaining.
func (s *Session) scanRange(ctx context.Context, remaining *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewKVClient(s.connection).RangeStream(ctx, remaining)
	var nextChunk func() (*pb.RangeStreamResponse, error)
	if err == nil {
		nextChunk = startReceive(stream)
	}
	for err == nil {
		var chunk *pb.RangeStreamResponse
		chunk, err = nextChunk()
		if err == nil {
			nextChunk = startReceive(stream)
		}
		versions := chunk.GetRangeResponse().GetKvs()
		if len(versions) == 0 {
			continue
		}
		err = visit(versions)
		if remaining.Limit == int64(len(versions)) {
			return err
		}
		remaining.Limit = max(0, remaining.Limit-int64(len(versions)))
		if len(remaining.RangeEnd) == 0 {
			return err
		}
		remaining.Key = kv.NewKeyRange(versions[len(versions)-1].Key).End
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// startReceive inflates and decodes the next chunk while the caller works on the last.
func startReceive(stream pb.KV_RangeStreamClient) (waitForChunk func() (*pb.RangeStreamResponse, error)) {
	var chunk *pb.RangeStreamResponse
	var err error
	received := make(chan struct{})
	go func() {
		defer close(received)
		chunk, err = stream.Recv()
	}()
	return func() (*pb.RangeStreamResponse, error) {
		<-received
		return chunk, err
	}
}
