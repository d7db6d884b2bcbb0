package access

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

func TestProxyEndsItsWatchesUntilItHasItsNewPassword(t *testing.T) {
	t.Parallel()
	f := startEnabledFixture(t, localcluster.Config{})
	passwordPath := f.writePasswordFile()
	proxy := clustertest.AddProxy(t, f.Cluster, localcluster.ProxyConfig{
		Endpoints: f.GetEndpoints(), ExtraFlags: []string{"--user=proxy", "--password-file=" + passwordPath},
	})
	ctx, connection := f.dialServer(proxy.ClientURL, f.newTokenCaller("tenant"))
	stream, err := pb.NewWatchClient(connection).Watch(ctx)
	require.NoError(t, err)
	creation := &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: []byte(ownPrefix + "key")}}
	require.NoError(t, stream.Send(&pb.WatchRequest{RequestUnion: creation}))
	f.requireSuccess(stream.Recv())

	f.requireSuccess(f.root.UserChangePassword(f.Context, "proxy", "changed"))
	_, err = stream.Recv()
	require.ErrorContains(t, err, "a proxy needs")

	require.NoError(t, os.WriteFile(passwordPath, []byte("changed\n"), 0o600))
	processtest.WaitUntilSucceeds(t, func() error {
		_, err := pb.NewKVClient(connection).Range(ctx, &pb.RangeRequest{Key: []byte(ownPrefix + "key")})
		return err
	})
}
