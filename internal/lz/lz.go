package lz

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"

	"github.com/voskar-cloud/revstore/internal/delta"
)

// A token holds, from its lowest bit, a literal length, a match length and a match distance.
const (
	tokenBytes   = 4
	literalBits  = 7
	matchBits    = 8
	distanceBits = 17

	maxLiteralBytes = 1<<literalBits - 1
	maxMatchBytes   = 1<<matchBits - 1
	maxDistance     = 1<<distanceBits - 1
)

const (
	// headerBytes holds the decompressed size and the size of the literals.
	headerBytes = 8
	// MaxBlockBytes is the largest input of AppendBlock.
	MaxBlockBytes = 8 << 20

	// The decoder copies this many bytes for each token that needs no more.
	fastLiteralBytes = 32
	fastMatchBytes   = 64

	// minMatchBytes halves the tokens of a minimum of 8 bytes, for 4% more output (journal/watch-batches.md).
	minMatchBytes  = 16
	hashBits       = 14
	hashMultiplier = 0x9e3779b97f4a7c15
	// skipShift lengthens the search step by one byte for every 2^skipShift bytes without a match.
	skipShift    = 5
	maxSkipBytes = 8
)

// ErrCorrupt reports a block that does not follow the format.
var ErrCorrupt = errors.New("corrupt compressed block")

type encoder struct {
	// positions maps the hash of minMatchBytes bytes to its last position in the input.
	positions [1 << hashBits]uint32
	tokens    []byte
}

var encoders = sync.Pool{New: func() any { return &encoder{} }}

// AppendBlock compresses input, which has at most MaxBlockBytes, and appends it to output.
func AppendBlock(output, input []byte) []byte {
	e := encoders.Get().(*encoder)
	defer encoders.Put(e)
	clear(e.positions[:])
	e.tokens = e.tokens[:0]

	headerOffset := len(output)
	output = append(output, make([]byte, headerBytes)...)
	for literalStart := 0; literalStart < len(input); {
		matchStart, matchBytes, distance := e.findMatch(input, literalStart)
		output = append(output, input[literalStart:matchStart]...)
		e.addTokens(matchStart-literalStart, matchBytes, distance)
		literalStart = matchStart + matchBytes
	}
	binary.LittleEndian.PutUint32(output[headerOffset:], uint32(len(input)))
	binary.LittleEndian.PutUint32(output[headerOffset+4:], uint32(len(output)-headerOffset-headerBytes))
	return append(output, e.tokens...)
}

// findMatch returns the first match at or after literalStart, or an empty one at the end of input.
func (e *encoder) findMatch(input []byte, literalStart int) (start, length, distance int) {
	for start = literalStart; start+minMatchBytes <= len(input); start += 1 + min((start-literalStart)>>skipShift, maxSkipBytes) {
		prefix := (*[minMatchBytes]byte)(input[start:])
		hash := (binary.LittleEndian.Uint64(prefix[:])*hashMultiplier ^ binary.LittleEndian.Uint64(prefix[8:])) * hashMultiplier
		slot := &e.positions[hash>>(64-hashBits)]
		distance, *slot = start-int(*slot), uint32(start)
		if distance <= 0 || distance > maxDistance || *(*[minMatchBytes]byte)(input[start-distance:]) != *prefix {
			continue
		}
		for start > max(literalStart, distance) && input[start-1] == input[start-1-distance] {
			start--
		}
		return start, delta.CountCommonBytes(input[start:], input[start-distance:]), distance
	}
	return len(input), 0, 0
}

func (e *encoder) addTokens(literalBytes, matchBytes, distance int) {
	for ; literalBytes > maxLiteralBytes; literalBytes -= maxLiteralBytes {
		e.tokens = binary.LittleEndian.AppendUint32(e.tokens, maxLiteralBytes)
	}
	for ; literalBytes > 0 || matchBytes > 0; literalBytes = 0 {
		length := min(matchBytes, maxMatchBytes, distance)
		token := uint32(literalBytes) | uint32(length)<<literalBits | uint32(distance)<<(literalBits+matchBits)
		e.tokens = binary.LittleEndian.AppendUint32(e.tokens, token)
		matchBytes -= length
		// A match never overlaps its source. In repeating data, twice the distance has the same bytes.
		if length == distance {
			distance *= 2
		}
	}
}

// GetDecodedSize returns the size of the data in block.
func GetDecodedSize(block []byte) (int, error) {
	if len(block) < headerBytes || binary.LittleEndian.Uint32(block) > MaxBlockBytes {
		return 0, ErrCorrupt
	}
	return int(binary.LittleEndian.Uint32(block)), nil
}

// AppendDecoded decompresses block and appends the data to output.
func AppendDecoded(output, block []byte) ([]byte, error) {
	size, err := GetDecodedSize(block)
	if err != nil {
		return nil, err
	}
	body, literalBytes := block[headerBytes:], uint64(binary.LittleEndian.Uint32(block[4:]))
	output = slices.Grow(output, size)[:len(output)+size]
	if literalBytes > uint64(len(body)) || !decodeTokens(output[len(output)-size:], body, int(literalBytes)) {
		return nil, ErrCorrupt
	}
	return output, nil
}

// decodeTokens reports whether the tokens, which follow the literals in body, fill data exactly.
func decodeTokens(data, body []byte, totalLiteralBytes int) (isValid bool) {
	tokens := body[totalLiteralBytes:]
	position, literalPosition := 0, 0
	for ; len(tokens) >= tokenBytes; tokens = tokens[tokenBytes:] {
		token := int(binary.LittleEndian.Uint32(tokens))
		literalBytes, matchBytes := token&maxLiteralBytes, token>>literalBits&maxMatchBytes
		matchStart, distance := position+literalBytes, token>>(literalBits+matchBits)&maxDistance
		if distance > matchStart || distance < matchBytes {
			return false
		}
		switch {
		case literalBytes <= fastLiteralBytes && matchBytes <= fastMatchBytes &&
			matchStart+fastMatchBytes <= len(data) && literalPosition+fastLiteralBytes <= len(body):
			// The excess bytes are overwritten by the next tokens.
			copy32Bytes((*[32]byte)(data[position:]), (*[32]byte)(body[literalPosition:]))
			target, source := (*[fastMatchBytes]byte)(data[matchStart:]), (*[fastMatchBytes]byte)(data[matchStart-distance:])
			copy32Bytes((*[32]byte)(target[:]), (*[32]byte)(source[:]))
			copy32Bytes((*[32]byte)(target[32:]), (*[32]byte)(source[32:]))
		case matchStart+matchBytes <= len(data) && literalPosition+literalBytes <= totalLiteralBytes:
			copy(data[position:matchStart], body[literalPosition:])
			copy(data[matchStart:matchStart+matchBytes], data[matchStart-distance:])
		default:
			return false
		}
		position, literalPosition = matchStart+matchBytes, literalPosition+literalBytes
	}
	return len(tokens) == 0 && position == len(data) && literalPosition == totalLiteralBytes
}

// copy32Bytes uses the largest assignments that the compiler turns into single instructions.
func copy32Bytes(target, source *[32]byte) {
	*(*[16]byte)(target[:]) = *(*[16]byte)(source[:])
	*(*[16]byte)(target[16:]) = *(*[16]byte)(source[16:])
}
