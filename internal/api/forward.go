package api

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/api/archivepb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/wire"
)

const (
	// The memory of a forwarded response is reserved before its size is known. A read that needs more than these
	// assumptions give it is repeated with its actual size.
	assumedKeyValueBytes    = 8 << 10
	assumedKeyCount         = 1024
	assumedCompressionRatio = 8
	// minForwardedCallCount is the number of assumed responses that fit the largest response.
	minForwardedCallCount = 4
	// forwardedStreamBytes covers the upstream flow control window, and the chunks that are being decoded and sent.
	forwardedStreamBytes = 5 << 20
)

// CallForwarder repeats calls on another server, without decoding the responses. See relay.Etcd.
type CallForwarder interface {
	ForwardUnary(ctx context.Context, method string, request any, isIdempotent bool, maxResponseBytes int) (mem.BufferSlice, error)
	ForwardStream(method string, client grpc.ServerStream) error
}

// Forwarder repeats calls on another revstore server. See relay.Forwarder.
type Forwarder interface {
	CallForwarder
	ForwardRangeStream(request *pb.RangeRequest, order reads.Order, client pb.KV_RangeStreamServer) error
	IsQueuedCallExpired(startTime time.Time) bool
}

// forwardUnary has the server of forwarder answer request, within the memory budget.
func (s *service) forwardUnary(
	ctx context.Context, forwarder CallForwarder, method string, request any,
) (mem.BufferSlice, error) {
	budget := s.newReservation(ctx)
	maxBytes, isRead := s.limiter.GetMaxResponseBytes()/budget.GetCopyCount(), isRepeatable(method, request)
	reservedBytes := max(mvcc.UnaccountedBytes, min(estimateResponseBytes(request), maxBytes/minForwardedCallCount))
	defer budget.ReleaseMemory()
	for {
		err := reserveForwardedCall(budget, forwarder, reservedBytes)
		if err != nil {
			return nil, err
		}
		limitBytes := maxBytes
		if isRead {
			limitBytes = reservedBytes
		}
		budget.AddForwardedCalls(1)
		response, err := forwarder.ForwardUnary(ctx, method, request, isRead, limitBytes)
		budget.AddForwardedCalls(-1)
		if err == nil {
			sizeBytes := response.Len() + budget.EstimateElementBytes(method, response.Materialize)
			if isRead && sizeBytes > reservedBytes {
				response.Free()
				err = status.ResponseSizeError{SizeBytes: sizeBytes}
			} else {
				err = budget.ReserveResult(sizeBytes)
			}
		}
		oversized, isOversized := errors.AsType[status.ResponseSizeError](err)
		switch {
		case err == nil:
			return budget.TransferTo(response), nil
		case !isOversized:
			return nil, err
		case !isRead:
			return nil, limit.NewUnreturnedResultError(s.limiter.NewTooLargeError())
		}
		// The margin lets the range grow until the next attempt.
		estimatedBytes := oversized.SizeBytes + oversized.SizeBytes/16
		if oversized.IsLowerBound {
			estimatedBytes = oversized.SizeBytes * assumedCompressionRatio
		}
		reservedBytes = max(oversized.SizeBytes, min(estimatedBytes, maxBytes))
	}
}

// reserveForwardedCall makes budget hold sizeBytes, unless the call has expired during the wait. Each group of calls
// would otherwise add the time that it takes to fail to the wait of all later ones.
func reserveForwardedCall(budget *limit.Reservation, forwarder CallForwarder, sizeBytes int) error {
	startTime := time.Now()
	err := budget.ReserveBytes(sizeBytes)
	link, isLink := forwarder.(Forwarder)
	if err == nil && isLink && link.IsQueuedCallExpired(startTime) {
		budget.ReleaseMemory()
		return status.ErrWriteNotSent
	}
	return err
}

