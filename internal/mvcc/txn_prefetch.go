package mvcc

import (
	"bytes"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// txnPrefetcher moves the work of transactions ahead of the serial step: loading the current versions of their keys,
// building their new values, and encoding those. The serial step uses a result only if its key has not changed since.
type txnPrefetcher struct {
	// observer can be nil.
	observer Observer
	keys     [][]byte
	// puts has an element for each key.
	puts []guardedPut
}

// guardedPut is a put of a success branch, or nil, with the comparisons that precede it.
type guardedPut struct {
	op       *operation
	compares []compare
}

// addTxn adds the single keys whose current value request probably reads.
func (p *txnPrefetcher) addTxn(request *txn) {
	firstIndex := len(p.keys)
	addKey := func(key, rangeEnd []byte) (isAdded bool) {
		if len(key) == 0 || len(rangeEnd) != 0 {
			return false
		}
		if len(p.keys) == firstIndex || !bytes.Equal(key, p.keys[len(p.keys)-1]) {
			p.keys, p.puts = append(p.keys, key), append(p.puts, guardedPut{})
		}
		return true
	}
	for i := range request.compares {
		addKey(request.compares[i].key, request.compares[i].rangeEnd)
	}
	for i := range request.success {
		if op := &request.success[i]; op.kind != operationRange && addKey(op.key, op.rangeEnd) && op.kind == operationPut {
			p.puts[len(p.puts)-1] = guardedPut{op: op, compares: request.compares}
		}
	}
}

func (p *txnPrefetcher) getQuery() storage.PrefetchQuery {
	return storage.PrefetchQuery{Keys: p.keys, WithValues: true, PredictPut: p.predictPut, OmitValues: p.omitValues}
}

// predictPut implements storage.PrefetchQuery.PredictPut.
func (p *txnPrefetcher) predictPut(index int, current *kv.KeyValue) (value, valueDelta []byte) {
	put := p.puts[index]
	if put.op == nil {
		return nil, nil
	}
	for i := range put.compares {
		if c := &put.compares[i]; len(c.rangeEnd) == 0 && bytes.Equal(c.key, put.op.key) && !c.matches(current) {
			return nil, nil
		}
	}
	// The serial step reports an error.
	built, _ := put.op.buildValue(current)
	// The engine bounds the size of the predictions.
	put.op.predicted, put.op.predictedFrom = built, current.ModRevision
	return built.value, built.valueDelta
}

func (p *txnPrefetcher) resetKeys() {
	clear(p.keys)
	clear(p.puts)
	p.observer, p.keys, p.puts = nil, p.keys[:0], p.puts[:0]
}
