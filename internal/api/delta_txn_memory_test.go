package api_test

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

// observationPeriod is how long a test checks that a limit holds.
const observationPeriod = 500 * time.Millisecond

// dialWithSmallWindow returns a connection whose unread responses stay in the server.
func (s *testServer) dialWithSmallWindow(t *testing.T) *grpc.ClientConn {
	connection, err := grpc.NewClient(s.connection.Target(), grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithStaticStreamWindowSize(64<<10), grpc.WithDefaultCallOptions(acceptLargeResponse))
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return connection
}

func TestResultsOfAllTxnStreamsAreBounded(t *testing.T) {
	const streamCount, txnCount, valueBytes = 8, 1024, 15 << 10
	key := []byte("key")
	command, err := mvcc.EncodeTxn(&pb.TxnRequest{
		Compare: []*pb.Compare{{Key: key}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: key}}}},
		Failure: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: key}}}},
	})
	require.NoError(t, err)
	server := startTestServer(t, api.Config{Memory: membudget.MinBudget, StallTimeout: time.Hour})
	_, err = server.kv.Put(server.ctx, &pb.PutRequest{Key: key, Value: make([]byte, valueBytes)})
	require.NoError(t, err)
	client := deltapb.NewDeltaClient(server.dialWithSmallWindow(t))
	startStream := func(ctx context.Context) deltapb.Delta_ExecuteTxnsClient {
		stream, err := client.ExecuteTxns(ctx)
		require.NoError(t, err)
		require.NoError(t, stream.Send(&deltapb.ExecuteTxnsRequest{Txns: slices.Repeat([]*deltapb.Txn{{Command: command}}, txnCount)}))
		return stream
	}
	requireResultBytesBelow := func(maxBytes int) {
		require.Never(t, func() bool { return int(server.backend.queuedProposalCount.Load())*valueBytes > maxBytes }, observationPeriod, time.Millisecond)
	}
	shareBytes := membudget.MinBudget.GetBytes(membudget.ApplyResults)

	server.backend.commitMutex.Lock()
	resumeCommits := sync.OnceFunc(server.backend.commitMutex.Unlock)
	defer resumeCommits()
	ctx, cancel := context.WithCancel(server.ctx)
	defer cancel()
	for range streamCount {
		startStream(ctx)
	}
	requireResultBytesBelow(shareBytes)
	resumeCommits()
	// The client reads nothing. Each stream can fill its window and its queue, and then takes no further slot.
	requireResultBytesBelow(streamCount * (shareBytes + 256<<10))

	cancel()
	stream := startStream(server.ctx)
	for remainingCount := txnCount; remainingCount > 0; {
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Zero(t, response.Results[0].ErrorCode)
		remainingCount -= len(response.Results)
	}
}
