package proxy

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/test/internal/processtest"
)

const largeValueBytes = 64 << 10

func (p *testProxy) putLargeValues(keyCount int) {
	for index := range keyCount {
		p.putValue(fmt.Sprintf("/test/%04d", index), processtest.NewRandomText(largeValueBytes))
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
	require.NoError(t, errors.Join(parents[1].Start(), parents[1].WaitUntilReady(cluster.Context)))
	proxy.putLargeValues(keyCount)
	requireCompleteStream := func(interrupt func()) {
		keys, request := pb.NewKVClient(proxy.connection), &pb.RangeRequest{Key: []byte("/test/"), RangeEnd: []byte("/test0"), Limit: keyCount - 5}
		expected, err := keys.Range(cluster.Context, request)
		require.NoError(t, err)
		stream, err := keys.RangeStream(cluster.Context, request)
		require.NoError(t, err)
		first, err := stream.Recv()
		require.NoError(t, err)
		proxy.putValue(string(expected.Kvs[len(expected.Kvs)-1].Key), processtest.NewRandomText(10))
		interrupt()
		require.NoError(t, receiveChunks(stream, first.RangeResponse))
		require.True(t, proto.Equal(expected, first.RangeResponse))
	}
	requireCompleteStream(func() { require.NoError(t, parents[0].Kill()) })
	proxy.holdTestKeys()
	requireCompleteStream(func() {
		// The copy of a larger range replaces the one that the stream reads, and lacks its revision.
		proxy.putValue("/other", "")
		clustertest.NewProxyClient(t, proxy.Proxy).Watch(cluster.Context, "/", clientv3.WithPrefix())
		proxy.waitForMetric(fmt.Sprint("revstore_proxy_held_keys ", keyCount+1))
	})
}

func TestCompactionDoesNotEndRangeStreamThatProxyContinuesUpstream(t *testing.T) {
	t.Parallel()
	const keyCount = 250
	cluster := startCluster(t, localcluster.Config{ExtraFlags: []string{"--hide-compacted-revisions"}})
	proxy := cluster.addProxyOf()
	proxy.putLargeValues(keyCount)
	proxy.holdTestKeys()
	connection, err := grpc.NewClient(proxy.connection.Target(), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(64<<10))
	require.NoError(t, err)
	defer connection.Close()
	stream, err := pb.NewKVClient(connection).RangeStream(cluster.Context, &pb.RangeRequest{Key: []byte("/test/"), RangeEnd: []byte("/test0")})
	require.NoError(t, err)
	first, err := stream.Recv()
	require.NoError(t, err)
	written, err := proxy.Put(cluster.Context, "/other", "")
	require.NoError(t, err)
	_, err = proxy.Compact(cluster.Context, written.Header.Revision)
	require.NoError(t, err)
	// The copy of a larger range replaces the one that the stream reads, and lacks its revision.
	clustertest.NewProxyClient(t, proxy.Proxy).Watch(cluster.Context, "/", clientv3.WithPrefix())
	proxy.waitForMetric(fmt.Sprint("revstore_proxy_held_keys ", keyCount+1))
	require.NoError(t, receiveChunks(stream, first.RangeResponse))
	require.Equal(t, keyCount, len(first.RangeResponse.Kvs))
}

func TestForwardedResponsesStayWithinMemoryBudget(t *testing.T) {
	t.Parallel()
	const keyCount, pageKeyCount = 300, 100
	cluster := startCluster(t, localcluster.Config{})
	config := localcluster.ProxyConfig{ExtraFlags: []string{"--memory-budget=64MiB"}}
	proxy, ctx := cluster.addProxy(config), cluster.Context
	proxy.putLargeValues(keyCount)
	keys, all := pb.NewKVClient(proxy.connection), &pb.RangeRequest{Key: []byte("/test/"), RangeEnd: []byte("/test0")}
	page := &pb.RangeRequest{Key: all.Key, RangeEnd: all.RangeEnd, Limit: pageKeyCount}

	var group sync.WaitGroup
	for range 8 {
		group.Go(func() {
			response, err := keys.Range(ctx, page)
			assert.NoError(t, err)
			assert.Equal(t, pageKeyCount, len(response.GetKvs()))
		})
		group.Go(func() {
			response := &pb.RangeResponse{}
			stream, err := keys.RangeStream(ctx, page)
			if assert.NoError(t, err) && assert.NoError(t, receiveChunks(stream, response)) {
				assert.Equal(t, pageKeyCount, len(response.Kvs))
			}
		})
	}
	group.Wait()
	_, err := keys.Range(ctx, all)
	require.ErrorContains(t, err, "needs more than 16 MiB")
	_, err = proxy.Txn(ctx).Then(clientv3.OpPut("other", ""), clientv3.OpGet("/test/", clientv3.WithPrefix())).Commit()
	require.ErrorContains(t, err, "the transaction was applied")

	// A client that stops reading loses its connection once another needs the memory.
	write := &pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("other")}}},
		{Request: &pb.RequestOp_RequestRange{RequestRange: page}},
	}}
	for method, request := range map[string]proto.Message{
		pb.KV_Range_FullMethodName: page, pb.KV_Txn_FullMethodName: write,
		pb.KV_RangeStream_FullMethodName: all, pb.Maintenance_Snapshot_FullMethodName: &pb.SnapshotRequest{},
	} {
		group.Go(func() {
			t.Run(method, func(t *testing.T) { requireStallIsEnded(t, cluster.addProxy(config), method, request) })
		})
	}
	group.Wait()
	written, err := proxy.Get(ctx, "other")
	require.NoError(t, err)
	require.EqualValues(t, 2, written.Kvs[0].Version)
}

func requireStallIsEnded(t *testing.T, proxy *testProxy, method string, request proto.Message) {
	ctx := proxy.cluster.Context
	stream, err := proxy.cluster.dialURL(proxy.ClientURL, insecure.NewCredentials()).NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(request))
	_, err = stream.Header()
	require.NoError(t, err)
	_, err = proxy.Get(ctx, "/test/", clientv3.WithPrefix(), clientv3.WithLimit(230))
	require.NoError(t, err)
	proxy.waitForMetric("revstore_stalled_messages_total 1")
	proxy.waitForMetric(`revstore_message_memory_bytes{share="large_responses"} 0`)
}
