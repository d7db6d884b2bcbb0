package upstream

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/deltapb"
	"github.com/voskar-cloud/revstore/internal/status"
)

func TestCongestedTxnStreamRefusesCommandsUntilBatchIsSent(t *testing.T) {
	stream := &txnStream{maxUnsentBytes: minUnsentBytes, wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
	command := make([]byte, maxBatchBytes)
	addTxn := func() error {
		_, err := stream.addTxn(nil, nil, command, time.Now(), nil)
		return err
	}
	for range minUnsentBytes / len(command) {
		require.NoError(t, addTxn())
	}
	require.ErrorIs(t, addTxn(), rpctypes.ErrGRPCRequestTooManyRequests)
	stream.takeBatch()
	require.NoError(t, addTxn())
}

func TestCanceledTxnIsNeverSentAndSentOnesAreBounded(t *testing.T) {
	stream := &txnStream{maxUnsentBytes: minUnsentBytes, wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
	for range maxSentTxnCount + 2 {
		_, err := stream.addTxn(nil, nil, []byte("command"), time.Now(), make(chan txnResult, 1))
		require.NoError(t, err)
	}
	require.Len(t, stream.takeBatch().Txns, maxSentTxnCount)
	require.False(t, stream.cancelTxn(1))
	require.True(t, stream.cancelTxn(maxSentTxnCount+1))
	batch := stream.takeBatch()
	require.Empty(t, batch.Txns)
	require.Equal(t, []uint64{1}, batch.CanceledIds)

	stream.deliverResults([]*deltapb.TxnResult{{Id: 1}, {Id: 2}})
	batch = stream.takeBatch()
	require.Len(t, batch.Txns, 1)
	require.EqualValues(t, maxSentTxnCount+2, batch.Txns[0].Id)
	require.Zero(t, stream.unsentBytes)
}

func TestSendWindowGrowsWithDistanceButNotWithQueueing(t *testing.T) {
	for minLatency, expectedCount := range map[time.Duration]int{time.Millisecond: maxSentTxnCount, 50 * time.Millisecond: maxDistantTxnCount} {
		var window sendWindow
		now := time.Now()
		for index := range 30 {
			results := slices.Repeat([]*deltapb.TxnResult{{Id: 1}}, window.getMaxCount(now))
			window.recordSend(1, now)
			if now = now.Add(minLatency); index > 0 {
				now = now.Add(50*time.Millisecond - minLatency)
			}
			window.recordResults(results, now)
		}
		require.Equal(t, expectedCount, window.getMaxCount(now))
		require.Equal(t, maxSentTxnCount, window.getMaxCount(now.Add(time.Minute)))
	}
}

func TestOnlyUnsentTxnsLeaveReplacedSession(t *testing.T) {
	stream := &txnStream{maxUnsentBytes: minUnsentBytes, wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
	results := make(chan txnResult, maxSentTxnCount+2)
	for range cap(results) {
		_, err := stream.addTxn(nil, nil, []byte("command"), time.Now(), results)
		require.NoError(t, err)
	}
	stream.takeBatch()
	stream.returnUnsent()
	require.Len(t, results, 2)
	require.ErrorIs(t, (<-results).err, status.ErrWriteNotSent)
	require.Len(t, stream.pending, maxSentTxnCount)
	stream.deliverResults([]*deltapb.TxnResult{{Id: 1}})
	require.Empty(t, stream.takeBatch().Txns)
}
