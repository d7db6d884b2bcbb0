package main

import (
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

const largeValueBytes = 64 << 10

func (p *testProxy) putLargeValues(keyCount int) {
	for index := range keyCount {
		p.putValue(fmt.Sprintf("/test/%04d", index), newRandomText(largeValueBytes))
	}
}

// receiveChunks merges the remaining chunks of stream into response.
func receiveChunks(stream pb.KV_RangeStreamClient, response *pb.RangeResponse) error {
	for {
		chunk, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
		proto.Merge(response, chunk.RangeResponse)
	}
}

func TestProxyCompletesInterruptedRangeStream(t *testing.T) {
	t.Parallel()
	const keyCount = 250
	cluster := startCluster(t, localcluster.Config{})
	parents := []*testProxy{cluster.addProxyOf(), cluster.addProxyOf()}
	require.NoError(t, parents[1].Stop())
	proxy := cluster.addProxyOf(parents[0].ClientURL, parents[1].ClientURL)
	require.NoError(t, errors.Join(parents[1].Start(), parents[1].WaitUntilReady(cluster.ctx)))
	proxy.putLargeValues(keyCount)
	requireCompleteStream := func(interrupt func()) {
		keys, request := pb.NewKVClient(proxy.connection), &pb.RangeRequest{Key: []byte("/test/"), RangeEnd: []byte("/test0"), Limit: keyCount - 5}
		expected, err := keys.Range(cluster.ctx, request)
		require.NoError(t, err)
		stream, err := keys.RangeStream(cluster.ctx, request)
		require.NoError(t, err)
		first, err := stream.Recv()
		require.NoError(t, err)
		proxy.putValue(string(expected.Kvs[len(expected.Kvs)-1].Key), newRandomText(10))
		interrupt()
		require.NoError(t, receiveChunks(stream, first.RangeResponse))
		require.True(t, proto.Equal(expected, first.RangeResponse))
	}
	requireCompleteStream(func() { require.NoError(t, parents[0].Kill()) })
	proxy.holdTestKeys()
	requireCompleteStream(func() {
		// The copy of a larger range replaces the one that the stream reads, and lacks its revision.
		proxy.putValue("/other", "")
		clustertest.NewProxyClient(t, proxy.Proxy).Watch(cluster.ctx, "/", clientv3.WithPrefix())
		proxy.waitForMetric(fmt.Sprint("revstore_proxy_held_keys ", keyCount+1))
	})
}
