package api

import (
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// This file keeps the reads of a member with status.Status.IsBehind from waiting for its backlog. Its writes do wait: a
// forwarded one would fail with the receiving member. See journal/catch-up-at-peak.md.

// forwardedReadTimeout bounds waitForForwardedReads.
const forwardedReadTimeout = time.Second

// shouldForwardWhileBehind reports whether request is a linearizable read that would wait for this member's backlog, and
// takes little of the link that the backlog needs.
func (s *service) shouldForwardWhileBehind(request any) bool {
	read, isRead := request.(*pb.RangeRequest)
	return isRead && !read.GetSerializable() && len(read.GetRangeEnd()) == 0 && s.Member != nil && s.Forwarder != nil &&
		s.Backend.GetStatus().IsBehind && !s.Backend.GetStore().IsMigrating()
}

// tryForwardWhileBehind leaves the read to this member unless another has answered it.
func (i *interceptor) tryForwardWhileBehind(
	ctx context.Context, method string, request any,
) (response any, isForwarded bool, err error) {
	response, err = i.forwardRefusedUnary(ctx, method, request, errNotServing)
	if code := grpcstatus.Code(err); code == codes.Unavailable || code == codes.ResourceExhausted {
		return nil, false, nil
	}
	return response, true, err
}

// waitForForwardedReads precedes a description of this member's own data, which should include each revision that it has
// returned. It gives up, because those calls also diagnose a member that cannot catch up.
func (s *service) waitForForwardedReads(ctx context.Context) {
	if s.Member != nil && s.Backend.GetStatus().IsServing && !rpcmeta.IsAllowedWithoutQuorum(ctx) {
		ctx, cancel := context.WithTimeout(ctx, forwardedReadTimeout)
		defer cancel()
		_ = s.prepareRead(ctx, true)
	}
}
