package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func TestPurgesDoNotFailCurrentRangeStreamOfProxy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{})
	c.WriteKeys(c.Members[0], 3)
	direct := c.NewClient()
	endpoint := clustertest.StartProxy(t, c.GetEndpoints()[0], clustertest.ProxyHooks{BeforeCall: func(method string) error {
		if method != pb.KV_RangeStream_FullMethodName {
			return nil
		}
		_, err := direct.Put(c.Context, "other", "value")
		if err == nil {
			_, err = client.Wrap(direct).Purge(c.Context, 0)
		}
		return err
	}})
	proxy := c.addProxy(localcluster.ProxyConfig{Endpoints: []string{endpoint}})
	request := &pb.RangeRequest{Key: []byte("/test/"), RangeEnd: []byte("/test0"), Limit: 2}
	stream, err := pb.NewKVClient(proxy.connection).RangeStream(c.Context, request)
	require.NoError(t, err)
	chunk, err := stream.Recv()
	require.NoError(t, err)
	expected, err := pb.NewKVClient(direct.ActiveConnection()).Range(c.Context, request)
	require.NoError(t, err)
	require.Equal(t, expected.String(), chunk.RangeResponse.String())
}
