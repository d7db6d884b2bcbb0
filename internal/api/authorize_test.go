package api_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/authpb"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/api/migrationpb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

var (
	tenantName   = []byte("tenant")
	grantTenant  = &accesspb.Change{Action: accesspb.Change_GRANT_ROLE, User: tenantName, Role: tenantName}
	revokeTenant = &accesspb.Change{Action: accesspb.Change_REVOKE_ROLE, User: tenantName, Role: tenantName}
)

func (b *localBackend) applyAsRoot(t *testing.T, command []byte) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	command = b.store.AddHeader(command, auth.Identity{User: auth.RootUser})
	results, err := b.store.Apply([]mvcc.Batch{{Commands: [][]byte{command}, NeedsResults: true}})
	require.NoError(t, err)
	require.NoError(t, results[0][0].Err)
}

// enableAuthentication adds a tenant whose role, which it does not have yet, covers the key "a".
func (b *localBackend) enableAuthentication(t *testing.T) {
	b.applyAsRoot(t, mvcc.EncodeClusterVersion(clusterversion.V5))
	for _, change := range []*accesspb.Change{
		{Action: accesspb.Change_ADD_USER, User: []byte(auth.RootUser)},
		{Action: accesspb.Change_GRANT_ROLE, User: []byte(auth.RootUser), Role: []byte(auth.RootRole)},
		{Action: accesspb.Change_ADD_USER, User: tenantName, PasswordHash: []byte("hash")},
		{Action: accesspb.Change_ADD_ROLE, Role: tenantName},
		{Action: accesspb.Change_GRANT_PERMISSION, Role: tenantName, Permission: &accesspb.Permission{
			Type: int32(authpb.Permission_READWRITE), Key: []byte("a"),
		}},
		{Action: accesspb.Change_ENABLE},
	} {
		b.applyAsRoot(t, mvcc.EncodeAccessChange(change))
	}
}

func (b *localBackend) addTenantToken(ctx context.Context) context.Context {
	token := auth.IssueToken(b.store.GetAccess().FindUser(string(tenantName)), time.Now())
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token)
}

var methodsWithoutMajority = []string{
	pb.Maintenance_Status_FullMethodName, pb.Maintenance_Defragment_FullMethodName, pb.Maintenance_Hash_FullMethodName,
	pb.Maintenance_HashKV_FullMethodName, historypb.History_Attest_FullMethodName,
}

// test/access sends the requests of DeferredAccess, and shows that the receiver of a forwarded call denies it.
func TestNoMethodServesAnonymousCallerInAnyServerState(t *testing.T) {
	for _, state := range serverStates {
		synctest.Test(t, func(t *testing.T) {
			config, ctx := state.newConfig(t), t.Context()
			backend := config.Backend.(*localBackend)
			if state.isMigrating {
				backend.applyAsRoot(t, mvcc.EncodeClusterVersion(clusterversion.V5))
				backend.applyAsRoot(t, mvcc.EncodeMigrationStep(newAccessStep(backend.store)))
			} else {
				backend.enableAuthentication(t)
			}
			if state.addMetadata != nil {
				ctx = state.addMetadata(ctx)
			}
			server, connection := serveInMemory(t, config)
			for _, method := range server.GRPC.ListMethods() {
				access := api.ListMethodAccess()[method.FullMethod]
				if access == api.PublicAccess || access == api.DeferredAccess {
					continue
				}
				err := callWithEmptyRequest(ctx, connection, method)
				// A member validates a RangeStream before it forwards that.
				isForwarded := grpcstatus.Code(err) == codes.Aborted || errors.Is(err, rpctypes.ErrGRPCEmptyKey)
				isForwarded = isForwarded && (!state.status.IsServing || state.status.IsStalled)
				canRefuse := !state.status.IsServing || state.name == "leader-required"
				isRefused := canRefuse && grpcstatus.Code(err) == codes.Unavailable || errors.Is(err, mvcc.ErrMigrating)
				if state.name == "leaderless" && !slices.Contains(methodsWithoutMajority, method.FullMethod) {
					require.Equal(t, codes.Unavailable, grpcstatus.Code(err), method.FullMethod) // The denial is unconfirmed.
				} else if !isForwarded && !isRefused {
					require.ErrorIs(t, err, rpctypes.ErrGRPCUserEmpty, "%s in state %s", method.FullMethod, state.name)
				}
			}
		})
	}
}

