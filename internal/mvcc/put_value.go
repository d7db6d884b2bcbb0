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
