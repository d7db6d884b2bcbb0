package migration_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func (f *fixture) startOtherEtcd() (endpoint string) {
	return clustertest.StartCluster(f, localcluster.Config{Binary: clustertest.FindTool(f, "etcd")}).GetEndpoints()[0]
}

func TestEveryAddressOfSourceIsChecked(t *testing.T) {
	f := newFixture(t, 1)
	etcdEndpoint, otherEndpoint := f.etcdEndpoints, f.startOtherEtcd()
	f.copyOnce()
	f.etcdEndpoints = etcdEndpoint + "," + otherEndpoint
	f.requireFailure("cutover", otherEndpoint+" belongs to cluster")
	f.etcdEndpoints = f.storeEndpoints
	f.requireFailure("cutover", "the same cluster")
	f.commitOperations(f.store, clientv3.OpPut("/key", ""))

	f.etcdEndpoints = etcdEndpoint
	f.runCommand("cutover")
	f.etcdEndpoints = otherEndpoint
	f.requireFailure("cutover", "nothing was copied")
}

func TestMemberAcknowledgesNoWriteOfOtherEtcd(t *testing.T) {
	f := newFixture(t, 1)
	source, err := f.etcd.Status(f.ctx, f.etcdEndpoints)
	require.NoError(t, err)
	// The address passes the check of revctl, like one that is reassigned afterwards.
	f.etcdEndpoints += "," + clustertest.StartProxy(t, f.startOtherEtcd(), clustertest.ProxyHooks{
		BeforeCall: func(method string) error {
			if method == pb.KV_Put_FullMethodName || method == pb.Maintenance_Status_FullMethodName {
				return nil
			}
			return status.Error(codes.Unavailable, "injected partition")
		},
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			if member, isStatus := response.(*pb.StatusResponse); isStatus {
				member.Header.ClusterId = source.Header.ClusterId
			}
			return []proto.Message{response}, nil
		},
	})
	f.copyOnce()
	for {
		written, err := f.store.Put(f.ctx, "/key", "")
		if err != nil {
			require.ErrorContains(t, err, "an address of --from belongs to cluster")
			return
		}
		require.Equal(t, source.Header.ClusterId, written.Header.ClusterId)
	}
}

func TestSourceWithOldMemberIsRefused(t *testing.T) {
	f := newFixture(t, 1)
	f.copyOnce()
	f.etcdEndpoints += "," + clustertest.StartProxy(t, f.etcdEndpoints, clustertest.ProxyHooks{
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			if member, isStatus := response.(*pb.StatusResponse); isStatus {
				member.Version = "3.5.9"
			}
			return []proto.Message{response}, nil
		},
	})
	f.requireFailure("cutover", `has version "3.5.9", expected 3.5.13 or later`)
	f.runCommand("abort")
}
