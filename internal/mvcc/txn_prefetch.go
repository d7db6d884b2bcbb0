package mvcc

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/storage"
)

// txnPrefetcher moves the work of transactions ahead of the serial step: loading the current versions of their keys,
// building their new values, and encoding those. The serial step uses a result only if its key has not changed since.
type txnPrefetcher struct {
	keys [][]byte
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

func (p *txnPrefetcher) prefetchKeys(engine storage.Writer) {
	if len(p.keys) > 0 {
		engine.Prefetch(storage.PrefetchQuery{Keys: p.keys, WithValues: true, PredictPut: p.predictPut})
	}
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
	return built.value, built.valueDelta
}

func (p *txnPrefetcher) reset() {
	clear(p.keys)
	clear(p.puts)
	p.keys, p.puts = p.keys[:0], p.puts[:0]
}

// putValue is the value that a put writes.
type putValue struct {
	value []byte
	// valueDelta is optional.
	valueDelta []byte
	hash       uint64
}

func newPutValue(value []byte) putValue { return putValue{value: value, hash: xxh3.Hash(value)} }

// buildValue returns the value that the put op writes over previous. It remembers its last result.
func (op *operation) buildValue(previous *kv.KeyValue) (built putValue, err error) {
	switch {
	case op.built.value != nil && op.builtFrom == previous.ModRevision:
		return op.built, nil
	case op.ignoreValue:
		built = newPutValue(previous.Value)
	case op.isDelta:
		built, err = expandDelta(op.value, previous.Value)
	default:
		built = newPutValue(op.value)
	}
	op.built, op.builtFrom = built, previous.ModRevision
	return built, err
}
