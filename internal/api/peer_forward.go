package api

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/status"
)

// openStreamBytes is the upstream flow control window, which fills if the client of a forwarded stream does not read.
const openStreamBytes = 1 << 20

// Forwarded watches share the link on which the member catches up. Beyond unconditionalStreamCount streams, it forwards
// one watch in attemptsPerForwardedWatch: clientv3 retries at once, on another member if it has one.
const (
	unconditionalStreamCount  = 16
	attemptsPerForwardedWatch = 8
)

// maxForwardedCallCount bounds the unary calls that a member forwards at once. They bypass its admission, and take the
// memory and the processors that it needs to catch up. One call of each client is guaranteed.
const maxForwardedCallCount = 512

// maxSmallForwardedCount replaces that bound for the calls below admission.SmallWriteBytes on a member that is behind,
// where the excess waits instead of moving to another member.
const maxSmallForwardedCount = 4 * maxForwardedCallCount

var (
	errServingAgain = grpcstatus.Error(
		codes.Unavailable, "revstore: member has caught up and no longer forwards this stream",
	)
	errBandwidthLimited = grpcstatus.Error(
		codes.Unavailable, "revstore: member needs its network link to catch up, and forwards no watch or list",
	)
)

// isForwardable reports whether another member should answer a call that has failed on this one with err. A call
// that needs no serving member describes or repairs this one, or consists of calls that are forwarded one by one.
func (s *service) isForwardable(ctx context.Context, method string, err error) bool {
	if err == nil || s.Member == nil || s.Forwarder == nil {
		return false
	}
	// The receiver may be the diverged member: earlier releases keep serving. Renewals read no keys, and must not wait.
	if s.Backend.GetStatus().IsHashUnconfirmed && method != pb.Lease_LeaseKeepAlive_FullMethodName {
		return false
	}
	route := methodPolicies[method].onLag
	return route != refuseOnLag && route.needsService(ctx) &&
		(errors.Is(err, errNotServing) || errors.Is(
			err, status.ErrWriteNotSent,
		) || errors.Is(err, status.ErrReadStalled))
}

// keepRefusal returns refusal if err means that no other member has received the call.
func keepRefusal(refusal, err error) error {
	if errors.Is(err, status.ErrWriteNotSent) {
		return refusal
	}
	return err
}

func (i *interceptor) forwardRefusedUnary(ctx context.Context, method string, request any, refusal error) (any, error) {
	rangeRequest, _ := request.(*pb.RangeRequest)
	if len(rangeRequest.GetRangeEnd()) > 0 && !rangeRequest.CountOnly && i.Backend.GetStatus().IsBandwidthLimited {
		return nil, errBandwidthLimited
	}
	// "etcdctl endpoint health" lists the alarms, and must not pass on a member that lacks its data.
	alarmRequest, isAlarm := request.(*pb.AlarmRequest)
	if isAlarm && alarmRequest.Action == pb.AlarmRequest_GET && errors.Is(refusal, errNotServing) &&
		!i.Backend.GetStatus().IsStalled {
		return nil, refusal
	}
	response, err := i.forwardWithinLimit(ctx, method, request, maxForwardedCallCount)
	return response, keepRefusal(refusal, err)
}

// forwardWithinLimit returns status.ErrWriteNotSent if maxCount calls are being forwarded.
func (i *interceptor) forwardWithinLimit(ctx context.Context, method string, request any, maxCount int64) (any, error) {
	defer i.forwardedCallCount.Add(-1)
	if i.forwardedCallCount.Add(1) > maxCount && !grpcserver.GetStream(ctx).IsOnlyCallOfItsKind() {
		return nil, status.ErrWriteNotSent
	}
	return i.forwardInOrder(ctx, method, request)
}

// isPointCall reports whether request reads or writes keys, and its response lists no range.
func isPointCall(method string, request any) bool {
	switch method {
	case pb.KV_Range_FullMethodName, pb.KV_Put_FullMethodName, pb.KV_DeleteRange_FullMethodName, pb.KV_Txn_FullMethodName:
		return estimateResponseBytes(request) == 0
	default:
		return false
	}
}

// shouldForwardWhileBehind reports whether a call that this member can serve would wait for its backlog, and takes little
// of the link that the backlog needs.
func (s *service) shouldForwardWhileBehind(method string, request any) bool {
	if s.Member == nil || s.Forwarder == nil || !s.Backend.GetStatus().IsBehind || s.Backend.GetStore().IsMigrating() {
		return false
	}
	_, isSerializable := reads.Classify(request)
	return !isSerializable && isPointCall(method, request)
}

