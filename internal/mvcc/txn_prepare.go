package mvcc

import "github.com/voskar-cloud/revstore/internal/storage"

// preparedTxn is a decoded transaction with the engine's results for the keys that txnPrefetcher.addTxn selects.
type preparedTxn struct {
	txn
	keyCount int
	keys     []storage.PreparedKey
}

// PrepareCommands returns Batch.Prepared for commands that will probably be applied soon. It is safe for concurrent use.
func (s *Store) PrepareCommands(commands [][]byte) []any {
	view := s.acquireView()
	defer view.Release()
	preparer, canPrepare := view.engineView.(storage.Preparer)
	if !canPrepare {
		return nil
	}
	count := len(commands)
	decoder := txnDecoder{compares: make([]compare, 0, count), operations: make([]operation, 0, 2*count)}
	prefetcher := txnPrefetcher{keys: make([][]byte, 0, count), puts: make([]guardedPut, 0, count)}
	txns, results := make([]preparedTxn, count), make([]any, count)
	for index, command := range commands {
		if !isTxnCommand(command) {
			continue
		}
		request, err := decoder.decodeCommand(command)
		if err != nil {
			return nil // Apply reports it.
		}
		firstIndex := len(prefetcher.keys)
		prefetcher.addTxn(&request)
		txns[index], results[index] = preparedTxn{txn: request, keyCount: len(prefetcher.keys) - firstIndex}, &txns[index]
	}
	keys := preparer.PrepareKeys(prefetcher.getQuery())
	for index := range txns {
		txns[index].keys, keys = keys[:txns[index].keyCount], keys[txns[index].keyCount:]
	}
	return results
}
