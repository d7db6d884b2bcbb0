package api_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/protofield"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/status"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

var proxyName = []byte("proxy")

// addProxyUser must follow enableAuthentication. It returns ctx with the metadata of that proxy.
func (b *localBackend) addProxyUser(ctx context.Context, t *testing.T) context.Context {
	for _, change := range []*accesspb.Change{
		{Action: accesspb.Change_ADD_USER, User: proxyName, PasswordHash: []byte("hash")},
		{Action: accesspb.Change_ADD_ROLE, Role: []byte(auth.ProxyRole)},
		{Action: accesspb.Change_GRANT_ROLE, User: proxyName, Role: []byte(auth.ProxyRole)},
	} {
		b.applyAsRoot(t, mvcc.EncodeAccessChange(change))
	}
	token := auth.IssueToken(b.store.GetAccess().FindUser(string(proxyName)), time.Now())
	return metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, token, rpcmeta.LinkKey, rpcmeta.ProxyLink)
}

// renewAsProxy returns the response to a renewal that the proxy of ctx relays for the holder of token.
func renewAsProxy(ctx context.Context, t *testing.T, leases pb.LeaseClient, token string) (*pb.LeaseKeepAliveResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := leases.LeaseKeepAlive(ctx)
	require.NoError(t, err)
	request := &pb.LeaseKeepAliveRequest{ID: 1}
	request.ProtoReflect().SetUnknown(protofield.AppendBytes(nil, 1000, []byte(auth.Credentials{Token: token}.Encode())))
	_ = stream.Send(request) // Recv reports the error.
	return stream.Recv()
}

func TestRelayedRenewalOfNewUserWaitsForBarrier(t *testing.T) {
	s := startTestServer(t, api.Config{})
	leases := pb.NewLeaseClient(s.connection)
	require.NoError(t, getError(leases.LeaseGrant(s.ctx, &pb.LeaseGrantRequest{ID: 1, TTL: 60})))
	s.backend.enableAuthentication(t)
	ctx := s.backend.addProxyUser(s.ctx, t)
	addUser := &accesspb.Change{Action: accesspb.Change_ADD_USER, User: []byte("added"), PasswordHash: []byte("hash")}
	later, err := s.backend.store.GetAccess().ApplyChange(proto.CloneOf(addUser))
	require.NoError(t, err)
	token := auth.IssueToken(later.FindUser("added"), time.Now())

	s.backend.isLeaderUnreachable.Store(true)
	require.ErrorContains(t, getError(renewAsProxy(ctx, t, leases, token)), "reaches no majority")
	s.backend.isLeaderUnreachable.Store(false)
	s.backend.catchUp.Store(new(func() { s.backend.applyAsRoot(t, mvcc.EncodeAccessChange(addUser)) }))
	response, err := renewAsProxy(ctx, t, leases, token)
	require.NoError(t, err)
	require.Positive(t, response.TTL)
}

func TestLoginOnMemberThatIsCutOff(t *testing.T) {
	hash, err := bcrypt.GenerateFromPassword([]byte("password"), bcrypt.MinCost)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		backend := newLocalBackend(t, memory.New())
		backend.enableAuthentication(t)
		backend.applyAsRoot(t, mvcc.EncodeAccessChange(&accesspb.Change{
			Action: accesspb.Change_CHANGE_PASSWORD, User: tenantName, PasswordHash: hash,
		}))
		_, connection := serveInMemory(t, api.Config{Backend: silentLeaderBackend{backend}, Member: backend})
		logIn := func(password string) error {
			request := &pb.AuthenticateRequest{Name: string(tenantName), Password: password}
			return getError(pb.NewAuthClient(connection).Authenticate(t.Context(), request))
		}
		startTime := time.Now()
		require.NoError(t, logIn("password"))
		require.Less(t, time.Since(startTime), 500*time.Millisecond)
		require.ErrorContains(t, logIn("newer password"), "code = Unavailable")
	})
}

// silentLeaderBackend completes no barrier.
type silentLeaderBackend struct{ *localBackend }

func (silentLeaderBackend) WaitForReadIndex(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestNoCallRevivesExpiredToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := newLocalBackend(t, memory.New())
		backend.enableAuthentication(t)
		_, connection := serveInMemory(t, api.Config{Backend: backend, Member: backend, Tuning: api.Tuning{TokenTTL: time.Minute}})
		getStatus := func(ctx context.Context) error {
			return getError(pb.NewMaintenanceClient(connection).Status(ctx, &pb.StatusRequest{}))
		}
		token := auth.IssueToken(backend.store.GetAccess().FindUser(string(tenantName)), time.Now())
		nameTenant := func(ctx context.Context) context.Context {
			return metadata.AppendToOutgoingContext(ctx, rpcmeta.CallerKey, auth.Credentials{Token: token}.Encode())
		}
		tenantCtx := metadata.AppendToOutgoingContext(t.Context(), rpctypes.TokenFieldNameGRPC, token)
		time.Sleep(2 * time.Minute)
		proxyCtx := backend.addProxyUser(t.Context(), t)

		require.ErrorIs(t, getStatus(nameTenant(tenantCtx)), rpctypes.ErrGRPCPermissionDenied)
		require.NoError(t, getStatus(nameTenant(proxyCtx)), "the proxy may have seen the token")
		require.NoError(t, getError(renewAsProxy(proxyCtx, t, pb.NewLeaseClient(connection), token)))
		require.ErrorIs(t, getStatus(tenantCtx), rpctypes.ErrGRPCInvalidAuthToken)

		time.Sleep(2 * time.Minute)
		require.ErrorIs(t, getStatus(nameTenant(proxyCtx)), auth.ErrUntrustedProxy)
		require.ErrorIs(t, getError(renewAsProxy(proxyCtx, t, pb.NewLeaseClient(connection), token)), auth.ErrUntrustedProxy)
	})
}

func TestMemberThatCatchesUpRelaysNoRenewalWithExpiredToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := serverState{status: status.Status{LeaderID: 2}, hasForwarder: true}.newConfig(t)
		backend := config.Backend.(*localBackend)
		backend.enableAuthentication(t)
		_, connection := serveInMemory(t, config)
		ctx := backend.addTenantToken(t.Context())
		renewal := grpc.StreamServerInfo{FullMethod: pb.Lease_LeaseKeepAlive_FullMethodName}
		require.ErrorContains(t, callWithEmptyRequest(ctx, connection, renewal), "member is catching up")
		time.Sleep(2 * api.DefaultTokenTTL)
		require.ErrorIs(t, callWithEmptyRequest(ctx, connection, renewal), rpctypes.ErrGRPCInvalidAuthToken)
	})
}
