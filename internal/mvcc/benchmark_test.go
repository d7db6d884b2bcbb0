package mvcc_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/bench/dataset"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
	"github.com/voskar-cloud/revstore/internal/watch"
	"github.com/voskar-cloud/revstore/internal/wire"
)

// These benchmarks run the state machine on the production engine, with the storm's keys and values. Use -benchtime 1x.
// In a CPU profile, the measured sections have the label "benchmark".
var (
	objectCount    = flag.Int("mvcc.objects", 100_000, "number of objects in each benchmark, which also has half as many updates")
	storeDirectory = flag.String("mvcc.directory", "", "directory that keeps the benchmarks' store between runs")

	keyspace = dataset.Keyspace{Prefix: "/registry/", ResourceCount: 100}
)

// stormStore is a store at the checkpoint that holds the objects. Closing it discards all later writes.
type stormStore struct {
	*mvcc.Store
	b      *testing.B
	engine storage.Engine
	hub    *watch.Hub
}

func openStormStore(b *testing.B, directory string) *stormStore {
	engine, err := segment.Open(vfs.OS{}, directory)
	require.NoError(b, err)
	hub := watch.NewHub(watch.Config{})
	store, err := mvcc.Open(engine, engine.GetMetadata(), hub)
	require.NoError(b, err)
	hub.SetSource(store)
	s := &stormStore{Store: store, b: b, engine: engine, hub: hub}
	b.Cleanup(s.closeStore)
	if engine.GetMetadata() == nil {
		s.applyCommands(mvcc.EncodePolicy(mvcc.Policy{Retention: time.Hour}))
		var commands [][]byte
		for index := range *objectCount {
			commands = append(commands, s.encodeUpdate(index))
			if len(commands) == 1000 || index == *objectCount-1 {
				s.applyCommands(commands...)
				commands = commands[:0]
			}
		}
		s.writeStorm(*objectCount/2, 1)
		require.NoError(b, engine.Checkpoint(store.MarshalState())())
		for hasMore := true; hasMore; {
			hasMore, err = engine.Maintain()
			require.NoError(b, err)
		}
	}
	// This maps every page of the files, as in a member that has been running.
	_, err = store.HashKeys(0, mvcc.NewUnsharedBudget())
	require.NoError(b, err)
	return s
}

func getStoreDirectory(b *testing.B) string { return cmp.Or(*storeDirectory, b.TempDir()) }

func (s *stormStore) closeStore() {
	s.Close()
	require.NoError(s.b, s.engine.Close())
}

func (s *stormStore) applyCommands(commands ...[]byte) {
	if _, err := s.Apply([]mvcc.Batch{{Commands: commands}}); err != nil {
		s.b.Fatal(err)
	}
}

// encodeUpdate returns the command that writes the next version of an object.
func (s *stormStore) encodeUpdate(index int) []byte {
	key := keyspace.GetObjectKey(index)
	current, err := s.engine.Get(key, s.GetRevision(), false)
	require.NoError(s.b, err)
	version := current.Version + 1
	value, _ := dataset.AppendTrailer(keyspace.AppendBody(nil, uint64(index), version), key, version, dataset.Trailer{})
	request := newCompareAndSwap(string(key), string(value), int64(current.ModRevision))
	command, err := s.EncodeWriteTxn(request)
	require.NoError(s.b, err)
	return command
}

// writeStorm applies and returns updates, half of Zipf-distributed objects and half of uniform ones.
func (s *stormStore) writeStorm(writeCount int, seed uint64) [][]byte {
	random := rand.New(rand.NewPCG(seed, seed))
	// The offset of 100 flattens the head of the distribution, as the storm's limit of one write in flight per key does.
	zipf := rand.NewZipf(random, 1.1, 100, uint64(*objectCount-1))
	commands := make([][]byte, writeCount)
	for i := range commands {
		commands[i] = s.encodeUpdate([]int{int(zipf.Uint64()), random.IntN(*objectCount)}[i%2])
		s.applyCommands(commands[i])
	}
	return commands
}

func getCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureItems reports the cost of run, which processes itemCount keys.
func (s *stormStore) measureItems(itemCount int, run func()) {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	startTime, startCPUTime := time.Now(), getCPUTime()
	pprof.Do(s.b.Context(), pprof.Labels("benchmark", s.b.Name()), func(context.Context) { run() })
	elapsed, cpuTime := time.Since(startTime), getCPUTime()-startCPUTime
	runtime.ReadMemStats(&after)
	s.b.ReportMetric(0, "ns/op")
	s.b.ReportMetric(float64(elapsed)/float64(itemCount), "ns/key")
	s.b.ReportMetric(float64(cpuTime)/float64(itemCount), "cpu-ns/key")
	s.b.ReportMetric(float64(after.Mallocs-before.Mallocs)/float64(itemCount), "allocs/key")
	s.b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/float64(itemCount), "B/key")
	s.b.Logf("state hash %016x", s.GetHash())
}

// subscribeToResources adds a subscription, which is never polled, to each resource and to all of them.
func (s *stormStore) subscribeToResources(isHeld bool) {
	for resource := dataset.AllResources; resource < keyspace.ResourceCount; resource++ {
		subscription, err := s.hub.OpenSubscription(0, nil)
		require.NoError(s.b, err)
		selection := wire.Selection{Keys: kv.NewRangeSet(kv.ParseRange(keyspace.GetRange(resource)))}
		if isHeld {
			selection.HeldKeys = selection.Keys
		}
		subscription.SetSelection(selection)
	}
}

// BenchmarkApply updates keys that it has updated once since the store was opened. With "values" the watchers need
// both values of an event, and with "deltas" neither.
func BenchmarkApply(b *testing.B) {
	directory := getStoreDirectory(b)
	recorder := openStormStore(b, directory)
	earlierCommands, commands := recorder.writeStorm(100_000, 2), recorder.writeStorm(100_000, 2)
	expectedHash := recorder.GetHash()
	recorder.closeStore()
	for _, watchers := range []string{"values", "deltas"} {
		runVariant := func(name string, applyAll func(*stormStore)) {
			b.Run(watchers+"/"+name, func(b *testing.B) {
				s := openStormStore(b, directory)
				s.subscribeToResources(watchers == "deltas")
				s.applyInBatches(earlierCommands, 200)
				s.measureItems(len(commands), func() { applyAll(s) })
				require.Equal(b, expectedHash, s.GetHash())
			})
		}
		for _, batchSize := range []int{1, 3, 16, 200} {
			runVariant(fmt.Sprintf("batch=%d", batchSize), func(s *stormStore) { s.applyInBatches(commands, batchSize) })
		}
		runVariant("prepared", func(s *stormStore) {
			var serialTime time.Duration
			prepareConcurrently(s.Store, commands, 32, func(batch mvcc.Batch) {
				startTime := time.Now()
				_, err := s.Apply([]mvcc.Batch{batch})
				serialTime += time.Since(startTime)
				require.NoError(s.b, err)
			})
			s.b.ReportMetric(float64(serialTime)/float64(len(commands)), "serial-ns/key")
		})
	}
}

func (s *stormStore) applyInBatches(commands [][]byte, batchSize int) {
	for batch := range slices.Chunk(commands, batchSize) {
		s.applyCommands(batch...)
	}
}

func BenchmarkList(b *testing.B) {
	s := openStormStore(b, getStoreDirectory(b))
	request := &pb.RangeRequest{Revision: int64(s.GetRevision()), Limit: 500}
	request.Key, request.RangeEnd = keyspace.GetRange(dataset.AllResources)
	s.measureItems(*objectCount, func() {
		for hasMore := true; hasMore; {
			var encoder wire.RangeEncoder
			var lastKey []byte
			response, err := s.VisitRange(request, &byteBudget{mvcc.MaxResponseBytes}, func(version *kv.KeyValue) {
				lastKey = append(lastKey[:0], version.Key...)
				encoder.AddKey(version)
			})
			require.NoError(b, err)
			encoder.Reset()
			request.Key, hasMore = append(lastKey, 0), response.More
		}
	})
}

