package upstream

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

	"github.com/voskar-cloud/revstore/api/deltapb"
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

func TestMoreTransactionsAreSentWhileResultsArriveQuickly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stream := &txnStream{maxUnsentBytes: minUnsentBytes, wake: make(chan struct{}, 1), pending: map[uint64]chan<- txnResult{}}
		for range 4 * maxBusyTxnCount {
			_, err := stream.addTxn(nil, nil, nil, time.Now(), make(chan txnResult, 1))
			require.NoError(t, err)
		}
		completeBatch := func(latency time.Duration) (txnCount int) {
			var results []*deltapb.TxnResult
			for _, txn := range stream.takeBatch().Txns {
				results = append(results, &deltapb.TxnResult{Id: txn.Id})
			}
			time.Sleep(latency)
			stream.deliverResults(results)
			return len(results)
		}
		for range 5 {
			require.Equal(t, maxSentTxnCount, completeBatch(rateInterval/5))
		}
		require.Equal(t, maxBusyTxnCount, completeBatch(10*rateInterval))
		require.Equal(t, maxSentTxnCount, completeBatch(0))
	})
}
