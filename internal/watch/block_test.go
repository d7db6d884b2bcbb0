package watch_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func TestBlockOfManyWatchersIsSmaller(t *testing.T) {
	const eventCount = 100
	measureBlock := func(watcherCount int) (sizeBytes int) {
		store := newTestStore(t, watch.Config{})
		var stream *testStream
		for range watcherCount {
			stream = store.openStream(watch.StreamOptions{UsesBlocks: true})
			stream.SetBlockFormat(wire.LZ4Blocks)
			stream.createWatcher(&pb.WatchCreateRequest{Key: []byte("a")})
			stream.pollAll()
		}
		for index := range uint64(eventCount) {
			store.applyWrites(write{"a", string(dataset.Keyspace{ResourceCount: eventCount}.AppendBody(nil, index, 1))})
		}
		store.publishChanges()
		responses, _, err := stream.Poll()
		require.NoError(t, err)
		message, decoded := responses[0].EncodeBatch(wire.Origin{}).Materialize(), &pb.WatchResponse{}
		require.NoError(t, new(wire.BatchDecoder).DecodeBatch(message, wire.MaxBlockBytes, decoded))
		require.Len(t, decoded.Events, eventCount)
		return len(message)
	}
	require.Less(t, measureBlock(100), measureBlock(1)*9/10)
}
