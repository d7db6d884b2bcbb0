package api

import (
	"context"
	"errors"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
)

// loginBarrierTimeout is short, because clientv3 logs in before each stream of renewals, also on a member that is cut
// off. A token for an outdated password is invalid on every server that has applied the new one.
const loginBarrierTimeout = fallbackDelay

// errUnconfirmedLoginFailure makes clientv3 try its next endpoint. After etcd's error, it would end its watchers.
var errUnconfirmedLoginFailure = grpcstatus.Error(codes.Unavailable, "revstore: authentication failed, invalid user ID "+
	"or password according to a member that reaches no majority")

// handleAuthenticate also works without a majority.
func (s *authServer) handleAuthenticate(ctx context.Context, request *pb.AuthenticateRequest) (any, error) {
	if member := s.Backend.GetStatus(); !member.IsServing && s.Forwarder != nil {
		response, err := s.forwardUnary(ctx, s.Forwarder, pb.Auth_Authenticate_FullMethodName, request)
		if grpcstatus.Code(err) != codes.Unavailable {
			return response, err
		}
	}
	isCurrent := s.tryAccessBarrier(ctx, loginBarrierTimeout) == nil
	access, _ := s.getRecoveryAccess(ctx)
	token, err := s.issueToken(ctx, access, request)
	if !isCurrent && errors.Is(err, rpctypes.ErrGRPCAuthFailed) {
		if s.tryAccessBarrier(ctx, accessBarrierTimeout) != nil {
			return nil, errUnconfirmedLoginFailure
		}
		if current := s.getAccess(); current != access {
			token, err = s.issueToken(ctx, current, request)
		}
	}
	if err != nil {
		return nil, err
	}
	return &pb.AuthenticateResponse{Header: s.newHeader(), Token: token}, nil
}

func (s *authServer) issueToken(ctx context.Context, access *auth.State, request *pb.AuthenticateRequest) (string, error) {
	holder := access.FindUser(request.Name)
	switch {
	case !access.IsEnabled():
		return "", rpctypes.ErrGRPCAuthNotEnabled
	case holder.GetHasNoPassword():
		return "", errNoPasswordUser
	}
	checkPassword := s.hashers.checkFirstLogin
	// clientv3 sends its last token with each login. Here that only selects the queue, so it may have expired.
	if granted := s.identifyCallerWith(access, grpcserver.GetStream(ctx), false); granted.err == nil &&
		granted.caller.Revision != 0 && granted.caller.User == request.Name {
		checkPassword = s.hashers.checkRepeatedLogin
	}
	if err := checkPassword(ctx, holder.GetPasswordHash(), request.Password); err != nil {
		return "", err
	}
	return auth.IssueToken(holder, time.Now()), nil
}
