package reads

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/upstream"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// errEndOfRange is the successful end of a stream. Unlike io.EOF, no visitor and no decoder returns it.
var errEndOfRange = errors.New("the range has no further chunk")

// Scanner reads ranges of any size through a FailoverClient.
type Scanner struct{ *upstream.FailoverClient }

// ScanRange calls RangeStream, passes the keys of each chunk to visit, and returns the other fields of the response. If
// the server fails, it continues on another at the same revision. The keys and values of a chunk share one allocation.
// request.Revision can come from another server, so one that has not applied it catches up first.
func (s Scanner) ScanRange(
	ctx context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error,
) (*pb.RangeResponse, error) {
	return s.ScanRangeInOrder(ctx, request, Order{Mark: new(HighWaterMark), KnownRevision: request.Revision}, visit)
}

// ScanRangeInOrder is ScanRange with the constraints of order.
func (s Scanner) ScanRangeInOrder(
	ctx context.Context, request *pb.RangeRequest, order Order, visit func([]*mvccpb.KeyValue) error,
) (*pb.RangeResponse, error) {
	ctx = deadline.StartCall(ctx, time.Now())
	if request.Revision > 0 {
		return s.countAndScan(ctx, request, order, visit)
	}
	// The caller has named no revision, so a compaction between the two calls must not fail its read.
	ctx = rpcmeta.AllowHistory(ctx)
	for attemptCount, hasVisited := 1, false; ; attemptCount++ {
		summary, err := s.countAndScan(ctx, request, order, func(versions []*mvccpb.KeyValue) error {
			hasVisited = true
			return visit(versions)
		})
		if hasVisited || !errors.Is(err, rpctypes.ErrGRPCCompacted) {
			return summary, err
		}
		if attemptCount == upstream.MaxCallAttempts {
			// The revision follows the keys, too late for a comparison with order.MinRevision.
			summary, err = s.scanCurrentRange(ctx, CopyAsLinearizable(request), visit)
			order.Mark.RecordRevision(summary.GetHeader().GetRevision())
			return summary, err
		}
	}
}

// scanCurrentRange is ScanRange in one call, whose server selects the revision. It cannot continue on another server.
func (s Scanner) scanCurrentRange(
	ctx context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error,
) (*pb.RangeResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var summary *pb.RangeResponse
	var scanError error
	err := s.RunCall(ctx, true, func(session *upstream.Session) error {
		stream, err := pb.NewKVClient(session.Connection).RangeStream(ctx, request)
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
		scanError = upstream.ConvertError(ctx, err) // Another attempt would repeat keys.
		return nil
	})
	return summary, cmp.Or(err, scanError)
}

func (s Scanner) countAndScan(
	ctx context.Context, request *pb.RangeRequest, order Order, visit func([]*mvccpb.KeyValue) error,
) (*pb.RangeResponse, error) {
	// A stream names its revision only at its end, which is too late for a resumption.
	countRequest := &pb.RangeRequest{
		Key: request.Key, RangeEnd: request.RangeEnd, Revision: request.Revision, Serializable: request.Serializable,
		CountOnly: true,
	}
	var summary *pb.RangeResponse
	err := RunInOrder(order, countRequest, func(attempt *pb.RangeRequest) (int64, error) {
		countRequest = attempt
		err := s.RunRequest(ctx, attempt, true, func(session *upstream.Session) (err error) {
			summary, err = pb.NewKVClient(session.Connection).Range(ctx, attempt)
			return err
		})
		return summary.GetHeader().GetRevision(), err
	})
	if err != nil {
		return nil, err
	}
	summary.More = !request.CountOnly && request.Limit > 0 && request.Limit < summary.Count
	remaining := proto.CloneOf(request)
	remaining.Revision = cmp.Or(max(request.Revision, 0), summary.Header.Revision)
	remaining.Serializable = countRequest.Serializable
	// The session, or that of an upstream proxy, can move to a member that has not applied the revision yet.
	order = Order{Mark: new(HighWaterMark), KnownRevision: remaining.Revision}
	visitedCount := int64(0)
	err = RunInOrder(order, remaining, func(attempt *pb.RangeRequest) (int64, error) {
		return 0, s.scanRemainingKeys(ctx, attempt, func(versions []*mvccpb.KeyValue) error {
			visitedCount += int64(len(versions))
			return visit(versions)
		})
	})
	if expectedCount := getKeyCount(request, summary); err == nil && visitedCount != expectedCount {
		err = grpcstatus.Errorf(codes.Unavailable, "revstore: the range at revision %d has ended after %d keys, expected %d",
			remaining.Revision, visitedCount, expectedCount)
	}
	return summary, err
}

// getKeyCount returns the number of keys in the response to request, whose other fields are summary.
func getKeyCount(request *pb.RangeRequest, summary *pb.RangeResponse) int64 {
	switch {
	case request.CountOnly:
		return 0
	case summary.More:
		return request.Limit
	default:
		return summary.Count
	}
}

// scanRemainingKeys is RunRequest for scanRange. Keys restart the deadline: the client could not resume its stream.
func (s Scanner) scanRemainingKeys(
	ctx context.Context, remaining *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error,
) error {
	return s.RunRequest(ctx, remaining, true, func(session *upstream.Session) error {
		hasVisited := false
		err := scanRange(ctx, session, remaining, func(versions []*mvccpb.KeyValue) error {
			hasVisited = true
			return visit(versions)
		})
		if hasVisited {
			deadline.RestartCall(ctx)
		}
		return err
	})
}

// scanRange removes the visited keys from remaining.
func scanRange(
	ctx context.Context, session *upstream.Session, remaining *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error,
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := pb.NewKVClient(session.Connection).RangeStream(ctx, remaining)
	var nextChunk func() ([]*mvccpb.KeyValue, error)
	if err == nil {
		nextChunk = startReceive(stream)
	}
	for err == nil {
		var versions []*mvccpb.KeyValue
		versions, err = nextChunk()
		if err == nil {
			nextChunk = startReceive(stream)
		}
		if err != nil || len(versions) == 0 {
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
	if errors.Is(err, errEndOfRange) {
		return nil
	}
	return err
}

// startReceive inflates and decodes the next chunk while the caller works on the last.
func startReceive(stream pb.KV_RangeStreamClient) (waitForChunk func() ([]*mvccpb.KeyValue, error)) {
	var versions []*mvccpb.KeyValue
	var err error
	received := make(chan struct{})
	go func() {
		defer close(received)
		var encoded mem.BufferSlice
		if err = stream.RecvMsg(&encoded); err == nil {
			defer encoded.Free()
			// Unlike Materialize, Join does not clear its result first.
			parts := make([][]byte, len(encoded))
			for index, buffer := range encoded {
				parts[index] = buffer.ReadOnlyData()
			}
			versions, err = wire.DecodeStreamedKeys(bytes.Join(parts, nil))
		} else if errors.Is(err, io.EOF) {
			err = errEndOfRange
		}
	}()
	return func() ([]*mvccpb.KeyValue, error) {
		<-received
		return versions, err
	}
}
