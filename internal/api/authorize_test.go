package api_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/grpcserver"
	"github.com/voskar-cloud/revstore/internal/kv"
)

// denyingAuthorizer denies every call, or all but the start of a stream.
type denyingAuthorizer struct{ allowsStreams bool }

func (denyingAuthorizer) IdentifyCaller(*grpcserver.Stream) (auth.Identity, error) {
	return auth.Identity{User: "tenant"}, nil
}

func (a denyingAuthorizer) AuthorizeCall(_ auth.Identity, _ api.Access, request any) error {
	if a.allowsStreams && request == nil {
		return nil
	}
	return rpctypes.ErrGRPCPermissionDenied
}

func TestEveryMethodIsAuthorizedInEveryServerState(t *testing.T) {
	for _, state := range serverStates {
		synctest.Test(t, func(t *testing.T) {
			config := state.newConfig(t)
			config.Authorizer = denyingAuthorizer{}
			server, connection := serveInMemory(t, config)
			for _, method := range server.GRPC.ListMethods() {
				name := method.FullMethod
				if !strings.HasPrefix(name, "/grpc.health") &&
					name != pb.Auth_Authenticate_FullMethodName && name != pb.Auth_AuthStatus_FullMethodName {
					err := callWithEmptyRequest(t.Context(), connection, method)
					require.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied, "%s in state %s", name, state.name)
				}
			}
		})
	}
}

func TestWritesWithoutHandlerGoroutineAreAuthorized(t *testing.T) {
	s := startTestServer(t, api.Config{Authorizer: denyingAuthorizer{allowsStreams: true}})
	put := &pb.PutRequest{Key: []byte("key")}
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
	_, err := s.kv.Put(s.ctx, put)
	require.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied)
	_, err = s.kv.Txn(s.ctx, txn)
	require.ErrorIs(t, err, rpctypes.ErrGRPCPermissionDenied)

	command, err := s.backend.store.EncodeWriteTxn(txn)
	require.NoError(t, err)
	stream, err := deltapb.NewDeltaClient(s.connection).ExecuteTxns(s.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&deltapb.ExecuteTxnsRequest{Txns: []*deltapb.Txn{{Id: 1, Command: command}}}))
	response, err := stream.Recv()
	require.NoError(t, err)
	require.Equal(t, rpctypes.ErrPermissionDenied.Error(), response.Results[0].ErrorMessage)
	require.Equal(t, kv.InitialRevision, s.backend.store.GetRevision())
}
