package migration_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

// This test is expected to fail: see journal/bugs/renewals-stay-on-silent-etcd-member.md.
func TestRenewalStreamLeavesEtcdMemberThatDoesNotAnswer(t *testing.T) {
	f := newFixture(t, 1)
	lease := f.grantLease(600)
	isWithheld := make(chan struct{}, 1)
	f.etcdEndpoints = "http://" + clustertest.StartProxy(t, f.etcdCluster.GetEndpoints()[0], clustertest.ProxyHooks{
		FilterResponse: func(response proto.Message) ([]proto.Message, error) {
			if _, isRenewal := response.(*pb.LeaseKeepAliveResponse); isRenewal {
				isWithheld <- struct{}{}
				return nil, nil
			}
			return []proto.Message{response}, nil
		},
	})
	f.copyOnce()
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	stream, err := pb.NewLeaseClient(f.store.ActiveConnection()).LeaseKeepAlive(ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: int64(lease)}))
	go func() {
		select {
		case <-isWithheld:
			time.AfterFunc(2*time.Second, cancel)
		case <-ctx.Done():
		}
	}()
	_, err = stream.Recv()
	require.Equal(t, codes.Canceled, status.Code(err), "the known issue no longer occurs, so this test must now require Unavailable")
	t.Skip("expected failure: the stream stays open although its renewal has had no answer for 2 s")
}
