package delta

import (
	"encoding/binary"
	"errors"
	"math"
	"math/bits"

	"github.com/voskar-cloud/revstore/internal/cpucache"
)

const (
	// fixedCopyBytes is what a short copy reads and writes.
	fixedCopyBytes     = 64
	maxPrefetchedBytes = 16 << 10
)

// ErrInvalid reports a delta that is malformed, or does not match the length of the base or the target.
var ErrInvalid = errors.New("delta is malformed or does not match its base and target lengths")

// Apply fills target, which has the length of the encoded target and does not overlap the other arguments.
func Apply(target, base, delta []byte) error {
	input, output, baseCursor := 0, 0, 0
	for input < len(delta) {
		token := int(delta[input])
		var literalBytes, copyBytes, source int
		literalBytes, input = readLength(delta, input+1, token>>4)
		if literalBytes > len(delta)-input || literalBytes > len(target)-output {
			return ErrInvalid
		}
		copyForward(target[output:], delta[input:], literalBytes)
		input, output, baseCursor = input+literalBytes, output+literalBytes, baseCursor+literalBytes
		if input == len(delta) {
			break
		}
		copyBytes, input = readLength(delta, input, token&maxInlineLength)
		copyBytes += minCopyBytes
		source, input = readNumber(delta, input)
		if input > len(delta) || copyBytes > len(target)-output {
			return ErrInvalid
		}
		end := output + copyBytes
		if source&1 == 0 {
			baseCursor += decodeDisplacement(source)
			if baseCursor < 0 || copyBytes > len(base)-baseCursor {
				return ErrInvalid
			}
			copyForward(target[output:], base[baseCursor:], copyBytes)
		} else {
			start := output - source>>1
			if start < 0 || start == output {
				return ErrInvalid
			}
			// If source and destination overlap, each pass doubles the repeated pattern.
			for output < end {
				output += copy(target[output:end], target[start:output])
			}
		}
		output, baseCursor = end, baseCursor+copyBytes
	}
	if output != len(target) {
		return ErrInvalid
	}
	return nil
}

// PrefetchSources prefetches the parts of base that Apply will copy, which would otherwise wait for a few at a time. It
// stops after maxPrefetchedBytes, and accepts any delta.
func PrefetchSources(base, delta []byte) {
	for input, baseCursor, prefetchedBytes := 0, 0, 0; input < len(delta) && prefetchedBytes < maxPrefetchedBytes; {
		token := int(delta[input])
		var literalBytes, copyBytes, source int
		literalBytes, input = readLength(delta, input+1, token>>4)
		copyBytes, input = readLength(delta, input+literalBytes, token&maxInlineLength)
		source, input = readNumber(delta, input)
		copyBytes, baseCursor = copyBytes+minCopyBytes, baseCursor+literalBytes
		if source&1 == 0 {
			baseCursor += decodeDisplacement(source)
			if uint(baseCursor) < uint(len(base)) {
				cpucache.PrefetchBytes(base[baseCursor:], min(max(copyBytes, fixedCopyBytes), maxPrefetchedBytes))
			}
		}
		baseCursor, prefetchedBytes = baseCursor+copyBytes, prefetchedBytes+copyBytes
	}
}

// decodeDisplacement returns the change of the base cursor that the source of a copy from the base encodes.
func decodeDisplacement(source int) int { return source>>2 ^ -(source >> 1 & 1) }

// copyForward copies count bytes, and may overwrite later bytes of destination. Most copies are short, and a fixed
// length avoids the mispredicted branches of a general copy.
func copyForward(destination, source []byte, count int) {
	if count <= fixedCopyBytes && len(destination) >= fixedCopyBytes && len(source) >= fixedCopyBytes {
		// An assignment of one large array would pass through the stack, because its operands might overlap.
		*(*[16]byte)(destination) = [16]byte(source)
		*(*[16]byte)(destination[16:]) = [16]byte(source[16:])
		*(*[16]byte)(destination[32:]) = [16]byte(source[32:])
		*(*[16]byte)(destination[48:]) = [16]byte(source[48:])
	} else {
		copy(destination[:count], source)
	}
}

// readLength is readNumber for a length whose field in the token is inlineLength.
func readLength(delta []byte, position, inlineLength int) (length, nextPosition int) {
	// Whether a varint follows is unpredictable, so one of a single byte is selected by a mask and not by a branch.
	mask := -((inlineLength + 1) >> 4)
	if position < len(delta) {
		if remainder := int(delta[position]) & mask; remainder < 0x80 {
			return inlineLength + remainder, position - mask
		}
	} else if mask == 0 {
		return inlineLength, position
	}
	length, nextPosition = readNumber(delta, position)
	return inlineLength + length, nextPosition
}

// readNumber returns the varint at position and the position after it, which exceeds len(delta) on failure.
func readNumber(delta []byte, position int) (number, nextPosition int) {
	if position+4 <= len(delta) {
		// Up to 4 bytes are decoded without a branch on their number.
		word := binary.LittleEndian.Uint32(delta[position:])
		if lastBytes := ^word & 0x80808080; lastBytes != 0 {
			word &= lastBytes ^ (lastBytes - 1)
			word = word&0x7f | word>>1&(0x7f<<7) | word>>2&(0x7f<<14) | word>>3&(0x7f<<21)
			return int(word), position + bits.TrailingZeros32(lastBytes)/8 + 1
		}
	}
	if position < len(delta) {
		if value, size := binary.Uvarint(delta[position:]); size > 0 && value <= math.MaxInt/4 {
			return int(value), position + size
		}
	}
	return 0, len(delta) + 1
}

// GetTargetSize returns the length of the target of delta, or ErrInvalid if that exceeds maxBytes.
func GetTargetSize(delta []byte, maxBytes int) (int, error) {
	sizeBytes := 0
	for input := 0; input < len(delta); {
		token := int(delta[input])
		var literalBytes, copyBytes int
		literalBytes, input = readLength(delta, input+1, token>>4)
		input, sizeBytes = input+literalBytes, sizeBytes+literalBytes
		if input < len(delta) {
			copyBytes, input = readLength(delta, input, token&maxInlineLength)
			_, input = readNumber(delta, input)
			sizeBytes += copyBytes + minCopyBytes
		}
		if input > len(delta) || sizeBytes > maxBytes {
			return 0, ErrInvalid
		}
	}
	return sizeBytes, nil
}
