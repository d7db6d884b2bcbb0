package delta

import "encoding/binary"

// Encoder holds the buffers that Encode reuses. The zero value is ready. It is not safe for concurrent use.
type Encoder struct {
	matcher matcher
	version indexedBase
	probes  hashTable
}

// Encode appends to output the delta that turns base into target.
func (e *Encoder) Encode(output, base, target []byte) []byte {
	if e.areUnrelated(base, target) {
		return appendInstructions(output, target, nil)
	}
	e.version.indexVersion(base)
	return appendInstructions(output, target, e.matcher.findMatches(&e.version, target))
}

// EncodeWithDictionary is Encode with the content of dictionary as the base. Several encoders can share dictionary.
func (e *Encoder) EncodeWithDictionary(output []byte, dictionary *Dictionary, target []byte) []byte {
	return appendInstructions(output, target, e.matcher.findMatches(&dictionary.base, target))
}

func appendInstructions(output, target []byte, matches []match) []byte {
	// The decoder's base cursor is its output position plus baseShift.
	literalStart, baseShift := 0, 0
	for _, current := range matches {
		output = appendLiteral(output, target[literalStart:current.start], current.end-current.start-minCopyBytes)
		if current.isFromBase {
			displacement := int64(current.source - current.start - baseShift)
			output = binary.AppendUvarint(output, uint64(displacement<<1^displacement>>63)<<1)
			baseShift = current.source - current.start
		} else {
			output = binary.AppendUvarint(output, uint64(current.start-current.source)<<1|1)
		}
		literalStart = current.end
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
