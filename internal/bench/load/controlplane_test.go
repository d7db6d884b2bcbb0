package load_test

import (
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/bench/load"
	"github.com/voskar-cloud/revstore/internal/bench/result"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

func newLargeClusterConfig(t *testing.T, endpoint string) load.Config {
	config := newConfig(t, endpoint, load.LargeCluster)
	config.ObjectCount, config.ResourceCount, config.APIServerCount = 2000, 5, 2
	return config
}

func TestLargeClusterWithLostResponsesVerifies(t *testing.T) {
	t.Parallel()
	var responseCount, lostDeleteCount atomic.Int64
	filter := func(response proto.Message) ([]proto.Message, error) {
		if responseCount.Add(1)%5 != 0 {
			return []proto.Message{response}, nil
		}
		txn, isTxn := response.(*pb.TxnResponse)
		if isTxn && isWriteResponse(txn) && txn.Responses[0].GetResponseDeleteRange().GetDeleted() == 1 {
			lostDeleteCount.Add(1)
		}
		return nil, rpctypes.ErrGRPCTimeout
	}
	endpoint := clustertest.StartProxy(t, startServer(t), clustertest.ProxyHooks{FilterResponse: filter})
	actual, err := runLoad(t, newLargeClusterConfig(t, endpoint), func() bool { return lostDeleteCount.Load() > 0 })
	require.NoError(t, err)
	require.Positive(t, actual.ReconnectCount)
	require.Positive(t, actual.VerifiedListCount)
}

func TestLargeClusterFailsIfPodDeleteIsLost(t *testing.T) {
	t.Parallel()
	var isDropped atomic.Bool
	filter := func(response proto.Message) ([]proto.Message, error) {
		watch, _ := response.(*pb.WatchResponse)
		if len(watch.GetEvents()) > 0 && watch.Events[0].Type == mvccpb.Event_DELETE && !isDropped.Swap(true) {
			return nil, nil
		}
		return []proto.Message{response}, nil
	}
	endpoint := clustertest.StartProxy(t, startServer(t), clustertest.ProxyHooks{FilterResponse: filter})
	_, err := runLoad(t, newLargeClusterConfig(t, endpoint), isDropped.Load)
	require.ErrorIs(t, err, result.ErrWrongAnswer)
}
