package api_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/crypto/bcrypt"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/status"
)

// startPasswordClients returns two servers, and clients of both. clientv3 alternates between two endpoints, and logs in
// before each stream.
func startPasswordClients(t *testing.T) (healthy, leaderless *testServer, clients []*clientv3.Client) {
	const clientCount = 8 // Each starts at a random endpoint.
	hash, err := bcrypt.GenerateFromPassword([]byte("password"), bcrypt.MinCost)
	require.NoError(t, err)
	healthy, leaderless = startServerWithLease(t, api.Config{}, 1), startServerWithLease(t, api.Config{}, 2)
	for _, server := range []*testServer{healthy, leaderless} {
		server.backend.enableAuthentication(t)
		server.backend.applyAsRoot(t, mvcc.EncodeAccessChange(&accesspb.Change{
			Action: accesspb.Change_ADD_USER, User: []byte("holder"), PasswordHash: hash,
		}))
	}
	for range clientCount {
		client, err := clientv3.New(clientv3.Config{
			Endpoints: []string{healthy.getAddress(), leaderless.getAddress()}, Username: "holder", Password: "password",
			Logger: zap.NewNop(), DialTimeout: testTimeout,
		})
		require.NoError(t, err)
		t.Cleanup(func() { _ = client.Close() })
		clients = append(clients, client)
	}
	leaderless.removeLeader()
	return healthy, leaderless, clients
}

func TestClientWithPasswordWatchesOnSecondOfTwoEndpoints(t *testing.T) {
	t.Parallel()
	healthy, leaderless, clients := startPasswordClients(t)
	for _, server := range []*testServer{healthy, leaderless} {
		server.backend.applyAsRoot(t, mvcc.EncodeAccessChange(&accesspb.Change{
			Action: accesspb.Change_GRANT_ROLE, User: []byte("holder"), Role: tenantName,
		}))
	}
	leaderless.setServing(false)
	var watchers sync.WaitGroup
	for _, client := range clients {
		watchers.Go(func() { assert.True(t, (<-client.Watch(healthy.ctx, "a", clientv3.WithCreatedNotify())).Created) })
	}
	watchers.Wait()
}

// unconnectedForwarder waits for a server until its call ends.
type unconnectedForwarder struct{ stubForwarder }

func (unconnectedForwarder) ForwardUnary(ctx context.Context, _ string, _ any, _ bool, _ int) (mem.BufferSlice, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestLoginOnProxyWithoutServerEndsNoStreamThatRequiresLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := serverState{isProxy: true}.newConfig(t)
		config.Forwarder = unconnectedForwarder{}
		_, connection := serveInMemory(t, config)
		_, err := pb.NewAuthClient(connection).Authenticate(clientv3.WithRequireLeader(t.Context()), &pb.AuthenticateRequest{})
		require.ErrorIs(t, err, status.ErrWriteNotSent)
	})
}

func TestClientWithPasswordRenewsOnSecondOfTwoEndpoints(t *testing.T) {
	t.Parallel()
	healthy, _, clients := startPasswordClients(t)
	var renewals []<-chan *clientv3.LeaseKeepAliveResponse
	for _, client := range clients {
		responses, err := client.KeepAlive(healthy.ctx, renewedLeaseID)
		require.NoError(t, err)
		renewals = append(renewals, responses)
	}
	for _, responses := range renewals {
		require.NotNil(t, <-responses)
	}
}
