package load

import (
	"context"

	"google.golang.org/grpc"

	"github.com/voskar-cloud/revstore/internal/bench/target"
)

// batchWindowBytes bounds the backlog of a subscriber in this process. gRPC's adaptive window grows to 16 MiB under load.
const batchWindowBytes = 1 << 20

// followBatches follows the stream through the public client's WatchBatches decoder.
func (w *watcher) followBatches(ctx context.Context) error {
	connection, err := target.NewClient(w.route.WatchEndpoints, w.route.WatchTLS, withByteCounter(&w.receivedBytes),
		grpc.WithStaticStreamWindowSize(batchWindowBytes), grpc.WithStaticConnWindowSize(batchWindowBytes))
	if err != nil {
		return err
	}
	defer connection.Close()
	source := connection.NewBatchWatcher()
	return w.followClient(ctx, source, source.ReleaseResponse)
}
