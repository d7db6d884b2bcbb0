package api_test

import (
	"crypto/rand"
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// More streams are stalled than the dispatcher has workers.
func TestStalledWatchersDelayNoOtherAndLoseNoEvent(t *testing.T) {
	const writeCount, firstRevision = 500, 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	registry := prometheus.NewRegistry()
	s := startTestServer(t, api.Config{Registry: registry})
	s.connection = s.dialThrough(t, func(dialed net.Conn) net.Conn { return dialed })
	stalled := []pb.Watch_WatchClient{s.openWatchStream(s.ctx, t), s.openWatchStream(s.ctx, t), s.openWatchStream(s.ctx, t)}
	current := s.openWatchStream(s.ctx, t)
	receiveEvents := func(stream pb.Watch_WatchClient, revision, lastRevision int64) {
		for revision <= lastRevision {
			response, err := stream.Recv()
			require.NoError(t, err)
			for _, event := range response.Events {
				require.Equal(t, revision, event.Kv.ModRevision)
				revision++
			}
		}
	}
	value := make([]byte, 4<<10)
	for range writeCount {
		_, _ = rand.Read(value)
		response, err := s.kv.Put(s.ctx, &pb.PutRequest{Key: []byte("a"), Value: value})
		require.NoError(t, err)
		receiveEvents(current, response.Header.Revision, response.Header.Revision)
	}
	for _, stream := range stalled {
		receiveEvents(stream, firstRevision, firstRevision+writeCount-1)
	}
	require.Positive(t, getMetricSum(registry, "revstore_grpc_inline_calls_total"))
	require.Positive(t, getMetricSum(registry, "revstore_watch_dispatched_polls_total"))
}

func TestExecuteTxnsAnswersEachKindOfTransactionOnce(t *testing.T) {
	// The batch exceeds the number of transactions that run at a time.
	const txnCount = 5000
	s := startTestServer(t, api.Config{})
	largeValue := make([]byte, 2*mvcc.UnaccountedBytes)
	_, err := s.kv.Put(s.ctx, &pb.PutRequest{Key: []byte("large"), Value: largeValue})
	require.NoError(t, err)
	encodePut := func(put *pb.PutRequest) []byte {
		command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}}})
		require.NoError(t, err)
		return command
	}
	batch := make([]*deltapb.Txn, txnCount)
	for index := range batch {
		batch[index] = &deltapb.Txn{Id: uint64(index), Command: encodePut(&pb.PutRequest{Key: []byte("small")})}
	}
	const malformedID, largeResultID = 7, 8
	batch[malformedID].Command = []byte{0xff}
	batch[largeResultID].Command = encodePut(&pb.PutRequest{Key: []byte("large"), PrevKv: true})
	stream, err := deltapb.NewDeltaClient(s.connection).ExecuteTxns(s.ctx)
	require.NoError(t, err)
	require.NoError(t, stream.Send(&deltapb.ExecuteTxnsRequest{Txns: batch}))
	require.NoError(t, stream.CloseSend())

	results := map[uint64]*deltapb.TxnResult{}
	for err == nil {
		var response *deltapb.ExecuteTxnsResponse
		response, err = stream.Recv()
		for _, result := range response.GetResults() {
			require.Nil(t, results[result.Id])
			require.Equal(t, result.Id == malformedID, result.ErrorCode != uint32(codes.OK), result.ErrorMessage)
			results[result.Id] = result
		}
	}
	require.ErrorIs(t, err, io.EOF)
	require.Len(t, results, txnCount)
	var response pb.TxnResponse
	require.NoError(t, proto.Unmarshal(results[largeResultID].Response, &response))
	require.Equal(t, largeValue, response.Responses[0].GetResponsePut().PrevKv.Value)
}
