package api_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/mem"
	grpcstatus "google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// recordingEtcd ends each stream after its first request.
type recordingEtcd struct {
	namedUpstream
	requests chan []byte
}

func (e recordingEtcd) ForwardStream(_ string, client grpc.ServerStream) error {
	var request mem.BufferSlice
	if err := client.RecvMsg(&request); err != nil {
		return err
	}
	e.requests <- request.Materialize()
	return e.newError()
}

// etcd 3.6 takes the last of two create_request fields, whereas the permission check sees them merged.
func TestEtcdReceivesWatchRequestAsItWasChecked(t *testing.T) {
	etcd := recordingEtcd{requests: make(chan []byte, 1)}
	s := startTestServer(t, api.Config{Etcd: etcd})
	s.backend.startMigration(t)
	sendRequest := func(encoded []byte) codes.Code {
		stream, err := pb.NewWatchClient(s.connection).Watch(s.ctx)
		require.NoError(t, err)
		request := &emptypb.Empty{}
		request.ProtoReflect().SetUnknown(encoded)
		require.NoError(t, stream.SendMsg(request))
		return grpcstatus.Code(getError(stream.Recv()))
	}
	encodeCreate := func(key, rangeEnd string) []byte {
		create := &pb.WatchCreateRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd)}
		encoded, err := proto.Marshal(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}})
		require.NoError(t, err)
		return encoded
	}
	unknownField := protofield.AppendInteger(nil, 99, 1)
	require.Equal(t, codes.Aborted, sendRequest(slices.Concat(encodeCreate("a", ""), encodeCreate("", "b"), unknownField)))
	require.Equal(t, encodeCreate("a", "b"), <-etcd.requests)
	require.Equal(t, codes.InvalidArgument, sendRequest(encodeCreate("a", "b")[:3]))
	require.Empty(t, etcd.requests)
}
