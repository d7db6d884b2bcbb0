package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// NewBatchWatcher returns a watcher that receives its events in compressed blocks, through the WatchBatches call.
// It has the options, responses and guarantees of clientv3's watcher, and resumes on another member in the same way.
// It suits subscribers of busy ranges: it takes less bandwidth and processor time, and adds up to 10 ms of latency.
//
// The events of one response share memory, so copy a key or value that must outlive the others. The caller must
// close the watcher. To use it for every watch of the client, assign it to c.Watcher.
func (c *Client) NewBatchWatcher() clientv3.Watcher {
	return clientv3.NewWatchFromWatchClient(batchWatchClient{history: c.history}, c.Client)
}

// batchWatchClient presents WatchBatches as etcd's Watch, so that clientv3 multiplexes and resumes the watches.
type batchWatchClient struct {
	history historypb.HistoryClient
}

func (c batchWatchClient) Watch(ctx context.Context, options ...grpc.CallOption) (etcdserverpb.Watch_WatchClient, error) {
	stream, err := c.history.WatchBatches(ctx, append([]grpc.CallOption{grpc.ForceCodecV2(batchCodec{})}, options...)...)
	if err != nil {
		return nil, err
	}
	return &grpc.GenericClientStream[etcdserverpb.WatchRequest, etcdserverpb.WatchResponse]{ClientStream: stream}, nil
}

// batchCodec translates between etcd's watch messages and those of WatchBatches.
type batchCodec struct {
	wire.Codec
}

func (c batchCodec) Marshal(message any) (mem.BufferSlice, error) {
	request, isRequest := message.(*etcdserverpb.WatchRequest)
	if !isRequest {
		return nil, fmt.Errorf("encode watch batch request: type %T, expected %T", message, request)
	}
	serialized, err := proto.Marshal(request)
	if err != nil {
		return nil, fmt.Errorf("encode watch batch request: %w", err)
	}
	return c.Codec.Marshal(&historypb.WatchBatchesRequest{WatchRequest: serialized})
}

func (batchCodec) Unmarshal(data mem.BufferSlice, message any) error {
	response, isResponse := message.(*etcdserverpb.WatchResponse)
	if !isResponse {
		return fmt.Errorf("decode watch batch: type %T, expected %T", message, response)
	}
	buffer, length := messageBuffers.Get().(*[]byte), data.Len()
	defer messageBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	data.CopyTo(*buffer)
	return wire.DecodeBatch(*buffer, maxResponseBytes, response)
}

// messageBuffers replaces gRPC's pool, which clears 1 MiB for every message above 32 KiB.
var messageBuffers = sync.Pool{New: func() any { return new([]byte) }}
