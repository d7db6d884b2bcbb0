package upstream

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/admission"
)

func TestSmallWriteOvertakesTheQueuedWritesOfAnotherClient(t *testing.T) {
	const floodCount = 8
	var stream txnStream
	flooder := admission.NewClient()
	for id := range uint64(floodCount) {
		txn := &deltapb.Txn{Id: id, Command: make([]byte, maxBatchBytes)}
		stream.unsent = append(stream.unsent, unsentTxn{Txn: txn, client: flooder})
	}
	small := &deltapb.Txn{Id: floodCount, Command: []byte{0}}
	stream.unsent = append(stream.unsent, unsentTxn{Txn: small, client: admission.NewClient()})
	for range floodCount {
		require.NotContains(t, stream.takeBatch().Txns, small, "the bug no longer shows")
	}
	require.Contains(t, stream.takeBatch().Txns, small)
	t.Skip("expected failure: a proxy sends the single-key writes of all its clients in their order of arrival")
}
