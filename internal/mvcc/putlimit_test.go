package mvcc_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/voskar-cloud/revstore/api/historypb"
	"github.com/voskar-cloud/revstore/internal/clusterversion"
	"github.com/voskar-cloud/revstore/internal/mvcc"
)

func TestPutLimitCountsValuesThatAreNotInTheLog(t *testing.T) {
	const valueBytes = 10_000
	value := strings.Repeat("v", valueBytes)
	for name, prepareCommand := range map[string]func(f *fixture, revision int64) []byte{
		"ignore_value": func(*fixture, int64) []byte {
			put := wrapPut(&pb.PutRequest{Key: []byte("key"), IgnoreValue: true})
			return encodeOperations(t, newPut("small", ""), wrapTxn(&pb.TxnRequest{Success: []*pb.RequestOp{put}}))
		},
		"delta": func(f *fixture, revision int64) []byte {
			command, err := f.EncodeWriteTxn(newCompareAndSwap("key", value+"w", revision))
			require.NoError(t, err)
			return command
		},
		"restore": func(f *fixture, revision int64) []byte {
			f.write(newDelete("key", ""))
			request := &historypb.RestoreRequest{Key: []byte("key"), Source: &historypb.RestoreRequest_Revision{Revision: revision}}
			_, command, err := f.PlanRestore(request, mvcc.NewUnsharedBudget())
			require.NoError(t, err)
			return command
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.execute(mvcc.EncodeClusterVersion(clusterversion.V2))
			command := prepareCommand(f, f.write(newPut("key", value), newPut("other", "")))
			require.Less(t, len(command), valueBytes/10)
			f.execute(mvcc.EncodePutLimit(valueBytes))
			revision := f.GetRevision()
			f.requireRejected(command, mvcc.ErrPutLimit)
			require.Equal(t, revision, f.GetRevision())

			f.execute(mvcc.EncodePutLimit(2 * valueBytes))
			f.execute(command)
			require.NoError(t, f.Reset(f.engine, f.MarshalState()))
			f.requireRejected(encodeOperations(t, newPut("key", value)), mvcc.ErrPutLimit)

			f.execute(mvcc.EncodePutLimit(1))
			require.EqualValues(t, revision+2, f.write(newDelete("other", "")))
		})
	}
}
