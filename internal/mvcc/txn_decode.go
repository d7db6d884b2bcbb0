package mvcc

import (
	"errors"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/voskar-cloud/revstore/internal/kv"
	"github.com/voskar-cloud/revstore/internal/protofield"
)

// Field numbers of etcd's rpc.proto.
const (
	txnCompareField = 1
	txnSuccessField = 2
	txnFailureField = 3

	compareResultField   = 1
	compareTargetField   = 2
	compareKeyField      = 3
	compareVersionField  = 4 // The operand of a target is in field compareVersionField + target.
	compareLeaseField    = 8
	compareRangeEndField = 64

	keyField      = 1 // Of RangeRequest, PutRequest and DeleteRangeRequest.
	rangeEndField = 2 // Of RangeRequest and DeleteRangeRequest.

	rangeRevisionField = 4
	rangeMaxField      = 13

	putValueField       = 2
	putLeaseField       = 3
	putPrevKVField      = 4
	putIgnoreValueField = 5
	putIgnoreLeaseField = 6

	deletePrevKVField = 3
)

// operationKind is the field number of a request in RequestOp.
type operationKind uint8

const (
	operationRange operationKind = 1 + iota
	operationPut
	operationDelete
	operationTxn
)

// txn is a decoded TxnRequest. Its byte slices point into the command: every member decodes every write, and the
// generated decoder would copy the value and allocate a dozen objects for each.
type txn struct {
	compares []compare
	success  []operation
	failure  []operation
	// isSuccess is the outcome of compares. It is set by resolveTxn.
	isSuccess bool
	// unknownField is the number of an unknown field at any depth, or zero. It is set only in the outermost txn.
	unknownField protowire.Number
	// certificate is the value of txnCertificateField.
	certificate uint64
}

type compare struct {
	key, rangeEnd []byte
	target        pb.Compare_CompareTarget
	result        pb.Compare_CompareResult
	// The operand is bytes for the VALUE target, and integer for the others.
	bytes   []byte
	integer int64
}

type operation struct {
	kind          operationKind
	key, rangeEnd []byte

	// A range is fully decoded only on the member that responds.
	encodedRange []byte
	revision     int64

	value                    []byte
	lease                    int64
	ignoreValue, ignoreLease bool
	withPrevious             bool
	// isDelta reports that value is the payload of encodeDeltaTxn.
	isDelta     bool
	certificate uint64
	// predicted is the value that txnPrefetcher built for the version at predictedFrom.
	predicted     putValue
	predictedFrom kv.Revision
	// omitsValues reports that predicted has only a delta, which certificate shows to be valid.
	omitsValues bool

	nested *txn
}

func (t *txn) checkKnownFields() error {
	if t.unknownField != 0 {
		return newUnknownFieldError("a message of the transaction", t.unknownField)
	}
	return nil
}

// getBranch returns the operations that the compares selected.
func (t *txn) getBranch() []operation {
	if t.isSuccess {
		return t.success
	}
	return t.failure
}

// txnDecoder decodes transactions into arenas that it reuses after reset.
type txnDecoder struct {
	compares   []compare
	operations []operation
	// decodedCount counts the operations and comparisons since reset.
	decodedCount int
	// unknownField is that field of the transaction being decoded.
	unknownField protowire.Number
}

// reset invalidates every transaction decoded so far.
func (d *txnDecoder) reset() {
	if d.decodedCount > 2*maxDecodedCount {
		*d = txnDecoder{} // One very large transaction has grown the arenas.
	}
	clear(d.compares)
	clear(d.operations)
	d.compares, d.operations, d.decodedCount = d.compares[:0], d.operations[:0], 0
}

// allocateSlice returns an empty slice with capacity count from the zeroed tail of arena.
func allocateSlice[T any](arena *[]T, count int) []T {
	if cap(*arena)-len(*arena) < count {
		*arena = make([]T, 0, max(count, 2*cap(*arena)))
	}
	start := len(*arena)
	*arena = (*arena)[:start+count]
	return (*arena)[start : start : start+count]
}

func (d *txnDecoder) decodeTxn(data []byte) (result txn, err error) {
	d.unknownField = 0
	err = d.decodeTxnInto(&result, data)
	result.unknownField = d.unknownField
	return result, err
}

