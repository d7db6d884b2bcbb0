package mvcc_test

import (
	"fmt"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"pgregory.net/rapid"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/auth"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// drawCommand returns a command of any kind, or nil. Restores are planned on f.
func drawCommand(t *rapid.T, f *fixture) []byte {
	key := rapid.StringMatching("[a-e]").Draw(t, "key")
	revision := rapid.Int64Range(1, int64(f.GetRevision())+1).Draw(t, "revision")
	lease := rapid.Int64Range(0, 3).Draw(t, "lease")
	switch rapid.IntRange(0, 13).Draw(t, "kind") {
	case 0:
		return encodeOperations(t, newDelete(key, "d"))
	case 1:
		return encodeOperations(t, newPut(key, "read"), newGet(key, revision))
	case 2:
		return mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: lease, TTL: revision})
	case 3:
		return mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: lease})
	case 4:
		return mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: lease})
	case 5:
		return encodeCompact(revision)
	case 6:
		return mvcc.EncodePolicy(mvcc.Policy{Retention: time.Duration(lease) * 5 * time.Second})
	case 7:
		return mvcc.EncodePurge(&historypb.PurgeRequest{Revision: revision})
	case 8:
		_, command, _ := f.PlanRestore(newRestore(revision), mvcc.NewUnsharedBudget())
		return command
	case 9:
		return mvcc.EncodeAlarm(&pb.AlarmRequest{Action: pb.AlarmRequest_AlarmAction(lease), Alarm: pb.AlarmType_CORRUPT})
	case 10:
		version := rapid.IntRange(0, int(clusterversion.Max)).Draw(t, "version")
		return mvcc.EncodeClusterVersion(clusterversion.Version(version))
	case 11:
		return f.BuildCommitNotice()
	default:
		return encodeOperations(t, newLeasedPut(key, strconv.FormatInt(revision, 10), lease))
	}
}

func TestStateIsIndependentOfGroupingResultsAndRestarts(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		proposer, follower := newFixture(t), newFixture(t)
		var pending []mvcc.Batch
		for range rapid.IntRange(1, 100).Draw(r, "batchCount") {
			var commands [][]byte
			for range rapid.IntRange(0, 4).Draw(r, "commandCount") {
				if command := drawCommand(r, proposer); command != nil {
					caller := auth.Identity{User: rapid.StringMatching("u?").Draw(r, "user")}
					commands = append(commands, proposer.AddHeader(command, caller))
				}
			}
			proposer.elapsed += time.Duration(rapid.IntRange(0, 1500).Draw(r, "milliseconds")) * time.Millisecond
			proposer.applyBatch(commands...)
			pending = append(pending, mvcc.Batch{
				Index: proposer.index, UnixNanos: startTime.Add(proposer.elapsed).UnixNano(),
				Elapsed: proposer.elapsed, Commands: commands,
			})
			if rapid.Bool().Draw(r, "isDeferred") {
				continue
			}
			_, err := follower.Apply(pending)
			require.NoError(r, err)
			pending = nil
			require.NoError(r, follower.Reset(follower.engine, follower.MarshalState()))
			require.Equal(r, proposer.MarshalState(), follower.MarshalState())
			require.Equal(r, proposer.changes, follower.changes)
		}
	})
}

func TestHashCoversKeysValuesAndLeases(t *testing.T) {
	hashes := map[uint64]bool{}
	commands := [][]byte{
		encodeOperations(t, newPut("a", "1")), encodeOperations(t, newPut("a", "2")), encodeOperations(t, newPut("b", "1")),
		mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 1, TTL: 5}), mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 1, TTL: 6}),
	}
	for _, command := range commands {
		f := newFixture(t)
		f.execute(command)
		f.write(newPut("common", ""))
		hashes[f.GetHash()] = true
	}
	require.Len(t, hashes, len(commands))
}

func TestReadsAreConsistentDuringApplyResetAndClose(t *testing.T) {
	f := newFixture(t)
	f.execute(mvcc.EncodePolicy(mvcc.Policy{}))
	f.write(newPut("a", "2"), newPut("b", "2"))
	var readers sync.WaitGroup
	for range 2 {
		readers.Go(func() {
			for {
				response, err := f.readRange(0)
				if err != nil {
					assert.ErrorIs(t, err, rpctypes.ErrGRPCStopped)
					return
				}
				value := strconv.FormatInt(response.Header.Revision, 10)
				assert.Equal(t, []string{"a=" + value, "b=" + value}, formatPairs(response))
			}
		})
	}
	for range 500 {
		value := fmt.Sprint(f.GetRevision() + 1)
		f.execute(encodeCompact(f.write(newPut("a", value), newPut("b", value))))
		require.NoError(t, f.Reset(f.engine, f.MarshalState()))
	}
	f.Close()
	readers.Wait()
}