func newAccessStep(store *mvcc.Store) *migrationpb.Step {
	access, _ := proto.Marshal(&accesspb.State{IsEnabled: true})
	return &migrationpb.Step{
		Source: &migrationpb.Source{ClusterId: 7}, Epoch: store.GetMigration().Epoch, Access: [][]byte{access},
	}
}

// startTenantServer returns a server, and the context of a tenant that has its role.
func startTenantServer(t *testing.T) (*testServer, context.Context) {
	s := startTestServer(t, api.Config{})
	s.backend.enableAuthentication(t)
	s.backend.applyAsRoot(t, mvcc.EncodeAccessChange(grantTenant))
	return s, s.backend.addTenantToken(s.ctx)
}

func TestRevocationBetweenProposalAndApplyDeniesWrite(t *testing.T) {
	put := &pb.PutRequest{Key: []byte("a")}
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}}
	for name, write := range map[string]func(context.Context, *testServer) error{
		"Put": func(ctx context.Context, s *testServer) error { return getError(s.kv.Put(ctx, put)) },
		"Txn": func(ctx context.Context, s *testServer) error { return getError(s.kv.Txn(ctx, txn)) },
		"DeleteRange": func(ctx context.Context, s *testServer) error {
			return getError(s.kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: put.Key}))
		},
		"ExecuteTxns": func(ctx context.Context, s *testServer) error {
			command, err := s.backend.store.EncodeWriteTxn(txn)
			require.NoError(t, err)
			stream, err := deltapb.NewDeltaClient(s.connection).ExecuteTxns(ctx)
			require.NoError(t, err)
			batch := &deltapb.ExecuteTxnsRequest{Txns: []*deltapb.Txn{{Id: 1, Command: command}}}
			require.NoError(t, stream.Send(batch))
			response, err := stream.Recv()
			require.NoError(t, err)
			return grpcstatus.Error(codes.Code(response.Results[0].ErrorCode), response.Results[0].ErrorMessage)
		},
	} {
		s, ctx := startTenantServer(t)
		require.NoError(t, write(ctx, s), name)
		revision := s.backend.store.GetRevision()
		s.backend.beforeCommit.Store(new(func() { s.backend.applyAsRoot(t, mvcc.EncodeAccessChange(revokeTenant)) }))
		require.ErrorIs(t, write(ctx, s), rpctypes.ErrGRPCPermissionDenied, name)
		require.Nil(t, s.backend.beforeCommit.Load(), name)
		require.ErrorIs(t, write(ctx, s), rpctypes.ErrGRPCPermissionDenied, name)
		require.Equal(t, revision, s.backend.store.GetRevision(), name)
	}
}

func getError[Response any](_ Response, err error) error { return err }

func TestReadUsesPermissionsThatOtherMembersHaveAcknowledged(t *testing.T) {
	request := &pb.RangeRequest{Key: []byte("a")}
	for name, read := range map[string]func(context.Context, pb.KVClient) error{
		"Range": func(ctx context.Context, keys pb.KVClient) error { return getError(keys.Range(ctx, request)) },
		"RangeStream": func(ctx context.Context, keys pb.KVClient) error {
			stream, err := keys.RangeStream(ctx, request)
			require.NoError(t, err)
			return getError(stream.Recv())
		},
	} {
		s, ctx := startTenantServer(t)
		s.backend.catchUp.Store(new(func() { s.backend.applyAsRoot(t, mvcc.EncodeAccessChange(revokeTenant)) }))
		require.ErrorIs(t, read(ctx, s.kv), rpctypes.ErrGRPCPermissionDenied, name)
		s.backend.catchUp.Store(new(func() { s.backend.applyAsRoot(t, mvcc.EncodeAccessChange(grantTenant)) }))
		require.NoError(t, read(ctx, s.kv), name)
	}
}

