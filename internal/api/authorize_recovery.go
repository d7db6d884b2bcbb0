package api

import (
	"cmp"
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
)

var errNoPeerAnswered = grpcstatus.Error(codes.FailedPrecondition, "revstore: this member reaches no other, so it "+
	"cannot check who may attest, and a statement would have no effect yet; start the others or, if they are lost for "+
	`good, restore a rescue backup from "revctl snapshot save --without-quorum"`)

// getRecoveryAccess returns the users and roles for a call that works without a majority. A member with an empty or
// old disk has not applied the enabling of authentication, so it asks the others. isIsolated reports that none answered.
func (s *service) getRecoveryAccess(ctx context.Context) (access *auth.State, isIsolated bool) {
	applied, member := s.getAccess(), s.Backend.GetStatus()
	if applied.IsEnabled() || s.FetchPeerAccess == nil || member.IsServing && member.LeaderID != 0 {
		return applied, false
	}
	ctx, cancel := context.WithTimeout(ctx, accessBarrierTimeout)
	defer cancel()
	fetched := s.FetchPeerAccess(ctx)
	if fetched != nil && fetched.GetSequence() > applied.GetSequence() {
		return fetched, false
	}
	return applied, fetched == nil
}

// checkRecoveryCall checks an attestation or a rescue backup against getRecoveryAccess, and accepts other calls.
// request is nil for a stream.
func (s *service) checkRecoveryCall(ctx context.Context, method string, request any) error {
	if policy := methodPolicies[method]; policy.access != RootAccess || policy.onLag.needsService(ctx) {
		return nil
	}
	access, isIsolated := s.getRecoveryAccess(ctx)
	err := s.checkRequest(s.identifyCallerWith(access, grpcserver.GetStream(ctx), true), RootAccess, nil)
	// A statement takes effect when the others return, whereas a rescue reveals only what every client could read.
	if statement, isAttest := request.(*historypb.AttestRequest); isAttest && !statement.Describe && isIsolated && s.hasOtherVoters() {
		err = errNoPeerAnswered
		if !statement.MembersLost && !s.Member.GetAttestEvidence().WaitsForDisk {
			// The refusal of an empty statement says why this one would not help either.
			err = cmp.Or(s.Member.Attest(ctx, &historypb.AttestRequest{}), err)
		}
	}
	return cmp.Or(ctx.Err(), err) // An ended ctx has cut the fetch short.
}

// hasOtherVoters is true for a member that has applied no membership.
func (s *service) hasOtherVoters() bool {
	members, ownID := s.Member.ListMembers(), s.Backend.GetStatus().MemberID
	return len(members) == 0 ||
		slices.ContainsFunc(members, func(member *pb.Member) bool { return member.ID != ownID && !member.IsLearner })
}
