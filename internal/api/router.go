package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/deadline"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
)

// router passes an authorized call to its handler or to another server, as methodPolicies directs.
type router interface {
	routeUnary(ctx context.Context, method string, request any, handler grpc.UnaryHandler) (any, error)
	routeStream(server any, stream grpc.ServerStream, method string, handler grpc.StreamHandler) error
}

// newRouter returns the router for the role of s: a proxy, or a member, whose store can be a copy of etcd.
func newRouter(s *service) router {
	if s.Proxy != nil {
		return proxyRouter{s}
	}
	return memberRouter{s}
}

// memberRouter sends calls to etcd during a migration, and otherwise to their handlers. The interceptor forwards those
// that the member refuses to its peers.
type memberRouter struct{ *service }

// routeUnary makes a write wait for the end of a cutover.
func (s memberRouter) routeUnary(
	ctx context.Context, method string, request any, handler grpc.UnaryHandler,
) (any, error) {
	fenceTimeout := min(s.RequestTimeout, deadline.GetTimeout(ctx))
	for waited := time.Duration(0); s.isServedByEtcd(ctx, method); waited += fencedRetryInterval {
		err := s.confirmMigration(ctx)
		if err == nil {
			err = s.authorizeOnEtcd(ctx, s.identifyCaller(grpcserver.GetStream(ctx), false), request)
		}
		switch {
		case errors.Is(err, errCutOver):
			continue
		case err != nil:
			return nil, err
		case waited >= fenceTimeout:
			return nil, errFenced
		}
		if isReadRequest(request) || !s.isFencing() {
			response, err := s.forwardToEtcdInOrder(ctx, method, request)
			if !errors.Is(err, rpctypes.ErrGRPCCorrupt) {
				return response, err
			}
			s.removeEarlierFences(ctx)
		}
		waitCtx, cancel := context.WithTimeout(ctx, fencedRetryInterval)
		s.waitForCutover(waitCtx)
		cancel()
	}
	guard := newMigrationGuard(s.Backend.GetStore())
	response, err := handler(ctx, request)
	restore, _ := request.(*historypb.RestoreRequest)
	// The state machine itself refuses writes.
	if guard.checkReads() != nil &&
		(isReadRequest(request) || restore.GetDryRun() || method == deltapb.Delta_ReadEvents_FullMethodName) &&
		(methodPolicies[method].onMigration.needsEtcd(ctx) || methodPolicies[method].onMigration == refuseCall) {
		encoded, _ := response.(mem.BufferSlice)
		encoded.Free()
		return nil, mvcc.ErrMigrating
	}
	return response, err
}

func (s memberRouter) routeStream(
	server any, stream grpc.ServerStream, method string, handler grpc.StreamHandler,
) error {
	if s.isServedByEtcd(stream.Context(), method) {
		switch method {
		case pb.Lease_LeaseKeepAlive_FullMethodName:
			return handler(server, stream) // It selects etcd or the store for each renewal.
		case pb.Watch_Watch_FullMethodName:
			return s.forwardWatchToEtcd(stream)
		default:
			return s.Etcd.ForwardStream(method, migratingStream{stream, stream.Context(), s.service, method})
		}
	}
	isCurrentBackup := method == pb.Maintenance_Snapshot_FullMethodName &&
		!rpcmeta.IsAllowedWithoutQuorum(stream.Context())
	if !isCurrentBackup && !methodPolicies[method].onMigration.needsEtcd(stream.Context()) {
		return handler(server, stream)
	}
	guard := newMigrationGuard(s.Backend.GetStore())
	err := handler(server, guardedStream{stream, guard})
	if err != nil && method == pb.KV_RangeStream_FullMethodName {
		return cmp.Or(guard.checkReads(), err) // The copy may lack a revision that etcd has.
	}
	return err
}
