package wire

import "google.golang.org/protobuf/encoding/protowire"

// tagBytes is the size of a tag. Every field number in this package is below 16.
const tagBytes = 1

// appendInteger appends a varint field, unless value is zero.
func appendInteger[T ~int64 | ~uint64](buffer []byte, field protowire.Number, value T) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(append(buffer, byte(protowire.EncodeTag(field, protowire.VarintType))), uint64(value))
}

func getIntegerSize[T ~int64 | ~uint64](value T) int {
	if value == 0 {
		return 0
	}
	return tagBytes + protowire.SizeVarint(uint64(value))
}

func appendBool(buffer []byte, field protowire.Number, value bool) []byte {
	return appendInteger(buffer, field, protowire.EncodeBool(value))
}

// appendLength appends the tag and length of a length-delimited field.
func appendLength(buffer []byte, field protowire.Number, length int) []byte {
	return protowire.AppendVarint(append(buffer, byte(protowire.EncodeTag(field, protowire.BytesType))), uint64(length))
}

// appendBytes appends a length-delimited field, unless value is empty.
func appendBytes(buffer []byte, field protowire.Number, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(appendLength(buffer, field, len(value)), value...)
}

// getBytesSize returns the size of a length-delimited field, which is omitted if length is zero.
func getBytesSize(length int) int {
	if length == 0 {
		return 0
	}
	return tagBytes + protowire.SizeBytes(length)
}
