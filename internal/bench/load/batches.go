package load

import (
	"context"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/bench/target"
)

// batchWindowBytes bounds the backlog of a subscriber in this process. gRPC's adaptive window grows to 16 MiB under load.
const batchWindowBytes = 1 << 20

// followBatches is follow through the public client's WatchBatches decoder, whose cost and
// resumption on another endpoint are part of what it measures.
func (w *watcher) followBatches(ctx context.Context) error {
	config := &w.session.config
	connection, err := target.NewClient(config.WatchEndpoints, config.TLS, grpc.WithStaticStreamWindowSize(batchWindowBytes), grpc.WithStaticConnWindowSize(batchWindowBytes))
	if err != nil {
		return err
	}
	defer connection.Close()
	batchWatcher := connection.NewBatchWatcher()
	defer batchWatcher.Close()
	key, rangeEnd := w.session.keyspace.GetRange(w.record.Resource)
	options := []clientv3.OpOption{clientv3.WithRange(string(rangeEnd)), clientv3.WithRev(w.getPosition().revision + 1), clientv3.WithCreatedNotify()}
	if w.record.HasPrevious {
		options = append(options, clientv3.WithPrevKV())
	}
	for response := range batchWatcher.Watch(ctx, string(key), options...) {
		if err := w.handleBatch(&response); err != nil && ctx.Err() == nil {
			return fmt.Errorf("batch stream %d: %w", w.record.Index, err)
		}
		batchWatcher.ReleaseResponse(response)
	}
	if ctx.Err() == nil {
		return fmt.Errorf("batch stream %d was closed by the server", w.record.Index)
	}
	return nil
}

func (w *watcher) handleBatch(response *clientv3.WatchResponse) error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if response.Created {
		w.isCreated.Store(true)
	}
	w.beginResponse()
	defer w.endResponse()
	for _, received := range response.Events {
		w.scratch = convertEvent(received)
		if err := w.verifyEvent(&w.scratch); err != nil {
			return err
		}
	}
	return response.Err()
}
