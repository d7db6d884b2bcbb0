package migration_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// openRenewalStream returns a function that renews lease on one stream of client, which lasts until ctx ends.
func (f *fixture) openRenewalStream(ctx context.Context, client *clientv3.Client, lease clientv3.LeaseID) (renewLease func()) {
	stream, err := pb.NewLeaseClient(client.ActiveConnection()).LeaseKeepAlive(ctx)
	require.NoError(f, err)
	return func() {
		require.NoError(f, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease)}))
		response, err := stream.Recv()
		require.NoError(f, err)
		require.EqualValues(f, lease, response.ID)
		require.Positive(f, response.TTL)
	}
}

func TestRenewalStreamLeavesEtcdMemberThatDoesNotAnswer(t *testing.T) {
	f := newFixture(t, 1)
	lease := f.grantLease(600)
	var silentIndex atomic.Int64
	var endpoints []string
	for index := range int64(2) {
		endpoints = append(endpoints, "http://"+clustertest.StartProxy(t, f.etcdCluster.GetEndpoints()[0], clustertest.ProxyHooks{
			EditRequest: func(request proto.Message) {
				if _, isRenewal := request.(*pb.LeaseKeepAliveRequest); isRenewal && silentIndex.Load() == index {
					<-t.Context().Done()
				}
			},
		}))
	}
	f.etcdEndpoints = strings.Join(endpoints, ",")
	f.copyOnce()
	renewLease := f.openRenewalStream(f.ctx, f.store, lease)
	for index := range int64(4) {
		silentIndex.Store(index % 2)
		renewLease()
	}
}

func TestCutoverIsRefusedWhileClientRenewsDirectlyOnEtcd(t *testing.T) {
	f := newFixture(t, 1)
	lease := f.grantLease(600)
	f.copyOnce()
	f.openRenewalStream(f.ctx, f.store, lease)()
	directCtx, closeDirectStream := context.WithCancel(f.ctx)
	defer closeDirectStream()
	f.openRenewalStream(directCtx, f.etcd, lease)()
	f.requireFailure("cutover", "(open LeaseKeepAlive streams: 1)", "--dial-timeout=1m")
	f.commitOperations(f.etcd, clientv3.OpPut("/unfenced", ""))
	closeDirectStream()
	f.runCommand("cutover")
}
