package mvcc

import (
	"github.com/zeebo/xxh3"

	"github.com/voskar-cloud/revstore/internal/kv"
)

// putValue is the value that a put writes.
type putValue struct {
	value []byte
	// valueDelta is optional.
	valueDelta []byte
	hash       uint64
}

func newPutValue(value []byte) putValue { return putValue{value: value, hash: xxh3.Hash(value)} }

// noValue is the value of a deletion.
var noValue = newPutValue(nil)

// buildValue returns the value that the put op writes over previous.
func (op *operation) buildValue(previous *kv.KeyValue) (putValue, error) {
	switch {
	case (op.predicted.value != nil || op.omitsValues) && op.predictedFrom == previous.ModRevision:
		return op.predicted, nil
	case op.ignoreValue:
		return newPutValue(previous.Value), nil
	case op.isDelta:
		return expandDelta(op.value, previous.Value)
	default:
		return newPutValue(op.value), nil
	}
}