// isReadRequest reports whether request may be executed twice.
func isReadRequest(request any) bool {
	switch request := request.(type) {
	case *pb.TxnRequest:
		isReadOnly, _ := reads.Classify(request)
		return isReadOnly
	case *historypb.RestoreRequest:
		return request.DryRun
	case *pb.AlarmRequest:
		return request.Action == pb.AlarmRequest_GET
	case *pb.RangeRequest, *pb.LeaseTimeToLiveRequest, *pb.LeaseLeasesRequest, *pb.MemberListRequest, *pb.StatusRequest, *pb.HashKVRequest,
		*historypb.ListVersionsRequest, *historypb.ResolveTimeRequest, *historypb.GetRetentionRequest,
		*pb.AuthenticateRequest, *pb.AuthStatusRequest, *pb.AuthUserGetRequest, *pb.AuthUserListRequest,
		*pb.AuthRoleGetRequest, *pb.AuthRoleListRequest:
		return true
	default:
		return false
	}
}

// estimateResponseBytes is zero unless the response can list the keys of a range.
func estimateResponseBytes(request any) (sizeBytes int) {
	switch request := request.(type) {
	case *pb.RangeRequest:
		if len(request.GetRangeEnd()) == 0 || request.CountOnly {
			return 0
		}
		if request.Limit > 0 {
			return int(min(request.Limit, mvcc.MaxResponseBytes/assumedKeyValueBytes)) * assumedKeyValueBytes
		}
	case *pb.DeleteRangeRequest:
		if len(request.GetRangeEnd()) == 0 || !request.PrevKv {
			return 0
		}
	case *pb.TxnRequest:
		for _, op := range slices.Concat(request.GetSuccess(), request.GetFailure()) {
			sizeBytes += estimateResponseBytes(op.GetRequestRange()) + estimateResponseBytes(op.GetRequestDeleteRange()) + estimateResponseBytes(op.GetRequestTxn())
		}
		return sizeBytes
	case *historypb.ListVersionsRequest, *historypb.RestoreRequest, *archivepb.ReadChangesRequest:
	default:
		return 0
	}
	return assumedKeyCount * assumedKeyValueBytes
}

// reserveStream returns the memory of a forwarded stream with large responses. The caller must free it.
func (s *service) reserveStream(ctx context.Context) (*limit.Delivery, error) {
	budget := s.newReservation(ctx)
	err := reserveForwardedCall(budget, s.Forwarder, min(forwardedStreamBytes, s.limiter.GetMaxResponseBytes()))
	if err != nil {
		return nil, err
	}
	return budget.StartDelivery(), nil
}

func (s *service) forwardStream(method string, stream grpc.ServerStream) error {
	if method == pb.Maintenance_Snapshot_FullMethodName {
		memory, err := s.reserveStream(stream.Context())
		if err != nil {
			return err
		}
		defer memory.Free()
	}
	if method == historypb.History_RestoreStream_FullMethodName {
		stream = forwardedRestoreStream{stream, s.ReturnedRevisions.RecordRevision}
	}
	return s.Forwarder.ForwardStream(method, stream)
}

// forwardRangeStream takes a summary if request is the rest of a range whose first keys were sent.
func (s *service) forwardRangeStream(request *pb.RangeRequest, stream pb.KV_RangeStreamServer, summary *pb.RangeResponse) error {
	if summary != nil {
		deadline.RestartCall(stream.Context())
	}
	memory, err := s.reserveStream(stream.Context())
	if err != nil {
		return err
	}
	err = s.Forwarder.ForwardRangeStream(request, s.getReadOrder(), forwardedRangeStream{stream, summary, memory})
	if err != nil {
		memory.Free()
	}
	return err
}

// forwardedRangeStream adds summary, unless that is nil, and memory to the last chunk.
type forwardedRangeStream struct {
	pb.KV_RangeStreamServer
	summary *pb.RangeResponse
	memory  *limit.Delivery
}

func (s forwardedRangeStream) Send(chunk *pb.RangeStreamResponse) error {
	if chunk.RangeResponse.Header == nil {
		return s.SendMsg(chunk)
	}
	if s.summary != nil {
		s.summary.Kvs, chunk.RangeResponse = chunk.RangeResponse.Kvs, s.summary
	}
	encoded, err := wire.Codec{}.Marshal(chunk)
	if err != nil {
		return err
	}
	return s.SendMsg(append(encoded, s.memory))
}
