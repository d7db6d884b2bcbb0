package mvcc_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

// generateCommands applies and returns commands that often write the same keys, so that many predictions are outdated.
func generateCommands(f *fixture, commandCount int) (commands [][]byte) {
	const keyCount = 400
	random := rand.New(rand.NewPCG(1, 2))
	addCommand := func(command []byte) {
		if command != nil {
			f.applyBatch(command)
			commands = append(commands, command)
		}
	}
	addCommand(mvcc.EncodeClusterVersion(clusterversion.V3))
	addCommand(mvcc.EncodePolicy(mvcc.Policy{Retention: time.Hour}))
	for range commandCount {
		index := random.IntN(keyCount)
		key := fmt.Sprintf("key-%03d", index)
		current, err := f.engine.Get([]byte(key), f.GetRevision(), false)
		require.NoError(f.t, err)
		value := string(keyspace.AppendBody(nil, uint64(index), current.Version))
		switch kind := random.IntN(1000); {
		case kind < 2:
			_, command, err := f.PlanRestore(newRestore(1+random.Int64N(int64(f.GetRevision()))), mvcc.NewUnsharedBudget())
			require.NoError(f.t, err)
			addCommand(command)
		case kind < 4:
			addCommand(encodeOperations(f.t, newDelete(key, fmt.Sprintf("key-%03d", index+100))))
		case kind < 6:
			addCommand(mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: 1}))
		case kind < 30:
			addCommand(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 1, TTL: 60}))
		case kind < 80:
			addCommand(encodeOperations(f.t, newDelete(key, "")))
		case kind < 130:
			addCommand(encodeOperations(f.t, wrapPut(&pb.PutRequest{Key: []byte(key), IgnoreValue: true})))
		case kind < 350:
			addCommand(encodeOperations(f.t, newLeasedPut(key, value, 1)))
		default:
			command := f.encodeWriteTxn(newCompareAndSwap(key, value, int64(current.ModRevision)))
			addCommand(command)
			if kind < 400 {
				addCommand(command) // Its comparison now fails.
			}
		}
	}
	return commands
}

// prepareConcurrently passes commands to apply in batches of batchSize, while other goroutines prepare the next ones.
func prepareConcurrently(store *mvcc.Store, commands [][]byte, batchSize int, apply func(mvcc.Batch)) {
	chunks := slices.Collect(slices.Chunk(commands, batchSize))
	var outputs [4]chan mvcc.Batch
	for worker := range outputs {
		outputs[worker] = make(chan mvcc.Batch, 1)
		go func() {
			for index := worker; index < len(chunks); index += len(outputs) {
				outputs[worker] <- mvcc.Batch{Commands: chunks[index], Prepared: store.PrepareCommands(chunks[index], 400<<10)}
			}
		}()
	}
	for index := range chunks {
		apply(<-outputs[index%len(outputs)])
	}
}

func TestParallelPrefetchChangesNeitherStateNorFiles(t *testing.T) {
	reference := newFixture(t)
	commands := generateCommands(reference, 6000)
	listFiles := func(batchSize int, isPrepared, acceptsDeltas bool) []storage.SnapshotFile {
		engine, err := segment.Options{FileBytes: 64 << 10, StepBytes: 64 << 10}.Open(vfs.OS{}, t.TempDir())
		require.NoError(t, err)
		defer engine.Close()
		f := newFixtureOn(t, engine)
		defer f.Close()
		f.acceptsDeltas = acceptsDeltas
		if isPrepared {
			prepareConcurrently(f.Store, commands, batchSize, func(batch mvcc.Batch) {
				batch.UnixNanos = startTime.UnixNano()
				first, second := batch, batch
				first.Commands, second.Commands = batch.Commands[:1], batch.Commands[1:]
				_, err := f.Apply([]mvcc.Batch{first, second})
				require.NoError(t, err)
			})
		} else {
			for batch := range slices.Chunk(commands, batchSize) {
				f.applyBatch(batch...)
			}
		}
		require.Equal(t, reference.GetHash(), f.GetHash())
		require.Equal(t, acceptsDeltas, f.GetOmittedValueCount() > 1000)
		for changeIndex, change := range f.changes {
			for index := range change.Events {
				event, complete := &change.Events[index], reference.changes[changeIndex].Events[index]
				if acceptsDeltas && event.OmitsValues() {
					event.Current.Value, event.Previous.Value = complete.Current.Value, complete.Previous.Value
				}
			}
		}
		require.Equal(t, reference.changes, f.changes)
		require.Equal(t, reference.readAll(0), f.readAll(0))
		require.NoError(t, engine.Checkpoint([]byte{0})())
		snapshot, err := engine.AcquireSnapshot()
		require.NoError(t, err)
		defer snapshot.Release()
		return snapshot.ListFiles()
	}
	expected := listFiles(1, false, false)
	require.Equal(t, expected, listFiles(200, false, false))
	require.Equal(t, expected, listFiles(1, false, true))
	require.Equal(t, expected, listFiles(10, true, true))
	require.Equal(t, expected, listFiles(10, true, false))
	require.Equal(t, expected, listFiles(200, true, false), "batches beyond the limits of PrepareCommands")
}