// tryForwardWhileBehind leaves the call to this member unless another has answered it, or may have executed it.
func (i *interceptor) tryForwardWhileBehind(
	ctx context.Context, method string, request any,
) (response any, isForwarded bool, err error) {
	maxCount := int64(maxForwardedCallCount)
	if proto.Size(request.(proto.Message)) < admission.SmallWriteBytes {
		maxCount = maxSmallForwardedCount
	}
	response, err = i.forwardWithinLimit(ctx, method, request, maxCount)
	if errors.Is(err, status.ErrWriteNotSent) || isReadRequest(request) && grpcstatus.Code(err) == codes.Unavailable {
		return nil, false, nil
	}
	return response, true, err
}

// forwardRefusedStream ends an open-ended stream once this member serves, so that its client resumes here.
func (i *interceptor) forwardRefusedStream(stream grpc.ServerStream, info *grpc.StreamServerInfo) error {
	if info.FullMethod == pb.KV_RangeStream_FullMethodName {
		return i.forwardRefusedRangeStream(
			&grpc.GenericServerStream[pb.RangeRequest, pb.RangeStreamResponse]{ServerStream: stream},
		)
	}
	if info.FullMethod == pb.Lease_LeaseKeepAlive_FullMethodName {
		return i.forwardRefusedRenewals(stream)
	}
	if !info.IsClientStream || !info.IsServerStream {
		return i.forwardStream(info.FullMethod, stream)
	}
	// Half of the pool remains for forwarded reads. The client of a refused stream tries another member.
	var memory limit.Allocation
	defer i.forwardedStreamCount.Add(-1)
	streamCount := int(i.forwardedStreamCount.Add(1))
	isWatch := methodPolicies[info.FullMethod].isWatch
	if isWatch && i.Backend.GetStatus().IsBandwidthLimited {
		return errBandwidthLimited
	}
	if isWatch && streamCount > unconditionalStreamCount && i.excessWatchCount.Add(1)%attemptsPerForwardedWatch != 0 {
		return status.ErrWriteNotSent
	}
	hasMemory := streamCount*openStreamBytes <= i.limiter.GetMaxResponseBytes()/2 &&
		i.limiter.TryChargeResponse(&memory, openStreamBytes)
	// One stream of each client is guaranteed, so that the streams of others cannot keep it from resuming its watchers.
	if !hasMemory && !grpcserver.GetStream(stream.Context()).IsOnlyCallOfItsKind() {
		return status.ErrWriteNotSent
	}
	defer memory.Release()
	done := make(chan error, 1)
	handover := newWatchHandover(stream)
	handover.isRegistered.Store(isWatch)
	go func() {
		defer close(handover.completed)
		done <- i.forwardStream(info.FullMethod, handover)
	}()
	defer func() {
		if !i.Backend.GetStatus().IsHashUnconfirmed {
			handover.requestHandover()
		}
	}()
	return i.waitForStream(done, func(time.Time) error {
		member := i.Backend.GetStatus()
		switch {
		case member.IsServing:
			return errServingAgain
		case member.IsHashUnconfirmed:
			return errNotServing
		case isWatch && member.IsBandwidthLimited:
			return errBandwidthLimited
		case grpcserver.GetStream(stream.Context()).MustMove():
			return errMemberSlow
		}
		return nil
	})
}

func (s *service) forwardRefusedRangeStream(stream pb.KV_RangeStreamServer) error {
	if s.Backend.GetStatus().IsBandwidthLimited {
		return errBandwidthLimited
	}
	request := &pb.RangeRequest{}
	err := stream.RecvMsg(request)
	if err == nil {
		err = mvcc.ValidateScan(request)
	}
	if err != nil {
		return err
	}
	return s.forwardRangeStream(request, stream, nil)
}

// forwardRefusedRenewals needs no share of the forwarded streams. The call renews locally once this member serves.
func (i *interceptor) forwardRefusedRenewals(stream grpc.ServerStream) error {
	if !i.canRelayRenewals(stream.Context()) {
		return status.ErrWriteNotSent
	}
	done := make(chan error, 1)
	go func() {
		done <- i.serveRenewals(
			&grpc.GenericServerStream[pb.LeaseKeepAliveRequest, pb.LeaseKeepAliveResponse]{ServerStream: stream},
		)
	}()
	return i.superviseStream(stream.Context(), pb.Lease_LeaseKeepAlive_FullMethodName, false, done)
}
