package api_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/client"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/wire"
)

func TestLargeRevisionArrivesInOneResponse(t *testing.T) {
	const keyCount = 300
	server := startTestServer(t, api.Config{})
	random, values := rand.NewChaCha8([32]byte{}), make([][]byte, keyCount)
	for index := range values {
		// The sizes put the boundaries of parts at different offsets of gRPC's frames.
		values[index] = make([]byte, index*index)
		_, _ = random.Read(values[index])
		_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: fmt.Appendf(nil, "a%03d", index), Value: values[index]})
		require.NoError(t, err)
	}
	deletion, err := server.client.Delete(server.ctx, "a", clientv3.WithPrefix())
	require.NoError(t, err)

	batches := client.Wrap(server.client).NewBatchWatcher()
	defer batches.Close()
	options := []clientv3.OpOption{clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(deletion.Header.Revision)}
	for name, responses := range map[string]clientv3.WatchChan{
		"one message": server.client.Watch(server.ctx, "a", options...),
		"fragments":   server.client.Watch(server.ctx, "a", append(options, clientv3.WithFragment())...),
		"blocks":      batches.Watch(server.ctx, "a", options...),
	} {
		response := <-responses
		require.Len(t, response.Events, keyCount, name)
		for index, event := range response.Events {
			require.Equal(t, string(values[index]), string(event.PrevKv.Value), name)
		}
	}
}

func TestWatchBatchesRefusesAClientThatDoesNotAcceptZstandard(t *testing.T) {
	server := startTestServer(t, api.Config{})
	stream, err := historypb.NewHistoryClient(server.connection).WatchBatches(server.ctx)
	require.NoError(t, err)
	_, err = stream.Recv()
	require.ErrorContains(t, err, "FailedPrecondition")
	require.ErrorContains(t, err, wire.AcceptsZstdKey)
}
