package api

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/relay/reads"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// accessBarrierTimeout bounds the wait for current users and roles, after which the applied ones decide.
const accessBarrierTimeout = 2 * time.Second

// authorizeUnary runs serve if the caller may send request. A write is checked again when it is applied, and a read
// before its response is sent, so no call that starts after an acknowledged revocation succeeds.
func (s *service) authorizeUnary(
	ctx context.Context, method string, request any, handler grpc.UnaryHandler,
) (response any, err error) {
	store, policy := s.Backend.GetStore(), methodPolicies[method]
	access := store.GetAccess()
	checkAccess := func() error {
		return s.checkRequest(s.identifyCaller(grpcserver.GetStream(ctx), true), policy.access, request)
	}
	if access.IsEnabled() {
		if policy.access == RootAccess && s.Proxy == nil {
			_ = s.waitForCurrentAccess(ctx) // A change of the membership does not pass the state machine.
		}
		if err := s.confirmDenial(ctx, method, request, checkAccess); err != nil {
			return nil, err
		}
	} else if err := s.checkRecoveryCall(ctx, method); err != nil {
		return nil, err
	}
	response, err = s.superviseUnary(ctx, method, request, handler)
	isRead := method == deltapb.Delta_ReadEvents_FullMethodName
	if store.GetAccess() != access && (isRead || isReadRequest(request)) {
		if denial := checkAccess(); denial != nil {
			encoded, _ := response.(mem.BufferSlice)
			encoded.Free()
			return nil, denial
		}
	}
	return response, err
}

// confirmDenial returns the result of checkAccess. It repeats a denial after a barrier, because another member may have
// acknowledged a user, a token or a permission that this server has not applied. request is nil for a watch, and at the
// start of a stream.
func (s *service) confirmDenial(ctx context.Context, method string, request any, checkAccess func() error) error {
	err := checkAccess()
	if err == nil || s.Backend.GetStore().GetAccess() == auth.Withheld {
		return err
	}
	err = s.waitForCurrentAccess(ctx)
	if errors.Is(err, status.ErrReadStalled) && methodPolicies[method].onLag.needsService(ctx) {
		return err // Another member gets the call.
	}
	isConfirmed := err == nil
	err = checkAccess()
	if !isConfirmed && errors.Is(err, rpctypes.ErrGRPCPermissionDenied) && isLinearizableKeyCall(method, request) {
		return rpctypes.ErrGRPCNoLeader // A denial would be a stale answer, which clients do not retry.
	}
	return err
}

func isLinearizableKeyCall(method string, request any) bool {
	switch request := request.(type) {
	case nil:
		return false
	case *pb.RangeRequest:
		return !request.GetSerializable()
	case *pb.TxnRequest:
		isReadOnly, isSerializable := reads.Classify(request)
		return !isReadOnly || !isSerializable
	default:
		return methodPolicies[method].access == KeyAccess
	}
}

// waitForCurrentAccess is a barrier that the calls which diagnose or recover a cluster without a majority can survive.
func (s *service) waitForCurrentAccess(ctx context.Context) error {
	if member := s.Backend.GetStatus(); member.LeaderID == 0 && s.Proxy == nil || !member.IsServing {
		return rpctypes.ErrGRPCNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, accessBarrierTimeout)
	defer cancel()
	return s.Backend.WaitForReadIndex(ctx)
}

// getRecoveryAccess returns the users and roles for a call that works without a majority. A member with an empty or
// old disk has not applied the enabling of authentication, so it asks the others.
func (s *service) getRecoveryAccess(ctx context.Context) *auth.State {
	applied, member := s.Backend.GetStore().GetAccess(), s.Backend.GetStatus()
	if applied.IsEnabled() || s.FetchPeerAccess == nil || member.IsServing && member.LeaderID != 0 {
		return applied
	}
	ctx, cancel := context.WithTimeout(ctx, accessBarrierTimeout)
	defer cancel()
	if fetched := s.FetchPeerAccess(ctx); fetched.GetSequence() > applied.GetSequence() {
		return fetched
	}
	return applied
}

// checkRecoveryCall checks an attestation or a rescue backup against getRecoveryAccess, and accepts other calls.
func (s *service) checkRecoveryCall(ctx context.Context, method string) error {
	if policy := methodPolicies[method]; policy.access != RootAccess || policy.onLag.needsService(ctx) {
		return nil
	}
	granted := s.identifyCallerWith(s.getRecoveryAccess(ctx), grpcserver.GetStream(ctx), true)
	return cmp.Or(ctx.Err(), s.checkRequest(granted, RootAccess, nil)) // An ended ctx has cut the fetch short.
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
