package client

import (
	"context"
	"maps"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/internal/wire"
)

// maxUnreleasedResponses is the number of recent responses whose memory ReleaseResponse can still reuse.
const maxUnreleasedResponses = 16

// BatchWatcher is a clientv3.Watcher that receives its events in compressed blocks, through the WatchBatches call.
// It has the options, responses and guarantees of clientv3's watcher, and resumes on another member in the same way.
// It suits subscribers of busy ranges: it takes half the bandwidth or less, and adds up to 20 ms of latency.
//
// Each watch has its own stream, and decodes one response ahead of the application. The backlog of a slow application
// stays on the member.
//
// The events of one response share memory, so copy a key or value that must outlive the others.
type BatchWatcher struct {
	client *Client
	// lifetime ends with Close.
	lifetime    context.Context
	endLifetime context.CancelFunc

	mutex sync.Mutex
	// watches maps the clientv3 watcher of each open watch to the context of its stream.
	watches map[clientv3.Watcher]context.Context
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
	watcher := &BatchWatcher{client: c, watches: map[clientv3.Watcher]context.Context{}}
	watcher.lifetime, watcher.endLifetime = context.WithCancel(context.Background())
	return watcher
}

// Watch implements clientv3.Watcher.
func (w *BatchWatcher) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	ctx, cancel := context.WithCancel(ctx)
	stopCancellation := context.AfterFunc(w.lifetime, cancel)
	undelivered := make(chan struct{}, 1)
	watcher := clientv3.NewWatchFromWatchClient(&batchWatchClient{watcher: w, undelivered: undelivered}, w.client.Client)
	input, output := watcher.Watch(ctx, key, options...), make(chan clientv3.WatchResponse)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.watches[watcher] = ctx
	go func() {
		forwardResponses(ctx, input, output, undelivered)
		w.mutex.Lock()
		delete(w.watches, watcher)
		w.mutex.Unlock()
		close(output)
		stopCancellation()
		cancel()
		_ = watcher.Close() // Its error was the last response.
	}()
	return output
}

func forwardResponses(ctx context.Context, input clientv3.WatchChan, output chan<- clientv3.WatchResponse, undelivered <-chan struct{}) {
	for response := range input {
		select {
		case output <- response:
		case <-ctx.Done():
			return
		}
		if len(response.Events) > 0 {
			<-undelivered
		}
	}
}

// RequestProgress requests a progress response on every open watch.
func (w *BatchWatcher) RequestProgress(ctx context.Context) error {
	w.mutex.Lock()
	watches := maps.Clone(w.watches)
	w.mutex.Unlock()
	for watcher, watchContext := range watches {
		// clientv3 selects the stream by the metadata of the context, so ctx can only cancel the request.
		requestContext, cancel := context.WithCancel(watchContext)
		stopCancellation := context.AfterFunc(ctx, cancel)
		_ = watcher.RequestProgress(requestContext) // A watch that has failed reports that on its channel.
		stopCancellation()
		cancel()
	}
	return ctx.Err()
}

// Close ends every watch.
func (w *BatchWatcher) Close() error {
	w.endLifetime()
	return nil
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
