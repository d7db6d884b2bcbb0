package api

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api/limit"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mvcc"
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
	defer i.forwardedCallCount.Add(-1)
	if i.forwardedCallCount.Add(1) > maxForwardedCallCount && !grpcserver.GetStream(ctx).IsOnlyCallOfItsKind() {
		return nil, refusal
	}
	response, err := i.forwardInOrder(ctx, method, request)
	return response, keepRefusal(refusal, err)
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
