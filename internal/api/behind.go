package api

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/admission"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
)

// This file keeps the calls of a member with status.Status.IsBehind from waiting for its backlog. See journal/catch-up-at-peak.md.

const (
	// behindSlotTimeout is the time for which a call waits to be forwarded, before this member executes it.
	behindSlotTimeout = time.Second
	// forwardedWriteTimeout bounds waitForForwardedWrites.
	forwardedWriteTimeout = time.Second
)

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
	waitCtx, cancel := context.WithTimeout(ctx, behindSlotTimeout)
	defer cancel()
	if i.behindCallSlots.Acquire(waitCtx, 1) != nil {
		return nil, false, nil //nolint:nilerr // The handler reports the end of ctx.
	}
	defer i.behindCallSlots.Release(1)
	response, err = i.forwardInOrder(ctx, method, request)
	if errors.Is(err, status.ErrWriteNotSent) || isReadRequest(request) && grpcstatus.Code(err) == codes.Unavailable {
		return nil, false, nil
	}
	if grpcstatus.Code(err) == codes.Unavailable {
		if _, isKnown := errors.AsType[rpctypes.EtcdError](rpctypes.Error(err)); !isKnown {
			err = rpctypes.ErrGRPCTimeoutDueToConnectionLost
		}
	}
	return response, true, err
}

// waitForForwardedWrites precedes a description of this member's own data, which should include what it has acknowledged.
// It gives up, because those calls also diagnose a member that cannot catch up.
func (s *service) waitForForwardedWrites(ctx context.Context) {
	if s.Member != nil && s.Backend.GetStatus().IsServing && !rpcmeta.IsAllowedWithoutQuorum(ctx) {
		ctx, cancel := context.WithTimeout(ctx, forwardedWriteTimeout)
		defer cancel()
		_ = s.prepareRead(ctx, true)
	}
}

// paceReader spares a connection of small writes while those are forwarded: they then add nothing to the backlog.
func (s *service) paceReader(client *admission.Client) {
	if !client.IsLastWriteSmall() || !s.Backend.GetStatus().IsBehind {
		s.limiter.PauseIfDue()
	}
}