// BenchmarkLargeCommand measures the commands that stop other writes for the longest time.
func BenchmarkLargeCommand(b *testing.B) {
	directory := getStoreDirectory(b)
	start, end := keyspace.GetRange(dataset.AllResources)
	prepareRevocation := func(s *stormStore, getIndex func(int) int) ([]byte, int) {
		keyCount := *objectCount / 20
		s.applyCommands(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 1, TTL: 3600}))
		for i := range keyCount {
			s.applyCommands(encodeOperations(s.b, wrapPut(&pb.PutRequest{Key: keyspace.GetObjectKey(getIndex(i)), Lease: 1, IgnoreValue: true})))
		}
		return mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 1}), keyCount
	}
	// Each comparison after the first has another start key in the first resource, and all succeed.
	prepareComparisons := func(guardCount int, guard *pb.Compare) func(*stormStore) ([]byte, int) {
		request := &pb.TxnRequest{Success: []*pb.RequestOp{newPut("key", "value")}}
		guard.Key, guard.RangeEnd, guard.Result = start, end, pb.Compare_LESS
		for i := range guardCount {
			request.Compare = append(request.Compare, proto.CloneOf(guard))
			guard.Key = keyspace.GetObjectKey(i * keyspace.ResourceCount)
		}
		command, err := mvcc.EncodeTxn(request)
		require.NoError(b, err)
		return func(*stormStore) ([]byte, int) { return command, *objectCount }
	}
	modRevisionGuard := &pb.Compare{Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: math.MaxInt64}}
	versionGuard := &pb.Compare{Target: pb.Compare_VERSION, TargetUnion: &pb.Compare_Version{Version: math.MaxInt64}}
	valueGuard := &pb.Compare{Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte{0xff}}}
	for _, shape := range []struct {
		name    string
		prepare func(*stormStore) (command []byte, keyCount int)
	}{
		{"DeleteRange", func(s *stormStore) ([]byte, int) {
			return encodeOperations(s.b, newDelete(string(start), string(end))), *objectCount
		}},
		{"CompareModRevisions", prepareComparisons(1, modRevisionGuard)},
		{"CompareVersions", prepareComparisons(1, versionGuard)},
		{"CompareValues", prepareComparisons(1, valueGuard)},
		{"CompareModRevisions128Times", prepareComparisons(128, modRevisionGuard)},
		{"CompareVersions128Times", prepareComparisons(128, versionGuard)},
		{"CompareValues128Times", prepareComparisons(128, valueGuard)},
		{"CompareLargeValues", func(s *stormStore) ([]byte, int) {
			var guards []*pb.Compare
			for _, key := range []string{"a", "b"} {
				s.applyCommands(encodeOperations(s.b, newPut(key, strings.Repeat(key, 1_400_000))))
				guards = append(guards, &pb.Compare{Key: []byte(key), Target: pb.Compare_VALUE, Result: pb.Compare_GREATER})
			}
			nested := []*pb.RequestOp{wrapTxn(&pb.TxnRequest{Compare: slices.Repeat(guards, 64)})}
			return encodeOperations(s.b, slices.Repeat(nested, 128)...), 128 * 128
		}},
		{"RevokeConsecutiveKeys", func(s *stormStore) ([]byte, int) {
			// These are all objects of the first five resources.
			return prepareRevocation(s, func(i int) int { return i/5*keyspace.ResourceCount + i%5 })
		}},
		{"RevokeScatteredKeys", func(s *stormStore) ([]byte, int) {
			return prepareRevocation(s, func(i int) int { return i * 19 })
		}},
		{"Restore", func(s *stormStore) ([]byte, int) {
			revision, keyCount := s.GetRevision(), *objectCount/200
			for i := range keyCount {
				s.applyCommands(s.encodeUpdate(i * keyspace.ResourceCount))
			}
			request := &historypb.RestoreRequest{Source: &historypb.RestoreRequest_Revision{Revision: int64(revision)}}
			request.Key, request.RangeEnd = keyspace.GetRange(0)
			_, command, err := s.PlanRestore(request, mvcc.NewUnsharedBudget())
			require.NoError(s.b, err)
			return command, keyCount
		}},
	} {
		b.Run(shape.name, func(b *testing.B) {
			s := openStormStore(b, directory)
			command, keyCount := shape.prepare(s)
			s.measureItems(keyCount, func() { s.applyCommands(command) })
		})
	}
}
