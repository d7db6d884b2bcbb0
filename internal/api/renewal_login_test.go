package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/crypto/bcrypt"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/auth/accesspb"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// clientv3 alternates between two endpoints, and logs in before each stream.
func TestClientWithPasswordRenewsOnSecondOfTwoEndpoints(t *testing.T) {
	t.Parallel()
	const clientCount = 8 // Each starts at a random endpoint.
	hash, err := bcrypt.GenerateFromPassword([]byte("password"), bcrypt.MinCost)
	require.NoError(t, err)
	healthy, leaderless := startServerWithLease(t, api.Config{}, 1), startServerWithLease(t, api.Config{}, 2)
	for _, server := range []*testServer{healthy, leaderless} {
		server.backend.enableAuthentication(t)
		server.backend.applyAsRoot(t, mvcc.EncodeAccessChange(&accesspb.Change{
			Action: accesspb.Change_ADD_USER, User: []byte("holder"), PasswordHash: hash,
		}))
	}
	var clients []*clientv3.Client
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
