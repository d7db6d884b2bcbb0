package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// maxUnreleasedResponses is the number of recent responses whose memory ReleaseResponse can still reuse.
const maxUnreleasedResponses = 16

// BatchWatcher is a clientv3.Watcher that receives its events in compressed blocks, through the WatchBatches call.
// It has the options, responses and guarantees of clientv3's watcher, and resumes on another member in the same way.
// It suits subscribers of busy ranges: it takes half the bandwidth or less, and adds up to 20 ms of latency.
//
// The events of one response share memory, so copy a key or value that must outlive the others.
type BatchWatcher struct {
	clientv3.Watcher

	mutex sync.Mutex
	// usesRelease is set by the first ReleaseResponse. Until then, unreleased would only retain garbage.
	usesRelease bool
	unreleased  []decodedResponse
}

type decodedResponse struct {
	firstEvent *mvccpb.Event
	decoder    *wire.BatchDecoder
}

var decoders = sync.Pool{New: func() any { return &wire.BatchDecoder{} }}

// NewBatchWatcher returns a watcher that the caller must close. To use it for every watch of the client, assign it
// to c.Watcher.
func (c *Client) NewBatchWatcher() *BatchWatcher {
	watcher := &BatchWatcher{}
	watcher.Watcher = clientv3.NewWatchFromWatchClient(batchWatchClient{history: c.history, watcher: watcher}, c.Client)
	return watcher
}

// ReleaseResponse lets later responses reuse the memory of response. Its events, with their keys and values, must
// not be used afterwards, and it must not be released again. The call is optional; it saves the allocation and
// collection of every byte received.
func (w *BatchWatcher) ReleaseResponse(response clientv3.WatchResponse) {
	if len(response.Events) == 0 {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.usesRelease = true
	index := slices.IndexFunc(w.unreleased, func(decoded decodedResponse) bool { return decoded.firstEvent == response.Events[0] })
	if index >= 0 {
		decoders.Put(w.unreleased[index].decoder)
		w.unreleased = slices.Delete(w.unreleased, index, index+1)
	}
}

func (w *BatchWatcher) decodeResponse(message []byte, response *etcdserverpb.WatchResponse) error {
	decoder := decoders.Get().(*wire.BatchDecoder)
	if err := decoder.DecodeBatch(message, maxResponseBytes, response); err != nil || len(response.Events) == 0 {
		decoders.Put(decoder)
		return err
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.unreleased) == maxUnreleasedResponses {
		w.unreleased = slices.Delete(w.unreleased, 0, 1)
	}
	if w.usesRelease {
		w.unreleased = append(w.unreleased, decodedResponse{firstEvent: response.Events[0], decoder: decoder})
	}
	return nil
}

// batchWatchClient presents WatchBatches as etcd's Watch, so that clientv3 multiplexes and resumes the watches.
type batchWatchClient struct {
	history historypb.HistoryClient
	watcher *BatchWatcher
}

func (c batchWatchClient) Watch(ctx context.Context, options ...grpc.CallOption) (etcdserverpb.Watch_WatchClient, error) {
	codec := grpc.ForceCodecV2(batchCodec{watcher: c.watcher})
	stream, err := c.history.WatchBatches(ctx, append([]grpc.CallOption{codec}, options...)...)
	if err != nil {
		return nil, err
	}
	return &grpc.GenericClientStream[etcdserverpb.WatchRequest, etcdserverpb.WatchResponse]{ClientStream: stream}, nil
}

// batchCodec translates between etcd's watch messages and those of WatchBatches.
type batchCodec struct {
	wire.Codec
	watcher *BatchWatcher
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

func (c batchCodec) Unmarshal(data mem.BufferSlice, message any) error {
	response, isResponse := message.(*etcdserverpb.WatchResponse)
	if !isResponse {
		return fmt.Errorf("decode watch batch: type %T, expected %T", message, response)
	}
	buffer, length := messageBuffers.Get().(*[]byte), data.Len()
	defer messageBuffers.Put(buffer)
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	data.CopyTo(*buffer)
	return c.watcher.decodeResponse(*buffer, response)
}

// messageBuffers replaces gRPC's pool, which clears 1 MiB for every message above 32 KiB.
var messageBuffers = sync.Pool{New: func() any { return new([]byte) }}
