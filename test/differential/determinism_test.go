package differential

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/membudget"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

const (
	roundCount = 400
	// The commands of one round are concurrent: all are encoded against the state before it.
	maxEntriesPerRound, maxCommandsPerEntry = 4, 6
	// tinyBudget leaves the value cache one slot, and each share of Apply room for about 16 long values.
	tinyBudget membudget.Budget = 1 << 20
)

// commandGenerator draws the log of a cluster.
type commandGenerator struct {
	generator
	t         *testing.T
	proposer  *mvcc.Store
	lastIndex uint64
}

func (g *commandGenerator) drawLongValue() []byte {
	return fmt.Appendf(nil, "%s%d", strings.Repeat("0123456789", 100), g.IntN(3))
}

// drawCompareAndSwap returns a transaction that can be sent as a delta, with any failure branch.
func (g *commandGenerator) drawCompareAndSwap() *pb.TxnRequest {
	const contendedKeyCount = 4
	put := g.drawPut()
	put.Key, put.Value, put.IgnoreValue = []byte(keys[g.IntN(contendedKeyCount)]), g.drawLongValue(), false
	current, err := g.proposer.Range(&pb.RangeRequest{Key: put.Key})
	require.NoError(g.t, err)
	guard := &pb.Compare_ModRevision{}
	if len(current.Kvs) > 0 {
		guard.ModRevision = current.Kvs[0].ModRevision
	}
	request := &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: put.Key, Target: pb.Compare_MOD, TargetUnion: guard}},
		Success: []*pb.RequestOp{{Request: &pb.RequestOp_RequestPut{RequestPut: put}}},
		Failure: g.drawTxn(0).Failure,
	}
	if g.drawChance(50) {
		request.Failure = []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: g.drawTxn(1)}}}
	}
	return request
}

// drawCommand returns nil for a request that is rejected before the log.
func (g *commandGenerator) drawCommand() []byte {
	var request *pb.TxnRequest
	switch choice := g.IntN(100); {
	case choice < 60:
		request = g.drawCompareAndSwap()
	case choice < 78:
		request = g.drawTxn(0)
	case choice < 90:
		request = &pb.TxnRequest{Success: []*pb.RequestOp{g.drawOperation(0)}}
	case choice < 94:
		return mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: g.drawLease(), TTL: 2 + g.Int64N(20)})
	case choice < 95:
		return mvcc.EncodeLeaseRevoke(&pb.LeaseRevokeRequest{ID: g.drawLease()})
	case choice < 96:
		return mvcc.EncodeLeaseRenew(&pb.LeaseKeepAliveRequest{ID: g.drawLease()})
	case choice < 97:
		return mvcc.EncodeCompact(&pb.CompactionRequest{Revision: g.drawRevision()})
	default:
		return g.proposer.BuildCommitNotice()
	}
	command, _ := g.proposer.EncodeWriteTxn(request)
	return command
}

func (g *commandGenerator) newBatch(commands ...[]byte) mvcc.Batch {
	g.lastIndex++
	elapsed := time.Duration(g.lastIndex) * 100 * time.Millisecond
	return mvcc.Batch{Index: g.lastIndex, UnixNanos: int64(time.Hour + elapsed), Elapsed: elapsed, Commands: commands}
}

func (g *commandGenerator) drawRound() (batches []mvcc.Batch) {
	g.revision = int64(g.proposer.GetRevision())
	for range 1 + g.IntN(maxEntriesPerRound) {
		batch := g.newBatch()
		for range 1 + g.IntN(maxCommandsPerEntry) {
			if command := g.drawCommand(); command != nil {
				batch.Commands = append(batch.Commands, command)
			}
		}
		batches = append(batches, batch)
	}
	return batches
}

func TestEntriesHaveSameResultsOnUnequalMembers(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			compareUnequalMembers(t, seed)
		})
	}
}

func compareUnequalMembers(t *testing.T, seed uint64) {
	reference := openStoreMember(t, seed, memberOptions{usesReferenceEngine: true, watchedPercent: 100, localPercent: 100})
	members := []*storeMember{
		openStoreMember(t, seed, memberOptions{localPercent: 100}),
		openStoreMember(t, seed, memberOptions{localPercent: 100, watchedPercent: 100, preparedPercent: 100}),
		openStoreMember(t, seed, memberOptions{preparedPercent: 100}),
		openStoreMember(t, seed, memberOptions{localPercent: 50, watchedPercent: 50, preparedPercent: 50, restartPercent: 2}),
		openStoreMember(t, seed, memberOptions{localPercent: 100, preparedPercent: 50, memory: tinyBudget}),
	}
	g := &commandGenerator{generator: generator{Rand: rand.New(rand.NewPCG(seed, 0))}, t: t, proposer: reference.store}
	batches := []mvcc.Batch{g.newBatch(
		mvcc.EncodeClusterVersion(1+clusterversion.Version(seed)%clusterversion.Max),
		mvcc.EncodePolicy(mvcc.Policy{Retention: 30 * time.Second}),
	)}
	for range roundCount {
		expectedOutcomes, expectedKeys := reference.applyRound(batches), reference.readKeys()
		expectedEvents := reference.readEvents()
		for _, member := range members {
			for index, outcomes := range member.applyRoundCopy(batches) {
				require.Equal(t, expectedOutcomes[index], outcomes, "entry %d with %+v", index, member.memberOptions)
			}
			require.Equal(t, reference.store.GetHash(), member.store.GetHash(), "entry %d with %+v", g.lastIndex, member.memberOptions)
			require.Equal(t, expectedKeys, member.readKeys(), "entry %d with %+v", g.lastIndex, member.memberOptions)
			if member.stream != nil {
				require.Equal(t, expectedEvents, member.readEvents(), "entry %d", g.lastIndex)
			}
		}
		batches = g.drawRound()
	}
	require.Greater(t, members[0].store.GetOmittedValueCount(), int64(roundCount/10), "too few deltas were applied without values")
}
