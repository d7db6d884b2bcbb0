package api

import (
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// accessBarrierTimeout bounds the wait for current users and roles before a denial.
const accessBarrierTimeout = 2 * time.Second

// errUnconfirmedDenial ends a stream that its client resumes. After etcd's no-leader error, clientv3 would end its
// watchers and renewals.
var errUnconfirmedDenial = grpcstatus.Error(codes.Unavailable,
	"revstore: this server reaches no majority, and the users and roles that it has applied do not allow the call")

// authorizeUnary runs handler if the caller may send request. See accessCheck.
func (s *service) authorizeUnary(
	ctx context.Context, method string, request any, handler grpc.UnaryHandler,
) (response any, err error) {
	access, policy, stream := s.getAccess(), methodPolicies[method], grpcserver.GetStream(ctx)
	checkAccess := func() error { return s.checkRequest(s.identifyCaller(stream, true), policy.access, request) }
	switch {
	case policy.check == checkAfterBarrier && s.Proxy == nil:
		if err = s.prepareRead(ctx, false); err == nil {
			err = checkAccess()
		}
	case !access.IsEnabled():
		err = s.checkRecoveryCall(ctx, method, request)
	case policy.check == checkWithoutMajority && policy.access == RootAccess && s.Proxy == nil:
		_ = s.tryAccessBarrier(ctx, accessBarrierTimeout)
		err = checkAccess()
	default:
		err = s.confirmDenial(ctx, method, request, checkAccess)
	}
	if err != nil {
		return nil, err
	}
	response, err = s.superviseUnary(ctx, method, request, handler)
	if s.getAccess() != access && isRepeatable(method, request) {
		if denial := s.confirmDenial(ctx, method, request, checkAccess); denial != nil {
			encoded, _ := response.(mem.BufferSlice)
			encoded.Free()
			return nil, denial
		}
	}
	return response, s.convertOutdatedDenial(stream, access, err)
}

// convertOutdatedDenial returns err, unless that denies a command which has named no caller only because startAccess
// lacked the user. Such a command has had no effect, and can be repeated.
func (s *service) convertOutdatedDenial(stream *grpcserver.Stream, startAccess *auth.State, err error) error {
	if err != nil && !startAccess.IsEnabled() && errors.Is(err, rpctypes.ErrGRPCUserEmpty) &&
		s.identifyCaller(stream, true).caller != s.identifyCallerWith(startAccess, stream, true).caller {
		return status.ErrWriteNotSent
	}
	return err
}

// confirmDenial returns the result of checkAccess. It repeats a denial after a barrier, because another member may have
// acknowledged a user, a token or a permission that this server has not applied. If the barrier fails, the error of a
// call that needs a majority is retryable. request is nil for a watch, and at the start of a stream.
func (s *service) confirmDenial(ctx context.Context, method string, request any, checkAccess func() error) error {
	if err := checkAccess(); err == nil || s.Backend.GetStore().GetAccess() == auth.Withheld {
		return err
	}
	policy, isMajorityNeeded := methodPolicies[method], needsMajority(ctx, method, request)
	waitForBarrier := s.tryAccessBarrier
	if isMajorityNeeded {
		waitForBarrier = s.waitForAccessBarrier
	}
	barrierErr := waitForBarrier(ctx, accessBarrierTimeout)
	switch err := checkAccess(); {
	case err == nil || barrierErr == nil:
		return err
	case errors.Is(barrierErr, status.ErrReadStalled) && policy.onLag.needsService(ctx):
		return barrierErr // Another member gets the call.
	case !isMajorityNeeded:
		return err
	case policy.access == DeferredAccess:
		return errUnconfirmedDenial
	default:
		return rpctypes.ErrGRPCNoLeader
	}
}

// needsMajority is false for a call whose answer comes from the applied state alone.
func needsMajority(ctx context.Context, method string, request any) bool {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return !request.GetSerializable()
	case *pb.TxnRequest:
		isReadOnly, isSerializable := reads.Classify(request)
		return !isReadOnly || !isSerializable
	default:
		return methodPolicies[method].check != checkWithoutMajority && methodPolicies[method].onLag.needsService(ctx)
	}
}

