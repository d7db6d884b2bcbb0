package protofield

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// Reader iterates over the fields of a message without copying.
type Reader struct {
	// Remaining is the part of the message after the current field.
	Remaining []byte
	// Err ends the iteration. A caller may set it, to report an error in a nested message.
	Err error

	// Number identifies the current field. Of Integer and Bytes, the one that does not match its type is zero.
	Number  protowire.Number
	Integer int64
	Bytes   []byte
}

// ReadField advances to the next field. It returns false at the end of the message, and once Err is set.
func (r *Reader) ReadField() bool {
	if len(r.Remaining) == 0 || r.Err != nil {
		return false
	}
	number, fieldType, tagBytes := protowire.ConsumeTag(r.Remaining)
	if tagBytes < 0 {
		r.Err = protowire.ParseError(tagBytes)
		return false
	}
	encoded := r.Remaining[tagBytes:]
	r.Number, r.Integer, r.Bytes = number, 0, nil
	var valueBytes int
	switch fieldType {
	case protowire.VarintType:
		var value uint64
		value, valueBytes = protowire.ConsumeVarint(encoded)
		r.Integer = int64(value)
	case protowire.BytesType:
		r.Bytes, valueBytes = protowire.ConsumeBytes(encoded)
		// A caller's append must not overwrite the next field.
		r.Bytes = slices.Clip(r.Bytes)
	default:
		valueBytes = protowire.ConsumeFieldValue(number, fieldType, encoded)
	}
	if valueBytes < 0 {
		r.Err = protowire.ParseError(valueBytes)
		return false
	}
	r.Remaining = encoded[valueBytes:]
	return true
}

// AppendInteger appends a varint field, even if value is zero.
func AppendInteger(buffer []byte, number protowire.Number, value int64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, number, protowire.VarintType), uint64(value))
}

// AppendBytes appends a length-delimited field, even if value is empty.
func AppendBytes(buffer []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(buffer, number, protowire.BytesType), value)
}
