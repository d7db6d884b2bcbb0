package client

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/rpcmeta"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// maxDecodeAttempts is the number of streams on which a watch tries to decode its next events. The connection's
// balancer selects the member for each stream.
const maxDecodeAttempts = 5

// batchWatchClient presents WatchBatches as etcd's Watch, so that clientv3 creates and resumes one watch on it.
type batchWatchClient struct {
	watcher *BatchWatcher
	// undelivered has an element from the start of a receive until the application has taken its events.
	undelivered chan struct{}
	// decodeErrors holds the failures since the last decoded event. clientv3 receives on one stream at a time.
	decodeErrors []error
}

func (c *batchWatchClient) Watch(ctx context.Context, options ...grpc.CallOption) (etcdserverpb.Watch_WatchClient, error) {
	codec := grpc.ForceCodecV2(batchCodec{client: c})
	ctx = metadata.AppendToOutgoingContext(ctx, rpcmeta.AcceptsZstdKey, "true", rpcmeta.AcceptsLZ4Key, "true")
	stream, err := c.watcher.client.history.WatchBatches(ctx, append([]grpc.CallOption{codec}, options...)...)
	if err != nil {
		return nil, err
	}
	return &batchStream{
		BidiStreamingClient: &grpc.GenericClientStream[etcdserverpb.WatchRequest, etcdserverpb.WatchResponse]{ClientStream: stream},
		done:                ctx.Done(),
		client:              c,
	}, nil
}

// batchStream receives no faster than the application does. clientv3 would buffer decoded events without bound, and
// the cost of the growing heap would keep a subscriber behind once it is late.
type batchStream struct {
	grpc.BidiStreamingClient[etcdserverpb.WatchRequest, etcdserverpb.WatchResponse]
	done   <-chan struct{}
	client *batchWatchClient
}

func (s *batchStream) Recv() (*etcdserverpb.WatchResponse, error) {
	select {
	case s.client.undelivered <- struct{}{}:
	case <-s.done:
		return nil, context.Canceled
	}
	response, err := s.BidiStreamingClient.Recv()
	if len(response.GetEvents()) == 0 {
		<-s.client.undelivered
	}
	// gRPC reports a codec's error as Internal, after which clientv3 resumes without limit.
	if decodeErrors := s.client.decodeErrors; len(decodeErrors) >= maxDecodeAttempts {
		return nil, fmt.Errorf("%w in %d attempts: %w", ErrUndecodable, len(decodeErrors), decodeErrors[0])
	}
	return response, err
}

// batchCodec translates between etcd's watch messages and those of WatchBatches.
type batchCodec struct {
	wire.Codec
	client *batchWatchClient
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
	if err := c.client.watcher.decodeResponse(*buffer, response); err != nil {
		c.client.decodeErrors = append(c.client.decodeErrors, err)
		return err
	}
	if len(response.Events) > 0 {
		c.client.decodeErrors = nil
	}
	return nil
}

// messageBuffers replaces gRPC's pool, which clears 1 MiB for every message above 32 KiB.
var messageBuffers = sync.Pool{New: func() any { return new([]byte) }}
