package delta

import (
	"encoding/binary"
	"math/bits"
)

// accelerationShift makes the search skip one more byte per 2^accelerationShift bytes without a match, which bounds
// the time spent on incompressible input.
const accelerationShift = 5

// Encoder holds the hash tables that Encode reuses. The zero value is ready. It is not safe for concurrent use.
type Encoder struct {
	// earlier indexes the positions of the target that were searched.
	earlier hashTable
	version indexedBase
}

// Encode appends to output the delta that turns base into target.
func (e *Encoder) Encode(output, base, target []byte) []byte {
	e.version.indexVersion(base)
	return e.encodeTarget(output, &e.version, target)
}

// EncodeWithDictionary is Encode with the content of dictionary as the base.
func (e *Encoder) EncodeWithDictionary(output []byte, dictionary *Dictionary, target []byte) []byte {
	return e.encodeTarget(output, &dictionary.base, target)
}

func (e *Encoder) encodeTarget(output []byte, base *indexedBase, target []byte) []byte {
	e.earlier.resetTable(len(target) / 4)
	// The literal in progress starts at literalStart, and replaces the base bytes from baseCursor on.
	literalStart, baseCursor := 0, 0
	for position := 0; position+wordBytes <= len(target); {
		word := loadWord(target, position)
		slot := e.earlier.getSlot(word * hashMultiplier)
		earlier := int(*slot)
		*slot = uint32(position)

		source, copyBytes, isFromBase := base.data, 0, true
		start := base.findMatch(target[position:], word, baseCursor+position-literalStart)
		if start >= 0 {
			copyBytes = CountCommonBytes(source[start:], target[position:])
		}
		if copyBytes < longBytes && loadWord(target, earlier) == word && earlier < position {
			if earlierBytes := CountCommonBytes(target[earlier:], target[position:]); earlierBytes > copyBytes {
				source, start, copyBytes, isFromBase = target, earlier, earlierBytes, false
			}
		}
		if copyBytes == 0 {
			position += 1 + (position-literalStart)>>accelerationShift
			continue
		}
		for position > literalStart && start > 0 && source[start-1] == target[position-1] {
			position, start, copyBytes = position-1, start-1, copyBytes+1
		}
		output = appendLiteral(output, target[literalStart:position], copyBytes-minCopyBytes)
		baseCursor += position - literalStart
		if isFromBase {
			displacement := int64(start - baseCursor)
			output = binary.AppendUvarint(output, uint64(displacement<<1^displacement>>63)<<1)
			baseCursor = start
		} else {
			output = binary.AppendUvarint(output, uint64(position-start)<<1|1)
		}
		position, baseCursor = position+copyBytes, baseCursor+copyBytes
		literalStart = position
	}
	if literalStart < len(target) {
		output = appendLiteral(output, target[literalStart:], 0)
	}
	return output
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

// CountCommonBytes returns the length of the common prefix of left and right.
func CountCommonBytes(left, right []byte) int {
	limit, count := min(len(left), len(right)), 0
	left, right = left[:limit], right[:limit]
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