func TestUnknownFormatsAreRefused(t *testing.T) {
	f := newFixture(t)
	state := f.MarshalState()
	require.ErrorIs(t, f.Reset(f.engine, state[:len(state)-1]), storage.ErrCorrupt)
	state[0] = byte(clusterversion.Max + 1)
	require.ErrorIs(t, f.Reset(f.engine, state), storage.ErrUnknownFormat)
	_, err := f.Apply([]mvcc.Batch{{Commands: [][]byte{{0xff}}}})
	require.ErrorContains(t, err, "unknown kind")
}

func FuzzState(f *testing.F) {
	seed := newFixture(f)
	seed.grantLease(1, 5)
	f.Add(seed.MarshalState())
	seed.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
	seed.grantLease(2, 5)
	f.Add(seed.MarshalState())
	seed.execute(mvcc.EncodeClusterVersion(clusterversion.Max))
	f.Add(seed.MarshalState())
	f.Fuzz(func(t *testing.T, state []byte) {
		store := newFixture(t)
		if store.Reset(store.engine, state) == nil {
			require.NoError(t, store.Reset(store.engine, store.MarshalState()))
		}
	})
}

func FuzzCommand(f *testing.F) {
	f.Add(encodeOperations(f, newDelete("b", "c"), wrapTxn(newCompareAndSwap("a", "2", 2))))
	f.Add(mvcc.EncodePolicy(mvcc.Policy{Retention: 1, QuotaBytes: 2}))
	f.Add([]byte{0x1c, 1 << 3, 2, 2 << 3, 1})
	f.Add(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: 1}))
	f.Fuzz(func(t *testing.T, command []byte) {
		store := newFixture(t)
		revision := kv.Revision(store.write(newPut("a", "1"), newPut("b", "1")))
		if _, err := store.Apply([]mvcc.Batch{{Commands: [][]byte{command}, NeedsResults: true}}); err == nil {
			require.Contains(t, []kv.Revision{revision, revision + 1}, store.GetRevision())
		}
	})
}

// constantEngine stores nothing and holds one version of every key, so that a benchmark measures only mvcc.
type constantEngine struct {
	storage.Engine
	value []byte
}

func (e constantEngine) Get(key []byte, _ kv.Revision, _ bool) (kv.KeyValue, error) {
	return kv.KeyValue{Key: key, Value: e.value, CreateRevision: 1, ModRevision: 1, Version: 1}, nil
}
func (constantEngine) BeginRevision(kv.RevisionHeader) error { return nil }
func (constantEngine) Append(*kv.Event) error                { return nil }

func BenchmarkCompareAndSwap(b *testing.B) {
	const commandCount = 32
	value := strings.Repeat("v", 2048)
	var commands [][]byte
	for i := range commandCount {
		command, err := mvcc.EncodeTxn(newCompareAndSwap(fmt.Sprintf("/registry/pods/default/web-%d", i), value, 1))
		require.NoError(b, err)
		commands = append(commands, command)
	}
	for _, needsResults := range []bool{false, true} {
		b.Run(fmt.Sprintf("needsResults=%t", needsResults), func(b *testing.B) {
			store, err := mvcc.Open(constantEngine{newFixture(b).engine, []byte(value)}, nil, nil)
			require.NoError(b, err)
			b.ReportAllocs()
			for range (b.N + commandCount - 1) / commandCount {
				_, err := store.Apply([]mvcc.Batch{{Commands: commands, NeedsResults: needsResults}})
				require.NoError(b, err)
			}
		})
	}
}

// BenchmarkCheckpointState times the part of a checkpoint that delays apply, and the part that does not.
func BenchmarkCheckpointState(b *testing.B) {
	f := newFixture(b)
	f.execute(mvcc.EncodeClusterVersion(clusterversion.Max))
	for id := range int64(1_000_000) {
		f.grantLease(1<<60+id, 3600)
	}
	b.Run("capture", func(b *testing.B) {
		for b.Loop() {
			f.CaptureState()
		}
	})
	b.Run("encode", func(b *testing.B) {
		b.ReportAllocs()
		for b.Loop() {
			f.MarshalState()
		}
	})
}
