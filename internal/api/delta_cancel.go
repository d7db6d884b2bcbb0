package api

import (
	"context"
	"sync"
	"time"

	"github.com/voskar-cloud/revstore/api/deltapb"
)

// cancelableTxns holds the transactions of one call of ExecuteTxns from their slot until their result.
type cancelableTxns struct {
	mutex sync.Mutex
	byID  map[uint64]*streamedTxn
}

// addTxns gives each transaction a context of its own, which ends at the latest with ctx.
func (t *cancelableTxns) addTxns(ctx context.Context, received []*deltapb.Txn) []*streamedTxn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	txns := make([]*streamedTxn, len(received))
	for index, message := range received {
		txn := &streamedTxn{id: message.Id, command: message.Command, startTime: time.Now()}
		txn.elapsed = time.Duration(message.ElapsedMillis) * time.Millisecond
		txn.ctx, txn.cancel = context.WithCancel(ctx)
		txns[index], t.byID[txn.id] = txn, txn
	}
	return txns
}

// cancelTxns ignores the ids of transactions that have their result.
func (t *cancelableTxns) cancelTxns(ids []uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, id := range ids {
		txn := t.byID[id]
		if txn != nil {
			txn.cancel()
		}
	}
}

func (t *cancelableTxns) removeTxn(txn *streamedTxn) {
	txn.cancel()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.byID, txn.id)
}
