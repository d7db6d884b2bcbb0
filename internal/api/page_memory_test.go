package api_test

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/api"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// gatedSource counts the reads of a hub, and delays them until gate is closed.
type gatedSource struct {
	watch.Source
	gate      chan struct{}
	readCount atomic.Int64
}

func (s *gatedSource) AcquireWatchView() (storage.View, kv.Revision) {
	if s.gate != nil {
		<-s.gate
		s.readCount.Add(1)
	}
	return s.Source.AcquireWatchView()
}

func TestReadsOfHistoryWaitForUnreadPages(t *testing.T) {
	const callCount, valueBytes = 100, 1 << 20
	selection := &deltapb.Selection{Ranges: []*deltapb.KeyRange{{Start: []byte("key"), End: []byte("kez")}}}
	for method, newRequest := range map[string]func(index int) any{
		deltapb.Delta_ReadEvents_FullMethodName: func(int) any {
			return &deltapb.ReadEventsRequest{Selection: selection, MinRevision: 2, MaxRevision: 2}
		},
		deltapb.Delta_Subscribe_FullMethodName: func(int) any { return &deltapb.SubscribeRequest{StartRevision: 2, Selection: selection} },
		pb.Watch_Watch_FullMethodName: func(index int) any {
			// Watchers of distinct ranges share no read.
			create := &pb.WatchCreateRequest{Key: []byte("key"), RangeEnd: fmt.Append(nil, "kez", index), StartRevision: 2}
			return &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: create}}
		},
	} {
		t.Run(method, func(t *testing.T) {
			server := startTestServer(t, api.Config{Memory: membudget.MinBudget, StallTimeout: time.Hour})
			_, err := server.kv.Put(server.ctx, &pb.PutRequest{Key: []byte("key"), Value: newIncompressibleValue(valueBytes)})
			require.NoError(t, err)
			source := &gatedSource{Source: server.backend.store}
			server.backend.hub = watch.NewHub(watch.Config{ReplayConcurrency: 2})
			server.backend.hub.SetSource(source)
			source.gate = make(chan struct{})
			openGate := sync.OnceFunc(func() { close(source.gate) })
			defer openGate()

			connection := server.dialWithSmallWindow(t)
			var streams []grpc.ClientStream
			for index := range callCount {
				stream, err := connection.NewStream(server.ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, grpc.ForceCodecV2(wire.Codec{}))
				require.NoError(t, err)
				require.NoError(t, stream.SendMsg(newRequest(index)))
				if method == deltapb.Delta_ReadEvents_FullMethodName {
					require.NoError(t, stream.CloseSend())
				}
				streams = append(streams, stream)
			}
			time.Sleep(observationPeriod) // The calls start while nothing is unread.
			openGate()
			// Three shares of unread messages hold 6 pages, and each of the 2 slots can add one.
			require.Never(t, func() bool { return source.readCount.Load() > 12 }, observationPeriod, time.Millisecond)

			var readers errgroup.Group
			for _, stream := range streams {
				readers.Go(func() (err error) {
					for response := (mem.BufferSlice{}); err == nil && response.Len() < valueBytes; {
						err = stream.RecvMsg(&response)
					}
					return err
				})
			}
			require.NoError(t, readers.Wait())
		})
	}
}

func newIncompressibleValue(sizeBytes int) []byte {
	value := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(value)
	return value
}
