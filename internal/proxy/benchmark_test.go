package proxy

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"runtime/pprof"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/clock"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mirror"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/wire"
)

var objectCount = flag.Int("pipeline.objects", 200_000, "number of keys in BenchmarkPipeline")

var keyspace = dataset.Keyspace{Prefix: "/revbench/plain-2000000-100/", ResourceCount: 100}

// minUpdateDistance stands for the writes in flight, of which no two have the same key.
const minUpdateDistance = 500

// stormSource generates the objects and the updates of revbench's storm workload.
type stormSource struct {
	mirror.Source
	random                 *rand.Rand
	zipf                   *rand.Zipf
	revision               int64
	versions, modRevisions []int64
}

func newStormSource(objectCount int) *stormSource {
	random := rand.New(rand.NewPCG(1, 1))
	return &stormSource{
		random: random, zipf: rand.NewZipf(random, 1.1, 1, uint64(objectCount-1)), revision: int64(objectCount + 1),
		versions: slices.Repeat([]int64{1}, objectCount), modRevisions: make([]int64, objectCount),
	}
}

func (s *stormSource) buildVersion(index int) kv.KeyValue {
	key, version := keyspace.GetObjectKey(index), s.versions[index]
	trailer := dataset.Trailer{PreviousHash: dataset.MixHash(uint64(index), uint64(version))}
	value, _ := dataset.AppendTrailer(keyspace.AppendBody(nil, uint64(index), version), key, version, trailer)
	createRevision := kv.Revision(index + 2)
	return kv.KeyValue{
		Key: key, Value: value, Version: version, CreateRevision: createRevision,
		ModRevision: max(createRevision, kv.Revision(s.modRevisions[index])),
	}
}

