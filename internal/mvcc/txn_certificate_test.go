package mvcc_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/internal/mvcc"
	"github.com/voskar-cloud/revstore/internal/storage/segment"
	"github.com/voskar-cloud/revstore/internal/vfs"
)

var baseValue = strings.Repeat("abcdefgh", 100)

// newDeltaFixture returns a store on the production engine whose observer needs no values. "key" has value at revision 2.
func newDeltaFixture(t *testing.T, value string) *fixture {
	engine, err := segment.Open(vfs.OS{}, t.TempDir())
	require.NoError(t, err)
	f := newFixtureOn(t, engine)
	t.Cleanup(func() {
		f.Close()
		require.NoError(t, engine.Close())
	})
	f.acceptsDeltas = true
	f.write(newPut("key", value))
	return f
}

func (f *fixture) requireValue(expected string) {
	current, err := f.engine.Get([]byte("key"), f.GetRevision(), true)
	require.NoError(f.t, err)
	require.Equal(f.t, expected, string(current.Value))
}

// receiveCommand returns what a member proposes for a command from another process.
func (f *fixture) receiveCommand(command []byte) []byte {
	checked, err := mvcc.CheckTxnCommand(command)
	require.NoError(f.t, err)
	require.NoError(f.t, f.CertifyTxn(&checked))
	return checked.Command
}

func TestCertifiedDeltaIsAppliedWithoutValues(t *testing.T) {
	f := newDeltaFixture(t, baseValue)
	f.execute(f.encodeWriteTxn(newCompareAndSwap("key", baseValue+"local", 2)))
	f.execute(f.receiveCommand(f.encodeWriteTxn(newCompareAndSwap("key", baseValue+"received", 3))))
	require.EqualValues(t, 2, f.GetOmittedValueCount())
	f.requireValue(baseValue + "received")

	request := newCompareAndSwap("key", baseValue, 4)
	request.Success[0].GetRequestPut().PrevKv = true
	response := f.execute(f.encodeWriteTxn(request)).(*pb.TxnResponse)
	require.Equal(t, baseValue+"received", string(response.Responses[0].GetResponsePut().PrevKv.Value))
}

func TestCertificateDoesNotAdmitWrongDelta(t *testing.T) {
	f, diverged := newDeltaFixture(t, baseValue), newDeltaFixture(t, strings.ToUpper(baseValue))
	damaged := bytes.Replace(f.encodeWriteTxn(newCompareAndSwap("key", baseValue+"intact", 2)), []byte("intact"), []byte("broken"), 1)
	for _, command := range [][]byte{damaged, diverged.encodeWriteTxn(newCompareAndSwap("key", strings.ToUpper(baseValue)+"b", 2))} {
		f.requireRejected(command, rpctypes.ErrGRPCCorrupt)
		f.requireRejected(f.receiveCommand(command), rpctypes.ErrGRPCCorrupt)
		f.requireRejected(diverged.receiveCommand(command), rpctypes.ErrGRPCCorrupt)
	}
	f.requireValue(baseValue)
}

func TestCertificateFromAnotherProcessIsRemoved(t *testing.T) {
	f := newDeltaFixture(t, baseValue)
	checked, err := mvcc.CheckTxnCommand(f.encodeWriteTxn(newCompareAndSwap("key", baseValue+"b", 2)))
	require.NoError(t, err)
	f.execute(checked.Command)
	require.Zero(t, f.GetOmittedValueCount())
}

func TestFailureBranchOfCertifiedDeltaHasValues(t *testing.T) {
	f := newDeltaFixture(t, baseValue)
	request := newCompareAndSwap("key", baseValue+"b", 2)
	request.Failure = []*pb.RequestOp{wrapPut(&pb.PutRequest{Key: []byte("key"), IgnoreValue: true})}
	command := f.encodeWriteTxn(request)
	f.applyBatch(command, command)
	require.EqualValues(t, 4, f.GetRevision())
	f.requireValue(baseValue + "b")
}

// A snapshot can replace the engine between preparation and apply. Here the second engine's delta chain is full, and the
// first one's is not.
func TestCommandsPreparedOnAnotherEngineAreApplied(t *testing.T) {
	const lastRevision = 17
	preparer, f := newDeltaFixture(t, "short"), newDeltaFixture(t, baseValue)
	for revision := 3; revision <= lastRevision; revision++ {
		f.write(newPut("key", fmt.Sprint(baseValue, revision)))
		if revision < lastRevision {
			preparer.write(newPut("key", "short"))
		}
	}
	preparer.write(newPut("key", fmt.Sprint(baseValue, lastRevision)))
	commands := [][]byte{f.encodeWriteTxn(newCompareAndSwap("key", baseValue+"b", lastRevision))}
	_, err := f.Apply([]mvcc.Batch{{Commands: commands, Prepared: preparer.PrepareCommands(commands, 1<<20)}})
	require.NoError(t, err)
	require.EqualValues(t, 1, f.GetOmittedValueCount())
	f.requireValue(baseValue + "b")
}

func TestComparisonNestedInFailureBranchOfCertifiedDeltaHasValue(t *testing.T) {
	f := newDeltaFixture(t, baseValue)
	request := newCompareAndSwap("key", baseValue+"b", 2)
	request.Failure = []*pb.RequestOp{wrapTxn(&pb.TxnRequest{Compare: []*pb.Compare{{
		Key: []byte("key"), Target: pb.Compare_VALUE, TargetUnion: &pb.Compare_Value{Value: []byte(baseValue + "b")},
	}}})}
	command := f.encodeWriteTxn(request)
	conflict := f.applyBatch(command, command)[1].Response.(*pb.TxnResponse)
	require.True(t, conflict.Responses[0].GetResponseTxn().Succeeded)
}
