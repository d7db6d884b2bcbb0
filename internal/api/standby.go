package api

import (
	"errors"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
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

var errServingAgain = grpcstatus.Error(codes.Unavailable, "revstore: member has caught up and no longer forwards this stream")

// isForwardable reports whether another member should answer a call that has failed on this one with err.
func (s *service) isForwardable(method string, err error) bool {
	if err == nil || s.Member == nil || s.Forwarder == nil {
		return false
	}
	switch method {
	case pb.Maintenance_Hash_FullMethodName, pb.Maintenance_HashKV_FullMethodName, pb.Maintenance_Defragment_FullMethodName,
		pb.Maintenance_Status_FullMethodName, historypb.History_GetRetention_FullMethodName:
		return false // The answer describes one member's own data.
	}
	// A client of the Delta service selects a serving member by itself.
	return !strings.HasPrefix(method, "/"+deltapb.Delta_ServiceDesc.ServiceName) &&
		(errors.Is(err, errNotServing) || errors.Is(err, status.ErrWriteNotSent) || errors.Is(err, status.ErrReadStalled))
}

// keepRefusal returns refusal if err means that no other member has received the call.
func keepRefusal(refusal, err error) error {
	if errors.Is(err, status.ErrWriteNotSent) {
		return refusal
	}
	return err
}

// forwardRefusedStream ends an open-ended stream once this member serves, so that its client resumes here.
func (i *interceptor) forwardRefusedStream(stream grpc.ServerStream, info *grpc.StreamServerInfo) error {
	if info.FullMethod == pb.KV_RangeStream_FullMethodName {
		return i.forwardRefusedRangeStream(&grpc.GenericServerStream[pb.RangeRequest, pb.RangeStreamResponse]{ServerStream: stream})
	}
	if !info.IsClientStream || !info.IsServerStream {
		return i.forwardStream(info.FullMethod, stream)
	}
	// Half of the pool remains for forwarded reads. The client of a refused stream tries another member.
	var memory allocation
	pool := i.reads.pools[largeClass]
	defer i.forwardedStreamCount.Add(-1)
	streamCount := int(i.forwardedStreamCount.Add(1))
	isWatch := info.FullMethod == pb.Watch_Watch_FullMethodName || info.FullMethod == historypb.History_WatchBatches_FullMethodName
	if isWatch && streamCount > unconditionalStreamCount && i.excessWatchCount.Add(1)%attemptsPerForwardedWatch != 0 {
		return status.ErrWriteNotSent
	}
	if streamCount*openStreamBytes > pool.maxMessageBytes/2 || !memory.tryGrow(pool, openStreamBytes) {
		return status.ErrWriteNotSent
	}
	defer memory.shrinkTo(0)
	done := make(chan error, 1)
	go func() { done <- i.forwardStream(info.FullMethod, stream) }()
	return i.waitForStream(done, func(time.Time) error {
		if i.Backend.GetStatus().IsServing {
			return errServingAgain
		}
		return nil
	})
}

func (s *service) forwardRefusedRangeStream(stream pb.KV_RangeStreamServer) error {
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