// waitForAccessBarrier returns nil once the applied users and roles have every change that was acknowledged before.
func (s *service) waitForAccessBarrier(ctx context.Context, timeout time.Duration) error {
	if !s.Backend.GetStatus().IsServing {
		return errNotServing
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.Backend.WaitForReadIndex(status.WithRepeatableRead(ctx))
}

// tryAccessBarrier is waitForAccessBarrier for a call that works without a majority. It does not wait for an election.
func (s *service) tryAccessBarrier(ctx context.Context, timeout time.Duration) error {
	if s.Backend.GetStatus().LeaderID == 0 && s.Proxy == nil {
		return rpctypes.ErrGRPCNoLeader
	}
	return s.waitForAccessBarrier(ctx, timeout)
}

// checkRequest does not block. request is nil at the start of a stream.
func (s *service) checkRequest(granted grant, required Access, request any) error {
	switch {
	case required == PublicAccess || required == DeferredAccess:
		return nil
	case granted.err != nil || granted.permissions.IsRoot():
		return granted.err
	case required == UserAccess || required == KeyAccess && request == nil:
		return nil
	case required == KeyAccess:
		return auth.Require(s.canAccessKeys(granted.permissions, s.Backend.GetStore().GetLeaseKeys(), request))
	case isOpenToCaller(granted, request):
		return nil
	default:
		return granted.permissions.RequireRoot()
	}
}

// isOpenToCaller selects the requests of a method with RootAccess that other users may send too.
func isOpenToCaller(granted grant, request any) bool {
	switch request := request.(type) {
	case *pb.AlarmRequest:
		return request.Action == pb.AlarmRequest_GET
	case *pb.AuthUserGetRequest:
		return request.Name == granted.caller.User
	case *pb.AuthRoleGetRequest:
		return granted.access.HasRole(granted.caller.User, request.Role)
	default:
		return false
	}
}

// canAccessKeys is false for an unknown type of request. A proxy has no leases, and leaves their keys to a member.
func (s *service) canAccessKeys(permissions *auth.Permissions, leases auth.Leases, request any) bool {
	switch request := request.(type) {
	case *pb.RangeRequest:
		return permissions.CanRead(request.Key, request.RangeEnd)
	case *pb.PutRequest:
		return permissions.CanPut(request, leases)
	case *pb.DeleteRangeRequest:
		return permissions.CanWrite(request.Key, request.RangeEnd, request.PrevKv)
	case *pb.TxnRequest:
		return permissions.CanExecuteTxn(request, leases)
	case *pb.LeaseRevokeRequest:
		return permissions.CanUseLease(request.ID, leases)
	case *pb.LeaseKeepAliveRequest:
		return permissions.CanUseLease(request.ID, leases)
	case *pb.LeaseTimeToLiveRequest:
		return !request.Keys || leases.AreKeysWithin(kv.LeaseID(request.ID), permissions.Readable)
	case *pb.LeaseTimeToLiveResponse:
		return !slices.ContainsFunc(request.GetKeys(), func(key []byte) bool { return !permissions.CanRead(key, nil) })
	case *pb.LeaseLeasesRequest:
		return !slices.ContainsFunc(s.Backend.GetStore().ListLeases(), func(id kv.LeaseID) bool {
			return !leases.AreKeysWithin(id, permissions.Readable)
		})
	case *historypb.ListVersionsRequest:
		return permissions.CanRead(request.Key, request.RangeEnd)
	case *historypb.RestoreRequest:
		return permissions.CanRestore(request)
	case *deltapb.ReadEventsRequest:
		selection, err := wire.DecodeSelection(request.Selection)
		return err != nil || permissions.CanReadAll(selection.Keys...) // The handler reports err.
	case kv.Range:
		return permissions.CanReadAll(request)
	case kv.RangeSet:
		return permissions.CanReadAll(request...)
	default:
		return false
	}
}

// checkKeys checks the caller of ctx against the applied permissions, for keys that only a handler knows.
func (s *service) checkKeys(ctx context.Context, request any) error {
	return s.checkRequest(s.identifyCaller(grpcserver.GetStream(ctx), false), KeyAccess, request)
}
