package api

import (
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
)

// Authorizer runs the first two stages of every call. Its methods can run on a connection's reader, and must not block.
type Authorizer interface {
	IdentifyCaller(stream *grpcserver.Stream) (auth.Identity, error)
	// AuthorizeCall gets a nil request at the start of a stream. Each transaction of ExecuteTxns is a further call, and
	// a Put can arrive as a TxnRequest.
	AuthorizeCall(caller auth.Identity, access Access, request any) error
}

// authorizeCall identifies the caller of stream, and checks its permission for request.
func (s *service) authorizeCall(stream *grpcserver.Stream, method string, request any) error {
	if s.Authorizer == nil || methodPolicies[method].access == PublicAccess {
		return nil
	}
	caller, err := s.Authorizer.IdentifyCaller(stream)
	if err != nil {
		return err
	}
	return s.Authorizer.AuthorizeCall(caller, methodPolicies[method].access, request)
}
