// Package delta encodes a target byte string as literals and copies from a base string or from earlier parts of
// the target. With an empty base it is a plain LZ77 compressor.
//
// Encoding is a pure function of base and target, so that every member of a cluster writes the same bytes. Apply
// accepts arbitrary input and never reads or writes outside its arguments. docs/formats/segment.md has the layout.
package delta

const (
	// minCopyBytes is the length of the shortest copy.
	minCopyBytes = 8
	// maxInlineLength is the largest value of a token's 4-bit field. It announces a varint with the remainder.
	maxInlineLength = 15
)