// The majority may have granted the permission, and clients do not repeat a denied call on another endpoint.
func TestServerWithoutMajorityDeniesOnlySerializableReads(t *testing.T) {
	for name, cutOff := range map[string]func(*testServer){
		"no leader":          (*testServer).removeLeader,
		"unreachable leader": func(s *testServer) { s.backend.isLeaderUnreachable.Store(true) },
	} {
		s, key := startTestServer(t, api.Config{}), []byte("a")
		s.backend.enableAuthentication(t)
		ctx := s.backend.addTenantToken(s.ctx)
		cutOff(s)
		require.ErrorIs(t, getError(s.kv.Put(ctx, &pb.PutRequest{Key: key})), rpctypes.ErrGRPCNoLeader, name)
		for isSerializable, expected := range map[bool]error{
			false: rpctypes.ErrGRPCNoLeader, true: rpctypes.ErrGRPCPermissionDenied,
		} {
			read := &pb.RangeRequest{Key: key, Serializable: isSerializable}
			txn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}}
			require.ErrorIs(t, getError(s.kv.Range(ctx, read)), expected, name)
			require.ErrorIs(t, getError(s.kv.Txn(ctx, txn)), expected, name)
			stream, err := s.kv.RangeStream(ctx, read)
			require.NoError(t, err)
			require.ErrorIs(t, getError(stream.Recv()), expected, name)
		}
	}
}

func TestTokenExpiresOnlyWhileUnused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := newLocalBackend(t, memory.New())
		backend.enableAuthentication(t)
		_, connection := serveInMemory(
			t,
			api.Config{Backend: backend, Member: backend, Tuning: api.Tuning{TokenTTL: time.Minute}},
		)
		ctx := backend.addTenantToken(t.Context())
		callAfter := func(delay time.Duration) error {
			time.Sleep(delay)
			return getError(pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{}))
		}
		require.NoError(t, callAfter(50*time.Second))
		require.NoError(t, callAfter(50*time.Second))

		streamCtx, cancel := context.WithCancel(ctx)
		_, err := connection.NewStream(streamCtx, &grpc.StreamDesc{ServerStreams: true}, pb.Watch_Watch_FullMethodName)
		require.NoError(t, err)
		require.NoError(t, callAfter(2*time.Minute))
		cancel()
		require.ErrorIs(t, callAfter(61*time.Second), rpctypes.ErrGRPCInvalidAuthToken)
		require.ErrorIs(t, callAfter(0), rpctypes.ErrGRPCInvalidAuthToken)
	})
}

func TestUsersNeedClusterVersion5(t *testing.T) {
	s := startTestServer(t, api.Config{})
	s.backend.applyAsRoot(t, mvcc.EncodeClusterVersion(clusterversion.V4))
	_, err := pb.NewAuthClient(s.connection).RoleAdd(s.ctx, &pb.AuthRoleAddRequest{Name: "role"})
	require.ErrorIs(t, err, mvcc.ErrUsersUnavailable)
	require.Empty(t, s.backend.commands)
}

// loginForwarder answers every call with token.
type loginForwarder struct {
	stubForwarder
	token string
}

func (f *loginForwarder) ForwardUnary(context.Context, string, any, bool, int) (mem.BufferSlice, error) {
	encoded, err := proto.Marshal(&pb.AuthenticateResponse{Token: f.token})
	return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
}

func TestProxyAcceptsRelayedTokenOfMemberWithSlowClock(t *testing.T) {
	member := &loginForwarder{}
	proxy := startTestServer(t, api.Config{Proxy: &laggingProxy{}, Forwarder: member})
	proxy.backend.enableAuthentication(t)
	tenant := proxy.backend.store.GetAccess().FindUser(string(tenantName))
	member.token = auth.IssueToken(tenant, time.Now().Add(-time.Hour))
	ctx := metadata.AppendToOutgoingContext(proxy.ctx, rpctypes.TokenFieldNameGRPC, member.token)
	maintenance := pb.NewMaintenanceClient(proxy.connection)
	require.ErrorIs(t, getError(maintenance.Status(ctx, &pb.StatusRequest{})), rpctypes.ErrGRPCInvalidAuthToken)

	require.NoError(t, getError(pb.NewAuthClient(proxy.connection).Authenticate(proxy.ctx, &pb.AuthenticateRequest{})))
	require.NoError(t, getError(maintenance.Status(ctx, &pb.StatusRequest{})))
}
