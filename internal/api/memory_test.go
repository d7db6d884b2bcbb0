package api_test

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/voskar-cloud/revstore/internal/api"
)

// With these sizes, a range of sharedKeyCount keys uses the shared pool, and one of all keys is exclusive.
const (
	responseMemoryBytes = 8 << 20
	storedKeyCount      = 30
	sharedKeyCount      = 9
)

func startServerWithLargeValues(t *testing.T, requestTimeout time.Duration) *testServer {
	server := startTestServer(t, api.Config{ResponseMemoryBytes: responseMemoryBytes, RequestTimeout: requestTimeout})
	for index := range storedKeyCount {
		_, err := server.client.Put(server.ctx, fmt.Sprintf("key%02d", index), strings.Repeat("v", 100<<10))
		require.NoError(t, err)
	}
	return server
}

func newLimitedRange(limit int64) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte("key"), RangeEnd: []byte("kez"), Limit: limit}
}

// stallResponse sends request and reads only the response's header, until it is canceled or its connection is closed.
func (s *testServer) stallResponse(t *testing.T, method string, request any) (cancel, closeConnection func(), err error) {
	connection, err := grpc.NewClient(s.connection.Target(), grpc.WithTransportCredentials(insecure.NewCredentials()))
	require.NoError(t, err)
	closeConnection = func() { _ = connection.Close() }
	t.Cleanup(closeConnection)
	ctx, cancel := context.WithCancel(s.ctx)
	t.Cleanup(cancel)
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{}, method)
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(request))
	if header, _ := stream.Header(); header == nil {
		err = stream.RecvMsg(nil)
	}
	return cancel, closeConnection, err
}

func (s *testServer) waitUntilRangeSucceeds(t *testing.T, limit int64) {
	require.Eventually(t, func() bool {
		response, err := s.kv.Range(s.ctx, newLimitedRange(limit))
		return err == nil && len(response.Kvs) == int(limit)
	}, testTimeout, time.Millisecond)
}

func TestConcurrentLargeReadsTakeTurns(t *testing.T) {
	server := startServerWithLargeValues(t, testTimeout)
	var group errgroup.Group
	for index := range 60 {
		limit := []int{1, sharedKeyCount, storedKeyCount}[index%3]
		get := clientv3.OpGet("key", clientv3.WithPrefix(), clientv3.WithLimit(int64(limit)))
		request := []clientv3.Op{
			get, clientv3.OpTxn(nil, []clientv3.Op{get}, nil), clientv3.OpTxn(nil, []clientv3.Op{get, clientv3.OpPut("other", "")}, nil),
		}[index/3%3]
		group.Go(func() error {
			response, err := server.client.Do(server.ctx, request)
			if err != nil {
				return err
			}
			actual := (*pb.RangeResponse)(response.Get())
			if response.Txn() != nil {
				actual = response.Txn().Responses[0].GetResponseRange()
			}
			if len(actual.Kvs) != limit || actual.Count != storedKeyCount {
				return fmt.Errorf("response has %d keys and count %d, expected %d and %d", len(actual.Kvs), actual.Count, limit, storedKeyCount)
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func TestStalledResponsesAreBoundedUntilTheyEnd(t *testing.T) {
	readTxn := &pb.TxnRequest{Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: newLimitedRange(0)}}}}
	for name, test := range map[string]struct {
		method            string
		request           any
		limit             int64
		maxCount          int
		closesConnections bool
	}{
		"shared":            {pb.KV_Range_FullMethodName, newLimitedRange(sharedKeyCount), sharedKeyCount, 10, false},
		"stream":            {pb.KV_RangeStream_FullMethodName, newLimitedRange(sharedKeyCount), sharedKeyCount, 10, false},
		"exclusive":         {pb.KV_Range_FullMethodName, newLimitedRange(0), storedKeyCount, 1, false},
		"transaction":       {pb.KV_Txn_FullMethodName, readTxn, storedKeyCount, 1, false},
		"closed connection": {pb.KV_Range_FullMethodName, newLimitedRange(0), storedKeyCount, 1, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			server := startServerWithLargeValues(t, 1500*time.Millisecond)
			var endFunctions []func()
			for {
				end, closeConnection, err := server.stallResponse(t, test.method, test.request)
				if err != nil {
					require.Equal(t, codes.ResourceExhausted, grpcstatus.Code(err), "%v", err)
					break
				}
				if test.closesConnections {
					end = closeConnection
				}
				endFunctions = append(endFunctions, end)
				require.LessOrEqual(t, len(endFunctions), test.maxCount)
			}
			require.NotEmpty(t, endFunctions)
			_, err := server.client.Get(server.ctx, "key", clientv3.WithPrefix(), clientv3.WithKeysOnly())
			require.NoError(t, err, "a small response needs no reservation")
			for _, end := range endFunctions {
				end()
			}
			server.waitUntilRangeSucceeds(t, test.limit)
		})
	}
}

func TestRangeAtAppliedRevisionStillNeedsQuorum(t *testing.T) {
	server := startServerWithLargeValues(t, 100*time.Millisecond)
	request := newLimitedRange(sharedKeyCount)
	request.Revision = 2
	response, err := server.kv.Range(server.ctx, request)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
	require.EqualValues(t, storedKeyCount+1, response.Header.Revision)

	server.removeLeader()
	_, err = server.kv.Range(server.ctx, request)
	require.ErrorContains(t, err, "request timed out")
}
