package client_test

import (
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/localcluster/clustertest"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// corruptBlockServer sends a truncated block on every stream. On stream number validStream, a valid block precedes it.
type corruptBlockServer struct {
	historypb.UnimplementedHistoryServer
	validStream int32
	streamCount atomic.Int32
}

func (s *corruptBlockServer) WatchBatches(stream historypb.History_WatchBatchesServer) error {
	if _, err := stream.Recv(); err != nil {
		return err
	}
	// A response without blocks confirms the creation. The test detects a response that was not sent.
	sendBlocks := func(blocks ...[]byte) {
		attributes, _ := proto.Marshal(&pb.WatchResponse{Header: &pb.ResponseHeader{Revision: 2}, Created: len(blocks) == 0})
		_ = stream.Send(&historypb.WatchBatchesResponse{WatchResponse: attributes, Blocks: blocks})
	}
	event := kv.Event{Current: kv.KeyValue{Key: []byte("key"), ModRevision: 2}}
	message := wire.AppendBlocks(nil, wire.AppendEvent(nil, &event, false), wire.LZ4Blocks)
	envelope := &historypb.WatchBatchesResponse{}
	if err := proto.Unmarshal(message, envelope); err != nil {
		return err
	}
	block := envelope.Blocks[0]
	sendBlocks()
	if s.streamCount.Add(1) == s.validStream {
		sendBlocks(block)
	}
	sendBlocks(block[:len(block)-1])
	<-stream.Context().Done()
	return nil
}

func TestBatchWatcherEndsAfterRepeatedlyUndecodableBlocks(t *testing.T) {
	for name, test := range map[string]struct {
		validStream, expectedStreamCount int32
		expectedEventCount               int
	}{
		"no valid block":                         {0, 5, 0},
		"a valid block resets the attempt count": {5, 9, 1},
	} {
		t.Run(name, func(t *testing.T) {
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			server, service := grpc.NewServer(), &corruptBlockServer{validStream: test.validStream}
			historypb.RegisterHistoryServer(server, service)
			go func() { _ = server.Serve(listener) }()
			defer server.Stop()
			etcdClient, err := clientv3.New(clientv3.Config{Endpoints: []string{listener.Addr().String()}})
			require.NoError(t, err)
			t.Cleanup(func() { _ = etcdClient.Close() })

			responses := openBatchWatcher(t, etcdClient).Watch(clustertest.NewContext(t), "key", clientv3.WithRev(2))
			receiveEvents(t, responses, test.expectedEventCount)
			lastResponse := <-responses
			require.ErrorIs(t, lastResponse.Err(), client.ErrUndecodable)
			require.ErrorIs(t, lastResponse.Err(), wire.ErrMalformed)
			_, isOpen := <-responses
			require.False(t, isOpen)
			require.Equal(t, test.expectedStreamCount, service.streamCount.Load())
		})
	}
}
