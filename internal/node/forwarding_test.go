package node

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/status"
)

type recordingForwarder struct {
	api.Forwarder
	request proto.Message
}

func (f *recordingForwarder) ForwardUnary(_ context.Context, _ string, request any, _ bool, _ int) (mem.BufferSlice, error) {
	f.request = request.(proto.Message)
	return nil, nil
}

func (f *recordingForwarder) ForwardRangeStream(request *pb.RangeRequest, _ status.ReadOrder, _ pb.KV_RangeStreamServer) error {
	f.request = request
	return nil
}

func TestReopenedMemberForwardsNoSerializableRead(t *testing.T) {
	listRequests := func(isSerializable bool) []proto.Message {
		read := &pb.RangeRequest{Key: []byte("key"), Serializable: isSerializable}
		operations := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: read}}}
		return []proto.Message{read, &pb.TxnRequest{Success: operations}, &pb.TxnRequest{Failure: operations}, &pb.TxnRequest{}, &pb.PutRequest{}}
	}
	n, upstream := &node{}, &recordingForwarder{}
	for instanceIndex := range 3 {
		forwarder, expectedRequests := n.wrapForwarder(upstream), listRequests(instanceIndex == 0)
		for index, request := range listRequests(true) {
			_, err := forwarder.ForwardUnary(t.Context(), "", request, true, 0)
			require.NoError(t, err)
			require.True(t, proto.Equal(expectedRequests[index], upstream.request), "instance %d forwarded %v", instanceIndex, upstream.request)
		}
		require.NoError(t, forwarder.ForwardRangeStream(listRequests(true)[0].(*pb.RangeRequest), status.ReadOrder{}, nil))
		require.True(t, proto.Equal(expectedRequests[0], upstream.request), "instance %d streamed %v", instanceIndex, upstream.request)
	}
}
