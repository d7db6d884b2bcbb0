package api_test

import (
	"runtime/metrics"
	"runtime/pprof"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func countCreatedGoroutines() int {
	samples := []metrics.Sample{{Name: "/sched/goroutines-created:goroutines"}}
	metrics.Read(samples)
	return int(samples[0].Value.Uint64())
}

// The client's receive limit of 4 MiB bounds each response.
func TestBatchOfTxnsNeedsFewGoroutinesAndSmallResponses(t *testing.T) {
	const txnCount = 4096
	key := []byte("key")
	command, err := mvcc.EncodeTxn(&pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
	})
	require.NoError(t, err)
	for name, test := range map[string]struct {
		valueBytes   int
		expectedCode codes.Code
	}{
		"small results": {mvcc.UnaccountedBytes / 2, codes.OK}, "reserved results": {mvcc.UnaccountedBytes + 1, codes.OK},
		"not serving": {0, codes.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			server := startTestServer(t, api.Config{})
			_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: key, Value: make([]byte, test.valueBytes)})
			require.NoError(t, err)
			server.backend.appliesInline.Store(true)
			stream, err := deltapb.NewDeltaClient(server.connection).ExecuteTxns(server.ctx)
			require.NoError(t, err)
			executeBatch := func(remainingCount int, expectedCode codes.Code) {
				require.NoError(t, stream.Send(&deltapb.ExecuteTxnsRequest{Txns: slices.Repeat([]*deltapb.Txn{{Command: command}}, remainingCount)}))
				for remainingCount > 0 {
					response, err := stream.Recv()
					require.NoError(t, err)
					require.EqualValues(t, expectedCode, response.Results[0].ErrorCode)
					remainingCount -= len(response.Results)
				}
			}
			executeBatch(1, codes.OK)
			server.setServing(test.expectedCode == codes.OK)
			initialCount := countCreatedGoroutines()
			executeBatch(txnCount, test.expectedCode)
			require.Less(t, countCreatedGoroutines()-initialCount, txnCount)
		})
	}
}

func TestShutdownEndsReceiverOfTxnStream(t *testing.T) {
	server := startTestServer(t, api.Config{})
	_, err := deltapb.NewDeltaClient(server.connection).ExecuteTxns(server.ctx)
	require.NoError(t, err)
	hasReceiver := func() bool {
		var stacks strings.Builder
		assert.NoError(t, pprof.Lookup("goroutine").WriteTo(&stacks, 1))
		return strings.Contains(stacks.String(), "(*deltaServer).ExecuteTxns.")
	}
	require.Eventually(t, hasReceiver, 30*time.Second, 10*time.Millisecond)
	server.Shutdown(server.ctx)
	require.Eventually(t, func() bool { return !hasReceiver() }, 30*time.Second, 10*time.Millisecond)
}
