package mvcc_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage"
	"github.com/voskar-cloud/revstore/internal/storage/memory"
)

// startTime is the wall clock of a fixture when its elapsed time is zero.
var startTime = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// fixture is a store on the reference engine, with a log of one command per batch.
type fixture struct {
	*mvcc.Store
	t       testing.TB
	engine  storage.Engine
	index   uint64
	elapsed time.Duration

	acceptsDeltas       bool
	changes             []kv.Change
	oldestWatchRevision kv.Revision
}

func newFixture(t testing.TB) *fixture { return newFixtureOn(t, memory.New()) }

func newFixtureOn(t testing.TB, engine storage.Engine) *fixture {
	f := &fixture{t: t, engine: engine}
	var err error
	f.Store, err = mvcc.Open(f.engine, nil, f)
	require.NoError(t, err)
	return f
}

// NeedsValues implements mvcc.Observer.
func (f *fixture) NeedsValues([]byte) bool { return !f.acceptsDeltas }

// OmitEvent implements mvcc.Observer.
func (*fixture) OmitEvent([]byte, kv.Revision) {}

// Publish implements mvcc.Observer.
func (f *fixture) Publish(changes []kv.Change, _, oldestWatchRevision kv.Revision) {
	for _, change := range changes {
		change.Events = slices.Clone(change.Events)
		f.changes = append(f.changes, change)
	}
	f.oldestWatchRevision = oldestWatchRevision
}

func (f *fixture) applyBatch(commands ...[]byte) []mvcc.Result {
	f.t.Helper()
	f.index++
	results, err := f.Apply([]mvcc.Batch{{
		Index: f.index, UnixNanos: startTime.Add(f.elapsed).UnixNano(), Elapsed: f.elapsed,
		Commands: commands, NeedsResults: true,
	}})
	require.NoError(f.t, err)
	return results[0]
}

func (f *fixture) advanceTime(duration time.Duration) {
	f.t.Helper()
	f.elapsed += duration
	f.applyBatch()
}

// execute applies a command that must succeed, and returns its response.
func (f *fixture) execute(command []byte) any {
	f.t.Helper()
	result := f.applyBatch(command)[0]
	require.NoError(f.t, result.Err)
	return result.Response
}

// requireRejected applies a command that must fail without consuming a revision.
func (f *fixture) requireRejected(command []byte, expected error) {
	f.t.Helper()
	revision := f.GetRevision()
	require.ErrorIs(f.t, f.applyBatch(command)[0].Err, expected)
	require.Equal(f.t, revision, f.GetRevision())
}

func (f *fixture) executeTxn(request *pb.TxnRequest) *pb.TxnResponse {
	f.t.Helper()
	command, err := mvcc.EncodeTxn(request)
	require.NoError(f.t, err)
	return f.execute(command).(*pb.TxnResponse)
}

// write applies operations in one transaction and returns its revision.
func (f *fixture) write(operations ...*pb.RequestOp) int64 {
	f.t.Helper()
	return f.executeTxn(&pb.TxnRequest{Success: operations}).Header.Revision
}

// putKeys writes keyCount keys under prefix in one revision.
func (f *fixture) putKeys(prefix string, keyCount int, value string, lease int64) int64 {
	f.t.Helper()
	operations := make([]*pb.RequestOp, keyCount)
	for i := range operations {
		operations[i] = newLeasedPut(fmt.Sprintf("%s%06d", prefix, i), value, lease)
	}
	return f.write(operations...)
}

func (f *fixture) grantLease(id, ttlSeconds int64) {
	f.t.Helper()
	f.execute(mvcc.EncodeLeaseGrant(&pb.LeaseGrantRequest{ID: id, TTL: ttlSeconds}))
	notice := f.BuildCommitNotice()
	if notice != nil {
		f.execute(notice)
	}
}

func (f *fixture) readRange(revision int64) (*pb.RangeResponse, error) {
	return f.Range(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}, Revision: revision})
}

// readAll returns every key as of revision, as "key=value".
func (f *fixture) readAll(revision int64) []string {
	f.t.Helper()
	response, err := f.readRange(revision)
	require.NoError(f.t, err)
	return formatPairs(response)
}

func formatPairs(response *pb.RangeResponse) []string {
	var pairs []string
	for _, pair := range response.Kvs {
		pairs = append(pairs, fmt.Sprintf("%s=%s", pair.Key, pair.Value))
	}
	return pairs
}

func encodeOperations(t require.TestingT, operations ...*pb.RequestOp) []byte {
	command, err := mvcc.EncodeTxn(&pb.TxnRequest{Success: operations})
	require.NoError(t, err)
	return command
}

func wrapPut(request *pb.PutRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: request}}
}

func newPut(key, value string) *pb.RequestOp { return newLeasedPut(key, value, 0) }

func newLeasedPut(key, value string, lease int64) *pb.RequestOp {
	return wrapPut(&pb.PutRequest{Key: []byte(key), Value: []byte(value), Lease: lease})
}

func newDelete(key, rangeEnd string) *pb.RequestOp {
	request := &pb.DeleteRangeRequest{Key: []byte(key), RangeEnd: []byte(rangeEnd)}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: request}}
}

func newGet(key string, revision int64) *pb.RequestOp {
	request := &pb.RangeRequest{Key: []byte(key), Revision: revision}
	return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: request}}
}

func wrapTxn(request *pb.TxnRequest) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: request}}
}

// newCompareAndSwap returns the transaction with which Kubernetes updates an object.
func newCompareAndSwap(key, value string, modRevision int64) *pb.TxnRequest {
	return &pb.TxnRequest{
		Compare: []*pb.Compare{{
			Key: []byte(key), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: modRevision},
		}},
		Success: []*pb.RequestOp{newPut(key, value)},
		Failure: []*pb.RequestOp{newGet(key, 0)},
	}
}

// byteBudget implements mvcc.Budget.
type byteBudget struct{ remainingBytes int }

func (*byteBudget) AddWork(int) error { return nil }

func (b *byteBudget) Reserve(sizeBytes int) bool {
	b.remainingBytes -= sizeBytes
	return b.remainingBytes >= 0
}
