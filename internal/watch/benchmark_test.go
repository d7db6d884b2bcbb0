package watch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// BenchmarkLiveEvents publishes updates of one of 60 watched resources, and polls its prev_kv watcher. An operation is
// one event. publish-ns/op is the part that the apply goroutine spends.
func BenchmarkLiveEvents(b *testing.B) {
	b.Run("lease", func(b *testing.B) { measureLiveEvents(b, 573, make([]byte, 24)) })
	b.Run("encrypted-pod", func(b *testing.B) { measureLiveEvents(b, 10_000, nil) })
}

func measureLiveEvents(b *testing.B, valueBytes int, valueDelta []byte) {
	const batchSize, resourceCount = 200, 60
	store := newTestStore(b, watch.Config{})
	stream := store.openStream(watch.StreamOptions{})
	for index := range resourceCount {
		prefix := fmt.Sprintf("/registry/resource-%d", index)
		stream.createWatcher(&pb.WatchCreateRequest{
			Key: []byte(prefix + "/"), RangeEnd: []byte(prefix + "0"), PrevKv: true,
		})
	}
	stream.pollAll()
	changes := make([]kv.Change, batchSize)
	for index := range changes {
		key := fmt.Appendf(nil, "/registry/resource-17/kube-node-lease/node-%07d", index)
		version := kv.KeyValue{Key: key, Value: make([]byte, valueBytes), CreateRevision: 1, ModRevision: 1, Version: 1}
		changes[index].Events = []kv.Event{{Current: version, Previous: version, Delta: valueDelta}}
	}
	var publishTime time.Duration
	b.ReportAllocs()
	b.ResetTimer()
	for revision := kv.InitialRevision; int(revision) <= b.N; {
		for index := range changes {
			revision++
			changes[index].Revision, changes[index].Events[0].Current.ModRevision = revision, revision
		}
		startTime := time.Now()
		store.hub.Publish(changes, revision, 0)
		publishTime += time.Since(startTime)
		for hasMore := true; hasMore; {
			var responses []wire.WatchResponse
			var err error
			responses, hasMore, err = stream.Poll()
			require.NoError(b, err)
			responses[0].Encode(wire.Origin{}).Free()
		}
	}
	b.ReportMetric(float64(publishTime)/float64(b.N), "publish-ns/op")
}
