package delta

import (
	"encoding/binary"
	"math/bits"
)

const (
	wordBytes    = 8
	minTableBits = 10
	maxTableBits = 17
	// baseStride is the distance between indexed base positions. Backward extension recovers the bytes in between.
	baseStride = 4
	// accelerationShift makes the search skip one more byte per 2^accelerationShift bytes without a match, which
	// bounds the time spent on incompressible input.
	accelerationShift = 5
)

// Encoder holds the hash table that Encode reuses. The zero value is ready. It is not safe for concurrent use.
type Encoder struct {
	// table maps a hash to a position in the concatenation of base and target.
	table     []uint32
	hashShift uint
}

// Encode appends to output the delta that turns base into target.
func (e *Encoder) Encode(output, base, target []byte) []byte {
	e.indexBase(base, len(target))
	// The literal in progress starts at literalStart, and replaces the base bytes from baseCursor on.
	literalStart, baseCursor := 0, 0
	for position := 0; position+wordBytes <= len(target); {
		word := loadWord(target, position)
		slot := &e.table[e.hashWord(word)]
		candidate := int(*slot)
		*slot = uint32(len(base) + position)

		source, isFromBase := base, true
		switch aligned := baseCursor + position - literalStart; {
		case aligned+wordBytes <= len(base) && loadWord(base, aligned) == word:
			candidate = aligned
		case candidate >= len(base):
			source, isFromBase = target, false
			candidate -= len(base)
		}
		if (!isFromBase && candidate >= position) || uint32(loadWord(source, candidate)) != uint32(word) {
			position += 1 + (position-literalStart)>>accelerationShift
			continue
		}
		end := position + countEqualBytes(source[candidate:], target[position:])
		for position > literalStart && candidate > 0 && source[candidate-1] == target[position-1] {
			position--
			candidate--
		}
		output = appendLiteral(output, target[literalStart:position], end-position-minCopyBytes)
		baseCursor += position - literalStart
		if isFromBase {
			displacement := int64(candidate - baseCursor)
			output = binary.AppendUvarint(output, uint64(displacement<<1^displacement>>63)<<1)
			baseCursor = candidate
		} else {
			output = binary.AppendUvarint(output, uint64(position-candidate)<<1|1)
		}
		baseCursor += end - position
		position, literalStart = end, end
	}
	if literalStart < len(target) {
		output = appendLiteral(output, target[literalStart:], 0)
	}
	return output
}

// indexBase resets the table. Afterwards, every entry is a position at which a whole word can be loaded.
func (e *Encoder) indexBase(base []byte, targetBytes int) {
	tableBits := min(max(bits.Len(uint(len(base)/baseStride+targetBytes/2)), minTableBits), maxTableBits)
	if cap(e.table) < 1<<tableBits {
		e.table = make([]uint32, 1<<tableBits)
	}
	e.table, e.hashShift = e.table[:1<<tableBits], uint(64-tableBits)
	if len(base) < wordBytes {
		for slot := range e.table {
			e.table[slot] = uint32(len(base))
		}
		return
	}
	clear(e.table)
	for position := 0; position+wordBytes <= len(base); position += baseStride {
		e.table[e.hashWord(loadWord(base, position))] = uint32(position)
	}
}

// hashWord hashes the low 6 bytes of word.
func (e *Encoder) hashWord(word uint64) uint64 {
	const multiplier = 0x9E3779B97F4A7C15
	return (word << 16) * multiplier >> (e.hashShift & 63)
}

// appendLiteral appends an instruction up to, and excluding, the source of its copy.
func appendLiteral(output, literal []byte, extraCopyBytes int) []byte {
	output = append(output, byte(min(len(literal), maxInlineLength)<<4|min(extraCopyBytes, maxInlineLength)))
	if len(literal) >= maxInlineLength {
		output = binary.AppendUvarint(output, uint64(len(literal)-maxInlineLength))
	}
	output = append(output, literal...)
	if extraCopyBytes >= maxInlineLength {
		output = binary.AppendUvarint(output, uint64(extraCopyBytes-maxInlineLength))
	}
	return output
}

func loadWord(data []byte, position int) uint64 {
	return binary.LittleEndian.Uint64(data[position:])
}

// countEqualBytes returns the length of the common prefix of left and right.
func countEqualBytes(left, right []byte) int {
	limit, count := min(len(left), len(right)), 0
	for ; count+wordBytes <= limit; count += wordBytes {
		if difference := loadWord(left, count) ^ loadWord(right, count); difference != 0 {
			return count + bits.TrailingZeros64(difference)/8
		}
	}
	for count < limit && left[count] == right[count] {
		count++
	}
	return count
}