func (d *txnDecoder) decodeTxnInto(result *txn, data []byte) error {
	var counts [txnFailureField + 1]int
	for fields := (protofield.Reader{Remaining: data}); fields.ReadField(); {
		if fields.Number <= txnFailureField {
			counts[fields.Number]++
		}
	}
	d.decodedCount += counts[txnCompareField] + counts[txnSuccessField] + counts[txnFailureField]
	*result = txn{
		compares: allocateSlice(&d.compares, counts[txnCompareField]),
		success:  allocateSlice(&d.operations, counts[txnSuccessField]),
		failure:  allocateSlice(&d.operations, counts[txnFailureField]),
	}
	fields := protofield.Reader{Remaining: data}
	for fields.ReadField() {
		switch fields.Number {
		case txnCompareField:
			result.compares = append(result.compares, compare{})
			fields.Err = d.decodeCompare(&result.compares[len(result.compares)-1], fields.Bytes)
		case txnSuccessField:
			result.success, fields.Err = d.appendOperation(result.success, fields.Bytes)
		case txnFailureField:
			result.failure, fields.Err = d.appendOperation(result.failure, fields.Bytes)
		case txnCertificateField:
			result.certificate = uint64(fields.Integer)
		default:
			d.unknownField = fields.Number
		}
	}
	return fields.Err
}

func (d *txnDecoder) decodeCompare(c *compare, data []byte) error {
	var operandField protowire.Number
	fields := protofield.Reader{Remaining: data}
	for fields.ReadField() {
		switch number := fields.Number; {
		case number == compareResultField:
			c.result = pb.Compare_CompareResult(fields.Integer)
		case number == compareTargetField:
			c.target = pb.Compare_CompareTarget(fields.Integer)
		case number == compareKeyField:
			c.key = fields.Bytes
		case number == compareRangeEndField:
			c.rangeEnd = fields.Bytes
		case number >= compareVersionField && number <= compareLeaseField:
			operandField, c.integer, c.bytes = number, fields.Integer, fields.Bytes
		default:
			d.unknownField = number
		}
	}
	if operandField != compareVersionField+protowire.Number(c.target) {
		c.integer, c.bytes = 0, nil
	}
	return fields.Err
}

func (d *txnDecoder) appendOperation(operations []operation, data []byte) ([]operation, error) {
	fields := protofield.Reader{Remaining: data}
	for fields.ReadField() {
		if fields.Number > protowire.Number(operationTxn) {
			d.unknownField = fields.Number
			continue
		}
		if len(fields.Remaining) > 0 {
			d.unknownField, _, _ = protowire.ConsumeTag(fields.Remaining)
		}
		operations = append(operations, operation{kind: operationKind(fields.Number)})
		op := &operations[len(operations)-1]
		if op.kind != operationTxn {
			return operations, d.decodeOperation(op, fields.Bytes)
		}
		op.nested = new(txn)
		return operations, d.decodeTxnInto(op.nested, fields.Bytes)
	}
	return nil, errors.Join(errors.New("operation has no request"), fields.Err)
}

func (d *txnDecoder) decodeOperation(op *operation, data []byte) error {
	if op.kind == operationRange {
		op.encodedRange = data
	}
	fields := protofield.Reader{Remaining: data}
	for fields.ReadField() {
		switch number := fields.Number; {
		case number == keyField:
			op.key = fields.Bytes
		case op.kind == operationPut:
			d.setPutField(op, &fields)
		case number == rangeEndField:
			op.rangeEnd = fields.Bytes
		case op.kind == operationRange && number == rangeRevisionField:
			op.revision = fields.Integer
		case op.kind == operationDelete && number == deletePrevKVField:
			op.withPrevious = fields.Integer != 0
		case op.kind != operationRange || number > rangeMaxField:
			d.unknownField = number
		}
	}
	return fields.Err
}

func (d *txnDecoder) setPutField(op *operation, field *protofield.Reader) {
	switch field.Number {
	case putValueField:
		op.value = field.Bytes
	case putLeaseField:
		op.lease = field.Integer
	case putPrevKVField:
		op.withPrevious = field.Integer != 0
	case putIgnoreValueField:
		op.ignoreValue = field.Integer != 0
	case putIgnoreLeaseField:
		op.ignoreLease = field.Integer != 0
	default:
		d.unknownField = field.Number
	}
}
