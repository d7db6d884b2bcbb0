package memory

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/localcluster"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
)

var (
	clientCount = flag.Int("clients", 300, "the number of concurrent requests")
	seed        = flag.Uint64("seed", 1, "the seed of the requests")
)

const (
	budgetBytes = 256 << 20
	keyCount    = 128
	valueBytes  = 128 << 10
)

var prefix, prefixEnd = []byte("/blobs/"), []byte("/blobs0")

func formatKey(index int) []byte { return fmt.Appendf(nil, "%s%03d", prefix, index) }

func drawRequest(random *rand.Rand) (method string, request any) {
	get := &pb.RangeRequest{
		Key: prefix, RangeEnd: prefixEnd, Limit: random.Int64N(keyCount) >> random.IntN(6),
		SortTarget: pb.RangeRequest_SortTarget(random.IntN(5)), SortOrder: pb.RangeRequest_SortOrder(random.IntN(3)),
	}
	txn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: get}}}}
	switch random.IntN(7) {
	case 0:
		return pb.KV_Range_FullMethodName, get
	case 1:
		return pb.KV_Put_FullMethodName, &pb.PutRequest{Key: []byte("/large"), Value: make([]byte, 1500<<10), PrevKv: true}
	case 2:
		return historypb.History_ListVersions_FullMethodName,
			&historypb.ListVersionsRequest{Key: prefix, RangeEnd: prefixEnd, WithValues: true, WithPrevious: true}
	case 3:
		return pb.Maintenance_HashKV_FullMethodName, &pb.HashKVRequest{}
	case 4:
		return pb.KV_Txn_FullMethodName, txn
	}
	withPrevious := random.IntN(2) == 0
	for index := range random.IntN(keyCount) {
		put := &pb.PutRequest{Key: formatKey(index), IgnoreValue: true, PrevKv: withPrevious}
		txn.Success = append(txn.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	random.Shuffle(len(txn.Success), func(i, j int) { txn.Success[i], txn.Success[j] = txn.Success[j], txn.Success[i] })
	return pb.KV_Txn_FullMethodName, txn
}

// measurePeakBytes returns the peak of the member's anonymous memory while run runs.
func measurePeakBytes(t *testing.T, member *localcluster.Member, run func()) (peakBytes uint64) {
	process, err := procfs.NewProc(member.GetPID())
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		defer cancel()
		run()
	}()
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		status, err := process.NewStatus()
		require.NoError(t, err)
		peakBytes = max(peakBytes, status.RssAnon)
	}
	t.Logf("peak of %d MiB", peakBytes>>20)
	return peakBytes
}

func TestRandomRequestsStayWithinMemoryBudget(t *testing.T) {
	cluster := clustertest.StartCluster(t, localcluster.Config{ExtraFlags: []string{fmt.Sprint("--memory-budget=", budgetBytes)}})
	member, client, ctx := cluster.GetMembers()[0], clustertest.NewClient(t, cluster), clustertest.NewContext(t)
	for index := range keyCount {
		_, err := client.Put(ctx, string(formatKey(index)), string(make([]byte, valueBytes)))
		require.NoError(t, err)
	}
	requireAllKeys := func() {
		require.Eventually(t, func() bool {
			response, err := client.Get(ctx, string(prefix), clientv3.WithPrefix())
			return err == nil && len(response.Kvs) == keyCount
		}, clustertest.Timeout, 10*time.Millisecond)
	}
	active, stalled := clustertest.NewClient(t, cluster).ActiveConnection(), clustertest.NewClient(t, cluster).ActiveConnection()

	// The server may refuse any of these requests.
	sendRequests := func() {
		var calls sync.WaitGroup
		defer calls.Wait()
		random := rand.New(rand.NewPCG(*seed, 0))
		for range *clientCount {
			method, request := drawRequest(random)
			if random.IntN(4) == 0 {
				stream, err := stalled.NewStream(ctx, &grpc.StreamDesc{}, method)
				if err == nil {
					_ = stream.SendMsg(request)
				}
				continue
			}
			callCtx, cancel := context.WithTimeout(ctx, 10*time.Millisecond<<random.IntN(10))
			calls.Go(func() {
				defer cancel()
				_ = active.Invoke(callCtx, method, request, &emptypb.Empty{}, grpc.MaxCallRecvMsgSize(math.MaxInt32))
			})
		}
	}
	require.Less(t, measurePeakBytes(t, member, sendRequests), uint64(budgetBytes))
	requireAllKeys()
}
