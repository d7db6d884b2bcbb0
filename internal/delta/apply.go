package delta

import (
	"encoding/binary"
	"errors"
	"math"
)

// ErrInvalid reports a delta that is malformed, or does not match the length of the base or the target.
var ErrInvalid = errors.New("delta is malformed or does not match its base and target lengths")

// Apply fills target, which has the length of the encoded target and does not overlap the other arguments.
func Apply(target, base, delta []byte) error {
	input, output, baseCursor := 0, 0, 0
	for input < len(delta) {
		literalBytes, copyBytes := int(delta[input]>>4), int(delta[input]&maxInlineLength)
		input++
		if literalBytes == maxInlineLength {
			literalBytes, input = readNumber(delta, input)
			literalBytes += maxInlineLength
		}
		if literalBytes > len(delta)-input || literalBytes > len(target)-output {
			return ErrInvalid
		}
		copy(target[output:], delta[input:input+literalBytes])
		input, output, baseCursor = input+literalBytes, output+literalBytes, baseCursor+literalBytes
		if input == len(delta) {
			break
		}
		if copyBytes == maxInlineLength {
			copyBytes, input = readNumber(delta, input)
			copyBytes += maxInlineLength
		}
		copyBytes += minCopyBytes
		var source int
		source, input = readNumber(delta, input)
		if input > len(delta) || copyBytes > len(target)-output {
			return ErrInvalid
		}
		end := output + copyBytes
		if source&1 == 0 {
			baseCursor += source>>2 ^ -(source >> 1 & 1)
			if baseCursor < 0 || copyBytes > len(base)-baseCursor {
				return ErrInvalid
			}
			copy(target[output:end], base[baseCursor:])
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

// readNumber returns the varint at position and the position after it, which exceeds len(delta) on failure.
func readNumber(delta []byte, position int) (number, nextPosition int) {
	if position < len(delta) {
		if value, size := binary.Uvarint(delta[position:]); size > 0 && value <= math.MaxInt/4 {
			return int(value), position + size
		}
	}
	return 0, len(delta) + 1
}
