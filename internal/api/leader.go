package api

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

// superviseUnary is routeUnary, except that a call that requires a leader ends once the leader is lost.
func (s *service) superviseUnary(ctx context.Context, method string, request any, handler grpc.UnaryHandler) (any, error) {
	if !rpcmeta.RequiresLeader(ctx) {
		return s.router.routeUnary(ctx, method, request, handler)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	// Most calls end before they cost a goroutine.
	defer time.AfterFunc(streamCheckInterval, func() { s.cancelWithoutLeader(ctx, cancel) }).Stop()
	response, err := s.router.routeUnary(ctx, method, request, handler)
	switch {
	case err == nil || !errors.Is(context.Cause(ctx), rpctypes.ErrGRPCNoLeader):
		return response, err
	case method == pb.Auth_Authenticate_FullMethodName:
		// A login has the metadata of the stream that follows it, which the no-leader error would end.
		return nil, status.ErrWriteNotSent
	case isReadRequest(request):
		return nil, rpctypes.ErrGRPCNoLeader
	default:
		// The no-leader error would promise that the write is never applied.
		return nil, rpctypes.ErrGRPCTimeoutDueToLeaderFail
	}
}

// cancelWithoutLeader needs two consecutive checks without a leader, so that a usual election fails no call.
func (s *service) cancelWithoutLeader(ctx context.Context, cancel context.CancelCauseFunc) {
	for wasLeaderless := false; ctx.Err() == nil; time.Sleep(streamCheckInterval) {
		isLeaderless := s.Backend.GetStatus().LeaderID == 0
		if isLeaderless && wasLeaderless {
			cancel(rpctypes.ErrGRPCNoLeader)
		}
		wasLeaderless = isLeaderless
	}
}