func (s *stormSource) ScanRange(
	_ context.Context, request *pb.RangeRequest, visit func([]*mvccpb.KeyValue) error,
) (*pb.RangeResponse, error) {
	for resource := 0; resource < keyspace.ResourceCount && !request.CountOnly; resource++ {
		var versions []*mvccpb.KeyValue
		for index := resource; index < len(s.versions); index += keyspace.ResourceCount {
			version := s.buildVersion(index)
			revision := int64(version.CreateRevision)
			versions = append(versions, &mvccpb.KeyValue{
				Key: version.Key, Value: version.Value, Version: 1, CreateRevision: revision, ModRevision: revision,
			})
		}
		slices.SortFunc(versions, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
		for chunk := range slices.Chunk(versions, 1000) {
			err := visit(chunk)
			if err != nil {
				return nil, err
			}
		}
	}
	return &pb.RangeResponse{Count: int64(len(s.versions))}, nil
}

func (s *stormSource) encodeResponse(b *testing.B, eventCount int) []byte {
	var response deltapb.SubscribeResponse
	for len(response.Events) < eventCount {
		index := s.random.IntN(len(s.versions))
		if s.random.IntN(2) == 0 {
			index = int(s.zipf.Uint64())
		}
		if s.revision-s.modRevisions[index] < minUpdateDistance {
			continue
		}
		event := kv.Event{Previous: s.buildVersion(index)}
		s.revision++
		s.versions[index]++
		s.modRevisions[index] = s.revision
		event.Current = s.buildVersion(index)
		response.Events, response.Revision = append(response.Events, wire.EncodeDeltaEvent(&event, true)), s.revision
	}
	encoded, err := proto.Marshal(&response)
	require.NoError(b, err)
	return encoded
}

// openLoadedCache returns a cache that holds and watches every key of source, and is maintained until b ends.
func openLoadedCache(b *testing.B, source *stormSource) *mirror.Cache {
	config := mirror.Config{
		Source: source, FS: vfs.OS{}, Clock: clock.System{}, Directory: b.TempDir(), MaxDiskBytes: 1 << 40,
		Logger: slog.Default(),
	}
	cache, err := mirror.Open(config)
	require.NoError(b, err)
	keys := kv.ParseRange(keyspace.GetRange(dataset.AllResources))
	cache.Synchronize(keys)
	load := cache.PlanLoad()
	confirmation := &deltapb.SubscribeResponse{Revision: source.revision, SyncId: cache.StartSubscription(false).SyncId}
	require.NoError(b, cache.ApplyResponse(cache.PrepareResponse(confirmation)))
	require.NoError(b, load.Run(b.Context()))
	subscription, err := cache.GetHub().OpenSubscription(0, nil)
	require.NoError(b, err)
	subscription.SetSelection(wire.Selection{Keys: kv.RangeSet{keys}})
	var maintenance errgroup.Group
	maintenance.Go(func() error { return (&Proxy{config: config}).repeatStep(b.Context(), cache.Maintain) })
	b.Cleanup(func() {
		require.ErrorIs(b, maintenance.Wait(), context.Canceled)
		require.NoError(b, cache.Close())
	})
	return cache
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// pacedStream offers one response in each interval, and records how long after that each was applied.
type pacedStream struct {
	*mirror.Cache
	responses     [][]byte
	receivedCount int
	startTime     time.Time
	interval      time.Duration
	latencies     []time.Duration
}

func (s *pacedStream) getArrivalTime(index int) time.Time {
	return s.startTime.Add(time.Duration(index) * s.interval)
}

func (s *pacedStream) receiveResponse() (*deltapb.SubscribeResponse, error) {
	if s.receivedCount == len(s.responses) {
		return nil, io.EOF
	}
	time.Sleep(time.Until(s.getArrivalTime(s.receivedCount)))
	s.receivedCount++
	response := new(deltapb.SubscribeResponse)
	return response, proto.Unmarshal(s.responses[s.receivedCount-1], response)
}

func (s *pacedStream) ApplyResponse(response *mirror.PreparedResponse) error {
	err := s.Cache.ApplyResponse(response)
	s.latencies = append(s.latencies, time.Since(s.getArrivalTime(len(s.latencies))))
	return err
}

// BenchmarkPipeline applies responses to a copy of all keys. An operation is one event. The highest rate exceeds the
// capacity, which ns/op then shows. In a CPU profile, the measured work has the label "case".
func BenchmarkPipeline(b *testing.B) {
	// Across machines, that is the time between two log entries.
	const interval = 2 * time.Millisecond
	source := newStormSource(*objectCount)
	cache := openLoadedCache(b, source)
	for _, rate := range []int{8_000, 40_000, 80_000, 320_000} {
		for _, workerCount := range []int{1, mirror.MaxPreparedCount} {
			b.Run(fmt.Sprintf("rate=%d/workers=%d", rate, workerCount), func(b *testing.B) {
				stream, eventCount := &pacedStream{Cache: cache, interval: interval}, rate/int(time.Second/interval)
				for len(stream.responses)*eventCount < b.N {
					stream.responses = append(stream.responses, source.encodeResponse(b, eventCount))
				}
				measureStream(b, stream, workerCount)
			})
		}
	}
}

func measureStream(b *testing.B, stream *pacedStream, workerCount int) {
	startCPUTime := readCPUTime(b)
	b.ResetTimer()
	stream.startTime = time.Now()
	var group errgroup.Group
	pprof.Do(b.Context(), pprof.Labels("case", b.Name()), func(context.Context) {
		startPipeline(&group, workerCount, stream.receiveResponse, stream)
	})
	require.ErrorIs(b, group.Wait(), io.EOF)
	b.ReportMetric(float64(readCPUTime(b)-startCPUTime)/float64(b.N), "cpu-ns/op")
	slices.Sort(stream.latencies)
	for _, percent := range []int{50, 99} {
		latency := stream.latencies[len(stream.latencies)*percent/100]
		b.ReportMetric(latency.Seconds()*1000, fmt.Sprintf("p%d-ms", percent))
	}
}
